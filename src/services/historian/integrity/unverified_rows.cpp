#include "services/historian/integrity/unverified_rows.h"

#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {

UnverifiedRows::UnverifiedRows(Database& database)
    : insert_(database, "INSERT INTO unverified_rows VALUES(?, ?, ?, ?) ON CONFLICT DO NOTHING") {}

void UnverifiedRows::merge_marks(Database& source) {
  source.get_connection().scan_query("SELECT * FROM unverified_rows", [&](const Row& row) {
    insert_.run(row.get_integer(0), row.get_integer(1), row.get_integer(2), view_as_text(row.get_bytes(3)));
  });
}

void UnverifiedRows::mark_levels(Database& source) {
  source.get_connection().scan_query(
      "SELECT time_ms, site_id, asset_id, checksum FROM level_rows", [&](const Row& row) {
        if (row.get_integer(3) == kNoChecksum) {
          mark_level(row.get_integer(0), row.get_integer(1), row.get_integer(2));
        }
      });
}

void UnverifiedRows::mark_records(Database& source) {
  source.get_records().scan_rows({}, [&](const RecordRow& row) {
    if (row.state == RowState::kWithoutChecksum) {
      mark_record(row.stored.site, row.stored.record.key);
    }
  });
}

}  // namespace stormmesh
