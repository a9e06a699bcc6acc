// The tables whose last column, `checksum`, is the compute_values_checksum of the others. Records and
// statuses have checksums of their own. The historian derives the remaining tables again at each boot or
// commit.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// Of a row from an earlier version, until the RowScrubber has reached it. NULL counts as damage.
inline constexpr int64_t kNoChecksum = 0;

struct CheckedTable {
  // What replaces a damaged row of which no copy exists.
  enum class Source : uint8_t { kNone, kCatalogue, kRecords, kCatalogueAndRecords };

  std::string_view name;
  std::string_view key_columns;  // Integers.
  Source source = Source::kNone;
  size_t site_column_index = 0;
  std::string_view columns = "*";  // Without PostgreSQL's generated ones.

  bool is_catalogue() const { return source == Source::kCatalogue || source == Source::kCatalogueAndRecords; }
  bool is_derived() const { return source == Source::kRecords || source == Source::kCatalogueAndRecords; }
};

// All but `level_rows`, which is too large to be read at each boot.
std::span<const CheckedTable> list_small_tables();
std::span<const CheckedTable> list_checked_tables();
const CheckedTable& get_checked_table(std::string_view name);

// The current row of a query from format_row_query.
class CheckedRow {
 public:
  CheckedRow(const CheckedTable& table, const Row& row);

  // Without the checksum. They refer to the query's buffers.
  std::vector<SqlValue> read_values() const;
  std::vector<int64_t> read_key() const;
  std::optional<int64_t> read_checksum() const;
  int64_t compute_checksum() const { return compute_values_checksum(read_values()); }
  bool is_damaged() const;

 private:
  const Row& row_;
  int key_column_count_;
};

// `clauses` follow the FROM clause.
std::string format_row_query(const CheckedTable& table, std::string_view clauses = "");

class DamagedRowError : public std::runtime_error {
 public:
  DamagedRowError(const std::string& store_name, std::string_view table, int64_t time_ms = INT64_MAX);

  int64_t
      level_time_ms;  // A damaged level is among the next rows from this time on. No level has the default.
};

// Throws DamagedRowError if a row that satisfies the SQL `condition` fails its checksum.
void verify_table(Database& database, std::string_view name, std::string_view condition = "TRUE");

struct DamagedRow {
  std::vector<int64_t> key;
  int64_t stored_checksum = 0;
  int64_t computed_checksum = 0;
  std::optional<SiteIndex> site;  // Its `site_id` before the damage, unless that is lost.
};

// Among those that satisfy the SQL `condition`.
std::vector<DamagedRow> find_damaged_rows(Database& database, const CheckedTable& table,
                                          std::string_view condition = "TRUE");
// An SQL condition that selects `rows`. It uses no index, since a damaged key is not where an index has it.
std::string format_row_condition(const CheckedTable& table, std::span<const DamagedRow> rows);

// Makes this connection read `table_names` without their damaged rows, except those of the catalogue.
// Returns the tables that have lost a row.
std::vector<std::string_view> hide_damaged_rows(Database& database,
                                                std::span<const std::string_view> table_names);

}  // namespace stormmesh
