// Reads the rain files that EPA SWMM reads, as its rain.c does.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/city/inp/row.h"
#include "model/city/rain_checks.h"

namespace stormmesh::inp {

// Each reading has its start, value and line, in ascending order. A format that states depths and their
// interval also gives each reading's end.
struct RainFile {
  enum class Format : uint8_t { kStandard, kNoaaDecimal, kFixedUnit };

  std::vector<RainReading> readings;
  Format format = Format::kStandard;
  double unit_m = 0;  // The depth of a value of 1, in kFixedUnit.
};

// NOAA's and Environment Canada's formats, or SWMM's standard one, of which only the rows of `station` count.
// Times count from `start_unix_s`. Throws InputError for any other format.
RainFile parse_rain_file(std::string_view text, const std::filesystem::path& path, std::string_view station,
                         int64_t start_unix_s);

// The file of SAVE RAINFALL. Its values are converted to `unit_m`.
RainFile parse_rain_interface_file(std::string_view content, const std::filesystem::path& path,
                                   std::string_view station, int64_t start_unix_s, double unit_m);

}  // namespace stormmesh::inp
