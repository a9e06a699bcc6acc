// A historian corrects the sites' dates by its own clock, and its peers copy the results. So while a peer's
// clock differs, the sites decide whether it may.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "services/historian/store/catalogue.h"
#include "services/historian/store/clock_step_table.h"

namespace stormmesh {

// By site: the lead of its last measured boot. The epoch and the lead are 0 if there is none.
std::vector<ClockStep> read_last_leads(Database& database, size_t site_count);

// Whether a site's `lead_ms` shows no error of the historian's clock.
bool is_lead_explained(int64_t lead_ms, int64_t measured_lead_ms);

struct PeerClocks {
  std::vector<int64_t> leads_ms;
  bool is_answer_due = false;  // The boot is so recent that a running peer may not have answered.
};

// Each lead is that of another clock over this historian's.
class ClockVote {
 public:
  ClockVote(Database& database, const Catalogue& catalogue);

  void set_peer_leads(PeerClocks clocks);
  void set_site_lead(SiteIndex site, uint32_t epoch, int64_t lead_ms);

  // Whether a peer's clock differs, and most votes are only for that one, or most sites have yet to vote.
  bool is_outvoted() const { return is_outvoted_; }
  bool is_answer_due() const { return is_answer_due_; }

 private:
  struct Voter {
    int64_t measured_lead_ms = 0;  // The error of its own clock.
    std::optional<int64_t> lead_ms;
    uint32_t epoch = 0;
  };

  void count_votes();

  std::vector<Voter> voters_;  // By site.
  size_t quorum_;
  std::vector<int64_t> peer_leads_ms_;  // Only those of clocks that differ.
  bool is_outvoted_ = false;
  bool is_answer_due_ = false;
};

}  // namespace stormmesh
