#include "services/historian/meters/meter_registry.h"

#include <algorithm>
#include <string>
#include <unordered_map>

namespace stormmesh {

MeterRegistry::MeterRegistry(const Catalogue& catalogue) {
  std::unordered_map<std::string, size_t> indices_by_name;
  // For each node, the first generation of each of its meters.
  std::unordered_map<std::string, std::map<size_t, uint32_t>> generations_by_node;
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    std::vector<size_t>& indices = meter_indices_.emplace_back();
    for (uint16_t index = 0; const CatalogueTotaliser& totaliser : entry.totalisers) {
      const size_t meter_index =
          indices_by_name.emplace(make_node_key(totaliser.meter.value_or(totaliser.node)), meters_.size())
              .first->second;
      meters_.resize(indices_by_name.size());
      const Member& member = meters_[meter_index].members.emplace_back(
          Member{{site, index++}, totaliser.revision.value_or(0), totaliser.generation.value_or(0)});
      indices.push_back(meter_index);
      uint32_t& generation =
          generations_by_node[make_node_key(totaliser.node)].emplace(meter_index, UINT32_MAX).first->second;
      generation = std::min(generation, member.generation);
    }
    ++site;
  }
  for (size_t meter_index = 0; meter_index < meters_.size(); ++meter_index) {
    for (Member& member : meters_[meter_index].members) {
      member.replaces_meter =
          member.generation > 0 &&
          std::ranges::any_of(
              generations_by_node[make_node_key(catalogue[member.id.site].totalisers[member.id.index].node)],
              [&](const auto& other) {
                return other.first != meter_index && other.second < member.generation;
              });
    }
  }
}

bool MeterRegistry::can_continue_ledger(const Meter& meter, TotaliserId id, const MeterLedger& ledger) {
  if (const Member& first = meter.members.front();
      meter.members.size() == 1 && first.revision == 0 && !first.replaces_meter) {
    return true;
  }
  return meter.replay_end && meter.replay_end->log_index < meter.members.size() &&
         meter.members[meter.replay_end->log_index].id == id &&
         ledger.state.time_ms > meter.replay_end->overlap_end_ms;
}

void MeterRegistry::record_changes(SiteIndex site, SiteMeters& meters,
                                   std::span<const uint16_t> read_indices) {
  for (const uint16_t index : meters.take_stale_indices()) {
    stale_meter_indices_.insert(meter_indices_[site].at(index));
  }
  for (const uint16_t index : read_indices) {
    if (const size_t meter_index = meter_indices_[site].at(index);
        !can_continue_ledger(meters_[meter_index], {site, index}, meters.get_ledgers()[index])) {
      stale_meter_indices_.insert(meter_index);
    }
  }
}

void MeterRegistry::correct_volumes(const SiteGetter& get_site, RecordStore& store, MeterTable& table) {
  std::map<SiteIndex, std::vector<TotaliserLog>> logs_by_site;
  for (const size_t meter_index : std::exchange(stale_meter_indices_, {})) {
    Meter& meter = meters_[meter_index];
    std::vector<TotaliserLog> logs;
    for (const auto& [id, revision, generation, replaces_meter] : meter.members) {
      if (!logs_by_site.contains(id.site)) {
        logs_by_site[id.site] = get_site(id.site).read_logs(store);
      }
      TotaliserLog& log = logs.emplace_back(std::move(logs_by_site[id.site][id.index]));
      std::tie(log.revision, log.generation, log.replaces_meter) =
          std::tie(revision, generation, replaces_meter);
    }
    const std::vector<TotaliserLog> old_logs = logs;
    meter.replay_end = replay_meter(logs);
    for (size_t log_index = 0; log_index < logs.size(); ++log_index) {
      const auto [site, index] = meter.members[log_index].id;
      for (size_t record_index = 0; const LoggedMeterRecord& logged : logs[log_index].records) {
        if (logged.stored_ml != old_logs[log_index].records[record_index++].stored_ml) {
          store.update_volume(site, logged.entry.record.key, logged.stored_ml);
        }
      }
      get_site(site).replace_ledger(index, logs[log_index].ledger);
      table.write_ledger(site, index, get_site(site).get_ledgers()[index]);
    }
  }
  for (const auto& [site, logs] : logs_by_site) {
    get_site(site).save_booked_totals();
  }
}

}  // namespace stormmesh
