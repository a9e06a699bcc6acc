// P1: the PLC retains the version of its site's configuration, and an earlier one does not drive it.

#include <gtest/gtest-spi.h>

#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

constexpr uint32_t kTestStamp = 0x9E3779B9;

class ConfigMarkTest : public StationTest {
 protected:
  ConfigMarkTest() {
    create_station();
    plc->header.test_stamp = plc->map.test_stamp = kTestStamp;
  }

  // Returns whether the boot may drive.
  bool run_version(uint32_t version, uint32_t deployment_id = 7) {
    plc->map.config_mark = ConfigMark::make(deployment_id, version);
    const bool may_drive = boot_controller().may_drive;
    run_for(30s);
    return may_drive;
  }
};

TEST_F(ConfigMarkTest, OnlyTheLatestVersionDrivesAlsoWithAnEmptyDisk) {
  EXPECT_TRUE(run_version(1));
  EXPECT_EQ(plc->header.test_stamp, kTestStamp);
  EXPECT_TRUE(run_version(3));
  medium.erase();
  EXPECT_FALSE(run_version(1));
  EXPECT_FALSE(run_version(2));
  EXPECT_TRUE(run_version(3));
  EXPECT_TRUE(run_version(5000));
  EXPECT_FALSE(run_version(4000));
  EXPECT_TRUE(run_version(5001));
}

TEST_F(ConfigMarkTest, AnotherDeploymentStartsAgainAfterATest) {
  EXPECT_TRUE(run_version(9));
  EXPECT_FALSE(run_version(1, 8));
  plc->header.test_stamp = kTestStamp;
  EXPECT_TRUE(run_version(1, 8));
  EXPECT_TRUE(run_version(2, 8));
  EXPECT_FALSE(run_version(1, 8));
}

TEST_F(ConfigMarkTest, NoVersionMakesAnUntestedPlcPass) {
  for (const uint32_t value : {0U, ~kTestStamp, kTestStamp ^ 1U << 21}) {
    plc->header.test_stamp = value;
    EXPECT_FALSE(run_version(3));
    EXPECT_EQ(plc->header.test_stamp, value);
  }
}

TEST_F(ConfigMarkTest, AStampThatDiffersOnlyInTheBitsOfTheMarkIsNeitherDrivenNorOverwritten) {
  for (const uint32_t difference : {0x1F'FFFEU, 0x8'0004U, 7U << 13 | 900U << 1}) {
    plc->header.test_stamp = kTestStamp ^ difference;
    EXPECT_FALSE(run_version(3));
    EXPECT_EQ(plc->header.test_stamp, kTestStamp ^ difference);
  }
}

TEST_F(ConfigMarkTest, AnotherSitesPlcGetsNoWriteAndOneWithOtherCutOutsTakesLockouts) {
  constexpr uint32_t kFormerStamp = 0x12345679;
  plc->map.site_stamps = {kTestStamp, kFormerStamp};
  for (const uint32_t stamp : {0x7654'3211U, kFormerStamp}) {
    plc->header.test_stamp = stamp;
    EXPECT_FALSE(run_version(2));
    execute_order({.id = 1, .action = OrderAction::kLockout});
    EXPECT_EQ(plc->pumps[0].is_locked_out, stamp == kFormerStamp);
    EXPECT_EQ(plc->write_count > 0, stamp == kFormerStamp);
  }
}

// A renamed site's PLC has another site's stamp too, and its spills must still be logged.
TEST_F(ConfigMarkTest, KnownBugTheReadingsOfAnotherSitesPlcAreAccepted) {
  plc->map.site_stamps = {kTestStamp};
  plc->header.test_stamp = 0x7654'3211U;
  HeapArena arena(16'384);
  PlcIo io(ModbusClient(*plc, *plc, ModbusFraming::kTcp, 1), plc->map.get_layout(), *plc, arena.reset());
  const bool has_readings = io.poll_sample(0).sample.has_readings;
  ASSERT_EQ(io.get_defect().value_or(PlcFault{}).error, PlcError::kOtherSite);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_readings), "has_readings");
}

// Nothing tells another site's PLC with the stamp 0 from the site's own replacement.
TEST_F(ConfigMarkTest, KnownBugAnUntestedPlcOfAnotherSiteTakesALockout) {
  plc->map.site_stamps = {kTestStamp};
  plc->header.test_stamp = 0;
  ASSERT_FALSE(run_version(2));
  execute_order({.id = 1, .action = OrderAction::kLockout});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(plc->pumps[0].is_locked_out), "is_locked_out");
}

TEST_F(ConfigMarkTest, AStampThatDecodesAsAnotherDeploymentsMarkTakesReleasesAndNoLockout) {
  plc->map.site_stamps = {kTestStamp};
  ASSERT_TRUE(run_version(2));
  execute_order({.id = 1, .action = OrderAction::kLockout});
  ASSERT_TRUE(plc->pumps[0].is_locked_out);
  plc->header.test_stamp = kTestStamp ^ 0x8'0004U;
  EXPECT_FALSE(run_version(2));
  execute_order({.id = 2, .target_id = 1});
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
  execute_order({.id = 3, .action = OrderAction::kLockout});
  EXPECT_FALSE(plc->pumps[0].is_locked_out);
}

TEST_F(ConfigMarkTest, ARefusedMarkBlocksNoCommand) {
  plc->inject_fault = [&](uint16_t address) {
    return address == plc->get_address(kTestStampOffset) ? std::optional(PlcFault{PlcError::kException, 2})
                                                         : std::nullopt;
  };
  store_override(0, 1);
  EXPECT_TRUE(run_version(2));
  run_for(120s);
  EXPECT_TRUE(plc->pumps[0].is_driven && plc->pumps[0].is_running);
  EXPECT_EQ(plc->pumps[0].trip_count, 0);
}

}  // namespace
}  // namespace stormmesh::test
