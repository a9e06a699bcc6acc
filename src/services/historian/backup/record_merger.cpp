#include "services/historian/backup/record_merger.h"

#include <numeric>

#include "services/historian/integrity/record_repair.h"
#include "services/historian/store/key_table.h"

namespace stormmesh {

constexpr size_t kBatchItemCount = 65'536;

RecordMerger::RecordMerger(const StoreLocation& location, const Catalogue& catalogue,
                           const HistorianKeys& keys, int64_t now_ms)
    : options_{.keys = keys, .boot_ms = std::max<int64_t>(now_ms, 1)},
      archive_(location, catalogue, options_),
      expected_keys_(catalogue.size()) {}

void RecordMerger::merge_records(MergeSource& source, const StoreScan& target_scan) {
  const size_t site_count = expected_keys_.size();
  RecordStore store(source.database, site_count);
  const std::vector<KeySet> damaged_keys = read_key_table(source.database, kDamagedKeyTable, site_count);
  for (size_t site = 0; site < site_count; ++site) {
    expected_keys_[site].insert(store.get_keys(site));
    expected_keys_[site].insert(damaged_keys[site]);
    if (const std::optional<RecordKey> key = find_first_differing_key(source.scan, target_scan, site)) {
      merge_site(source, site, *key);
    }
    for (const Record& record : store.read_held_records(site)) {
      add_record(site, record);
    }
  }
  store_items();
}

void RecordMerger::replay_order_records() {
  std::vector<SiteIndex> sites(expected_keys_.size());
  std::iota(sites.begin(), sites.end(), 0);
  archive_.replay_order_records(options_.boot_ms, sites);
}

bool RecordMerger::finish() {
  bool is_complete = true;
  store_items();
  Database& target = archive_.get_database();
  Transaction transaction(target);
  for (size_t site = 0; site < expected_keys_.size(); ++site) {
    const KeySet keys = expected_keys_[site].subtract(archive_.get_stored_keys(site));
    if (!keys.get_ranges().empty()) {
      is_complete = false;
      insert_key_rows(target, kDamagedKeyTable, site, keys.get_ranges());
      insert_store_alarm(target,
                         {StoreAlarmKind::kDamagedRecords, static_cast<SiteIndex>(site), options_.boot_ms});
    }
  }
  transaction.commit();
  return is_complete;
}

void RecordMerger::store_items() { archive_.store_items(options_.boot_ms, std::exchange(items_, {}), {}); }

void RecordMerger::add_item(std::span<const uint8_t> bytes) {
  items_.push_back(make_received_item(bytes));
  if (items_.size() == kBatchItemCount) {
    store_items();
  }
}

void RecordMerger::add_record(SiteIndex site, const Record& record) {
  ItemBuffer buffer;
  RecordBatchWriter batch(site, buffer);
  batch.add_record(record);
  add_item(batch.finish(false));
}

void RecordMerger::merge_site(MergeSource& source, SiteIndex site, RecordKey first_key) {
  RecordKey last_key;
  if (first_key != RecordKey{}) {
    const KeySet earlier_keys =
        source.scan.keys[site].select_keys({{}, {first_key.epoch, first_key.sequence - 1}});
    last_key = earlier_keys.get_ranges().empty() ? RecordKey{} : earlier_keys.get_ranges().back().last;
  }
  const auto merge_record = [&](const StoredRecord& stored) {
    const RecordKey key = stored.record.key;
    if (!archive_.get_stored_keys(site).contains(key)) {
      if (ItemBuffer buffer; key != get_next_key(last_key)) {
        add_item(encode_absence(site, {last_key, key}, buffer));
      }
      add_record(site, stored.record);
      ++added_count_;
    } else if (archive_.read_record(options_.boot_ms, site, key) != stored.record) {
      add_record(site, stored.record);  // It is kept as a conflict.
    }
    last_key = key;
  };
  scan_intact_records(source.database, site, merge_record, {first_key, kMaxRecordKey});
}

}  // namespace stormmesh
