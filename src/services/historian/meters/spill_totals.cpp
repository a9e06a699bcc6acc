#include "services/historian/meters/spill_totals.h"

#include <algorithm>
#include <array>
#include <stdexcept>
#include <string_view>
#include <tuple>
#include <unordered_map>
#include <utility>

#include "core/protocol/meter_config.h"
#include "platform/support/text_file.h"
#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

// Of the last occurrence, whether or not it has cleared. A start after its end is from a clock that has
// since been set back, and the end stands in for it.
std::optional<int64_t> find_raised_ms(const SiteStatus& status, AlarmCode code) {
  const auto cleared = std::ranges::find(status.cleared_alarms, get_alarm_name(code), &ClearedAlarm::alarm);
  return std::max(status.alarm_raised_ms[static_cast<size_t>(code)],
                  cleared != status.cleared_alarms.end()
                      ? std::optional(std::min(cleared->raised_ms, cleared->cleared_ms))
                      : std::nullopt);
}

// A status ends an outage before the reading arrives that has the outage's volume.
bool awaits_reading(const SiteStatus& status, const MeterState& meter) {
  const int64_t read_ms = meter.time_ms - status.clock_lead_ms;
  return status.epoch > meter.epoch || find_raised_ms(status, AlarmCode::kPlcFailure) > read_ms ||
         find_raised_ms(status, AlarmCode::kLogFailure) > read_ms;
}

// Whether statuses have shown a spill of which no reading has arrived, as behind a relay with a failed disk.
bool lacks_reported_spill(const SiteStatus& status, std::span<const MeterLedger> ledgers, int64_t now_ms) {
  const int64_t raised_ms = find_raised_ms(status, AlarmCode::kSpill).value_or(now_ms);
  return now_ms > raised_ms + kReportingDelayMs &&
         std::ranges::all_of(ledgers, [&](const MeterLedger& ledger) {
           return ledger.state.time_ms - status.clock_lead_ms < raised_ms - kReportingDelayMs;
         });
}

// Only a river's meter has readings while it is dry.
bool is_meter_silent(const SiteStatus& status, const MeterLedger& ledger, bool is_river, int64_t now_ms) {
  if ((is_river && !ledger.has_reading()) || ledger.state.is_unread() || ledger.state.is_stalled) {
    return true;
  }
  return !status.is_complete &&
         (status.reachability != Reachability::kReachable ||
          (status.alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) != 0 ||
          (is_river && awaits_reading(status, ledger.state)) ||
          (is_river && now_ms + status.clock_lead_ms - ledger.state.time_ms > kMaxMeterSilenceMs));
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

std::string make_node_key(std::string_view name) {
  std::string key(name);
  std::ranges::transform(key, key.begin(), convert_to_upper);
  return key;
}

std::unordered_map<std::string, bool> find_present_classes(const Catalogue& catalogue) {
  std::unordered_map<std::string, bool> are_river;
  for (const bool is_retired : {true, false}) {
    for (const CatalogueSite& site : catalogue) {
      if (site.is_retired == is_retired) {
        for (const CatalogueTotaliser& totaliser : site.totalisers) {
          are_river[make_node_key(totaliser.node)] = totaliser.is_river;
        }
      }
    }
  }
  return are_river;
}

BootRecords read_latest_boots(const HistorianReader& reader,
                              std::span<const std::vector<MeterLedger>> ledgers) {
  BootRecords boots;
  RecordTable& table = reader.get_database().get_records();
  for (size_t site = 0; site < ledgers.size(); ++site) {
    if (std::ranges::none_of(ledgers[site], &MeterLedger::has_reading)) {
      continue;
    }
    // Two index look-ups. A search for the kind kBoot would scan the whole epoch.
    for (const RecordRow& newest : table.read_newest_rows(site, 1, UINT32_MAX)) {
      for (const RecordRow& first : table.read_rows_after(site, {newest.stored.record.key.epoch, 0}, 1)) {
        if (!first.is_damaged()) {
          boots[site] = first.stored.record;
        }
      }
    }
  }
  return boots;
}

std::vector<std::vector<TotaliserId>> group_totalisers_by_node(const Catalogue& catalogue) {
  std::vector<std::vector<TotaliserId>> groups;
  std::array<std::unordered_map<std::string, size_t>, 2> group_indices;  // By `is_river`.
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
      const auto [group, is_new] =
          group_indices[totaliser.is_river ? 1 : 0].emplace(make_node_key(totaliser.node), groups.size());
      (is_new ? groups.emplace_back() : groups[group->second]).push_back({site, index++});
    }
    ++site;
  }
  return groups;
}

