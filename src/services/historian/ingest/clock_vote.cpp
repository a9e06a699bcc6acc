#include "services/historian/ingest/clock_vote.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

bool are_leads_equal(int64_t lead_ms, int64_t other_lead_ms) {
  return lead_ms > other_lead_ms - kMinClockStepMs && lead_ms < other_lead_ms + kMinClockStepMs;
}

}  // namespace

std::vector<ClockStep> read_last_leads(Database& database, size_t site_count) {
  std::vector<ClockStep> leads(site_count);
  for (Statement query(
           database,
           "SELECT sites.site_id, epoch, step_ms FROM sites CROSS JOIN clock_steps AS steps WHERE "
           "steps.site_id = sites.site_id AND epoch = "
           "(SELECT max(epoch) FROM clock_steps WHERE site_id = sites.site_id)");
       query.step();) {
    if (const auto site = query.get<size_t>(0); site < site_count) {
      leads[site] = {static_cast<SiteIndex>(site), query.get<uint32_t>(1), kHistorianClock, query.get(2)};
    }
  }
  return leads;
}

bool is_lead_explained(int64_t lead_ms, int64_t measured_lead_ms) {
  return are_leads_equal(0, lead_ms) || are_leads_equal(measured_lead_ms, lead_ms);
}

ClockVote::ClockVote(Database& database, const Catalogue& catalogue)
    : quorum_(std::ranges::count(catalogue, false, &CatalogueSite::is_retired) / 2 + 1) {
  for (const ClockStep& lead : read_last_leads(database, catalogue.size())) {
    voters_.push_back({.measured_lead_ms = lead.step_ms, .epoch = lead.epoch});
  }
}

void ClockVote::set_peer_leads(PeerClocks clocks) {
  is_answer_due_ = clocks.is_answer_due;
  peer_leads_ms_ = std::move(clocks.leads_ms);
  std::erase_if(peer_leads_ms_, [](int64_t lead_ms) { return are_leads_equal(0, lead_ms); });
  count_votes();
}

void ClockVote::set_site_lead(SiteIndex site, uint32_t epoch, int64_t lead_ms) {
  Voter& voter = voters_[site];
  // A change across the site's boot counts as that of the site's clock.
  if (epoch > voter.epoch && voter.epoch != 0 &&
      is_lead_explained(voter.lead_ms.value_or(0), voter.measured_lead_ms)) {
    voter.measured_lead_ms = lead_ms;
  }
  voter.lead_ms = lead_ms;
  voter.epoch = epoch;
  count_votes();
}

void ClockVote::count_votes() {
  is_outvoted_ = std::ranges::any_of(peer_leads_ms_, [&](int64_t peer_lead_ms) {
    size_t vote_count = 0;
    size_t opposing_count = 0;
    for (const Voter& voter : voters_) {
      if (voter.lead_ms) {
        ++vote_count;
        opposing_count += are_leads_equal(*voter.lead_ms, peer_lead_ms) &&
                                  !is_lead_explained(*voter.lead_ms, voter.measured_lead_ms)
                              ? 1
                              : 0;
      }
    }
    return vote_count < quorum_ || 2 * opposing_count > vote_count;
  });
}

}  // namespace stormmesh
