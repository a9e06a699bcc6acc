#include "fault_search/recovery.h"

#include <fmt/format.h>

#include <algorithm>

namespace stormmesh::test {
namespace {

constexpr int64_t kWindowMs = 900'000;
constexpr int64_t kMaxFallbackMs = kWindowMs / 10;
constexpr int64_t kMaxFinalFallbackMs = 60'000;

// With both up, a replica is read or written again within this time.
constexpr double kRepairS = 180;
// The replicas of a gateway that stays down have moved to another by then.
constexpr double kFailoverS = 900;

bool destroys_store(FaultKind kind) {
  return kind == FaultKind::kHistorianDiskLoss || kind == FaultKind::kHistorianDiskRollback;
}

bool destroys_disk(const Fault& fault, SiteIndex site) {
  return (fault.kind == FaultKind::kDiskLoss || fault.kind == FaultKind::kDiskRollback) &&
         std::ranges::binary_search(fault.sites, site);
}

bool stops_site(const Fault& fault, SiteIndex site) {
  return (kills_controller(fault.kind) || fault.kind == FaultKind::kPause ||
          fault.kind == FaultKind::kCrashAtStep) &&
         std::ranges::binary_search(fault.sites, site);
}

// Whether the historian and `gateway` are both up for `duration_s` between the starts of the two faults.
bool has_repair_time(const Scenario& scenario, SiteIndex gateway, const Fault& first, const Fault& second,
                     double duration_s) {
  const auto [start_s, end_s] = std::minmax(first.start_s, second.start_s);
  std::vector<std::pair<double, double>> outages{{end_s, end_s}};
  for (const Fault& fault : scenario.faults) {
    if (fault.start_s < end_s && (destroys_store(fault.kind) || fault.kind == FaultKind::kHistorianOutage ||
                                  stops_site(fault, gateway))) {
      outages.emplace_back(fault.start_s, fault.start_s + fault.duration_s);
    }
  }
  std::ranges::sort(outages);
  double up_since_s = start_s;
  for (const auto& [outage_start_s, outage_end_s] : outages) {
    if (outage_start_s - up_since_s >= duration_s) {
      return true;
    }
    up_since_s = std::max(up_since_s, outage_end_s);
  }
  return false;
}

// Whether the disk of `gateway` is destroyed with no time for a repair between that and `store_loss`.
bool loses_replica(const Scenario& scenario, std::span<const SiteIndex> gateways, SiteIndex gateway,
                   const Fault& store_loss) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    const auto can_take_over = [&](SiteIndex other) {
      return fault.start_s <= store_loss.start_s &&
             has_repair_time(scenario, other, fault, store_loss, kFailoverS);
    };
    return destroys_disk(fault, gateway) &&
           !has_repair_time(scenario, gateway, fault, store_loss, kRepairS) &&
           std::ranges::none_of(gateways, can_take_over);
  });
}

// Nothing writes a ring again, so any earlier loss counts. The audit checks that it followed the record.
bool loses_ring(const Scenario& scenario, SiteIndex site, const Fault& store_loss) {
  constexpr double kRefillS = 1800;
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return destroys_disk(fault, site) && (fault.start_s <= store_loss.start_s ||
                                          !has_repair_time(scenario, site, fault, store_loss, kRefillS));
  });
}

// docs/log.md gives the two gateways of a site.
bool loses_both_replicas(const Scenario& scenario, std::span<const SiteIndex> gateways, SiteIndex site,
                         const Fault& store_loss) {
  std::vector<SiteIndex> holders;
  for (size_t offset : {size_t{0}, gateways.size() / 2}) {
    const auto get_gateway = [&] { return gateways[(site + offset) % gateways.size()]; };
    while (gateways.size() > 2 && (get_gateway() == site || std::ranges::count(holders, get_gateway()) > 0)) {
      ++offset;
    }
    holders.push_back(get_gateway());
  }
  return std::ranges::all_of(
      holders, [&](SiteIndex gateway) { return loses_replica(scenario, gateways, gateway, store_loss); });
}

}  // namespace

std::set<SiteIndex> list_sites_without_copies(const City& city) {
  std::vector<SiteIndex> gateways;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (city.sites[site].is_gateway) {
      gateways.push_back(site);
    }
  }
  const std::vector<Fault>& faults = city.scenario.faults;
  std::set<SiteIndex> sites;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (std::ranges::any_of(faults, [&](const Fault& fault) {
          return destroys_store(fault.kind) && loses_ring(city.scenario, site, fault) &&
                 loses_both_replicas(city.scenario, gateways, site, fault);
        })) {
      sites.insert(site);
    }
  }
  return sites;
}

bool loses_store_and_ring(const Scenario& scenario, SiteIndex site) {
  return std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return destroys_store(fault.kind) && loses_ring(scenario, site, fault);
  });
}

void RecoveryChecker::record_period(const Simulation& simulation) {
  const int64_t time_ms = simulation.get_plant().get_time_ms();
  if (time_ms <= end_ms_ - kWindowMs) {
    return;
  }
  for (const std::string& site : simulation.list_fallback_sites()) {
    FallbackHistory& history = histories_[site];
    history.total_ms += kSamplePeriod.count();
    history.last_start_ms =
        history.last_ms == time_ms - kSamplePeriod.count() ? history.last_start_ms : time_ms;
    history.last_ms = time_ms;
  }
}

std::vector<std::string> RecoveryChecker::list_unrecovered_sites() const {
  std::vector<std::string> lines;
  for (const auto& [site, history] : histories_) {
    const int64_t final_ms = history.last_ms == end_ms_ ? end_ms_ - history.last_start_ms : 0;
    if (history.total_ms > kMaxFallbackMs || final_ms > kMaxFinalFallbackMs) {
      lines.push_back(fmt::format("{} for {} s of the last {} s, and {} s up to the end", site,
                                  history.total_ms / 1000, kWindowMs / 1000, final_ms / 1000));
    }
  }
  return lines;
}

}  // namespace stormmesh::test
