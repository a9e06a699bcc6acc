// The migration of the historian's tables to version 5, in SQL that both stores accept.
#pragma once

namespace stormmesh {

inline constexpr const char* kVersion5Migration = R"sql(
CREATE TABLE announced_epochs(site_id INTEGER PRIMARY KEY, epoch BIGINT NOT NULL, boot_ms BIGINT NOT NULL);
ALTER TABLE orders ADD COLUMN may_lack_release INTEGER NOT NULL DEFAULT 0;
UPDATE orders SET target_id = order_id WHERE action = 0 AND state = 2;
ALTER TABLE meter_ledgers ADD COLUMN lowest_old_reading_ml BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN second_old_reading_ml BIGINT;
ALTER TABLE meter_ledgers ADD COLUMN is_suspect INTEGER;
ALTER TABLE meter_ledgers ADD COLUMN is_stalled INTEGER;
ALTER TABLE store_state ADD COLUMN deployment_id BIGINT;
ALTER TABLE statuses ADD COLUMN checksum BIGINT;
ALTER TABLE status_history ADD COLUMN checksum BIGINT;
)sql";

}  // namespace stormmesh
