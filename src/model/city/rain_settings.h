// What a scenario states about its rain, where the files themselves are ambiguous.
#pragma once

#include <cstdint>
#include <optional>

namespace stormmesh {

// The treatment of missing-value flags, and of periods that a record does not cover.
enum class MissingRain : uint8_t {
  kRefused,
  kDry,   // They count as dry weather, with a warning.
  kNone,  // The record has none: every number is rain, and every period without a row is dry.
};

enum class RainUnit : uint8_t { kMillimetresPerHour, kInchesPerHour, kMillimetres, kInches };

struct RainSettings {
  MissingRain missing = MissingRain::kRefused;
  std::optional<RainUnit> unit;  // Of rain.csv, or of NOAA's decimal values.
  std::optional<double> hold_s;  // The longest that a value of rain.csv holds.
};

inline bool is_metric(RainUnit unit) {
  return unit == RainUnit::kMillimetresPerHour || unit == RainUnit::kMillimetres;
}

inline bool is_depth(RainUnit unit) { return unit >= RainUnit::kMillimetres; }

}  // namespace stormmesh
