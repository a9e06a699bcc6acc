#include "model/city/rain_gauge_sites.h"

#include <gmock/gmock.h>

#include "common/small_city.h"
#include "model/city/generator.h"
#include "model/city/sites_file.h"
#include "platform/support/input_error.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

// WIDE covers a little of TANK's catchment and much of JOIN's and WELL's. GAUGE covers only TANK's.
CityTexts make_texts(const std::string& scenario_tables = "") {
  CityTexts texts = make_small_city_texts(scenario_tables);
  const auto insert_rows = [&](const std::string& section, const std::string& rows) {
    texts.model_inp.insert(texts.model_inp.find(section) + section.size(), rows);
  };
  insert_rows("[RAINGAGES]\n",
              "WIDE INTENSITY 0:05 1 TIMESERIES DRY\nSPARE INTENSITY 0:05 1 TIMESERIES DRY\n");
  insert_rows("[SUBCATCHMENTS]\n",
              "A WIDE TANK 1 100 200 1 0\nB WIDE JOIN 9 100 200 1 0\nC WIDE D 5 100 200 1 0\n"
              "D WIDE WELL 0.1 100 200 1 0\n");
  for (const std::string name : {"A", "B", "C", "D"}) {
    insert_rows("[SUBAREAS]\n", name + " 0.012 0.1 0 0 100 OUTLET\n");
    insert_rows("[INFILTRATION]\n", name + " 60 10 4 7 0\n");
  }
  return texts;
}

std::vector<std::string> list_gauge_names(const City& city) {
  std::vector<std::string> names;
  names.reserve(city.sites.size());
  for (const Site& site : city.sites) {
    names.push_back(site.rain_gauge == kNoIndex ? "" : city.model.gauges[site.rain_gauge].name);
  }
  return names;
}

TEST(RainGaugeSites, EachUsedGaugeStandsAtAnActuatorInItsCatchmentWhateverTheRain) {
  CityTexts texts = make_texts();
  EXPECT_THAT(list_gauge_names(parse_city(texts)), ElementsAre("GAUGE", "WIDE", ""));
  texts.rain_csv = "minute,GAUGE,WIDE,SPARE\n0,0,50,9\n10,0,0,0\n";
  EXPECT_THAT(list_gauge_names(parse_city(texts)), ElementsAre("GAUGE", "WIDE", ""));
}

// Over the catchment of `gauge`, in a city whose radio graph is a tree.
double sum_area_times_hops(const City& city, uint32_t gauge, size_t site, size_t previous_site,
                           int hop_count) {
  double sum_m2 = 0;
  for (const Subcatchment& subcatchment : city.model.subcatchments) {
    if (subcatchment.gauge == gauge && city.logger_by_node[subcatchment.outlet_node] == site) {
      sum_m2 += hop_count * subcatchment.area_m2;
    }
  }
  for (const size_t neighbour : city.sites[site].neighbours) {
    sum_m2 +=
        neighbour == previous_site ? 0 : sum_area_times_hops(city, gauge, neighbour, site, hop_count + 1);
  }
  return sum_m2;
}

TEST(RainGaugeSites, AGaugeStandsAtTheActuatorFewestHopsFromItsCatchment) {
  const City city =
      parse_city(generate_city({.site_count = 120, .storm_count = 1, .has_irregularities = false}).texts);
  int comparison_count = 0;
  for (const Subcatchment& subcatchment : city.model.subcatchments) {
    const size_t site = city.logger_by_node[subcatchment.outlet_node];
    const size_t gauge_site =
        std::ranges::find(city.sites, subcatchment.gauge, &Site::rain_gauge) - city.sites.begin();
    if (!city.sites[site].actuators.empty() && city.sites[site].rain_gauge == kNoIndex) {
      EXPECT_LE(sum_area_times_hops(city, subcatchment.gauge, gauge_site, gauge_site, 0),
                sum_area_times_hops(city, subcatchment.gauge, site, site, 0) + 1);
      ++comparison_count;
    }
  }
  EXPECT_GT(comparison_count, 20);
}

TEST(RainGaugeSites, TheColumnReplacesTheDefaultsAndSurvivesARoundTrip) {
  CityTexts texts = make_texts();
  texts.sites_csv = "Node;Actuators;Rain gauge\r\nTANK;GATE;\r\nWELL;PUMP;spare\r\nJOIN;;SPARE\r\n";
  texts.sites_csv = format_sites_csv(parse_city(texts));
  EXPECT_THAT(list_gauge_names(parse_city(texts)), ElementsAre("", "SPARE", "SPARE"));
  texts.sites_csv = "node,rain_gauge\nTANK,\nWELL,\n";
  EXPECT_THAT(list_gauge_names(parse_city(texts)), ElementsAre("", ""));
  texts.sites_csv = "node,rain_gauge\nTANK,\nWELL,G9\n";
  EXPECT_THAT([&] { parse_city(texts); },
              ThrowsMessage<InputError>(HasSubstr("sites.csv:3: site 'WELL': rain_gauge 'G9' is not in")));
}

TEST(RainGaugeSites, AMovedGaugeReadsTheRainOfItsNewSitesCatchment) {
  City city = parse_city(make_texts());
  city.commissioning_city = std::make_shared<City>(city);
  move_rain_gauges({true, false, true}, city);
  EXPECT_THAT(list_gauge_names(city), ElementsAre("GAUGE", "", "WIDE"));
  EXPECT_EQ(list_gauge_names(*city.commissioning_city), list_gauge_names(city));

  City small_city = parse_city(make_small_city_texts());
  move_rain_gauges({false, true, false}, small_city);
  EXPECT_THAT(list_gauge_names(small_city), ElementsAre("", "GAUGE", ""));
}

TEST(RainGaugeSites, AFaultSelectsOnlySitesWithAGauge) {
  const std::string fault = "[[fault]]\nkind = \"rain_gauge_dead\"\nstart_s = 0\nduration_s = 1\n";
  EXPECT_THAT(parse_city(make_texts(fault + "fraction = 1")).scenario.faults[0].sites,
              ElementsAre(kTankSite, kWellSite));
  EXPECT_EQ(parse_city(make_texts(fault + "fraction = 0.5")).scenario.faults[0].sites.size(), 1);
  EXPECT_THAT([&] { parse_city(make_texts(fault + "sites = [\"JOIN\"]")); },
              ThrowsMessage<InputError>(HasSubstr("'JOIN' has no rain gauge")));
}

}  // namespace
}  // namespace stormmesh::test
