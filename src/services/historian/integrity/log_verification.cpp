#include "services/historian/integrity/log_verification.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "services/historian/historian_reader.h"
#include "services/historian/store/catalogue_table.h"

namespace stormmesh {
namespace {

UnverifiedRange make_empty_range() {
  return {.view = "records", .first_ms = INT64_MAX, .last_ms = INT64_MIN};
}

void extend_range(UnverifiedRange& range, const Record& record) {
  ++range.row_count;
  range.first_ms = std::min(range.first_ms, record.time_ms);
  range.last_ms = std::max(range.last_ms, record.time_ms);
}

// One site's records in the period.
struct SitePeriod {
  RecordKey first_key;
  std::vector<Record> last_records;  // Of each epoch.
  UnverifiedRange without_checksum = make_empty_range();
};

std::map<SiteIndex, SitePeriod> scan_period(Database& database, size_t site_count, TimeRange period,
                                            const RowVisitor& visit) {
  std::map<SiteIndex, SitePeriod> sites;
  database.get_records().scan_rows({.period = period}, [&](const RecordRow& row) {
    if (visit) {
      visit(row);
    }
    const Record& record = row.stored.record;
    if (row.stored.site >= site_count) {
      return;
    }
    SitePeriod& site = sites.try_emplace(row.stored.site, SitePeriod{record.key}).first->second;
    if (row.state == RowState::kWithoutChecksum) {
      extend_range(site.without_checksum, record);
    }
    if (site.last_records.empty() || site.last_records.back().key.epoch != record.key.epoch) {
      site.last_records.emplace_back();
    }
    site.last_records.back() = record;
  });
  return sites;
}

// As kEpochEndsQuery.
const char* get_end_state(const Record& last, bool has_later_epoch) {
  if (last.kind == RecordKind::kShutdown || last.kind == RecordKind::kFinal) {
    return "clean";
  }
  if (last.kind == RecordKind::kGap && GapCause{last.detail} == GapCause::kLost) {
    return "lost";
  }
  return has_later_epoch ? "unverified" : "open";
}

UnverifiedRange count_unverified_records(Database& database, SiteIndex site, const SitePeriod& logged,
                                         TimeRange period) {
  const KeyRange keys{logged.first_key, logged.last_records.back().key};
  KeySet marked_keys;
  Statement query(
      database,
      "SELECT major_key, minor_key FROM unverified_rows WHERE site_id = ? AND (major_key, minor_key) >= "
      "(?, ?) AND (major_key, minor_key) <= (?, ?) AND view_name = 'records'");
  for (query.bind(site, keys.first.epoch, keys.first.sequence, keys.last.epoch, keys.last.sequence);
       query.step();) {
    marked_keys.insert(RecordKey{query.get<uint32_t>(0), query.get<uint32_t>(1)});
  }
  UnverifiedRange range = logged.without_checksum;
  if (!marked_keys.get_ranges().empty()) {
    database.get_records().scan_rows(
        {.first_site = site, .last_site = site, .period = period, .keys = keys}, [&](const RecordRow& row) {
          if (row.state != RowState::kWithoutChecksum && marked_keys.contains(row.stored.record.key)) {
            extend_range(range, row.stored.record);
          }
        });
  }
  return range;
}

std::vector<UnverifiedRange> count_unverified_levels(Database& database, const Catalogue& catalogue,
                                                     TimeRange period) {
  std::vector<UnverifiedRange> ranges;
  Statement query(database, R"sql(
SELECT site_id, count(*), min(time_ms), max(time_ms) FROM (
  SELECT site_id, time_ms, asset_id FROM level_rows WHERE time_ms >= ?1 AND time_ms < ?2 AND checksum = 0
  UNION SELECT sites.site_id, time_ms, asset_id FROM sites CROSS JOIN unverified_rows AS marks CROSS JOIN level_rows
  WHERE marks.site_id = sites.site_id AND major_key >= ?1 AND major_key < ?2 AND view_name = 'levels'
  AND time_ms = major_key AND level_rows.site_id = marks.site_id AND asset_id = minor_key) AS unverified
GROUP BY site_id)sql");
  for (query.bind(period.from_ms, period.to_ms); query.step();) {
    if (const auto site = query.get<size_t>(0); site < catalogue.size()) {
      ranges.push_back({catalogue[site].name, "levels", query.get(1), query.get(2), query.get(3)});
    }
  }
  return ranges;
}

}  // namespace

LogVerification read_log_verification(Database& database, TimeRange period, const RowVisitor& visit) {
  const Catalogue catalogue = read_stored_catalogue(database);
  LogVerification verification{.unverified_ranges = count_unverified_levels(database, catalogue, period)};
  for (const auto& [site, logged] : scan_period(database, catalogue.size(), period, visit)) {
    for (const Record& last : logged.last_records) {
      const std::vector<RecordRow> next = database.get_records().read_rows_after(site, last.key, 1);
      if (next.empty() || next[0].stored.record.key.epoch != last.key.epoch) {
        verification.epoch_ends.push_back({catalogue[site].name, last.key.epoch, last.key.sequence,
                                           last.time_ms, get_end_state(last, !next.empty())});
      }
    }
    if (UnverifiedRange range = count_unverified_records(database, site, logged, period);
        range.row_count > 0) {
      range.site = catalogue[site].name;
      verification.unverified_ranges.push_back(std::move(range));
    }
  }
  std::ranges::stable_sort(verification.epoch_ends, {}, &EpochEnd::site);
  std::ranges::sort(verification.unverified_ranges, {},
                    [](const UnverifiedRange& range) { return std::tie(range.view, range.site); });
  return verification;
}

}  // namespace stormmesh
