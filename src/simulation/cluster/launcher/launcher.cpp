#include "simulation/cluster/launcher/launcher.h"

#include <unistd.h>

#include <algorithm>

#include "platform/support/input_error.h"
#include "platform/support/progress_bar.h"
#include "platform/support/text_file.h"
#include "simulation/audit/evidence_file.h"
#include "simulation/audit/evidence_seal.h"
#include "simulation/cluster/launcher/cluster_metrics.h"
#include "simulation/cluster/launcher/coordination.h"
#include "simulation/cluster/launcher/machine.h"
#include "simulation/cluster/launcher/run_session.h"
#include "simulation/cluster/launcher/timeline.h"
#include "simulation/cluster/network/datagram_bundle.h"
#include "simulation/harness/plant_recorder.h"
#include "simulation/harness/trace_export.h"

namespace stormmesh::cluster {
namespace {

// Bounds how long a stop signal, or a process that died outside a scheduled fault, goes unnoticed.
constexpr int64_t kPollPeriodUs = 50'000;
// While a process that is due to run has not started.
constexpr int64_t kRestartPollPeriodUs = 10'000;
constexpr int64_t kResultTimeoutUs = 10'000'000;

constexpr int64_t kOverloadCheckPeriodUs = 10'000'000;

void check_programs(const RunPlan& plan) {
  for (const char* part :
       {"plant", "controller", "historian", "controller-devices.so", "historian-devices.so"}) {
    if (const auto path = plan.options.program_directory / get_program_name(part);
        access(path.c_str(), path.has_extension() ? R_OK : X_OK) != 0) {
      throw InputError(fmt::format("{} is missing; it belongs beside the stormmesh program", path.string()));
    }
  }
  if (plan.has_plant()) {
    make_plant(plan.city, plan.run_options);  // Refuses a model that the back end cannot run.
  }
}

// The plant's machine records them for the whole city, because it outlives a machine that is destroyed.
void write_scheduled_disk_damage(const RunPlan& plan) {
  EvidenceWriter<DiskDamageRow> writer(plan.paths.get_run_directory());
  writer.truncate_rows(0);
  for (const FaultEvent& event : plan.schedule.get_events()) {
    if (event.phase == FaultPhase::kStart && damages_disk(event.kind)) {
      for (const SiteIndex site : plan.schedule.get_fault(event).sites) {
        writer.append({event.time_ms, site});
      }
    }
  }
  writer.sync();
}

BundleForwarder start_sample_forwarder(const RunPlan& plan) {
  const Layout& layout = plan.layout;
  std::vector<SocketAddress> destinations;
  for (const SiteIndex site : plan.get_local_sites()) {
    destinations.push_back(layout.get_local_address(layout.get_io_address(site)));
  }
  return {layout.get_bind_address(layout.get_forwarder_address(plan.options.host_index)),
          std::move(destinations)};
}

class Launcher {
 public:
  Launcher(const RunPlan& plan, const StopSignals& signals, int64_t planned_us)
      : plan_(plan),
        signals_(signals),
        session_(plan, signals),
        timeline_(plan, planned_us),
        clock_(session_.get_clock()),
        wait_us_(std::llround(plan.options.wait_s * 1e6)),
        progress_bar_(std::in_place, plan.get_duration_ms(), plan.run_options.shows_progress) {
    write_records(plan, session_.get_run_id());
    machine_.emplace(plan, clock_.read_simulated_ms());
  }

  Launcher(const Launcher&) = delete;
  Launcher& operator=(const Launcher&) = delete;

  ~Launcher() {
    machine_.reset();
    remove_records(plan_);
  }

  ClusterResult lead_run() {
    write_scheduled_disk_damage(plan_);
    ReportCollector collector(plan_, session_.get_run_id());
    const auto poll = [&] {
      collector.add_report(plan_.options.host_index, machine_->read_progress());
      collector.poll(poll_machine(), false);
    };
    while (!clock_.has_start() && !machine_->get_plant_status().is_ready) {
      poll();
    }
    const int64_t start_timeout_us = read_monotonic_us() + wait_us_;
    for (; !clock_.has_start(); poll()) {
      start_when_ready(collector.count_ready_machines(), read_monotonic_us() >= start_timeout_us);
    }
    while (!machine_->get_plant_status().is_finished) {
      poll();
    }
    const int64_t drain_timeout_us = read_monotonic_us() + wait_us_;

    while (!collector.is_historian_complete() &&
           (clock_.read_simulated_ms() < find_recovery_ms() + kDrainTimeoutMs ||
            read_monotonic_us() < drain_timeout_us)) {
      poll();
    }
    const int64_t end_ms = clock_.read_simulated_ms();
    collector.add_report(plan_.options.host_index, stop_machine());
    do {
      signals_.throw_if_stopped();
      collector.poll(collector.is_result_pending() ? kPollPeriodUs : 0, true);
    } while (collector.is_result_pending());
    export_results();
    ClusterResult result = summarise_run(collector.list_results(), end_ms);
    session_.mark_finished();
    return result;
  }

  ClusterResult follow_run() {
    const BundleForwarder forwarder = start_sample_forwarder(plan_);
    ReportSender sender(plan_, session_.get_run_id());
    bool is_finished = false;
    while (!is_finished &&
           (session_.measure_silence_us() < wait_us_ || clock_.read_simulated_ms() < find_recovery_ms())) {
      is_finished = sender.poll(poll_machine(), machine_->read_progress()).is_finished;
    }
    const MachineResult result = stop_machine();
    const int64_t timeout_us = read_monotonic_us() + (is_finished ? kResultTimeoutUs : 0);
    while (read_monotonic_us() < timeout_us && !sender.poll(kPollPeriodUs, result).has_result) {
      signals_.throw_if_stopped();
    }
    export_results();
    if (!is_finished) {
      throw std::runtime_error(
          fmt::format("the storm is over, but the plant's machine has been silent for --wait-s {:g}",
                      plan_.options.wait_s));
    }
    session_.mark_finished();
    return {.metrics = {plan_.options.speed, plan_.layout.get_host_count(), 1, result.totals}};
  }

