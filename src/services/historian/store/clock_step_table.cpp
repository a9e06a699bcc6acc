#include "services/historian/store/clock_step_table.h"

#include <cstdlib>
#include <utility>

#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {
namespace {

// Later statuses of a boot refine its offset for this long. After that, a change is drift.
constexpr int64_t kMeasurementMs = 3'600'000;

}  // namespace

std::vector<ClockStep> read_clock_steps(Database& database) {
  verify_table(database, "clock_steps");
  std::vector<ClockStep> steps;
  for (Statement query(database, "SELECT site_id, epoch, previous_epoch, step_ms FROM clock_steps");
       query.step();) {
    steps.push_back({query.get<SiteIndex>(0), query.get<uint32_t>(1), query.get<uint32_t>(2), query.get(3)});
  }
  return steps;
}

void ClockStepTable::add_lead(int64_t now_ms, SiteIndex site, uint32_t epoch, int64_t lead_ms) {
  SiteClock& clock = sites_[site];
  if (epoch > clock.epoch) {
    clock = {
        .epoch = epoch, .previous_epoch = clock.epoch, .previous_lead_ms = clock.lead_ms, .start_ms = now_ms};
  } else if (epoch < clock.epoch) {
    return;
  }
  clock.lead_ms = lead_ms;
  const int64_t difference_ms = lead_ms - clock.previous_lead_ms;
  const int64_t step_ms = std::abs(difference_ms) >= kMinClockStepMs ? difference_ms : 0;
  if (clock.previous_epoch != 0 && now_ms - clock.start_ms <= kMeasurementMs &&
      std::exchange(clock.step_ms, step_ms) != step_ms) {
    changed_steps_[{site, epoch}] = {site, epoch, clock.previous_epoch, step_ms};
  }
}

void ClockStepTable::write_changed_steps(Database& database) {
  for (const auto& [key, step] : std::exchange(changed_steps_, {})) {
    Statement(database, "DELETE FROM clock_steps WHERE site_id = ? AND epoch = ?").run(step.site, step.epoch);
    Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)")
        .run_with_checksum(step.site, step.epoch, step.previous_epoch, step.step_ms);
  }
}

}  // namespace stormmesh
