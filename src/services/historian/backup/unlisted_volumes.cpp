#include "services/historian/backup/unlisted_volumes.h"

#include "services/historian/integrity/checked_tables.h"
#include "services/historian/meters/meter_registry.h"

namespace stormmesh {

void merge_unlisted_volumes(Database& source, Database& target, const Catalogue& catalogue) {
  std::vector<SiteIndex> unlisted_sites;
  for (Statement query(source, "SELECT site_id FROM unlisted_frozen_sites"); query.step();) {
    if (query.get<size_t>(0) < catalogue.size()) {
      unlisted_sites.push_back(query.get<SiteIndex>(0));
    }
  }
  if (unlisted_sites.empty()) {
    return;
  }
  std::vector<std::vector<MeterLedger>> ledgers;
  try {
    ledgers = read_meter_ledgers(source);
  } catch (const DamagedRowError&) {
    return;  // Volumes stay frozen only while they add up to an intact total.
  }
  ledgers.resize(catalogue.size());
  RecordStore store(source, catalogue.size());
  std::vector<SiteMeters> meters;
  for (SiteIndex site = 0; const CatalogueSite& entry : catalogue) {
    ledgers[site].resize(entry.totalisers.size());
    meters.emplace_back(site, store, std::move(ledgers[site]));
    ++site;
  }
  FrozenVolumes frozen_volumes(target);
  const MeterRegistry registry(catalogue, false);
  for (const SiteIndex site : unlisted_sites) {
    try {
      registry.list_frozen_volumes(site, meters, store, frozen_volumes);
    } catch (const DamagedRecordError&) {
      continue;  // As after a repair, today's rules derive the volumes of this site.
    }
  }
}

}  // namespace stormmesh
