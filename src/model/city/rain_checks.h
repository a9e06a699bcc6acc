// Recognises missing data in a gauge's record, in any format. docs/input.md summarises the rules.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/city/model.h"
#include "model/city/rain_settings.h"

namespace stormmesh {

// About a bucket tip. An ambiguity that changes the rain by less is accepted.
inline constexpr double kMaxUncertainDepthMm = 0.25;
inline constexpr double kInchTipMm = 0.254;  // Of a gauge that counts hundredths of an inch.

// Times count from the model's start.
struct RainReading {
  double start_s = 0;
  double end_s = 0;
  double value = 0;  // In the file's unit. NaN where the format itself marks the data as missing.
  double intensity_mps = 0;
  uint32_t line_number = 0;  // 0 if it is unknown.

  // The rain that falls between two times.
  double compute_depth_mm(double from_s, double to_s) const;
};

struct RainRemark {
  size_t reading = 0;  // An index.
  std::string message;
  bool is_error = true;  // Or else a warning.
};

// Whether `value` has the digits that loggers write for missing data, with the decimal point anywhere.
bool has_flag_digits(double value);

// Whether `reading` marks missing data. `adjacent_mps` is the higher intensity of the readings beside it.
bool is_missing_value_flag(const RainReading& reading, double adjacent_mps);

// Sets each flag's intensity to 0. The remark describes the first flag within the run.
std::optional<RainRemark> clear_missing_value_flags(std::span<RainReading> readings,
                                                    const ModelOptions& options, MissingRain missing);

// Describes the parts of the run before or after the record, and inside its outages. A time between rows of
// up to `hold_s` is no outage.
std::optional<RainRemark> find_uncovered_period(std::span<const RainReading> readings,
                                                const ModelOptions& options, MissingRain missing,
                                                double hold_s = 0);

// Whether every wet value is a whole number of `tip`, and there are at least `min_wet_count`.
bool counts_whole_tips(std::span<const RainReading> readings, double tip, size_t min_wet_count);

struct RegularStep {
  double step_s = 0;
  size_t count = 0;
};

// The value of more than half of `spacings_s`, within a tenth, if at least two have it.
std::optional<RegularStep> find_regular_step(std::vector<double> spacings_s);

// As ISO 8601, on the model's calendar.
std::string format_model_time(const ModelOptions& options, double time_s);

}  // namespace stormmesh
