#include "operations/dashboard/permit_reader.h"

#include <array>
#include <bit>
#include <utility>

namespace stormmesh {

std::vector<StoredRecord> PermitReader::read_permits(const HistorianReader& reader,
                                                     std::span<const SiteStatus> statuses) {
  sites_.resize(statuses.size());
  std::vector<StoredRecord> permits;
  for (size_t site = 0; site < statuses.size(); ++site) {
    const SiteStatus& status = statuses[site];
    // A site that controls no actuator has no permit.
    if (std::cmp_less_equal(status.positions.size(), std::popcount(status.left_to_model_bits))) {
      continue;
    }
    SitePermit& permit = sites_[site];
    if (permit.received_ms != status.last_received_ms || permit.stage != status.catch_up_stage) {
      permit = {status.last_received_ms, status.catch_up_stage,
                reader.read_newest_records(site, 1, std::array{RecordKind::kPermit})};
    }
    permits.insert(permits.end(), permit.records.begin(), permit.records.end());
  }
  return permits;
}

}  // namespace stormmesh
