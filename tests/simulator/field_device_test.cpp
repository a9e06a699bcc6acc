// P3: storms through a deployment's Modbus code, with imperfect PLCs and meters.
#include <map>
#include <ranges>
#include <set>

#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

constexpr const char* kAll = "fraction = 1.0";

TEST(FieldDevices, P3StaysExactWithAwkwardPlcsAndSlowMeters) {
  const SimulatedRun run(
      {.scenario_tables = "[meters]\nrefresh_s = 15\ninitial_m3 = 5000\n"
                          "[plc]\ncloses_connection = true\nmin_gap_ms = 30\nshows_writes_late = true\n" +
                          format_fault("plc_bad_response", 5400, 600, kAll, "0.05")});
  run.expect_recovery();
  EXPECT_GT(run.get_spill_ml(), 0);
  EXPECT_GT(run.count_actuations(0, 14'400), 0);
  EXPECT_THAT(format_audit_report(run.summary.audit), testing::HasSubstr("closes to 0 ml"));
}

TEST(FieldDevices, TheAuditReportsWhatFaultyMetersMiss) {
  const SimulatedRun run({.scenario_tables = format_fault("meter_jump", 6000, 0, kAll, "4e6")});
  run.expect_recovery();
  EXPECT_GT(run.count_alarms(AlarmCode::kMeterFault), 0);
  EXPECT_THAT(format_audit_report(run.summary.audit),
              testing::ContainsRegex("with [1-9][0-9]* steps of unknown volume"));
}

TEST(FieldDevices, TheLevelExposesAMeterThatNeverCounts) {
  const SimulatedRun run({.scenario_tables = format_fault("meter_zero", 600, 90'000, kAll)});
  EXPECT_GT(run.count_alarms(AlarmCode::kMeterFault), 0);
  EXPECT_THAT(format_audit_report(run.summary.audit),
              testing::ContainsRegex("with [1-9][0-9]* steps of unknown volume"));
}

TEST(FieldDevices, TheLevelExposesAPlausibleJumpInDryWeather) {
  const SimulatedRun run(
      {.scenario_tables = format_fault("meter_jump", 1500, 0, kAll, "50"), .duration_h = 1});
  EXPECT_GT(run.count_alarms(AlarmCode::kMeterFault), 0);
  EXPECT_THAT(format_audit_report(run.summary.audit),
              testing::ContainsRegex("with [1-9][0-9]* steps of unknown volume"));
}

TEST(FieldDevices, NoStatusPassesARejectedLevelOffAsADepth) {
  // Each site's true depth is between the two wrong ones, once the storm has begun.
  for (const auto& [kind, value] : {std::pair("plc_invalid_level", "29"), {"sensor_spike", "50"}}) {
    const SimulatedRun run({.scenario_tables = format_fault(kind, 5400, 300, kAll, value), .duration_h = 2});
    size_t unknown_count = 0;
    for (size_t site = 0; site < run.city.sites.size(); ++site) {
      int64_t previous_mm = 0;
      for (const StatusSample& sample : run.open_historian().read_status_history(site, 5'200'000)) {
        const std::optional<int64_t> depth_mm = sample.get_depth_mm();
        unknown_count += depth_mm ? 0 : 1;
        EXPECT_FALSE(depth_mm > 50'000 || (depth_mm == 0 && previous_mm > 100))
            << kind << " at site " << site;
        previous_mm = depth_mm.value_or(previous_mm);
      }
    }
    EXPECT_GT(unknown_count, 0) << kind;
  }
}

TEST(FieldDevices, ASiteWhoseWallClockJumpsBootsAgainWithThatDate) {
  for (const int64_t step_s : {-3000, 86'400}) {
    const SimulatedRun run({.scenario_tables = "[plc]\ncloses_connection = true\n" +
                                               format_fault("clock_jump", 5400, 1800, "fraction = 0.5",
                                                            std::to_string(step_s))});
    run.expect_recovery();
    std::set<std::pair<uint32_t, int64_t>> boots;  // The epoch and the time in s.
    run.open_historian().scan_records_of_kind(RecordKind::kBoot, [&](const StoredRecord& stored) {
      boots.emplace(stored.record.key.epoch, stored.record.time_ms / 1000);
    });
    using testing::Pair;
    EXPECT_THAT(boots, testing::ElementsAre(Pair(1, 0), Pair(2, 5400 + step_s), Pair(3, 7200)));
  }
}

// The longest time until the historian's status of a site shows its dead PLC.
int64_t measure_alarm_delay_s(int64_t start_s, const char* sites) {
  const City city =
      make_city({.scenario_tables = format_fault("plc_outage", start_s, 600, sites), .duration_h = 2});
  const TemporaryDirectory directory;
  std::map<SiteIndex, int64_t> delays_s;
  RunOptions options{.output_directory = directory.get_path(), .commit_period_ms = 5000};
  options.observe_period = [&](int64_t time_ms) {
    if (const int64_t delay_s = time_ms / 1000 - start_s; delay_s >= 0 && delay_s < 600) {
      const std::vector<SiteStatus> statuses =
          HistorianReader(directory.get_path() / kHistorianFileName).read_statuses();
      for (const SiteIndex site : city.scenario.faults.front().sites) {
        if ((statuses[site].alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) == 0) {
          delays_s[site] = delay_s + 5;
        }
      }
    }
  };
  simulate(city, options);
  return std::ranges::max(delays_s | std::views::values);
}

TEST(FieldDevices, ADeadPlcIsAnAlarmAtTheHistorianWithinTwoMinutesInAnyWeather) {
  for (const int64_t start_s : {900, 5400}) {
    for (const char* sites : {"fraction = 0.1", kAll}) {
      const int64_t delay_s = measure_alarm_delay_s(start_s, sites);
      RecordProperty(fmt::format("delay_s from {} s, {}", start_s, sites), delay_s);
      EXPECT_LE(delay_s, 120) << start_s << ", " << sites;
    }
  }
}

}  // namespace
}  // namespace stormmesh::test
