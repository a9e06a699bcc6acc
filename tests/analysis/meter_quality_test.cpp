// P3: a meter's id, its device's fault bit and its reset counter, from the register to the table of spills.
#include <gtest/gtest-spi.h>

#include "analysis/metering_fixture.h"

namespace stormmesh::test {
namespace {

class MeterQualityTest : public Metering {
 protected:
  MeterQualityTest() {
    meter_id = 77;
    point.offset = 0;
    point.reset_counter = StatusPoint{};
  }

  void forget_records() { ledger = {}, records = {}, readings = {}, now_s = 0, has_alarm = false; }
};

TEST_F(MeterQualityTest, EachBootLogsTheIdTheRawCountAndTheResetCounter) {
  point.offset = -5000;
  reset_script = make_steps({{0, 9}});
  run_boot(make_steps({{0, kInitialLitres}}), 100);
  std::vector<std::tuple<MeterReport, float, int64_t>> reports;
  for (const LoggedMeterRecord& logged : records) {
    if (const Record& record = logged.entry.record; record.kind == RecordKind::kMeter) {
      reports.emplace_back(MeterReport{record.detail}, record.value, record.amount);
    }
  }
  EXPECT_THAT(reports, testing::ElementsAre(testing::FieldsAre(MeterReport::kGood, 9, 5'000'000'000),
                                            testing::FieldsAre(MeterReport::kIdentity, 77, 5'000'000'000)));
  expect_result(0, 0, false);
}

TEST_F(MeterQualityTest, ARiseAcrossABootIsMeasuredOnlyUnderTheSameId) {
  for (const uint32_t id : {77, 77, 78}) {
    meter_id = id;
    run_boot(make_steps({{0, 1000.0 * epoch}}), now_s + 100);
  }
  expect_result(1, 1, false);
}

// Without a counter, these are the readings of a healthy meter and 25 m3.
TEST_F(MeterQualityTest, AFirstResetThatASpillMakesUpForInAShortOutageIsMarked) {
  reset_script = make_steps({{0, 0}, {400, 1}});
  const Script script = make_steps({{0, 0}, {100, 5000}, {400, 0}, {500, 25'000}});
  run_boot(script, 300);
  now_s = 600;
  run_boot(script, 900);
  expect_result(5, 1, false);
  expect_suspect(20);
  expect_unknown(300, 600);
}

// 5 m3 spill, the meter is reset in a restart, and 25 m3 follow. A spill of 20 m3 gives the same samples.
TEST_F(Metering, KnownBugWithoutAResetCounterAResetThatASpillMakesUpForIsExact) {
  point.offset = 0;
  const Script script = make_steps({{0, 0}, {100, 5000}, {310, 0}, {320, 25'000}});
  depth_script = make_steps({{0, 1.7}});
  run_boot(script, 300);
  now_s = 400;
  run_boot(script, 900);
  const bool is_total_true = ledger.has_unknown_volume || ledger.total_ml == 30'000'000;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_total_true), "is_total_true");
}

TEST_F(MeterQualityTest, AResetThatReturnsToTheSameCountIsMarked) {
  reset_script = make_steps({{0, 0}, {400, 1}});
  run_boot(make_steps({{0, 0}, {100, 5000}}), 600);
  expect_result(5, 1, true);
  expect_unknown(395, 405);
}

// The count and the counter may be read in either order.
TEST_F(MeterQualityTest, APresetThatWaterCouldExplainIsSuspect) {
  for (const double counter_s : {395, 400, 405}) {
    forget_records();
    reset_script = make_steps({{0, 0}, {counter_s, 1}});
    run_boot(make_steps({{0, 0}, {100, 1000}, {400, 66'536}, {800, 67'536}}), 1000);
    expect_result(2, 1, true);
    expect_suspect(65.536);
  }
}

TEST_F(MeterQualityTest, AResetThatTheDeviceReportsLeavesTheSpillBeforeItMeasured) {
  reset_script = make_steps({{0, 0}, {400, 1}});
  run_boot(make_steps({{0, 0}, {100, 65'536}, {400, 0}}), 600);
  expect_result(65.536, 1, true);
  expect_suspect(0);
}

TEST_F(MeterQualityTest, APresetThatTakesAWrongValueBackMakesItSuspect) {
  reset_script = make_steps({{0, 0}, {600, 1}});
  run_boot(make_steps({{0, 0}, {100, 2000}, {400, 52'000}, {600, 2000}}), 900);
  EXPECT_EQ(ledger.total_ml, 2'000'000);
  expect_suspect(50);
}

TEST_F(MeterQualityTest, AnUnchangedCounterKeepsARiseAcrossABootExactAfterAFailure) {
  for (const bool has_counter : {true, false}) {
    forget_records();
    point.reset_counter = has_counter ? std::optional(StatusPoint{}) : std::nullopt;
    const Script script = make_steps({{0, 0}, {100, kAllOnes}, {105, 0}, {400, 7000}});
    run_boot(script, 300);
    now_s = 500;
    run_boot(script, 600);
    expect_result(7, has_counter ? 0 : 1, true);
  }
}

// Without the bit, these are the readings of a spill.
TEST_F(MeterQualityTest, WhatAMeterCountsUnderItsFaultBitIsSuspect) {
  for (const double end_s : {305, 900}) {
    for (const int64_t reboot_s : {200, 310, 320, 920}) {
      SCOPED_TRACE(testing::Message() << end_s << ", " << reboot_s);
      forget_records();
      fault_script = make_steps({{0, 0}, {300, 1}, {end_s, 0}});
      const Script script = make_steps({{0, 0}, {100, 2000}, {300, 67'536}, {1200, 68'536}});
      run_boot(script, reboot_s);
      run_boot(script, 1500);
      EXPECT_EQ(ledger.total_ml, 3'000'000);
      expect_suspect(65.536);
      expect_unknown(295, static_cast<int64_t>(end_s));
    }
  }
}

TEST_F(MeterQualityTest, AMeterIsUnknownFromItsFaultOnAlthoughItsCountStands) {
  fault_script = make_steps({{0, 0}, {300, 1}, {400, 0}});
  run_boot(make_steps({{0, 0}}), 305);
  EXPECT_TRUE(ledger.state.is_unread());
  run_boot(make_steps({{0, 0}}), 600);
  EXPECT_FALSE(ledger.state.is_unread());
  expect_unknown(300, 400);
}

TEST_F(MeterQualityTest, AFlappingBitOrCounterDoesNotFloodTheLog) {
  for (Script* script : {&fault_script, &reset_script}) {
    forget_records();
    *script = [](double time_s) { return time_s < 100 ? 0 : std::fmod(time_s, 10); };
    run_boot(make_steps({{0, 0}}), 3600);
    *script = make_steps({{0, 0}});
    EXPECT_LT(records.size(), 10);
    EXPECT_TRUE(ledger.state.is_unread());
  }
}

// Each reset, preset or faulty time is reported, so no total may exceed the water, and any shortfall is
// marked.
TEST_F(MeterQualityTest, WithBothSignalsNoHistoryGivesAWrongExactTotal) {
  constexpr int kSampleCount = 600;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    forget_records();
    Random random(seed);
    std::vector<double> water(kSampleCount), counts(kSampleCount), resets(kSampleCount), faults(kSampleCount);
    double rate = 0;
    for (int index = 1; index < kSampleCount; ++index) {
      const bool is_active = index > 20 && index < kSampleCount - 40;
      rate = !is_active ? 0 : random.draw_bool(0.02) ? random.draw_index(2) * random.draw_index(3000) : rate;
      faults[index] = is_active && random.draw_bool(faults[index - 1] != 0 ? 0.9 : 0.002) ? 1 : 0;
      water[index] = water[index - 1] + rate;
      counts[index] =
          counts[index - 1] + (faults[index] != 0 ? random.draw_index(2) * random.draw_index(9000) : rate);
      resets[index] = resets[index - 1];
      if (is_active && random.draw_bool(0.003)) {
        counts[index] = std::floor(counts[index] * random.draw_index(3) * random.draw_unit());
        ++resets[index];
      }
    }
    const auto make_script = [](const std::vector<double>& values) {
      return [&values](double time_s) { return values[static_cast<size_t>(time_s) / 5]; };
    };
    reset_script = make_script(resets);
    fault_script = make_script(faults);
    run_boot(make_script(counts), 5 * (30 + random.draw_index(400)));
    // A bit does not outlast its fault, so only an outage without one can be judged.
    for (uint32_t count = random.draw_index(60); count > 0 && faults[now_s / 5] == 0; --count) {
      now_s += 5;
    }
    run_boot(make_script(counts), int64_t{5} * kSampleCount);
    double marked_litres = 0;
    for (const UnknownInterval& interval : find_spills().unknown_intervals) {
      marked_litres += water[interval.end_ms / 5000] - water[interval.start_ms / 5000];
    }
    const double missing_litres = water.back() - static_cast<double>(ledger.total_ml) / 1000;
    ASSERT_THAT(missing_litres, testing::AllOf(testing::Ge(0), testing::Le(marked_litres))) << seed;
  }
}

}  // namespace
}  // namespace stormmesh::test
