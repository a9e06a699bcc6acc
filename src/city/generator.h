#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "city/city.h"

namespace stormmesh {

struct GeneratorOptions {
  uint32_t site_count = 240;  // Exact; at least 10.
  uint64_t seed = 1;
  uint32_t storm_count = 4;
  // Adds loops, flow splits, parallel gates, weirs as gates and manholes with no controller.
  bool has_irregularities = true;
};

struct GeneratedStorm {
  std::string name;
  std::string rain_csv;
};

struct GeneratedCity {
  // The scenario has no faults and ends with a complete table, so that callers can append tables.
  CityTexts texts;
  std::vector<GeneratedStorm> storms;  // texts.rain_csv is the first.
};

// The same options give the same city: parse_city(generate_city(options).texts).
GeneratedCity generate_city(const GeneratorOptions& options);

}  // namespace stormmesh
