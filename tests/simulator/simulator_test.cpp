// Runs without faults: the policies, the operators' orders and the time series.
#include "runtime/time_series.h"
#include "simulator/simulated_run.h"
#include "support/input_error.h"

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
  std::erase_if(rows, [](const ActuationRow& row) { return row.reason != Reason::kOverride; });
  ASSERT_THAT(rows, SizeIs(testing::Ge(1)));
  EXPECT_THAT(
      rows, Each(AllOf(Field(&ActuationRow::site, find_gate_site(city)), Field(&ActuationRow::value, 0.75F),
                       Field(&ActuationRow::time_ms, AllOf(testing::Gt(300'000), testing::Lt(1'200'000))))));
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
TEST(Simulator, CommandsHeldByAPauseApplyLateOnlyWhileTheyAreFresh) {
  const auto run_pauses = [](double duration_s) {
    std::string faults;
    // An odd number of samples apart, so that pauses meet decisions whichever samples those fall on.
    for (int start_s = 3600; start_s < 7000; start_s += 105) {
      faults += format_fault("pause", start_s, duration_s, "fraction = 1.0");
    }
    const SimulatedRun run({.scenario_tables = faults, .duration_h = 2.5});
    run.expect_recovery();
    const auto late_count = std::ranges::count_if(run.read_rows<ActuationRow>(), [](const ActuationRow& row) {
      return row.time_ms > row.sample_time_ms;
    });
    return std::pair(late_count, run.summary.plant_statistics.refused_command_count);
  };
  EXPECT_GT(run_pauses(7).first, 0);
  EXPECT_THAT(run_pauses(11), testing::Pair(0, testing::Gt(0)));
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
