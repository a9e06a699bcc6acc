// The one list of the historian's tables. Backups, restores, moves and the copy between historians all take
// their tables from it.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// How a table's rows pass to another store, apart from a backup, which has all tables.
enum class TableKind : uint8_t {
  kLocal,    // They do not. It describes this store, or the historian writes it from its configuration.
  kDerived,  // They follow from the records, or pass with the rows of another table.
  // These four are also copied between historians.
  kHistory,  // By primary key, which starts with an integer. Rows are never deleted, and there are few.
  kAlarmActions,
  kUnverifiedRows,
  kLevels,
  // Each historian gets these from the sites.
  kOrders,
  kStatuses,
  kEpochs,
};

struct TableLayout {
  std::string name;
  std::vector<std::string> columns;
  std::vector<std::string> types;   // As SQLite declares them.
  std::vector<size_t> key_indices;  // Of the columns of the primary key, in its order.

  bool is_integer(size_t column_index) const;
};

struct StoreTable : TableLayout {
  TableKind kind = TableKind::kLocal;
};

// Without the tables of records, whose columns differ between SQLite and PostgreSQL.
std::vector<TableLayout> read_table_layouts(Connection& sqlite_database);

// Likewise. Throws std::logic_error if the schema has a table that the list lacks.
std::span<const StoreTable> list_store_tables();

// Inserts every row of `table` in `source`. `conflict_clause` ends the INSERT statement.
void copy_table(const TableLayout& table, Database& source, Database& target,
                std::string_view conflict_clause = "");

}  // namespace stormmesh
