#include "core/controller/calibration.h"

#include <gtest/gtest.h>

#include <optional>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/superblock.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"
#include "log/test_disk.h"

namespace stormmesh::test {
namespace {

class CalibrationTest : public testing::Test {
 protected:
  void boot_site(SiteMode mode, uint32_t epoch) {
    config.mode = mode;
    calibration.emplace(config, disk, epoch);
  }

  // Returns the corrected reading after ten minutes at `depth_m`, and sets `corrected_outlet_m`.
  float hold_level(float depth_m, float outlet_m = 0.05F) {
    const std::array readings{ActuatorReading{.downstream_depth_m = outlet_m}};
    Sample sample{.depth_m = depth_m, .actuators = readings};
    for (int index = 0; index < 60; ++index) {
      sample.time_ms = time_ms += kActionPeriod.count();
      calibration->update_offsets(sample);
    }
    Calibration::Readings buffer;
    const Sample corrected = calibration->correct_sample(sample, buffer);
    corrected_outlet_m = corrected.actuators[0].downstream_depth_m;
    return corrected.depth_m;
  }

  std::array<ActuatorConfig, 1> gates{{{.low_outlet_depth_m = 0.05F}}};
  SiteConfig config{
      .sensor_noise_m = 0.01F, .reach = {.full_depth_m = 2, .low_depth_m = 0.06F}, .actuators = gates};
  TestDisk disk;
  std::optional<Calibration> calibration;
  int64_t time_ms = 0;
  float corrected_outlet_m = 0;
};

TEST_F(CalibrationTest, ASewerThatMatchesItsModelIsNeverCorrected) {
  boot_site(SiteMode::kMesh, 1);
  for (const float depth_m : {0.07F, 0.3F, 0.3F, 1.0F}) {
    EXPECT_EQ(hold_level(depth_m), depth_m);
  }
  EXPECT_TRUE(disk.bytes.empty());
}

TEST_F(CalibrationTest, OffsetsFromShadowModeOutlastRebootsAndFadeOutBelowTheLimit) {
  boot_site(SiteMode::kShadow, 1);
  hold_level(1.5F, 0.8F);  // The pilot starts in a storm.
  hold_level(0.26F, 0.35F);
  boot_site(SiteMode::kMesh, 2);
  EXPECT_EQ(hold_level(1.5F), 1.5F);
  boot_site(SiteMode::kMesh, 3);
  EXPECT_NEAR(hold_level(0.26F), 0.04, 0.02);
  EXPECT_GT(hold_level(0.56F), 0.3);
}

TEST_F(CalibrationTest, EachGaugeHasItsOwnOffset) {
  boot_site(SiteMode::kShadow, 1);
  EXPECT_EQ(hold_level(0.06F, 0.35F), 0.06F);
  EXPECT_NEAR(corrected_outlet_m, 0.03, 0.02);
}

TEST_F(CalibrationTest, AnOffsetEndsOnceTheGaugeIsRepaired) {
  boot_site(SiteMode::kMesh, 1);
  EXPECT_LT(hold_level(0.3F), 0.06);
  hold_level(0.06F);
  EXPECT_EQ(hold_level(0.3F), 0.3F);
  boot_site(SiteMode::kMesh, 2);
  EXPECT_EQ(hold_level(0.3F), 0.3F);
}

TEST_F(CalibrationTest, StoredWaterAtABootIsNoOffset) {
  boot_site(SiteMode::kMesh, 1);
  hold_level(1.0F);
  EXPECT_EQ(hold_level(0.3F), 0.3F);
  boot_site(SiteMode::kMesh, 2);
  EXPECT_EQ(hold_level(0.3F), 0.3F);
}

TEST_F(CalibrationTest, OnlyASteadyLevelInShadowModeConfirmsAnOffset) {
  const auto hold_for_an_hour = [&](float depth_m, float fall_m) {
    for (int step = 0; step < 6; ++step) {
      hold_level(depth_m - fall_m * static_cast<float>(step) / 6);
    }
  };
  boot_site(SiteMode::kMesh, 1);
  hold_for_an_hour(0.4F, 0);
  EXPECT_TRUE(calibration->has_large_unconfirmed_offset());
  boot_site(SiteMode::kShadow, 2);
  hold_for_an_hour(0.4F, 0.15F);
  boot_site(SiteMode::kMesh, 3);
  EXPECT_TRUE(calibration->has_large_unconfirmed_offset());
  boot_site(SiteMode::kShadow, 4);
  hold_for_an_hour(0.25F, 0.01F);
  boot_site(SiteMode::kShadow, 5);
  hold_level(0.25F);
  boot_site(SiteMode::kMesh, 6);
  EXPECT_TRUE(calibration->are_offsets_confirmed());
  EXPECT_LT(hold_level(0.25F), 0.06);
}

TEST_F(CalibrationTest, ReadsTheOffsetsOfFormatVersion1) {
  struct Version1State {
    uint32_t shadow_epoch = 1;
    std::array<float, 1 + kMaxActuators> offsets_m{0.2F};
  };
  std::array<uint8_t, kChecksumSize + sizeof(Version1State)> block{};
  WireWriter{std::span(block).subspan<kChecksumSize>()}.write(Version1State{});
  ASSERT_TRUE(write_superblock_entry(disk, kCalibrationOffset, block, 0x43414C01));
  boot_site(SiteMode::kMesh, 2);
  EXPECT_TRUE(calibration->are_offsets_confirmed());
  EXPECT_FALSE(calibration->may_have_used_leases());
  EXPECT_NEAR(hold_level(0.26F), 0.04, 0.02);
}

TEST_F(CalibrationTest, P4OnlyAnUnbrokenRunOfShadowBootsRulesOutLeases) {
  for (const uint32_t epoch : {1, 2}) {
    boot_site(SiteMode::kShadow, epoch);
    hold_level(0.06F);
  }
  const TestDisk shadow_disk = disk;
  boot_site(SiteMode::kMesh, 3);
  EXPECT_FALSE(calibration->may_have_used_leases());
  hold_level(0.06F);

  disk = shadow_disk;
  boot_site(SiteMode::kShadow, 4);
  hold_level(0.06F);
  boot_site(SiteMode::kMesh, 5);
  EXPECT_TRUE(calibration->may_have_used_leases());
  disk = {};
  boot_site(SiteMode::kMesh, 3);
  EXPECT_TRUE(calibration->may_have_used_leases());
}

}  // namespace
}  // namespace stormmesh::test
