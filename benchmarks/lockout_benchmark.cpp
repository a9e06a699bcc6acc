// How soon lockouts are latched and acknowledged in a storm, in simulated time. See docs/order-protocol.md.
//
// Usage: lockout_benchmark SCENARIO single|all DEAD_FRACTION [SEED]
//
// The dead sites crash an hour before the first lockout, which is given at 2 h. Lockouts go to the actuators
// whose site has a path of live sites to a live gateway. With `single`, one is given every 20 s and released
// 10 minutes later. With `all`, each of those actuators gets one at once. A lockout counts as latched at the
// first sample that shows it, and as acknowledged when a reader of the historian's store sees it so. Exits
// with status 1 if one never is.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "common/files.h"
#include "platform/support/random.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/store/database.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {
namespace {

constexpr int64_t kCrashS = 3600;
constexpr int64_t kFirstOrderS = kCrashS + 3600;
constexpr int64_t kOrderPeriodS = 20;
constexpr int64_t kLockoutCount = 500;
constexpr int64_t kLockoutDurationS = 600;
constexpr int64_t kEndS = kFirstOrderS + kLockoutCount * kOrderPeriodS + 1800;

std::vector<SiteIndex> list_reachable_sites(const City& city, const std::vector<SiteIndex>& dead_sites) {
  const Commissioning commissioning = commission_city(city, SiteMode::kMesh);
  std::vector<bool> is_visited(city.sites.size());
  std::vector<SiteIndex> sites;
  const auto visit_site = [&](SiteIndex site) {
    if (!is_visited[site] && !std::ranges::binary_search(dead_sites, site)) {
      is_visited[site] = true;
      sites.push_back(site);
    }
  };
  for (const SiteConfig& config : commissioning.sites) {
    if (config.is_gateway) {
      visit_site(config.site);
    }
  }
  for (size_t visited_count = 0; visited_count < sites.size();) {
    for (const NeighbourConfig& neighbour : commissioning.sites[sites[visited_count++]].neighbours) {
      visit_site(neighbour.site);
    }
  }
  return sites;
}

void add_faults_and_orders(City& city, bool is_burst, double dead_fraction) {
  Random random(city.scenario.seed);
  Fault crash{.kind = FaultKind::kCrash, .start_s = kCrashS, .duration_s = kEndS};
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (random.draw_bool(dead_fraction)) {
      crash.sites.push_back(site);
    }
  }
  city.scenario.faults = {crash};
  std::vector<SiteIndex> sites = list_reachable_sites(city, crash.sites);
  std::erase_if(sites, [&](SiteIndex site) { return city.sites[site].actuators.empty(); });
  for (size_t count = sites.size(); count > 1; --count) {
    std::swap(sites[count - 1], sites[random.draw_index(count)]);
  }
  city.scenario.operator_events.clear();
  if (is_burst) {
    for (const SiteIndex site : sites) {
      for (size_t index = 0; index < city.sites[site].actuators.size(); ++index) {
        city.scenario.operator_events.push_back({.action = OperatorAction::kLockout,
                                                 .time_s = kFirstOrderS,
                                                 .by = "crew",
                                                 .site = site,
                                                 .actuator_index = static_cast<uint8_t>(index)});
      }
    }
    return;
  }
  for (int64_t index = 0; index < kLockoutCount; ++index) {
    OperatorEvent event{.action = OperatorAction::kLockout,
                        .time_s = static_cast<double>(kFirstOrderS + index * kOrderPeriodS),
                        .by = "crew",
                        .site = sites.at(index % sites.size())};
    city.scenario.operator_events.push_back(event);
    event.action = OperatorAction::kRelease;
    event.time_s += kLockoutDurationS;
    city.scenario.operator_events.push_back(event);
  }
}

void print_quantiles(std::string_view name, std::vector<int64_t> delays_s) {
  std::ranges::sort(delays_s);
  const auto get_quantile = [&](size_t percent) {
    return delays_s.at((delays_s.size() * percent - 1) / 100);
  };
  fmt::print("{}: median {} s, p90 {} s, p99 {} s, worst {} s\n", name, get_quantile(50), get_quantile(90),
             get_quantile(99), get_quantile(100));
}

bool run_benchmark(const City& city) {
  std::map<int64_t, int64_t> sent_s;  // By id, until it is acknowledged.
  for (size_t index = 0; const OperatorEvent& event : city.scenario.operator_events) {
    if (const uint32_t id = derive_order_id(index++); event.action == OperatorAction::kLockout) {
      sent_s[id] = std::llround(event.time_s);
    }
  }
  const test::TemporaryDirectory directory;
  const std::filesystem::path output_directory = directory.get_path() / "run";
  Simulation simulation(city, {.output_directory = output_directory});
  std::vector<int64_t> latch_delays_s;
  std::vector<int64_t> delays_s;
  // A step covers the period that starts at `time_s`.
  for (int64_t time_s = 0; time_s < kEndS && !sent_s.empty(); time_s += kSamplePeriod.count() / 1000) {
    simulation.step();
    Database database(output_directory / kHistorianFileName, StoreAccess::kReadOnly);
    for (Statement query(database, "SELECT order_id, acknowledged_ms FROM orders WHERE state = 1");
         query.step();) {
      if (const auto entry = sent_s.extract(query.get(0))) {
        latch_delays_s.push_back(query.get(1) / 1000 - entry.mapped());
        delays_s.push_back(time_s + kSamplePeriod.count() / 1000 - entry.mapped());
      }
    }
  }
  fmt::print("{} lockouts acknowledged, {} not\n", delays_s.size(), sent_s.size());
  print_quantiles("latched", latch_delays_s);
  print_quantiles("acknowledged", delays_s);
  return sent_s.empty();
}

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  using namespace stormmesh;
  const std::string_view mode = argument_count > 3 ? arguments[2] : "";
  if (mode != "single" && mode != "all") {
    fmt::print(stderr, "usage: lockout_benchmark SCENARIO single|all DEAD_FRACTION [SEED]\n");
    return 2;
  }
  City city = load_city(arguments[1], {.seed = argument_count > 4 ? std::stoull(arguments[4]) : 1});
  add_faults_and_orders(city, mode == "all", std::stod(arguments[3]));
  return run_benchmark(city) ? 0 : 1;
}
