// What a site says of an outfall whose meter, level or PLC has failed, against the true spills.
#include <gtest/gtest-spi.h>

#include <cstdlib>

#include "analysis/metering_fixture.h"
#include "analysis/report/spill_summary.h"
#include "core/protocol/spill_counter.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh::test {
namespace {

constexpr double kOverCrestM = 2.25;

class SpillWitness : public Metering {
 protected:
  bool has_spill_alarm(int64_t time_s) const {
    return (conditions.at(time_s).alarm_bits & get_alarm_bit(AlarmCode::kSpill)) != 0;
  }
  SpillDoubts get_doubts(int64_t time_s) const { return conditions.at(time_s).spill_doubts; }
};

TEST_F(SpillWitness, ABlipInDryWeatherRaisesNoSpill) {
  run_boot(make_steps({{0, kInitialLitres}, {1000, kInitialLitres + 64}, {1025, kInitialLitres}}), 2000);
  EXPECT_EQ(spill_alarm_s, 0);
}

TEST_F(SpillWitness, AMeterThatCountsWithoutALevelShowsTheEndOfItsSpill) {
  depth_script = make_steps({{0, 1}, {300, NAN}});
  run_boot([](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s); }, 3000);
  EXPECT_TRUE(has_spill_alarm(2000));
  EXPECT_FALSE(has_spill_alarm(2900));
  EXPECT_EQ(get_doubts(2900), (SpillDoubts{.has_unobserved_outfall = true}));
  EXPECT_EQ(ledger.total_ml, 36'000'000);
}

TEST_F(SpillWitness, ASpillLastsBesideAMeterWithoutNumbersUntilTheLevelFalls) {
  depth_script = make_steps({{0, 1}, {600, kOverCrestM}, {2400, 1}});
  run_boot(
      [](double time_s) { return time_s < 1000 ? kInitialLitres + 20 * count_spill_seconds(time_s) : NAN; },
      3000);
  for (int64_t time_s = 650; time_s < 2400; time_s += 5) {
    ASSERT_TRUE(has_spill_alarm(time_s)) << time_s;
  }
  EXPECT_FALSE(has_spill_alarm(2500) || get_doubts(2500).has_unresolved_spill);
}

TEST_F(SpillWitness, AnOutageOfTheLinkToARunningPlcIsExact) {
  link_outage_script = make_steps({{0, 0}, {1000, 1}, {1600, 0}});
  run_boot(make_steps({{0, kInitialLitres}}), 2000);
  EXPECT_EQ(find_spills().unknown_intervals.size(), 0);
}

TEST_F(SpillWitness, IsolatedSamplesInAnOutageOfTheLinkLeaveItExact) {
  link_outage_script = [](double time_s) { return time_s > 1000 && time_s < 1600 && fmod(time_s, 40) != 0; };
  run_boot(make_steps({{0, kInitialLitres}}), 2000);
  EXPECT_EQ(find_spills().unknown_intervals.size(), 0);
}

TEST_F(SpillWitness, IsolatedSamplesOverTheCrestAreUnknown) {
  link_outage_script = [](double time_s) { return time_s > 1000 && time_s < 1600 && fmod(time_s, 40) != 0; };
  depth_script = make_steps({{0, 1}, {1010, kOverCrestM}, {1590, 1}});
  run_boot(make_steps({{0, kInitialLitres}}), 2000);
  expect_unknown(1400, 1590);
}

