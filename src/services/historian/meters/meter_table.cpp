#include "services/historian/meters/meter_table.h"

#include <fmt/format.h>

#include <array>
#include <string>
#include <tuple>

#include "services/historian/integrity/checked_tables.h"
#include "services/historian/store/catalogue_table.h"

namespace stormmesh {
namespace {

// Those of `meter_ledgers` between its key and its checksum, in order.
constexpr std::array kColumns{"reading_ml",       "time_ms",       "epoch",          "min_rise_ml",
                              "has_risen",        "fault_time_ms", "has_failed",     "is_stalled",
                              "unread_ms",        "retracted_ml",  "suspect_ml",     "has_unknown_volume",
                              "meter_id",         "has_log_gap",   "is_level_only",  "max_rise_ml",
                              "frozen_key",       "frozen_ml",     "level_spill_ms", "level_spill_count",
                              "counted_until_ms", "next_meter_id", "reset_count",    "device_evidence",
                              "has_device_fault", "volume_key",    "first_epoch"};

// The fields of `ledger` for kColumns.
auto tie_columns(auto& ledger) {
  auto& state = ledger.state;
  return std::tie(state.reading_ml, state.time_ms, state.epoch, ledger.open_range.min_ml, state.has_risen,
                  ledger.fault_time_ms, state.has_failed, state.is_stalled, state.unread_ms,
                  ledger.retracted_ml, ledger.suspect_ml, ledger.has_unknown_volume, state.meter_id,
                  state.has_log_gap, state.is_level_only, ledger.open_range.max_ml, ledger.frozen.last_key,
                  ledger.frozen.total_ml, ledger.level_spills.duration_ms, ledger.level_spills.count_12_24,
                  ledger.level_spills.counted_until_ms, state.next_meter_id, state.reset_count,
                  state.device_evidence, state.has_device_fault, ledger.volume_key, ledger.first_epoch);
}

// From the columns `total_ml` and kColumns, which start at index 1. NULL leaves a field's default.
MeterLedger read_ledger(const Statement& query) {
  MeterLedger ledger{.total_ml = query.get(1)};
  int column = 2;
  const auto read_field = [&]<typename Field>(Field& field) {
    field = static_cast<Field>(query.get_optional(column++).value_or(static_cast<int64_t>(field)));
  };
  std::apply([&](auto&... fields) { (read_field(fields), ...); }, tie_columns(ledger));
  return ledger;
}

// Calls `visit` with the columns of a row of `meter_checkpoints` but its checksum.
auto visit_checkpoint_row(TotaliserId id, const MeterCheckpoint& checkpoint, const auto& visit) {
  return std::apply(
      [&](const auto&... fields) {
        return visit(id.site, id.index, checkpoint.key.epoch, checkpoint.key.sequence, checkpoint.time_ms,
                     checkpoint.ledger.total_ml, fields...);
      },
      tie_columns(checkpoint.ledger));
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
    ledgers.at(query.get(0)).push_back(read_ledger(query));
  }
  return ledgers;
}

MeterTable::MeterTable(Database& database)
    : database_(database),
      catalogue_(read_stored_catalogue(database)),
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

MeterCheckpoint MeterTable::find_checkpoint(TotaliserId id, RecordKey max_key, int64_t max_time_ms) {
  constexpr int kKeyColumn = 2 + kColumns.size();
  Statement query(database_,
                  fmt::format("SELECT start_ms, total_ml, {}, start_epoch, start_sequence, checksum FROM "
                              "meter_checkpoints WHERE site_id = ? "
                              "AND asset_id = ? AND (start_epoch, start_sequence) <= (?, ?) AND start_ms <= "
                              "? ORDER BY start_epoch DESC, start_sequence DESC LIMIT 4",
                              fmt::join(kColumns, ", ")));
  for (query.bind(id.site, id.index, max_key.epoch, max_key.sequence, max_time_ms); query.step();) {
    const MeterCheckpoint checkpoint{{query.get<uint32_t>(kKeyColumn), query.get<uint32_t>(kKeyColumn + 1)},
                                     query.get(0),
                                     read_ledger(query)};
    const auto compute_checksum = [](const auto&... values) {
      return Statement::compute_checksum(values...);
    };
    if (visit_checkpoint_row(id, checkpoint, compute_checksum) == query.get(kKeyColumn + 2)) {
      return checkpoint;
    }
  }
  return {};
}

void MeterTable::replace_checkpoints(TotaliserId id, RecordKey start_key,
                                     std::span<const MeterCheckpoint> checkpoints) {
  Statement(database_,
            "DELETE FROM meter_checkpoints WHERE site_id = ? AND asset_id = ? AND (start_epoch, "
            "start_sequence) > (?, ?)")
      .run(id.site, id.index, start_key.epoch, start_key.sequence);
  Statement insert(database_, fmt::format("INSERT INTO meter_checkpoints VALUES({})",
                                          fmt::join(std::string(kColumns.size() + 7, '?'), ", ")));
  for (const MeterCheckpoint& checkpoint : checkpoints) {
    visit_checkpoint_row(id, checkpoint, [&](const auto&... values) { insert.run_with_checksum(values...); });
  }
}

}  // namespace stormmesh
