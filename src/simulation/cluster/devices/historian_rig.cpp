#include "simulation/cluster/devices/historian_rig.h"

#include <algorithm>
#include <csignal>

#include "platform/support/input_error.h"
#include "simulation/audit/acknowledgement_recorder.h"
#include "simulation/cluster/run_clock.h"
#include "simulation/cluster/state_files.h"
#include "simulation/harness/historian_clock.h"
#include "simulation/harness/historian_faults.h"
#include "simulation/harness/operator_orders.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::cluster {
namespace {

// One sync serves everything that arrived in the shorter of these real and simulated times.
constexpr int64_t kRealCommitPeriodMs = 250;
constexpr int64_t kMaxCommitPeriodMs = 60'000;
// Bounds how long a change of the clock page goes unnoticed.
constexpr int64_t kMaxWaitUs = 20'000;

Scenario load_run_scenario(const std::filesystem::path& run_directory) {
  const RunDescription description = read_run_description(run_directory);
  return load_city(description.scenario_path, description.overrides).scenario;
}

class HistorianRig final : public HistorianDevices {
 public:
  HistorianRig(LinkPort& port, const std::filesystem::path& run_directory)
      : port_(port),
        paths_(run_directory),
        scenario_(load_run_scenario(run_directory)),
        page_(map_value<const ClockPage>(paths_.get_clock())),
        status_(map_value<HistorianStatus>(paths_.get_historian_status())),
        scheduled_orders_(scenario_, exists(paths_.get_scheduled_order_count())
                                         ? load_value<size_t>(paths_.get_scheduled_order_count())
                                         : 0),
        acknowledgements_(run_directory, advance_clock(), true) {
    publish_acknowledgements();
  }

  int64_t read_ms() override { return historian_clock_.read_ms(advance_clock()); }
  bool has_wrong_date() override { return historian_clock_.has_wrong_date(advance_clock()); }
  void set_date() override { historian_clock_.set_date(advance_clock()); }
  ClockOrigin get_clock_origin() const override { return {.offset_ms = historian_clock_.get_offset_ms()}; }

  void wait_for_input(int64_t wake_ms, Duration /*timeout*/,
                      const LinkPort::Handler& handle_message) override {
    const int64_t error_ms = historian_clock_.read_ms(now_ms_) - now_ms_;
    port_.exchange_datagrams(std::min(clock_.read_wait_us(wake_ms - error_ms), kMaxWaitUs), handle_message);
    if (clock_.is_finished()) {
      raise(SIGTERM);
    }
  }

  void adjust_options(HistorianOptions& options) override {
    options.handle_commit = [this](int64_t /*now_ms*/, std::span<const SiteKeyRange> ranges) {
      acknowledgements_(now_ms_, ranges);
      publish_acknowledgements();
    };
  }

  void observe_turn(HistorianServer& server) override {
    const int64_t period_ms =
        std::clamp<int64_t>(std::llround(kRealCommitPeriodMs * clock_.get_speed()), 1, kMaxCommitPeriodMs);
    server.set_schedule({period_ms, period_ms});
    server.use_store([this](Historian& historian) {
      status_->is_ready = true;
      if (advance_clock() >= next_tick_ms_) {
        next_tick_ms_ = now_ms_ + kSamplePeriod.count();
        submit_due_orders(historian);
        save_due_snapshots(historian);
        status_->is_complete = historian.is_complete();
      }
    });
  }

 private:
  // The run's clock, which stands at 0 until the start.
  int64_t advance_clock() { return now_ms_ = std::max(now_ms_, clock_.read_simulated_ms()); }

  void publish_acknowledgements() {
    const AcknowledgementProgress& progress = acknowledgements_.get_progress();
    status_->row_count = progress.row_count;
    status_->initial_row_count = progress.initial_row_count;
    status_->start_ms = progress.start_ms;
  }

  void submit_due_orders(Historian& historian) {
    const size_t settled_count = scheduled_orders_.get_settled_count();
    scheduled_orders_.submit_due_orders(now_ms_, historian_clock_.read_ms(now_ms_), historian);
    if (scheduled_orders_.get_settled_count() != settled_count) {
      save_value(paths_.get_scheduled_order_count(), scheduled_orders_.get_settled_count());
    }
  }

  // A snapshot whose time passed while the historian was down is taken at its next boot, with equal content.
  void save_due_snapshots(const Historian& historian) const {
    for (const FaultEvent& event : schedule_.get_events()) {
      if (event.phase != FaultPhase::kSnapshot || !kills_historian(event.kind) || event.time_ms > now_ms_ ||
          convert_to_ms(schedule_.get_fault(event).start_s) <= now_ms_) {
        continue;
      }
      if (const auto path = get_historian_snapshot_path(paths_.get_run_directory(), event); !exists(path)) {
        const std::filesystem::path temporary_path = path.native() + ".new";
        remove_database(temporary_path);
        historian.save_copy(temporary_path);
        rename(temporary_path, path);
      }
    }
  }

  LinkPort& port_;
  StatePaths paths_;
  Scenario scenario_;
  std::shared_ptr<const ClockPage> page_;
  RunClock clock_{page_};
  std::shared_ptr<HistorianStatus> status_;
  FaultSchedule schedule_{scenario_.faults};
  ScheduledOrders scheduled_orders_;
  int64_t now_ms_ = 0;
  int64_t next_tick_ms_ = 0;
  HistorianClock historian_clock_{scenario_.faults, advance_clock()};
  AcknowledgementRecorder acknowledgements_;
};

}  // namespace

std::unique_ptr<HistorianDevices> open_historian_rig(LinkPort& port, std::span<const std::string> arguments) {
  if (arguments.size() != 1) {
    throw InputError("the historian's device module takes one argument, the run's directory");
  }
  return std::make_unique<HistorianRig>(port, arguments[0]);
}

}  // namespace stormmesh::cluster
