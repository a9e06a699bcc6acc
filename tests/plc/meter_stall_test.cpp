// P3: a controller finds a meter that does not count by its own level.
#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

TEST_F(StationTest, SingleInvalidLevelsDoNotHideAStalledMeter) {
  create_station();
  static constexpr MeterConfig kMeter{.refresh = kDefaultMeterRefresh, .confirmation = kMeterConfirmation};
  config.meters = {&kMeter, 1};
  config.overflow_crest = OverflowCrest{.depth_m = 0.5F};
  plc->is_level_invalid = [&] { return plc->now_ms / kSamplePeriod.count() % 20 == 0; };
  boot_controller();
  run_for(600s);
  EXPECT_THAT(list_alarm_changes(AlarmCode::kMeterFault), testing::ElementsAre(1));
}

}  // namespace
}  // namespace stormmesh::test
