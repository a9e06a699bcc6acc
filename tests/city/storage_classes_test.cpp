#include "model/commissioning/storage_classes.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "model/city/generator.h"
#include "model/city/rain_gauge_sites.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::ContainsRegex;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

TEST(StorageClasses, TheSitesThatNeedAPermitAreThoseThatGaugesGain) {
  City city = parse_city(generate_city({.site_count = 60, .family = "old-town"}).texts);
  const Commissioning gauged = commission_city(city);
  const auto count =
      std::ranges::count_if(gauged.sites, [](const SiteConfig& site) { return site.rain.needs_permit; });
  ASSERT_GT(count, 0);
  const StoragePlan plan = make_storage_plan(city, gauged);
  const std::vector<std::string> lines = summarise_storage(plan);
  const std::string prefix = fmt::format("under a rain permit: {} sites with ", count);
  ASSERT_THAT(lines, ElementsAre(StartsWith("always: "), StartsWith(prefix), StartsWith("never: 0 sites")));
  const int volume_m3 = std::stoi(lines[1].substr(prefix.size()));
  EXPECT_GT(volume_m3, 0);
  EXPECT_THAT(describe_permits(plan),
              Contains(ContainsRegex(
                  "needs a permit, and hands over from [1-9][0-9] mm/h at .+ add flooding at '.+'")));

  move_rain_gauges(std::vector(city.sites.size(), false), city);
  const StoragePlan ungauged = make_storage_plan(city, commission_city(city));
  size_t unpermitted_count = 0;
  double unpermitted_m3 = 0;
  for (size_t index = 0; const SiteStorage& site : ungauged.sites) {
    const SiteStorage& gauged_site = plan.sites[index++];
    if (gauged_site.reason.find("no safe depth") == std::string::npos) {
      EXPECT_EQ(site.lacks_permit, gauged_site.storage_class == StorageClass::kUnderPermit) << site.site;
    }
    if (site.lacks_permit) {
      EXPECT_GE(site.volume_m3, gauged_site.volume_m3) << site.site;
      ++unpermitted_count;
      unpermitted_m3 += site.volume_m3;
    }
  }
  EXPECT_THAT(summarise_storage(ungauged),
              Contains(HasSubstr(fmt::format("would let {} more sites store up to {:.0f} m3",
                                             unpermitted_count, unpermitted_m3))));
  EXPECT_THAT(describe_permits(ungauged), testing::Each(HasSubstr("needs no permit. ")));
}

TEST(StorageClasses, EachSiteThatStoresIsListedWithItsDepth) {
  const City city = parse_city(generate_city({.site_count = 60, .family = "old-town"}).texts);
  const Commissioning commissioning = commission_city(city);
  const std::vector<std::string> lines = describe_permits(make_storage_plan(city, commissioning));
  ASSERT_EQ(lines.size(), std::ranges::count_if(commissioning.sites, &SiteConfig::takes_grants));
  for (size_t index = 0; const SiteConfig& config : commissioning.sites) {
    if (config.takes_grants()) {
      EXPECT_THAT(lines[index++],
                  testing::AllOf(StartsWith(fmt::format("'{}'", city.sites[config.site].name)),
                                 HasSubstr(fmt::format("a depth of {:.2f} m", config.reach.full_depth_m))));
    }
  }
}

TEST(StorageClasses, ASiteInModeLocalNeverStoresAndNoGaugeWouldChangeThat) {
  City city = parse_city(generate_city({.site_count = 60, .family = "old-town"}).texts);
  for (Site& site : city.sites) {
    site.mode = SiteMode::kLocal;
  }
  const StoragePlan plan = make_storage_plan(city, commission_city(city));
  ASSERT_FALSE(plan.sites.empty());
  EXPECT_THAT(plan.sites, testing::Each(testing::Field(&SiteStorage::storage_class, StorageClass::kNever)));
  EXPECT_THAT(plan.gauge_gains, testing::IsEmpty());
}

TEST(StorageClasses, ASecondGaugeIsAGainWhereOneCoversASite) {
  City city = parse_city(generate_city({.site_count = 60, .family = "old-town"}).texts);
  std::vector<bool> has_gauge(city.sites.size());
  has_gauge[std::ranges::find_if(city.sites, [](const Site& site) { return site.rain_gauge != kNoIndex; }) -
            city.sites.begin()] = true;
  move_rain_gauges(has_gauge, city);
  EXPECT_THAT(make_storage_plan(city, commission_city(city)).gauge_gains,
              ElementsAre(StartsWith("a second gauge would let")));
}

}  // namespace
}  // namespace stormmesh::test
