// P1 and P4 on chains that are too long for one grant's lifetime.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr uint32_t kShareMlps = 300'000;
constexpr uint32_t kOfferMlps = 2 * kShareMlps;
constexpr int64_t kMinuteMs = 60'000;
constexpr int64_t kSampleMs = kSamplePeriod.count();
// The longest hop delay, and the longest time by which a site spaces two waves in a storm.
constexpr int64_t kMaxHopMs = 5'000 + 3'500;

// The parameters are the number of relays on each of two branches, and their role.
class ReissueP4 : public testing::TestWithParam<std::tuple<int, SiteRole>> {
 protected:
  ReissueP4() {
    for (size_t site = 0; site < tree_.get_size(); ++site) {
      network_.get_site(site).publication.offer_mlps = kOfferMlps;
    }
    network_.get_site(0).publication.urgency = Urgency::kStorm;
    borrower_.demand_mlps = kOfferMlps;
  }
  void TearDown() override { EXPECT_EQ(network_.get_violation(), ""); }

  // Returns false after `timeout_ms`.
  bool run_until(int64_t timeout_ms, const auto& is_done) {
    for (int64_t elapsed_ms = 0; elapsed_ms < timeout_ms && !is_done(); elapsed_ms += kSampleMs) {
      network_.run_for(kSampleMs);
      EXPECT_LE(borrower_.flow_mlps + lender_.flow_mlps, kOfferMlps * 1.04);
    }
    return is_done();
  }

  // A cut goes up to the lender, its waiver comes down, and the loan goes up to the borrower.
  bool run_until_loan(int64_t delay_ms = 0) {
    return run_until(delay_ms + 4 * kMinuteMs + hop_count_ * 30'000,
                     [&] { return borrower_.flow_mlps == kOfferMlps; });
  }

  bool run_until_share(int64_t timeout_ms) {
    return run_until(timeout_ms, [&] { return borrower_.view.allocation_mlps <= kShareMlps; });
  }

  int64_t hop_count_ = std::get<0>(GetParam()) + 1;
  TestTree tree_{make_two_branches(hop_count_ - 1, kShareMlps, std::get<1>(GetParam()))};
  LeasePeriods periods_ = LeasePeriods::make_for_holder(tree_.get_config(1).mesh, true);
  TestNetwork network_{tree_, 1};
  TestNetwork::Site& borrower_ = network_.get_site(tree_.get_size() - 2);
  TestNetwork::Site& lender_ = network_.get_site(tree_.get_size() - 1);
};

TEST_P(ReissueP4, LoanIsRenewedWithoutAGapUnderTheDefaultLoss) {
  network_.get_channel().loss = std::midpoint(RadioSettings{}.loss[0], RadioSettings{}.loss[1]);
  ASSERT_TRUE(run_until_loan());
  RecordProperty("first_loan_s", std::to_string(network_.get_time_ms() / 1000));
  int gap_sample_count = 0;
  for (int sample = 0; sample < 3 * 720; ++sample) {
    network_.run_for(kSampleMs);
    gap_sample_count += borrower_.view.allocation_mlps != kOfferMlps ? 1 : 0;
  }
  EXPECT_EQ(gap_sample_count, 0);
}

TEST_P(ReissueP4, LenderGetsItsShareBack) {
  ASSERT_TRUE(run_until_loan());
  lender_.demand_mlps = kOfferMlps;
  EXPECT_TRUE(run_until(3 * kMinuteMs + hop_count_ * 40'000,
                        [&] { return lender_.flow_mlps >= kShareMlps * 15.0 / 16; }));
}

TEST_P(ReissueP4, StopIsPassedUpstreamAtOnceWhenTheOwnerDies) {
  ASSERT_TRUE(run_until_loan());
  network_.kill(0);
  EXPECT_TRUE(run_until_share(kMinuteMs + hop_count_ * kMaxHopMs));
}

TEST_P(ReissueP4, RebootedOwnerStopsTheLoanAtOnceAndLendsAgainAfterItsReservation) {
  ASSERT_TRUE(run_until_loan());
  network_.boot(0);
  const int64_t reservation_end_ms = network_.get_time_ms() + periods_.loan.count();
  ASSERT_TRUE(run_until_share(2 * kSampleMs + hop_count_ * kMaxHopMs));
  EXPECT_FALSE(run_until(reservation_end_ms - network_.get_time_ms(),
                         [&] { return borrower_.view.allocation_mlps > kShareMlps; }));
  EXPECT_TRUE(run_until_loan());
}

TEST_P(ReissueP4, LoanReturnsAfterARelayOfEitherBranchHasRebooted) {
  ASSERT_TRUE(run_until_loan());
  for (const int64_t site : {hop_count_, hop_count_ + 1}) {
    network_.boot(site);
    network_.run_for(periods_.waiver.count());
    EXPECT_TRUE(run_until_loan()) << "site " << site;
  }
}

TEST_P(ReissueP4, SilentLenderGetsItsShareBackOnlyAfterTheLoanHasEnded) {
  ASSERT_TRUE(run_until_loan());
  lender_.demand_mlps = kOfferMlps;
  lender_.is_deaf = lender_.is_mute = true;
  EXPECT_TRUE(
      run_until(periods_.waiver.count() + kMinuteMs, [&] { return lender_.flow_mlps == kShareMlps; }));
  EXPECT_EQ(borrower_.flow_mlps, kShareMlps);
}

TEST_P(ReissueP4, GrantWithAShorterReservationIsRefusedAndALongerOneIsTaken) {
  uint16_t& reissue_count = tree_.get_config(0).mesh.upstream_reissue_count;
  network_.get_site(0).publication.offer_mlps = 3 * kShareMlps;  // The loan needs no waiver.
  reissue_count -= 1;
  network_.boot(0);
  EXPECT_FALSE(run_until_loan(periods_.loan.count()));
  EXPECT_EQ(borrower_.flow_mlps, kShareMlps);
  EXPECT_TRUE(borrower_.view.has_downstream_state);
  reissue_count += 2;
  network_.boot(0);
  EXPECT_TRUE(run_until_loan(periods_.loan.count()));
}

INSTANTIATE_TEST_SUITE_P(Chains, ReissueP4,
                         testing::Combine(testing::Values(10, 30, 90),
                                          testing::Values(SiteRole::kRelay, SiteRole::kOverflow)),
                         [](const auto& test) {
                           return std::to_string(std::get<0>(test.param)) +
                                  (std::get<1>(test.param) == SiteRole::kRelay ? "Relays" : "Overflows");
                         });

}  // namespace
}  // namespace stormmesh
