#include "analysis/report/revocations.h"

#include <algorithm>
#include <set>
#include <utility>

#include "core/protocol/rain_map.h"

namespace stormmesh {

void RevocationCounter::add_record(const StoredRecord& stored) {
  if (stored.record.kind != RecordKind::kPermit) {
    return;
  }
  const PermitState state{stored.record.detail};
  has_gauge_effect_ |= state == PermitState::kRevokedByRain || state == PermitState::kExpired;
  // A site logs a revocation again whenever it extends it.
  SiteRevocations& site = sites_[stored.site];
  if (!std::exchange(site.is_revoked, is_revoked(state)) && site.is_revoked) {
    site.starts_s.push_back(stored.record.time_ms / 1000);
  }
}

PageJson RevocationCounter::describe_revocations(size_t site_count,
                                                 std::span<const int64_t> storm_starts_s) const {
  struct StormRevocations {
    std::set<SiteIndex> sites;
    int64_t first_s = INT64_MAX;
  };
  std::vector<size_t> counts(site_count);
  std::vector<StormRevocations> storms(storm_starts_s.size());
  for (const auto& [site, revocations] : sites_) {
    counts.at(site) = revocations.starts_s.size();
    for (const int64_t start_s : revocations.starts_s) {
      if (const auto count = std::ranges::upper_bound(storm_starts_s, start_s) - storm_starts_s.begin();
          count > 0) {
        StormRevocations& storm = storms[count - 1];
        storm.sites.insert(site);
        storm.first_s = std::min(storm.first_s, start_s);
      }
    }
  }
  return {{"counts", counts}, {"storms", describe_each(storms, [](const StormRevocations& storm) -> PageJson {
                                 return {
                                     {"site_count", storm.sites.size()},
                                     {"first_s", storm.sites.empty() ? PageJson() : PageJson(storm.first_s)}};
                               })}};
}

}  // namespace stormmesh
