#include "operations/deployment/mapped_gauges.h"

#include <fmt/format.h>

#include <algorithm>

#include "model/city/rain_gauge_sites.h"
#include "model/city/text.h"

namespace stormmesh {
namespace {

// By site. The planner reports the names that are not in the model.
std::vector<bool> find_mapped_sites(const City& city, const FieldSettings& settings) {
  const NameIndex site_names(city.sites);
  std::vector<bool> is_mapped(city.sites.size());
  for (const auto& [name, site_settings] : settings.sites) {
    if (const std::optional<uint32_t> site = site_names.find_index(name)) {
      is_mapped[*site] = site_settings.modbus && site_settings.modbus->rain_gauge;
    }
  }
  return is_mapped;
}

}  // namespace

City keep_mapped_rain_gauges(City city, const FieldSettings& settings) {
  move_rain_gauges(find_mapped_sites(city, settings), city);
  return city;
}

std::string describe_mapped_rain_gauges(const City& city, const FieldSettings& settings) {
  constexpr size_t kMaxListedCount = 10;
  const std::vector<bool> is_mapped = find_mapped_sites(city, settings);
  std::vector<std::string_view> names;
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (city.sites[site].rain_gauge != kNoIndex && !is_mapped[site]) {
      names.push_back(city.sites[site].name);
    }
  }
  std::string text = fmt::format("Rain gauges: field.toml maps {}.", std::ranges::count(is_mapped, true));
  if (!names.empty()) {
    text += fmt::format(
        " The deployment lacks {} of the scenario's, since these sites have no modbus.rain_gauge: {}{}.",
        names.size(), fmt::join(std::span(names).first(std::min(names.size(), kMaxListedCount)), ", "),
        names.size() > kMaxListedCount ? " and others" : "");
  }
  return text;
}

}  // namespace stormmesh
