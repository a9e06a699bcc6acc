#include "services/historian/integrity/row_scrubber.h"

#include <fmt/format.h>

#include "services/historian/integrity/unverified_rows.h"

namespace stormmesh {
namespace {

constexpr size_t kCommitRowCount = 1024;

std::string format_parameters(size_t count) {
  return fmt::to_string(fmt::join(std::string(count, '?'), ", "));
}

}  // namespace

void RowScrubber::verify_next_rows() {
  for (size_t row_count = 0; table_index_ < tables_.size(); ++table_index_) {
    row_count += verify_rows(tables_[table_index_], kCommitRowCount - row_count);
    if (row_count == kCommitRowCount) {
      return;
    }
    last_key_.clear();
  }
  table_index_ = 0;
  // The next pass must see what the readers see.
  database_.get_connection().discard_cached_pages();
}

size_t RowScrubber::verify_rows(const CheckedTable& table, size_t max_row_count) {
  Connection& connection = database_.get_connection();
  const std::string condition =
      last_key_.empty() ? "TRUE"
                        : fmt::format("({}) > ({})", table.key_columns, format_parameters(last_key_.size()));
  const std::unique_ptr<Cursor> query = connection.prepare(
      format_row_query(table, fmt::format("WHERE {} ORDER BY {} LIMIT ?", condition, table.key_columns)));
  std::vector<SqlValue> parameters(last_key_.begin(), last_key_.end());
  parameters.emplace_back(static_cast<int64_t>(max_row_count));
  std::vector<std::vector<SqlValue>> updates;  // Each is a checksum and a key.
  size_t row_count = 0;
  for (query->bind(parameters); query->step(); ++row_count) {
    const CheckedRow row(table, *query);
    if (row.is_damaged()) {
      throw DamagedRowError(connection.get_name(), table.name,
                            table.name != "level_rows" ? INT64_MAX
                            : last_key_.empty()        ? INT64_MIN + 1
                                                       : last_key_.front());
    }
    last_key_ = row.read_key();
    if (row.read_checksum() == kNoChecksum) {
      std::ranges::copy(last_key_, std::back_inserter(updates.emplace_back(1, row.compute_checksum())));
    }
  }
  if (!updates.empty()) {
    const std::unique_ptr<Cursor> update =
        connection.prepare(fmt::format("UPDATE {} SET checksum = ? WHERE ({}) = ({})", table.name,
                                       table.key_columns, format_parameters(last_key_.size())));
    UnverifiedRows unverified_rows(database_);
    for (const std::vector<SqlValue>& values : updates) {
      update->bind(values);
      update->run();
      if (table.name == "level_rows") {
        unverified_rows.mark_level(std::get<int64_t>(values[1]), std::get<int64_t>(values[2]),
                                   std::get<int64_t>(values[3]));
      }
    }
  }
  return row_count;
}

}  // namespace stormmesh
