// P2: reads all stored records again and again, so that damage is found while another copy exists.
#pragma once

#include <cstdint>

#include "services/historian/store/record_store.h"

namespace stormmesh {

class RecordScrubber {
 public:
  // Boots should start at different sites, or frequent restarts would leave the last ones unread.
  RecordScrubber(Database& database, size_t site_count, SiteIndex first_site, RecordKey last_key = {})
      : database_(database), site_count_(site_count), site_(first_site), last_key_(last_key) {}

  // In a transaction, after `store` has been flushed. Gives the rows of older versions their checksums.
  // Throws DamagedRecordError.
  void verify_next_records(const RecordStore& store);

 private:
  void verify_row(const RecordRow& row, const KeySet& expected_keys);
  [[noreturn]] void throw_error(RecordKey key) const;

  Database& database_;
  size_t site_count_;
  SiteIndex site_;
  RecordKey last_key_;  // Of the last row of `site_` that has been verified.
};

}  // namespace stormmesh
