#include "analysis/report/run_log.h"

#include <algorithm>
#include <map>

#include "operations/page/site_events.h"

namespace stormmesh {

RunLog read_run_log(const HistorianReader& reader, std::span<const TimeSeriesFrame> frames,
                    std::span<const Fault> faults, int64_t duration_ms, int64_t events_from_ms) {
  const Catalogue catalogue = reader.read_catalogue();
  RunLog log{.modes = {RecordKind::kMode, frames, catalogue.size(), faults},
             .permits = {RecordKind::kPermit, frames, catalogue.size(), faults},
             .orders = reader.read_orders(),
             .active_orders = reader.read_active_orders(frames.back().time_ms)};
  std::map<std::pair<SiteIndex, uint16_t>, size_t> outfall_indices;
  for (size_t site = 0; site < catalogue.size(); ++site) {
    for (size_t asset = 0; asset < catalogue[site].totalisers.size(); ++asset) {
      if (const CatalogueTotaliser& totaliser = catalogue[site].totalisers[asset]; totaliser.is_river) {
        outfall_indices[{site, asset}] = log.outfalls.size();
        log.outfalls.emplace_back(totaliser.node, duration_ms);
      }
    }
  }
  reader.scan_records([&](const StoredRecord& stored) {
    log.modes.add_record(stored);
    log.permits.add_record(stored);
    log.revocations.add_record(stored);
    const int64_t offset_ms = stored.record.time_ms - events_from_ms;
    if (offset_ms >= 0 && offset_ms <= kEventWindowMs && is_site_event(stored.record)) {
      log.events.push_back(stored);
    } else if (const auto entry = outfall_indices.find({stored.site, stored.record.asset});
               stored.record.kind == RecordKind::kOverflow && entry != outfall_indices.end()) {
      log.outfalls[entry->second].add_reading(stored);
    }
  });
  const std::vector<SiteStatus> statuses = reader.read_statuses();
  for (size_t site = 0; site < statuses.size(); ++site) {
    log.modes.close_log(static_cast<SiteIndex>(site), statuses[site].is_complete);
    log.permits.close_log(static_cast<SiteIndex>(site), statuses[site].is_complete);
    log.incomplete_log_count += statuses[site].is_complete ? 0 : 1;
  }
  std::ranges::stable_sort(log.outfalls, {}, &SpillFinder::get_name);
  return log;
}

}  // namespace stormmesh
