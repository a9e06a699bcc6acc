// P3: measures by how much a site's clock was set between two boots, against the historian's clock.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// The offsets are right to a few seconds, and a controller follows no smaller step of its wall clock.
inline constexpr int64_t kMinClockStepMs = 30'000;

struct ClockStep {
  SiteIndex site = 0;
  uint32_t epoch = 0;
  uint32_t previous_epoch = 0;  // The last one from which a status arrived.
  int64_t step_ms = 0;          // Positive if the clock was set forward.
};

std::vector<ClockStep> read_clock_steps(Database& database);

class ClockStepTable {
 public:
  explicit ClockStepTable(size_t site_count) : sites_(site_count) {}

  // For the site's newest status. `lead_ms` is its date less its time on the historian's clock.
  void add_lead(int64_t now_ms, SiteIndex site, uint32_t epoch, int64_t lead_ms);
  // Call in a transaction.
  void write_changed_steps(Database& database);

 private:
  struct SiteClock {
    uint32_t epoch = 0;
    int64_t lead_ms = 0;
    uint32_t previous_epoch = 0;
    int64_t previous_lead_ms = 0;
    int64_t start_ms = 0;  // Of the first status of `epoch`.
    int64_t step_ms = 0;
  };

  std::vector<SiteClock> sites_;
  std::map<std::pair<SiteIndex, uint32_t>, ClockStep> changed_steps_;
};

}  // namespace stormmesh
