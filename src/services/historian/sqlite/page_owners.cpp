#include "services/historian/sqlite/page_owners.h"

#include <algorithm>
#include <map>
#include <set>

#include "services/historian/store/database.h"

namespace stormmesh::sqlite {
namespace {

// A table WITHOUT ROWID stores its key first. The numbers are those of ColumnLayout::Type.
constexpr const char* kListColumns = R"sql(
SELECT tables.name, NOT wr, columns.name,
       CASE WHEN pk AND NOT wr THEN 4 WHEN columns.type IN ('BLOB', 'BYTEA') THEN 3
            WHEN columns.type = 'TEXT' THEN 2 WHEN columns.type LIKE '%INT%' THEN 0 ELSE 1 END,
       NOT "notnull", dflt_value
FROM pragma_table_list AS tables, pragma_table_info(tables.name) AS columns
WHERE tables.type = 'table' AND tables.name NOT LIKE 'sqlite%'
ORDER BY tables.name, NOT (wr AND pk), wr * pk, cid)sql";

bool matches_column(const ColumnLayout& column, const SqlValue& value) {
  using enum ColumnLayout::Type;
  if (std::holds_alternative<std::monostate>(value)) {
    return column.is_nullable || column.type == kRowId;
  }
  if (std::holds_alternative<int64_t>(value)) {
    return column.type == kInteger || column.type == kReal;
  }
  if (std::holds_alternative<double>(value)) {
    return column.type == kReal;
  }
  return column.type == (std::holds_alternative<std::string_view>(value) ? kText : kBytes);
}

// Each entry of an index ends with another row id.
bool has_distinct_last_values(const TreePage& page) {
  std::set<int64_t> values;
  for (const PageRow& row : page.rows) {
    if (const auto* value = std::get_if<int64_t>(&row.values.back())) {
      values.insert(*value);
    }
  }
  return 2 * values.size() > page.rows.size();
}

bool matches_layout(const TreeLayout& layout, const TreePage& page) {
  const auto matches_row = [&](const PageRow& row) {
    const size_t count = row.values.size();
    return (count == layout.columns.size() ||
            (layout.is_migrated_lazily() && count + 1 == layout.columns.size())) &&
           std::ranges::equal(std::span(layout.columns).first(count), row.values, matches_column);
  };
  return layout.has_row_id == page.has_row_id &&
         2 * std::ranges::count_if(page.rows, matches_row) > std::ssize(page.rows) &&
         (layout.name != kRunIndexName || has_distinct_last_values(page));
}

TreePages walk_tree(PageFile& file, uint32_t root_number, bool has_row_id) {
  TreePages tree;
  std::set<uint32_t> visited;
  for (std::vector<uint32_t> pending{root_number}; !pending.empty();) {
    const uint32_t number = pending.back();
    pending.pop_back();
    const TreePage page = visited.insert(number).second ? file.read_tree_page(number) : TreePage{};
    tree.is_damaged |= page.is_damaged;
    if (page.has_row_id != has_row_id) {
      tree.is_damaged = true;
      continue;
    }
    pending.insert(pending.end(), page.child_numbers.rbegin(), page.child_numbers.rend());
    if (!page.rows.empty()) {
      tree.page_numbers.push_back(number);
    }
  }
  return tree;
}

}  // namespace

// The columns of `sqlite_schema` are type, name, tbl_name, rootpage and sql.
std::map<std::string, uint32_t> read_root_numbers(PageFile& file) {
  std::map<std::string, uint32_t> root_numbers;
  const TreePages schema = walk_tree(file, 1, true);
  for (const uint32_t number : schema.page_numbers) {
    for (TreePage page = file.read_tree_page(number); PageRow & row : page.rows) {
      row.values.resize(5);
      const auto* name = std::get_if<std::string_view>(&row.values[1]);
      if (const auto* root_number = std::get_if<int64_t>(&row.values[3]);
          name != nullptr && root_number != nullptr) {
        root_numbers.emplace(*name, static_cast<uint32_t>(*root_number));
      }
    }
  }
  return root_numbers;
}

std::vector<TreeLayout> list_tree_layouts(Connection& database) {
  std::vector<TreeLayout> layouts;
  for (Statement query(database, kListColumns); query.step();) {
    if (layouts.empty() || layouts.back().name != query.get_text(0)) {
      layouts.push_back({query.get_text(0), query.get(1) != 0});
    }
    layouts.back().columns.push_back({query.get_text(2), static_cast<ColumnLayout::Type>(query.get(3)),
                                      query.get(4) != 0, query.get_optional(5)});
  }
  layouts.push_back({std::string(kRunIndexName),
                     false,
                     {{"site_id"}, {"epoch"}, {"first_sequence"}, {"row_count"}, {"first_row_id"}}});
  return layouts;
}

const TreeLayout* find_only_matching_layout(std::span<const TreeLayout> layouts, const TreePage& page) {
  const TreeLayout* match = nullptr;
  for (const TreeLayout& layout : layouts) {
    // They have the columns of `held_records` and `backup_keys`. A merge finds a held record's conflict
    // again.
    if (layout.name != "conflicts" && layout.name != "damaged_keys" && matches_layout(layout, page) &&
        std::exchange(match, &layout) != nullptr) {
      return nullptr;
    }
  }
  return match;
}

std::vector<TreePages> assign_pages(PageFile& file, std::span<const TreeLayout> layouts) {
  std::map<std::string, uint32_t> root_numbers = read_root_numbers(file);
  std::vector<TreePages> trees;
  std::map<uint32_t, int> path_counts;
  const auto count_paths = [&](TreePages tree) {
    for (const uint32_t number : tree.page_numbers) {
      ++path_counts[number];
    }
    return tree;
  };
  for (const TreeLayout& layout : layouts) {
    trees.push_back(count_paths(walk_tree(file, root_numbers[layout.name], layout.has_row_id)));
  }
  // The pages of an index or of a user's table are no orphans. While a layout lacks its root, an unknown name
  // may be that layout's, damaged.
  const bool has_all_roots = std::ranges::all_of(layouts, [&](const TreeLayout& layout) {
    return root_numbers[layout.name] != 0 || layout.name == kRunIndexName;
  });
  for (const auto& [name, root_number] : root_numbers) {
    if (name == "gaps_by_site" || name == "sites_by_name" || name == "status_history_by_time") {
      count_paths(walk_tree(file, root_number, false));
    } else if (has_all_roots && std::ranges::count(layouts, name, &TreeLayout::name) == 0) {
      count_paths(walk_tree(file, root_number, file.read_tree_page(root_number).has_row_id));
    }
  }
  // A damaged page number leads into another tree.
  for (TreePages& tree : trees) {
    tree.is_damaged |= std::erase_if(tree.page_numbers, [&](uint32_t number) {
                         return number == 1 || path_counts[number] > 1;
                       }) > 0;
  }
  const std::set<uint32_t> free_numbers = file.read_free_page_numbers();
  for (uint32_t number = 2; number <= file.get_page_count(); ++number) {
    if (path_counts[number] == 1 || free_numbers.contains(number)) {
      continue;
    }
    if (const TreeLayout* layout = find_only_matching_layout(layouts, file.read_tree_page(number))) {
      TreePages& tree = trees[layout - layouts.data()];
      tree.page_numbers.push_back(number);
      ++tree.orphan_count;
    }
  }
  return trees;
}

}  // namespace stormmesh::sqlite
