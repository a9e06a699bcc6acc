// The migration of the historian's tables to version 8, in SQL that both stores accept.
#pragma once

namespace stormmesh {

// Each new table needs an entry in store_tables.cpp.
inline constexpr const char* kVersion8Migration = R"sql(
ALTER TABLE heartbeat ADD COLUMN restore_id BIGINT NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN awaited_peer_bits INTEGER NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN silent_peer_bits INTEGER NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN level_horizon_ms BIGINT NOT NULL DEFAULT 0;
ALTER TABLE heartbeat ADD COLUMN uncopied_peer_bits INTEGER NOT NULL DEFAULT 0;
CREATE TABLE earliest_horizons(restore_id BIGINT NOT NULL, horizon_ms BIGINT NOT NULL);
CREATE TABLE peer_restores(historian_index INTEGER PRIMARY KEY, restore_id BIGINT NOT NULL);
CREATE TABLE dead_gateways(site_id INTEGER PRIMARY KEY);
CREATE TABLE config_versions(site_id INTEGER PRIMARY KEY, version BIGINT NOT NULL);
CREATE TABLE sites_with_open_gaps(site_id INTEGER PRIMARY KEY);
CREATE TABLE frozen_volumes(site_id BIGINT, epoch BIGINT, sequence BIGINT, stored_ml BIGINT NOT NULL,
                            checksum INTEGER, PRIMARY KEY(site_id, epoch, sequence));
CREATE TABLE unlisted_frozen_sites(site_id INTEGER PRIMARY KEY);
INSERT INTO unlisted_frozen_sites SELECT DISTINCT site_id FROM meter_ledgers WHERE frozen_key != 0;
)sql";

}  // namespace stormmesh
