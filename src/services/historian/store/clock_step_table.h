// P3: measures the offset of each boot's clock from the historian's, once, so that every reader gives a
// record the same date.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// The offsets are right to a few seconds, and a controller follows no smaller step of its wall clock.
inline constexpr int64_t kMinClockStepMs = 30'000;
// In place of an epoch, which starts at 1.
inline constexpr uint32_t kHistorianClock = 0;

// By how much the clock of `epoch` is ahead of that of `previous_epoch`.
struct ClockStep {
  SiteIndex site = 0;
  uint32_t epoch = 0;
  uint32_t previous_epoch = kHistorianClock;  // Only schema 7 wrote another value.
  int64_t step_ms = 0;
};

// By site and epoch.
std::vector<ClockStep> read_clock_steps(Database& database);
// Empty unless the historian has measured that boot.
std::optional<int64_t> read_clock_lead_ms(Database& database, SiteIndex site, uint32_t epoch);
// For a step of the historian's own clock by `step_ms`. Clears the lead of each site's last measured boot
// that would now agree with that clock, whether or not the boot still runs. Call outside a transaction.
void clear_leads_of_historian_step(Database& database, int64_t step_ms);

class ClockStepTable {
 public:
  explicit ClockStepTable(size_t site_count) : sites_(site_count) {}

  // For the site's newest status. `lead_ms` is its date less its time on the historian's clock, and
  // `stamp_lead_ms` its date less its stamp.
  void add_lead(int64_t now_ms, SiteIndex site, uint32_t epoch, int64_t lead_ms, int64_t stamp_lead_ms);
  // Call in a transaction.
  void write_changed_steps(Database& database);

 private:
  struct BootClock {
    uint32_t epoch = 0;
    int64_t start_ms = 0;  // Of the first status of `epoch`.
    int64_t lead_ms = 0;
    int64_t max_lead_ms = 0;   // The least upper bound that a stamp has given.
    bool is_settled = false;   // Later statuses no longer refine `lead_ms`.
    bool has_agreed = false;   // A status has shown that the two clocks agree.
    bool has_own_row = false;  // This object has inserted the row, and so may refine it.
  };

  std::vector<BootClock> sites_;
  std::map<std::pair<SiteIndex, uint32_t>, BootClock> changed_clocks_;
  std::map<SiteIndex, uint32_t> first_own_epochs_;  // Of the rows that this object has inserted.
};

}  // namespace stormmesh
