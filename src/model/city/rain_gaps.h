// A value of rain.csv holds until the next row. This finds the rows whose author may not have meant that.
// docs/input.md summarises the rules.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/city/rain_checks.h"

namespace stormmesh {

// What the rows of a rain.csv show about how it was written.
class RainGapFinder {
 public:
  // `columns` has the readings of each gauge, one for each row.
  explicit RainGapFinder(std::span<const std::vector<RainReading>> columns);

  // The first reading of one of those columns that may precede a gap within the run.
  std::optional<RainRemark> find_gap(std::span<const RainReading> readings, double duration_s) const;

 private:
  double step_s_ = 0;        // How long a value of the file usually holds.
  double max_hold_s_ = 0;    // 0 for a design storm, whose values may hold for any time.
  double max_depth_mm_ = 0;  // A row with no more rain may hold for longer.
  bool is_regular_ = false;
  bool lists_wet_readings_ = false;
};

}  // namespace stormmesh
