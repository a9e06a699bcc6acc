#include "services/historian/meters/meter_registry.h"

#include <algorithm>
#include <string>
#include <unordered_map>

namespace stormmesh {

namespace {

// A record can change the volumes of this long before it: a jump may last a day, its fall may match a rise of
// the day before, and another site's clock may differ by a day.
constexpr int64_t kOpenMs = 2 * kMaxErrorDurationMs + kMaxClockOffsetMs;
// A replay starts this much earlier again, so that it has the falls that compete for those rises.
constexpr int64_t kLeadInMs = kOpenMs;

}  // namespace

// Reads the logs for the replays of one commit. A site's totalisers share a scan.
class MeterRegistry::LogReader {
 public:
  LogReader(RecordStore& store, MeterTable& table) : store_(store), table_(table) {}

  // From the last checkpoint up to `start_ms`, or whole if that is empty.
  TotaliserLog read_log(TotaliserId id, const SiteMeters& meters, std::optional<int64_t> start_ms) {
    const MeterLedger& ledger = meters.get_ledgers()[id.index];
    if (!start_ms) {
      return scan_log(id, meters, {});
    }
    // As at a site that has given the meter up, and may log nothing more.
    const bool is_idle = ledger.has_reading() && meters.get_change().time_ms == INT64_MAX &&
                         ledger.state.time_ms < *start_ms - kCheckpointPeriodMs;
    if (is_idle || ledger.first_epoch == UINT32_MAX) {
      return {.start = {kMaxRecordKey, *start_ms, ledger}};
    }
    const MeterCheckpoint start = table_.find_checkpoint(id, meters.get_change().key, *start_ms);
    if (start.key == RecordKey{}) {
      return scan_log(id, meters, {ledger.first_epoch, 1});
    }
    TotaliserLog log = scan_log(id, meters, start.key);
    log.start = start;
    const auto open = std::ranges::find_if(log.records, [&](const LoggedMeterRecord& logged) {
      return logged.entry.record.time_ms >= *start_ms + kLeadInMs;
    });
    log.first_open_key =
        std::min(meters.get_change().key, open == log.records.end() ? kMaxRecordKey : open->entry.record.key);
    return log;
  }

 private:
  TotaliserLog scan_log(TotaliserId id, const SiteMeters& meters, RecordKey first_key) {
    const auto [scan, is_new] = scans_.try_emplace({id.site, first_key});
    if (is_new) {
      scan->second = meters.read_logs(store_, first_key);
    }
    return scan->second[id.index];
  }

