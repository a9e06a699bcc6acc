#include "services/historian/store/store_maintenance.h"

#include <ranges>
#include <utility>

namespace stormmesh {
namespace {

// In each commit, until one has records to pack.
constexpr size_t kMaxExaminedSiteCount = 8;

RecordScrubber make_record_scrubber(Database& database, size_t site_count, SiteIndex first_site,
                                    std::span<const RepairedSite> repaired_sites) {
  for (const RepairedSite& repaired : std::views::reverse(repaired_sites)) {
    if (repaired.last_verified_key != RecordKey{}) {
      return {database, site_count, repaired.site, repaired.last_verified_key};
    }
  }
  return {database, site_count, first_site};
}

}  // namespace

StoreMaintenance::StoreMaintenance(Database& database, LevelTable& levels, LevelRetention retention,
                                   size_t site_count, SiteIndex first_site,
                                   std::span<const RepairedSite> repaired_sites)
    : database_(database),
      site_count_(site_count),
      packed_site_(first_site),
      record_scrubber_(make_record_scrubber(database, site_count, first_site, repaired_sites)),
      small_table_scrubber_(database, list_small_tables()),
      level_scrubber_(database, std::span(&get_checked_table("level_rows"), 1)),
      level_thinner_(database, levels, retention) {}

void StoreMaintenance::run_next_step(int64_t now_ms, const RecordStore& store) {
  record_scrubber_.verify_next_records(store);
  small_table_scrubber_.verify_next_rows();
  level_scrubber_.verify_next_rows();
  for (size_t count = 0; count < std::min(kMaxExaminedSiteCount, site_count_); ++count) {
    if (database_.get_records().pack_records(std::exchange(packed_site_, (packed_site_ + 1) % site_count_),
                                             now_ms)) {
      break;
    }
  }
  level_thinner_.thin_next_window(now_ms);
  shelving_monitor_.end_future_shelvings(database_, now_ms);
}

}  // namespace stormmesh
