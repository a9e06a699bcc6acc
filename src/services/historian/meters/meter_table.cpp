#include "services/historian/meters/meter_table.h"

#include <fmt/format.h>

#include <array>
#include <string>
#include <tuple>

#include "services/historian/catalogue_table.h"
#include "services/historian/checked_tables.h"

namespace stormmesh {
namespace {

// Those of `meter_ledgers` between its key and its checksum, in order.
constexpr std::array kColumns{"reading_ml",      "time_ms",       "epoch",          "open_fall_ml",
                              "has_risen",       "fault_time_ms", "has_failed",     "is_stalled",
                              "unread_ms",       "retracted_ml",  "suspect_ml",     "has_unknown_volume",
                              "fingerprint",     "has_log_gap",   "is_level_only",  "rise_time_ms",
                              "frozen_key",      "frozen_ml",     "level_spill_ms", "level_spill_count",
                              "counted_until_ms"};

// The fields of `ledger` for kColumns.
auto tie_columns(auto& ledger) {
  auto& state = ledger.state;
  return std::tie(state.reading_ml, state.time_ms, state.epoch, ledger.open_fall_ml, state.has_risen,
                  ledger.fault_time_ms, state.has_failed, state.is_stalled, state.unread_ms,
                  ledger.retracted_ml, ledger.suspect_ml, ledger.has_unknown_volume, state.fingerprint,
                  state.has_log_gap, state.is_level_only, ledger.rise_time_ms, ledger.frozen.last_key,
                  ledger.frozen.total_ml, ledger.level_spills.duration_ms, ledger.level_spills.count_12_24,
                  ledger.level_spills.counted_until_ms);
}

std::string format_upsert() {
  std::string values = "?, ?, ?";
  std::string assignments = "checksum = excluded.checksum";
  for (const char* column : kColumns) {
    values += ", ?";
    assignments += fmt::format(", {0} = excluded.{0}", column);
  }
  return fmt::format("INSERT INTO meter_ledgers VALUES({}) ON CONFLICT(site_id, asset_id) DO UPDATE SET {}",
                     values, assignments);
}

}  // namespace

std::vector<std::vector<MeterLedger>> read_meter_ledgers(Database& database) {
  verify_table(database, "totalisers");
  verify_table(database, "meter_ledgers");
  std::vector<std::vector<MeterLedger>> ledgers(query_integer(database, "SELECT count(*) FROM sites"));
  for (Statement query(database,
                       fmt::format("SELECT site_id, total_ml, {} FROM totalisers LEFT JOIN "
                                   "meter_ledgers USING (site_id, asset_id) ORDER BY site_id, asset_id",
                                   fmt::join(kColumns, ", ")));
       query.step();) {
    MeterLedger& ledger = ledgers.at(query.get(0)).emplace_back();
    ledger.total_ml = query.get(1);
    int column = 2;
    const auto read_field = [&]<typename Field>(Field& field) {
      field = static_cast<Field>(query.get_optional(column++).value_or(field));
    };
    std::apply([&](auto&... fields) { (read_field(fields), ...); }, tie_columns(ledger));
  }
  return ledgers;
}

MeterTable::MeterTable(Database& database)
    : catalogue_(read_stored_catalogue(database)),
      update_total_(database,
                    "UPDATE totalisers SET total_ml = ?, checksum = ? WHERE site_id = ? AND asset_id = ?"),
      upsert_ledger_(database, format_upsert()) {}

void MeterTable::write_ledger(SiteIndex site, uint16_t totaliser_index, const MeterLedger& ledger) {
  const auto& totaliser = catalogue_.at(site).totalisers.at(totaliser_index);
  update_total_.run(
      ledger.total_ml,
      Statement::compute_checksum(site, totaliser_index, totaliser.node, totaliser.is_river, ledger.total_ml),
      site, totaliser_index);
  std::apply(
      [&](const auto&... fields) { upsert_ledger_.run_with_checksum(site, totaliser_index, fields...); },
      tie_columns(ledger));
}

}  // namespace stormmesh
