#include "simulation/audit/permit_checker.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "audit/test_evidence.h"
#include "simulation/audit/refill_checker.h"
#include "simulation/audit/rest_checker.h"

namespace stormmesh::audit {
namespace {

using enum FaultEffect;
using enum PermitState;

constexpr int64_t kHourMs = 3'600'000;
// The gauge and the gate are on two branches of the junction. The inlet is downstream of that.
enum : SiteIndex { kGauge, kGate, kJunction, kInlet, kUpstreamGate };

// It rains 60 mm/h at the gauge from 10 to 11 h.
class PermitCheckerTest : public testing::Test {
 protected:
  int64_t count_violations(const auto& check) const {
    const test::TestEvidence evidence(runoff);
    const AuditInput input = evidence.make_input(manifest);
    Findings findings;
    check(PermitChecker(input), findings);
    return findings.make_report({}).violation_count;
  }

  bool is_explained(PermitState permit, double time_h) const {
    const HandoverRow row{.time_ms = std::llround(time_h * kHourMs), .permit = permit, .site = kGate};
    return count_violations(
               [&](const auto& checker, auto& findings) { checker.check_handover(row, findings); }) == 0;
  }

  bool allows_driving(double time_h, Reason reason = Reason::kMesh) const {
    const ReleaseRow row{.time_ms = std::llround(time_h * kHourMs), .site = kGate, .reason = reason};
    return count_violations(
               [&](const auto& checker, auto& findings) { checker.check_release(row, findings); }) == 0;
  }

