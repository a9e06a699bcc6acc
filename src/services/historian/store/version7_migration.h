// The migration of the historian's tables to version 7, in SQL that both stores accept.
#pragma once

namespace stormmesh {

// Records may have kinds above 15, which a program of version 6 would misread.
// A `frozen_key` of -1 is FrozenTotal::kUnsetKey. Before version 4, a totaliser's total was its reading.
// Earlier sites logged no outcomes of orders. The dates of `orders` give them: 0 is OrderOutcome::kApplied,
// 11 the end of a latch that was set at the site, and 7 that of an override which the next order replaced.
inline constexpr const char* kVersion7Migration = R"sql(
CREATE TABLE unverified_rows(site_id BIGINT, major_key BIGINT, minor_key BIGINT, view_name TEXT,
                             PRIMARY KEY(site_id, major_key, minor_key, view_name));
ALTER TABLE meter_ledgers DROP COLUMN lowest_old_reading_ml;
ALTER TABLE meter_ledgers DROP COLUMN second_old_reading_ml;
ALTER TABLE meter_ledgers DROP COLUMN checksum;
ALTER TABLE meter_ledgers RENAME COLUMN drop_ml TO min_rise_ml;
ALTER TABLE meter_ledgers RENAME COLUMN unknown_time_ms TO fault_time_ms;
ALTER TABLE meter_ledgers RENAME COLUMN is_suspect TO has_failed;
ALTER TABLE meter_ledgers ADD COLUMN suspect_ml BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN has_unknown_volume BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN meter_id BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN has_log_gap BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN is_level_only BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN max_rise_ml BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN frozen_key BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN frozen_ml BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN level_spill_ms BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN level_spill_count BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN counted_until_ms BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN next_meter_id BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN reset_count BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN device_evidence BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN has_device_fault BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN volume_key BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN first_epoch BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN checksum INTEGER;
UPDATE meter_ledgers SET has_unknown_volume = CAST(fault_time_ms >= 0 AS INTEGER), frozen_key = -1,
                         first_epoch = 0, checksum = 0;
INSERT INTO meter_ledgers(site_id, asset_id, reading_ml, frozen_key, first_epoch, checksum)
SELECT site_id, asset_id, total_ml, -1, 0, 0 FROM totalisers
WHERE total_ml != 0 AND (site_id, asset_id) NOT IN (SELECT site_id, asset_id FROM meter_ledgers);
CREATE TABLE meter_checkpoints(
  site_id BIGINT, asset_id BIGINT, start_epoch BIGINT, start_sequence BIGINT, start_ms BIGINT,
  total_ml BIGINT, reading_ml BIGINT, time_ms BIGINT, epoch BIGINT, min_rise_ml BIGINT, has_risen BIGINT,
  fault_time_ms BIGINT, has_failed BIGINT, is_stalled BIGINT, unread_ms BIGINT, retracted_ml BIGINT,
  suspect_ml BIGINT, has_unknown_volume BIGINT, meter_id BIGINT, has_log_gap BIGINT, is_level_only BIGINT,
  max_rise_ml BIGINT, frozen_key BIGINT, frozen_ml BIGINT, level_spill_ms BIGINT, level_spill_count BIGINT,
  counted_until_ms BIGINT, next_meter_id BIGINT, reset_count BIGINT, device_evidence BIGINT,
  has_device_fault BIGINT, volume_key BIGINT, first_epoch BIGINT, checksum INTEGER, PRIMARY KEY(site_id,
  asset_id, start_epoch, start_sequence));
CREATE TABLE damage_reports(site_id INTEGER NOT NULL, damage_key BIGINT NOT NULL);
CREATE TABLE thinned_levels(window_ms BIGINT NOT NULL, end_ms BIGINT NOT NULL);
CREATE TABLE replicated_keys(site_id INTEGER PRIMARY KEY, last_epoch BIGINT, last_sequence BIGINT);
CREATE TABLE clock_steps(site_id BIGINT, epoch BIGINT, previous_epoch BIGINT, step_ms BIGINT, checksum INTEGER,
                         PRIMARY KEY(site_id, epoch));
ALTER TABLE heartbeat ADD COLUMN clock_digest BIGINT NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN clock_offset_ms BIGINT NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN peer_levels_ms BIGINT NOT NULL DEFAULT 0;
ALTER TABLE orders RENAME COLUMN logged_key TO start_key;
CREATE TABLE order_outcomes(order_id BIGINT, site_id INTEGER, asset_id INTEGER, outcome INTEGER, cause_id BIGINT,
                            record_key BIGINT, time_ms BIGINT, checksum INTEGER,
                            PRIMARY KEY(order_id, site_id, outcome));
INSERT INTO order_outcomes
SELECT order_id, site_id, asset_id, 0, 0, 0, acknowledged_ms, 0 FROM orders WHERE acknowledged_ms IS NOT NULL
UNION ALL SELECT order_id, site_id, asset_id, 11, 0, 0, expires_at_ms, 0 FROM orders
WHERE action = 1 AND expires_at_ms <> 0
UNION ALL SELECT order_id, site_id, asset_id, 7, next_id, 0, next_ms, 0
FROM (SELECT *, lead(order_id) OVER history AS next_id, lead(acknowledged_ms) OVER history AS next_ms FROM orders
      WHERE acknowledged_ms IS NOT NULL
        AND (action < 2 OR target_id IN (SELECT order_id FROM orders WHERE action = 0))
      WINDOW history AS (PARTITION BY site_id, asset_id ORDER BY acknowledged_ms, sequence)) AS settings
WHERE action = 0 AND next_ms < expires_at_ms AND next_id IN (SELECT order_id FROM orders WHERE action < 2);
)sql";

}  // namespace stormmesh
