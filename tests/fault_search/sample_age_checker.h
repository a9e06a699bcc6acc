// P1: nothing rests on a site whose PLC has given no valid level for too long. The times come from the
// scenario's faults, and not from the ages or tags that the controllers send.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh::test {

class SampleAgeChecker {
 public:
  // Both arguments outlive the checker.
  SampleAgeChecker(const City& city, std::span<const SiteConfig> configs);

  // Call after each step.
  void record_period(const Simulation& simulation);
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  // From `start_ms` until `end_ms`, the last valid sample of `source` is too old for `site`, which must
  // therefore use no data from `neighbour`.
  struct ExpiredSpan {
    SiteIndex site = 0;
    SiteIndex neighbour = 0;
    SiteIndex source = 0;
    int64_t start_ms = 0;
    int64_t end_ms = 0;
  };

  void add_upstream_spans(SiteIndex site, ExpiredSpan span);

  const City& city_;
  std::span<const SiteConfig> configs_;
  std::vector<ExpiredSpan> spans_;
  std::vector<std::string> violations_;
};

}  // namespace stormmesh::test
