#include "services/historian/store/clock_step_table.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {
namespace {

// Later statuses of a boot refine its offset for this long. After that, a change is drift.
constexpr int64_t kMeasurementMs = 3'600'000;
// Of a status from 12 hops away. A stamp has no tag, so a relay cannot raise a lead by more.
constexpr int64_t kMaxTransitMs = 120'000;

void write_lead(Database& database, SiteIndex site, uint32_t epoch, int64_t lead_ms) {
  Statement(database, "DELETE FROM clock_steps WHERE site_id = ? AND epoch = ?").run(site, epoch);
  Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)")
      .run_with_checksum(site, epoch, kHistorianClock, lead_ms);
}

// The clock of a boot is never set, so if it now agrees with the historian's, the latter was wrong when it
// measured a lead. That also holds for the run of earlier boots with the same lead.
void clear_false_leads(Database& database, SiteIndex site, uint32_t epoch, int64_t lead_ms) {
  std::vector<uint32_t> epochs;
  Statement query(database,
                  "SELECT epoch, previous_epoch, step_ms FROM clock_steps WHERE site_id = ? AND epoch <= ? "
                  "ORDER BY epoch DESC");
  bool is_same_lead = true;
  for (query.bind(site, epoch); query.step();) {
    is_same_lead &= query.get(1) == kHistorianClock && std::abs(query.get(2) - lead_ms) < kMinClockStepMs;
    if (is_same_lead) {
      epochs.push_back(query.get<uint32_t>(0));
    }
  }
  for (const uint32_t false_epoch : epochs) {
    write_lead(database, site, false_epoch, 0);
  }
}

std::optional<int64_t> read_step_ms(Database& database, SiteIndex site, uint32_t epoch) {
  std::optional<int64_t> step_ms;
  Statement query(database, "SELECT step_ms FROM clock_steps WHERE site_id = ? AND epoch = ?");
  for (query.bind(site, epoch); query.step();) {
    step_ms = query.get(0);
  }
  return step_ms;
}

// For each site's last boot before `get_end_epoch(site)` whose lead is the historian's `step_ms`.
void clear_leads_equal_to_step(Database& database, int64_t step_ms, const auto& get_end_epoch) {
  std::map<SiteIndex, ClockStep> last_steps;
  for (Statement query(database, "SELECT site_id, epoch, step_ms FROM clock_steps ORDER BY 1, 2");
       query.step();) {
    if (const ClockStep step{query.get<SiteIndex>(0), query.get<uint32_t>(1), kHistorianClock, query.get(2)};
        step.epoch < get_end_epoch(step.site)) {
      last_steps[step.site] = step;
    }
  }
  for (const auto& [site, step] : last_steps) {
    if (std::abs(step.step_ms - step_ms) < kMinClockStepMs) {
      clear_false_leads(database, site, step.epoch, step.step_ms);
    }
  }
}

}  // namespace

std::vector<ClockStep> read_clock_steps(Database& database) {
  verify_table(database, "clock_steps");
  std::vector<ClockStep> steps;
  for (Statement query(database,
                       "SELECT site_id, epoch, previous_epoch, step_ms FROM clock_steps ORDER BY 1, 2");
       query.step();) {
    steps.push_back({query.get<SiteIndex>(0), query.get<uint32_t>(1), query.get<uint32_t>(2), query.get(3)});
  }
  return steps;
}

std::optional<int64_t> read_clock_lead_ms(Database& database, SiteIndex site, uint32_t epoch) {
  std::optional<int64_t> lead_ms;
  Statement query(database,
                  "SELECT step_ms FROM clock_steps WHERE site_id = ? AND epoch = ? AND previous_epoch = ?");
  for (query.bind(site, epoch, kHistorianClock); query.step();) {
    lead_ms = query.get(0);
  }
  return lead_ms;
}

void clear_leads_of_historian_step(Database& database, int64_t step_ms) {
  if (std::abs(step_ms) < kMinClockStepMs) {
    return;
  }
  Transaction transaction(database);
  clear_leads_equal_to_step(database, step_ms, [](SiteIndex /*site*/) { return UINT32_MAX; });
  transaction.commit();
}

void ClockStepTable::add_lead(int64_t now_ms, SiteIndex site, uint32_t epoch, int64_t lead_ms,
                              int64_t stamp_lead_ms) {
  BootClock& clock = sites_[site];
  if (epoch < clock.epoch) {
    return;
  }
  const bool is_new_boot = epoch > clock.epoch;
  if (is_new_boot) {
    clock = {.epoch = epoch, .start_ms = now_ms, .max_lead_ms = stamp_lead_ms};
  }
  clock.max_lead_ms = std::min(clock.max_lead_ms, stamp_lead_ms);
  // A lead is too low by the status's time in transit, and a pause between the historian's reading of its
  // clock and of a status looks like one. A stamp has neither error, but gives only an upper bound.
  if (lead_ms >= kMinClockStepMs) {
    lead_ms =
        std::min(clock.max_lead_ms - clock.max_lead_ms % kSamplePeriod.count(), lead_ms + kMaxTransitMs);
  }
  lead_ms = std::abs(lead_ms) >= kMinClockStepMs ? lead_ms : 0;
  const bool is_agreeing = lead_ms == 0 && std::abs(stamp_lead_ms) < kMinClockStepMs;
  clock.is_settled = now_ms - clock.start_ms > kMeasurementMs;
  if (!is_new_boot &&
      (clock.has_agreed || (!is_agreeing && (lead_ms == clock.lead_ms || clock.is_settled)))) {
    return;
  }
  clock.lead_ms = lead_ms;
  clock.has_agreed = is_agreeing;
  changed_clocks_[{site, epoch}] = clock;
}

void ClockStepTable::write_changed_steps(Database& database) {
  for (const auto& [key, clock] : std::exchange(changed_clocks_, {})) {
    const auto [site, epoch] = key;
    const std::optional<int64_t> stored_ms = read_step_ms(database, site, epoch);
    if (!stored_ms || clock.has_own_row) {
      write_lead(database, site, epoch, clock.lead_ms);
      sites_[site].has_own_row |= sites_[site].epoch == epoch;
      first_own_epochs_.try_emplace(site, epoch);
    } else if (clock.has_agreed && *stored_ms != 0) {
      clear_false_leads(database, site, epoch, *stored_ms);
      // Drift changes no lead by this much across a restart. So the historian's clock has been set by it,
      // which also holds for the boots that have ended.
      if (!clock.is_settled && std::abs(*stored_ms) >= 2 * kMinClockStepMs) {
        clear_leads_equal_to_step(database, *stored_ms, [&](SiteIndex other_site) {
          const auto entry = first_own_epochs_.find(other_site);
          return entry != first_own_epochs_.end() ? entry->second : UINT32_MAX;
        });
      }
    }
  }
}

}  // namespace stormmesh
