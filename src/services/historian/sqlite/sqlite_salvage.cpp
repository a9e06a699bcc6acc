#include "services/historian/sqlite/sqlite_salvage.h"

#include <fmt/format.h>

#include <optional>

#include "services/historian/database.h"
#include "services/historian/sqlite/sqlite_schema.h"

namespace stormmesh::sqlite {
namespace {

// Of each table: its name, the first column of its b-tree's key, its columns, and a parameter for each.
constexpr const char* kListTables = R"sql(
SELECT tables.name, iif(wr, max(iif(pk = 1, columns.name, '')), 'rowid'),
       iif(max(pk), '', 'rowid, ') || group_concat(columns.name), iif(max(pk), '', '?, ') || group_concat('?')
FROM pragma_table_list AS tables, pragma_table_info(tables.name) AS columns
WHERE tables.type = 'table' AND tables.name NOT LIKE 'sqlite%' GROUP BY tables.name)sql";

// Copies the rows of one b-tree.
class TreeCopier {
 public:
  // `insert` takes `columns`, and ignores a row that it has had.
  TreeCopier(SqliteConnection& source, std::string_view tree, std::string key, std::string_view columns,
             SqliteCursor& insert)
      : source_(source),
        select_sql_(fmt::format("SELECT {}, {} FROM {}", key, columns, tree)),
        key_(std::move(key)),
        insert_(insert) {}

  // Returns false if a page is unreadable. Each probe past it goes a sixteenth further than the last, so that
  // it finds the intact pages between two damaged ones.
  bool copy_tree() {
    const ScanResult first = copy_rows(fmt::format("ORDER BY {}", key_));
    int64_t last_key = std::clamp<int64_t>(first.last_key.value_or(0), 0, kMaxKey);
    int64_t distance = 0;
    for (bool is_complete = first.is_complete; !is_complete && distance < kMaxKey;) {
      distance += distance / 16 + 1;
      const int64_t probe_key = last_key + distance;
      const ScanResult next = copy_rows(fmt::format("WHERE {0} >= {1} ORDER BY {0}", key_, probe_key));
      is_complete = next.is_complete;
      if (is_complete || next.last_key >= probe_key) {
        copy_rows(fmt::format("WHERE {0} < {1} ORDER BY {0} DESC", key_, probe_key));
      }
      if (next.last_key >= probe_key && next.last_key <= kMaxKey) {
        last_key = next.last_key.value_or(probe_key);
        distance = 0;
      }
    }
    return first.is_complete;
  }

 private:
  static constexpr int64_t kMaxKey = INT64_MAX / 4;

  struct ScanResult {
    bool is_complete = false;
    std::optional<int64_t> last_key;
  };

  ScanResult copy_rows(std::string_view clauses) {
    const SqliteCursor query(source_, fmt::format("{} {}", select_sql_, clauses));
    std::optional<int64_t> last_key;
    int result = SQLITE_OK;
    while ((result = sqlite3_step(query.get_handle())) == SQLITE_ROW) {
      last_key = query.get_integer(0);
      insert_.bind({});
      for (int column = 1; column < query.get_column_count(); ++column) {
        sqlite3_bind_value(insert_.get_handle(), column, sqlite3_column_value(query.get_handle(), column));
      }
      insert_.run();
    }
    return {result == SQLITE_DONE, last_key};
  }

  SqliteConnection& source_;
  std::string select_sql_;
  std::string key_;
  SqliteCursor& insert_;
};

// The index has every column of `runs` but `is_gap`.
void copy_runs_from_index(SqliteConnection& source, SqliteConnection& target) {
  if (query_integer(source, "SELECT count(*) FROM sqlite_schema WHERE name = 'runs_by_key'") != 0) {
    SqliteCursor insert(target, fmt::format("INSERT OR IGNORE INTO runs SELECT row_id, ?2, ?3, ?4, ?5, "
                                            "code & 15 = {} FROM record_rows WHERE row_id = ?1",
                                            static_cast<int>(RecordKind::kGap)));
    TreeCopier(source, "runs INDEXED BY runs_by_key", "site_id",
               "first_row_id, row_count, site_id, epoch, first_sequence", insert)
        .copy_tree();
  }
}

}  // namespace

std::vector<std::string> copy_readable_rows(SqliteConnection& source, SqliteConnection& target) {
  std::vector<std::string> damaged_tables;
  target.begin_transaction();
  migrate_schema(target);
  for (Statement tables(target, kListTables); tables.step();) {
    const std::string table = tables.get_text(0);
    target.execute("DELETE FROM " + table);
    SqliteCursor insert(target, fmt::format("INSERT OR IGNORE INTO {}({}) VALUES({})", table,
                                            tables.get_text(2), tables.get_text(3)));
    if (!TreeCopier(source, table + " NOT INDEXED", tables.get_text(1), tables.get_text(2), insert)
             .copy_tree()) {
      damaged_tables.push_back(table);
      if (table == "runs") {
        copy_runs_from_index(source, target);
      }
    }
  }
  target.commit_transaction();
  return damaged_tables;
}

}  // namespace stormmesh::sqlite
