// P1: a command needs a plausible sample.

#include "core/controller/safety/sensor_monitor.h"

#include <gtest/gtest.h>

namespace stormmesh {
namespace {

SensorMonitor make_monitor(float noise_m = 0.01F) {
  return SensorMonitor(SiteConfig{.sensor_range_m = 5, .sensor_noise_m = noise_m});
}

TEST(SensorMonitor, RejectsReadingsOutOfRange) {
  EXPECT_TRUE(make_monitor().check_reading(5.05F));
  EXPECT_FALSE(make_monitor().check_reading(5.2F));
  EXPECT_FALSE(make_monitor().check_reading(-1));
  EXPECT_FALSE(make_monitor().check_reading(NAN));
}

TEST(SensorMonitor, RejectsASpikeButAcceptsAConfirmedStep) {
  SensorMonitor monitor = make_monitor();
  EXPECT_TRUE(monitor.check_reading(1.0F));
  EXPECT_FALSE(monitor.check_reading(3.0F));
  EXPECT_TRUE(monitor.check_reading(1.01F));
  EXPECT_FALSE(monitor.check_reading(3.0F));
  EXPECT_TRUE(monitor.check_reading(3.01F));
}

TEST(SensorMonitor, TheEndOfARunOfSpikesNeedsNoConfirmation) {
  SensorMonitor monitor = make_monitor();
  for (const float depth_m : {1.0F, 1.01F, 3.0F, 3.01F}) {
    monitor.check_reading(depth_m);
  }
  SensorMonitor after_surge = monitor;
  EXPECT_TRUE(monitor.check_reading(1.0F));
  for (int index = 0; index < 12; ++index) {
    EXPECT_TRUE(after_surge.check_reading(3.0F));
  }
  EXPECT_FALSE(after_surge.check_reading(1.0F));
}

TEST(SensorMonitor, RunsOfLargeSpikesCountAsSpikes) {
  SensorMonitor monitor = make_monitor();
  for (int run_count = 0; run_count < 4; ++run_count) {
    for (const float depth_m : {1.0F, 1.01F, 3.0F}) {
      monitor.check_reading(depth_m);
    }
    EXPECT_EQ(monitor.check_reading(3.01F), run_count < 2);
  }
}

TEST(SensorMonitor, AFirstReadingThatIsASpikeMakesNoLaterOnePlausible) {
  SensorMonitor monitor = make_monitor();
  monitor.check_reading(3.0F);
  for (int spike_count = 0; spike_count < 10; ++spike_count) {
    for (const float depth_m : {1.0F, 1.01F, 1.0F, 1.01F}) {
      monitor.check_reading(depth_m);
    }
    EXPECT_FALSE(monitor.check_reading(3.0F));
  }
  EXPECT_TRUE(monitor.get_spike_filter().is_spiking());
}

TEST(SensorMonitor, TellsJumpsFromReadingsThatNoSurgeExplains) {
  SensorMonitor monitor = make_monitor();
  EXPECT_TRUE(monitor.check_reading(1.0F));
  for (const auto& [depth_m, is_jump] :
       {std::pair{2.0F, true}, {3.0F, true}, {5.2F, false}, {4.0F, true}, {0.0F, false}}) {
    EXPECT_FALSE(monitor.check_reading(depth_m));
    EXPECT_EQ(monitor.is_jumping(), is_jump) << depth_m;
  }
}

TEST(SensorMonitor, DistrustsADropToZeroUntilTheReadingMoves) {
  SensorMonitor monitor = make_monitor();
  EXPECT_TRUE(monitor.check_reading(2.0F));
  EXPECT_FALSE(monitor.check_reading(0));
  EXPECT_FALSE(monitor.check_reading(0));
  EXPECT_TRUE(monitor.check_reading(2.1F));
}

TEST(SensorMonitor, DetectsAStuckReadingOnlyWhereNoiseIsExpected) {
  SensorMonitor noisy = make_monitor();
  SensorMonitor exact = make_monitor(0);
  for (int index = 0; index < 30; ++index) {
    EXPECT_EQ(noisy.check_reading(1.5F), index < 15);
    EXPECT_TRUE(exact.check_reading(1.5F));
  }
  EXPECT_TRUE(noisy.check_reading(1.51F));
}

}  // namespace
}  // namespace stormmesh
