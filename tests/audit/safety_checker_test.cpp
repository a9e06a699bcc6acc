// P1: each rule of the checker accepts the limit itself and rejects the first value beyond it.

#include <gmock/gmock.h>

#include "audit/test_evidence.h"

namespace stormmesh::audit {
namespace {

class SafetyCheckerTest : public testing::Test {
 protected:
  void expect_clean() {
    EXPECT_THAT(check_safety(test::TestEvidence(rows, holding_back).make_input(manifest)).examples,
                testing::IsEmpty());
  }

  void expect_violation(const std::string& text) {
    EXPECT_THAT(check_safety(test::TestEvidence(rows, holding_back).make_input(manifest)).examples,
                testing::ElementsAre(testing::HasSubstr(text)));
  }

  static ActuationRow make_row(int64_t time_ms, uint32_t sequence) {
    return {.time_ms = time_ms,
            .sample_time_ms = time_ms,
            .not_after_ms = time_ms + 10'000,
            .previous_run_state_since_ms = kNeverMs,
            .key = {1, sequence},
            .value = 0.5F,
            .true_depth_m = 1,
            .sampled_depth_m = 1};
  }

  ActuationRow& use_pump(float previous_value, float value) {
    rows[0].actuator_index = 1;
    rows[0].previous_value = previous_value;
    rows[0].value = value;
    return rows[0];
  }

  AuditManifest manifest{.sites = {{.name = "S",
                                    .max_depth_m = 2,
                                    .actuators = {{.name = "gate"},
                                                  {.name = "pump",
                                                   .is_pump = true,
                                                   .max_starts_per_hour = 6,
                                                   .min_run_ms = 120'000,
                                                   .min_rest_ms = 60'000,
                                                   .dry_run_depth_m = 0.2}}}}};
  std::vector<ActuationRow> rows{make_row(200'000, 1)};
  std::vector<HoldingBackRow> holding_back;
};

TEST_F(SafetyCheckerTest, ChangesAreTenSecondsApart) {
  rows.push_back(make_row(210'000, 2));
  expect_clean();
  rows[1] = make_row(209'999, 2);
  expect_violation("previous change");
}

TEST_F(SafetyCheckerTest, KeysIncrease) {
  rows.push_back(make_row(210'000, 1));
  expect_violation("key");
}

TEST_F(SafetyCheckerTest, CommandAndSampleAreFresh) {
  rows[0].not_after_ms = 199'999;
  expect_violation("expired");
  rows[0].not_after_ms = 200'000;
  rows[0].sample_time_ms = 189'999;
  expect_violation("sample was");
}

TEST_F(SafetyCheckerTest, MeshDownstreamStateIsAtMostSixtySecondsOld) {
  rows[0].reason = Reason::kMesh;
  rows[0].data_age_ms = 60'000;
  expect_clean();
  rows[0].data_age_ms = 60'001;
  expect_violation("news");
}

TEST_F(SafetyCheckerTest, NothingMovesUnderLockout) {
  rows[0].was_locked_out = true;
  expect_violation("locked out");
  rows[0].kind = CommandKind::kRelease;
  expect_clean();
}

TEST_F(SafetyCheckerTest, NoCommandHoldsBackAboveTheLimit) {
  rows[0].true_depth_m = rows[0].sampled_depth_m = 2.001F;
  expect_violation("holds back");
  rows[0].value = 1;
  expect_clean();
}

TEST_F(SafetyCheckerTest, TheTrueDepthCountsUnlessTheSensorIsFalsified) {
  manifest.sensor_noise_m = 0.01;
  rows[0].sampled_depth_m = 1.99F;
  rows[0].true_depth_m = 2.01F;
  expect_clean();
  rows[0].true_depth_m = 2.012F;
  expect_violation("holds back at a true depth");
  rows[0].has_sensor_fault = true;
  expect_clean();
}

TEST_F(SafetyCheckerTest, AControllerCannotClaimADryWellToStopEarly) {
  ActuationRow& row = use_pump(1, 0);
  row.previous_run_state_since_ms = 190'000;
  row.sampled_depth_m = 0.1F;
  expect_violation("claims a reading of 0.1 m at a true depth of 1 m");
}

TEST_F(SafetyCheckerTest, PumpStartsNeedWaterRestAndAnUnusedStart) {
  ActuationRow& row = use_pump(0, 1);
  row.previous_run_state_since_ms = 140'000;
  row.previous_starts_in_last_hour = 5;
  expect_clean();
  row.previous_starts_in_last_hour = 6;
  expect_violation("started 6 times");
  row.previous_starts_in_last_hour = 0;
  row.previous_run_state_since_ms = 140'001;
  expect_violation("rested");
  row.previous_run_state_since_ms = 0;
  row.true_depth_m = row.sampled_depth_m = 0.2F;
  expect_violation("dry");
}

TEST_F(SafetyCheckerTest, OnlyADryPumpStopsEarly) {
  ActuationRow& row = use_pump(1, 0);
  row.previous_run_state_since_ms = 80'001;
  expect_violation("had run");
  row.true_depth_m = row.sampled_depth_m = 0.1F;
  expect_clean();
}

TEST_F(SafetyCheckerTest, LiveControllerOpensWithinAMinuteUnlessItsPumpIsProtected) {
  for (int64_t time_ms = 0; time_ms <= 60'000; time_ms += 5000) {
    expect_clean();
    holding_back.push_back({.time_ms = time_ms, .run_state_since_ms = kNeverMs});
    holding_back.push_back(
        {.time_ms = time_ms, .run_state_since_ms = kNeverMs, .starts_in_last_hour = 6, .actuator_index = 1});
  }
  expect_violation("gate has held back");
}

}  // namespace
}  // namespace stormmesh::audit