std::vector<SpillTotal> list_spill_totals(const Catalogue& catalogue,
                                          std::span<const std::vector<MeterLedger>> ledgers,
                                          std::span<const SiteStatus> statuses, int64_t now_ms,
                                          const BootRecords& boots) {
  if (ledgers.size() < catalogue.size() || statuses.size() < catalogue.size()) {
    throw std::runtime_error("the historian's list of sites changed between two queries");
  }
  const bool lacks_replica = lacks_gateway(catalogue, statuses);
  const auto get_ledger = [&](TotaliserId id) -> const MeterLedger& { return ledgers[id.site].at(id.index); };
  // Each boot logs every totaliser that it reads, except a street's at 0. So this one is unmapped, or
  // unreadable.
  const auto lacks_boot_reading = [&](TotaliserId id) {
    const auto boot = boots.find(id.site);
    return boot != boots.end() && boot->second.key.epoch > get_ledger(id).state.epoch &&
           (catalogue[id.site].totalisers[id.index].is_river || get_ledger(id).state.reading_ml != 0) &&
           now_ms + statuses[id.site].clock_lead_ms - boot->second.time_ms > kReportingDelayMs;
  };
  const auto present_classes = find_present_classes(catalogue);
  std::vector<SpillTotal> totals;
  for (std::vector<TotaliserId>& group : group_totalisers_by_node(catalogue)) {
    SpillTotal total{.newest = std::ranges::max(group, {}, [&](TotaliserId id) {
                       return std::tuple(get_ledger(id).has_reading(), !catalogue[id.site].is_retired,
                                         !lacks_boot_reading(id), get_ledger(id).state.time_ms);
                     })};
    for (const TotaliserId id : group) {
      const MeterLedger& ledger = get_ledger(id);
      const SiteStatus& status = statuses[id.site];
      total.total_ml += ledger.total_ml;
      total.retracted_ml += ledger.retracted_ml;
      total.has_reading |= ledger.has_reading();
      total.has_unknown_volume |= ledger.has_unknown_volume || ledger.state.is_unread();
      total.is_provisional |= unpack_key(ledger.volume_key) > status.replicated_key;
      total.suspect_ml += ledger.suspect_ml;
      total.level_spill_ms += ledger.level_spills.duration_ms;
      total.level_spill_count += ledger.level_spills.count_12_24;
      total.is_behind |= status.catch_up_stage != CatchUpStage::kComplete ||
                         (catalogue[id.site].is_retired && !status.is_complete && lacks_replica);
    }
    const CatalogueSite& site = catalogue[total.newest.site];
    total.is_river = site.totalisers[total.newest.index].is_river;
    total.is_retired = site.is_retired;
    total.is_level_only = get_ledger(total.newest).state.is_level_only;
    total.is_former_class =
        total.is_river != present_classes.at(make_node_key(site.totalisers[total.newest.index].node));
    total.has_ended = total.is_former_class && lacks_boot_reading(total.newest);
    for (uint16_t index = 0; total.is_river && index < site.totalisers.size(); ++index) {
      total.is_succeeded |=
          site.totalisers[index].is_river &&
          get_ledger({total.newest.site, index}).state.epoch > get_ledger(total.newest).state.epoch;
    }
    total.is_silent =
        site.is_retired || lacks_boot_reading(total.newest) ||
        is_meter_silent(statuses[total.newest.site], get_ledger(total.newest), total.is_river, now_ms);
    // A log arrives in order, and few statuses say where it ends.
    const SiteStatus& status = statuses[total.newest.site];
    const int64_t read_ms = get_ledger(total.newest).state.time_ms - status.clock_lead_ms;
    total.awaits_backlog = total.is_river && total.has_reading && !status.is_complete &&
                           (status.returned_ms > read_ms + kReportingDelayMs ||
                            lacks_reported_spill(status, ledgers[total.newest.site], now_ms));
    total.totalisers = std::move(group);
    totals.push_back(std::move(total));
  }
  return totals;
}

}  // namespace stormmesh
