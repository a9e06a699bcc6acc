// The mesh rests in dry weather, and rain, a level or an order still gets its response.
#include <ranges>

#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kHourMs = 3'600'000;

// Dry but for `mm_per_h` at every gauge from 3 to 4 h.
RunSpecification make_dry_spell(const std::string& tables, double duration_h, int mm_per_h = 0) {
  return {
      .scenario_tables = tables, .duration_h = duration_h, .rain_steps = {{0, 0}, {180, mm_per_h}, {240, 0}}};
}

RunSpecification keep_awake(RunSpecification specification) {
  specification.may_rest = false;
  return specification;
}

// The times at which any site logged the start of a rest, or else its end.
std::vector<int64_t> list_transitions_ms(const SimulatedRun& run, bool is_start) {
  std::vector<int64_t> times_ms;
  for (const StoredRecord& stored : run.read_records()) {
    const Record& record = stored.record;
    if (record.kind == RecordKind::kPermit &&
        (PermitState{record.detail} == PermitState::kResting) == is_start) {
      times_ms.push_back(record.time_ms);
    }
  }
  return times_ms;
}

ptrdiff_t count_actuator_sites(const City& city) {
  return std::ranges::count_if(city.sites, [](const Site& site) { return !site.actuators.empty(); });
}

const Site& find_gate_site(const City& city) {
  return *std::ranges::find_if(city.sites | std::views::reverse, [&](const Site& site) {
    return site.actuators.size() == 1 && city.model.links[site.actuators[0].link].kind == LinkKind::kOrifice;
  });
}

std::string format_order(std::string_view action, std::string_view settings = "") {
  const City city = make_city({});
  return fmt::format("\n[[operator]]\naction = \"{}\"\ntime_s = 3600\nasset = \"{}\"\nby = \"test\"\n{}\n",
                     action, city.model.links[find_gate_site(city).actuators[0].link].name, settings);
}

TEST(Rest, ADryDayHasFewFramesAndNoCommandOrTrip) {
  const SimulatedRun run(make_dry_spell("", 24));
  const SimulatedRun awake_run(keep_awake(make_dry_spell("", 24)));
  run.expect_recovery();
  EXPECT_EQ(std::ssize(list_transitions_ms(run, true)), count_actuator_sites(run.city));
  EXPECT_THAT(list_transitions_ms(run, false), testing::IsEmpty());
  EXPECT_EQ(run.count_actuations(1500, INT32_MAX), 0);
  EXPECT_EQ(run.count_alarms(AlarmCode::kHardwareTrip), 0);
  EXPECT_LT(run.summary.sites.frame_count, awake_run.summary.sites.frame_count / 8);
}

TEST(Rest, RainWakesEverySiteWithinFourMinutesAndTheyRestAgain) {
  const SimulatedRun run(make_dry_spell("", 12, 10));
  run.expect_recovery();
  const std::vector<int64_t> wakes_ms = list_transitions_ms(run, false);
  EXPECT_EQ(std::ssize(wakes_ms), count_actuator_sites(run.city));
  EXPECT_THAT(wakes_ms,
              testing::Each(testing::AllOf(testing::Gt(3 * kHourMs), testing::Le(3 * kHourMs + 240'000))));
  EXPECT_EQ(list_transitions_ms(run, true).size(), 2 * wakes_ms.size());
  EXPECT_EQ(run.count_alarms(AlarmCode::kHardwareTrip), 0);
}

// The audit excuses a rest in up to 2 mm/h.
TEST(Rest, ADrizzleJustAboveTheLeakKeepsEverySiteAwake) {
  const SimulatedRun run({.duration_h = 7, .rain_steps = {{0, 0}, {180, 1.5}, {420, 0}}});
  run.expect_recovery();
  const std::vector<int64_t> wakes_ms = list_transitions_ms(run, false);
  EXPECT_EQ(std::ssize(wakes_ms), count_actuator_sites(run.city));
  // The third tip is the first cause.
  EXPECT_THAT(wakes_ms, testing::Each(testing::Le(3 * kHourMs + 3 * 480'000 + 240'000)));
  EXPECT_THAT(list_transitions_ms(run, true), testing::Each(testing::Lt(3 * kHourMs)));
}

TEST(Rest, WithDeadGaugesTheLevelsWakeTheMeshAndItSavesAsMuch) {
  const std::string fault = format_fault("rain_gauge_dead", 0, 8 * 3600, "fraction = 1");
  RunSpecification specification = make_dry_spell(fault, 8, 15);
  const SimulatedRun run(specification);
  const SimulatedRun awake_run(keep_awake(specification));
  specification.policy = Policy::kPassive;
  const int64_t passive_ml = SimulatedRun(specification).get_spill_ml();
  run.expect_recovery();
  EXPECT_GT(passive_ml - awake_run.get_spill_ml(), passive_ml / 4);
  EXPECT_GT(passive_ml - run.get_spill_ml(), (passive_ml - awake_run.get_spill_ml()) * 95 / 100);
}

TEST(Rest, LevelGaugesThatHaveDriftedDownwardStillWakeTheMesh) {
  const SimulatedRun run(
      make_dry_spell(format_fault("rain_gauge_dead", 0, 5 * 3600, "fraction = 1") +
                         format_fault("sensor_drift", 0, 5 * 3600, "fraction = 1", "-0.05"),
                     5, 15));
  const std::vector<StoredRecord> records = run.read_records();
  int64_t first_spill_ms = 5 * kHourMs;
  for (const StoredRecord& stored : records) {
    first_spill_ms = stored.volume_ml > 0 ? std::min(first_spill_ms, stored.record.time_ms) : first_spill_ms;
  }
  // The spill itself is a cause after 5 minutes.
  EXPECT_THAT(list_transitions_ms(run, false), testing::Contains(testing::Lt(first_spill_ms + 200'000)));
}

TEST(Rest, ABlockageInDryWeatherWakesTheMesh) {
  const SimulatedRun run(make_dry_spell(format_order("override", "setting = 0\nfor_s = 28800"), 9));
  run.expect_recovery();
  EXPECT_EQ(std::ssize(list_transitions_ms(run, false)), count_actuator_sites(run.city));
  EXPECT_EQ(run.count_alarms(AlarmCode::kHardwareTrip), 0);
}

TEST(Rest, ALockoutReachesASiteAtRestWithinAMinuteAndWakesNothing) {
  const SimulatedRun run(make_dry_spell(format_order("lockout"), 2));
  run.expect_recovery();
  EXPECT_EQ(run.count_actuations(3600, 3660), 1);
  EXPECT_THAT(list_transitions_ms(run, false), testing::IsEmpty());
}

TEST(Rest, AStuckLevelGaugeStillRaisesItsAlarm) {
  const std::string sites = fmt::format("sites = [\"{}\"]", find_gate_site(make_city({})).name);
  const SimulatedRun run(make_dry_spell(format_fault("sensor_stuck", 3610, 150, sites), 2));
  EXPECT_EQ(run.count_alarms(AlarmCode::kSuspectSensor), 2);
  EXPECT_THAT(list_transitions_ms(run, false), testing::IsEmpty());
}

}  // namespace
}  // namespace stormmesh::test
