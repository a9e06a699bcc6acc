#include "operations/dashboard/live_state.h"

#include <algorithm>
#include <array>

#include "core/protocol/endpoint.h"
#include "operations/dashboard/alarms.h"
#include "operations/deployment/field_settings.h"
#include "platform/support/input_error.h"
#include "services/historian/meters/spill_totals.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

// `apply` appends totalisers to `catalogue` that `city` lacks when it moves or corrects a meter.
uint32_t resolve_totaliser_node(const City& city, const Catalogue& catalogue, SiteIndex site, size_t index) {
  if (const std::vector<uint32_t>& nodes = city.sites[site].totaliser_nodes; index < nodes.size()) {
    return nodes[index];
  }
  const std::string& name = catalogue[site].totalisers[index].node;
  const auto node = std::ranges::find(city.model.nodes, name, &Node::name);
  if (node == city.model.nodes.end()) {
    throw InputError("the historian now meters the new node '" + name + "'; restart `stormmesh watch`");
  }
  return node - city.model.nodes.begin();
}

// A site's alarm covers all its totalisers of one class. Where several have moved, their newest records tell
// which still do.
std::vector<bool> find_spilling_totalisers(const HistorianReader& reader, const Catalogue& catalogue,
                                           SiteIndex site, std::span<const MeterLedger> ledgers,
                                           const SiteStatus& status) {
  const auto has_spill_alarm = [&](size_t index) {
    const bool is_river_node = catalogue[site].totalisers[index].is_river;
    return (is_river_node ? is_spill_observed(status) : has_alarm(status, AlarmCode::kFlood)) &&
           !status.is_complete;
  };
  std::vector<bool> are_spilling(ledgers.size());
  for (size_t index = 0; index < ledgers.size(); ++index) {
    const MeterState& meter = ledgers[index].state;
    are_spilling[index] =
        (ledgers[index].total_ml > 0 || meter.is_level_only || meter.is_stalled || meter.is_unread()) &&
        has_spill_alarm(index);
  }
  if (std::ranges::count(are_spilling, true) > 1) {
    are_spilling.assign(ledgers.size(), false);
    for (const auto& stored :
         reader.read_newest_records(site, 4 * ledgers.size(), std::array{RecordKind::kOverflow})) {
      const Record& record = stored.record;
      if (record.asset < ledgers.size()) {
        are_spilling[record.asset] = has_spill_alarm(record.asset) && is_spilling(record);
      }
    }
  }
  return are_spilling;
}

void append_spill(const SpillTotal& total, uint32_t node, bool is_spilling, bool expects_reading,
                  LiveState& state) {
  const SiteIndex site = total.newest.site;
  if (total.is_former_class) {
    if (!total.is_river) {
      state.former_floods.push_back(
          {.site = site, .node = node, .total_ml = total.total_ml, .retracted_ml = total.retracted_ml});
    }
    return;
  }
  // The page itself marks the totals of a site that has not caught up.
  const bool lacks_volume = (!total.is_current() || total.awaits_backlog) &&
                            (total.is_river ? total.has_reading || expects_reading : total.total_ml > 0) &&
                            state.statuses[site].catch_up_stage == CatchUpStage::kComplete;
  const bool has_unknown_volume =
      total.has_unknown_volume || lacks_volume || (is_spilling && total.is_level_only);
  if (total.total_ml > 0 || has_unknown_volume) {
    state.spills.push_back({site, node, total.total_ml, is_spilling, has_unknown_volume, total.retracted_ml,
                            total.suspect_ml, total.level_spill_ms, total.level_spill_count,
                            total.is_provisional});
  }
  if (total.is_behind ||
      (total.is_river &&
       (!total.has_reading || ((total.is_retired || total.is_level_only) && total.total_ml == 0)))) {
    state.nodes_without_counter.push_back(node);
  }
  if (total.is_river && total.is_silent) {
    state.silent_outfalls.push_back(node);
  }
}

// The historian stores a `meter_fault` of its own with its end, so that is raised until then.
void raise_meter_alarm(int64_t now_ms, SiteStatus& status) {
  const auto cleared =
      std::ranges::find(status.cleared_alarms, get_alarm_name(AlarmCode::kMeterFault), &ClearedAlarm::alarm);
  if (cleared != status.cleared_alarms.end() && now_ms < cleared->cleared_ms &&
      !has_alarm(status, AlarmCode::kMeterFault)) {
    status.alarm_bits |= get_alarm_bit(AlarmCode::kMeterFault);
    status.alarm_raised_ms[static_cast<size_t>(AlarmCode::kMeterFault)] = cleared->raised_ms;
  }
}

