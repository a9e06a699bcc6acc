#include "simulation/cluster/launcher/timeline.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "simulation/harness/run_directory.h"

namespace stormmesh::cluster {
namespace {

// Short enough to isolate an outage. A line has about 700 bytes.
constexpr int64_t kCountersPeriodMs = 300'000;

nlohmann::json encode_histogram(const LatencyHistogram& histogram) {
  const std::span<const uint32_t> counts = histogram.get_counts();
  return {{"bin_ms", LatencyHistogram::kBinMs},
          {"counts", std::vector(counts.begin(), counts.end())},
          {"max_ms", histogram.compute_percentile_ms(1)}};
}

nlohmann::json encode_sites(const MachineTotals& totals, const SiteTiming& timing) {
  return {{"deadline_count", totals.deadline_count},
          {"missed_deadline_count", totals.sites.missed_deadline_count},
          {"late_arrival_count", timing.late_arrival_count},
          {"late_handling_count", timing.late_handling_count},
          {"wake_count", totals.wake_count},
          {"awake_us", timing.awake_us},
          {"sync_us", timing.sync_us},
          {"send_us", timing.send_us},
          {"sync_count", timing.sync_count},
          {"actuator_sample_count", timing.actuator_sample_count},
          {"actuator_arrival_sum_ms", timing.actuator_arrival_sum_ms},
          {"actuator_completion_sum_ms", timing.actuator_completion_sum_ms},
          {"completions", encode_histogram(timing.completions)}};
}

nlohmann::json encode_plant(const PlantStatus& status) {
  return {{"skipped_period_count", status.skipped_period_count.load()},
          {"step_us", status.step_us.load()},
          {"send_us", status.send_us.load()},
          {"commit_us", status.commit_us.load()},
          {"withheld_sample_count", status.withheld_sample_count.load()},
          {"actuator_sample_count", status.actuator_sample_count.load()},
          {"actuator_departure_sum_ms", status.actuator_departure_sum_ms.load()},
          {"reply_sum_ms", status.reply_sum_ms.load()},
          {"replies", encode_histogram(status.replies)}};
}

// A failed write is ignored, since a full disk must stop no controller. A std::ofstream that is cleared after
// one overruns its buffer.
void append_text(const FileDescriptor& file, std::string_view text) {
  [[maybe_unused]] const ssize_t size = ::write(file.get(), text.data(), text.size());
}

}  // namespace

Timeline::Timeline(const RunPlan& plan, int64_t planned_us)
    : plan_(plan),
      file_(::open((plan.paths.get_run_directory() / kTimelineFileName).c_str(),
                   O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) {
  const std::span<const SiteIndex> sites = plan.get_local_sites();
  // A power loss may have left a part of a line.
  append_text(file_, "\n");
  append_line("planned", planned_us,
              {{"host_index", plan.options.host_index},
               {"speed", plan.options.speed},
               {"duration_ms", plan.get_duration_ms()},
               {"sites", std::vector(sites.begin(), sites.end())}});
  record_event("joined");
}

void Timeline::record_event(std::string_view event) {
  append_line(event, read_monotonic_us(), nlohmann::json::object());
}

void Timeline::observe_machine(const Machine& machine, int64_t now_ms) {
  if (!is_ready_ && machine.read_progress().is_ready) {
    is_ready_ = true;
    record_event("ready");
  }
  if (now_ms >= next_counters_ms_) {
    record_counters(machine, now_ms);
    const int64_t end_ms = plan_.get_duration_ms();
    next_counters_ms_ =
        now_ms >= end_ms ? INT64_MAX : std::min(end_ms, (now_ms / kCountersPeriodMs + 1) * kCountersPeriodMs);
  }
}

void Timeline::record_counters(const Machine& machine, int64_t now_ms) {
  nlohmann::json fields{{"time_ms", now_ms},
                        {"sites", encode_sites(machine.read_totals(), machine.read_site_timing())}};
  if (plan_.has_plant()) {
    fields["plant"] = encode_plant(machine.get_plant_status());
  }
  append_line("counters", read_monotonic_us(), fields);
}

void Timeline::append_line(std::string_view event, int64_t monotonic_us, const nlohmann::json& fields) {
  nlohmann::json line{{"event", event}, {"monotonic_us", monotonic_us}};
  line.update(fields);
  append_text(file_, line.dump() + '\n');
}

}  // namespace stormmesh::cluster
