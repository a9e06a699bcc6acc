// RainMap works on whole words. These tests compare it with the definitions by zone.
#include "core/protocol/rain_map.h"

#include <gtest/gtest.h>

#include "platform/support/random.h"

namespace stormmesh {
namespace {

RainMap draw_map(Random& random) {
  RainMap map;
  for (uint32_t count = random.draw_index(40); count > 0; --count) {
    map.raise_level(random.draw_index(kRainZoneCount), random.draw_index(kMaxRainLevel + 1));
  }
  return map;
}

TEST(RainMap, FindsTheMaxLevelOfTheSelectedZones) {
  Random random(1);
  for (int round = 0; round < 10'000; ++round) {
    const RainMap map = draw_map(random);
    const auto bits = static_cast<RainZoneMask>(random.draw_bits());
    for (const RainZoneMask zones : {bits, RainZoneMask{1} << bits % kRainZoneCount, RainZoneMask{0}}) {
      RainLevel expected = kUnknownRain;
      for (size_t zone = 0; zone < kRainZoneCount; ++zone) {
        expected = (zones >> zone & 1) != 0 ? std::max(expected, map.get_level(zone)) : expected;
      }
      ASSERT_EQ(map.find_max_level(zones), expected) << zones;
    }
  }
}

TEST(RainMap, HasRisenIfAZoneIsHigherAndAtTheMinLevel) {
  Random random(2);
  for (int round = 0; round < 10'000; ++round) {
    const RainMap previous = draw_map(random);
    RainMap map = round % 2 == 0 ? previous : draw_map(random);
    map.raise_level(random.draw_index(kRainZoneCount), random.draw_index(kMaxRainLevel + 1));
    for (RainLevel min_level = 0; min_level <= kMaxRainLevel; ++min_level) {
      bool expected = false;
      for (size_t zone = 0; zone < kRainZoneCount; ++zone) {
        expected |= map.get_level(zone) >= min_level && map.get_level(zone) > previous.get_level(zone);
      }
      ASSERT_EQ(map.has_risen(previous, min_level), expected) << round << " " << int{min_level};
    }
  }
}

}  // namespace
}  // namespace stormmesh
