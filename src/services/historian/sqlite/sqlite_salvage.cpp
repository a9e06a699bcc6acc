#include "services/historian/sqlite/sqlite_salvage.h"

#include <fmt/format.h>

#include "services/historian/integrity/checked_tables.h"
#include "services/historian/sqlite/page_owners.h"
#include "services/historian/sqlite/sqlite_schema.h"
#include "services/historian/store/database.h"

namespace stormmesh::sqlite {
namespace {

std::vector<TreeLayout> list_layouts_of_version(SqliteConnection& empty_database, int64_t version) {
  empty_database.begin_transaction();
  migrate_schema(empty_database, version);
  std::vector<TreeLayout> layouts = list_tree_layouts(empty_database);
  empty_database.abort_transaction();
  return layouts;
}

// Whether a page of `file` has complete rows of one of the `layouts` that satisfies `is_selected`.
bool has_rows_of_layout(PageFile& file, std::span<const TreeLayout> layouts, const auto& is_selected) {
  for (uint32_t number = 2; number <= file.get_page_count(); ++number) {
    const TreePage page = file.read_tree_page(number);
    const TreeLayout* layout = find_only_matching_layout(layouts, page);
    if (layout != nullptr && page.rows.front().values.size() == layout->columns.size() &&
        is_selected(*layout)) {
      return true;
    }
  }
  return false;
}

// The header may be damaged, so the names of versions 7 and 8 and the rows of version 6 overrule it.
int64_t infer_schema_version(PageFile& file, SqliteConnection& empty_database) {
  const std::map<std::string, uint32_t> names = read_root_numbers(file);
  if (names.contains("peer_restores") || names.contains("sites_with_open_gaps")) {
    return 8;
  }
  if (names.contains("unverified_rows") || names.contains("epoch_ends")) {
    return file.read_user_version() == 8 ? 8 : 7;
  }
  // That view precedes `epoch_ends`.
  const int64_t max_version = names.contains("levels") ? kFirstCheckedSchemaVersion : kSchemaVersion;
  const bool has_checked_rows = has_rows_of_layout(
      file, list_layouts_of_version(empty_database, kFirstCheckedSchemaVersion),
      [](const TreeLayout& layout) {
        return layout.name == "sites" || layout.name == "store_state" || layout.is_migrated_lazily();
      });
  const int64_t version = file.read_user_version();
  if (version >= (has_checked_rows ? kFirstCheckedSchemaVersion : kFirstSchemaVersion) &&
      version <= max_version) {
    return version;
  }
  return has_checked_rows ? max_version : kFirstCheckedSchemaVersion - 1;
}

std::string format_insert(const TreeLayout& layout) {
  // The index has every column of `runs` but `is_gap`.
  if (layout.name == kRunIndexName) {
    return fmt::format(
        "INSERT OR IGNORE INTO runs SELECT row_id, ?4, ?1, ?2, ?3, {} = {} FROM record_rows WHERE "
        "row_id = ?5",
        kKindOfCode, static_cast<int>(RecordKind::kGap));
  }
  std::vector<std::string> names;
  std::ranges::transform(layout.columns, std::back_inserter(names), &ColumnLayout::name);
  if (layout.has_hidden_row_id()) {
    names.emplace_back("rowid");
  }
  return fmt::format("INSERT OR IGNORE INTO {}({}) VALUES({})", layout.name, fmt::join(names, ", "),
                     fmt::join(std::vector(names.size(), '?'), ", "));
}

bool has_checksum(const TreeLayout& layout, const PageRow& row) {
  const size_t index =
      std::ranges::find(layout.columns, "checksum", &ColumnLayout::name) - layout.columns.begin();
  const auto* checksum = index < row.values.size() ? std::get_if<int64_t>(&row.values[index]) : nullptr;
  return checksum != nullptr && *checksum != kNoChecksum;
}

// False if a row with a path from the root is omitted.
bool copy_tree(PageFile& file, const TreeLayout& layout, const TreePages& pages, SqliteConnection& target) {
  SqliteCursor insert(target, format_insert(layout));
  const auto copy_row = [&](PageRow& row) {
    row.values.resize(std::min(row.values.size(), layout.columns.size()));
    if (row.precedes_damage && !has_checksum(layout, row)) {
      return false;
    }
    for (const ColumnLayout& column : std::span(layout.columns).subspan(row.values.size())) {
      row.values.push_back(column.default_value ? SqlValue(*column.default_value) : SqlValue());
    }
    if (layout.has_hidden_row_id()) {
      row.values.emplace_back(row.row_id);
    } else if (layout.has_row_id) {
      row.values[layout.find_row_id_index()] = row.row_id;
    }
    insert.bind(row.values);
    insert.run();
    return sqlite3_changes(target.get_handle()) > 0;
  };
  bool is_complete = true;
  std::vector<PageRow> deferred_rows;  // The first row with a key is kept.
  for (size_t remaining_count = pages.page_numbers.size(); const uint32_t number : pages.page_numbers) {
    const bool is_orphan = remaining_count-- <= pages.orphan_count;
    for (TreePage page = file.read_tree_page(number); PageRow & row : page.rows) {
      if (row.may_be_stale) {
        deferred_rows.push_back(std::move(row));
      } else {
        is_complete &= copy_row(row) || is_orphan;
      }
    }
  }
  std::ranges::for_each(deferred_rows, copy_row);
  return is_complete;
}

// A zeroed sector can take a row's last values with its checksum. The rows that have no checksum yet are
// consecutive, since the scrubber goes in the order of their keys.
void mark_zeroed_rows(SqliteConnection& target) {
  for (const CheckedTable& table : list_checked_tables()) {
    target.execute(fmt::format(R"sql(
UPDATE {0} SET checksum = NULL WHERE checksum = {2} AND ({1}) IN (SELECT {1} FROM (
  SELECT {1}, sum(checksum = {2}) OVER (ORDER BY {1} ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) AS count FROM {0})
  WHERE count = 1))sql",
                               table.name, table.key_columns, kNoChecksum));
  }
}

}  // namespace

std::optional<std::vector<std::string>> copy_readable_rows(PageFile& file, SqliteConnection& target) {
  const int64_t version = infer_schema_version(file, target);
  target.begin_transaction();
  migrate_schema(target, version);
  const std::vector<TreeLayout> layouts = list_tree_layouts(target);
  const std::vector<TreePages> trees = assign_pages(file, layouts);
  if (std::ranges::all_of(trees, [](const TreePages& tree) { return tree.page_numbers.empty(); })) {
    return std::nullopt;
  }
  std::vector<std::string> damaged_tables;
  for (size_t index = 0; index < layouts.size(); ++index) {
    const TreeLayout& layout = layouts[index];
    if (layout.name == kRunIndexName) {
      copy_tree(file, layout, trees[index], target);
      continue;
    }
    target.execute("DELETE FROM " + layout.name);
    if (!copy_tree(file, layout, trees[index], target) || trees[index].is_damaged) {
      damaged_tables.push_back(layout.name);
    }
  }
  if (version >= kFirstCheckedSchemaVersion) {
    mark_zeroed_rows(target);
  }
  migrate_schema(target);
  target.commit_transaction();
  // Without the schema, no table is known to be complete.
  return std::ranges::all_of(trees, &TreePages::is_damaged) ? std::vector<std::string>{"sqlite_schema"}
                                                            : damaged_tables;
}

}  // namespace stormmesh::sqlite
