#include "historian/schema.h"

#include <fmt/format.h>

#include "historian/historian_reader.h"
#include "support/input_error.h"

namespace stormmesh {
namespace {

constexpr int kApplicationId = 0x53544D48;  // "STMH".
constexpr int kSchemaVersion = 3;
constexpr int kFirstSchemaVersion = 2;

// In WAL mode only `synchronous = FULL` syncs at each commit; NORMAL may lose commits on power loss.
constexpr const char* kSettings = R"sql(
PRAGMA page_size = 16384;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA wal_autocheckpoint = 2048;
PRAGMA cache_size = -16384;
)sql";

// record_rows and runs are in order of arrival, so a commit only appends to them. A run is a range of rows
// with consecutive keys from one site. See journal/historian-storage.md.
constexpr const char* kTables = R"sql(
CREATE TABLE sites(site_id INTEGER PRIMARY KEY, name TEXT NOT NULL, is_gateway INTEGER NOT NULL);
CREATE TABLE actuators(site_id INTEGER, asset_id INTEGER, name TEXT NOT NULL,
                       PRIMARY KEY(site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE totalisers(site_id INTEGER, asset_id INTEGER, name TEXT NOT NULL, is_river INTEGER NOT NULL,
                        total_ml INTEGER NOT NULL, PRIMARY KEY(site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE kinds(kind_id INTEGER PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE details(kind_id INTEGER, detail INTEGER, name TEXT NOT NULL,
                     PRIMARY KEY(kind_id, detail)) WITHOUT ROWID;
CREATE TABLE record_rows(row_id INTEGER PRIMARY KEY, time_ms INTEGER, code INTEGER, value REAL,
                         amount INTEGER, volume_ml INTEGER);
CREATE TABLE runs(first_row_id INTEGER PRIMARY KEY, row_count INTEGER, site_id INTEGER, epoch INTEGER,
                  first_sequence INTEGER, is_gap INTEGER);
CREATE TABLE held_records(site_id INTEGER, epoch INTEGER, sequence INTEGER, slot BLOB NOT NULL,
                          PRIMARY KEY(site_id, epoch, sequence)) WITHOUT ROWID;
CREATE TABLE conflicts(site_id INTEGER, epoch INTEGER, sequence INTEGER, slot BLOB,
                       PRIMARY KEY(site_id, epoch, sequence, slot)) WITHOUT ROWID;
CREATE TABLE statuses(first_site_id INTEGER PRIMARY KEY, block BLOB NOT NULL);
CREATE TABLE orders(order_id INTEGER PRIMARY KEY, site_id INTEGER, asset_id INTEGER, action INTEGER,
                    setting REAL, expires_at_ms INTEGER, author TEXT, submitted_ms INTEGER, state INTEGER,
                    acknowledged_ms INTEGER, has_copy INTEGER, request_id INTEGER UNIQUE);

CREATE VIEW records AS
SELECT sites.name AS site, epoch, first_sequence + row_id - first_row_id AS sequence, time_ms,
       kinds.name AS kind,
       CASE WHEN kinds.name = 'overflow'
            THEN (SELECT name FROM totalisers WHERE site_id = runs.site_id AND asset_id = code >> 12)
            WHEN kinds.name IN ('command', 'outcome', 'order', 'author', 'shadow', 'latch')
                 OR details.name IN ('stuck_actuator', 'hardware_trip')
            THEN (SELECT name FROM actuators WHERE site_id = runs.site_id AND asset_id = code >> 12)
       END AS asset,
       CASE WHEN kinds.name IN ('command', 'outcome', 'order', 'shadow', 'alarm') THEN value END AS value,
       CASE WHEN kinds.name = 'overflow' THEN volume_ml END AS volume_ml,
       details.name AS reason,
       CASE WHEN kinds.name = 'overflow' THEN amount END AS total_ml,
       CASE WHEN kinds.name = 'outcome' THEN amount END AS command_sequence,
       CASE WHEN kinds.name = 'alarm' THEN amount END AS is_raised,
       CASE WHEN kinds.name IN ('order', 'latch')
            THEN (SELECT author FROM orders WHERE order_id = amount & 0xFFFFFFFF) END AS author,
       CASE WHEN kinds.name = 'gap' AND amount > 0 THEN first_sequence + amount - 1 END AS gap_last_sequence
FROM sites
CROSS JOIN runs ON runs.site_id = sites.site_id
CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < first_row_id + row_count
LEFT JOIN kinds ON kinds.kind_id = code & 15
LEFT JOIN details ON details.kind_id = code & 15 AND detail = (code >> 4) & 255
ORDER BY sites.site_id, epoch, first_sequence, row_id;
CREATE INDEX sites_by_name ON sites(name);
)sql";

// From version 2 to 3. `{0}` is `main`, or `temp` for a reader, whose tables then hide those in the file.
constexpr const char* kVersion3Migration = R"sql(
CREATE TEMP TABLE old_orders AS SELECT * FROM main.orders;
CREATE TEMP TABLE old_sites AS SELECT * FROM main.sites;
DROP TABLE IF EXISTS {0}.orders;
DROP TABLE IF EXISTS {0}.sites;
CREATE TABLE {0}.sites(site_id INTEGER PRIMARY KEY, name TEXT NOT NULL, is_gateway INTEGER NOT NULL,
                       is_retired INTEGER NOT NULL);
CREATE INDEX {0}.sites_by_name ON sites(name);
CREATE TABLE {0}.orders(order_id INTEGER, site_id INTEGER, asset_id INTEGER, action INTEGER, setting REAL,
                        expires_at_ms INTEGER, author TEXT, submitted_ms INTEGER, state INTEGER,
                        acknowledged_ms INTEGER, has_copy INTEGER, request_id INTEGER UNIQUE,
                        replaced_id INTEGER, is_authentic INTEGER, refusal TEXT NOT NULL,
                        PRIMARY KEY(order_id, site_id)) WITHOUT ROWID;
CREATE TABLE {0}.order_reports(site_id INTEGER, asset_id INTEGER, epoch INTEGER, sequence INTEGER,
                               time_ms INTEGER, latch_order_id INTEGER, override_order_id INTEGER,
                               is_locked_out INTEGER, PRIMARY KEY(site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE {0}.heartbeat(time_ms INTEGER NOT NULL, is_catching_up INTEGER NOT NULL);
CREATE TABLE {0}.lacking_sites(site_id INTEGER PRIMARY KEY);
CREATE TABLE {0}.status_history(first_site_id INTEGER, end_ms INTEGER, block BLOB NOT NULL);
CREATE INDEX {0}.status_history_by_time ON status_history(end_ms);
CREATE TABLE {0}.alarm_actions(time_ms INTEGER, site_id INTEGER, alarm TEXT, action TEXT, raised_ms INTEGER,
                               until_ms INTEGER, author TEXT, action_id INTEGER PRIMARY KEY);

INSERT INTO sites SELECT *, 0 FROM old_sites;
-- The copies of version 2 have no tag, so a pending order needs a new one.
INSERT INTO orders
SELECT order_id, site_id, asset_id, action, setting, expires_at_ms, coalesce(author, ''), submitted_ms, state,
       acknowledged_ms, has_copy AND state != 0, request_id, 0, 1, '' FROM old_orders;
-- Each actuator's last acknowledged order stands in for a report, until the site sends one.
INSERT INTO order_reports
SELECT site_id, asset_id, 0, 0, acknowledged_ms, iif(action != 0, order_id, 0), iif(action = 0, order_id, 0),
       action = 1 FROM old_orders
WHERE order_id IN (SELECT max(order_id) FROM old_orders WHERE state = 1 GROUP BY site_id, asset_id);
INSERT INTO heartbeat SELECT 0, NOT EXISTS (SELECT * FROM runs);
DROP TABLE old_orders;
DROP TABLE old_sites;
)sql";

void insert_names(Database& database) {
  database.execute("DELETE FROM kinds; DELETE FROM details");
  Statement insert_kind(database, "INSERT INTO kinds VALUES(?, ?)");
  Statement insert_detail(database, "INSERT INTO details VALUES(?, ?, ?)");
  for (uint8_t index = 0; index <= static_cast<uint8_t>(kLastRecordKind); ++index) {
    const RecordKind kind{index};
    insert_kind.run(kind, get_record_kind_name(kind));
    for (uint8_t detail = 0; get_detail_name(kind, detail) != nullptr; ++detail) {
      insert_detail.run(kind, detail, get_detail_name(kind, detail));
    }
  }
}

// Whether every index of `stored` has the same meaning in `catalogue`.
bool is_extension(const Catalogue& stored, const Catalogue& catalogue) {
  const auto is_prefix = [](const auto& part, const auto& whole, auto is_same) {
    return part.size() <= whole.size() && std::equal(part.begin(), part.end(), whole.begin(), is_same);
  };
  return is_prefix(stored, catalogue, [&](const CatalogueSite& old_site, const CatalogueSite& site) {
    return old_site.name == site.name && is_prefix(old_site.actuators, site.actuators, std::equal_to()) &&
           is_prefix(old_site.totalisers, site.totalisers, std::equal_to());
  });
}

void write_catalogue(Database& database, const Catalogue& catalogue) {
  if (!is_extension(read_stored_catalogue(database), catalogue)) {
    throw InputError(fmt::format("{}: the database belongs to another city", database.get_path().string()));
  }
  Statement insert_site(database,
                        "INSERT INTO sites VALUES(?1, ?2, ?3, ?4) ON CONFLICT(site_id) DO UPDATE SET "
                        "is_gateway = ?3, is_retired = ?4");
  Statement insert_actuator(database, "INSERT INTO actuators VALUES(?, ?, ?) ON CONFLICT DO NOTHING");
  Statement insert_totaliser(database, "INSERT INTO totalisers VALUES(?, ?, ?, ?, 0) ON CONFLICT DO NOTHING");
  for (size_t site = 0; site < catalogue.size(); ++site) {
    const CatalogueSite& entry = catalogue[site];
    insert_site.run(site, entry.name, entry.is_gateway, entry.is_retired);
    for (size_t index = 0; index < entry.actuators.size(); ++index) {
      insert_actuator.run(site, index, entry.actuators[index]);
    }
    for (size_t index = 0; index < entry.totalisers.size(); ++index) {
      insert_totaliser.run(site, index, entry.totalisers[index].node, entry.totalisers[index].is_river);
    }
  }
}

int64_t read_schema_version(Database& database) {
  const std::string path = database.get_path().string();
  if (query_integer(database, "PRAGMA application_id") != kApplicationId) {
    throw InputError(fmt::format("{}: not a stormmesh historian's database", path));
  }
  const int64_t version = query_integer(database, "PRAGMA user_version");
  if (version < kFirstSchemaVersion || version > kSchemaVersion) {
    throw InputError(fmt::format("{}: schema version is {}; this program reads versions {} to {}", path,
                                 version, kFirstSchemaVersion, kSchemaVersion));
  }
  return version;
}

}  // namespace

// A new database is one of the first version, migrated.
void prepare_database(Database& database, const Catalogue& catalogue) {
  const bool is_new = query_integer(database, "SELECT count(*) FROM sqlite_schema") == 0;
  const int64_t version = is_new ? kFirstSchemaVersion : read_schema_version(database);
  database.execute(kSettings);
  Transaction transaction(database);
  if (is_new) {
    database.execute(kTables);
  }
  if (version < kSchemaVersion) {
    database.execute(fmt::format(kVersion3Migration, "main"));
    database.execute(
        fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}", kApplicationId, kSchemaVersion));
  }
  insert_names(database);
  write_catalogue(database, catalogue);
  database.execute("DROP INDEX IF EXISTS runs_by_key");
  transaction.commit();
}

// With a reader attached the journal mode cannot change, and the database stays in WAL mode.
void seal_database(Database& database) noexcept {
  sqlite3_exec(database.get_handle(),
               "CREATE UNIQUE INDEX runs_by_key ON runs(site_id, epoch, first_sequence);"
               "PRAGMA busy_timeout = 0; PRAGMA journal_mode = DELETE",
               nullptr, nullptr, nullptr);
}

void check_schema_version(Database& database) {
  if (read_schema_version(database) < kSchemaVersion) {
    database.execute("PRAGMA temp_store = MEMORY;" + fmt::format(kVersion3Migration, "temp"));
  }
}

Catalogue read_stored_catalogue(Database& database) {
  Catalogue catalogue;
  for (Statement query(database, "SELECT name, is_gateway, is_retired FROM sites ORDER BY site_id");
       query.step();) {
    catalogue.push_back(
        {.name = query.get_text(0), .is_gateway = query.get<bool>(1), .is_retired = query.get<bool>(2)});
  }
  for (Statement query(database, "SELECT site_id, name FROM actuators ORDER BY site_id, asset_id");
       query.step();) {
    catalogue.at(query.get(0)).actuators.push_back(query.get_text(1));
  }
  for (Statement query(database, "SELECT site_id, name, is_river FROM totalisers ORDER BY site_id, asset_id");
       query.step();) {
    catalogue.at(query.get(0)).totalisers.push_back({query.get_text(1), query.get<bool>(2)});
  }
  return catalogue;
}

}  // namespace stormmesh
