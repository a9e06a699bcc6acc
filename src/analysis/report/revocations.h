// Counts the revocations of rain permits in a log, by site and by storm.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "operations/page/page.h"
#include "services/historian/store/record_row.h"

namespace stormmesh {

class RevocationCounter {
 public:
  // Each site's records must come in the order of its log. Those of other kinds than kPermit are ignored.
  void add_record(const StoredRecord& stored);

  // Whether a gauge's rain or its silence has ever kept a site from storing.
  bool has_gauge_effect() const { return has_gauge_effect_; }
  // `Revocations` in web/src/data.ts. `storm_starts_s` ascends.
  PageJson describe_revocations(size_t site_count, std::span<const int64_t> storm_starts_s) const;

 private:
  struct SiteRevocations {
    bool is_revoked = false;
    std::vector<int64_t> starts_s;
  };

  std::map<SiteIndex, SiteRevocations> sites_;
  bool has_gauge_effect_ = false;
};

}  // namespace stormmesh
