#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "model/city/city.h"

namespace stormmesh {

struct SiteList {
  std::vector<Site> sites;    // Without neighbours, totalisers or limits; max_depth_m is 0 where not given.
  bool has_gateways = false;  // False if no row says whether its site is a gateway.
  bool has_rain_gauge_column = false;
};

SiteList parse_sites_csv(std::string_view text, const std::filesystem::path& path, const Model& model);

// Returns a sites.csv that gives the same sites again.
std::string format_sites_csv(const City& city);

}  // namespace stormmesh
