#include <algorithm>
#include <cmath>
#include <utility>

#include "model/city/inp/rain_formats.h"
#include "model/city/inp/reader.h"
#include "model/city/input_limits.h"
#include "model/city/rain_checks.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh::inp {
namespace {

enum class RainFormat : uint8_t { kIntensity, kVolume, kCumulative };

constexpr double kMinDipFraction = 0.9;  // Of the previous cumulative reading.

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

// Reads the rain of one gauge that something uses.
class GaugeReader {
 public:
  GaugeReader(const Row& row, Reader& reader, const ModelRain& rain)
      : row_(row), reader_(reader), options_(reader.model.options), settings_(rain.settings) {
    options_.duration_s = rain.duration_s.value_or(options_.duration_s);
  }

  void read_series(RainFormat format, double interval_s) {
    const std::vector<CurvePoint> series = reader_.tables.read_series(row_, 5);
    check_interval(row_, series, interval_s, reader_);
    for (const CurvePoint& point : series) {
      readings_.push_back({.start_s = std::round(point.x), .value = point.y});
    }
    set_intensities(format, interval_s, reader_.units.rain_depth_m);
  }

  // As in SWMM, the file of USE RAINFALL replaces the gauge's own, if `interface_path` names one.
  void read_file(RainFormat format, double interval_s, const std::filesystem::path& interface_path) {
    const std::string_view station = row_.get_text(6, "station");
    const bool is_metric_gauge = row_.get_choice<bool>(7, "units", {"IN", "MM"});
    RainFile file;
    if (interface_path.empty()) {
      const auto [path, text] = reader_.tables.read_named_file(row_, 5);
      file = parse_rain_file(text, path_ = path, station, options_.start_unix_s);
    } else {
      file =
          parse_rain_interface_file(read_text_file(interface_path, kMaxDataFileBytes), path_ = interface_path,
                                    station, options_.start_unix_s, get_unit_m(is_metric_gauge));
    }
    readings_ = std::move(file.readings);
    if (row_.has_value(8) && interface_path.empty()) {
      const double first_s = row_.get_day(8, "start date") * kSecondsPerDay - options_.start_unix_s;
      std::erase_if(readings_, [&](const RainReading& reading) { return reading.start_s < first_s; });
    }
    if (readings_.empty()) {
      row_.throw_error(fmt::format("{} has no rows for station '{}'", path_.string(), station));
    }
    reader_.model.has_converted_rain = true;
    if (file.format == RainFile::Format::kStandard) {
      return set_intensities(format, interval_s, get_unit_m(is_metric_gauge));
    }
    const double unit_m = file.format == RainFile::Format::kFixedUnit
                              ? file.unit_m
                              : get_unit_m(is_noaa_metric(is_metric_gauge));
    for (RainReading& reading : readings_) {
      reading.intensity_mps = reading.value * unit_m / (reading.end_s - reading.start_s);
    }
  }

  // Each reading applies until its end, or until the next wet reading if that is sooner.
  std::vector<CurvePoint> convert_to_steps() {
    const auto count_wet_readings = [&] {
      return std::ranges::count_if(readings_, [](const RainReading& row) { return row.intensity_mps != 0; });
    };
    const auto wet_count = count_wet_readings();
    report_remark(clear_missing_value_flags(readings_, options_, settings_.missing), "its reading ");
    reader_.model.has_converted_rain |= count_wet_readings() != wet_count;
    report_remark(find_uncovered_period(readings_, options_, settings_.missing));
    std::vector<CurvePoint> steps;
    double cut_mm = 0;
    for (size_t index = 0, previous = 0; index < readings_.size(); ++index) {
      const RainReading& reading = readings_[index];
      if (reading.intensity_mps <= 0) {
        continue;
      }
      if (!steps.empty() && has_depths_) {
        cut_mm += readings_[previous].compute_depth_mm(std::max(0.0, reading.start_s), options_.duration_s);
        refuse_cut_rain(cut_mm, previous, index);
      }
      while (!steps.empty() && steps.back().x >= reading.start_s) {
        steps.pop_back();
      }
      steps.push_back({reading.start_s, reading.intensity_mps});
      steps.push_back({reading.end_s, 0});
      previous = index;
    }
    return steps;
  }

 private:
  static double get_unit_m(bool is_metric_unit) {
    return get_unit_scales(is_metric_unit ? FlowUnits::kCms : FlowUnits::kCfs).rain_depth_m;
  }

  // NOAA exports either unit and states neither. SWMM ignores the gauge's unit, so that may be wrong too.
  bool is_noaa_metric(bool is_metric_gauge) const {
    constexpr size_t kMinWetCount = 5;
    if (!settings_.unit && (is_metric_gauge || counts_whole_tips(readings_, kInchTipMm, kMinWetCount))) {
      row_.throw_error(fmt::format(
          "EPA SWMM reads NOAA's file {} as inches, but {}; set rain_unit under [storm] to \"mm\" or \"in\"",
          path_.string(), is_metric_gauge ? "the gauge states MM" : "its values are multiples of 0.254 mm"));
    }
    return settings_.unit && is_metric(*settings_.unit);
  }

