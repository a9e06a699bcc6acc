#include "services/historian/backup/store_scan.h"

#include <array>
#include <bit>
#include <future>

#include "platform/support/random.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/sqlite/sqlite_connection.h"
#include "services/historian/store/level_table.h"

namespace stormmesh {
namespace {

// A merge reads at most this many equal records of a site again.
constexpr uint32_t kDigestedKeyCount = 256;
// Each then takes less long than SQLite's integrity check, which cannot be divided.
constexpr size_t kRecordTaskCount = 2;

void add_to_digest(uint64_t& digest, std::integral auto... values) {
  ((digest = mix_bits(digest + static_cast<uint64_t>(values))), ...);
}

struct SiteScan {
  KeySet keys;
  uint64_t record_count = 0;
  bool is_damaged = false;
  bool lacks_checksum = false;
  std::vector<RecordDigest> digests;
};

SiteScan scan_site(Database& database, SiteIndex site) {
  const auto get_block = [](RecordKey key) { return std::pair(key.epoch, key.sequence / kDigestedKeyCount); };
  SiteScan scan;
  database.get_records().scan_rows({.first_site = site, .last_site = site}, [&](const RecordRow& row) {
    const Record& record = row.stored.record;
    scan.is_damaged |= row.is_damaged();
    scan.lacks_checksum |= row.state == RowState::kWithoutChecksum;
    if (row.is_damaged() || record.kind == RecordKind::kGap) {
      return;
    }
    scan.keys.insert(record.key);
    ++scan.record_count;
    if (scan.digests.empty() || get_block(scan.digests.back().first_key) != get_block(record.key)) {
      scan.digests.push_back({record.key});
    }
    add_to_digest(scan.digests.back().digest, record.key.sequence, record.time_ms,
                  static_cast<int>(record.kind), record.detail, record.asset,
                  std::bit_cast<uint32_t>(record.value), record.amount);
  });
  return scan;
}

// Empty unless other connections can read the same SQLite file as `database`.
std::vector<Database> open_readers(Database& database, size_t count) {
  auto* connection = dynamic_cast<sqlite::SqliteConnection*>(&database.get_connection());
  std::vector<Database> readers;
  if (connection == nullptr) {
    return readers;
  }
  connection->enlarge_cache();
  try {
    while (readers.size() < count && !connection->is_temporary_copy()) {
      readers.emplace_back(database.get_location(), StoreAccess::kReadOnly);
      dynamic_cast<sqlite::SqliteConnection&>(readers.back().get_connection()).enlarge_cache();
    }
  } catch (const std::runtime_error&) {
    return {};
  }
  return connection->is_replaced() ? std::vector<Database>() : std::move(readers);
}

}  // namespace

TableScan scan_tables(Database& database) {
  TableScan scan;
  for (const CheckedTable& table : list_small_tables()) {
    if (!find_damaged_rows(database, table).empty()) {
      scan.damaged_tables.push_back(table.name);
    }
  }
  auto hour = scan.level_digests.end();
  const auto add_level = [&](const LevelRow& row, bool has_checksum) {
    scan.has_level_without_checksum |= !has_checksum;
    // The first hour also has the times before it.
    const int64_t start_ms = std::max<int64_t>(row.time_ms, 0) / kHourLengthMs * kHourLengthMs;
    if (hour == scan.level_digests.end() || hour->first != start_ms) {
      hour = scan.level_digests.try_emplace(start_ms).first;
    }
    add_to_digest(hour->second, row.time_ms, row.site, row.actuator_index.value_or(-1),
                  row.depth_mm.value_or(INT64_MIN), row.position_percent.value_or(0));
  };
  bool has_damaged_level = false;
  scan_level_rows(database, {}, add_level, [&] { has_damaged_level = true; });
  // A damaged time can hide other rows from a search by time.
  if (has_damaged_level) {
    scan.damaged_tables.push_back(get_checked_table("level_rows").name);
    scan.level_digests.clear();
  }
  return scan;
}

StoreScan scan_store(Database& database, const std::function<void()>& check_structure) {
  std::vector<Database> readers = open_readers(database, 1 + kRecordTaskCount);
  const auto get_reader = [&](size_t index) -> Database& {
    return readers.empty() ? database : readers[index];
  };
  const std::launch policy = readers.empty() ? std::launch::deferred : std::launch::async;
  std::future<TableScan> tables = std::async(policy, scan_tables, std::ref(get_reader(kRecordTaskCount)));
  const auto scan_sites = [&](size_t task_index) {
    Database& reader = get_reader(task_index);
    const size_t site_count = query_integer(reader, "SELECT count(*) FROM sites");
    std::vector<SiteScan> sites;
    for (size_t site = task_index; site < site_count; site += kRecordTaskCount) {
      sites.push_back(scan_site(reader, site));
    }
    return sites;
  };
  std::array<std::future<std::vector<SiteScan>>, kRecordTaskCount> tasks;
  for (size_t index = 0; index < tasks.size(); ++index) {
    tasks[index] = std::async(policy, scan_sites, index);
  }
  check_structure();
  const std::vector<KeySet> expected_keys =
      database.get_records().read_key_sets(query_integer(database, "SELECT count(*) FROM sites"));
  StoreScan scan{tables.get()};
  std::array<std::vector<SiteScan>, kRecordTaskCount> results;
  std::ranges::transform(tasks, results.begin(), [](auto& task) { return task.get(); });
  for (size_t index = 0; index < expected_keys.size(); ++index) {
    SiteScan& site = results[index % kRecordTaskCount].at(index / kRecordTaskCount);
    if (site.is_damaged || site.keys.find_missing_keys(expected_keys[index])) {
      scan.damaged_sites.push_back(index);
      site.digests.clear();
    }
    scan.keys.push_back(std::move(site.keys));
    scan.record_count += site.record_count;
    scan.has_record_without_checksum |= site.lacks_checksum;
    scan.record_digests.push_back(std::move(site.digests));
  }
  return scan;
}

std::vector<TimeRange> list_differing_periods(const TableScan& source, const TableScan& target) {
  if (source.level_digests.empty()) {
    return {TimeRange{}};
  }
  std::vector<TimeRange> periods;
  for (const auto& [start_ms, digest] : source.level_digests) {
    if (const auto known = target.level_digests.find(start_ms);
        known == target.level_digests.end() || known->second != digest) {
      periods.push_back({start_ms == 0 ? INT64_MIN : start_ms,
                         start_ms < INT64_MAX - kHourLengthMs ? start_ms + kHourLengthMs : INT64_MAX});
    }
  }
  return periods;
}

std::optional<RecordKey> find_first_differing_key(const StoreScan& source, const StoreScan& target,
                                                  SiteIndex site) {
  if (site >= std::min(source.record_digests.size(), target.record_digests.size()) ||
      source.record_digests[site].empty()) {
    return RecordKey{};
  }
  const std::vector<RecordDigest>& digests = source.record_digests[site];
  const auto differing = std::ranges::mismatch(digests, target.record_digests[site]).in1;
  return differing == digests.end() ? std::nullopt : std::optional(differing->first_key);
}

}  // namespace stormmesh
