#include "services/historian/meter_table.h"

#include "services/historian/catalogue_table.h"
#include "services/historian/checked_tables.h"

namespace stormmesh {

// A totaliser has no row until its first record under schema 4. Before that, its total was its reading.
std::vector<std::vector<MeterLedger>> read_meter_ledgers(Database& database) {
  verify_table(database, "totalisers");
  verify_table(database, "meter_ledgers");
  std::vector<std::vector<MeterLedger>> ledgers(query_integer(database, "SELECT count(*) FROM sites"));
  for (Statement query(database,
                       "SELECT site_id, total_ml, coalesce(reading_ml, total_ml), coalesce(time_ms, 0), "
                       "coalesce(epoch, 0), coalesce(drop_ml, 0), coalesce(has_risen, 1), "
                       "coalesce(unknown_time_ms, -1), coalesce(lowest_old_reading_ml, 9223372036854775807), "
                       "coalesce(second_old_reading_ml, 9223372036854775807), coalesce(is_suspect, "
                       "CAST(unknown_time_ms >= 0 AS INTEGER), 0), "
                       "coalesce(is_stalled, 0), coalesce(unread_ms, -1), coalesce(retracted_ml, 0) "
                       "FROM totalisers LEFT JOIN meter_ledgers USING (site_id, asset_id) "
                       "ORDER BY site_id, asset_id");
       query.step();) {
    ledgers.at(query.get(0))
        .push_back({query.get(1),
                    query.get(2),
                    query.get(3),
                    query.get<uint32_t>(4),
                    query.get(5),
                    query.get<bool>(6),
                    query.get(7),
                    {query.get(8), query.get(9)},
                    query.get<bool>(10),
                    query.get<bool>(11),
                    query.get(12),
                    query.get(13)});
  }
  return ledgers;
}

MeterTable::MeterTable(Database& database)
    : catalogue_(read_stored_catalogue(database)),
      update_total_(database,
                    "UPDATE totalisers SET total_ml = ?, checksum = ? WHERE site_id = ? AND asset_id = ?"),
      upsert_ledger_(
          database,
          "INSERT INTO meter_ledgers VALUES(?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?14, "
          "?15) "
          "ON CONFLICT(site_id, asset_id) DO UPDATE SET reading_ml = ?3, time_ms = ?4, epoch = ?5, "
          "drop_ml = ?6, has_risen = ?7, unknown_time_ms = ?8, lowest_old_reading_ml = ?9, "
          "second_old_reading_ml = ?10, is_suspect = ?11, is_stalled = ?12, unread_ms = ?13, "
          "retracted_ml = ?14, checksum = ?15") {}

void MeterTable::write_ledger(SiteIndex site, uint16_t totaliser_index, const MeterLedger& ledger) {
  const auto& totaliser = catalogue_.at(site).totalisers.at(totaliser_index);
  update_total_.run(
      ledger.total_ml,
      Statement::compute_checksum(site, totaliser_index, totaliser.node, totaliser.is_river, ledger.total_ml),
      site, totaliser_index);
  upsert_ledger_.run_with_checksum(site, totaliser_index, ledger.reading_ml, ledger.time_ms, ledger.epoch,
                                   ledger.drop_ml, ledger.has_risen, ledger.unknown_time_ms,
                                   ledger.old_readings_ml[0], ledger.old_readings_ml[1], ledger.is_suspect,
                                   ledger.is_stalled, ledger.unread_ms, ledger.retracted_ml);
}

}  // namespace stormmesh
