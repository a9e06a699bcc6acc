#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/units.h"
#include "model/city/city.h"
#include "model/plant/device_faults.h"
#include "model/plant/hydraulics.h"

namespace stormmesh {

// The sites whose depth or reading may be above their safety limit. They are few, and the
// evidence and the statistics need no others, so this is the only pass over all depths in a period.
class HighSites {
 public:
  // The spans of `depths_m` must outlive this object.
  HighSites(const City& city, const NodeDepths& depths_m);

  // `max_error_m` is how far above the true depth a sensor without a fault can read.
  void update(float max_error_m, const DeviceFaults& faults);

  // In any order, each once.
  std::span<const SiteIndex> get_sites() const { return high_sites_; }
  // Of those whose true depth is above the limit.
  int32_t get_over_limit_count() const { return over_limit_count_; }

 private:
  void add_high_sites(size_t begin, size_t end, float max_error_m);

  size_t site_count_;
  std::span<const float> depths_m_;
  std::vector<float> max_depths_m_;  // These two are indexed as `depths_m_`. Infinite where no site stands.
  std::vector<SiteIndex> sites_;
  std::vector<SiteIndex> high_sites_;
  int32_t over_limit_count_ = 0;
};

}  // namespace stormmesh