 private:
  int64_t find_recovery_ms() const {
    return plan_.schedule.find_recovery_ms(plan_.get_duration_ms(), clock_.read_simulated_ms());
  }

  // Returns how long the caller may wait before the next call.
  int64_t poll_machine() {
    signals_.throw_if_stopped();
    session_.record_heartbeat();
    const int64_t now_ms = clock_.read_simulated_ms();
    const bool has_more_work = machine_->poll(now_ms);
    timeline_.observe_machine(*machine_, now_ms);
    if (now_ms >= 0) {
      progress_bar_->update(now_ms);
      max_clock_error_us_ = std::max(max_clock_error_us_, clock_.read().error_us);
      warn_of_overload();
    }
    const int64_t fault_ms =
        std::min(machine_->get_next_fault_ms(), std::max<int64_t>(now_ms, 0) + kDrainTimeoutMs);
    const int64_t period_us = machine_->has_pending_start() ? kRestartPollPeriodUs : kPollPeriodUs;
    return has_more_work ? 0 : std::min(period_us, clock_.read_wait_us(fault_ms));
  }

  void start_when_ready(size_t ready_count, bool has_timed_out) {
    const size_t host_count = plan_.layout.get_host_count();
    if (ready_count < host_count && has_timed_out) {
      fmt::print(stderr, "warning: starting with {} of {} machines ready; the others may join later\n",
                 ready_count, host_count);
    }
    if (ready_count == host_count || has_timed_out) {
      session_.schedule_start();
    }
  }

  void warn_of_overload() {
    if (read_monotonic_us() < overload_check_us_ + kOverloadCheckPeriodUs) {
      return;
    }
    overload_check_us_ = read_monotonic_us();
    const MachineTotals totals = machine_->read_totals();
    const int64_t due_count = totals.deadline_count - checked_totals_.deadline_count;
    const int64_t missed_count =
        totals.sites.missed_deadline_count - checked_totals_.sites.missed_deadline_count;
    checked_totals_ = totals;
    if (is_overloaded(missed_count, due_count)) {
      fmt::print(stderr,
                 "warning: host {} missed {} of its latest {} deadlines; unless a fault explains it, it "
                 "cannot keep up with --speed {:g}\n",
                 plan_.options.host_index, missed_count, due_count, plan_.options.speed);
    }
  }

  MachineResult stop_machine() {
    timeline_.record_event("stopping");
    progress_bar_.reset();
    session_.stop_services();
    MachineResult result = machine_->stop();
    result.totals.max_clock_error_us = max_clock_error_us_;
    return result;
  }

  void export_results() {
    export_site_traces(plan_.paths, plan_.get_local_sites());
    seal_evidence(plan_.paths.get_run_directory());
    if (plan_.run_options.writes_trace) {
      export_trace(plan_.paths.get_run_directory(), plan_.city);
    }
    timeline_.record_event("exported");
  }

  ClusterResult summarise_run(const std::vector<MachineResult>& machines, int64_t end_ms) const {
    const std::filesystem::path& directory = plan_.paths.get_run_directory();
    RunSummary summary = load_value<PlantResult>(plan_.paths.get_plant_result()).summary;
    const PlantStatus& plant = machine_->get_plant_status();
    ClusterMetrics metrics{.speed = plan_.options.speed,
                           .machine_count = plan_.layout.get_host_count(),
                           .reporting_machine_count = machines.size(),
                           .replies = plant.replies,
                           .fault_replies = plant.fault_replies,
                           .skipped_period_count = plant.skipped_period_count,
                           .max_plant_commit_us = plant.max_commit_us};
    for (const MachineResult& machine : machines) {
      metrics.totals.merge(machine.totals);
      for (const SiteIndex site : machine.undrained_sites) {
        summary.undrained_sites.push_back(plan_.city.sites[site].name);
      }
      for (const SiteIndex site : machine.fallback_sites) {
        summary.fallback_sites.push_back(plan_.city.sites[site].name);
      }
    }
    if (!metrics.totals.has_historian) {
      std::ranges::transform(plan_.city.sites, std::back_inserter(summary.undrained_sites), &Site::name);
    }
    summary.sites = metrics.totals.sites;
    summary.record_count = metrics.totals.record_count;
    summary.drain_s = static_cast<double>(end_ms - plan_.get_duration_ms()) / 1000;
    summary.audit = audit_run(std::span(&directory, 1));
    summary.wall_s = static_cast<double>(clock_.read().time_us) / 1e6;
    write_text_file(directory / kSummaryFileName, format_cluster_summary_json(summary, metrics));
    return {std::move(summary), metrics};
  }

  const RunPlan& plan_;
  const StopSignals& signals_;
  RunSession session_;
  Timeline timeline_;
  RunClock clock_;
  int64_t wait_us_;
  std::optional<ProgressBar> progress_bar_;
  std::optional<Machine> machine_;
  int64_t max_clock_error_us_ = 0;
  int64_t overload_check_us_ = 0;
  MachineTotals checked_totals_;
};

}  // namespace

ClusterResult run_cluster(const City& city, const RunOptions& run_options, const ClusterOptions& options) {
  const RunPlan plan(city, run_options, options);
  check_programs(plan);
  const StopSignals signals;
  Launcher launcher(plan, signals, read_monotonic_us());
  return plan.has_plant() ? launcher.lead_run() : launcher.follow_run();
}

}  // namespace stormmesh::cluster