void read_data(const HistorianReader& reader, const City& city, bool is_deployment, LiveState& state) {
  const Catalogue catalogue = reader.read_catalogue();
  const std::vector<std::vector<MeterLedger>> ledgers = reader.read_ledgers();
  std::vector<std::vector<bool>> are_spilling;
  for (size_t site = 0; site < ledgers.size(); ++site) {
    are_spilling.push_back(find_spilling_totalisers(reader, catalogue, static_cast<SiteIndex>(site),
                                                    ledgers[site], state.statuses[site]));
    raise_meter_alarm(state.time_ms, state.statuses[site]);
    if (site < city.sites.size() && city.sites[site].rain_gauge != kNoIndex) {
      state.rain_gauges.push_back(read_recent_rain(reader, site, state.statuses[site], state.time_ms));
    }
  }
  for (SpillTotal& total : list_spill_totals(catalogue, ledgers, state.statuses, state.time_ms,
                                             read_latest_boots(reader, ledgers))) {
    const auto [site, index] = total.newest;
    const uint32_t node = resolve_totaliser_node(city, catalogue, site, index);
    // load_deployed_city adds a node that has left the model without any link.
    if (is_deployment && total.is_succeeded && city.logger_by_node[node] == kNoSiteIndex &&
        city.adjacency.get_links(node).empty()) {
      state.former_outfalls.push_back(node);
      total.is_silent = total.awaits_backlog = are_spilling[site][index] = false;
    }
    append_spill(total, node, are_spilling[site][index],
                 is_deployment && city.logger_by_node[node] != kNoSiteIndex, state);
  }
  CurrentOrders orders = reader.read_current_orders(state.time_ms);
  state.active_orders = std::move(orders.active_orders);
  state.orders = std::move(orders.orders);
  state.order_counts = std::move(orders.counts);
  state.store_alarms = reader.read_store_alarms();
  const int64_t silent_bits = query_integer(reader.get_database(), "SELECT silent_peer_bits FROM heartbeat");
  for (size_t index = 0; index < kMaxHistorianCount; ++index) {
    if ((silent_bits >> index & 1) != 0) {
      state.silent_historians.push_back(get_historian_name(index));
    }
  }
  state.alarm_actions = reader.read_alarm_actions(
      select_current_alarm_actions(reader.get_database(), list_occurrence_patterns(state), state.time_ms));
}

LiveState assess_phase(const LiveClock& clock, const Liveness& liveness) {
  LiveState state{.phase = RunPhase::kStalled,
                  .time_ms = liveness.time_ms,
                  .stalled_ms = liveness.stalled_ms,
                  .clock_speed = clock.speed};
  if (!clock.has_started) {
    state.problem =
        "The launcher waits for the cluster's other machines, so no new alarm or spill can show. Start the "
        "plant's machine, or restore the network to it.";
  } else if (clock.launcher_silence_s > kStallTimeoutS) {
    state.problem =
        "The launcher has stopped, so no process is supervised. Resume it, or run the same stormmesh cluster "
        "command again.";
  } else if (liveness.has_stopped) {
    state.problem =
        "The historian has stopped, so no new alarm or spill can show. Control does not depend on it. Check "
        "its process and its disk.";
  } else {
    state.phase = RunPhase::kRunning;
  }
  return state;
}

}  // namespace

const char* get_phase_name(RunPhase phase) {
  static constexpr std::array kNames{"waiting", "catching_up", "running", "stalled", "ended"};
  return kNames.at(static_cast<size_t>(phase));
}

LiveState read_live_state(const HistorianReader& reader, const City& city,
                          const std::optional<LiveClock>& clock, const Liveness& liveness,
                          bool is_deployment) {
  if (clock && !clock->has_started && liveness.time_ms == 0) {
    return {.problem = "The run has not started."};
  }
  LiveState state = clock ? assess_phase(*clock, liveness) : LiveState{.phase = RunPhase::kEnded};
  state.statuses = reader.read_statuses();
  for (size_t site = 0; const CatalogueSite& entry : reader.read_catalogue()) {
    SiteStatus& status = state.statuses.at(site++);
    // In a deployment, only a site that is being removed closes its log.
    status.is_retired = entry.is_retired || (is_deployment && status.is_complete);
    state.time_ms = clock ? state.time_ms : std::max(state.time_ms, status.last_received_ms.value_or(0));
  }
  read_data(reader, city, is_deployment, state);
  const bool is_old_copy = clock && liveness.is_old_copy;
  if (is_old_copy) {
    std::ranges::for_each(state.statuses,
                          [](SiteStatus& status) { status.catch_up_stage = CatchUpStage::kUnknown; });
  }
  if (state.phase == RunPhase::kRunning && (reader.read_completeness().is_catching_up || is_old_copy)) {
    state.phase = RunPhase::kCatchingUp;
  }
  return state;
}

}  // namespace stormmesh
