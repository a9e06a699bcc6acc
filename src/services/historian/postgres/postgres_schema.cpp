#include "services/historian/postgres/postgres_schema.h"

#include <fmt/format.h>

#include "platform/support/input_error.h"
#include "services/historian/orders/order_migration.h"
#include "services/historian/store/alarm_actions.h"
#include "services/historian/store/common_views.h"
#include "services/historian/store/version5_migration.h"
#include "services/historian/store/version6_migration.h"
#include "services/historian/store/version7_migration.h"
#include "services/historian/store/version8_migration.h"

namespace stormmesh::postgres {
namespace {

constexpr int kFirstSchemaVersion = 3;

// The names in a model and the authors in a log may be in any encoding, which TEXT would refuse. So they are
// BYTEA, and decode_name makes them text for people.
constexpr const char* kVersion3Tables = R"sql(
CREATE FUNCTION decode_name(name BYTEA) RETURNS TEXT LANGUAGE plpgsql IMMUTABLE STRICT AS $$
BEGIN
  RETURN convert_from(name, 'UTF8');
EXCEPTION WHEN data_exception THEN
  RETURN encode(name, 'escape');
END $$;

CREATE TABLE stormmesh_schema(version INTEGER NOT NULL);
INSERT INTO stormmesh_schema VALUES(3);
CREATE TABLE sites(site_id INTEGER PRIMARY KEY, name BYTEA NOT NULL, is_gateway INTEGER NOT NULL,
                   is_retired INTEGER NOT NULL, label TEXT GENERATED ALWAYS AS (decode_name(name)) STORED);
CREATE TABLE actuators(site_id INTEGER, asset_id INTEGER, name BYTEA NOT NULL,
                       label TEXT GENERATED ALWAYS AS (decode_name(name)) STORED,
                       PRIMARY KEY(site_id, asset_id));
CREATE TABLE totalisers(site_id INTEGER, asset_id INTEGER, name BYTEA NOT NULL, is_river INTEGER NOT NULL,
                        total_ml BIGINT NOT NULL, label TEXT GENERATED ALWAYS AS (decode_name(name)) STORED,
                        PRIMARY KEY(site_id, asset_id)) WITH (fillfactor = 40);
CREATE TABLE kinds(kind_id INTEGER PRIMARY KEY, name TEXT NOT NULL);
CREATE TABLE details(kind_id INTEGER, detail INTEGER, name TEXT NOT NULL, PRIMARY KEY(kind_id, detail));
CREATE TABLE record_rows(epoch BIGINT, sequence BIGINT, time_ms BIGINT NOT NULL, amount BIGINT NOT NULL,
                         volume_ml BIGINT NOT NULL, site_id INTEGER, value REAL NOT NULL,
                         kind_id SMALLINT NOT NULL, detail SMALLINT NOT NULL, asset_id SMALLINT NOT NULL,
                         PRIMARY KEY(site_id, epoch, sequence));
CREATE INDEX record_rows_by_kind ON record_rows(kind_id, site_id, epoch, sequence);
CREATE TABLE held_records(site_id INTEGER, epoch BIGINT, sequence BIGINT, slot BYTEA NOT NULL,
                          PRIMARY KEY(site_id, epoch, sequence));
CREATE TABLE conflicts(site_id INTEGER, epoch BIGINT, sequence BIGINT, slot BYTEA,
                       PRIMARY KEY(site_id, epoch, sequence, slot));
CREATE TABLE statuses(first_site_id INTEGER PRIMARY KEY, block BYTEA NOT NULL);
CREATE TABLE status_history(first_site_id INTEGER, end_ms BIGINT, block BYTEA NOT NULL);
CREATE INDEX status_history_by_time ON status_history(end_ms);
CREATE TABLE orders(order_id BIGINT, site_id INTEGER, asset_id INTEGER, action INTEGER, setting REAL,
                    expires_at_ms BIGINT, author BYTEA NOT NULL, submitted_ms BIGINT, state INTEGER,
                    acknowledged_ms BIGINT, has_copy INTEGER, request_id BIGINT, replaced_id BIGINT,
                    is_authentic INTEGER, refusal BYTEA NOT NULL, PRIMARY KEY(order_id, site_id));
CREATE TABLE order_reports(site_id INTEGER, asset_id INTEGER, epoch BIGINT, sequence BIGINT, time_ms BIGINT,
                           latch_order_id BIGINT, override_order_id BIGINT, is_locked_out INTEGER,
                           PRIMARY KEY(site_id, asset_id));
CREATE TABLE alarm_actions(time_ms BIGINT, site_id INTEGER, alarm TEXT, action TEXT, raised_ms BIGINT,
                           until_ms BIGINT, author BYTEA, action_id BIGINT PRIMARY KEY);
CREATE TABLE heartbeat(time_ms BIGINT NOT NULL, is_catching_up INTEGER NOT NULL);
INSERT INTO heartbeat VALUES(0, 1);
CREATE TABLE lacking_sites(site_id INTEGER PRIMARY KEY);
)sql";

constexpr const char* kVersion4Migration = R"sql(
ALTER TABLE record_rows ADD COLUMN checksum INTEGER;
ALTER TABLE stormmesh_schema ADD COLUMN standby_timeline TEXT;
CREATE TABLE level_rows(site_id INTEGER, time_ms BIGINT, asset_id SMALLINT, depth_mm INTEGER,
                        position_percent SMALLINT, PRIMARY KEY(time_ms, site_id, asset_id));
CREATE INDEX level_rows_by_site ON level_rows(site_id, time_ms);
CREATE TABLE store_state(commit_count BIGINT NOT NULL, backup_path BYTEA);
INSERT INTO store_state VALUES(0, NULL);
CREATE TABLE meter_ledgers(site_id INTEGER, asset_id INTEGER, reading_ml BIGINT, time_ms BIGINT, epoch BIGINT,
                           drop_ml BIGINT, has_risen INTEGER, unknown_time_ms BIGINT,
                           PRIMARY KEY(site_id, asset_id));
CREATE TABLE backup_keys(site_id INTEGER, epoch BIGINT, first_sequence BIGINT, last_sequence BIGINT);
CREATE TABLE damaged_keys(site_id INTEGER, epoch BIGINT, first_sequence BIGINT, last_sequence BIGINT);
CREATE TABLE store_alarms(alarm TEXT, site_id INTEGER, raised_ms BIGINT NOT NULL, cleared_ms BIGINT,
                          PRIMARY KEY(alarm, site_id));
)sql";

