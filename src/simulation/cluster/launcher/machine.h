#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "simulation/cluster/launcher/machine_report.h"
#include "simulation/cluster/launcher/run_plan.h"
#include "simulation/cluster/launcher/supervisor.h"
#include "simulation/cluster/site_trace.h"

namespace stormmesh::cluster {

// The processes of one machine, and the scenario's faults on them as real signals.
class Machine {
 public:
  // Starts no process yet. The faults before `now_ms` set each program's state and have no other effect.
  Machine(const RunPlan& plan, int64_t now_ms);

  // Applies the faults that are due, and restarts what has ended. Returns true if it should be called again
  // at once. Throws std::runtime_error if a program keeps failing before the start, or the plant at any time.
  bool poll(int64_t now_ms);
  bool has_pending_start() const { return supervisor_.has_pending_start(); }
  // INT64_MAX if there is none.
  int64_t get_next_fault_ms() const {
    return pending_events_.empty() ? INT64_MAX : pending_events_.front().time_ms;
  }

  MachineProgress read_progress() const;
  // While the processes run, the metrics may be slightly inconsistent.
  MachineTotals read_totals() const;
  SiteTiming read_site_timing() const;
  // On the plant's machine only.
  const PlantStatus& get_plant_status() const { return *plant_status_; }

  // Kills the controllers, and waits for the plant and the historian, which exit once the clock page says
  // that the run is finished.
  MachineResult stop();

 private:
  struct LocalSite {
    SiteIndex site = kNoSite;
    Supervisor::ProgramId program = 0;
    std::shared_ptr<SiteStatusPage> status;
    std::vector<SiteFaultEvent> events;
  };

  Supervisor::ProgramId add_program(std::string_view role, std::vector<std::string> arguments = {});
  Supervisor::ProgramId add_field_program(std::string_view role, const std::filesystem::path& config_path,
                                          std::vector<std::string> arguments = {});
  void set_program_states(int64_t time_ms);
  void apply_fault(const FaultEvent& event);
  void check_failures(bool has_started) const;

  const RunPlan& plan_;
  std::span<const FaultEvent> pending_events_;
  Supervisor supervisor_;
  std::optional<Supervisor::ProgramId> plant_;
  std::optional<Supervisor::ProgramId> historian_;
  std::shared_ptr<PlantStatus> plant_status_;
  std::shared_ptr<HistorianStatus> historian_status_;
  std::vector<LocalSite> sites_;
};

}  // namespace stormmesh::cluster
