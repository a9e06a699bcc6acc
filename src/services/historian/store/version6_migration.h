// The migration of the historian's tables to version 6, in SQL that both stores accept.
#pragma once

namespace stormmesh {

// `checksum` must be the last column of its table, and `commit_marker` of `store_state`. Existing rows get
// kNoChecksum. One flipped bit can make SQLite read a row's last column as its default, so only `level_rows`,
// which is too large to be rewritten, has one.
inline constexpr const char* kVersion6Migration = R"sql(
ALTER TABLE meter_ledgers ADD COLUMN unread_ms BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN retracted_ml BIGINT;
ALTER TABLE sites ADD COLUMN checksum INTEGER; UPDATE sites SET checksum = 0;
ALTER TABLE actuators ADD COLUMN checksum INTEGER; UPDATE actuators SET checksum = 0;
ALTER TABLE totalisers ADD COLUMN checksum INTEGER; UPDATE totalisers SET checksum = 0;
ALTER TABLE meter_ledgers ADD COLUMN checksum INTEGER; UPDATE meter_ledgers SET checksum = 0;
ALTER TABLE orders ADD COLUMN checksum INTEGER; UPDATE orders SET checksum = 0;
ALTER TABLE order_reports ADD COLUMN checksum INTEGER; UPDATE order_reports SET checksum = 0;
ALTER TABLE alarm_actions ADD COLUMN checksum INTEGER; UPDATE alarm_actions SET checksum = 0;
ALTER TABLE level_rows ADD COLUMN checksum INTEGER DEFAULT 0;
ALTER TABLE announced_epochs ADD COLUMN checksum INTEGER; UPDATE announced_epochs SET checksum = 0;
ALTER TABLE backup_keys ADD COLUMN checksum INTEGER; UPDATE backup_keys SET checksum = 0;
ALTER TABLE damaged_keys ADD COLUMN checksum INTEGER; UPDATE damaged_keys SET checksum = 0;
ALTER TABLE store_state ADD COLUMN deployment_id_checksum INTEGER;
ALTER TABLE store_state ADD COLUMN commit_marker BYTEA;
)sql";

}  // namespace stormmesh
