// The tables of both stores, besides those that docs/historian.md describes for users:
//
//   record_rows, runs, run_summaries   The records. In SQLite, `runs` holds their keys; see record_runs.h.
//   held_records                       Committed records that wait for an earlier one, outside the view.
//   level_rows, thinned_levels         The levels in millimetres and percent, and how far they are thinned.
//   statuses, status_history           Each site's latest status, and two days of them, in encoded blocks.
//   order_reports                      What each PLC last showed.
//   sites, actuators, totalisers,      The names, and each totaliser's known volume. A site or asset may be
//     kinds, details                   added or retired, but never renumbered.
//   meter_ledgers, meter_checkpoints   Each totaliser's MeterLedger, now and once a week.
//   replicated_keys                    Each site's last key that is not provisional.
//   announced_epochs, clock_steps      Each site's newest boot, and the steps of its clock between boots.
//   config_versions                    The latest version of its file that each site has announced.
//   store_state, backup_keys           The deployment's id, the commit count, and the last backup's records.
//   damaged_keys, damage_reports       The records that await repair, and where the next start must repair.
//   unverified_rows                    The keys of the records and levels that have had no checksum.
//   heartbeat, lacking_sites           The time of the last commit, and what the historian still lacks.
//   sites_with_open_gaps               Those with a gap that an unread replica or a peer may fill.
//   peer_restores                      The `restore_id` of each peer's store that the copy of levels follows.
//   earliest_horizons                  For this store's earlier `restore_id`s; see level_horizon.h.
//
// PostgreSQL stores names and authors as `bytea`, so that no byte in a log can fail a commit.
#include "services/historian/sqlite/sqlite_schema.h"

#include <fmt/format.h>

#include "platform/support/input_error.h"
#include "services/historian/orders/order_migration.h"
#include "services/historian/store/common_views.h"
#include "services/historian/store/database.h"
#include "services/historian/store/version5_migration.h"
#include "services/historian/store/version6_migration.h"
#include "services/historian/store/version7_migration.h"
#include "services/historian/store/version8_migration.h"

