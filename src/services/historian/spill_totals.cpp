#include "services/historian/spill_totals.h"

#include <algorithm>
#include <stdexcept>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "core/protocol/meter_config.h"

namespace stormmesh {
namespace {

// Only a river's meter has readings while it is dry.
bool is_meter_silent(const SiteStatus& status, const MeterLedger& ledger, bool is_river, int64_t now_ms) {
  if ((is_river && !ledger.has_reading()) || ledger.is_unread() || ledger.is_stalled) {
    return true;
  }
  return !status.is_complete && (status.reachability != Reachability::kReachable ||
                                 (status.alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) != 0 ||
                                 (is_river && now_ms - ledger.time_ms > kMaxMeterSilenceMs));
}

// The gateways' replicas are the only source of what the store may lack of a retired site's log.
bool lacks_gateway(const Catalogue& catalogue, std::span<const SiteStatus> statuses) {
  for (size_t site = 0; site < catalogue.size(); ++site) {
    if (catalogue[site].is_gateway && statuses[site].catch_up_stage != CatchUpStage::kComplete) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::vector<std::vector<TotaliserId>> group_totalisers_by_node(const Catalogue& catalogue) {
  std::vector<std::vector<TotaliserId>> groups;
  std::unordered_map<std::string_view, size_t> group_indices;
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
      const auto [group, is_new] = group_indices.emplace(totaliser.node, groups.size());
      (is_new ? groups.emplace_back() : groups[group->second]).push_back({site, index++});
    }
    ++site;
  }
  return groups;
}

std::vector<SpillTotal> list_spill_totals(const Catalogue& catalogue,
                                          std::span<const std::vector<MeterLedger>> ledgers,
                                          std::span<const SiteStatus> statuses, int64_t now_ms) {
  if (ledgers.size() < catalogue.size() || statuses.size() < catalogue.size()) {
    throw std::runtime_error("the historian's list of sites changed between two queries");
  }
  const bool lacks_replica = lacks_gateway(catalogue, statuses);
  const auto get_ledger = [&](TotaliserId id) -> const MeterLedger& { return ledgers[id.site].at(id.index); };
  std::vector<SpillTotal> totals;
  for (std::vector<TotaliserId>& group : group_totalisers_by_node(catalogue)) {
    SpillTotal total{.newest = std::ranges::max(group, {}, [&](TotaliserId id) {
                       return std::tuple(get_ledger(id).has_reading(), !catalogue[id.site].is_retired,
                                         get_ledger(id).time_ms);
                     })};
    for (const TotaliserId id : group) {
      const MeterLedger& ledger = get_ledger(id);
      const SiteStatus& status = statuses[id.site];
      total.total_ml += ledger.total_ml;
      total.retracted_ml += ledger.retracted_ml;
      total.has_reading |= ledger.has_reading();
      total.has_unknown_volume |= ledger.has_unknown_volume() || ledger.is_unread();
      total.is_behind |= status.catch_up_stage != CatchUpStage::kComplete ||
                         (catalogue[id.site].is_retired && !status.is_complete && lacks_replica);
    }
    const CatalogueSite& site = catalogue[total.newest.site];
    total.is_river = site.totalisers[total.newest.index].is_river;
    total.is_retired = site.is_retired;
    total.is_silent = site.is_retired || is_meter_silent(statuses[total.newest.site],
                                                         get_ledger(total.newest), total.is_river, now_ms);
    total.totalisers = std::move(group);
    totals.push_back(std::move(total));
  }
  return totals;
}

}  // namespace stormmesh
