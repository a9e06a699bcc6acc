#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "model/city/inp/reader.h"
#include "model/city/rain_checks.h"
#include "platform/support/input_error.h"

namespace stormmesh::inp {
namespace {

enum class RainFormat : uint8_t { kIntensity, kVolume, kCumulative };

// Each reading applies for `interval_s` from its time, or until the next reading of a rain file if that is
// sooner.
std::vector<CurvePoint> convert_to_intensities(const std::vector<CurvePoint>& readings, RainFormat format,
                                               double interval_s, double depth_scale_m) {
  const double scale_mps = depth_scale_m / (format == RainFormat::kIntensity ? kSecondsPerHour : interval_s);
  std::vector<CurvePoint> intensities;
  double total = 0;
  for (const CurvePoint& reading : readings) {
    // A cumulative reading below the previous one starts a new total.
    const double amount =
        format == RainFormat::kCumulative && reading.y >= total ? reading.y - total : reading.y;
    total = reading.y;
    if (amount <= 0) {
      continue;
    }
    const double start_s = std::round(reading.x);
    while (!intensities.empty() && intensities.back().x >= start_s) {
      intensities.pop_back();
    }
    intensities.push_back({start_s, amount * scale_mps});
    intensities.push_back({start_s + interval_s, 0});
  }
  return intensities;
}

// As in SWMM, anything may follow the value. A bad value still counts, so that its row is refused and not
// skipped.
bool is_standard_rain_row(const Row& row) {
  constexpr size_t kFieldCount = 7;
  if (row.get_field_count() < kFieldCount) {
    return false;
  }
  for (size_t field = 1; field < kFieldCount - 1; ++field) {
    if (!parse_number(row.get_text(field, "number"))) {
      return false;
    }
  }
  return get_day_number(row.get_number(1, "year"), row.get_number(2, "month"), row.get_number(3, "day")) &&
         row.get_number(4, "hour") <= 24 && row.get_number(5, "minute") <= 60;
}

// Reads SWMM's standard rain format: station, year, month, day, hour, minute and value. Returns nothing
// for a file in another format.
std::optional<std::vector<CurvePoint>> read_rain_file(const Row& gauge_row, const Reader& reader) {
  const auto [path, text] = reader.tables.read_named_file(gauge_row, 5);
  const std::string_view station = gauge_row.get_text(6, "station");
  const int64_t first_day = gauge_row.has_value(8) ? gauge_row.get_day(8, "start date") : INT64_MIN;
  std::optional<std::vector<CurvePoint>> readings;
  Row row(path, "station");
  for (const Line& line : split_lines(text, path)) {
    row.split_line(line);
    if (!readings && !is_standard_rain_row(row)) {
      continue;
    }
    if (!readings) {
      readings.emplace();
    }
    if (!equals_ignoring_case(row.get_text(0, "station"), station)) {
      continue;
    }
    const double unix_s = row.get_unix_time_s(1);
    if (unix_s < first_day * kSecondsPerDay) {
      continue;
    }
    const double time_s = unix_s - reader.model.options.start_unix_s;
    if (!readings->empty() && time_s <= readings->back().x) {
      row.throw_error("the time is not after the previous row's");
    }
    readings->push_back({time_s, row.get_number(6, "value")});
  }
  if (readings && readings->empty()) {
    gauge_row.throw_error(fmt::format("{} has no rows for station '{}'", path.string(), station));
  }
  return readings;
}

void check_interval(const Row& row, const std::vector<CurvePoint>& series, double interval_s,
                    Reader& reader) {
  double spacing_s = std::numeric_limits<double>::infinity();
  for (size_t index = 1; index < series.size(); ++index) {
    spacing_s = std::min(spacing_s, std::round(series[index].x - series[index - 1].x));
  }
  if (spacing_s < interval_s) {
    row.throw_unexpected(2, "interval", "no more than the time between the readings of its time series");
  }
  if (series.size() > 2 && spacing_s > interval_s && interval_s > 60 &&
      interval_s <= reader.options.wet_step_s) {
    reader.add_swmm_difference(
        row.get_line_number(),
        "the gauge's interval is shorter than its readings' spacing, so the rain falls in pulses of one "
        "WET_STEP, from which EPA SWMM creates runoff; the native plant does not");
  }
}

// SWMM lets a flag fall as rain, and after a dip counts the whole total again.
void refuse_false_rain(const Row& row, const Model& model, const std::vector<CurvePoint>& readings,
                       RainFormat format) {
  const auto refuse_reading = [&](const CurvePoint& reading, const std::string& explanation) {
    row.throw_error(fmt::format("its reading at {:%Y-%m-%dT%H:%M:%S} is {:g}, {}",
                                fmt::gmtime(model.options.start_unix_s + std::llround(reading.x)), reading.y,
                                explanation));
  };
  const std::string flag_explanation =
      "which looks like a flag for missing data; replace it with an estimate or 0";
  for (const CurvePoint& reading : readings) {
    // A long record may have flags in years that the run does not use.
    if (reading.y < 0 && reading.x >= -kSecondsPerDay) {
      refuse_reading(reading, flag_explanation);
    }
  }
  if (format != RainFormat::kCumulative) {
    if (const std::optional<size_t> index = find_missing_value_flag(readings)) {
      refuse_reading(readings[*index], flag_explanation);
    }
  } else if (const std::optional<size_t> index = find_cumulative_dip(readings)) {
    refuse_reading(readings[*index], fmt::format("a dip from the cumulative {:g} that would all fall again; "
                                                 "correct it, or start a new total with 0",
                                                 readings[*index - 1].y));
  }
}

void read_gauge(const Row& row, Reader& reader, bool is_used, RainGauge& gauge) {
  const auto format = row.get_choice<RainFormat>(1, "format", {"INTENSITY", "VOLUME", "CUMULATIVE"});
  const double interval_s = std::round(row.get_time_s(2, "interval"));
  if (interval_s <= 0) {
    row.throw_unexpected(2, "interval", "1 s or more");
  }
  gauge.snow_factor = row.is_non_finite(3) ? 1 : std::max(row.get_number(3, "snow catch factor"), 0.0);
  const bool has_file = row.get_choice<bool>(4, "source", {"TIMESERIES", "FILE"});
  row.require_field_count(has_file ? 8 : 6);
  if (!is_used) {
    return;
  }
  if (!has_file) {
    const std::vector<CurvePoint> series = reader.tables.read_series(row, 5);
    check_interval(row, series, interval_s, reader);
    refuse_false_rain(row, reader.model, series, format);
    gauge.intensities = convert_to_intensities(series, format, interval_s, reader.units.rain_depth_m);
  } else if (const auto readings = read_rain_file(row, reader)) {
    refuse_false_rain(row, reader.model, *readings, format);
    const FlowUnits units =
        row.get_choice<bool>(7, "units", {"IN", "MM"}) ? FlowUnits::kCms : FlowUnits::kCfs;
    gauge.intensities =
        convert_to_intensities(*readings, format, interval_s, get_unit_scales(units).rain_depth_m);
  } else {
    reader.add_unsupported_feature(row, fmt::format("the format of the rain file of gauge '{}'", gauge.name));
    gauge.has_unread_file = true;
    reader.model.unread_forcing_paths.push_back(absolute(reader.tables.resolve_path(row, 5)));
  }
}

}  // namespace

void read_gauges(Reader& reader, ModelRain rain) {
  Model& model = reader.model;
  const bool has_rain = rain == ModelRain::kRead && !model.options.ignores_rainfall;
  // SWMM does not open the source of a gauge that nothing uses.
  const std::vector<std::string> users = list_gauge_users(model);
  size_t gauge = 0;
  reader.sections.visit_rows(kGaugeSection.prefix, kGaugeSection.asset_kind, [&](const Row& row) {
    read_gauge(row, reader, has_rain && !users[gauge].empty(), model.gauges[gauge]);
    ++gauge;
  });
  reader.sections.visit_rows("FILE", "file row", [&](const Row& row) {
    if (rain == ModelRain::kRead && row.has_keyword(0, "USE") &&
        row.find_keyword(1, {"RAINFALL", "RUNOFF", "RDII"}) && row.has_value(2)) {
      model.unread_forcing_paths.push_back(absolute(reader.tables.resolve_path(row, 2)));
    }
  });
}

}  // namespace stormmesh::inp
