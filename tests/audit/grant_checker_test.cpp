// P4: each part can fail.

#include <gmock/gmock.h>

#include "audit/test_evidence.h"

namespace stormmesh::audit {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

enum : SiteIndex { kOwner, kRelay, kGate, kPump };

class GrantCheckerTest : public testing::Test {
 protected:
  PromiseReport check() const {
    const test::TestEvidence evidence(offers, allocations, releases, missing_leases, depths, actuations,
                                      runoff, draws, handovers, gauge_errors);
    return check_grants(evidence.make_input(manifest), orders);
  }

  void add_release(int64_t minute, SiteIndex site, float flow_lps, Reason reason = Reason::kMesh) {
    releases.push_back({.time_ms = minute * 60'000, .flow_lps = flow_lps, .site = site, .reason = reason});
  }

  AuditManifest manifest{
      .sites = {{.name = "owner", .is_owner = true, .offer_capacity_lps = 300},
                {.name = "relay", .parent = kOwner},
                {.name = "gate",
                 .is_owner = true,
                 .parent = kRelay,
                 .max_depth_m = 2,
                 .actuators = {{.stroke_ms = 120'000, .capacity_lps = 200}},
                 .full_depth_m = 2,
                 .pool_volumes_l = {0, 1e6}},
                {.name = "pump",
                 .is_owner = true,
                 .parent = kRelay,
                 .max_depth_m = 2,
                 .actuators = {{.is_pump = true, .max_starts_per_hour = 6, .capacity_lps = 200}},
                 .full_depth_m = 2,
                 .pool_volumes_l = {0, 1e6}}}};
  std::vector<OfferRow> offers{{0, 300'000, kOwner}, {0, 200'000, kRelay}};
  std::vector<AllocationRow> allocations{
      {0, 200'000, kOwner, kRelay}, {0, 100'000, kRelay, kGate}, {0, 100'000, kRelay, kPump}};
  std::vector<ReleaseRow> releases;
  std::vector<MissingLeasesRow> missing_leases;
  std::vector<DepthRow> depths;
  std::vector<ActuationRow> actuations;
  std::vector<RunoffRow> runoff;
  std::vector<OverflowDrawRow> draws;
  std::vector<HandoverRow> handovers;
  std::vector<GaugeErrorRow> gauge_errors;
  KnownOrders orders;
};

TEST_F(GrantCheckerTest, RowsWithOneTimeApplyTogether) {
  allocations.push_back({1000, 150'000, kRelay, kGate});
  allocations.push_back({1000, 50'000, kRelay, kPump});
  EXPECT_THAT(check().examples, IsEmpty());
  allocations.back().time_ms = 1001;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("branches of relay hold 250")));
}

TEST_F(GrantCheckerTest, GroupsViolationsByKindAndSiteBeyondTheExamples) {
  for (uint32_t step = 1; step <= 30; ++step) {
    allocations.push_back({int64_t{1000} * step, 100'000 + 1000 * step, kRelay, kGate});
  }
  const PromiseReport report = check();
  ASSERT_EQ(report.groups.size(), 1);
  const ViolationGroup& group = report.groups.front();
  EXPECT_EQ(std::tuple(group.kind, group.site, group.count, group.first_ms, group.last_ms),
            std::tuple(ViolationKind::kExcessAllocation, "relay", 30, 1000, 30'000));
  EXPECT_THAT(group.first_example, HasSubstr("hold 201 L/s"));
  EXPECT_EQ(report.violation_count, 30);
}

TEST_F(GrantCheckerTest, BranchesHoldNoMoreThanAPipeThatTheyShare) {
  manifest.sites[kRelay].shared_pipes = {{"Trunk", 170, {kGate, kPump}}};
  EXPECT_THAT(check().examples, IsEmpty());
  manifest.sites[kRelay].shared_pipes[0].capacity_lps = 169;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("hold 200 L/s of the pipe Trunk")));
}

TEST_F(GrantCheckerTest, RelayOffersNoMoreThanItHolds) {
  allocations.push_back({1000, 199'999, kOwner, kRelay});
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("relay relay offers")));
}

TEST_F(GrantCheckerTest, OwnerOffersNoMoreThanItsCapacity) {
  offers.push_back({1000, 350'001, kOwner});
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("capacity")));
}

TEST_F(GrantCheckerTest, AnOverflowAddsNothingToAnOffer) {
  manifest.sites[kOwner].is_overflow = true;
  manifest.sites[kOwner].overflow_capacity_lps = 1000;
  offers.push_back({1000, 350'001, kOwner});
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("capacity of 350.0")));
  manifest.format_version = 3;
  EXPECT_THAT(check().examples, IsEmpty()) << "the law of that version lent its overflows";
}

// The gate and the pump have 600 and 400 L/s of the owner's overflow. The gate's rain starts at 60 s.
class OverflowShareTest : public GrantCheckerTest {
 protected:
  OverflowShareTest() {
    manifest.sites[kOwner].is_overflow = true;
    manifest.sites[kOwner].overflow_capacity_lps = manifest.sites[kRelay].overflow_share_lps = 1000;
    manifest.sites[kGate].overflow_share_lps = 600;
    manifest.sites[kPump].overflow_share_lps = 400;
    manifest.sites[kGate].draw_threshold_lps = manifest.sites[kPump].draw_threshold_lps = 50;
    runoff = {{60'000, 50, kGate}};
  }

  // Whether the gate may release `flow_lps` in `minute` alone.
  bool is_backed(int minute, float flow_lps) {
    releases.clear();
    add_release(minute - 1, kGate, 0);
    add_release(minute, kGate, flow_lps);
    return check().examples.empty();
  }
};

TEST_F(OverflowShareTest, SharesSumToNoMoreThanTheOverflowOrTheShareBelowThem) {
  EXPECT_THAT(check().examples, IsEmpty());
  manifest.sites[kPump].overflow_share_lps = 401;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("branches of relay have overflow shares of 1001.0")));
  manifest.sites[kRelay].overflow_share_lps = 1001;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("branches of owner have overflow shares of 1001.0")));
}

TEST_F(OverflowShareTest, ARootWithoutAnOverflowHasNothingToShare) {
  manifest.sites[kOwner].is_overflow = false;
  manifest.sites[kOwner].overflow_share_lps = 1000;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("1000.0 L/s against 0.0 L/s")));
}

// The limit is 1.15 * (100 + 600) + 5 L/s, and the gate's burst adds 10 L/s for one minute.
TEST_F(OverflowShareTest, OnlyADrawOfTheSiteItselfAddsItsShareToItsHolding) {
  EXPECT_FALSE(is_backed(3, 200));
  draws = {{130'000, 600'000, kPump}};
  EXPECT_FALSE(is_backed(3, 200));
  draws = {{130'000, 600'000, kGate}};
  EXPECT_TRUE(is_backed(3, 819));
  EXPECT_THAT(check().notes, Contains(HasSubstr("overflow shares were drawn in 1 of 2 actuator minutes")));
  EXPECT_FALSE(is_backed(3, 821));
  draws[0].flow_mlps = 900'000;
  EXPECT_FALSE(is_backed(3, 821)) << "a draw counts only up to the share";
  draws[0].flow_mlps = 100'000;
  EXPECT_TRUE(is_backed(3, 244));
  EXPECT_FALSE(is_backed(3, 246));
}

TEST_F(OverflowShareTest, ADrawBacksNoEarlierMinuteAndEndsWithTheLookback) {
  draws = {{130'000, 600'000, kGate}};
  EXPECT_FALSE(is_backed(2, 200));
  EXPECT_TRUE(is_backed(7, 200));
  EXPECT_FALSE(is_backed(8, 200));
}

TEST_F(OverflowShareTest, ADrawCountsOnlyFromItsRunoffThresholdAndForTwentyMinutesMore) {
  draws = {{59'999, 600'000, kGate}};
  EXPECT_FALSE(is_backed(3, 200));
  runoff.push_back({120'000, 49.9F, kGate});
  draws = {{1'380'000, 600'000, kGate}};
  EXPECT_TRUE(is_backed(24, 200));
  draws = {{1'380'001, 600'000, kGate}};
  EXPECT_FALSE(is_backed(24, 200));
  runoff = {{60'000, 49.9F, kGate}, {60'000, 900, kPump}};
  draws = {{130'000, 600'000, kGate}};
  EXPECT_FALSE(is_backed(3, 200));
}

TEST_F(OverflowShareTest, DrawsAtASteadyRunoffUnderTheForecastThresholdAreCountedAsFalseAlarms) {
  manifest.duration_ms = 7'200'000;
  manifest.sites[kGate].forecast_threshold_lps = 250;
  runoff[0].flow_lps = 125;
  for (int64_t minute = 1; minute <= 70; ++minute) {
    draws.push_back({minute * 60'000, 600'000, kGate});
    add_release(minute, kGate, 0);
  }
  EXPECT_THAT(check().notes, Contains(HasSubstr("36 actuator minutes had a false alarm")));
  runoff[0].flow_lps = 150;
  EXPECT_THAT(check().notes, testing::Not(Contains(HasSubstr("false alarm"))));
}

// Earlier releases drew on a share at such runoff. Commissioning now gives no site a share or a threshold.
TEST_F(OverflowShareTest, ADrawAtASteadyQuarterOfTheFloodFlowBacksAReleaseOnlyInOldEvidence) {
  manifest.duration_ms = 7'200'000;
  manifest.sites[kGate].flood_flow_lps = 500;
  runoff[0].flow_lps = 125;
  draws = {{3'600'000, 600'000, kGate}};
  EXPECT_TRUE(is_backed(61, 200));
  manifest.sites[kGate].flood_flow_lps = manifest.sites[kGate].overflow_share_lps = 0;
  manifest.sites[kGate].draw_threshold_lps = 0;
  EXPECT_FALSE(is_backed(61, 200));
}

TEST_F(OverflowShareTest, DrawsWithoutRunoffAreAViolationAfterThirtyMinutes) {
  runoff.clear();
  for (int64_t minute = 1; minute <= 31; ++minute) {
    ASSERT_THAT(check().examples, IsEmpty());
    draws.push_back({minute * 60'000, 600'000, kGate});
    add_release(minute, kGate, 0);
  }
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate drew on its overflow share for 31 minutes")));
}

TEST_F(OverflowShareTest, AFullReachJustifiesNoLaterDraw) {
  runoff.clear();
  releases = {{.time_ms = 60'000, .flow_lps = 50, .site = kGate, .depth_m = 2}};
  add_release(2, kGate, 0);
  add_release(9, kGate, 200);
  draws = {{500'000, 600'000, kGate}};
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate released 200.0")));
}

// The runoff falls at minute 5. The span ends at 13 and touches minute 14, and the lookback adds 5 minutes.
TEST_F(GrantCheckerTest, ACloudburstExemptsAReleaseUntilTheGateCanHaveClosed) {
  manifest.sites[kGate].flood_flow_lps = 800;
  runoff = {{60'000, 300, kGate}, {300'000, 0, kGate}};
  for (int minute = 1; minute <= 19; ++minute) {
    add_release(minute, kGate, 200);
  }
  EXPECT_THAT(check().examples, IsEmpty());
  add_release(20, kGate, 200);
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("at 1200.000 s, gate released")));
  EXPECT_THAT(check().notes, Contains(HasSubstr("a cloudburst exempted 19 of 20 actuator minutes")));
  manifest.sites[kGate].actuators.push_back({});
  EXPECT_THAT(check().notes, Contains(HasSubstr("a cloudburst exempted 38 of 40 actuator minutes")));
}

TEST_F(GrantCheckerTest, ACloudburstExemptsNoEarlierMinuteAndNoOtherSite) {
  manifest.sites[kGate].flood_flow_lps = manifest.sites[kPump].flood_flow_lps = 800;
  add_release(1, kGate, 0);
  add_release(2, kGate, 200, Reason::kSafety);
  runoff = {{120'000, 300, kGate}};
  EXPECT_THAT(check().examples, IsEmpty());
  runoff = {{180'000, 300, kGate}};
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate released")));
  runoff = {{60'000, 300, kPump}};
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate released")));
}

TEST_F(GrantCheckerTest, ACloudburstExemptsNoHoldingAndNoOffer) {
  for (const SiteIndex site : {kOwner, kRelay, kGate, kPump}) {
    manifest.sites[site].flood_flow_lps = 800;
    runoff.push_back({0, 900, site});
  }
  allocations.push_back({1000, 100'001, kRelay, kGate});
  offers.push_back({2000, 200'002, kRelay});
  offers.push_back({3000, 350'001, kOwner});
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("branches of relay"), HasSubstr("relay relay offers"),
                                            HasSubstr("owner owner offers")));
}

TEST_F(GrantCheckerTest, OwnerOffersOnlyTheFreeVolumeThatItTrulyHas) {
  AuditedSite& owner = manifest.sites[kOwner];
  owner.max_depth_m = owner.full_depth_m = 2;
  owner.pool_volumes_l = {0, 60'000};
  offers.push_back({1'000'000, 1'350'000, kOwner});
  offers.push_back({2'000'000, 300'000, kOwner});
  EXPECT_THAT(check().examples, IsEmpty());
  depths.push_back({.time_ms = 600'000, .depth_m = 2, .site = kOwner});
  EXPECT_THAT(check().examples, Contains(HasSubstr("at 1000.000 s, owner owner offers 1350")));
  depths.back().time_ms = 1'500'000;
  EXPECT_THAT(check().examples, IsEmpty());
  depths.back().time_ms = 1'060'000;  // The offer outlives every lease that it could have backed.
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("owner owner offers 1350")));
}

TEST_F(GrantCheckerTest, GateHasItsStrokeToFollowACut) {
  allocations.push_back({60'000, 0, kRelay, kGate});
  for (int minute = 1; minute <= 6; ++minute) {
    add_release(minute, kGate, 100);
  }
  EXPECT_THAT(check().examples, IsEmpty());
  add_release(7, kGate, 100);
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate released 100.0")));
}

TEST_F(GrantCheckerTest, PumpMayCycleButNotRunOnAboveItsAllocation) {
  for (int minute = 0; minute < 60; ++minute) {
    add_release(minute, kPump, minute % 10 >= 5 ? 200 : 0);
  }
  EXPECT_THAT(check().examples, IsEmpty());
  for (int minute = 60; minute < 63; ++minute) {
    add_release(minute, kPump, 200);
  }
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("pump released")));
}

TEST_F(GrantCheckerTest, AFalsifiedSensorExcusesNoExcess) {
  for (int minute = 0; minute < 10; ++minute) {
    add_release(minute, kPump, 200);
    releases.back().has_sensor_fault = true;
  }
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("pump released")));
  EXPECT_EQ(check().groups.at(0).gauge_error_m, 0) << "only a GaugeErrorRow shows a wrong gauge";
}

TEST_F(GrantCheckerTest, AWrongGaugeIsNamedOnlyForTheExcessThatItCovers) {
  for (int minute = 0; minute < 30; ++minute) {
    add_release(minute, kPump, minute % 20 < 10 ? 200 : 0);
  }
  gauge_errors = {{0, 0.4F, kPump}, {1'500'000, 0.7F, kGate}};
  const PromiseReport report = check();
  ASSERT_EQ(report.groups.size(), 2);
  EXPECT_EQ(report.groups[0].gauge_error_m, 0);
  EXPECT_GT(report.groups[0].first_ms, 1'200'000);
  EXPECT_EQ(report.groups[1].gauge_error_m, 0.4F);
  EXPECT_THAT(report.notes, Contains(HasSubstr("a gauge of pump was wrong by up to 0.400 m")));
  EXPECT_THAT(report.parts,
              ElementsAre(FieldsAre("leases", 0), FieldsAre("true_flows", 2), FieldsAre("causes", 0)));
}

TEST_F(GrantCheckerTest, AWrongGaugeIsNamedForAnOfferButNeverForALease) {
  gauge_errors = {{0, 0.4F, kOwner}, {0, 0.4F, kRelay}};
  offers.push_back({1000, 350'001, kOwner});
  allocations.push_back({1000, 150'000, kRelay, kGate});
  const PromiseReport report = check();
  ASSERT_EQ(report.groups.size(), 2);
  EXPECT_EQ(std::pair(report.groups[0].site, report.groups[0].gauge_error_m),
            std::pair(std::string("relay"), 0.0));
  EXPECT_EQ(report.groups[1].gauge_error_m, 0.4F);
  EXPECT_THAT(report.parts,
              ElementsAre(FieldsAre("leases", 1), FieldsAre("true_flows", 1), FieldsAre("causes", 0)));
}

TEST_F(GrantCheckerTest, AHandoverEndsTenMinutesAfterAMissingInput) {
  add_release(60, kGate, 0);
  handovers = {{.time_ms = 3'600'000, .uninterrupted_s = 600, .site = kGate}};
  EXPECT_THAT(check().examples, IsEmpty());
  handovers[0].uninterrupted_s = 601;
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("gate left its actuators to the hardware")));
  handovers[0].reboot_age_s = 3900;
  EXPECT_THAT(check().examples, IsEmpty());
}

TEST_F(GrantCheckerTest, OnlyTheRecentWearOfItsOwnSiteJustifiesALongerHandover) {
  add_release(1, kGate, 0);
  releases.back().has_unfit_actuator = true;
  add_release(70, kGate, 0);
  add_release(70, kPump, 0);
  handovers = {{.time_ms = 10'000, .uninterrupted_s = 3600, .site = kGate},
               {.time_ms = 3'600'000, .uninterrupted_s = 3600, .site = kGate}};
  EXPECT_THAT(check().examples, IsEmpty());
  handovers = {{.time_ms = 3'600'000, .uninterrupted_s = 3600, .site = kPump},
               {.time_ms = 4'200'000, .uninterrupted_s = 4200, .site = kGate}};
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("pump left"), HasSubstr("gate left")));
}

TEST_F(GrantCheckerTest, AReleaseThatIsNotANumberIsAViolation) {
  add_release(1, kGate, std::numeric_limits<float>::quiet_NaN());
  EXPECT_EQ(check().violation_count, 1);
}

TEST_F(GrantCheckerTest, RefusesARowOfAnUnknownSite) {
  offers.push_back({.time_ms = 1000, .site = 4});
  EXPECT_THAT([&] { check(); }, testing::ThrowsMessage<InputError>(HasSubstr("site index 4")));
}

// Each site's parent is in another thread's range, and the rows are in no order of time.
TEST(GrantChecker, ReportsTheEarliestViolationsAtAnyThreadCount) {
  constexpr SiteIndex kPairCount = 100;
  AuditManifest manifest;
  manifest.sites.resize(size_t{2} * kPairCount);
  std::vector<OfferRow> offers;
  std::vector<AllocationRow> allocations;
  for (SiteIndex owner = 0; owner < kPairCount; ++owner) {
    const auto branch = static_cast<SiteIndex>(owner + kPairCount);
    manifest.sites[owner] = {.name = fmt::format("S{}", owner), .is_owner = true, .offer_capacity_lps = 1};
    manifest.sites[branch].parent = owner;
    offers.push_back({0, 1000, owner});
    allocations.push_back({int64_t{1000} * (25 - owner % 25), 2000, owner, branch});
    allocations.push_back({0, 1000, owner, branch});
  }
  const test::TestEvidence evidence(offers, allocations);
  const PromiseReport expected = check_grants(evidence.make_input(manifest), {});
  EXPECT_EQ(expected.violation_count, kPairCount);
  EXPECT_THAT(expected.examples.front(), HasSubstr("at 1.000 s, the branches of S24"));
  for (const size_t thread_count : {2, 5}) {
    const PromiseReport report = check_grants(evidence.make_input(manifest, thread_count), {});
    EXPECT_EQ(report.checked_count, expected.checked_count);
    EXPECT_EQ(report.violation_count, expected.violation_count);
    EXPECT_EQ(report.examples, expected.examples);
  }
}

TEST_F(GrantCheckerTest, TheOverrideLabelExemptsOnlyWhileAnOrderIsInForce) {
  actuations.push_back({.value = 1, .site = kGate, .reason = Reason::kOverride});
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("no such order")));
  orders.orders.push_back(
      {.site = kGate, .action = OrderAction::kOverride, .setting = 1, .expires_at_ms = 600'000});
  for (int minute = 1; minute <= 17; ++minute) {
    EXPECT_THAT(check().examples, IsEmpty());
    add_release(minute, kGate, 200, Reason::kOverride);
    releases.back().uncontrolled_percent = 100;
  }
  EXPECT_THAT(check().examples, ElementsAre(HasSubstr("under override")));
}

TEST_F(GrantCheckerTest, ASuspendedOverrideExemptsOnlyUntilItsOrderExpires) {
  const ActuationRow stored{.site = kGate, .kind = CommandKind::kOverride, .reason = Reason::kOverride};
  const ActuationRow suspended{.value = 1, .site = kGate, .reason = Reason::kSafety};
  for (const auto& commands : {std::vector{stored, suspended}, std::vector{suspended, stored}}) {
    actuations = commands;
    releases.clear();
    orders.orders = {{.site = kGate, .action = OrderAction::kOverride, .expires_at_ms = 600'000}};
    for (int minute = 1; minute <= 17; ++minute) {
      EXPECT_THAT(check().examples, IsEmpty());
      add_release(minute, kGate, 200, Reason::kSafety);
      releases.back().has_suspended_override = true;
      releases.back().uncontrolled_percent = 100;
    }
    EXPECT_THAT(check().examples, ElementsAre(HasSubstr("at 1020.000 s, gate released")));
    orders.orders.clear();
    EXPECT_THAT(check().examples, Contains(HasSubstr("at 240.000 s, gate released")));
  }
}

TEST_F(GrantCheckerTest, ASiteWithoutLeasesOrReleasesIsMissingEvidence) {
  EXPECT_THAT(check().missing_evidence, IsEmpty());
  allocations.pop_back();
  manifest.duration_ms = 60'000;
  EXPECT_THAT(check().missing_evidence, ElementsAre(HasSubstr("1 sites"), HasSubstr("2 minutes")));
}

// A cluster stores the rows site by site. These span many windows, and only the last pair conflicts.
TEST_F(GrantCheckerTest, StateCarriesOverBetweenWindows) {
  constexpr int64_t kRowCount = 100'000;
  for (const SiteIndex site : {kGate, kPump}) {
    for (int64_t time_ms = 1; time_ms <= kRowCount; ++time_ms) {
      allocations.push_back({time_ms, (time_ms + site) % 2 == 0 ? 150'000U : 50'000U, kRelay, site});
    }
  }
  ++allocations.back().flow_mlps;
  const PromiseReport report = check();
  EXPECT_EQ(report.checked_count, kRowCount + 2);
  EXPECT_THAT(report.examples, ElementsAre(HasSubstr("at 100.000 s, the branches of relay hold 200.001")));
}

TEST_F(GrantCheckerTest, LostEvidenceIsReportedAndNotHeldAgainstASite) {
  missing_leases.push_back({.time_ms = 500, .end_ms = 90'000, .site = kPump});
  allocations.push_back({1000, 150'000, kRelay, kGate});
  add_release(1, kPump, 5000);
  EXPECT_THAT(check().examples, IsEmpty());
  EXPECT_THAT(check().notes, Contains(HasSubstr("not checked: 1 ")));
  EXPECT_STREQ(AuditReport{.promises = {check()}}.get_verdict(0), "partial");
}

}  // namespace
}  // namespace stormmesh::audit
