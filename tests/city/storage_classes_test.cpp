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
  City city = parse_city(generate_city({.site_count = 60}).texts);
  const Commissioning gauged = commission_city(city);
  const auto count =
      std::ranges::count_if(gauged.sites, [](const SiteConfig& site) { return site.rain.needs_permit; });
  ASSERT_GT(count, 0);
  const std::vector<std::string> lines = summarise_storage(city, gauged);
  const std::string prefix = fmt::format("under a rain permit: {} sites with ", count);
  ASSERT_THAT(lines, ElementsAre(StartsWith("always: "), StartsWith(prefix), StartsWith("never: 0 sites")));
  const int volume_m3 = std::stoi(lines[1].substr(prefix.size()));
  EXPECT_GT(volume_m3, 0);
  EXPECT_THAT(
      describe_permits(city, gauged),
      Contains(ContainsRegex("needs a permit to protect '.+', and hands over from [1-9][0-9] mm/h at .+")));

  move_rain_gauges(std::vector(city.sites.size(), false), city);
  const Commissioning ungauged = commission_city(city);
  EXPECT_THAT(summarise_storage(city, ungauged),
              Contains(HasSubstr(fmt::format("would let those {} sites store {} m3", count, volume_m3))));
  EXPECT_THAT(describe_permits(city, ungauged), testing::IsEmpty());
}

}  // namespace
}  // namespace stormmesh::test