  RecordStore& store_;
  MeterTable& table_;
  std::map<std::pair<SiteIndex, RecordKey>, std::vector<TotaliserLog>> scans_;
};

TotaliserLog MeterRegistry::Member::complete_log(TotaliserLog log, const SiteMeters& meters) const {
  std::tie(log.site, log.revision, log.generation, log.replaces_meter, log.ledger) =
      std::tie(id.site, revision, generation, replaces_meter, meters.get_ledgers()[id.index]);
  return log;
}

MeterRegistry::MeterRegistry(const Catalogue& catalogue, bool uses_checkpoints)
    : uses_checkpoints_(uses_checkpoints) {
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

bool MeterRegistry::can_continue_ledger(const Meter& meter, TotaliserId id, const LogChange& change) {
  if (const Member& first = meter.members.front();
      meter.members.size() == 1 && first.revision == 0 && !first.replaces_meter) {
    return true;
  }
  // A record may be logged a while after its reading.
  return meter.replay_end && meter.replay_end->log_index < meter.members.size() &&
         meter.members[meter.replay_end->log_index].id == id &&
         change.time_ms - kMaxRefreshMs > meter.replay_end->overlap_end_ms;
}

void MeterRegistry::record_changes(SiteIndex site, SiteMeters& meters,
                                   std::span<const uint16_t> read_indices) {
  for (const uint16_t index : meters.take_stale_indices()) {
    stale_meter_indices_.insert(meter_indices_[site].at(index));
  }
  if (uses_checkpoints_ && meters.get_change().needs_checkpoint) {
    stale_meter_indices_.insert(meter_indices_[site].begin(), meter_indices_[site].end());
  }
  for (const uint16_t index : read_indices) {
    if (const size_t meter_index = meter_indices_[site].at(index);
        !can_continue_ledger(meters_[meter_index], {site, index}, meters.get_change())) {
      stale_meter_indices_.insert(meter_index);
    }
  }
}

std::vector<TotaliserLog> MeterRegistry::read_recent_logs(const Meter& meter, const SiteGetter& get_site,
                                                          LogReader& reader) const {
  int64_t change_ms = INT64_MAX;
  for (const Member& member : meter.members) {
    change_ms = std::min(change_ms, get_site(member.id.site).get_change().time_ms);
  }
  for (int64_t length_ms = kOpenMs + kLeadInMs;; length_ms *= 2) {
    const bool is_whole = !uses_checkpoints_ || change_ms == kNeverMs || length_ms > kMaxRecordTimeMs;
    std::vector<TotaliserLog> logs;
    for (const Member& member : meter.members) {
      const SiteMeters& meters = get_site(member.id.site);
      logs.push_back(member.complete_log(
          reader.read_log(member.id, meters, is_whole ? std::nullopt : std::optional(change_ms - length_ms)),
          meters));
    }
    if (have_common_start(logs)) {
      return logs;
    }
  }
}

void MeterRegistry::correct_volumes(const SiteGetter& get_site, RecordStore& store, MeterTable& table,
                                    FrozenVolumes& frozen_volumes) {
  const auto invalidate_volumes = [&](SiteIndex site, const std::optional<Record>& first_record) {
    get_site(site).invalidate_volumes(first_record);
    record_changes(site, get_site(site), {});
  };
  if (const std::optional<SiteIndex> site = frozen_volumes.take_unlisted_site()) {
    invalidate_volumes(*site, std::nullopt);
  }
  for (const StoredRecord& stored : frozen_volumes.take_differing_records(store)) {
    invalidate_volumes(stored.site, stored.record);
  }
  LogReader reader(store, table);
  std::set<SiteIndex> sites;
  for (const size_t meter_index : std::exchange(stale_meter_indices_, {})) {
    Meter& meter = meters_[meter_index];
    std::vector<TotaliserLog> logs = read_recent_logs(meter, get_site, reader);
    const std::vector<TotaliserLog> old_logs = logs;
    std::ranges::for_each(logs, [&](TotaliserLog& log) { frozen_volumes.apply_volumes(log); });
    meter.replay_end = replay_meter(logs);
    for (size_t log_index = 0; log_index < logs.size(); ++log_index) {
      const auto [site, index] = meter.members[log_index].id;
      for (size_t record_index = 0; const LoggedMeterRecord& logged : logs[log_index].records) {
        if (logged.stored_ml != old_logs[log_index].records[record_index++].stored_ml) {
          store.update_volume(site, logged.entry.record.key, logged.stored_ml);
        }
      }
      frozen_volumes.store_volumes(logs[log_index]);
      get_site(site).replace_ledger(index, logs[log_index].ledger);
      table.write_ledger(site, index, get_site(site).get_ledgers()[index]);
      if (uses_checkpoints_) {
        table.replace_checkpoints({site, index}, logs[log_index].start.key, logs[log_index].checkpoints);
      }
      sites.insert(site);
    }
  }
  for (const SiteIndex site : sites) {
    get_site(site).finish_commit();
  }
}

void MeterRegistry::list_frozen_volumes(SiteIndex site, std::span<const SiteMeters> meters,
                                        RecordStore& store, FrozenVolumes& frozen_volumes) const {
  for (const size_t meter_index : meter_indices_.at(site)) {
    std::vector<TotaliserLog> logs;
    for (const Member& member : meters_[meter_index].members) {
      const SiteMeters& site_meters = meters[member.id.site];
      logs.push_back(member.complete_log(site_meters.read_logs(store, {})[member.id.index], site_meters));
    }
    replay_meter(logs);
    std::ranges::for_each(logs, [&](const TotaliserLog& log) { frozen_volumes.store_volumes(log); });
  }
}

}  // namespace stormmesh