  // The gate's level has been `depth_m` for the last `high_minute_count` minutes.
  bool allows_rest(double time_h, float depth_m = 0, int high_minute_count = 0) const {
    const int64_t time_ms = std::llround(time_h * kHourMs);
    RestChecker rest_checker;
    for (int age = high_minute_count; age >= 0; --age) {
      rest_checker.add_release(manifest,
                               {.time_ms = time_ms - age * 60'000, .site = kGate, .depth_m = depth_m});
    }
    return count_violations([&](const auto& checker, auto& findings) {
             rest_checker.check_handover(manifest, checker,
                                         {.time_ms = time_ms, .permit = kResting, .site = kGate}, findings);
           }) == 0;
  }

  // From `start_h`, for an hour.
  void set_fault(FaultEffect effect, SiteIndex site, int64_t start_h) {
    manifest.permits.faults = {{start_h * kHourMs, (start_h + 1) * kHourMs, effect, {site}}};
  }

  AuditManifest manifest{
      .duration_ms = 24 * kHourMs,
      .has_real_disks = false,
      .sites = {{.name = "gauge", .parent = kJunction},
                {.name = "gate", .parent = kJunction},
                {.name = "junction", .parent = kInlet},
                {.name = "inlet"},
                {.name = "upstream", .parent = kGate}},
      .permits = {.tip_mm = 0.2,
                  .max_hop_delay_ms = 5000,
                  .is_reliable = true,
                  .gauges = {{.site = kGauge, .zone_bit = 2, .rain = {{10 * kHourMs, 11 * kHourMs, 60}}}},
                  .sites = {{}, {true, 25, 2, 1000}, {}, {}, {}}}};
  std::vector<RunoffRow> runoff;
};

// The gate's tank of 1,000 m2 rises by 2 cm a minute for 50 minutes, from 1 m.
TEST_F(PermitCheckerTest, ALevelMustNotRiseBehindAGateInRainWithoutAPermit) {
  const AuditedSite tank{.name = "gate", .actuators = {{}}, .full_depth_m = 3, .pool_volumes_l = {0, 3e6}};
  const auto count_refills = [&](int64_t start_h, bool lacks_permit, uint8_t opening_percent) {
    const std::array changes{PermitChange{0, lacks_permit}};
    RefillChecker refill_checker(tank, {}, changes);
    return count_violations([&](const auto& checker, auto& findings) {
      for (int minute = 0; minute <= 50; ++minute) {
        ReleaseRow row{.time_ms = start_h * kHourMs + minute * 60'000,
                       .site = kGate,
                       .depth_m = 1 + 0.02F * static_cast<float>(minute)};
        row.gate_opening_percent = opening_percent;
        refill_checker.check_release(checker, row, findings);
      }
    });
  };
  EXPECT_GT(count_refills(10, true, 20), 0);
  EXPECT_EQ(count_refills(10, false, 20), 0);
  EXPECT_EQ(count_refills(10, true, 100), 0);
  EXPECT_EQ(count_refills(14, true, 20), 0) << "in dry weather the sites upstream may drain into it";
}

TEST_F(PermitCheckerTest, RainThatReachesASiteEndsItsRest) {
  EXPECT_TRUE(allows_rest(10.2));
  EXPECT_FALSE(allows_rest(10.3));
  EXPECT_TRUE(allows_rest(11.1));
  set_fault(kOutage, kJunction, 10);
  EXPECT_TRUE(allows_rest(10.5));
}

// The evidence has no frames, so the audit of a cluster or of a poor radio assumes that each was lost.
TEST_F(PermitCheckerTest, KnownBugALateHandoverOrWakeIsFoundInEveryKindOfRun) {
  EXPECT_FALSE(allows_driving(10.5) || allows_rest(10.5));
  manifest.has_real_disks = true;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(allows_driving(10.5) || allows_rest(10.5)), "");
  manifest.has_real_disks = manifest.permits.is_reliable = false;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(allows_driving(10.5) || allows_rest(10.5)), "");
}

TEST_F(PermitCheckerTest, LastingLightRainEndsARest) {
  manifest.permits.gauges[0].rain[0].mm_per_h = 2.1;
  EXPECT_TRUE(allows_rest(10.6));
  EXPECT_FALSE(allows_rest(10.7));
  manifest.permits.tip_mm = 0.5;  // The mesh can rest between two tips.
  manifest.permits.gauges[0].rain[0].mm_per_h = 3;
  EXPECT_TRUE(allows_rest(10.9));
}

TEST_F(PermitCheckerTest, ALastingHighLevelEndsARest) {
  manifest.permits.sites[kGate].dry_depth_m = 0.5;
  EXPECT_TRUE(allows_rest(5, 1.4F, 60));
  EXPECT_TRUE(allows_rest(5, 1.5F, 50));
  EXPECT_FALSE(allows_rest(5, 1.5F, 51));
  set_fault(kFalseReadings, kGate, 3);
  EXPECT_TRUE(allows_rest(5, 1.5F, 51));
}

TEST_F(PermitCheckerTest, ARevocationByRainNeedsRainThatCanExplainIt) {
  EXPECT_FALSE(is_explained(kRevokedByRain, 9.9));
  EXPECT_TRUE(is_explained(kRevokedByRain, 11.9));
  EXPECT_FALSE(is_explained(kRevokedByRain, 12.1));
  manifest.permits.sites[kGate].revoking_mm_per_h = 45;
  manifest.permits.gauges[0].rain[0].mm_per_h = 15;
  EXPECT_FALSE(is_explained(kRevokedByRain, 10.5));
  manifest.permits.gauges[0].max_factor = 3;
  EXPECT_TRUE(is_explained(kRevokedByRain, 10.5));
}

TEST_F(PermitCheckerTest, ARevocationByRunoffNeedsRunoffOrAFaultInItsSubtree) {
  runoff = {{kHourMs, 50, kGate}, {2 * kHourMs, 100, kGate}, {3 * kHourMs, 0, kGate}};
  EXPECT_FALSE(is_explained(kRevokedByRunoff, 1.5));
  EXPECT_TRUE(is_explained(kRevokedByRunoff, 3.2));
  EXPECT_FALSE(is_explained(kRevokedByRunoff, 5));
  for (const SiteIndex site : {kGauge, kGate, kJunction, kInlet, kUpstreamGate}) {
    set_fault(kFalseReadings, site, 4);
    EXPECT_EQ(is_explained(kRevokedByRunoff, 5), site == kGate || site == kUpstreamGate) << site;
  }
  set_fault(kGaugeFailure, kGate, 4);
  EXPECT_FALSE(is_explained(kRevokedByRunoff, 5));
}

TEST_F(PermitCheckerTest, OnlyDryGaugesOrABootLetASiteRest) {
  EXPECT_TRUE(is_explained(kDry, 10.05));
  EXPECT_FALSE(is_explained(kDry, 10.2));
  EXPECT_FALSE(is_explained(kDry, 12.5));
  EXPECT_TRUE(is_explained(kDry, 14));
  EXPECT_TRUE(is_explained(kPending, 0.05));
  EXPECT_FALSE(is_explained(kPending, 1));
  manifest.permits.sites[kGate].needs_permit = false;
  EXPECT_FALSE(is_explained(kDry, 14));
}

TEST_F(PermitCheckerTest, AnExpiryNeedsAFaultOrRunoffUnderDryGauges) {
  EXPECT_FALSE(is_explained(kExpired, 5));
  runoff = {{4 * kHourMs, 200, kGate}};
  EXPECT_TRUE(is_explained(kExpired, 5));
  EXPECT_FALSE(is_explained(kExpired, 10.5));
  set_fault(kGaugeFailure, kGauge, 10);
  EXPECT_TRUE(is_explained(kExpired, 10.5));
}

TEST_F(PermitCheckerTest, OnlyAnOutageOnThePathFromTheGaugeExcuses) {
  for (const SiteIndex site : {kGauge, kGate, kJunction, kInlet, kUpstreamGate}) {
    set_fault(kOutage, site, 10);
    const bool is_on_path = site <= kJunction;
    EXPECT_EQ(is_explained(kExpired, 10.5), is_on_path) << site;
    EXPECT_EQ(is_explained(kDry, 10.5), is_on_path) << site;
    EXPECT_EQ(allows_driving(10.5), is_on_path) << site;
    // A gauge may have forgotten its tips in its own outage.
    runoff = {{10 * kHourMs, 100, kGate}};
    EXPECT_EQ(is_explained(kExpired, 11.1), site == kGauge) << site;
    runoff.clear();
    EXPECT_FALSE(is_explained(kExpired, 11.1)) << site;
  }
  set_fault(kFalseReadings, kJunction, 10);
  EXPECT_FALSE(is_explained(kExpired, 10.5));
  set_fault(kGaugeFailure, kJunction, 10);
  EXPECT_FALSE(is_explained(kExpired, 10.5));
}

TEST_F(PermitCheckerTest, AnExpiryNeedsEveryCoveringGaugeToBeLost) {
  manifest.permits.gauges.push_back({.site = kUpstreamGate, .zone_bit = 2});
  set_fault(kGaugeFailure, kGauge, 4);
  EXPECT_FALSE(is_explained(kExpired, 4.5));
  manifest.permits.faults[0].sites.push_back(kUpstreamGate);
  EXPECT_TRUE(is_explained(kExpired, 4.5));
}

// The level is certain after 67 s, and has 61 s to become a command.
TEST_F(PermitCheckerTest, ALateRevocationInACellOfThreeMinutesIsCaught) {
  manifest.permits.gauges[0].rain[0].end_ms = 10 * kHourMs + 180'000;
  EXPECT_TRUE(allows_driving(10 + 2.0 / 60));
  EXPECT_FALSE(allows_driving(10 + 3.0 / 60));
  EXPECT_FALSE(allows_driving(10 + 3.0 / 60, Reason::kLocal));
  manifest.permits.sites[kGate].needs_permit = false;
  EXPECT_FALSE(allows_driving(10 + 3.0 / 60));
  manifest.sites[kGate].actuators = {{.is_pump = true, .min_run_ms = 120'000}};
  EXPECT_TRUE(allows_driving(10 + 3.0 / 60));
}

TEST_F(PermitCheckerTest, ASiteThatNeedsAPermitMustNotDriveOnInHeavyRain) {
  EXPECT_TRUE(allows_driving(10.03));
  EXPECT_FALSE(allows_driving(10.2));
  EXPECT_TRUE(allows_driving(10.2, Reason::kHardware));
  EXPECT_TRUE(allows_driving(11.1));
  manifest.permits.sites[kGate].covering_zones = 1;
  EXPECT_TRUE(allows_driving(10.2));
}

}  // namespace
}  // namespace stormmesh::audit
