// Finds the table of each page of a damaged store: by its path from the schema, or else by its rows' types.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "services/historian/sqlite/page_file.h"

namespace stormmesh::sqlite {

inline constexpr std::string_view kRunIndexName = "runs_by_key";

struct ColumnLayout {
  enum class Type : uint8_t { kInteger, kReal, kText, kBytes, kRowId };

  std::string name;
  Type type = Type::kInteger;
  bool is_nullable = false;
  std::optional<int64_t> default_value;
};

struct TreeLayout {
  // The count of columns if none is an alias of the row id.
  size_t find_row_id_index() const {
    return std::ranges::find(columns, ColumnLayout::Type::kRowId, &ColumnLayout::type) - columns.begin();
  }
  bool has_hidden_row_id() const { return has_row_id && find_row_id_index() == columns.size(); }
  // Its rows from schema version 5 lack the last column.
  bool is_migrated_lazily() const { return name == "record_rows" || name == "level_rows"; }

  std::string name;
  bool has_row_id = false;
  std::vector<ColumnLayout> columns;  // In the order in which a row stores them.
};

struct TreePages {
  // Those with a path from the root come first, because one without may be a free page with outdated rows.
  std::vector<uint32_t> page_numbers;
  size_t orphan_count = 0;  // Of those without a path.
  bool is_damaged = false;
};

// By the name of each table, index and view that the file's schema still shows. A view's is 0.
std::map<std::string, uint32_t> read_root_numbers(PageFile& file);
// The tables of the intact `database`, and then kRunIndexName.
std::vector<TreeLayout> list_tree_layouts(Connection& database);
// Null unless exactly one layout matches most rows of `page`.
const TreeLayout* find_only_matching_layout(std::span<const TreeLayout> layouts, const TreePage& page);
// One entry for each of `layouts`.
std::vector<TreePages> assign_pages(PageFile& file, std::span<const TreeLayout> layouts);

}  // namespace stormmesh::sqlite
