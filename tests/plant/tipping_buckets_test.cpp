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

TEST_F(TippingBucketsTest, EachSiteHasItsOwnInitialFillAndTheScenariosTip) {
  CityTexts texts = make_small_city_texts("[sensors]\nrain_tip_mm = 1\n", kSmallStorm);
  texts.sites_csv = "node,actuators,rain_gauge\nTANK,GATE,GAUGE\nWELL,PUMP,gauge\nJOIN,,\n";
  city = parse_city(texts);
  plant = make_native_plant(city);
  plant->warm_up();
  int difference_count = 0;
  for (int64_t time_s = 600; time_s < 1200; time_s += 5) {
    EXPECT_EQ(read_rain_um(time_s) % 1000, 0);
    difference_count += read_rain_um(time_s) != read_rain_um(time_s, kWellSite) ? 1 : 0;
  }
  EXPECT_GT(difference_count, 0);
  EXPECT_EQ(read_rain_um(3000, kWellSite), 30'000);
  EXPECT_EQ(read_rain_um(3000, kJoinSite), kNoRainReading);
}

TEST_F(TippingBucketsTest, AReadingDoesNotDependOnLaterRain) {
  const auto list_readings_um = [&](const char* rain_csv) {
    start_plant("", rain_csv);
    std::vector<int64_t> readings_um;
    for (int64_t time_s = 0; time_s <= 1200; time_s += 5) {
      readings_um.push_back(read_rain_um(time_s));
    }
    return readings_um;
  };
  EXPECT_EQ(list_readings_um("minute,GAUGE\n0,0\n10,60\n20,0\n"),
            list_readings_um("minute,GAUGE\n0,0\n10,60\n20,150\n30,0\n"));
}

TEST_F(TippingBucketsTest, AGaugeWhoseRainIsUnreadGivesNoReading) {
  city = parse_city(make_small_city_texts());
  city.model.unread_forcing_paths.emplace_back("runoff.bin");
  EXPECT_EQ(TippingBuckets(city, SiteOrder(city, {})).read_um(kTankSite, 0), kNoRainReading);
}

// It rains 1 mm a minute from 600 s to 2,400 s.
TEST_F(TippingBucketsTest, AGaugeDiesBlocksAndMiscounts) {
  start_plant(format_fault("rain_gauge_dead", "TANK", 900, 300) +
                  format_fault("rain_gauge_blocked", "TANK", 1500, 300) +
                  format_fault("rain_gauge_miscount", "TANK", 1650, 450, "value = 0.4"),
              kSmallStorm);
  EXPECT_NE(read_rain_um(895), kNoRainReading);
  EXPECT_EQ(read_rain_um(900), kNoRainReading);
  EXPECT_EQ(read_rain_um(1195), kNoRainReading);
  for (const auto& [time_s, expected_um] :
       {std::pair(1200, 5000), {1500, 10'000}, {1800, 10'000}, {2100, 12'000}, {2400, 17'000}}) {
    EXPECT_EQ(read_rain_um(time_s), expected_um) << time_s;
  }
}

TEST_F(TippingBucketsTest, ARestoredPlantReadsTheSame) {
  start_plant(format_fault("rain_gauge_blocked", "TANK", 900, 300), kSmallStorm);
  const int64_t reading_um = read_rain_um(1500);
  const std::vector<std::byte> state = plant->save_state();
  plant = make_native_plant(city);
  plant->restore_state(state);
  EXPECT_EQ(plant->read_sample(kTankSite).rain_um, reading_um);
  EXPECT_EQ(read_rain_um(3000), 25'000);
}

}  // namespace
}  // namespace stormmesh::test
