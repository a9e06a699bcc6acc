// P3: an outfall without a meter, from its site's level to the table of spills.
#include <gtest/gtest-spi.h>

#include "analysis/metering_fixture.h"

namespace stormmesh::test {
namespace {

class LevelSpill : public Metering {
 protected:
  LevelSpill() { crest.has_meter = false; }

  void run_boot(int64_t end_s) { Metering::run_boot(make_steps({{0, std::nan("")}}), end_s); }
};

TEST_F(LevelSpill, HasAnAlarmADurationAndACountButNoVolume) {
  depth_script = make_steps({{0, 1}, {1000, 2.2}, {3000, 1}});
  run_boot(3700);
  expect_one_spill(1000, 2000, 0);
  expect_result(0, 0, false);
  EXPECT_EQ(spill_alarm_s, 2000);
  EXPECT_THAT(ledger.level_spills, testing::FieldsAre(2'000'000, 1, testing::_));
  EXPECT_TRUE(ledger.has_unknown_volume);
  EXPECT_LT(ledger.fault_time_ms, 0);
  const std::array outfalls{find_spills()};
  EXPECT_THAT(format_spills_csv(outfalls, 0, 3'700'000),
              testing::HasSubstr("\nCSO,1970-01-01T00:16:40Z,1970-01-01T00:50:00Z,2000,,1,,96.2,\n"));
}

TEST_F(LevelSpill, DryWeatherWithSpikesIsAMeasuredZero) {
  depth_script = [](double time_s) { return std::fmod(time_s, 100) >= 80 ? 2.2 : 1; };
  run_boot(3700);
  EXPECT_THAT(find_spills().spills, testing::IsEmpty());
  expect_result(0, 0, false);
  EXPECT_FALSE(ledger.has_unknown_volume);
  EXPECT_EQ(spill_alarm_s, 0);
}

// The water stays at 1 m. A true rise gives the same samples.
TEST_F(LevelSpill, KnownBugAGaugeThatDriftsOverTheCrestShowsASpill) {
  depth_script = [](double time_s) { return 1 + time_s / 10'000; };
  run_boot(12'000);
  const size_t spill_count = find_spills().spills.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(spill_count, 0), "spill_count");
}

TEST_F(LevelSpill, NoiseAtARimDoesNotSplitTheSpill) {
  std::mt19937 random(2);
  std::normal_distribution<double> normal;
  depth_script = [&](double time_s) {
    return (time_s < 1000 || time_s >= 8200 ? 1 : 2) + kSensorNoiseM * normal(random);
  };
  run_boot(9000);
  expect_one_spill(1000, 7200, 60);
}

TEST_F(LevelSpill, TheLedgerAndTheTableCountByThe12And24HourRule) {
  // The first two share a block of 12 hours, and the third lies in the block of 24 hours after it.
  depth_script =
      make_steps({{0, 1}, {600, 2.2}, {900, 1}, {20'000, 2.2}, {20'300, 1}, {50'000, 2.2}, {50'300, 1}});
  run_boot(51'000);
  const auto has_count = [](int count) { return testing::Field(&Spill::count_12_24, count); };
  EXPECT_THAT(find_spills().spills, testing::ElementsAre(has_count(1), has_count(0), has_count(1)));
  EXPECT_THAT(ledger.level_spills, testing::FieldsAre(900'000, 2, testing::_));
}

TEST_F(LevelSpill, ATimeWithoutALevelOrAControllerIsUnknown) {
  depth_script = make_steps({{0, 1}, {1000, std::nan("")}, {1500, 1}});
  run_boot(2000);
  now_s = 2400;
  run_boot(3700);
  expect_unknown(1000, 1500);
  expect_unknown(2000, 2400);
  expect_result(0, 2, false);
  EXPECT_TRUE(ledger.has_unknown_volume);
}

TEST_F(LevelSpill, AnOutageInASpillIsNoPartOfItsDuration) {
  depth_script = make_steps({{0, 1}, {1000, 2.2}, {3000, 1}});
  run_boot(2000);
  now_s = 2400;
  run_boot(3700);
  expect_unknown(2000, 2400);
  EXPECT_EQ(ledger.level_spills.count_12_24, 1);
  EXPECT_NEAR(ledger.level_spills.duration_ms, 1'550'000, 50'000);
}

TEST_F(LevelSpill, ALevelThatSpillsOnlyAtLowTideIsUnknown) {
  crest.uncertain_range_m = 0.5;
  depth_script = make_steps({{0, 1}, {1000, 1.7}, {3000, 1}});
  run_boot(3700);
  EXPECT_THAT(find_spills().spills, testing::IsEmpty());
  expect_unknown(1000, 3000);
}

TEST_F(LevelSpill, ALowLevelRulesNothingOutIfTheOutfallHasAnotherSource) {
  crest.has_other_source = true;
  depth_script = make_steps({{0, 1}, {1000, 2.2}, {3000, 1}});
  run_boot(3700);
  expect_one_spill(1000, 2000, 30);
  expect_unknown(900, 1000);
  expect_unknown(3000, 3600);
}

}  // namespace
}  // namespace stormmesh::test
