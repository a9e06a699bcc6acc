#include "historian/database.h"

#include <fmt/format.h>

#include <limits>
#include <stdexcept>
#include <vector>

namespace stormmesh {
namespace {

// Only a change of journal mode, at start-up and shutdown, makes readers and the writer wait for each other.
constexpr int kBusyTimeoutMs = 10'000;

}  // namespace

Database::Database(const std::filesystem::path& path, Access access) : path_(path) {
  const int flags =
      access == Access::kReadOnly ? SQLITE_OPEN_READONLY : SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE;
  sqlite3* handle = nullptr;
  // An absolute path is never taken for a URI.
  const int result =
      sqlite3_open_v2(std::filesystem::absolute(path).c_str(), &handle, flags | SQLITE_OPEN_NOMUTEX, nullptr);
  handle_.reset(handle);
  check_result(result);
  sqlite3_busy_timeout(handle, kBusyTimeoutMs);
}

void Database::execute(const std::string& sql) {
  check_result(sqlite3_exec(get_handle(), sql.c_str(), nullptr, nullptr, nullptr));
}

void Database::throw_error() const {
  throw std::runtime_error(fmt::format("{}: {}", path_.string(), sqlite3_errmsg(get_handle())));
}

Statement::Statement(Database& database, std::string_view sql) : database_(database) {
  sqlite3_stmt* handle = nullptr;
  database.check_result(
      sqlite3_prepare_v2(database.get_handle(), sql.data(), static_cast<int>(sql.size()), &handle, nullptr));
  handle_.reset(handle);
}

bool Statement::step() {
  const int result = sqlite3_step(handle_.get());
  database_.check_result(result);
  return result == SQLITE_ROW;
}

float Statement::get_float(int column) const {
  return is_null(column) ? std::numeric_limits<float>::quiet_NaN()
                         : static_cast<float>(sqlite3_column_double(handle_.get(), column));
}

std::span<const uint8_t> Statement::get_bytes(int column) const {
  const auto* data = static_cast<const uint8_t*>(sqlite3_column_blob(handle_.get(), column));
  return {data, static_cast<size_t>(sqlite3_column_bytes(handle_.get(), column))};
}

std::string Statement::get_text(int column) const {
  const std::span<const uint8_t> bytes = get_bytes(column);
  return {bytes.begin(), bytes.end()};
}

// OR FAIL spares SQLite a statement journal. The caller's transaction rolls back on any error.
BulkInsert::BulkInsert(Database& database, std::string_view table, std::string_view row_sql)
    : insert_one_(database, fmt::format("INSERT INTO {} VALUES {}", table, row_sql)),
      insert_many_(database, fmt::format("INSERT OR FAIL INTO {} VALUES {}", table,
                                         fmt::join(std::vector(kRowCount, row_sql), ","))) {}

Transaction::~Transaction() {
  if (sqlite3_get_autocommit(database_.get_handle()) == 0) {
    sqlite3_exec(database_.get_handle(), "ROLLBACK", nullptr, nullptr, nullptr);
  }
}

int64_t query_integer(Database& database, std::string_view sql) {
  Statement query(database, sql);
  return query.step() ? query.get(0) : 0;
}

}  // namespace stormmesh