// `record_rows_by_time` is the block range index of version 7. See journal/period-index-in-postgres.md.
constexpr const char* kPeriodIndex = R"sql(
DROP INDEX IF EXISTS record_rows_by_time;
CREATE INDEX record_rows_by_period ON record_rows(site_id, kind_id, time_ms);
)sql";

// Replacing a view keeps its grants and the users' views on it, but may add columns only at the end.
constexpr const char* kViews = R"sql(
CREATE OR REPLACE VIEW records AS
SELECT sites.label AS site, epoch, sequence, time_ms, kinds.name AS kind,
       CASE WHEN kinds.name IN ('overflow', 'meter') OR details.name = 'meter_fault' THEN totalisers.label
            WHEN kinds.name IN ('command', 'outcome', 'order', 'author', 'shadow', 'latch', 'order_state')
                 OR details.name IN ('stuck_actuator', 'hardware_trip') THEN actuators.label
       END AS asset,
       CASE WHEN kinds.name IN ('command', 'outcome', 'order', 'shadow', 'alarm', 'meter')
            THEN nullif(value, 'NaN') END AS value,
       CASE WHEN kinds.name = 'overflow' AND volume_ml >= 0 THEN volume_ml
            WHEN kinds.name = 'overflow' AND volume_ml < -1 AND volume_ml > -4000000000000000000
            THEN -1 - volume_ml END AS volume_ml,
       details.name AS reason,
       CASE WHEN kinds.name = 'overflow' THEN amount END AS total_ml,
       CASE WHEN kinds.name = 'outcome' THEN amount END AS command_sequence,
       CASE WHEN kinds.name = 'alarm' THEN amount END AS is_raised,
       CASE WHEN kinds.name IN ('order', 'latch')
            THEN (SELECT decode_name(author) FROM orders
                  WHERE order_id = amount & 4294967295 AND orders.site_id = sites.site_id) END AS author,
       CASE WHEN kinds.name = 'gap' AND amount > 0 THEN sequence + amount - 1 END AS gap_last_sequence,
       CASE WHEN kinds.name = 'overflow' THEN CAST(volume_ml < 0 AS INTEGER) END AS is_lower_bound,
       CASE WHEN kinds.name = 'overflow' AND volume_ml <= -4000000000000000000
            THEN -4000000000000000000 - volume_ml END AS suspect_volume_ml,
       CASE WHEN kinds.name = 'meter' AND details.name != 'fault' THEN amount END AS raw_count_ml,
       CAST(record_rows.checksum IS NOT NULL AND NOT EXISTS (
         SELECT * FROM unverified_rows AS marks WHERE (marks.site_id, major_key, minor_key, view_name) =
           (record_rows.site_id, epoch, sequence, 'records')) AS INTEGER) AS is_verified,
       CAST(kinds.name IS DISTINCT FROM 'gap' AND
       NOT EXISTS (SELECT * FROM replicated_keys AS replicated WHERE replicated.site_id = sites.site_id
                   AND (last_epoch, last_sequence) >= (epoch, sequence)) AS INTEGER) AS is_provisional,
       time_ms - coalesce((SELECT step_ms FROM clock_steps AS steps WHERE steps.site_id = sites.site_id
                           AND steps.epoch = record_rows.epoch AND previous_epoch = 0), 0) AS corrected_time_ms