// That rise is what raises the alarm, and so pages.
TEST_F(SpillWitness, KnownBugASpillWithinAnOutageOfTheLinkIsObservedAfterIt) {
  link_outage_script = make_steps({{0, 0}, {1000, 1}, {1600, 0}});
  run_boot(make_steps({{0, kInitialLitres}, {1300, kInitialLitres + 12'000}}), 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_spill_alarm(1640)), "has_spill_alarm");
}

TEST_F(SpillWitness, ACoarseMetersSpillInAnOutageOfTheControllerIsUndated) {
  point.scale = 1;
  const Script count = make_steps({{0, 5000}, {100, 5001}, {1300, 5013}});
  run_boot(count, 1000);
  now_s += 420;
  run_boot(count, 2000);
  const SpillSummary summary = summarise_spills(make_finder().finish_deployment(true));
  EXPECT_EQ(summary.volume_ml, 13'000'000);
  EXPECT_LE(summary.duration_ms, 10'000);
  EXPECT_FALSE(summary.is_complete);
}

TEST_F(SpillWitness, IsolatedSamplesWithoutALevelAreUnknown) {
  link_outage_script = [](double time_s) { return time_s > 1000 && time_s < 1600 && fmod(time_s, 40) != 0; };
  depth_script = make_steps({{0, 1}, {1000, NAN}, {1600, 1}});
  run_boot(make_steps({{0, kInitialLitres}}), 2000);
  expect_unknown(1400, 1600);
}

TEST_F(SpillWitness, ASpillThatEndedInAnOutageOfThePlcIsNotObservedAfterIt) {
  for (Script* outage_script : {&link_outage_script, &stop_script}) {
    const auto start_s = static_cast<double>(now_s);
    *outage_script = make_steps({{0, 0}, {start_s + 2000, 1}, {start_s + 2800, 0}});
    depth_script = make_steps({{0, 1}, {start_s + 600, kOverCrestM}, {start_s + 2400, 0.1}});
    run_boot([&](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s - start_s); },
             now_s + 3200);
    EXPECT_TRUE(has_spill_alarm(now_s - 1205));
    for (int64_t time_s = now_s - 400; time_s < now_s; time_s += 5) {
      EXPECT_FALSE(has_spill_alarm(time_s)) << time_s;
    }
    EXPECT_EQ(get_doubts(now_s - 5), SpillDoubts{});
  }
}

// The meter updates once a minute.
TEST_F(SpillWitness, WithAnotherSourceASpillThatOutlastsAnOutageOfThePlcStaysUnresolved) {
  crest.has_other_source = true;
  crest.no_spill_depth_m = 0;
  link_outage_script = make_steps({{0, 0}, {1000, 1}, {1625, 0}});
  run_boot([](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s - fmod(time_s, 60)); },
           3000);
  for (int64_t time_s = 1625; time_s < 2400; time_s += 5) {
    EXPECT_TRUE(has_spill_alarm(time_s) || get_doubts(time_s) == (SpillDoubts{true, true})) << time_s;
  }
}

TEST_F(SpillWitness, ASpillThatOutlastsAnOutageOfThePlcKeepsItsAlarm) {
  link_outage_script = make_steps({{0, 0}, {1000, 1}, {1600, 0}});
  depth_script = make_steps({{0, 1}, {600, kOverCrestM}, {2400, 1}});
  run_boot([](double time_s) { return kInitialLitres + 20 * count_spill_seconds(time_s - fmod(time_s, 60)); },
           3000);
  for (int64_t time_s = 1600; time_s < 2400; time_s += 5) {
    EXPECT_TRUE(has_spill_alarm(time_s) || (time_s < 1610 && get_doubts(time_s).has_unresolved_spill))
        << time_s;
  }
}

TEST_F(SpillWitness, AnOnlySpillInAnOutageOfTheControllerIsUndated) {
  const Script count = make_steps({{0, kInitialLitres}, {1300, kInitialLitres + 12'000}});
  run_boot(count, 1000);
  now_s += 700;
  run_boot(count, 2000);
  const SpillSummary summary = summarise_spills(make_finder().finish_deployment(true));
  EXPECT_EQ(summary.volume_ml, 12'000'000);
  EXPECT_EQ(summary.duration_ms, 5000);
  EXPECT_FALSE(summary.is_complete);
}

TEST_F(SpillWitness, AStopOfThePlcThatEndsWithARestartIsUnknown) {
  const Script count = make_steps({{0, kInitialLitres}});
  stop_script = make_steps({{0, 0}, {930, 1}, {1480, 0}});
  run_boot(count, 1480);
  now_s += 20;
  run_boot(count, 2000);
  expect_unknown(930, 1480);
  EXPECT_TRUE(ledger.has_unknown_volume);
  EXPECT_FALSE(ledger.state.has_failed);
}

// 10 minutes without power, in which the outfall spills and its meter does not count.
TEST_F(SpillWitness, KnownBugWithoutAControlBlockAShortPowerCutIsExact) {
  const Script count = make_steps({{0, kInitialLitres}});
  run_boot(count, 930);
  now_s += 600;
  run_boot(count, 2000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ledger.has_unknown_volume), "has_unknown_volume");
}

TEST_F(SpillWitness, ATotalIsNotExactWhileOnlyStatusesArrive) {
  run_boot(make_steps({{0, kInitialLitres}}), 1000);
  const auto read_total = [&](AlarmCode code, int64_t raised_ms) {
    SiteStatus status;
    status.alarm_raised_ms[static_cast<size_t>(code)] = raised_ms;
    return list_spill_totals({{"R2", {}, {{"CSO", true}}}}, std::array{std::vector{ledger}}, {&status, 1},
                             1'500'000)
        .at(0);
  };
  EXPECT_FALSE(read_total(AlarmCode::kLogFailure, 1'200'000).is_current());
  EXPECT_TRUE(read_total(AlarmCode::kLogFailure, 600'000).is_current());
  EXPECT_TRUE(read_total(AlarmCode::kSpill, 1'200'000).awaits_backlog);
  EXPECT_FALSE(read_total(AlarmCode::kSpill, 600'000).awaits_backlog);
}

TEST_F(SpillWitness, AClearedAlarmWithAStartInTheFutureAwaitsOnlyAReadingAfterItsEnd) {
  run_boot(make_steps({{0, kInitialLitres}}), 1000);
  for (const char* alarm : {"log_failure", "plc_failure"}) {
    for (const int64_t cleared_ms : {600'000, 1'200'000}) {
      SiteStatus status;
      status.cleared_alarms = {{alarm, 7'700'000, cleared_ms}};
      const std::vector<SpillTotal> totals = list_spill_totals(
          {{"R2", {}, {{"CSO", true}}}}, std::array{std::vector{ledger}}, {&status, 1}, 1'500'000);
      EXPECT_EQ(totals.at(0).is_current(), cleared_ms == 600'000) << alarm;
    }
  }
}

TEST_F(SpillWitness, AMissingLevelThatEndsWithARestartIsUnknown) {
  const Script count = make_steps({{0, kInitialLitres}});
  depth_script = make_steps({{0, 1}, {930, NAN}, {2380, 1}});
  run_boot(count, 2380);
  now_s += 20;
  run_boot(count, 3000);
  expect_unknown(930, 2380);
  EXPECT_FALSE(ledger.state.has_failed);
}

TEST_F(SpillWitness, ARestartAfterTheEndOfAnOutageIsExact) {
  const Script count = make_steps({{0, kInitialLitres}});
  stop_script = make_steps({{0, 0}, {930, 1}, {1200, 0}});
  run_boot(count, 1480);
  now_s += 20;
  run_boot(count, 2000);
  ASSERT_EQ(find_spills().unknown_intervals.size(), 1);
  EXPECT_LE(find_spills().unknown_intervals[0].end_ms, 1'200'000);
}

TEST(SpillSummary, RowsThatCountAsOneDischargeKeepTheWeatherOfEach) {
  const auto count_by_weather = [](std::optional<bool> is_first_dry, std::optional<bool> is_second_dry) {
    OutfallSpills outfall;
    outfall.spills = {{.start_ms = 0, .end_ms = 300'000, .is_dry_weather = is_first_dry},
                      {.start_ms = 90'300'000, .end_ms = 90'600'000, .is_dry_weather = is_second_dry},
                      {.start_ms = 99'000'000, .end_ms = 99'300'000, .is_dry_weather = false}};
    outfall.unknown_intervals = {{300'000, 90'300'000}};
    const SpillSummary summary = summarise_spills(outfall);
    EXPECT_EQ(summary.spill_count, 2);
    return std::pair(summary.dry_weather_count, summary.unknown_weather_count);
  };
  EXPECT_EQ(count_by_weather(false, true), std::pair(1, 0));
  EXPECT_EQ(count_by_weather(false, std::nullopt), std::pair(0, 1));
  EXPECT_EQ(count_by_weather(std::nullopt, true), std::pair(1, 0));
  EXPECT_EQ(count_by_weather(true, true), std::pair(1, 0));
  EXPECT_EQ(count_by_weather(false, false), std::pair(0, 0));
}

TEST(SpillTotals, AreNotCurrentUntilTheReadingAfterAnOutageHasArrived) {
  const auto is_current = [](const SiteStatus& status) {
    const std::vector<std::vector<MeterLedger>> ledgers{{{.state = {.time_ms = 600'000, .epoch = 1}}}};
    return list_spill_totals({{.totalisers = {{"CSO", true}}}}, ledgers, {&status, 1},
                             900'000 - status.clock_lead_ms)
        .at(0)
        .is_current();
  };
  EXPECT_TRUE(is_current({.epoch = 1, .cleared_alarms = {{"plc_failure", 300'000, 605'000}}}));
  EXPECT_FALSE(is_current({.epoch = 1, .cleared_alarms = {{"plc_failure", 700'000, 890'000}}}));
  EXPECT_FALSE(is_current({.epoch = 2}));
  EXPECT_TRUE(is_current({.epoch = 1, .clock_lead_ms = -3'600'000}));
}

TEST(StopDetector, TakesAnOutageForAStopUnlessThePlcsClockHasRun) {
  const auto follows_stop = [](std::optional<uint32_t> before_ms, std::optional<uint32_t> after_ms,
                               int failure_count) {
    StopDetector detector;
    detector.add_sample(0, {}, before_ms);
    for (int index = 1; index <= failure_count; ++index) {
      detector.add_sample(5000 * index, PlcFault{}, {});
    }
    return detector.add_sample(600'000, {}, after_ms);
  };
  EXPECT_FALSE(follows_stop(UINT32_MAX - 999, 599'000, 100));
  EXPECT_TRUE(follows_stop(1000, 301'000, 100));
  EXPECT_TRUE(follows_stop(900'000, 5000, 0));
  EXPECT_TRUE(follows_stop({}, {}, 100));
  EXPECT_FALSE(follows_stop({}, {}, 0));
}

enum class Failure : uint8_t { kMissingLevel, kFrozenMeter, kUnreadMeter, kStoppedPlc, kControllerDown };

struct Span {
  int64_t start_s = 0;
  int64_t end_s = 0;
  Failure failure{};

  bool contains(double time_s) const {
    return time_s >= static_cast<double>(start_s) && time_s < static_cast<double>(end_s);
  }
};

// Two days of spills of 20 L/s, under faults of one instrument at a time. The PLC computes the count from the
// level, and each boot may have another clock, whose lead the historian has measured.
class RandomFaults : public SpillWitness {
 public:
  explicit RandomFaults(uint32_t seed) : random_(seed) {
    for (int64_t time_s = draw_s(1000, 20'000); time_s < kEndS - 30'000; time_s += draw_s(1000, 60'000)) {
      spills_.push_back({time_s, time_s + draw_s(600, 5000)});
      time_s = spills_.back().end_s;
    }
    crest.has_meter = seed % 5 != 0;
    // One seed in four has no fault. The others have some near each spill.
    for (const Span& spill : spills_) {
      const int64_t start_s = spill.start_s + draw_s(-600, spill.end_s - spill.start_s);
      if (seed % 4 != 0 && random_() % 2 == 0 && (faults_.empty() || start_s > faults_.back().end_s + 600)) {
        faults_.push_back({start_s, start_s + draw_s(300, 20'000), static_cast<Failure>(random_() % 5)});
      }
    }
  }

  void check_figures_and_states() {
    testing::Message truth;
    for (const std::vector<Span>* spans : {&spills_, &faults_}) {
      truth << (spans == &spills_ ? "spills:" : "; faults:");
      for (const Span& span : *spans) {
        truth << " " << span.start_s << "-" << span.end_s << "/" << static_cast<int>(span.failure);
      }
    }
    SCOPED_TRACE(truth);
    run_boots();
    check_figures();
    check_states();
  }

 private:
  static constexpr int64_t kEndS = 2 * 86'400;
  // A level or a count is confirmed within this time, and a count that has stopped is found out.
  static constexpr int64_t kDelayS = 200;

  void TestBody() override {}

  int64_t draw_s(int64_t min_s, int64_t max_s) {
    return (min_s + static_cast<int64_t>(random_() % (max_s - min_s))) / 5 * 5;
  }

  bool is_spilling(double time_s) const {
    return std::ranges::any_of(spills_, [&](const Span& spill) { return spill.contains(time_s); });
  }
  bool has_failure(Failure failure, double time_s) const {
    return std::ranges::any_of(
        faults_, [&](const Span& fault) { return fault.failure == failure && fault.contains(time_s); });
  }

  double count_litres(double time_s) const {
    int64_t counted_s = 0;
    for (const Span& spill : spills_) {
      const TimeRange range{spill.start_s,
                            std::clamp(static_cast<int64_t>(time_s), spill.start_s, spill.end_s)};
      counted_s += range.to_ms - range.from_ms;
      for (const Span& fault : faults_) {
        const bool loses_water =
            fault.failure != Failure::kUnreadMeter && fault.failure != Failure::kControllerDown;
        counted_s -= loses_water ? range.compute_overlap_ms(fault.start_s, fault.end_s) : 0;
      }
    }
    return !crest.has_meter || has_failure(Failure::kUnreadMeter, time_s)
               ? NAN
               : kInitialLitres + 20 * static_cast<double>(counted_s);
  }

  void run_boots() {
    depth_script = [&](double time_s) {
      return has_failure(Failure::kMissingLevel, time_s) ? NAN : is_spilling(time_s) ? kOverCrestM : 1;
    };
    stop_script = [&](double time_s) { return has_failure(Failure::kStoppedPlc, time_s) ? 1 : 0; };
    const Script script = std::bind_front(&RandomFaults::count_litres, this);
    leads_s_ = {0};
    for (const Span& fault : faults_) {
      if (fault.failure == Failure::kControllerDown) {
        run_boot(script, fault.start_s, leads_s_.back());
        now_s = fault.end_s;
        leads_s_.push_back(random_() % 2 == 0 ? 0 : draw_s(-now_s, 400'000));
      } else if (fault.failure != Failure::kFrozenMeter && random_() % 2 == 0) {  // A power cycle repairs it.
        run_boot(script, fault.end_s - 20, leads_s_.back());
        now_s = fault.end_s;
        leads_s_.push_back(leads_s_.back());
      }
    }
    run_boot(script, kEndS, leads_s_.back());
  }

  void check_figures() const {
    SpillFinder finder = make_finder();
    for (uint32_t index = 0; index < leads_s_.size(); ++index) {
      finder.set_clock_lead(0, index + 1, 1000 * leads_s_[index]);
    }
    const OutfallSpills outfall = finder.finish_deployment(true);
    const SpillSummary summary = summarise_spills(outfall);
    SCOPED_TRACE(format_spills_csv({&outfall, 1}, 0, 1000 * kEndS));
    SpillCounter counter;
    int count_12_24 = 0;
    int64_t duration_s = 0;
    for (const Span& spill : spills_) {
      count_12_24 += counter.count_discharge(1000 * spill.start_s, 1000 * spill.end_s);
      duration_s += spill.end_s - spill.start_s;
    }
    // A restart is bridged, and a level dates each end of a spill to a few samples.
    const int64_t tolerance_s = 240 * std::ssize(faults_) + 15 * std::ssize(spills_);
    EXPECT_LE(summary.volume_ml, 20'000 * duration_s);
    EXPECT_LE(summary.duration_ms / 1000, duration_s + tolerance_s);
    EXPECT_LE(summary.count_12_24, count_12_24);
    EXPECT_LE(summary.spill_count, std::ssize(spills_));
    EXPECT_TRUE(summary.is_complete || !faults_.empty());
    // The level finds a frozen count out only if it stays over the crest for kDelayS.
    const int64_t hidden_s = kDelayS * 2 * std::ranges::count(faults_, Failure::kFrozenMeter, &Span::failure);
    if (summary.is_complete) {
      EXPECT_GE(summary.volume_ml, crest.has_meter ? 20'000 * (duration_s - hidden_s) : 0);
      EXPECT_GE(summary.duration_ms / 1000, duration_s - tolerance_s);
      EXPECT_EQ(summary.count_12_24, count_12_24);
      EXPECT_EQ(summary.spill_count, std::ssize(spills_));
    }
  }

  // The historian keeps the alarm while a spill is unresolved.
  void check_states() const {
    bool is_raised = false;
    int raised_count = 0;
    for (const auto& [time_s, condition] : conditions) {
      const auto [is_unobserved, is_unresolved] = condition.spill_doubts;
      const bool was_raised =
          std::exchange(is_raised, has_spill_alarm(time_s) || (is_raised && is_unresolved));
      raised_count += is_raised && !was_raised ? 1 : 0;
      const auto spill = std::ranges::find_if(spills_, [time_s = time_s](const Span& span) {
        return time_s >= span.start_s + kDelayS && time_s < span.end_s;
      });
      if (spill != spills_.end()) {
        const bool has_meter_fault = (condition.alarm_bits & get_alarm_bit(AlarmCode::kMeterFault)) != 0;
        ASSERT_TRUE(is_raised || is_unobserved || has_meter_fault) << "reads as dry at " << time_s;
        ASSERT_TRUE(is_raised || !was_raised) << "the alarm ends at " << time_s;
      }
    }
    EXPECT_FALSE(is_raised);
    EXPECT_LE(raised_count, std::ssize(spills_));
    EXPECT_TRUE(raised_count == std::ssize(spills_) || !faults_.empty());
  }

  std::mt19937 random_;
  std::vector<Span> spills_;
  std::vector<Span> faults_;
  std::vector<int64_t> leads_s_;  // By boot.
};

uint32_t read_variable(const char* name, uint32_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoul(text) : default_value;
}

TEST(SpillWitnessProperty, ExactFiguresAreTrueAndLowerBoundsHold) {
  const uint32_t first_seed = read_variable("WITNESS_FIRST_SEED", 1);
  const uint32_t end_seed = first_seed + read_variable("WITNESS_SEED_COUNT", 60);
  for (uint32_t seed = first_seed; seed < end_seed; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomFaults(seed).check_figures_and_states();
  }
}

}  // namespace
}  // namespace stormmesh::test
