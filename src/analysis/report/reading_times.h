// Dates a site's boots when its clock was wrong for a while. Times within a boot keep their differences,
// since they run on a monotonic clock.
#pragma once

#include <cstdint>
#include <span>

namespace stormmesh {

struct BootDates {
  uint32_t epoch = 0;
  int64_t first_ms = 0;  // These two are on the boot's own clock.
  int64_t last_ms = 0;
  int64_t lead_ms = 0;  // Of that clock over the true time.
  bool is_lead_known = false;

  int64_t get_start_ms() const { return first_ms - lead_ms; }
  int64_t get_end_ms() const { return last_ms - lead_ms; }
};

// `boots` are in the order of the site's log. Changes the leads that are not known so that, where possible,
// no boot starts before the end of the one before it, or ends after `now_ms`.
void estimate_unknown_leads(std::span<BootDates> boots, int64_t now_ms);

}  // namespace stormmesh
