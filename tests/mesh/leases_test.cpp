// P4 in named situations, and how soon flow moves.
#include <gtest/gtest.h>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr uint32_t kShareMlps = 300'000;
constexpr uint32_t kOfferMlps = 2 * kShareMlps;
constexpr int64_t kMinuteMs = 60'000;

// The parameter is the number of relays on each branch. The borrower starts with the whole offer.
class LoanP4 : public testing::TestWithParam<size_t> {
 protected:
  void SetUp() override {
    owner().publication = {.urgency = Urgency::kStorm, .offer_mlps = kOfferMlps};
    borrower().demand_mlps = kOfferMlps;
    network_.run_for(4 * kMinuteMs);
    ASSERT_EQ(borrower().flow_mlps, kOfferMlps);
    ASSERT_EQ(lender().traced_allocation_mlps, 0);
  }
  void TearDown() override { EXPECT_EQ(network_.get_violation(), ""); }

  TestNetwork::Site& owner() { return network_.get_site(0); }
  TestNetwork::Site& borrower() { return network_.get_site(tree_.get_size() - 2); }
  TestNetwork::Site& lender() { return network_.get_site(tree_.get_size() - 1); }

  // Runs for `duration_ms` and returns the highest sum of the two flows.
  double measure_peak_flow_mlps(int64_t duration_ms) {
    double peak_mlps = 0;
    for (int64_t elapsed_ms = 0; elapsed_ms < duration_ms; elapsed_ms += 500) {
      network_.run_for(500);
      peak_mlps = std::max(peak_mlps, borrower().flow_mlps + lender().flow_mlps);
    }
    return peak_mlps;
  }

  TestTree tree_{make_two_branches(GetParam(), kShareMlps)};
  TestNetwork network_{tree_, 1};
};

