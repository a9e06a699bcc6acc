#include "plant/plant_fixture.h"

namespace stormmesh::test {
namespace {

class TippingBucketsTest : public PlantFixture {
 protected:
  int64_t read_rain_um(int64_t time_s, SiteIndex site = kTankSite) {
    advance_until(*plant, time_s);
    return plant->read_sample(site).rain_um;
  }
};

TEST_F(TippingBucketsTest, CountsWholeTipsOfTheRainThatHasFallen) {
  start_plant("", kSmallStorm);
  EXPECT_EQ(read_rain_um(0, kWellSite), kNoRainReading);
  EXPECT_EQ(read_rain_um(600), 0);
  for (int64_t time_s = 605; time_s < 3000; time_s += 5) {
    const int64_t reading_um = read_rain_um(time_s);
    EXPECT_EQ(reading_um % 200, 0);
    EXPECT_NEAR(reading_um, (std::min<int64_t>(time_s, 2400) - 600) * 60'000.0 / 3600, 200);
  }
  EXPECT_EQ(read_rain_um(3000), 30'000);
}

}  // namespace
}  // namespace stormmesh::test
