#include "services/historian/backup/store_copy.h"

#include <fmt/format.h>

#include "platform/support/sort_unique.h"
#include "services/historian/backup/backup_accounts.h"
#include "services/historian/historian.h"
#include "services/historian/integrity/unverified_rows.h"
#include "services/historian/sqlite/sqlite_connection.h"
#include "services/historian/sqlite/sqlite_schema.h"
#include "services/historian/store/key_table.h"

namespace stormmesh {
namespace {

constexpr size_t kBatchRecordCount = 16'384;

// A table that has the same columns in both stores.
struct Table {
  std::string name;
  std::vector<std::string> columns;
  std::vector<std::string> types;  // As SQLite declares them.
};

// Of an SQLite database, without those whose columns differ in PostgreSQL.
std::vector<Table> list_tables(Connection& sqlite_database) {
  std::vector<Table> tables;
  for (Statement query(
           sqlite_database,
           "SELECT tables.name, columns.name, columns.type FROM sqlite_schema AS tables, "
           "pragma_table_info(tables.name) AS columns WHERE tables.type = 'table' AND tables.name NOT IN "
           "('record_rows', 'runs', 'run_summaries') AND tables.name NOT GLOB 'sqlite_*' ORDER BY "
           "tables.name, cid");
       query.step();) {
    if (tables.empty() || tables.back().name != query.get_text(0)) {
      tables.push_back({query.get_text(0)});
    }
    tables.back().columns.push_back(query.get_text(1));
    tables.back().types.push_back(query.get_text(2));
  }
  return tables;
}

// From the schema alone, since a store may also have tables of its users.
std::vector<Table> list_common_tables() {
  sqlite::SqliteConnection reference("a reference schema");
  sqlite::migrate_schema(reference);
  return list_tables(reference);
}

SqlValue read_value(const Row& row, int column, std::string_view type) {
  if (row.is_null(column)) {
    return {};
  }
  // SQLite's own rule for a column's affinity.
  if (type.find("INT") != std::string_view::npos) {
    return row.get_integer(column);
  }
  if (type == "REAL") {
    return row.get_real(column);
  }
  const std::span<const uint8_t> bytes = row.get_bytes(column);
  return type == "TEXT" ? SqlValue(view_as_text(bytes)) : bytes;
}

void copy_table(const Table& table, Database& source, Database& target) {
  const std::string columns = fmt::format("\"{}\"", fmt::join(table.columns, "\", \""));
  const std::unique_ptr<Cursor> insert =
      target.get_connection().prepare(fmt::format("INSERT INTO \"{}\"({}) VALUES({})", table.name, columns,
                                                  fmt::join(std::string(table.columns.size(), '?'), ", ")));
  std::vector<SqlValue> values(table.columns.size());
  source.get_connection().scan_query(
      fmt::format("SELECT {} FROM \"{}\"", columns, table.name), [&](const Row& row) {
        for (size_t column = 0; column < values.size(); ++column) {
          values[column] = read_value(row, static_cast<int>(column), table.types[column]);
        }
        insert->bind(values);
        insert->run();
      });
}

// Returns the sites of the damaged rows.
std::vector<SiteIndex> copy_records(Database& source, Database& target) {
  std::vector<SiteIndex> damaged_sites;
  std::vector<StoredRecord> batch;
  UnverifiedRows unverified_rows(target);
  source.get_records().scan_rows({}, [&](const RecordRow& row) {
    if (row.state == RowState::kWithoutChecksum) {
      unverified_rows.mark_record(row.stored.site, row.stored.record.key);
    }
    if (row.is_damaged()) {
      damaged_sites.push_back(row.stored.site);
    } else {
      batch.push_back(row.stored);
    }
    if (batch.size() == kBatchRecordCount) {
      target.get_records().insert_records(batch);
      batch.clear();
    }
  });
  target.get_records().insert_records(batch);
  sort_unique(damaged_sites);
  return damaged_sites;
}

// So that a store that is restored from `target` still has these records repaired.
void store_omitted_keys(Database& source, Database& target) {
  const size_t site_count = query_integer(target, "SELECT count(*) FROM sites");
  const std::vector<KeySet> source_keys = source.get_records().read_key_sets(site_count);
  const std::vector<KeySet> target_keys = target.get_records().read_key_sets(site_count);
  for (size_t site = 0; site < site_count; ++site) {
    insert_key_rows(target, kDamagedKeyTable, site,
                    source_keys[site].subtract(target_keys[site]).get_ranges());
  }
}

}  // namespace

std::vector<std::string> list_user_tables(Database& sqlite_database) {
  const std::vector<Table> common_tables = list_common_tables();
  std::vector<std::string> names;
  for (Table& table : list_tables(sqlite_database.get_connection())) {
    if (table.name != kBackupAccountTable &&
        std::ranges::count(common_tables, table.name, &Table::name) == 0) {
      names.push_back(std::move(table.name));
    }
  }
  return names;
}

std::vector<SiteIndex> save_snapshot(Database& source, const std::filesystem::path& path) {
  remove_database(path);
  if (dynamic_cast<sqlite::SqliteConnection*>(&source.get_connection()) != nullptr) {
    Statement(source, "VACUUM INTO ?").run(absolute(path).string());
    return {};
  }
  Database target(path, StoreAccess::kSimulation);
  Transaction transaction(target);
  target.get_connection().create_schema();
  source.get_connection().begin_snapshot();
  for (const Table& table : list_common_tables()) {
    target.execute(fmt::format("DELETE FROM \"{}\"", table.name));
    copy_table(table, source, target);
  }
  std::vector<SiteIndex> damaged_sites = copy_records(source, target);
  if (!damaged_sites.empty()) {
    store_omitted_keys(source, target);
  }
  source.execute("COMMIT");
  transaction.commit();
  return damaged_sites;
}

// After TRUNCATE, a backup whose snapshot is older would see empty tables.
void load_snapshot(Database& source, Database& target) {
  Transaction transaction(target);
  target.get_connection().create_schema();
  for (const Table& table : list_common_tables()) {
    target.execute(fmt::format("DELETE FROM \"{}\"", table.name));
    copy_table(table, source, target);
  }
  target.execute("DELETE FROM record_rows");
  if (!copy_records(source, target).empty()) {
    throw std::runtime_error(fmt::format("{}: it has damaged records", source.get_connection().get_name()));
  }
  transaction.commit();
}

}  // namespace stormmesh
