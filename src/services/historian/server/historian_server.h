// The decisions of the historian program: when it opens its store, commits and ticks, and whom it answers.
// It has no socket and reads no clock, so a deployment, a cluster and the simulator all run it.
//
// To the sites, a failure of the store is a crash of the historian: nothing uncommitted was acknowledged.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <optional>
#include <stdexcept>
#include <vector>

#include "core/node/boot_sequencer.h"
#include "core/protocol/endpoint.h"
#include "services/historian/backup/backup_report.h"
#include "services/historian/historian.h"

namespace stormmesh {

// What a change of the configuration may replace.
struct ServerSettings {
  StoreLocation store;
  Catalogue catalogue;
  HistorianKeys keys;
  std::vector<SiteIndex> shadow_sites;  // They write nothing to their PLCs, so they can obey no order.
  size_t historian_index = 0;
  std::vector<size_t> peer_indices;  // Of the deployment's other historians.
};

// One sync serves everything that arrived in a period.
struct CommitSchedule {
  int64_t period_ms = 1000;
  int64_t awaited_period_ms = 1000;  // While Historian::is_commit_awaited.
  bool is_pipelined = false;         // See Historian::begin_commit.
};

// Every `now_ms` is on the I/O clock.
class HistorianServer {
 public:
  // For each opening of the store. The server adds the times and what ServerSettings holds.
  using OptionsFactory = std::function<HistorianOptions()>;
  // Called from a catch block once the store is closed. Unless it throws, advance() opens the store again.
  using FailureHandler = std::function<void(const std::runtime_error& error)>;

  HistorianServer(ServerSettings settings, CommitSchedule schedule, OptionsFactory make_options,
                  FailureHandler handle_failure);

  // Does nothing if the store is open.
  void open_store(int64_t now_ms);
  // Commits first.
  void close_store(int64_t now_ms);
  // The clock that read `old_ms` now reads `new_ms`. Closes the store, whose times must be monotonic.
  void step_clock(int64_t old_ms, int64_t new_ms);
  void change_settings(int64_t now_ms, ServerSettings settings);
  // The next opening first copies from `location` the history that no site sends again. If it cannot be read,
  // advance() tries again at doubling intervals.
  void add_previous_store(StoreLocation location) { previous_stores_.push_back(std::move(location)); }
  // Those that have not been copied yet.
  std::span<const StoreLocation> get_previous_stores() const { return previous_stores_; }
  void set_schedule(CommitSchedule schedule) { schedule_ = schedule; }

  // Runs what is due. Call it by get_next_timer_ms().
  void advance(int64_t now_ms);
  int64_t get_next_timer_ms() const;
  // For an authenticated message. Returns the reply, or no bytes if there is none.
  std::vector<uint8_t> handle_message(int64_t now_ms, EndpointId peer, Channel channel,
                                      std::span<const uint8_t> payload);

  // Null while the store is closed.
  const Historian* find_historian() const { return historian_ ? &*historian_ : nullptr; }
  // Calls `action` with the Historian if the store is open.
  void use_store(const auto& action) {
    try {
      if (historian_) {
        action(*historian_);
      }
    } catch (const std::runtime_error& error) {
      discard_historian();
      handle_failure_(error);
    }
  }

 private:
  static constexpr int64_t kFirstRetryPeriodMs = 5000;

  void carry_over_previous_stores(int64_t now_ms);
  void schedule_retry(int64_t now_ms);
  void probe_previous_stores(int64_t now_ms);
  void suspend_store(int64_t now_ms);
  // advance() opens the store again.
  void discard_historian();
  std::vector<uint8_t> answer_alarm_submission(std::span<const uint8_t> payload, Historian& historian);
  std::vector<uint8_t> answer_backup_report(int64_t now_ms, std::span<const uint8_t> payload,
                                            Historian& historian);
  OrderAnswer answer_submission(int64_t now_ms, const OrderSubmission& submission,
                                Historian& historian) const;

  ServerSettings settings_;
  std::deque<uint64_t> alarm_nonces_;  // Of the last stored submissions.
  BackupReportAssembler backup_reports_;
  bool has_reported_damage_ = false;  // Since the store was opened.
  CommitSchedule schedule_;
  OptionsFactory make_options_;
  FailureHandler handle_failure_;
  std::optional<Historian> historian_;
  std::vector<StoreLocation> previous_stores_;
  std::future<bool> probe_;    // Whether one of them opens.
  int64_t next_retry_ms_ = 0;  // Of `previous_stores_`.
  int64_t retry_period_ms_ = kFirstRetryPeriodMs;
  std::optional<int64_t> resumed_heartbeat_ms_;  // For the next opening; see HistorianOptions.
  int64_t last_advance_ms_ = -1;
  int64_t clock_step_ms_ = 0;  // Since the store was last open.
};

}  // namespace stormmesh
