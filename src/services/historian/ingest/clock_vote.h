// A historian corrects the sites' dates by its own clock, and its peers copy the results. So it must not do
// that while more sites agree with a peer's clock than with its own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <utility>
#include <vector>

#include "services/historian/store/clock_step_table.h"

namespace stormmesh {

// Each lead is that of another clock over this historian's.
class ClockVote {
 public:
  void set_peer_leads(std::vector<int64_t> leads_ms) {
    peer_leads_ms_ = std::move(leads_ms);
    std::erase_if(peer_leads_ms_, [](int64_t lead_ms) { return std::abs(lead_ms) < kMinClockStepMs; });
    count_votes();
  }

  void set_site_lead(SiteIndex site, int64_t lead_ms) {
    site_leads_ms_[site] = lead_ms;
    count_votes();
  }

  bool is_outvoted() const { return is_outvoted_; }

 private:
  void count_votes() {
    const auto count_agreeing_sites = [this](int64_t lead_ms) {
      return std::ranges::count_if(site_leads_ms_, [&](const auto& entry) {
        return std::abs(entry.second - lead_ms) < kMinClockStepMs;
      });
    };
    is_outvoted_ = std::ranges::any_of(peer_leads_ms_, [&](int64_t lead_ms) {
      return count_agreeing_sites(lead_ms) > count_agreeing_sites(0);
    });
  }

  std::vector<int64_t> peer_leads_ms_;  // Only those of clocks that differ.
  std::map<SiteIndex, int64_t> site_leads_ms_;
  bool is_outvoted_ = false;
};

}  // namespace stormmesh
