#include "fault_search/sample_age_checker.h"

#include <fmt/format.h>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kMaxDataAgeMs = 60'000;

bool removes_all_levels(const Fault& fault) {
  return fault.kind == FaultKind::kPlcOutage ||
         (fault.kind == FaultKind::kPlcInvalidLevel && fault.value == 1);
}

}  // namespace

SampleAgeChecker::SampleAgeChecker(const City& city, std::span<const SiteConfig> configs)
    : city_(city), configs_(configs) {
  for (const Fault& fault : city.scenario.faults) {
    if (!removes_all_levels(fault)) {
      continue;
    }
    const int64_t start_ms = convert_to_ms(fault.start_s);
    const int64_t end_ms = convert_to_ms(fault.start_s + fault.duration_s);
    for (const SiteIndex site : fault.sites) {
      add_upstream_spans(site, {.source = site, .start_ms = start_ms + kMaxDataAgeMs, .end_ms = end_ms});
      if (const SiteConfig& config = configs[site]; config.mesh.takes_leases) {
        spans_.push_back(
            {config.neighbours[config.parent_index].site, site, site, start_ms + kMaxDataAgeMs, end_ms});
      }
    }
  }
}

// An owner backs its branches' state with its own sample, and a relay that re-issues starts a new age.
void SampleAgeChecker::add_upstream_spans(SiteIndex site, ExpiredSpan span) {
  for (const NeighbourConfig& neighbour : configs_[site].neighbours) {
    if (neighbour.takes_leases) {
      const SiteConfig& branch = configs_[neighbour.site];
      spans_.push_back({branch.site, site, span.source, span.start_ms, span.end_ms});
      if (!branch.is_owner) {
        const int64_t delay_ms = branch.mesh.reissues_grants ? kMaxDataAgeMs : 0;
        add_upstream_spans(
            branch.site,
            {.source = span.source, .start_ms = span.start_ms + delay_ms, .end_ms = span.end_ms});
      }
    }
  }
}

void SampleAgeChecker::record_period(const Simulation& simulation) {
  const int64_t time_ms = simulation.get_plant().get_time_ms();
  for (ExpiredSpan& span : spans_) {
    if (time_ms >= span.start_ms && time_ms < span.end_ms &&
        simulation.has_neighbour_data(span.site, span.neighbour)) {
      violations_.push_back(fmt::format("{} used data from {} at {} s without a valid sample of {}",
                                        city_.sites[span.site].name, city_.sites[span.neighbour].name,
                                        time_ms / 1000, city_.sites[span.source].name));
      span.end_ms = time_ms;
    }
  }
}

}  // namespace stormmesh::test
