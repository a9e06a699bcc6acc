// P3: from a meter's register, through the site's logger and the historian's ledger, to the table of spills.
#include <gtest/gtest-spi.h>

#include "analysis/metering_fixture.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh::test {
namespace {

using testing::HasSubstr;

TEST_F(Metering, ABlipOfAnySizeIsAnAlarmAndNeitherAddsNorHidesWater) {
  for (const double blip : {kAllOnes, 0.0, kInitialLitres + 65'536, kInitialLitres + 1, std::nan("")}) {
    ledger = {}, records = {}, readings = {}, now_s = 0, has_alarm = false;
    run_boot(
        make_steps({{0, kInitialLitres}, {100, blip}, {130, kInitialLitres}, {200, kInitialLitres + 10'000}}),
        600);
    expect_result(10, 0, true);
  }
}

TEST_F(Metering, ALastingImplausibleRiseIsUnknown) {
  run_boot(make_steps({{0, kInitialLitres}, {100, 2 * kInitialLitres}, {200, 2 * kInitialLitres + 10'000}}),
           600);
  expect_result(10, 1, true);
  const std::array outfalls{find_spills()};
  EXPECT_THAT(format_spills_csv(outfalls, 0, 600'000),
              HasSubstr("\nCSO,1970-01-01T00:01:35Z,1970-01-01T00:01:40Z,,,,,"));
}

TEST_F(Metering, ARestoredCountDoesNotHideTheNextSpill) {
  run_boot(make_steps({{0, kInitialLitres},
                       {55, kInitialLitres + 40'000},
                       {60, kInitialLitres + 100'000},
                       {120, kInitialLitres},
                       {200, kInitialLitres + 50'000}}),
           600);
  expect_result(150, 1, true);
}

// A wrong value that ends has the same readings, so the first 100 m3 are unknown.
TEST_F(Metering, ARestoredCountThatTakesOffASingleStepDoesNotHideTheNextSpill) {
  run_boot(make_steps({{0, kInitialLitres},
                       {60, kInitialLitres + 100'000},
                       {120, kInitialLitres},
                       {200, kInitialLitres + 50'000}}),
           600);
  expect_unknown(55, 120);
  expect_result(50, 1, true);
}

TEST_F(Metering, ACountThatReturnsAfterALongZeroIsNotAddedAgain) {
  point.offset = 0;
  run_boot(make_steps({{0, 0}, {60, 5000}, {200, 0}, {800, 6000}}), 1000);
  expect_result(6, 1, true);
}

TEST_F(Metering, AnExactReturnByAnImplausibleStepIsUnknownSinceTheFall) {
  run_boot(make_steps({{0, kInitialLitres}, {200, 0}, {2000, kInitialLitres}}), 3600);
  expect_result(0, 1, true);
  expect_unknown(200, 2000);
}

TEST_F(Metering, AnImplausibleStepToJustAboveTheOldCountIsUnknownSinceTheFall) {
  run_boot(make_steps({{0, kInitialLitres},
                       {200, 0},
                       {2000, kInitialLitres + 700'000},
                       {2500, kInitialLitres + 710'000}}),
           3700);
  expect_result(10, 1, true);
  const OutfallSpills outfall = find_spills();
  EXPECT_THAT(outfall.unknown_intervals, testing::ElementsAre(testing::FieldsAre(195'000, 2'000'000, 0)));
  EXPECT_LT(outfall.coverage_fraction, 0.52);
}

TEST_F(Metering, AWrongValueJustAboveTheOldCountIsUnknownAfterAReboot) {
  point.offset = -2e6;
  // The meter counts after its reset, so only the two steps are unknown.
  const Script script = make_steps({{0, 2e9}, {100, 0}, {200, 300}, {4000, 2e9 + 62e6}});
  run_boot(script, 600);
  now_s = 4200;
  run_boot(script, 4500);
  expect_result(0.3, 2, true);
}

TEST_F(Metering, AZeroAtPowerUpIsNotAddedAgain) {
  point.offset = 0;
  const Script script = make_steps({{0, 0}, {60, 5000}, {300, 0}, {310, 5000}});
  run_boot(script, 300);
  run_boot(script, 600);
  EXPECT_EQ(ledger.total_ml, 5'000'000);
}

TEST_F(Metering, AnUnsignedWrapLosesNothing) {
  point = {.offset = -65'500, .max_flow_m3s = 30};
  run_boot(make_steps({{0, 65'500}, {100, 65'520}, {110, 4}, {120, 24}}), 600);
  expect_result(60, 0, false);
}

TEST_F(Metering, ASignedWrapLosesNothing) {
  point = {.type = RegisterType::kInt16, .scale = 0.1, .offset = -3270, .max_flow_m3s = 30};
  run_boot(
      [](double time_s) {
        return std::fmod(32'700 + 5 * std::clamp(time_s - 100, 0.0, 1000.0) + 32'768, 65'536) - 32'768;
      },
      1300);
  expect_result(500, 0, false);
  expect_one_spill(100, 1000, 0);
}

TEST_F(Metering, ManyWrapsAtADecimalRolloverLoseNothing) {
  point = {.type = RegisterType::kUint32, .scale = 0.001, .offset = 0, .rollover = 100'000};
  run_boot([](double time_s) { return std::fmod(500 * count_spill_seconds(time_s), 100'000); }, 2380);
  EXPECT_FALSE(ledger.has_unknown_volume);
  EXPECT_EQ(ledger.total_ml, 500'000 * count_spill_seconds(2340));
}

TEST_F(Metering, AResetNearTheEndOfTheRangeIsNoWrap) {
  point = {.offset = -65'500, .max_flow_m3s = 30};
  run_boot(make_steps({{0, 65'500}, {100, 0}}), 600);
  expect_result(0, 1, true);
}

TEST_F(Metering, AResetAndThenANewDiskLoseNothing) {
  const Script script = make_steps({{0, kInitialLitres}, {60, kInitialLitres + 5000}, {200, 0}, {400, 300}});
  run_boot(script, 300);
  run_boot(script, 600);
  expect_result(5.3, 1, true);
}

TEST_F(Metering, AStepWhileTheControllerIsDownCountsOnlyIfWaterCanExplainIt) {
  run_boot(make_steps({{0, kInitialLitres}}), 300);
  now_s += 600;
  run_boot(make_steps({{0, kInitialLitres + 1'800'000}}), 1200);
  run_boot(make_steps({{0, 200 * kInitialLitres}}), 1500);
  expect_result(1800, 1, false);
  expect_suspect(0);
}

TEST_F(Metering, AResetThatASpillMakesUpForWhileTheControllerIsDownIsMarked) {
  const Script script = make_steps({{0, kInitialLitres}, {100, 0}, {200, 80'000}, {700, 0}, {800, 90'000}});
  run_boot(script, 600);
  now_s = 900;
  run_boot(script, 1200);
  expect_result(90, 2, true);
  EXPECT_EQ(readings.back().volume_ml, encode_lower_bound(10'000'000));
}

TEST_F(Metering, AFallThatASpillMakesUpForWithinTheConfirmationIsMarked) {
  run_boot(make_steps({{0, kInitialLitres},
                       {100, kInitialLitres - 5000},
                       {105, kInitialLitres - 2000},
                       {110, kInitialLitres}}),
           600);
  expect_result(0, 1, true);
}

TEST_F(Metering, ARiseThatAResetTakesOffWithinTheConfirmationIsMarked) {
  point.offset = 0;
  run_boot(make_steps({{0, 0}, {100, 3000}, {110, 0}}), 600);
  expect_result(0, 1, true);
}

TEST_F(Metering, ASingleImplausibleSampleInASpillLeavesItsVolumeExact) {
  run_boot(
      [](double time_s) {
        return time_s == 900 ? kAllOnes : kInitialLitres + 20 * count_spill_seconds(time_s);
      },
      3000);
  expect_result(36, 0, true);
}

TEST_F(Metering, AReturnFromZeroToARestoredCountIsNotBooked) {
  point.offset = -1000;
  run_boot(make_steps({{0, 1e6}, {100, 980'000}, {300, 0}, {500, 980'000}}), 800);
  expect_result(0, 2, true);
}

TEST_F(Metering, AReturnFromZeroToASavedCountIsNotBooked) {
  point.offset = -1000;
  run_boot(make_steps({{0, 1e6}, {300, 0}, {500, 980'000}}), 800);
  expect_result(0, 1, true);
}

TEST_F(Metering, AnImplausibleRiseDoesNotBecomePlausibleWhileItAwaitsConfirmation) {
  run_boot(make_steps({{0, kInitialLitres}, {100, kInitialLitres + 2'200'000}}), 600);
  expect_result(0, 1, true);
}

TEST_F(Metering, ALowBlipAtABootIsNotLogged) {
  run_boot(make_steps({{0, kInitialLitres - 40'000}, {15, kInitialLitres}}), 600);
  expect_result(0, 0, false);
}

TEST_F(Metering, ASlowMeterThatWrapsOntoZeroInASpillLosesNothing) {
  point = {.offset = -65'527, .max_flow_m3s = 30};
  run_boot(make_steps({{0, 65'527}, {120, 65'529}, {180, 65'532}, {240, 0}, {300, 3}}), 1000);
  expect_result(12, 0, false);
}

TEST_F(Metering, AReturnFromAWrongValueNearTheEndOfTheRangeIsNoWrap) {
  point.offset = -1500;
  for (const double wrong_count : {kAllOnes, kAllOnes - 1000}) {
    for (const int64_t reboot_s : {100, 330, 900}) {
      ledger = {}, records = {}, readings = {}, now_s = 0;
      const Script script = make_steps({{0, 1.5e6}, {300, wrong_count}, {600, 1.5e6}});
      run_boot(script, reboot_s);
      run_boot(script, 1200);
      EXPECT_EQ(ledger.total_ml, 0) << wrong_count << ", " << reboot_s;
      expect_unknown(300, 600);
    }
  }
}

TEST_F(Metering, ASentinelThatWaterCouldExplainIsUnknownWhileItLasts) {
  point = {.scale = 0.001, .offset = -20, .max_flow_m3s = 30};
  for (const double sentinel : {0xFFFF, 0x7FFF, 0x8000}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    const Script script = make_steps({{0, 20'000}, {300, sentinel}, {4000, 20'000}, {4200, 21'000}});
    run_boot(script, 3700);
    expect_unknown(300, 3600);
    run_boot(script, 4500);
    expect_unknown(300, 4000);
    expect_result(1, 2, true);
  }
}

TEST_F(Metering, AReadingAboveTheRolloverIsUnknown) {
  point = {.type = RegisterType::kUint32, .scale = 0.001, .offset = -40, .max_flow_m3s = 30, .rollover = 1e5};
  for (const double wrong_count : {0x7FFFFFFF, 100'500}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    run_boot(make_steps({{0, 40'000}, {300, wrong_count}, {900, 40'000}}), 1200);
    expect_unknown(300, 900);
    expect_result(0, 2, true);
  }
}

TEST_F(Metering, ARestartInASpillAfterAResetLosesNothing) {
  point.offset = 0;
  const Script steps = make_steps({{0, 0}, {100, 100'000}, {300, 0}, {400, 30'000}});
  const Script script = [&](double time_s) { return steps(time_s) + 1000 * count_spill_seconds(time_s); };
  run_boot(script, 700);
  now_s += 120;
  run_boot(script, 2700);
  // The reset takes off exactly the step before it.
  EXPECT_EQ(ledger.total_ml, 1'830'000'000);
  expect_suspect(100);
}

TEST_F(Metering, AnOutageOrBlipThatCanHideAWrapIsMarked) {
  point = {.scale = 0.001, .offset = 0, .max_flow_m3s = 2};
  for (const double wrong_count : {std::nan(""), 0.0}) {
    for (int start_s = 700; start_s < 750; start_s += 5) {
      for (int duration_s = 5; duration_s < 120; duration_s += 5) {
        ledger = {}, records = {}, readings = {}, now_s = 500;
        run_boot(
            [&](double time_s) {
              return start_s <= time_s && time_s < start_s + duration_s
                         ? wrong_count
                         : std::fmod(1300 * count_spill_seconds(std::min(time_s, 1000.0)), 65'536);
            },
            1200);
        EXPECT_TRUE(ledger.has_unknown_volume ? ledger.total_ml <= 520'000'000
                                              : ledger.total_ml == 520'000'000)
            << ledger.total_ml << " ml with " << wrong_count << " from " << start_s << " for " << duration_s;
      }
    }
  }
}

TEST_F(Metering, TheRoundingOfTheOffsetIsNeitherWaterNorAFault) {
  for (const double initial_m3 : {5312.6, 5312.4, 100.1234, 100.1236}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    point = {.type = RegisterType::kFloat32, .offset = -std::round(initial_m3 * 1000) / 1000};
    const Script script = make_steps({{0, static_cast<float>(initial_m3)}});
    run_boot(script, 300);
    run_boot(script, 600);
    expect_result(0, 0, false);
  }
}

TEST_F(Metering, AnOutageBetweenTwoUpdatesDoesNotSplitASpill) {
  point.refresh_s = 300;
  const Script script = [](double time_s) {
    return kInitialLitres + 1e5 * std::floor(count_spill_seconds(time_s) / 300);
  };
  run_boot([&](double time_s) { return time_s > 1000 && time_s < 1100 ? std::nan("") : script(time_s); },
           1600);
  now_s += 80;
  run_boot(script, 3000);
  expect_one_spill(600, 1800, 300);
}

TEST_F(Metering, ASlowMetersFlowCountsFromOneLitrePerSecond) {
  for (const int update_s : {5, 45, 60, 270}) {
    for (const double flow_lps : {0.2, 0.8, 1.2}) {
      ledger = {}, records = {}, readings = {}, now_s = 0;
      point.refresh_s = std::max(60, update_s);
      run_boot(
          [&](double time_s) {
            return kInitialLitres + flow_lps * update_s * std::floor(count_spill_seconds(time_s) / update_s);
          },
          3000);
      EXPECT_EQ(find_spills().spills.at(0).count_12_24, flow_lps >= 1 ? 1 : 0)
          << update_s << ", " << flow_lps;
    }
  }
}

TEST_F(Metering, KnownBugASimulatedRunDoesNotCountAFlowUnderOneLitrePerSecond) {
  run_boot([](double time_s) { return kInitialLitres + 0.8 * count_spill_seconds(time_s); }, 3000);
  const int count_12_24 = find_spills().spills.at(0).count_12_24;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_12_24, 1), "count_12_24");
}

TEST_F(Metering, APauseOfDaysBeforeTheStopDoesNotLengthenASpill) {
  constexpr int64_t kPauseS = 3 * 86'400;
  point.refresh_s = 300;
  point.max_flow_m3s = 4;
  run_boot(
      [&](double time_s) {
        now_s += time_s == 2520 ? kPauseS : 0;
        return kInitialLitres + 20 * count_spill_seconds(time_s);
      },
      kPauseS + 3600);
  expect_one_spill(600, 1800, 10);
  EXPECT_EQ(find_spills().spills.at(0).count_12_24, 1);
}

TEST_F(Metering, AnOutageBetweenTwoDryReadingsReducesTheCoverage) {
  run_boot(make_steps({{0, kInitialLitres}, {1005, std::nan("")}, {1360, kInitialLitres}}), 3605);
  EXPECT_NEAR(find_spills().coverage_fraction, 0.9, 0.002);
}

TEST_F(Metering, AnOutageOfDaysIsUnknownFromItsStart) {
  run_boot(make_steps({{0, kInitialLitres}, {1000, std::nan("")}, {200'000, 0}}), 201'000);
  expect_unknown(1000, 200'000);
}

TEST_F(Metering, ARiseAcrossALongSilenceIsALowerBound) {
  run_boot(make_steps({{0, kInitialLitres}}), 300);
  now_s += 4000;
  run_boot(make_steps({{0, kInitialLitres + 7000}}), 5000);
  expect_result(7, 1, false);
  expect_unknown(300, 4300);
}

TEST_F(Metering, ASingleStepThatTheMeterTakesBackIsUnknown) {
  run_boot(make_steps({{0, kInitialLitres}, {300, kInitialLitres + 65'536}, {1200, kInitialLitres}}), 1500);
  expect_unknown(295, 1200);
  expect_result(0, 1, true);
}

TEST_F(Metering, AWrapOntoZeroIsSuspectIfTheNextStepIsNotMeasured) {
  point = {.scale = 0.001, .offset = -55.536, .max_flow_m3s = 5};
  const Script script = [](double time_s) {
    return std::fmod(55'536 + 200 * std::clamp(time_s - 100, 0.0, 50.0) + (time_s > 400 ? 900 : 0), 65'536);
  };
  run_boot(script, 300);
  now_s = 500;
  run_boot(script, 600);
  EXPECT_EQ(ledger.total_ml, 4'000'000);
  expect_suspect(6);
}

TEST_F(Metering, AWrongValueAtABootThatTheMeterTakesBackIsUnknown) {
  const Script script =
      make_steps({{0, kInitialLitres}, {300, kInitialLitres + 65'536}, {600, kInitialLitres}});
  run_boot(script, 280);
  now_s = 320;
  run_boot(script, 1500);
  expect_unknown(280, 600);
  EXPECT_EQ(ledger.total_ml, 0);
}

TEST_F(Metering, ATimeWithoutNumbersIsUnknownAlthoughTheCountIsUnchanged) {
  const Script script = make_steps({{0, kInitialLitres}, {300, std::nan("")}, {1200, kInitialLitres}});
  for (const int64_t stop_s : {100, 600, 1100, 1500}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    run_boot(script, stop_s);
    now_s += 150;
    run_boot(script, 2000);
    expect_unknown(300, 1200);
    expect_result(0, 1, true);
  }
}

TEST_F(Metering, ARestartAroundASlowMetersUpdateLosesNothing) {
  point.refresh_s = 900;
  point.max_flow_m3s = 4;
  const Script script = [](double time_s) {
    return kInitialLitres + 2000 * count_spill_seconds(900 * std::floor(time_s / 900));
  };
  run_boot(script, 1770);
  now_s += 60;
  run_boot(script, 4000);
  expect_result(3600, 0, false);
}

TEST_F(Metering, AMeterThatStandsStillAboveTheCrestIsUnknownAndItsCatchingUpIsNoSpill) {
  depth_script = make_steps({{0, 1}, {1000, 2.2}, {3000, 1}});
  const Script script =
      make_steps({{0, kInitialLitres}, {6000, kInitialLitres + 9e5}, {7000, kInitialLitres + 901'000}});
  run_boot(script, 5000);
  expect_result(0, 1, true);
  expect_unknown(1000, 3000);
  run_boot(script, 8000);
  expect_result(1, 1, true);
  expect_unknown(1000, 6000);
}

TEST_F(Metering, AMeterWhoseCountTakesLongerThanItsPauseIsNotStalled) {
  point = {.scale = 100, .offset = 0};
  depth_script = make_steps({{0, 2.07}});
  run_boot([](double time_s) { return std::floor(time_s / 1200); }, 4000);
  expect_result(300, 0, false);
}

TEST_F(Metering, ACoarseMeterThatCountsAboveTheCrestIsExact) {
  point = {.offset = 0};
  depth_script = make_steps({{0, 1.98}, {600, 2.2}, {2400, 1.98}});
  run_boot([](double time_s) { return std::floor(count_spill_seconds(time_s) / 450); }, 5000);
  expect_result(4, 0, false);
}

TEST(ReadingContextTest, EveryCombinationOfFlagsIsAFiniteValueThatDecodesToItself) {
  for (int bits = 0; bits <= UINT8_MAX; ++bits) {
    const auto flags = static_cast<ReadingFlags>(bits);
    for (const auto& [age_ms, refresh_ms] :
         {std::pair<int64_t, int64_t>{get_max_encoded_age_ms(flags), 60'000},
          {315'000, 960'000},
          {0, 120'000}}) {
      const Record record{.value = encode_reading_context({age_ms, 999, flags, refresh_ms})};
      EXPECT_TRUE(std::isfinite(record.value));
      EXPECT_THAT(decode_reading_context(record), testing::FieldsAre(age_ms, 999, flags, refresh_ms));
    }
  }
}

TEST_F(Metering, AMeterOfWholeCubicMetresGivesTheDurationToOneCount) {
  point = {.offset = 0};
  run_boot([](double time_s) { return std::floor(count_spill_seconds(time_s) / 50); }, 3700);
  expect_one_spill(600, 1800, 50);
  EXPECT_GT(find_spills().coverage_fraction, 0.97);
}

TEST_F(Metering, ASlowMeterGivesTheDurationToOneRefresh) {
  run_boot(
      [](double time_s) { return kInitialLitres + 20 * count_spill_seconds(15 * std::floor(time_s / 15)); },
      3700);
  expect_one_spill(600, 1800, 15);
}

TEST_F(Metering, AnInvalidValueThatVariesIsUnknownWhileItLasts) {
  const Script script = [](double time_s) {
    return time_s < 300 ? kInitialLitres : kAllOnes * std::floor(std::fmod(time_s, 40) / 20);
  };
  run_boot(script, 400);
  EXPECT_TRUE(ledger.state.is_unread());
}

TEST_F(Metering, AnInvalidValueThatVariesStaysUnknownAfterAnExactReturn) {
  const Script script = [](double time_s) {
    return time_s < 300 || time_s >= 1200 ? kInitialLitres
                                          : kAllOnes * std::floor(std::fmod(time_s, 40) / 20);
  };
  run_boot(script, 1300);
  expect_unknown(300, 1200);
  expect_result(0, 1, true);
  EXPECT_FALSE(ledger.state.is_unread());
}

TEST_F(Metering, ASentinelIsUnknownWhileItLasts) {
  run_boot(make_steps({{0, kInitialLitres}, {300, kAllOnes}}), 400);
  const std::array ledgers{std::vector{ledger}};
  const std::array statuses{SiteStatus{.reachability = Reachability::kReachable}};
  EXPECT_TRUE(list_spill_totals({{"A", {}, {{"CSO", true}}}}, ledgers, statuses, 400'000).at(0).is_silent);
}

TEST_F(Metering, ASentinelBelowTheCountStaysUnknownAfterAnExactReturn) {
  point.type = RegisterType::kInt32;
  run_boot(make_steps({{0, kInitialLitres}, {100, -1}, {820, kInitialLitres}}), 1000);
  expect_unknown(100, 815);
  EXPECT_EQ(ledger.total_ml, 0);
  EXPECT_FALSE(ledger.state.is_stalled);
}

TEST_F(Metering, AWrongValueAfterMissingSamplesIsRetracted) {
  run_boot(
      make_steps({{0, kInitialLitres}, {280, NAN}, {300, kInitialLitres + 65'536}, {400, kInitialLitres}}),
      1000);
  expect_result(0, 1, true);
  expect_unknown(280, 400);
}

TEST_F(Metering, AReturnAfterSeveralFallsIsNotBooked) {
  point.offset = -100;
  run_boot(make_steps({{0, 100'000}, {100, 70'000}, {200, 34'464}, {260, 160}, {320, 0}, {380, 100'000}}),
           600);
  expect_unknown(320, 380);
  EXPECT_EQ(ledger.total_ml, 0);
}

TEST_F(Metering, AWrongValueAcrossTheRolloverThatEndsIsUnknown) {
  for (const auto& [count, wrong_count] : {std::pair{991'252.0, 7636.0}, {7636, 991'252}}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    point = {.type = RegisterType::kUint32,
             .scale = 0.001,
             .offset = -count / 1000,
             .max_flow_m3s = 30,
             .rollover = 1e6};
    run_boot(make_steps({{0, count}, {300, wrong_count}, {400, count}}), 900);
    expect_unknown(300, 400);
    EXPECT_EQ(ledger.total_ml, 0) << count;
  }
}

TEST_F(Metering, ImplausibleLevelSamplesDoNotHideAStall) {
  depth_script = [](double time_s) { return std::fmod(time_s, 100) == 0 ? std::nan("") : 2.2; };
  run_boot(make_steps({{0, kInitialLitres}}), 600);
  expect_result(0, 1, true);
}

TEST_F(Metering, ALevelThatStaysImplausibleShowsNoStallButLeavesItsTimeUnknown) {
  depth_script = make_steps({{0, 2.2}, {60, std::nan("")}});
  run_boot(make_steps({{0, kInitialLitres}}), 600);
  expect_result(0, 1, false);
}

TEST_F(Metering, BlipsDoNotHideAStall) {
  depth_script = make_steps({{0, 2.2}});
  run_boot([](double time_s) { return kInitialLitres + (std::fmod(time_s, 60) == 55 ? 1 : 0); }, 600);
  expect_result(0, 1, true);
}

TEST_F(Metering, AStepWhileTheLevelIsFarBelowTheCrestIsUnknown) {
  crest.no_spill_depth_m = 1.5;
  depth_script = make_steps({{0, 1}, {2990, 2.2}, {3020, 1}});
  for (const double count : {kInitialLitres, 0.0}) {
    for (const double error : {65'536, 0}) {  // From 2000 s on.
      ledger = {}, records = {}, readings = {}, now_s = 0;
      point.offset = -count / 1000;
      run_boot(make_steps(
                   {{0, count}, {1200, count + 65'536}, {2000, count + error}, {3000, count + error + 7000}}),
               3300);
      EXPECT_EQ(ledger.total_ml, 7'000'000);
      EXPECT_TRUE(has_alarm);
      expect_unknown(1195, 1200);
    }
  }
}

TEST_F(Metering, AGaugeThatReadsTooLowCostsOnlyTheFirstStepOfASpill) {
  crest.no_spill_depth_m = 1.5;
  run_boot(
      [](double time_s) {
        return kInitialLitres + 100 * count_spill_seconds(60 * std::floor(time_s / 60) - 1200);
      },
      4000);
  expect_result(174, 1, true);
}

TEST_F(Metering, TheLevelDisputesNoStepThatItCannotRuleOut) {
  crest = {.depth_m = 2, .travel_time = ShortDuration(600'000), .no_spill_depth_m = 1.5};
  for (const Script& level : {make_steps({{0, 1.6}}), make_steps({{0, 1}, {1600, 2.2}, {1605, 1}}),
                              make_steps({{0, 1}, {1600, NAN}, {1700, 1}})}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    depth_script = level;
    run_boot(make_steps({{0, kInitialLitres}, {3000, kInitialLitres + 7000}, {4000, kInitialLitres + 7100}}),
             4200);
    expect_result(7.1, std::isnan(level(1600)) ? 1 : 0, false);
  }
}

TEST_F(Metering, AnEarlierHighValueDoesNotHideAReturnToASavedCount) {
  const Script script = make_steps(
      {{0, kInitialLitres}, {100, 2e9}, {200, kInitialLitres}, {300, 0}, {900, kInitialLitres - 1000}});
  run_boot(script, 400);
  now_s = 1000;
  run_boot(script, 1200);
  EXPECT_EQ(ledger.total_ml, 0);
  expect_unknown(300, 1000);
}

TEST_F(Metering, AnUnobservedStepFromOneHighValueToAnotherIsUnknown) {
  const Script script = make_steps({{0, kInitialLitres}, {100, 2e9}, {500, 2e9 + 376'000}});
  run_boot(script, 400);
  now_s = 600;
  run_boot(script, 900);
  EXPECT_EQ(ledger.total_ml, 0);
  expect_unknown(100, 600);
}

TEST_F(Metering, ASmallMaxFlowBoundsARiseAcrossABoot) {
  point.max_flow_m3s = 0.05;
  const Script script =
      make_steps({{0, kInitialLitres}, {300, kInitialLitres + 30'000}, {900, kInitialLitres + 90'000}});
  for (const int64_t start_s : {0, 700, 1400}) {
    now_s = start_s;
    run_boot(script, start_s + 100);
  }
  expect_result(0, 1, false);
  expect_suspect(30);
}

TEST_F(Metering, ASmallMaxFlowAllowsOneCoarseCount) {
  point = {.scale = 100, .offset = 0, .max_flow_m3s = 0.01};
  run_boot(make_steps({{0, 0}, {100, 1}}), 300);
  expect_result(100, 0, false);
}

TEST_F(Metering, AReturnFromZeroThatAResetEndsWithinTheConfirmationIsMarked) {
  run_boot(make_steps({{0, kInitialLitres}, {100, 0}, {500, kInitialLitres + 6000}, {515, 0}}), 700);
  expect_unknown(500, 515);
}

TEST_F(Metering, AWrongValueWithinASpillIsRetractedWhenItEnds) {
  for (const double litres : {65'536, -65'536}) {
    for (const int start_s : {300, 700, 1000, 1015, 2300}) {
      for (const int duration_s : {40, 70, 130, 400, 2500}) {
        SCOPED_TRACE(testing::Message() << litres << " from " << start_s << " for " << duration_s);
        ledger = {}, records = {}, readings = {}, now_s = 0;
        const Script error = make_steps({{0, 0}, {start_s, litres}, {start_s + duration_s, 0}});
        run_boot(
            [&](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s) + error(time_s); },
            5200);
        // The spike's record has up to 60 s of water, and the fall discards 35 s of it.
        EXPECT_THAT(ledger.total_ml, testing::AllOf(testing::Ge(34'100'000), testing::Le(36'000'000)));
        expect_unknown(start_s - 5, start_s);
        expect_unknown(start_s + duration_s - 5, start_s + duration_s);
      }
    }
  }
}

TEST_F(Metering, TheEndOfALowValueThatCountsIsNotBooked) {
  run_boot(make_steps({{0, kInitialLitres},
                       {100, kInitialLitres - 65'536},
                       {200, kInitialLitres - 64'536},
                       {400, kInitialLitres + 1000}}),
           600);
  expect_result(1, 2, true);
}

TEST_F(Metering, ARestoredCountMakesOnlyTheStepOfItsSizeSuspect) {
  point = {.scale = 0.1, .offset = -100};
  run_boot(make_steps({{0, 1000}, {100, 1005}, {130, 1007}, {250, 1008}, {450, 1009}, {700, 1008}}), 900);
  expect_result(0.8, 1, true);
  expect_suspect(0.1);
}

TEST_F(Metering, RestartsDoNotSplitTheFirstSpillOfASlowOrCoarseMeter) {
  for (const RegisterPoint& meter :
       {RegisterPoint{.scale = 0.001, .offset = 0, .refresh_s = 300}, {.offset = 0}}) {
    ledger = {}, records = {}, readings = {}, now_s = 0;
    point = meter;
    const Script script = make_steps({{0, 0}, {300, 1}, {570, 2}, {840, 3}});
    for (const int64_t end_s : {400, 700, 900}) {
      run_boot(script, end_s);
    }
    expect_one_spill(295, 545, 0);
  }
}

TEST_F(Metering, ASpillThatTwoSitesLogIsOneRow) {
  const Script script = [](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s); };
  run_boot(script, 3000);
  const std::vector<StoredRecord> old_readings = readings;
  ledger = {}, records = {}, readings = {}, now_s = 200;
  run_boot(script, 3000);
  const std::vector<StoredRecord> new_readings = readings;
  for (const SiteIndex old_site : {0, 2}) {
    readings.clear();
    for (const StoredRecord& stored : old_readings) {
      readings.push_back({old_site, stored.record, stored.volume_ml > 0 ? encode_lower_bound(0) : 0});
    }
    for (const StoredRecord& stored : new_readings) {
      readings.push_back({1, stored.record, stored.volume_ml});
    }
    std::ranges::stable_sort(readings, {}, &StoredRecord::site);
    expect_one_spill(600, 1800, 0);
    expect_result(36, 1, false);
    expect_unknown(600, 2400);
  }
}

TEST_F(Metering, ASpillAfterAWrongValueKeepsItsStart) {
  const Script error = make_steps({{0, 0}, {100, 256}, {200, 0}});
  run_boot([&](double time_s) { return kInitialLitres + 1000 * count_spill_seconds(time_s) + error(time_s); },
           3000);
  expect_one_spill(600, 1800, 0);
}

TEST_F(Metering, TheAgeOfAStreetsLastReadingIsNoOutage) {
  is_river = false;
  run_boot(make_steps({{0, kInitialLitres}}), 300);
  now_s = 7200;  // As if seven other street meters had logged meanwhile.
  run_boot(make_steps({{0, kInitialLitres + 500}}), 7500);
  expect_result(0.5, 0, false);
}

TEST_F(Metering, ALargeRiseThatNoSiteObservedIsSuspect) {
  is_river = false;
  run_boot(make_steps({{0, kInitialLitres}}), 5000);
  run_boot(make_steps({{0, kInitialLitres + 1e8}}), 5100);
  expect_result(0, 1, false);
  expect_suspect(100'000);
  const std::array outfalls{find_spills()};
  EXPECT_THAT(format_spills_csv(outfalls, 0, 5'100'000), HasSubstr("T01:23:20Z,,,,,0.0,100000.000000\n"));
}

// Each of these has the readings of another history too, and its result is true of both.
using AmbiguousReadings = Metering;

// Or a surge, and a restored count.
TEST_F(AmbiguousReadings, AWrongValueWithinALargeSpillLeavesTheTotalALowerBound) {
  const Script error = make_steps({{0, 0}, {1000, 65'536}, {1400, 0}});
  run_boot([&](double time_s) { return kInitialLitres + 1000 * count_spill_seconds(time_s) + error(time_s); },
           3000);
  EXPECT_TRUE(ledger.has_unknown_volume);
  EXPECT_THAT(ledger.total_ml, testing::AllOf(testing::Ge(1'700'000'000), testing::Le(1'800'000'000)));
  EXPECT_GE(ledger.total_ml + ledger.suspect_ml, 1'800'000'000);
}

// Or a second wrong value.
TEST_F(AmbiguousReadings, ASpillInAnOutageStraightAfterAJumpIsSuspect) {
  for (const auto& [jump, litres] : {std::pair{9e6, 262'144}, {2e9, 4800}}) {
    ledger = {}, records = {}, now_s = 0;
    const Script script = make_steps({{0, kInitialLitres}, {100, jump}, {200, jump + litres}});
    run_boot(script, 140);
    now_s = 260;
    run_boot(script, 400);
    expect_unknown(100, 260);
    EXPECT_EQ(ledger.total_ml, 0);
    expect_suspect(litres / 1000.0);
  }
}

// Or a wrong value that ends.
TEST_F(AmbiguousReadings, ASpillOfOneStepThatAFallTakesOffIsSuspect) {
  run_boot(make_steps({{0, kInitialLitres}, {100, kInitialLitres + 1000}, {400, kInitialLitres}}), 600);
  expect_unknown(95, 400);
  expect_result(0, 1, true);
  expect_suspect(1);
}

// Or a spill of one step, and a reset.
TEST_F(AmbiguousReadings, AWrongValueOnACountOfZeroIsSuspect) {
  point.offset = 0;
  run_boot(make_steps({{0, 0}, {300, 65'536}, {400, 0}}), 600);
  expect_result(0, 1, true);
  expect_suspect(65.536);
}

// Or a reset, and later a spill of the same volume.
TEST_F(AmbiguousReadings, AReturnFromZeroIsSuspectAndTheEarlierSpillKeepsItsTime) {
  point.offset = 0;
  run_boot(make_steps({{0, 0}, {60, 5000}, {1000, 0}, {2000, 5000}}), 2200);
  expect_one_spill(55, 5, 0);
  expect_result(5, 1, true);
  expect_suspect(5);
}

TEST_F(AmbiguousReadings, AResetPutsNoSpillOfALaterDayInDoubt) {
  point.offset = -1;
  run_boot(make_steps({{0, 1000}, {100, 0}, {1000, 10}, {90'000, 5010}}), 90'200);
  expect_result(5.01, 1, true);
}

// Or a level just under the crest. A tank that spills over its rim never stands above it.
TEST_F(AmbiguousReadings, ACountThatStandsWhileTheLevelIsWithinNoiseOfTheCrestIsUnknown) {
  std::mt19937 random(1);
  std::normal_distribution<double> normal;
  depth_script = [&](double time_s) {
    return (time_s < 1000 || time_s >= 3000 ? 1 : 2) + kSensorNoiseM * normal(random);
  };
  run_boot(make_steps({{0, kInitialLitres}}), 4000);
  expect_unknown(1000, 3000);
  expect_result(0, 1, false);
  EXPECT_LT(ledger.fault_time_ms, 0);
}

TEST_F(AmbiguousReadings, ALevelClearlyUnderTheCrestLeavesNoDoubt) {
  std::mt19937 random(1);
  std::normal_distribution<double> normal;
  depth_script = [&](double) { return 2 + kSensorNoiseM * (normal(random) - 3); };
  run_boot(make_steps({{0, kInitialLitres}}), 40'000);
  expect_result(0, 0, false);
}

TEST_F(AmbiguousReadings, ACountThatStandsUnderATidalCrestIsUnknown) {
  crest.uncertain_range_m = 0.5;
  depth_script = make_steps({{0, 1}, {1000, 1.7}, {3000, 1}});
  run_boot(make_steps({{0, kInitialLitres}}), 4000);
  expect_unknown(1000, 3000);
}

// The meter shows 0 until it is reset at 1200 s, in a spill with a head of 3 cm.
TEST_F(AmbiguousReadings, ADeadMeterUnderASmallHeadIsUnknownUntilItCounts) {
  depth_script = make_steps({{0, 1}, {600, 2.03}, {2400, 1}});
  run_boot(
      [](double time_s) {
        return time_s < 100 ? kInitialLitres : 8 * std::max(0.0, count_spill_seconds(time_s) - 600);
      },
      3000);
  expect_result(9.6, 1, true);
  expect_unknown(600, 1200);
}

// Or a reset.
TEST_F(AmbiguousReadings, ASpillsFirstStepOntoZeroIsUnknown) {
  point = {.offset = -65'531, .max_flow_m3s = 5};
  run_boot(make_steps({{0, 65'531}, {120, 0}, {135, 5}}), 1000);
  EXPECT_TRUE(has_alarm);
  EXPECT_TRUE(ledger.total_ml == 10'000'000 || (ledger.total_ml < 10'000'000 && ledger.has_unknown_volume));
}

// Or a device that says "no value".
TEST_F(AmbiguousReadings, ASpillsFirstStepOntoASentinelIsUnknown) {
  point = {.offset = -32'762, .max_flow_m3s = 5};
  run_boot(make_steps({{0, 32'762}, {120, 32'767}, {180, 32'772}, {240, 32'777}}), 1000);
  expect_unknown(115, 180);
  EXPECT_EQ(ledger.total_ml, 5'000'000);
}

// A controller of 12c0ac0 logged 60 m3 for a meter that had counted 40, been reset and counted 20.
TEST_F(AmbiguousReadings, AnUpgradeAfterAResetLeavesItsOwnIntervalUnknown) {
  point.offset = 0;
  Record old_reading = make_overflow_record(0, 0, SpillPhase::kStop, 60'000'000);
  old_reading.key = {++epoch, 1};
  book_record(old_reading, ledger, records);
  ledger.frozen = {pack_key(old_reading.key), ledger.total_ml};
  run_boot(make_steps({{0, 25'000}}), 300);
  EXPECT_TRUE(ledger.has_unknown_volume);
  EXPECT_EQ(ledger.total_ml, 60'000'000);
}

TEST_F(AmbiguousReadings, AWrongValueThatNeverEndsIsUnknownIfTheLevelRulesItOut) {
  crest.no_spill_depth_m = 1.5;
  run_boot(make_steps({{0, kInitialLitres}, {1200, kInitialLitres + 65'536}}), 1500);
  expect_result(0, 1, true);
}

TEST_F(Metering, AClockThatIsSetForwardUnderARunningControllerDoesNotLengthenASpill) {
  const Script script = [](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s); };
  for (const int64_t step_s : {600, 7200}) {
    ledger = {}, records = {}, now_s = 0;
    run_boot(script, 1000);
    shutdowns = {{{epoch, 99}, 1'000'000, RecordKind::kShutdown, 0, 0, 0, step_s * 1000}};
    run_boot(script, 3000, step_s);
    now_s += step_s;
    const std::array outfalls{find_spills()};
    EXPECT_THAT(format_spills_csv(outfalls, 0, now_s * 1000), HasSubstr("Z,1800,36.000000,1,")) << step_s;
  }
}

TEST_F(Metering, AClockThatIsSetForwardWhileTheControllerIsDownDoesNotLengthenASpill) {
  const Script script = [](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s); };
  run_boot(script, 1000);
  run_boot(script, 3000, 600);
  now_s += 600;
  clock_steps = {{0, 2, 1, 600'000}};
  EXPECT_EQ(find_spills().spills.at(0).get_duration_ms(), 1'800'000);
  // The historian measures a step that the controller has logged too.
  shutdowns = {{{1, 99}, 1'000'000, RecordKind::kShutdown, 0, 0, 0, 600'000}};
  clock_steps = {{0, 2, 1, 604'000}};
  EXPECT_EQ(find_spills().spills.at(0).get_duration_ms(), 1'800'000);
}

TEST_F(Metering, AClockThatIsSetAheadOfTheHistoriansDoesNotLengthenASpill) {
  const Script script = [](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s); };
  run_boot(script, 1000);
  run_boot(script, 3000, 3600);
  clock_steps = {{0, 2, 1, 3'600'000}};
  // The report moves the second boot's readings back, but only as far as its own time requires.
  for (int report_index = 0; report_index < 5; ++report_index, now_s += 1000) {
    EXPECT_EQ(find_spills().spills.at(0).get_duration_ms(), 1'800'000) << now_s;
  }
}

TEST_F(Metering, OnlyTheRowsThatRestOnARecordWithoutAReplicaAreProvisional) {
  run_boot(make_steps({{0, kInitialLitres}, {100, kInitialLitres + 1000}, {2000, kInitialLitres + 3000}}),
           2200);
  SpillFinder finder("CSO", now_s * 1000);
  for (const StoredRecord& reading : readings) {
    finder.add_reading(reading, &reading == &readings.back());
  }
  const std::string text =
      format_spills_csv(std::array{finder.finish_deployment(true)}, 0, now_s * 1000, true);
  EXPECT_THAT(text, testing::MatchesRegex(".*,provisional\n.*,1.000000,.*,false\n.*,2.000000,.*,true\n"));
}

// The spill falls before, within or after the boot whose clock is wrong.
class WrongClock : public Metering, public testing::WithParamInterface<std::tuple<int64_t, int>> {};

TEST_P(WrongClock, KeepsTheDuration) {
  constexpr int64_t kStartS = 7200;
  constexpr int64_t kBootS = 3000;
  const auto [error_s, boot_index] = GetParam();
  const int64_t origin_s = kStartS + boot_index * kBootS;
  const Script script = [&](double time_s) {
    return kInitialLitres + 20 * count_spill_seconds(time_s - static_cast<double>(origin_s));
  };
  run_boot(script, kStartS + kBootS);
  run_boot(script, kStartS + 2 * kBootS, error_s);
  run_boot(script, kStartS + 6 * kBootS);
  const OutfallSpills outfall = find_spills();
  ASSERT_EQ(outfall.spills.size(), 1);
  EXPECT_EQ(outfall.spills[0].end_ms - outfall.spills[0].start_ms, 1'800'000);
  // A dry site logs every 15 minutes, which bounds what the readings say of the clock's error.
  EXPECT_NEAR(outfall.spills[0].start_ms / 1000.0, origin_s + 600, boot_index == 1 ? 900 : 0);
}

INSTANTIATE_TEST_SUITE_P(Metering, WrongClock,
                         testing::Combine(testing::Values(3600, -3600), testing::Range(0, 3)));

}  // namespace
}  // namespace stormmesh::test
