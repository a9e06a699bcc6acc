#include "model/city/rain_checks.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "model/city/input_limits.h"
#include "model/city/unit_conversions.h"

namespace stormmesh {
namespace {

// Loggers and archives write these, with the decimal point anywhere. 6999 and 7999 are the limits of Campbell
// Scientific's two-byte numbers, and 32767 and 65535 those of a register.
constexpr std::array kFlagDigits = {999.0,  9999.0, 99999.0, 999999.0, 9999999.0, 8888.0,
                                    7777.0, 6999.0, 7999.0,  32767.0,  65535.0};
constexpr int kMaxFlagDecimalCount = 4;
constexpr double kFlagToleranceFraction = 1e-6;  // SWMM's binary files have single precision.
// Such digits are a flag from this value on, in any unit.
constexpr double kMinCertainFlagValue = 600;
// They may be rain from this value or intensity on, and are a flag only between far smaller readings.
constexpr double kMinPossibleFlag = 99;
constexpr double kMaxAdjacentFraction = 0.2;
// A flag that was converted to another unit has any digits. It is a spike beyond any design storm, unlike a
// bucket's tip, which is as intense for a second.
constexpr double kMinSpikeMmPerHour = 500;
constexpr double kMinSpikeDepthMm = 8;
constexpr double kStepToleranceFraction = 0.1;

// A record lists dry weather if it has a day of dry rows, in at least this many.
constexpr size_t kMinListedDryRowCount = 12;
// Any other rain is a design storm, which says nothing about the time around it.
constexpr double kMinRecordSpanS = 7 * kSecondsPerDay;
constexpr size_t kMinRecordRowCount = 50;

// How long a record may have no row.
struct CoverageLimits {
  double interior_s;
  double edge_warning_s;  // Before its first row or after its last, where a run may warm up or drain.
  double edge_error_s;
};
// 3 h is more than a change to summer time skips.
constexpr CoverageLimits kCompleteRecordLimits{3 * 3600, kSecondsPerDay, 7 * kSecondsPerDay};
// A record without dry rows has none in a dry season either.
constexpr CoverageLimits kSparseRecordLimits{300 * kSecondsPerDay, 7 * kSecondsPerDay, 30 * kSecondsPerDay};
// A dry spell is an outage from this length, if it is also this many times a usual long one.
constexpr double kMinOutageS = 30 * kSecondsPerDay;
constexpr double kMinOutageMultiple = 3;
constexpr size_t kMinDrySpellCount = 20;

// Jennings' envelope of the world's record depths. A longer reading is a test's steady rain.
bool exceeds_world_record(double depth_mm, double duration_s) {
  return duration_s <= kSecondsPerDay && depth_mm > 422 * std::pow(duration_s / 3600, 0.475);
}

bool is_no_rain_value(const RainReading& reading) {
  return !(reading.value >= 0) ||
         (reading.intensity_mps > kMaxRainMmPerHour * kMillimetresPerHourMps &&
          reading.compute_depth_mm(reading.start_s, reading.end_s) >= kMinSpikeDepthMm);
}

double get_adjacent_mps(std::span<const RainReading> readings, size_t start, size_t end) {
  // Another flag is no evidence of rain.
  const auto get_intensity_mps = [](const RainReading& reading) {
    return is_missing_value_flag(reading, HUGE_VAL) ? 0 : reading.intensity_mps;
  };
  const double step_s = readings[start].end_s - readings[start].start_s;
  const bool has_previous = start > 0 && readings[start].start_s - readings[start - 1].end_s <= step_s;
  const bool has_next = end < readings.size() && readings[end].start_s - readings[end - 1].end_s <= step_s;
  return std::max(has_previous ? get_intensity_mps(readings[start - 1]) : 0,
                  has_next ? get_intensity_mps(readings[end]) : 0);
}

double get_spacing_s(std::span<const RainReading> readings, size_t index) {
  return readings[index + 1].start_s - readings[index].start_s;
}

// The step of a record that lists dry weather row by row.
std::optional<double> find_complete_step_s(std::span<const RainReading> readings) {
  for (size_t start = 0, end = 0; start + 1 < readings.size(); start = std::max(end, start + 1)) {
    const double step_s = get_spacing_s(readings, start);
    for (end = start; end + 1 < readings.size() && readings[end].value == 0 &&
                      std::abs(get_spacing_s(readings, end) - step_s) <= kStepToleranceFraction * step_s;) {
      ++end;
    }
    if (end - start >= kMinListedDryRowCount &&
        readings[end].start_s - readings[start].start_s >= kSecondsPerDay) {
      return step_s;
    }
  }
  return std::nullopt;
}

// For a record without dry rows. A dry season comes every year, so the usual long spell is the longest after
// one for every two years.
double find_min_outage_s(std::span<const RainReading> readings) {
  std::vector<double> spells_s;
  for (size_t index = 0; index + 1 < readings.size(); ++index) {
    if (get_spacing_s(readings, index) >= kSecondsPerDay / 2) {
      spells_s.push_back(get_spacing_s(readings, index));
    }
  }
  const auto rank =
      1 + static_cast<size_t>((readings.back().start_s - readings.front().start_s) / (730 * kSecondsPerDay));
  if (spells_s.size() < kMinDrySpellCount * rank) {
    return kSparseRecordLimits.interior_s;
  }
  std::ranges::sort(spells_s, std::greater());
  return std::clamp(kMinOutageMultiple * spells_s[rank], kMinOutageS, kSparseRecordLimits.interior_s);
}

RainRemark describe_uncovered_period(size_t reading, const std::string& description, bool is_error) {
  return {reading,
          is_error
              ? description +
                    "; change the run's period, add the missing rain, or set missing_rain under [storm] to "
                    "\"dry\", or to \"none\" if no rain fell"
              : description + "; the time without data counts as dry",
          is_error};
}

}  // namespace

bool has_flag_digits(double value) {
  for (int decimal_count = 0; decimal_count <= kMaxFlagDecimalCount; ++decimal_count, value *= 10) {
    if (std::ranges::any_of(kFlagDigits, [&](double digits) {
          return std::abs(value - digits) < kFlagToleranceFraction * digits;
        })) {
      return true;
    }
  }
  return false;
}

double RainReading::compute_depth_mm(double from_s, double to_s) const {
  return 1000 * intensity_mps * std::max(0.0, std::min(to_s, end_s) - std::max(from_s, start_s));
}

bool is_missing_value_flag(const RainReading& reading, double adjacent_mps) {
  const double intensity_mm_per_h = reading.intensity_mps / kMillimetresPerHourMps;
  if (reading.value >= 0 && std::max(reading.value, intensity_mm_per_h) < kMinPossibleFlag) {
    return false;
  }
  const double depth_mm = reading.compute_depth_mm(reading.start_s, reading.end_s);
  const bool has_digits = has_flag_digits(reading.value);
  const bool is_spike = adjacent_mps < kMaxAdjacentFraction * reading.intensity_mps;
  return is_no_rain_value(reading) || (has_digits && reading.value >= kMinCertainFlagValue) ||
         (is_spike && (has_digits || exceeds_world_record(depth_mm, reading.end_s - reading.start_s) ||
                       (intensity_mm_per_h >= kMinSpikeMmPerHour && depth_mm >= kMinSpikeDepthMm)));
}

std::optional<RainRemark> clear_missing_value_flags(std::span<RainReading> readings,
                                                    const ModelOptions& options, MissingRain missing) {
  std::optional<size_t> first;
  double missing_s = 0;
  for (size_t start = 0, end = 0; start < readings.size(); start = end) {
    do {
      ++end;
    } while (end < readings.size() && readings[end].value == readings[start].value);
    const double adjacent_mps = get_adjacent_mps(readings, start, end);
    for (size_t index = start; index < end; ++index) {
      RainReading& reading = readings[index];
      if (missing == MissingRain::kNone ? !is_no_rain_value(reading)
                                        : !is_missing_value_flag(reading, adjacent_mps)) {
        continue;
      }
      reading.intensity_mps = 0;
      if (reading.end_s > 0 && reading.start_s < options.duration_s) {
        first = first.value_or(index);
        missing_s += std::min(reading.end_s, options.duration_s) - std::max(reading.start_s, 0.0);
      }
    }
  }
  if (!first) {
    return std::nullopt;
  }
  const RainReading& reading = readings[*first];
  const std::string description =
      fmt::format("at {} is {}; {:.4g} h of the run lack data", format_model_time(options, reading.start_s),
                  std::isnan(reading.value)
                      ? "marked as missing"
                      : fmt::format("{:g}, which looks like a flag for missing data", reading.value),
                  missing_s / 3600);
  if (missing == MissingRain::kDry) {
    return RainRemark{*first, description + ", and count as dry", false};
  }
  return RainRemark{
      *first,
      fmt::format("{}. Replace each flag with an estimate, or set missing_rain under [storm] to \"dry\"{}",
                  description, reading.value > 0 ? ", or to \"none\" if this is rain" : "")};
}

std::optional<RainRemark> find_uncovered_period(std::span<const RainReading> readings,
                                                const ModelOptions& options, MissingRain missing,
                                                double hold_s) {
  if (readings.empty() || missing == MissingRain::kNone) {
    return std::nullopt;
  }
  const std::optional<double> step_s = find_complete_step_s(readings);
  const CoverageLimits& limits = step_s ? kCompleteRecordLimits : kSparseRecordLimits;
  const double first_s = readings.front().start_s;
  const double last_s = readings.back().start_s;
  const bool is_record = last_s - first_s >= kMinRecordSpanS && readings.size() >= kMinRecordRowCount;
  const bool is_refused = missing == MissingRain::kRefused;
  const double min_outage_s =
      std::max(hold_s, step_s ? std::max(limits.interior_s, 1.5 * *step_s) : find_min_outage_s(readings));
  std::vector<std::string> descriptions;
  size_t reading = 0;  // The subject of the first description.
  size_t outage_count = 0;
  double outage_s = 0;
  double max_dry_s = step_s.value_or(0);
  for (size_t index = 0; index + 1 < readings.size() && (step_s || is_record); ++index) {
    const double gap_s = get_spacing_s(readings, index);
    // A format's own mark covers the period that it marks.
    const double start_s =
        std::isnan(readings[index].value) ? readings[index].end_s : readings[index].start_s;
    const double end_s = readings[index + 1].start_s;
    if (end_s - start_s <= min_outage_s) {
      max_dry_s = std::max(max_dry_s, gap_s);
    } else if (end_s > 0 && start_s < options.duration_s) {
      outage_s += std::min(end_s, options.duration_s) - std::max(start_s, 0.0);
      if (++outage_count == 1) {
        reading = index;
        descriptions.push_back(fmt::format("the record {}has no row in the {:.4g} days from {} to {}",
                                           step_s ? "lists dry weather, but " : "", gap_s / kSecondsPerDay,
                                           format_model_time(options, start_s),
                                           format_model_time(options, end_s)));
      }
    }
  }
  if (outage_count > 1) {
    descriptions.push_back(fmt::format("its {} such gaps cover {:.4g} days of the run", outage_count,
                                       outage_s / kSecondsPerDay));
  }
  const double excess_s = std::max(first_s, options.duration_s - last_s);
  const bool misses_all_rain = readings.back().end_s <= 0 &&
                               std::ranges::any_of(readings, [](const auto& row) { return row.value > 0; });
  if (misses_all_rain || ((step_s || is_record) && excess_s > std::max(limits.edge_warning_s, max_dry_s))) {
    reading = outage_count > 0 ? reading : excess_s == first_s ? 0 : readings.size() - 1;
    descriptions.push_back(fmt::format("the record covers {} to {}, but the run lasts from {} to {}",
                                       format_model_time(options, first_s),
                                       format_model_time(options, last_s), format_model_time(options, 0),
                                       format_model_time(options, options.duration_s)));
  }
  if (descriptions.empty()) {
    return std::nullopt;
  }
  return describe_uncovered_period(
      reading, fmt::format("{}", fmt::join(descriptions, "; ")),
      is_refused && (outage_count > 0 || (is_record && excess_s > std::max(limits.edge_error_s, max_dry_s))));
}

bool counts_whole_tips(std::span<const RainReading> readings, double tip, size_t min_wet_count) {
  constexpr double kRounding = 0.006;  // To two decimals.
  size_t wet_count = 0;
  for (const RainReading& reading : readings) {
    if (reading.value > 0 &&
        std::abs(reading.value - tip * std::max(1.0, std::round(reading.value / tip))) > kRounding) {
      return false;
    }
    wet_count += reading.value > 0 ? 1 : 0;
  }
  return wet_count >= min_wet_count;
}

std::optional<RegularStep> find_regular_step(std::vector<double> spacings_s) {
  if (spacings_s.size() < 2) {
    return std::nullopt;
  }
  const auto median = spacings_s.begin() + std::ssize(spacings_s) / 2;
  std::ranges::nth_element(spacings_s, median);
  const size_t count = std::ranges::count_if(spacings_s, [&](double spacing_s) {
    return std::abs(spacing_s - *median) <= kStepToleranceFraction * *median;
  });
  return 2 * count > spacings_s.size() ? std::optional(RegularStep{*median, count}) : std::nullopt;
}

std::string format_model_time(const ModelOptions& options, double time_s) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}", fmt::gmtime(options.start_unix_s + std::llround(time_s)));
}

}  // namespace stormmesh
