#include "simulation/audit/permit_checker.h"

#include <gmock/gmock.h>

#include "audit/test_evidence.h"

namespace stormmesh::audit {
namespace {

using enum PermitState;

constexpr int64_t kHourMs = 3'600'000;
enum : SiteIndex { kGauge, kGate };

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

  AuditManifest manifest{
      .duration_ms = 24 * kHourMs,
      .has_real_disks = false,
      .sites = {{.name = "gauge"}, {.name = "gate", .parent = kGauge}},
      .permits = {.tip_mm = 0.2,
                  .max_hop_delay_ms = 5000,
                  .is_reliable = true,
                  .gauges = {{.site = kGauge, .zone_bit = 2, .rain = {{10 * kHourMs, 11 * kHourMs, 60}}}},
                  .sites = {{}, {true, 25, 2, 1000}}}};
  std::vector<RunoffRow> runoff;
};

TEST_F(PermitCheckerTest, ARevocationByRainNeedsRainThatCanExplainIt) {
  EXPECT_FALSE(is_explained(kRevokedByRain, 9.9));
  EXPECT_TRUE(is_explained(kRevokedByRain, 11.9));
  EXPECT_FALSE(is_explained(kRevokedByRain, 12.1));
  manifest.permits.sites[kGate].revoking_mm_per_h = 45;
  manifest.permits.gauges[0].rain[0].mm_per_h = 5;
  EXPECT_FALSE(is_explained(kRevokedByRain, 10.5));
  manifest.permits.gauges[0].max_factor = 3;
  EXPECT_TRUE(is_explained(kRevokedByRain, 10.5));
}

TEST_F(PermitCheckerTest, ARevocationByRunoffNeedsRunoffOrAFault) {
  runoff = {{kHourMs, 50, kGate}, {2 * kHourMs, 100, kGate}, {3 * kHourMs, 0, kGate}};
  EXPECT_FALSE(is_explained(kRevokedByRunoff, 1.5));
  EXPECT_TRUE(is_explained(kRevokedByRunoff, 3.2));
  EXPECT_FALSE(is_explained(kRevokedByRunoff, 5));
  manifest.permits.faults = {{4 * kHourMs, 5 * kHourMs}};
  EXPECT_TRUE(is_explained(kRevokedByRunoff, 5));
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
  manifest.permits.faults = {{10 * kHourMs, 11 * kHourMs}};
  EXPECT_TRUE(is_explained(kExpired, 10.5));
}

TEST_F(PermitCheckerTest, ASiteThatNeedsAPermitMustNotDriveOnInHeavyRain) {
  EXPECT_TRUE(allows_driving(10.05));
  EXPECT_FALSE(allows_driving(10.2));
  EXPECT_TRUE(allows_driving(10.2, Reason::kHardware));
  EXPECT_TRUE(allows_driving(11.1));
  manifest.permits.sites[kGate].covering_zones = 1;
  EXPECT_TRUE(allows_driving(10.2));
}

}  // namespace
}  // namespace stormmesh::audit
