#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace stormmesh {

// A libpq connection URI, such as postgresql://historian@db1,db2/stormmesh.
struct PostgresUri {
  std::string text;

  bool operator==(const PostgresUri&) const = default;
};

// Where a historian keeps its data: an SQLite file or a PostgreSQL database.
using StoreLocation = std::variant<std::filesystem::path, PostgresUri>;

// `text` is a URI of either scheme that libpq accepts, or a path, which is relative to `directory`.
inline StoreLocation parse_store_location(std::string text, const std::filesystem::path& directory) {
  if (text.starts_with("postgresql://") || text.starts_with("postgres://")) {
    return PostgresUri{std::move(text)};
  }
  return directory / text;
}

// Also if they are two paths of one file, which need not exist.
bool is_same_store(const StoreLocation& first, const StoreLocation& second);

}  // namespace stormmesh
