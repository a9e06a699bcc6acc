// The faults that FaultMix::kRainGauges adds, and the check of the logged rain against the true rain.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "platform/support/random.h"

namespace stormmesh::test {

// Faults that end by `end_s`.
std::string draw_rain_gauge_faults(double end_s, Random& random);

// A rain.csv with an hour of light rain, and then 30 minutes of 60 mm/h at every gauge.
std::string format_steady_rain(const Model& model);

// A rain.csv with light rain, in which each gauge has cells of 2 to 10 minutes and 30 to 120 mm/h until
// `end_s`.
std::string draw_short_cells(const Model& model, double end_s, Random& random);

// `directory` holds a finished run of `city` in which no PLC is modelled.
std::vector<std::string> list_rain_violations(const City& city, const std::filesystem::path& directory);

}  // namespace stormmesh::test
