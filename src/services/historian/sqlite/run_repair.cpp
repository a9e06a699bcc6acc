#include "services/historian/sqlite/run_repair.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "services/historian/sqlite/sqlite_schema.h"

namespace stormmesh::sqlite {
namespace {

// Whether `run` overlaps no other one, and the checksum of each of its rows confirms the key that it gives.
bool is_run_intact(SqliteConnection& connection, const RecordRun& run) {
  if (Statement(connection,
                "SELECT 1 FROM runs NOT INDEXED WHERE first_row_id > ?1 AND first_row_id < ?1 + ?2 AND "
                "(site_id, epoch, first_sequence) != (?3, ?4, ?5)")
          .bind(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence)
          .step()) {
    return false;
  }
  Statement query(connection, kSelectRun);
  return run.row_count > 0 &&
         std::ranges::count(read_run_rows(query, run), RowState::kIntact, &RecordRow::state) == run.row_count;
}

// The entries of `runs_by_key` that differ from the table, and that the records confirm.
std::vector<RecordRun> find_original_runs(SqliteConnection& connection) {
  std::vector<RecordRun> runs;
  try {
    Statement query(connection, R"sql(
SELECT entry.first_row_id, entry.row_count, entry.site_id, entry.epoch, entry.first_sequence,
       entry.first_row_id, run.row_count, run.site_id, run.epoch, run.first_sequence
FROM runs AS entry INDEXED BY runs_by_key LEFT JOIN runs AS run NOT INDEXED USING (first_row_id)
WHERE (entry.row_count, entry.site_id, entry.epoch, entry.first_sequence)
      IS NOT (run.row_count, run.site_id, run.epoch, run.first_sequence))sql");
    while (query.step()) {
      const RecordRun entry = read_run(query);
      const RecordRun stored = read_run(query, 5);
      if (is_run_intact(connection, entry) &&
          (entry.row_count >= stored.row_count || !is_run_intact(connection, stored))) {
        runs.push_back(entry);
      }
    }
  } catch (const std::runtime_error&) {
    return runs;  // The index is damaged or absent.
  }
  return runs;
}

// The number of the run's rows with a key below `key`.
uint32_t count_rows_before(const RecordRun& run, RecordKey key) {
  if (key.epoch != run.first_key.epoch) {
    return key.epoch < run.first_key.epoch ? 0 : run.row_count;
  }
  return std::clamp<int64_t>(int64_t{key.sequence} - run.first_key.sequence, 0, run.row_count);
}

}  // namespace

bool are_runs_consistent(SqliteConnection& connection, std::span<const SiteIndex> sites) {
  const auto list_runs = [&](std::string_view index_clause) {
    std::vector<std::array<int64_t, 5>> runs;
    for (Statement query(connection, fmt::format("SELECT {} FROM runs {} WHERE site_id IN ({}) ORDER BY "
                                                 "site_id, epoch, first_sequence, row_count, first_row_id",
                                                 kRunColumns, index_clause, fmt::join(sites, ", ")));
         query.step();) {
      runs.push_back({query.get(0), query.get(1), query.get(2), query.get(3), query.get(4)});
    }
    return runs;
  };
  const auto table_runs = list_runs("NOT INDEXED");
  try {
    return list_runs("INDEXED BY runs_by_key") == table_runs;
  } catch (const std::runtime_error&) {
    return false;  // The index is damaged.
  }
}

void repair_runs_and_indexes(SqliteConnection& connection) {
  const std::vector<RecordRun> originals = find_original_runs(connection);
  connection.begin_transaction();
  try {
    // SQLite cannot replace a row that differs from its index.
    connection.execute("REINDEX runs; REINDEX sites; REINDEX status_history; REINDEX alarm_actions");
    // The damage may be in `first_row_id`.
    Statement remove(connection, "DELETE FROM runs WHERE (site_id, epoch, first_sequence) = (?, ?, ?)");
    Statement replace(
        connection,
        fmt::format("REPLACE INTO runs SELECT ?1, ?2, ?3, ?4, ?5, {} = ?6 FROM record_rows WHERE row_id = ?1",
                    kKindOfCode));
    for (const RecordRun& run : originals) {
      remove.run(run.site, run.first_key.epoch, run.first_key.sequence);
      replace.run(run.first_row_id, run.row_count, run.site, run.first_key.epoch, run.first_key.sequence,
                  RecordKind::kGap);
    }
    connection.commit_transaction();
  } catch (...) {
    connection.abort_transaction();
    throw;
  }
}

void remove_damaged_rows_from_runs(SqliteConnection& connection, RunWriter& writer, SiteIndex site,
                                   KeyRange keys) {
  std::vector<RecordRun> old_runs;
  Statement query(connection, fmt::format("SELECT {}, is_gap FROM runs WHERE site_id = {} AND {} ORDER BY "
                                          "epoch, first_sequence",
                                          kRunColumns, site, format_key_condition(site, keys)));
  while (query.step()) {
    old_runs.push_back(read_run(query));
    old_runs.back().is_gap = query.get<bool>(5);
  }
  Statement select_rows(connection, kSelectRun);
  std::vector<RecordRun> new_runs;
  RecordKey last_key;
  for (const RecordRun& run : old_runs) {
    const uint32_t first_index = count_rows_before(run, keys.first);
    const uint32_t end_index =
        keys.last == kMaxRecordKey ? run.row_count : count_rows_before(run, get_next_key(keys.last));
    std::vector<RecordRun> parts;
    if (first_index > 0) {
      parts.push_back(run.select_rows(0, first_index));
    }
    for (const RecordRow& row : read_run_rows(select_rows, run.select_rows(first_index, end_index))) {
      const Record& record = row.stored.record;
      if (!row.is_damaged() && record.kind != RecordKind::kGap && record.key > last_key) {
        last_key = record.key;
        add_row_to_runs(parts, run.first_row_id + record.key.sequence - run.first_key.sequence, row.stored);
      }
    }
    if (end_index < run.row_count) {
      parts.push_back(run.select_rows(end_index, run.row_count));
    }
    if (parts != std::vector{run}) {
      writer.delete_run(run);
      new_runs.insert(new_runs.end(), parts.begin(), parts.end());
    }
  }
  writer.insert_runs(new_runs);
}

}  // namespace stormmesh::sqlite
