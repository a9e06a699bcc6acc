// Whether the system had time to recover between faults, and whether it did after the last.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/city/scenario.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh::test {

// The sites of which the faults destroy every copy of a record, with no time for a repair between them: the
// historian's store, the site's own disk and the replicas on both of its gateways.
std::set<SiteIndex> list_sites_without_copies(const City& city);
// The same for the store and the site's own disk, which are all that a provisional record can rely on.
bool loses_store_and_ring(const Scenario& scenario, SiteIndex site);

// A healthy radio loses 15 to 30% of frames, so a recovered site still falls back now and then. A site
// has not recovered if it was down or without downstream state for over a tenth of the last 15 minutes, or
// for over a minute up to the end. The log cannot tell, since an order or a suspect sensor hides that mode.
class RecoveryChecker {
 public:
  explicit RecoveryChecker(int64_t end_ms) : end_ms_(end_ms) {}

  // Call after each step.
  void record_period(const Simulation& simulation);
  std::vector<std::string> list_unrecovered_sites() const;

 private:
  struct FallbackHistory {
    int64_t total_ms = 0;
    // The first and last sample of the last fallback.
    int64_t last_start_ms = 0;
    int64_t last_ms = 0;
  };

  int64_t end_ms_;
  std::map<std::string, FallbackHistory> histories_;  // By site.
};

}  // namespace stormmesh::test
