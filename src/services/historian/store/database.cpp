#include "services/historian/store/database.h"

#include <fmt/format.h>

#include <bit>
#include <cmath>

#include "core/protocol/checksum.h"
#include "platform/support/input_error.h"
#include "services/historian/postgres/postgres_connection.h"
#include "services/historian/sqlite/sqlite_connection.h"

namespace stormmesh {

void throw_outdated_schema_error(const std::string& store_name, int64_t version) {
  throw InputError(fmt::format("{}: schema version is {}; upgrade the historian, which migrates it to {}",
                               store_name, version, kSchemaVersion));
}

Database::Database(const StoreLocation& location, Access access) : location_(location) {
  if (const auto* uri = std::get_if<PostgresUri>(&location)) {
    connection_ = postgres::open_connection(*uri, access);
  } else {
    connection_ =
        std::make_unique<sqlite::SqliteConnection>(std::get<std::filesystem::path>(location), access);
  }
}

Database open_input_store(const StoreLocation& location, StoreAccess access) {
  try {
    return {location, access};
  } catch (const std::runtime_error& error) {
    throw InputError(error.what());
  }
}

void leave_wal_mode(const std::filesystem::path& path) {
  sqlite::SqliteConnection(path, StoreAccess::kReadWrite).leave_wal_mode();
}

RecordTable& Database::get_records() {
  if (!records_) {
    records_ = connection_->open_records();
  }
  return *records_;
}

void Database::scan_records(const RecordFilter& filter, const RecordVisitor& visit) {
  get_records().scan_rows(filter, [&](const RecordRow& row) {
    if (row.is_damaged()) {
      throw DamagedRecordError(connection_->get_name(),
                               std::clamp(row.stored.site, filter.first_site, filter.last_site),
                               row.stored.record.key);
    }
    visit(row.stored);
  });
}

void Database::count_commits() {
  commit_count_ = query_integer(*this, "SELECT commit_count FROM store_state");
}

Transaction::Transaction(Database& database) : database_(database) {
  Connection& connection = database.get_connection();
  connection.begin_transaction();
  try {
    if (database.commit_count_ &&
        query_integer(connection,
                      "UPDATE store_state SET commit_count = commit_count + 1 RETURNING commit_count") !=
            *database.commit_count_ + 1) {
      throw std::runtime_error(
          fmt::format("{}: its content was replaced while the historian had it open", connection.get_name()));
    }
  } catch (...) {
    connection.abort_transaction();
    throw;
  }
}

void Transaction::commit() {
  database_.get_connection().commit_transaction();
  if (database_.commit_count_) {
    ++*database_.commit_count_;
  }
}

int32_t compute_values_checksum(std::span<const SqlValue> values) {
  uint32_t checksum = 0;
  const auto add_value = [&]<typename Value>(const Value& value) {
    // A tag for the type, and the number or the size. SQLite stores NaN as NULL, and zero without its sign.
    std::array<int64_t, 2> header{};
    std::span<const uint8_t> bytes;
    if constexpr (std::is_same_v<Value, int64_t>) {
      header = {1, value};
    } else if constexpr (std::is_same_v<Value, double>) {
      header = std::isnan(value) ? header : std::array<int64_t, 2>{2, std::bit_cast<int64_t>(value + 0.0)};
    } else if constexpr (!std::is_same_v<Value, std::monostate>) {
      header = {3, std::ssize(value)};
      bytes = {reinterpret_cast<const uint8_t*>(value.data()), value.size()};
    }
    checksum = compute_crc32c(std::bit_cast<std::array<uint8_t, sizeof header>>(header), checksum);
    checksum = bytes.empty() ? checksum : compute_crc32c(bytes, checksum);
  };
  for (const SqlValue& value : values) {
    std::visit(add_value, value);
  }
  return static_cast<int32_t>(checksum);
}

}  // namespace stormmesh