namespace stormmesh::sqlite {
namespace {

constexpr const char* kVersion2Tables = R"sql(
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
)sql";

constexpr const char* kDropViews =
    "DROP VIEW IF EXISTS records; DROP VIEW IF EXISTS levels; DROP VIEW IF EXISTS rain; "
    "DROP VIEW IF EXISTS epoch_ends";
constexpr const char* kViews = R"sql(
CREATE VIEW records AS
SELECT sites.name AS site, epoch, first_sequence + row_id - first_row_id AS sequence, time_ms,
       kinds.name AS kind,
       CASE WHEN kinds.name IN ('overflow', 'meter') OR details.name = 'meter_fault'
            THEN (SELECT name FROM totalisers WHERE site_id = runs.site_id AND asset_id = (code >> 12) & 2047)
            WHEN kinds.name IN ('command', 'outcome', 'order', 'author', 'shadow', 'latch', 'order_state')
                 OR details.name IN ('stuck_actuator', 'hardware_trip')
            THEN (SELECT name FROM actuators WHERE site_id = runs.site_id AND asset_id = (code >> 12) & 2047)
       END AS asset,
       CASE WHEN kinds.name IN ('command', 'outcome', 'order', 'shadow', 'alarm', 'meter') THEN value END AS value,
       CASE WHEN kinds.name = 'overflow' AND volume_ml >= 0 THEN volume_ml
            WHEN kinds.name = 'overflow' AND volume_ml < -1 AND volume_ml > -4000000000000000000
            THEN -1 - volume_ml END AS volume_ml,
       details.name AS reason,
       CASE WHEN kinds.name = 'overflow' THEN amount END AS total_ml,
       CASE WHEN kinds.name = 'outcome' THEN amount END AS command_sequence,
       CASE WHEN kinds.name = 'alarm' THEN amount END AS is_raised,
       CASE WHEN kinds.name IN ('order', 'latch')
            THEN (SELECT author FROM orders
                  WHERE order_id = amount & 0xFFFFFFFF AND site_id = runs.site_id) END AS author,
       CASE WHEN kinds.name = 'gap' AND amount > 0 THEN first_sequence + amount - 1 END AS gap_last_sequence,
       CASE WHEN kinds.name = 'overflow' THEN CAST(volume_ml < 0 AS INTEGER) END AS is_lower_bound,
       CASE WHEN kinds.name = 'overflow' AND volume_ml <= -4000000000000000000
            THEN -4000000000000000000 - volume_ml END AS suspect_volume_ml,
       CASE WHEN kinds.name = 'meter' AND details.name != 'fault' THEN amount END AS raw_count_ml,
       record_rows.checksum IS NOT NULL AND NOT EXISTS (
         SELECT * FROM unverified_rows AS marks WHERE (marks.site_id, major_key, minor_key, view_name) =
           (runs.site_id, epoch, first_sequence + row_id - first_row_id, 'records')) AS is_verified,
       kinds.name IS NOT 'gap' AND
       NOT EXISTS (SELECT * FROM replicated_keys AS replicated WHERE replicated.site_id = sites.site_id
                   AND (last_epoch, last_sequence) >= (epoch, first_sequence + row_id - first_row_id)) AS is_provisional,
       time_ms - coalesce((SELECT step_ms FROM clock_steps AS steps WHERE steps.site_id = sites.site_id
                           AND steps.epoch = runs.epoch AND previous_epoch = 0), 0) AS corrected_time_ms
FROM sites
CROSS JOIN runs ON runs.site_id = sites.site_id
CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < first_row_id + row_count
LEFT JOIN kinds ON kinds.kind_id = {0}
LEFT JOIN details ON details.kind_id = {0} AND detail = (code >> 4) & 255
ORDER BY sites.site_id, epoch, first_sequence, row_id;

CREATE VIEW rain AS
SELECT sites.name AS site,
       coalesce(max(time_ms) FILTER (WHERE details.name != 'no_reading') OVER earlier, lag(time_ms) OVER boot)
         AS start_ms, time_ms,
       (amount - lag(amount, 1, 0) OVER boot) / 1000.0 AS rain_mm, details.name AS coverage,
       CASE WHEN details.name != 'no_reading' THEN round(value, 3) END AS counter_mm,
       NOT EXISTS (SELECT * FROM replicated_keys AS replicated WHERE replicated.site_id = sites.site_id
                   AND (last_epoch, last_sequence) >= (epoch, first_sequence + row_id - first_row_id)) AS is_provisional,
       time_ms - coalesce((SELECT step_ms FROM clock_steps AS steps WHERE steps.site_id = sites.site_id
                           AND steps.epoch = runs.epoch AND previous_epoch = 0), 0) AS corrected_time_ms
FROM sites
CROSS JOIN runs ON runs.site_id = sites.site_id
CROSS JOIN record_rows ON row_id >= first_row_id AND row_id < first_row_id + row_count
LEFT JOIN details ON details.kind_id = {0} AND detail = (code >> 4) & 255
WHERE {0} = (SELECT kind_id FROM kinds WHERE name = 'rain')
WINDOW boot AS (PARTITION BY sites.name, epoch ORDER BY first_sequence, row_id),
       earlier AS (boot ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING);

CREATE VIEW levels AS
SELECT sites.name AS site, time_ms, depth_mm / 1000.0 AS depth_m, actuators.name AS asset,
       position_percent / 100.0 AS position,
       level_rows.checksum IS NOT 0 AND NOT EXISTS (
         SELECT * FROM unverified_rows AS marks WHERE (marks.site_id, major_key, minor_key, view_name) =
           (level_rows.site_id, time_ms, level_rows.asset_id, 'levels')) AS is_verified
FROM sites JOIN level_rows USING (site_id) LEFT JOIN actuators USING (site_id, asset_id);
)sql";

constexpr const char* kLastRecordsOfRuns = R"sql(
(SELECT sites.name AS site, epoch, first_sequence + row_count - 1 AS sequence, time_ms, kinds.name AS kind,
        details.name AS reason
 FROM sites
 CROSS JOIN runs ON runs.site_id = sites.site_id
 CROSS JOIN record_rows ON row_id = first_row_id + row_count - 1
 LEFT JOIN kinds ON kinds.kind_id = {0}
 LEFT JOIN details ON details.kind_id = {0} AND detail = (code >> 4) & 255)
)sql";

constexpr const char* kVersion3Migration = R"sql(
CREATE TEMP TABLE old_orders AS SELECT * FROM orders;
CREATE TEMP TABLE old_sites AS SELECT * FROM sites;
DROP TABLE orders;
DROP TABLE sites;
CREATE TABLE sites(site_id INTEGER PRIMARY KEY, name TEXT NOT NULL, is_gateway INTEGER NOT NULL,
                   is_retired INTEGER NOT NULL);
CREATE INDEX sites_by_name ON sites(name);
CREATE TABLE orders(order_id INTEGER, site_id INTEGER, asset_id INTEGER, action INTEGER, setting REAL,
                    expires_at_ms INTEGER, author TEXT, submitted_ms INTEGER, state INTEGER,
                    acknowledged_ms INTEGER, has_copy INTEGER, request_id INTEGER,
                    replaced_id INTEGER, is_authentic INTEGER, refusal TEXT NOT NULL,
                    PRIMARY KEY(order_id, site_id)) WITHOUT ROWID;
