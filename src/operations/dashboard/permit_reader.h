// Each site's newest kPermit record. SQLite may have to search a site's whole log for it, so it is read again
// only once something more has arrived from that site.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "services/historian/historian_reader.h"

namespace stormmesh {

class PermitReader {
 public:
  // `statuses` are by site, and from the same snapshot. A site that has logged no permit is left out.
  std::vector<StoredRecord> read_permits(const HistorianReader& reader, std::span<const SiteStatus> statuses);

 private:
  struct SitePermit {
    std::optional<int64_t> received_ms;
    std::optional<CatchUpStage> stage;  // Empty until the first read.
    std::vector<StoredRecord> records;  // At most one.
  };

  std::vector<SitePermit> sites_;
};

}  // namespace stormmesh
