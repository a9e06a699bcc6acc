// The historian on virtual time, with its faults and the scenario's operators.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "model/city/city.h"
#include "services/historian/server/historian_server.h"
#include "simulation/audit/acknowledgement_recorder.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/historian_clock.h"
#include "simulation/harness/operator_orders.h"
#include "simulation/harness/run_options.h"
#include "simulation/simulator/historian_host.h"

namespace stormmesh {

class SimulatedHistorian final : public HistorianHost {
 public:
  // What a resumed run continues from, beside the database.
  struct Progress {
    int64_t time_ms = 0;
    size_t settled_order_count = 0;
    uint32_t boot_count = 0;
  };

  // `schedule` outlives this object.
  SimulatedHistorian(const City& city, std::filesystem::path run_directory, const FaultSchedule& schedule,
                     const RootSecret& root, bool uses_writer_thread, const RunOptions& options,
                     const Progress& progress);

  void receive(int64_t now_ms, BackhaulQueue& messages) override;
  void advance(int64_t now_ms, bool is_final) override;
  BackhaulQueue& get_replies() override { return replies_; }

  // Copies what is committed to `database_path`. The historian must be up.
  Progress save_progress(int64_t now_ms, const std::filesystem::path& database_path) const;

  const Historian* find_historian() const override { return server_ ? server_->find_historian() : nullptr; }
  const Historian& finish(int64_t now_ms) override;

 private:
  void apply_fault(const FaultEvent& event);
  HistorianServer& boot(int64_t now_ms);
  HistorianOptions make_options();

  std::filesystem::path run_directory_;
  ServerSettings settings_;
  const FaultSchedule& schedule_;
  bool uses_writer_thread_;
  uint32_t replica_block_count_;
  CommitSchedule storm_schedule_;
  std::span<const FaultEvent> pending_events_;
  ScheduledOrders orders_;
  HistorianClock clock_;
  int64_t true_ms_ = 0;  // Of the last advance() or finish().
  uint32_t boot_count_ = 0;
  BackhaulQueue replies_;
  AcknowledgementRecorder acknowledgements_{run_directory_, 0};
  std::optional<HistorianServer> server_;  // Empty while it is down.
};

}  // namespace stormmesh