FROM record_rows
JOIN sites USING (site_id)
LEFT JOIN kinds USING (kind_id)
LEFT JOIN details USING (kind_id, detail)
LEFT JOIN actuators USING (site_id, asset_id)
LEFT JOIN totalisers USING (site_id, asset_id);

CREATE OR REPLACE VIEW rain AS
SELECT sites.label AS site,
       coalesce(max(time_ms) FILTER (WHERE details.name != 'no_reading') OVER earlier, lag(time_ms) OVER boot)
         AS start_ms, time_ms,
       (amount - coalesce(lag(amount) OVER boot, 0)) / 1000::FLOAT8 AS rain_mm, details.name AS coverage,
       CASE WHEN details.name != 'no_reading' THEN round(value::FLOAT8 * 1000) / 1000 END AS counter_mm,
       CAST(NOT EXISTS (SELECT * FROM replicated_keys AS replicated WHERE replicated.site_id = sites.site_id
                   AND (last_epoch, last_sequence) >= (epoch, sequence)) AS INTEGER) AS is_provisional,
       time_ms - coalesce((SELECT step_ms FROM clock_steps AS steps WHERE steps.site_id = sites.site_id
                           AND steps.epoch = record_rows.epoch AND previous_epoch = 0), 0) AS corrected_time_ms
FROM record_rows
JOIN sites USING (site_id)
JOIN kinds USING (kind_id)
LEFT JOIN details USING (kind_id, detail)
WHERE kinds.name = 'rain'
WINDOW boot AS (PARTITION BY sites.label, site_id, epoch ORDER BY sequence),
       earlier AS (boot ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING);

CREATE OR REPLACE VIEW levels AS
SELECT sites.label AS site, time_ms, depth_mm / 1000::FLOAT8 AS depth_m, actuators.label AS asset,
       position_percent / 100::FLOAT8 AS position,
       CAST(level_rows.checksum != 0 AND NOT EXISTS (
         SELECT * FROM unverified_rows AS marks WHERE (marks.site_id, major_key, minor_key, view_name) =
           (level_rows.site_id, time_ms, level_rows.asset_id, 'levels')) AS INTEGER) AS is_verified
FROM sites JOIN level_rows USING (site_id) LEFT JOIN actuators USING (site_id, asset_id);
)sql";

}  // namespace

int64_t read_schema_version(Session& session) {
  if (session.query("SELECT to_regclass('stormmesh_schema') IS NULL", {}).get_integer(0, 0) != 0) {
    return 0;
  }
  const int64_t version = session.query("SELECT max(version) FROM stormmesh_schema", {}).get_integer(0, 0);
  if (version < kFirstSchemaVersion || version > kSchemaVersion) {
    throw InputError(fmt::format("{}: schema version is {}; this program reads versions {} to {}",
                                 session.get_name(), version, kFirstSchemaVersion, kSchemaVersion));
  }
  return version;
}

void migrate_schema(Session& session) {
  const int64_t version = read_schema_version(session);
  if (version == kSchemaVersion) {
    return;
  }
  for (const auto& [target_version, sql] : {std::pair{3, kVersion3Tables},
                                            {4, kVersion4Migration},
                                            {4, kVersion4OrderMigration},
                                            {5, kVersion5Migration},
                                            {6, kVersion6Migration},
                                            {7, kVersion7Migration},
                                            {8, kVersion8Migration}}) {
    if (version < target_version) {
      session.execute(sql);
    }
  }
  session.execute(
      fmt::format("{} CREATE OR REPLACE VIEW epoch_ends AS {}; UPDATE stormmesh_schema SET version = {}",
                  kViews, fmt::format(kEpochEndsQuery, "records"), kSchemaVersion));
}

// CREATE INDEX IF NOT EXISTS would wait for a VACUUM of the table at each start.
void create_missing_indexes(Session& session) {
  if (session.query("SELECT to_regclass('record_rows_by_period') IS NULL", {}).get_integer(0, 0) != 0) {
    session.execute(kPeriodIndex);
    session.execute(kAlarmActionIndexes);
  }
}

}  // namespace stormmesh::postgres
