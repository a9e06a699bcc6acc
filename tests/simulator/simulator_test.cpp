// Runs without faults: the policies, the operators' orders and the time series.
#include "platform/support/input_error.h"
#include "simulation/harness/time_series.h"
#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Field;
using testing::SizeIs;

// The first site with exactly one actuator, a gate.
SiteIndex find_gate_site(const City& city) {
  const auto site = std::ranges::find_if(city.sites, [&](const Site& candidate) {
    return candidate.actuators.size() == 1 &&
           city.model.links[candidate.actuators[0].link].kind == LinkKind::kOrifice;
  });
  return site - city.sites.begin();
}

std::string format_order(const City& city, std::string_view action, double time_s,
                         std::string_view settings = "") {
  const Link& link = city.model.links[city.sites.at(find_gate_site(city)).actuators[0].link];
  return fmt::format("\n[[operator]]\naction = \"{}\"\ntime_s = {}\nasset = \"{}\"\nby = \"test\"\n{}\n",
                     action, time_s, link.name, settings);
}

TEST(Simulator, AnOverrideReachesItsGateAndExpires) {
  const City city = make_city({});
  const SimulatedRun run(
      {.scenario_tables = format_order(city, "override", 300, "setting = 0.75\nfor_s = 900"),
       .duration_h = 1});
  run.expect_recovery();
  std::vector<ActuationRow> rows = run.read_rows<ActuationRow>();
  std::erase_if(rows, [](const ActuationRow& row) {
    return row.reason != Reason::kOverride || row.kind != CommandKind::kSet;
  });
  ASSERT_THAT(rows, SizeIs(testing::Ge(1)));
  EXPECT_THAT(
      rows, Each(AllOf(Field(&ActuationRow::site, find_gate_site(city)), Field(&ActuationRow::value, 0.75F),
                       Field(&ActuationRow::time_ms, AllOf(testing::Gt(300'000), testing::Lt(1'200'000))))));
}

// One of the durations ends between the command of the setting and the one that stores the order.
TEST(Simulator, AShortOverrideIsAcknowledgedExactlyIfItsSettingWasApplied) {
  const City city = make_city({});
  std::string tables;
  for (int index = 1; index <= 16; ++index) {
    tables += format_order(city, "override", 300 * index,
                           fmt::format("setting = {}\nfor_s = {}", 0.5 + index / 64.0, 5 * index - 3));
  }
  const SimulatedRun run({.scenario_tables = tables, .duration_h = 2});
  run.expect_recovery();
  const std::vector<ActuationRow> rows = run.read_rows<ActuationRow>();
  const std::vector<StoredOrder> orders = run.open_historian().read_orders();
  ASSERT_THAT(orders, SizeIs(16));
  for (const StoredOrder& order : orders) {
    const bool was_applied = std::ranges::any_of(rows, [&](const ActuationRow& row) {
      return row.kind == CommandKind::kSet && row.reason == Reason::kOverride && row.value == order.setting;
    });
    EXPECT_EQ(order.state, was_applied ? OrderState::kAcknowledged : OrderState::kExpired) << order.id;
  }
  EXPECT_EQ(orders.front().state, OrderState::kExpired);
  EXPECT_EQ(orders.back().state, OrderState::kAcknowledged);
}

// P1.
TEST(Simulator, ALockoutWaitsForTheHistorianAndHoldsAcrossAPowerLoss) {
  const City city = make_city({});
  const SimulatedRun run({.scenario_tables = format_fault("historian_outage", 0, 600) +
                                             format_order(city, "lockout", 300) +
                                             format_fault("power_loss", 3000, 300, "fraction = 1.0") +
                                             format_order(city, "release", 9000)});
  run.expect_recovery();
  EXPECT_THAT(run.open_historian().read_orders(),
              AllOf(SizeIs(2), Each(Field(&StoredOrder::state, OrderState::kAcknowledged))));
  std::vector<ActuationRow> rows = run.read_rows<ActuationRow>();
  std::erase_if(rows, [&](const ActuationRow& row) { return row.site != find_gate_site(city); });
  const auto lockout = std::ranges::find(rows, CommandKind::kLockout, &ActuationRow::kind);
  ASSERT_LT(lockout + 1, rows.end());
  EXPECT_THAT(lockout->time_ms, AllOf(testing::Gt(600'000), testing::Lt(3'000'000)));
  EXPECT_EQ(lockout[1].kind, CommandKind::kRelease);
  EXPECT_GT(lockout[1].time_ms, 9'000'000);
}

// P1.
TEST(Simulator, ACommandHeldByAPauseAppliesLateOnlyWhileItIsFresh) {
  const std::vector<ActuationRow> fault_free_rows = SimulatedRun({}).read_rows<ActuationRow>();
  const auto command = std::ranges::find_if(fault_free_rows, [](const ActuationRow& row) {
    return row.time_ms >= 3'600'000 && row.not_after_ms == row.time_ms + kActionPeriod.count();
  });
  ASSERT_NE(command, fault_free_rows.end());
  // Up to the pause the run is the fault-free one, so the site decides on the same command.
  const auto measure_delay_ms = [&](double pause_s) -> std::optional<int64_t> {
    const SimulatedRun run(
        {.scenario_tables = format_fault("pause", command->time_ms / 1000.0, pause_s, "fraction = 1.0")});
    run.expect_recovery();
    for (const ActuationRow& row : run.read_rows<ActuationRow>()) {
      if (row.site == command->site && row.key == command->key) {
        return row.time_ms - command->time_ms;
      }
    }
    EXPECT_GT(run.summary.plant_statistics.refused_command_count, 0);
    return std::nullopt;
  };
  EXPECT_EQ(measure_delay_ms(7), kSamplePeriod.count());
  EXPECT_EQ(measure_delay_ms(11), std::nullopt);
}

TEST(Simulator, TheTimeSeriesEndsAtTheSummary) {
  const SimulatedRun run({.duration_h = 1.01});
  const std::vector<TimeSeriesFrame> frames = read_time_series(run.directory.get_path());
  ASSERT_THAT(frames, SizeIs(32));
  EXPECT_EQ(frames[1].time_ms, 120'000);
  EXPECT_EQ(frames.back().ledger, run.summary.ledger);
  EXPECT_THAT(frames.back().node_depths_mm, SizeIs(run.city.model.nodes.size()));
  EXPECT_THAT(frames.back().mesh.site_activities, testing::Contains(SiteActivity::kMesh));
  EXPECT_GT(frames.back().mesh.frame_count, frames[1].mesh.frame_count);
}

TEST(Simulator, ATimeSeriesCutShortByACrashContinuesWithoutRepeats) {
  const SimulatedRun run({.policy = Policy::kPassive, .duration_h = 0.2});
  const std::filesystem::path path = run.directory.get_path() / kTimeSeriesFileName;
  resize_file(path, file_size(path) - 10);
  EXPECT_THAT(read_time_series(run.directory.get_path()), SizeIs(6));

  const std::unique_ptr<Hydraulics> hydraulics =
      make_hydraulics(run.city, PlantBackend::kNative, PlantUse::kPassive);
  hydraulics->warm_up(nullptr);
  TimeSeriesWriter(run.directory.get_path(), run.city).append(240'000, *hydraulics);
  EXPECT_THAT(read_time_series(run.directory.get_path()), SizeIs(3));

  run.directory.write_file(kTimeSeriesFileName, "stormmesh time series 2\n");
  EXPECT_THROW(read_time_series(run.directory.get_path()), InputError);
}

}  // namespace
}  // namespace stormmesh::test
