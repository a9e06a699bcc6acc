// Which sites need a permit, and which gauges cover them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <map>
#include <set>

#include "model/city/generator.h"
#include "model/city/rain_gauge_sites.h"
#include "model/commissioning/commissioning.h"
#include "model/commissioning/rain_plan.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

City make_city(const std::string& control = "") {
  CityTexts texts = generate_city({.site_count = 150, .seed = 3, .family = "old-town"}).texts;
  texts.scenario_toml.insert(0, control);
  return parse_city(texts);
}

size_t count_storing_sites(const Commissioning& commissioning) {
  return std::ranges::count_if(commissioning.sites, &SiteConfig::takes_grants);
}

TEST(RainPlan, KeepsEverySiteWithASafeDepthAndCoversEachWithSeveralGauges) {
  const Commissioning commissioning = commission_city(make_city());
  const Commissioning unrestricted = commission_city(make_city("control.design_storm_mm_per_h = 0\n"));
  std::set<SiteIndex> unsafe_sites;
  for (size_t index = 0; index < commissioning.notes.size(); ++index) {
    if (commissioning.notes[index].find("it has no safe depth") != std::string::npos) {
      unsafe_sites.insert(commissioning.noted_sites[index]);
    }
  }
  EXPECT_FALSE(unsafe_sites.empty());
  EXPECT_EQ(count_storing_sites(commissioning) + unsafe_sites.size(), count_storing_sites(unrestricted));
  RainZoneMask zones = 0;
  for (const SiteConfig& config : commissioning.sites) {
    zones |= config.rain.zone ? 1U << *config.rain.zone : 0;
  }
  size_t permit_count = 0;
  for (const SiteConfig& config : commissioning.sites) {
    EXPECT_EQ(config.rain.needs_permit, commissioning.harmed_nodes[config.site] != kNoIndex);
    if (config.rain.needs_permit) {
      ++permit_count;
      EXPECT_GE(std::popcount(config.rain.covering_zones & zones), 2);
      EXPECT_GE(config.rain.revoking_level, config.rain.urgent_level);
      EXPECT_LE(config.rain.revoking_level, convert_to_rain_level(20));
    }
  }
  EXPECT_GT(permit_count, 10);
}

TEST(RainPlan, TheStorageThatFloodsMostIsRevokedFirstAndHeldLowest) {
  const Commissioning commissioning = commission_city(make_city());
  const Commissioning unrestricted = commission_city(make_city("control.design_storm_mm_per_h = 0\n"));
  std::map<float, float> min_depth_fractions;  // By revoking rain.
  for (const SiteConfig& config : commissioning.sites) {
    if (config.rain.is_revocable()) {
      float& fraction =
          min_depth_fractions.emplace(kRainLevelsMmPerH[config.rain.revoking_level], 1).first->second;
      fraction =
          std::min(fraction, config.reach.full_depth_m / unrestricted.sites[config.site].reach.full_depth_m);
    }
  }
  ASSERT_GT(min_depth_fractions.size(), 1);
  EXPECT_EQ(min_depth_fractions.begin()->first, 15);
  EXPECT_LT(min_depth_fractions.begin()->second, min_depth_fractions.rbegin()->second / 2);
}

TEST(RainPlan, WithoutGaugesOrPermitsOnlyTheSitesThatPassTheDesignStormStore) {
  City city = make_city();
  const size_t permitted_count = count_storing_sites(commission_city(city));
  move_rain_gauges(std::vector<bool>(city.sites.size()), city);
  const Commissioning without_gauges = commission_city(city);
  const Commissioning without_permits = commission_city(make_city("control.rain_permits = false\n"));
  EXPECT_THAT(without_gauges.notes, Contains(HasSubstr("no rain gauge can warn it")));
  EXPECT_THAT(without_permits.notes, Contains(HasSubstr("rain_permits is false")));
  EXPECT_LT(count_storing_sites(without_gauges), permitted_count - 10);
  EXPECT_EQ(count_storing_sites(without_permits), count_storing_sites(without_gauges));
  for (const SiteConfig& config : without_permits.sites) {
    EXPECT_FALSE(config.rain.needs_permit || config.rain.is_revocable() || config.rain.zone);
  }
}