  void report_remark(const std::optional<RainRemark>& remark, std::string_view prefix = "") const {
    if (!remark) {
      return;
    }
    const uint32_t line_number = readings_[remark->reading].line_number;
    const std::string message =
        fmt::format("{}{}{}", line_number == 0 ? "" : fmt::format("{}:{}: ", path_.string(), line_number),
                    prefix, remark->message);
    if (remark->is_error) {
      row_.throw_error(message);
    }
    reader_.model.rain_warnings.push_back(fmt::format("{}:{}: rain gauge '{}': {}.",
                                                      reader_.model.path.string(), row_.get_line_number(),
                                                      row_.get_text(0, "name"), message));
  }

  void set_intensities(RainFormat format, double interval_s, double unit_m) {
    has_depths_ = format != RainFormat::kIntensity;
    const double scale_mps = unit_m / (has_depths_ ? interval_s : kSecondsPerHour);
    for (RainReading& reading : readings_) {
      reading.end_s = reading.start_s + interval_s;
      reading.intensity_mps = reading.value * scale_mps;
    }
    if (format == RainFormat::kCumulative) {
      convert_to_increments(scale_mps);
    }
  }

  // A reading below the previous one starts a new total. A flag keeps its value, and is no total.
  void convert_to_increments(double scale_mps) {
    double total = 0;
    for (size_t index = 0; index < readings_.size(); ++index) {
      RainReading& reading = readings_[index];
      if (!(reading.value >= 0) || (reading.value > 2 * total && settings_.missing != MissingRain::kNone &&
                                    is_missing_value_flag(reading, HUGE_VAL))) {
        continue;
      }
      if (reading.value < total && reading.value >= kMinDipFraction * total && reading.end_s > 0 &&
          reading.start_s < options_.duration_s) {
        report_remark(RainRemark{
            index,
            fmt::format("its reading at {} is {:g}, a dip from the cumulative {:g} that would all fall "
                        "again; correct it, or start a new total with 0",
                        format_model_time(options_, reading.start_s), reading.value, total)});
      }
      const double previous_total = std::exchange(total, reading.value);
      reading.value -= total >= previous_total ? previous_total : 0;
      reading.intensity_mps = reading.value * scale_mps;
    }
  }

  // SWMM drops what is left of a depth when the next reading begins.
  void refuse_cut_rain(double cut_mm, size_t previous, size_t index) const {
    if (const RainReading& reading = readings_[previous]; cut_mm > kMaxUncertainDepthMm) {
      report_remark(RainRemark{
          index, fmt::format("its reading at {} follows the previous one after {:g} s, so part of that depth "
                             "would be lost; the gauge's interval is {:g} s, and must be that of the file",
                             format_model_time(options_, readings_[index].start_s),
                             readings_[index].start_s - reading.start_s, reading.end_s - reading.start_s)});
    }
  }

  const Row& row_;
  Reader& reader_;
  ModelOptions options_;  // With the run's duration.
  const RainSettings& settings_;
  std::filesystem::path path_;  // Of a rain file.
  std::vector<RainReading> readings_;
  bool has_depths_ = false;
};

}  // namespace

void read_gauges(Reader& reader, const ModelRain& rain) {
  Model& model = reader.model;
  std::filesystem::path interface_path;
  reader.sections.visit_rows("FILE", "file row", [&](const Row& row) {
    if (rain.is_skipped || !row.has_keyword(0, "USE") || !row.has_value(2)) {
      return;
    }
    if (row.has_keyword(1, "RAINFALL")) {
      interface_path = reader.tables.resolve_path(row, 2);
    } else if (row.find_keyword(1, {"RUNOFF", "RDII"})) {
      model.unread_forcing_paths.push_back(absolute(reader.tables.resolve_path(row, 2)));
    }
  });
  // SWMM does not open the source of a gauge that nothing uses.
  const std::vector<std::string> users = list_gauge_users(model);
  size_t next_gauge = 0;
  reader.sections.visit_rows(kGaugeSection.prefix, kGaugeSection.asset_kind, [&](const Row& row) {
    const size_t gauge = next_gauge++;
    const auto format = row.get_choice<RainFormat>(1, "format", {"INTENSITY", "VOLUME", "CUMULATIVE"});
    const double interval_s = std::round(row.get_time_s(2, "interval"));
    if (interval_s <= 0) {
      row.throw_unexpected(2, "interval", "1 s or more");
    }
    model.gauges[gauge].snow_factor =
        row.is_non_finite(3) ? 1 : std::max(row.get_number(3, "snow catch factor"), 0.0);
    const bool has_file = row.get_choice<bool>(4, "source", {"TIMESERIES", "FILE"});
    row.require_field_count(has_file ? 8 : 6);
    if (rain.is_skipped || model.options.ignores_rainfall || users[gauge].empty()) {
      return;
    }
    GaugeReader gauge_reader(row, reader, rain);
    if (has_file) {
      gauge_reader.read_file(format, interval_s, interface_path);
    } else {
      gauge_reader.read_series(format, interval_s);
    }
    model.gauges[gauge].intensities = gauge_reader.convert_to_steps();
  });
}

}  // namespace stormmesh::inp
