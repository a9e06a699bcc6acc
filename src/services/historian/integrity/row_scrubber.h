// Reads the rows of some CheckedTables again and again, as the RecordScrubber reads the records.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {

class RowScrubber {
 public:
  RowScrubber(Database& database, std::span<const CheckedTable> tables)
      : database_(database), tables_(tables) {}

  // In a transaction. Gives the rows of older versions their checksums. Throws DamagedRowError.
  void verify_next_rows();

 private:
  // Returns the number of rows that it has read, up to `max_row_count`.
  size_t verify_rows(const CheckedTable& table, size_t max_row_count);

  Database& database_;
  std::span<const CheckedTable> tables_;
  size_t table_index_ = 0;
  std::vector<int64_t> last_key_;  // Of the last verified row of that table. Empty at its start.
};

}  // namespace stormmesh