TEST(RainPlan, AGaugeAtEverySiteHasAZoneAndReachesItsParent) {
  City city = make_city();
  move_rain_gauges(std::vector<bool>(city.sites.size(), true), city);
  const Commissioning commissioning = commission_city(city);
  for (const SiteConfig& config : commissioning.sites) {
    EXPECT_LT(config.rain.zone.value_or(kRainZoneCount), kRainZoneCount);
    for (const NeighbourConfig& neighbour : config.neighbours) {
      EXPECT_EQ(neighbour.reports_rain, neighbour.is_child);
    }
  }
}

TEST(RainPlan, AGaugeThatSharesAZoneCoversNoSiteThatItsLevelCannotReach) {
  City city = make_city();
  move_rain_gauges(std::vector<bool>(city.sites.size(), true), city);
  Commissioning commissioning = commission_city(city);
  const auto count_covered_sites = [&](SiteIndex gauge) {
    return std::ranges::count_if(list_covering_gauges(city, commissioning),
                                 [&](const auto& gauges) { return std::ranges::count(gauges, gauge) > 0; });
  };
  const SiteIndex leaf = commissioning.root_first_order.back();
  commissioning.sites[leaf].rain.covering_zones = 0;
  ASSERT_GT(count_covered_sites(leaf), 0);
  commissioning.topology[leaf].parent = kNoSite;
  EXPECT_EQ(count_covered_sites(leaf), 0);
}

TEST(RainPlan, AnAddedGaugeMovesNoOtherEvenIfZonesAreShared) {
  for (const size_t gauge_count : {5, 32, 60}) {
    City city = make_city();
    std::vector<bool> has_gauge(city.sites.size());
    std::fill_n(has_gauge.rbegin(), gauge_count, true);
    move_rain_gauges(has_gauge, city);
    std::vector<RainConfig> installed;
    std::ranges::transform(commission_city(city).sites, std::back_inserter(installed), &SiteConfig::rain);
    std::fill_n(has_gauge.begin(), 3, true);
    move_rain_gauges(has_gauge, city);
    Commissioning commissioning = commission_city(city);
    const std::vector planned_gauges = list_covering_gauges(city, commissioning);
    keep_installed_zones(city, installed, commissioning);
    const std::vector gauges = list_covering_gauges(city, commissioning);
    for (const SiteConfig& config : commissioning.sites) {
      EXPECT_EQ(config.rain.zone.has_value(), has_gauge[config.site]);
      EXPECT_TRUE(!installed[config.site].zone || config.rain.zone == installed[config.site].zone);
      EXPECT_THAT(gauges[config.site], testing::IsSupersetOf(planned_gauges[config.site]));
    }
    EXPECT_TRUE(gauge_count >= kRainZoneCount || gauges == planned_gauges);
  }
}

TEST(RainPlan, AGaugeAtASiteInModeLocalCoversNothing) {
  City city = make_city();
  for (Site& site : city.sites) {
    site.mode = site.rain_gauge != kNoIndex ? SiteMode::kLocal : site.mode;
  }
  const Commissioning commissioning = commission_city(city);
  EXPECT_THAT(commissioning.notes, Contains(HasSubstr("no rain gauge can warn it")));
  EXPECT_TRUE(std::ranges::none_of(commissioning.sites,
                                   [](const SiteConfig& config) { return config.rain.needs_permit; }));
}

TEST(RainPlan, WithoutCoordinatesEveryGaugeCoversEverySite) {
  City city = make_city();
  for (Node& node : city.model.nodes) {
    node.position.reset();
  }
  const Commissioning commissioning = commission_city(city);
  const auto gauge_count = std::ranges::count_if(commissioning.sites, &SiteConfig::has_rain_gauge);
  for (const SiteConfig& config : commissioning.sites) {
    EXPECT_EQ(std::popcount(config.rain.covering_zones), config.rain.is_revocable() ? gauge_count : 0);
  }
}

}  // namespace
}  // namespace stormmesh::test
