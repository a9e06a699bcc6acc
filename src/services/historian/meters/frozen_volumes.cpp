#include "services/historian/meters/frozen_volumes.h"

#include <utility>

namespace stormmesh {

FrozenVolumes::FrozenVolumes(Database& database) : database_(database) {
  for (Statement query(database, "SELECT site_id FROM unlisted_frozen_sites JOIN sites USING (site_id)");
       query.step();) {
    unlisted_sites_.push_back(query.get<SiteIndex>(0));
  }
}

std::optional<SiteIndex> FrozenVolumes::take_unlisted_site() {
  if (unlisted_sites_.empty()) {
    return std::nullopt;
  }
  const SiteIndex site = unlisted_sites_.back();
  unlisted_sites_.pop_back();
  Statement(database_, "DELETE FROM unlisted_frozen_sites WHERE site_id = ?").run(site);
  return site;
}

void FrozenVolumes::read_new_rows() {
  if (query_integer(database_, "SELECT count(*) FROM frozen_volumes") == std::ssize(volumes_)) {
    return;
  }
  for (Statement query(database_,
                       "SELECT site_id, epoch, sequence, stored_ml, frozen_volumes.checksum FROM "
                       "frozen_volumes JOIN sites USING (site_id)");
       query.step();) {
    const Key key{query.get<SiteIndex>(0), {query.get<uint32_t>(1), query.get<uint32_t>(2)}};
    if (query.get(4) == Statement::compute_checksum(query.get(0), query.get(1), query.get(2), query.get(3)) &&
        volumes_.emplace(key, query.get(3)).second) {
      unchecked_keys_.insert(key);
    }
  }
}

std::vector<StoredRecord> FrozenVolumes::take_differing_records(RecordStore& store) {
  if (std::exchange(has_new_rows_, false)) {
    read_new_rows();
  }
  std::vector<StoredRecord> records;
  std::erase_if(unchecked_keys_, [&](const Key& key) {
    if (!store.get_keys(key.first).contains(key.second)) {
      return false;
    }
    store.scan_records(key.first, {key.second, key.second}, [&](const StoredRecord& stored) {
      if (stored.record.kind == RecordKind::kOverflow && stored.volume_ml != volumes_.at(key)) {
        records.push_back(stored);
      }
    });
    return true;
  });
  return records;
}

void FrozenVolumes::apply_volumes(TotaliserLog& log) const {
  for (LoggedMeterRecord& logged : log.records) {
    if (const auto entry = volumes_.find({log.site, logged.entry.record.key}); entry != volumes_.end()) {
      logged.stored_ml = entry->second;
      logged.is_frozen = true;
    }
  }
}

void FrozenVolumes::store_volumes(const TotaliserLog& log) {
  for (const LoggedMeterRecord& logged : log.records) {
    if (const RecordKey key = logged.entry.record.key;
        logged.is_frozen && volumes_.emplace(Key{log.site, key}, logged.stored_ml).second) {
      Statement(database_, "INSERT INTO frozen_volumes VALUES(?, ?, ?, ?, ?) ON CONFLICT DO NOTHING")
          .run_with_checksum(log.site, key.epoch, key.sequence, logged.stored_ml);
    }
  }
}

}  // namespace stormmesh