CREATE TABLE order_reports(site_id INTEGER, asset_id INTEGER, epoch INTEGER, sequence INTEGER,
                           time_ms INTEGER, latch_order_id INTEGER, override_order_id INTEGER,
                           is_locked_out INTEGER, PRIMARY KEY(site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE heartbeat(time_ms INTEGER NOT NULL, is_catching_up INTEGER NOT NULL);
CREATE TABLE lacking_sites(site_id INTEGER PRIMARY KEY);
CREATE TABLE status_history(first_site_id INTEGER, end_ms INTEGER, block BLOB NOT NULL);
CREATE INDEX status_history_by_time ON status_history(end_ms);
CREATE TABLE alarm_actions(time_ms INTEGER, site_id INTEGER, alarm TEXT, action TEXT, raised_ms INTEGER,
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

constexpr const char* kVersion4Migration = R"sql(
ALTER TABLE record_rows ADD COLUMN checksum INTEGER;
-- In order of time, so that a commit writes a few pages and not one for each site.
CREATE TABLE level_rows(site_id INTEGER, time_ms INTEGER, asset_id INTEGER, depth_mm INTEGER,
                        position_percent INTEGER, PRIMARY KEY(time_ms, site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE store_state(commit_count INTEGER NOT NULL, backup_path TEXT);
INSERT INTO store_state VALUES(0, NULL);
CREATE TABLE meter_ledgers(site_id INTEGER, asset_id INTEGER, reading_ml INTEGER, time_ms INTEGER, epoch INTEGER,
                           drop_ml INTEGER, has_risen INTEGER, unknown_time_ms INTEGER,
                           PRIMARY KEY(site_id, asset_id)) WITHOUT ROWID;
CREATE TABLE backup_keys(site_id INTEGER, epoch INTEGER, first_sequence INTEGER, last_sequence INTEGER);
CREATE TABLE damaged_keys(site_id INTEGER, epoch INTEGER, first_sequence INTEGER, last_sequence INTEGER);
CREATE TABLE store_alarms(alarm TEXT, site_id INTEGER, raised_ms INTEGER NOT NULL, cleared_ms INTEGER,
                          PRIMARY KEY(alarm, site_id)) WITHOUT ROWID;
)sql";

// A flipped bit in the header of a row can merge two of its types, and move each later value one column to
// the left. The checksum then reads this constant, and not NULL, which would pass as unverified.
constexpr const char* kVersion6RecordMigration = "ALTER TABLE record_rows ADD COLUMN end_marker INTEGER";
// `run_id` is the `first_row_id` of a packed run.
constexpr const char* kVersion7RecordMigration = R"sql(
CREATE TABLE run_summaries(run_id INTEGER PRIMARY KEY, min_time_ms INTEGER, max_time_ms INTEGER,
                           kind_bits INTEGER, checksum INTEGER)
)sql";

}  // namespace

int64_t read_schema_version(Connection& connection) {
  if (query_integer(connection, "SELECT count(*) FROM sqlite_schema") == 0) {
    return 0;
  }
  if (query_integer(connection, "PRAGMA application_id") != kApplicationId) {
    throw InputError(fmt::format("{}: not a stormmesh historian's database", connection.get_name()));
  }
  const int64_t version = query_integer(connection, "PRAGMA user_version");
  if (version < kFirstSchemaVersion || version > kSchemaVersion) {
    throw InputError(fmt::format("{}: schema version is {}; this program reads versions {} to {}",
                                 connection.get_name(), version, kFirstSchemaVersion, kSchemaVersion));
  }
  return version;
}

void migrate_schema(Connection& connection, int64_t last_version) {
  const int64_t version = read_schema_version(connection);
  // In a current schema too: nothing else would notice damage in a view's text.
  connection.execute(kDropViews);
  for (const auto& [target_version, sql] : {std::pair{2, kVersion2Tables},
                                            {3, kVersion3Migration},
                                            {4, kVersion4Migration},
                                            {4, kVersion4OrderMigration},
                                            {5, kVersion5Migration},
                                            {6, kVersion6Migration},
                                            {6, kVersion6RecordMigration},
                                            {7, kVersion7Migration},
                                            {7, kVersion7RecordMigration},
                                            {8, kVersion8Migration}}) {
    if (version < target_version && target_version <= last_version) {
      // ALTER TABLE would otherwise fail on a user's view that selects from a dropped one.
      connection.execute(fmt::format("PRAGMA writable_schema = ON; {}; PRAGMA writable_schema = OFF", sql));
    }
  }
  if (last_version == kSchemaVersion) {
    connection.execute(fmt::format(kViews, kKindOfCode));
    connection.execute(
        fmt::format("CREATE VIEW epoch_ends AS {}",
                    fmt::format(kEpochEndsQuery, fmt::format(kLastRecordsOfRuns, kKindOfCode))));
  }
  connection.execute(
      fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}", kApplicationId, last_version));
}

}  // namespace stormmesh::sqlite
