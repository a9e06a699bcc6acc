// How soon logs and lockouts get through after a historian's outage in a storm, in simulated time. See
// docs/log.md.
//
// Usage: recovery_benchmark SCENARIO intact|empty OUTAGE_H [SEED]
//
// The historian fails at 1 h, and later starts with its disk intact or empty. From 10 s after that start, a
// random actuator is locked out every 2 s for 10 minutes. The backlog is every record from before the start.
// Exits with status 1 if a lockout is not acknowledged or a site is still lacking an hour later.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/files.h"
#include "platform/support/random.h"
#include "services/historian/historian_reader.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/store/database.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {
namespace {

constexpr int64_t kFailureS = 3600;
constexpr int64_t kFirstOrderDelayS = 10;
constexpr int64_t kOrderPeriodS = 2;
constexpr size_t kMaxLockoutCount = 300;
constexpr int64_t kTimeoutS = 3600;
constexpr int64_t kStepS = kSamplePeriod.count() / 1000;

// Returns the time of each lockout, by its id.
std::map<int64_t, int64_t> add_lockouts(City& city, int64_t restart_s) {
  std::vector<SiteIndex> sites;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (!city.sites[site].actuators.empty()) {
      sites.push_back(site);
    }
  }
  Random random(city.scenario.seed);
  std::map<int64_t, int64_t> sent_times_s;
  city.scenario.operator_events.clear();
  for (size_t index = 0; index < std::min(sites.size(), kMaxLockoutCount); ++index) {
    std::swap(sites[index], sites[index + random.draw_index(sites.size() - index)]);
    const int64_t time_s = restart_s + kFirstOrderDelayS + static_cast<int64_t>(index) * kOrderPeriodS;
    sent_times_s[derive_order_id(index)] = time_s;
    city.scenario.operator_events.push_back({.action = OperatorAction::kLockout,
                                             .time_s = static_cast<double>(time_s),
                                             .by = "crew",
                                             .site = sites[index]});
  }
  return sent_times_s;
}

void print_quantiles(std::string_view name, std::vector<int64_t> delays_s) {
  std::ranges::sort(delays_s);
  const auto get_quantile = [&](size_t percent) {
    return delays_s.at((delays_s.size() * percent - 1) / 100);
  };
  fmt::print("{} {}: median {} s, p90 {} s, p99 {} s, worst {} s\n", delays_s.size(), name, get_quantile(50),
             get_quantile(90), get_quantile(99), get_quantile(100));
}

// Removes from `sent_times_s` the lockouts whose rows satisfy `condition`, and appends their delays.
void record_order_delays(Database& database, std::string_view condition, int64_t time_s,
                         std::map<int64_t, int64_t>& sent_times_s, std::vector<int64_t>& delays_s) {
  for (Statement query(database, fmt::format("SELECT order_id FROM orders WHERE {}", condition));
       query.step();) {
    if (const auto entry = sent_times_s.extract(query.get(0))) {
      delays_s.push_back(time_s - entry.mapped());
    }
  }
}

bool run_benchmark(City city, FaultKind fault, int64_t restart_s) {
  city.scenario.faults = {
      {.kind = fault, .start_s = kFailureS, .duration_s = static_cast<double>(restart_s - kFailureS)}};
  std::map<int64_t, int64_t> unacknowledged = add_lockouts(city, restart_s);
  std::map<int64_t, int64_t> uncopied = unacknowledged;
  const test::TemporaryDirectory directory;
  const std::filesystem::path store_path = directory.get_path() / "run" / kHistorianFileName;
  Simulation simulation(city,
                        {.output_directory = store_path.parent_path(), .commit_period_ms = 1000 * kStepS});
  std::vector<int64_t> acknowledgement_delays_s;
  std::vector<int64_t> copy_delays_s;
  std::vector<int64_t> record_delays_s;
  std::map<SiteIndex, int64_t> site_delays_s;
  std::vector<size_t> stored_counts(city.sites.size());
  size_t lacking_count = city.sites.size();
  for (int64_t time_s = kStepS;
       time_s <= restart_s + kTimeoutS && (lacking_count > 0 || !unacknowledged.empty()); time_s += kStepS) {
    simulation.step();
    if (time_s <= restart_s + kStepS) {
      continue;
    }
    const HistorianReader reader(store_path);
    record_order_delays(reader.get_database(), "state = 1", time_s, unacknowledged, acknowledgement_delays_s);
    record_order_delays(reader.get_database(), "has_copy", time_s, uncopied, copy_delays_s);
    std::vector<size_t> counts(city.sites.size());
    reader.scan_records([&](const StoredRecord& stored) {
      if (stored.record.time_ms < 1000 * restart_s && ++counts[stored.site] > stored_counts[stored.site] &&
          (fault == FaultKind::kHistorianDiskLoss || stored.record.time_ms >= 1000 * kFailureS)) {
        record_delays_s.push_back(time_s - restart_s);
        site_delays_s[stored.site] = time_s - restart_s;
      }
    });
    stored_counts = std::move(counts);
    lacking_count = reader.read_completeness().lacking_sites.size();
  }
  print_quantiles("records stored", record_delays_s);
  std::vector<int64_t> log_delays_s;
  log_delays_s.reserve(site_delays_s.size());
  for (const auto& [site, delay_s] : site_delays_s) {
    log_delays_s.push_back(delay_s);
  }
  print_quantiles("logs stored", log_delays_s);
  print_quantiles("lockouts copied", copy_delays_s);
  print_quantiles("lockouts acknowledged", acknowledgement_delays_s);
  fmt::print("{} lockouts not acknowledged, {} sites lacking\n", unacknowledged.size(), lacking_count);
  return unacknowledged.empty() && lacking_count == 0;
}

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  using namespace stormmesh;
  const std::map<std::string, FaultKind> disks{{"intact", FaultKind::kHistorianOutage},
                                               {"empty", FaultKind::kHistorianDiskLoss}};
  if (argument_count < 4 || !disks.contains(arguments[2])) {
    fmt::print(stderr, "usage: recovery_benchmark SCENARIO intact|empty OUTAGE_H [SEED]\n");
    return 2;
  }
  return run_benchmark(load_city(arguments[1], {.seed = argument_count > 4 ? std::stoull(arguments[4]) : 1}),
                       disks.at(arguments[2]), kFailureS + 3600 * std::stoll(arguments[3]))
             ? 0
             : 1;
}
