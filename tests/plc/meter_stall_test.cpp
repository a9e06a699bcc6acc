// P3: a controller finds a meter that does not count, by its own level or the PLC's clock.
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

class RiverMeterTest : public StationTest {
 protected:
  void SetUp() override {
    create_station();
    config.meters = {&kMeter, 1};
    config.log.is_river_totaliser[0] = true;
    boot_controller();
    run_for(120s);
  }

  int64_t count_records(RecordKind kind, auto detail) const {
    return std::ranges::count(list_records(kind), static_cast<uint8_t>(detail), &Record::detail);
  }

  // Calls `action` once, after the next request for the control block has been sent.
  void delay_next_request(std::function<void()> action) {
    plc->inject_fault = [this, action = std::move(action)](uint16_t address) mutable {
      if (address == plc->get_address(0) && action) {
        std::exchange(action, nullptr)();
      }
      return std::optional<PlcFault>{};
    };
  }

 private:
  static constexpr MeterConfig kMeter{.refresh = kDefaultMeterRefresh, .confirmation = kMeterConfirmation};
};

TEST_F(RiverMeterTest, ADelayBeforeOrAfterThePlcReadsItsClockIsNoStop) {
  delay_next_request([&] { plc->advance_time(100s); });
  run_for(300s);
  plc->response_delay = 100s;
  run_for(300s);
  EXPECT_EQ(count_records(RecordKind::kOverflow, SpillPhase::kAtCrest), 0);
}

TEST_F(RiverMeterTest, ARestartOfThePlcDuringADelayedRequestIsAStop) {
  delay_next_request([&] {
    plc->advance_time(100s);
    plc->restart_program();
  });
  run_for(300s);
  EXPECT_EQ(count_records(RecordKind::kOverflow, SpillPhase::kAtCrest), 1);
}

TEST_F(RiverMeterTest, ASilentPlcIsLoggedOnceAsUnobserved) {
  plc->inject_fault = [](uint16_t /*address*/) { return std::optional(PlcFault{}); };
  run_for(300s);
  EXPECT_EQ(count_records(RecordKind::kMeter, MeterReport::kUnobserved), 1);
}

}  // namespace
}  // namespace stormmesh::test