TEST_P(LoanP4, LoanIsRenewedWithoutAGap) {
  for (int sample = 0; sample < 720; ++sample) {
    network_.run_for(5'000);
    ASSERT_EQ(borrower().view.allocation_mlps, kOfferMlps) << "at " << network_.get_time_ms();
  }
}

TEST_P(LoanP4, LenderGetsItsShareBackOnlyAsTheBorrowersGateCloses) {
  lender().demand_mlps = kOfferMlps;
  EXPECT_LE(measure_peak_flow_mlps(3 * kMinuteMs), kOfferMlps * 1.04);
  EXPECT_NEAR(lender().flow_mlps, kShareMlps, kShareMlps / 16.0);
  EXPECT_NEAR(borrower().flow_mlps, kShareMlps, kShareMlps / 16.0);
}

TEST_P(LoanP4, SilentLenderGetsItsShareBackAfterTheLoanHasEnded) {
  lender().demand_mlps = kOfferMlps;
  lender().is_deaf = lender().is_mute = true;
  network_.run_for(65'000);
  EXPECT_FALSE(lender().view.has_downstream_state);
  EXPECT_LE(measure_peak_flow_mlps(4 * kMinuteMs), kOfferMlps);
  EXPECT_EQ(lender().flow_mlps, 0);
  EXPECT_LE(measure_peak_flow_mlps(2 * kMinuteMs), kOfferMlps);
  EXPECT_EQ(lender().flow_mlps, kShareMlps);
}

// Its gate goes to the hardware when its waiver ends, whatever its share.
TEST_P(LoanP4, TheUncontrolledFlowOfASilentBranchIsNotLent) {
  owner().publication.offer_mlps = 4 * kShareMlps;
  lender().demand_mlps = kShareMlps;
  network_.run_for(4 * kMinuteMs);
  ASSERT_EQ(borrower().flow_mlps, 2 * kShareMlps);
  borrower().is_deaf = borrower().is_mute = true;
  network_.run_for(2 * kMinuteMs);
  lender().demand_mlps = 3 * kShareMlps;
  for (int minute = 0; minute < 40; ++minute) {
    network_.run_for(kMinuteMs);
    ASSERT_LE(lender().flow_mlps, 2.01 * kShareMlps) << "minute " << minute;
  }
  EXPECT_GE(lender().flow_mlps, 1.9 * kShareMlps);
}

TEST_P(LoanP4, ALoanOutlastsAFewLostReports) {
  owner().publication.offer_mlps = 20 * kShareMlps;
  borrower().demand_mlps = 5 * kShareMlps;
  network_.run_for(6 * kMinuteMs);
  borrower().is_mute = true;
  for (int second = 0; second < 80; ++second) {
    network_.run_for(1000);
    ASSERT_GE(borrower().flow_mlps, 4.9 * kShareMlps) << "second " << second;
  }
  network_.run_for(3 * kMinuteMs);
  EXPECT_LE(borrower().flow_mlps, 2.01 * kShareMlps);
}

TEST_P(LoanP4, ALoanEndsIfItsHolderNeverAcknowledgesACut) {
  owner().publication.offer_mlps = borrower().demand_mlps = 10 * kShareMlps;
  network_.run_for(6 * kMinuteMs);
  ASSERT_EQ(owner().traced_offer_mlps, 10 * kShareMlps);
  borrower().min_ceiling_mlps = 10 * kShareMlps;
  owner().publication.offer_mlps = 3 * kShareMlps;
  network_.run_for(8 * kMinuteMs);
  EXPECT_LE(owner().traced_offer_mlps, 3 * kShareMlps);
}

TEST_P(LoanP4, BorrowerFallsBackToItsShareWhenTheOwnerDies) {
  network_.kill(0);
  network_.run_for(kMinuteMs);
  EXPECT_EQ(borrower().view.allocation_mlps, kShareMlps);
  EXPECT_FALSE(borrower().view.has_downstream_state);
}

TEST_P(LoanP4, RebootedLenderHoldsNothingUntilItIsGrantedFlow) {
  lender().demand_mlps = kOfferMlps;
  network_.boot(tree_.get_size() - 1);
  network_.run_for(5'000);
  EXPECT_EQ(lender().view.allocation_mlps, 0);
  EXPECT_LE(measure_peak_flow_mlps(3 * kMinuteMs), kOfferMlps * 1.04);
  EXPECT_NEAR(lender().flow_mlps, kShareMlps, kShareMlps / 16.0);
}

TEST_P(LoanP4, RebootedOwnerLendsAgainOnlyAfterItsOldLoansHaveEnded) {
  network_.boot(0);
  network_.run_for(kMinuteMs);
  for (int sample = 0; sample < 26; ++sample) {
    ASSERT_EQ(borrower().view.allocation_mlps, kShareMlps);
    network_.run_for(5'000);
  }
  network_.run_for(3 * kMinuteMs);
  EXPECT_EQ(borrower().flow_mlps, kOfferMlps);
}

TEST_P(LoanP4, LoanReturnsAfterEverySiteHasRebooted) {
  for (size_t site = 0; site < tree_.get_size(); ++site) {
    network_.boot(site);
  }
  network_.run_for(10 * kMinuteMs);
  EXPECT_EQ(borrower().flow_mlps, kOfferMlps);
}

TEST_P(LoanP4, LowerOfferReachesTheGates) {
  owner().publication.offer_mlps = kShareMlps / 3;
  network_.run_for(2 * kMinuteMs);
  EXPECT_EQ(borrower().flow_mlps, kShareMlps / 3);
}

INSTANTIATE_TEST_SUITE_P(Relays, LoanP4, testing::Values(0, 1, 3));

TEST(LeasesP4, LocalSitesSendNothingAndHoldTheirSharesAfterAReboot) {
  std::vector<TestSite> sites = make_two_branches(1, kShareMlps);
  for (TestSite& site : sites) {
    site.mode = SiteMode::kLocal;
  }
  const TestTree tree(sites);
  TestNetwork network(tree, 1);
  network.get_site(3).publication.urgency = Urgency::kStorm;
  network.get_site(3).demand_mlps = kOfferMlps;
  network.boot(3);
  network.run_for(kMinuteMs);
  EXPECT_EQ(network.get_site(3).flow_mlps, kShareMlps);
  for (size_t site = 0; site < tree.get_size(); ++site) {
    EXPECT_EQ(network.get_site(site).frame_count, 0);
  }
}

TEST(LeasesP4, ShareOfAShadowSiteIsNeverLent) {
  std::vector<TestSite> sites = make_two_branches(0, kShareMlps);
  sites[2].mode = SiteMode::kShadow;
  const TestTree tree(sites);
  TestNetwork network(tree, 1);
  network.get_site(0).publication.offer_mlps = kOfferMlps;
  network.get_site(1).demand_mlps = kOfferMlps;
  network.run_for(10 * kMinuteMs);
  EXPECT_EQ(network.get_site(1).flow_mlps, kShareMlps);
  EXPECT_TRUE(network.get_site(2).view.has_downstream_state);
}

TEST(LeasesP4, GrantsReachMoreBranchesThanOneFrameHolds) {
  std::vector<TestSite> sites(kMaxNeighbours, {.parent = 0, .share_mlps = 10'000});
  sites[0] = {};
  const TestTree tree(sites);
  TestNetwork network(tree, 1);
  network.get_site(0).publication.offer_mlps = 20'000 * (kMaxNeighbours - 1);
  for (size_t site = 1; site < tree.get_size(); ++site) {
    network.get_site(site).demand_mlps = 20'000;
  }
  network.run_for(2 * kMinuteMs);
  for (size_t site = 1; site < tree.get_size(); ++site) {
    EXPECT_EQ(network.get_site(site).flow_mlps, 20'000) << "site " << site;
  }
  EXPECT_EQ(network.get_violation(), "");
}

}  // namespace
}  // namespace stormmesh
