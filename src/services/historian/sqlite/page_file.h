// Reads the b-tree pages of an SQLite file without its schema:
// https://sqlite.org/fileformat.html#b_tree_pages.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "services/historian/store/connection.h"

namespace stormmesh::sqlite {

struct PageRow {
  int64_t row_id = 0;
  std::vector<uint8_t> payload;
  std::vector<SqlValue> values;  // Text and bytes refer to `payload`, so a row must not be copied.
  bool precedes_damage = false;  // The next bytes are no cell, so the damage may begin in this row.
  bool may_be_stale = false;     // It has no cell pointer, or is outside the cell content area.
};

struct TreePage {
  bool has_row_id = false;  // False in an index, and in a table WITHOUT ROWID.
  bool is_damaged = true;   // It is no b-tree page, or its header, pointers and cells disagree.
  std::vector<uint32_t> child_numbers;
  std::vector<PageRow> rows;
};

// The database with the committed frames of its -wal. Any byte may be wrong. Page numbers start at 1.
class PageFile {
 public:
  // `database` is SQLite's own descriptor of `path`, because closing another would drop this process's locks.
  PageFile(sqlite3_file& database, const std::filesystem::path& path);

  uint32_t get_page_count() const { return page_count_; }
  bool has_failed_read() const { return has_failed_read_; }
  uint32_t read_user_version();
  // Empty if the freelist does not have the length that the header gives.
  std::set<uint32_t> read_free_page_numbers();
  TreePage read_tree_page(uint32_t number);

 private:
  // A cell, or a freeblock, which has neither a child nor a row.
  struct Extent {
    size_t size = 0;
    std::optional<uint32_t> child_number;
    std::optional<PageRow> row;
  };
  using Extents = std::map<size_t, Extent>;  // By offset in the page.

  // Zeros if it cannot be read.
  std::vector<uint8_t> read_page(uint32_t number);
  std::optional<Extent> read_cell(std::span<const uint8_t> cell, uint8_t page_type);
  // Adds the cells that have lost their pointers, and removes the extents that start inside a cell.
  void repair_extents(std::span<const uint8_t> bytes, uint8_t page_type, size_t content_offset,
                      Extents& extents);

  sqlite3_file& database_;
  uint32_t page_size_ = 16'384;  // As a historian creates it.
  uint32_t page_count_ = 1;
  std::map<uint32_t, std::vector<uint8_t>> logged_pages_;
  bool has_failed_read_ = false;
};

}  // namespace stormmesh::sqlite
