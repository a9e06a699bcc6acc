// From the plant's buckets to the historian's `rain` view.
#include "model/plant/rain_record.h"
#include "services/historian/store/database.h"
#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

TEST(RainGauges, TheViewHasEachGaugesRainWithAndWithoutAModelledPlc) {
  for (const char* tables : {"", "[plc]\ncloses_connection = true\n"}) {
    const SimulatedRun run({.scenario_tables = tables, .duration_h = 3});
    const HistorianReader reader = run.open_historian();
    const std::vector<std::vector<RainInterval>> intervals = list_gauge_intervals(run.city.model);
    double sum_mm = 0;
    for (const Site& site : run.city.sites) {
      const auto query_rain = [&](std::string_view column) {
        return query_integer(reader.get_database().get_connection(),
                             fmt::format("SELECT {} FROM rain WHERE site = '{}'", column, site.name));
      };
      if (site.rain_gauge == kNoIndex) {
        EXPECT_EQ(query_rain("count(*)"), 0);
        continue;
      }
      const double true_mm = RainRecord{intervals[site.rain_gauge]}.compute_depth_mm(0, INT64_MAX);
      EXPECT_NEAR(query_rain("round(1000 * sum(rain_mm))"), 1000 * true_mm, 200);
      EXPECT_NEAR(query_rain("round(1000 * max(counter_mm))"), 1000 * true_mm, 200);
      EXPECT_EQ(query_rain("sum(iif(coverage = 'complete', time_ms - start_ms, 0))"), 3 * 3'600'000);
      sum_mm += true_mm;
    }
    EXPECT_GT(sum_mm, 10);
    EXPECT_EQ(run.count_alarms(AlarmCode::kRainGaugeFault), 0);
  }
}

TEST(RainGauges, ADeadGaugeRaisesAnAlarmAndClearsIt) {
  for (const std::string tables : {"", "[plc]\ncloses_connection = true\n"}) {
    const SimulatedRun run(
        {.scenario_tables = tables + format_fault("rain_gauge_dead", 600, 300, "fraction = 1"),
         .duration_h = 0.5});
    const auto gauge_count = std::ssize(run.city.scenario.faults[0].sites);
    EXPECT_GT(gauge_count, 0);
    EXPECT_EQ(run.count_alarms(AlarmCode::kRainGaugeFault), 2 * gauge_count);
  }
}

}  // namespace
}  // namespace stormmesh::test
