#include "operations/dashboard/outfall_state.h"

#include <algorithm>
#include <map>

namespace stormmesh {
namespace {

// By node. A node without a meter has no logger, and one whose meter has moved is a totaliser of two sites.
std::vector<SiteIndex> list_observing_sites(const LiveState& state, const City& city) {
  std::vector<SiteIndex> sites(city.model.nodes.size(), kNoSite);
  for (size_t site = 0; site < state.statuses.size(); ++site) {
    for (const uint32_t node : city.sites[site].totaliser_nodes) {
      sites[node] = state.statuses[site].is_retired ? sites[node] : site;
    }
  }
  for (const LoggedSpill& spill : state.spills) {
    sites[spill.node] = spill.site;
  }
  for (size_t node = 0; node < sites.size(); ++node) {
    sites[node] = city.logger_by_node[node] < state.statuses.size() ? city.logger_by_node[node] : sites[node];
  }
  return sites;
}

// A site's alarm is in its status, which may arrive long before the records that name the outfall.
void resolve_spills(const SiteStatus& status, const std::vector<OutfallState*>& outfalls) {
  const bool has_spill_alarm = has_alarm(status, AlarmCode::kSpill) && !status.is_complete;
  if (has_spill_alarm && is_spill_observed(status) && outfalls.size() == 1) {
    outfalls.front()->is_spilling = true;
  }
  const bool is_named = std::ranges::count(outfalls, std::optional(true), &OutfallState::is_spilling) > 0;
  for (OutfallState* outfall : outfalls) {
    if (!outfall->is_spilling && !outfall->is_silent && !status.spill_doubts.has_unobserved_outfall &&
        status.time_ms && (is_named || !has_spill_alarm)) {
      outfall->is_spilling = false;
    }
  }
}

}  // namespace

std::vector<std::optional<LoggedSpill>> list_counters(const LiveState& state, const City& city) {
  std::vector<std::optional<LoggedSpill>> counters(city.model.nodes.size());
  for (size_t node = 0; node < counters.size(); ++node) {
    const SiteIndex site = city.logger_by_node[node];
    if (site < state.statuses.size() && state.statuses[site].catch_up_stage == CatchUpStage::kComplete) {
      counters[node].emplace();
    }
  }
  for (const LoggedSpill& spill : state.spills) {
    counters[spill.node] = counters[spill.node] ? std::optional(spill) : std::nullopt;
  }
  for (const uint32_t node : state.nodes_without_counter) {
    counters[node].reset();
  }
  return counters;
}

std::vector<OutfallState> list_outfall_states(const LiveState& state, const City& city) {
  const std::vector<SiteIndex> sites = list_observing_sites(state, city);
  std::vector<OutfallState> outfalls;
  for (uint32_t node = 0; const std::optional<LoggedSpill>& counter : list_counters(state, city)) {
    if (is_river(city.discharge_classes[node]) && std::ranges::count(state.former_outfalls, node) == 0) {
      outfalls.push_back({.node = node,
                          .site = sites[node],
                          .counter = counter,
                          .is_silent = std::ranges::count(state.silent_outfalls, node) > 0});
    }
    ++node;
  }
  for (const LoggedSpill& spill : state.spills) {
    const auto outfall = std::ranges::lower_bound(outfalls, spill.node, {}, &OutfallState::node);
    if (spill.is_spilling && outfall != outfalls.end() && outfall->node == spill.node) {
      outfall->is_spilling = true;
    }
  }
  std::map<SiteIndex, std::vector<OutfallState*>> outfalls_by_site;
  for (OutfallState& outfall : outfalls) {
    outfalls_by_site[outfall.site].push_back(&outfall);
  }
  outfalls_by_site.erase(kNoSite);
  for (const auto& [site, site_outfalls] : outfalls_by_site) {
    resolve_spills(state.statuses[site], site_outfalls);
  }
  return outfalls;
}

}  // namespace stormmesh
