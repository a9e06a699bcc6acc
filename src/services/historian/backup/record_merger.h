// Adds to a store the records that other stores have. They take the way of any refill, so the gaps and
// volumes follow from them.
#pragma once

#include <vector>

#include "services/historian/backup/merge_source.h"
#include "services/historian/store/archive.h"

namespace stormmesh {

class RecordMerger {
 public:
  RecordMerger(const StoreLocation& location, const Catalogue& catalogue, const HistorianKeys& keys,
               int64_t now_ms);

  // The store has at least the records of `target_scan`.
  void merge_records(MergeSource& source, const StoreScan& target_scan);
  void replay_order_records();
  // Leaves the records that no store had intact for the historian to repair. False if there are any.
  bool finish();
  uint64_t get_added_count() const { return added_count_; }

 private:
  void store_items();
  void add_item(std::span<const uint8_t> bytes);
  void add_record(SiteIndex site, const Record& record);
  void merge_site(MergeSource& source, SiteIndex site, RecordKey first_key);

  HistorianOptions options_;
  Archive archive_;
  std::vector<KeySet> expected_keys_;  // By site: all that a source has had, intact or not.
  std::vector<ReceivedItem> items_;
  uint64_t added_count_ = 0;
};

}  // namespace stormmesh
