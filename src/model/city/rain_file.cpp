#include "model/city/rain_file.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "model/city/csv_reader.h"
#include "model/city/input_limits.h"
#include "model/city/iso_time.h"
#include "model/city/rain_checks.h"
#include "model/city/rain_gaps.h"
#include "model/city/text.h"
#include "model/city/unit_conversions.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr std::array<std::string_view, 2> kTimeColumns = {"minute", "time"};
// Without `rain_hold_s`, the last row's rain may fall this long, to the end of the run.
constexpr double kMaxFinalHoldS = 3600;
// A column that never falls, and rises this often, is a counter.
constexpr int kMinCounterRiseCount = 10;
constexpr double kMmPerInch = 25.4;

// A spreadsheet's serial dates from 1954 to 2119, with rows less than a day apart.
bool are_serial_dates(double first_s, double second_s) {
  return first_s > 60 * 20'000 && first_s < 60 * 80'000 && second_s - first_s < 60;
}

// Whether `cell` is one to three digits, a point or a comma, and three digits.
bool may_have_thousands_separator(std::string_view cell) {
  const size_t offset = cell.find_first_of(".,");
  return offset >= 1 && offset <= 3 && offset + 4 == cell.size() && !cell.starts_with('0');
}

class RainReader {
 public:
  RainReader(std::string_view text, City& city)
      : city_(city),
        model_(city.model),
        settings_(city.scenario.rain),
        csv_(text, city.scenario.rain_path, kTimeColumns) {
    if (has_depths() && !settings_.hold_s) {
      csv_.throw_error(
          "rain_unit makes the values depths, so rain_hold_s under [storm] must give the time in which each "
          "falls");
    }
    match_gauge_columns();
    while (csv_.read_row()) {
      read_row();
    }
    if (times_s_.empty()) {
      csv_.throw_error("the file has a header and no rows");
    }
    set_intensities();
  }

  void apply_rain(double planned_duration_s) {
    refuse_ambiguous_offset();
    refuse_other_period(planned_duration_s);
    if (has_minutes() && times_s_.size() > 1 && are_serial_dates(times_s_[0], times_s_[1])) {
      throw_row_error(1, "minute holds a spreadsheet's dates; expected minutes from the model's start");
    }
    for (RainGauge& gauge : model_.gauges) {
      gauge.intensities.clear();
    }
    model_.options.ignores_rainfall = false;
    if (columns_.empty()) {
      return;
    }
    for (size_t column = 0; column < columns_.size(); ++column) {
      refuse_counter(column);
      report_remark(clear_missing_value_flags(readings_[column], model_.options, settings_.missing),
                    get_name(column) + " ");
    }
    const RainGapFinder gap_finder(readings_);
    for (size_t column = 0; column < columns_.size(); ++column) {
      if (!settings_.hold_s) {
        refuse_endless_rain(column);
        report_remark(gap_finder.find_gap(readings_[column], planned_duration_s), "",
                      fmt::format(" (gauge '{}')", get_name(column)));
      }
      refuse_tip_depths(column);
      model_.gauges[columns_[column].gauge].intensities = convert_to_steps(readings_[column]);
    }
    report_remark(find_uncovered_period(readings_.front(), model_.options, settings_.missing,
                                        settings_.hold_s.value_or(0)));
  }

 private:
  struct GaugeColumn {
    size_t index;
    uint32_t gauge;
  };

  const std::string& get_time_name() const { return csv_.get_column_names()[csv_.get_key_column()]; }
  bool has_minutes() const { return equals_ignoring_case(get_time_name(), "minute"); }
  bool has_depths() const { return settings_.unit && is_depth(*settings_.unit); }
  const std::string& get_name(size_t column) const { return csv_.get_column_names()[columns_[column].index]; }

  [[noreturn]] void throw_row_error(size_t row, std::string_view message) const {
    throw InputError(city_.scenario.rain_path, line_numbers_[row], message);
  }

  void report_remark(const std::optional<RainRemark>& remark, const std::string& prefix = "",
                     const std::string& suffix = "") {
    if (!remark) {
      return;
    }
    const std::string message = prefix + remark->message + suffix;
    if (remark->is_error) {
      throw_row_error(remark->reading, message);
    }
    model_.rain_warnings.push_back(fmt::format("{}:{}: {}.", city_.scenario.rain_path.string(),
                                               line_numbers_[remark->reading], message));
  }

  void match_gauge_columns() {
    const NameIndex gauge_names(model_.gauges);
    const std::vector<std::string>& names = csv_.get_column_names();
    std::vector<bool> has_column(model_.gauges.size());
    for (size_t index = 0; index < names.size(); ++index) {
      if (index == csv_.get_key_column() || names[index].empty()) {
        continue;
      }
      if (const std::optional<uint32_t> gauge = gauge_names.find_index(names[index])) {
        has_column[*gauge] = true;
        columns_.push_back({index, *gauge});
        readings_.emplace_back();
      } else {
        extra_columns_.push_back(index);
      }
    }
    const std::vector<std::string> users = list_gauge_users(model_);
    for (size_t gauge = 0; gauge < users.size(); ++gauge) {
      if (!users[gauge].empty() && !has_column[gauge]) {
        csv_.throw_error(fmt::format("the header has no column for rain gauge '{}', which '{}' uses",
                                     model_.gauges[gauge].name, users[gauge]));
      }
    }
  }

  // Where commas do not separate the cells, 1,440 and 1.440 may each be a fraction or over a thousand.
  void refuse_thousands_separator(size_t column) {
    const std::string_view cell = csv_.get_cell(column);
    const size_t offset = cell.find_first_of(".,");
    if (csv_.get_separator() == ',' || offset == std::string_view::npos) {
      return;
    }
    const bool is_minute = column == csv_.get_key_column();
    has_fractional_minutes_ |= is_minute && !may_have_thousands_separator(cell);
    if (cell[offset] != decimal_mark_.value_or(cell[offset]) || cell.find_last_of(".,") != offset ||
        (is_minute && !has_fractional_minutes_)) {
      csv_.throw_unexpected(column,
                            "a number without a thousands separator, and one decimal mark in the whole file");
    }
    decimal_mark_ = cell[offset];
  }

  // An empty cell, or text without a digit such as NaN, marks a missing value.
  double read_value(size_t column) {
    if (csv_.get_cell(column).find_first_of("0123456789") == std::string_view::npos) {
      return NAN;
    }
    refuse_thousands_separator(column);
    const std::optional<double> value = csv_.find_number(column);
    if (!value) {
      csv_.throw_unexpected(column, "a number, without a unit or a thousands separator");
    }
    return *value;
  }

  double read_minute_s() {
    refuse_thousands_separator(csv_.get_key_column());
    const std::optional<double> minute = csv_.find_number(csv_.get_key_column());
    if (!minute || *minute < 0 || *minute > kMaxDurationHours * 60) {
      csv_.throw_unexpected(csv_.get_key_column(),
                            "minutes from the model's start, from 0 up to 30 years; for dates, name the "
                            "column 'time' and write ISO 8601");
    }
    return 60 * *minute;
  }

  double read_date_s() {
    const std::optional<IsoTime> time = parse_iso_time(csv_.get_cell(csv_.get_key_column()));
    if (!time) {
      csv_.throw_unexpected(csv_.get_key_column(), "an ISO 8601 date and time, such as 2026-06-01T14:30:00");
    }
    const std::optional<double>& model_offset_h = city_.scenario.utc_offset_h;
    if (times_s_.empty()) {
      first_offset_s_ = time->offset_s;
    } else if (!model_offset_h && time->offset_s.has_value() != first_offset_s_.has_value()) {
      csv_.throw_unexpected(csv_.get_key_column(),
                            "an offset from UTC in every row or in none, or else utc_offset_h under [storm]");
    }
    return time->local_unix_s - model_.options.start_unix_s +
           (time->offset_s ? 3600 * model_offset_h.value_or(0) - *time->offset_s : 0);
  }

  void read_row() {
    const double time_s = has_minutes() ? read_minute_s() : read_date_s();
    // A log of tips has a row for each, so two may have one time.
    const bool adds_to_previous_row = has_depths() && !times_s_.empty() && time_s == times_s_.back();
    if (!times_s_.empty() && time_s <= times_s_.back() && !adds_to_previous_row) {
      csv_.throw_unexpected(csv_.get_key_column(), "more than the previous row's");
    }
    // A column of remarks is harmless, but rain for a gauge that the model lacks would be lost.
    for (const size_t index : extra_columns_) {
      if (csv_.find_number(index)) {
        csv_.throw_error(fmt::format("column '{}' holds a number and is not a rain gauge of the model",
                                     csv_.get_column_names()[index]));
      }
    }
    for (size_t column = 0; column < columns_.size(); ++column) {
      const double value = read_value(columns_[column].index);
      if (adds_to_previous_row) {
        readings_[column].back().value += value;
      } else {
        readings_[column].push_back({.start_s = time_s, .value = value});
      }
    }
    if (!adds_to_previous_row) {
      times_s_.push_back(time_s);
      line_numbers_.push_back(csv_.get_line_number());
    }
  }

  // When the value of `row` stops falling.
  double get_end_s(size_t row) const {
    const std::optional<double>& hold_s = settings_.hold_s;
    if (row + 1 < times_s_.size()) {
      return hold_s ? std::min(times_s_[row + 1], times_s_[row] + *hold_s) : times_s_[row + 1];
    }
    const double run_end_s = std::max(model_.options.duration_s, times_s_[row] + 1);
    if (has_depths()) {
      return times_s_[row] + hold_s.value_or(1);
    }
    return hold_s ? std::min(run_end_s, times_s_[row] + *hold_s) : run_end_s;
  }

  void set_intensities() {
    const RainUnit unit = settings_.unit.value_or(RainUnit::kMillimetresPerHour);
    for (size_t row = 0; row < times_s_.size(); ++row) {
      const double end_s = get_end_s(row);
      const double scale_mps = kMillimetresPerHourMps * (is_metric(unit) ? 1 : kMmPerInch) *
                               (is_depth(unit) ? 3600 / (end_s - times_s_[row]) : 1);
      for (std::vector<RainReading>& column : readings_) {
        column[row].end_s = end_s;
        column[row].intensity_mps = column[row].value >= 0 ? column[row].value * scale_mps : 0;
      }
    }
  }

  // A model states no time zone. Its clock counts as UTC, unless the run would then lose rain that it has if
  // the clock is the record's.
  void refuse_ambiguous_offset() {
    const double offset_s = first_offset_s_.value_or(0);
    if (offset_s == 0 || city_.scenario.utc_offset_h) {
      return;
    }
    const double edge_s = offset_s > 0 ? 0 : model_.options.duration_s;
    for (const std::vector<RainReading>& column : readings_) {
      double lost_mm = 0;
      for (size_t row = 0; row < times_s_.size(); ++row) {
        lost_mm += column[row].compute_depth_mm(std::min(edge_s, edge_s - offset_s),
                                                std::max(edge_s, edge_s - offset_s));
        if (lost_mm > kMaxUncertainDepthMm) {
          throw_row_error(
              row, fmt::format("this rain is outside the run if the model's clock is UTC, and inside if it "
                               "has the record's offset; set utc_offset_h under [storm] to 0 or {:g}",
                               offset_s / 3600));
        }
      }
    }
    city_.default_notes.push_back(
        fmt::format("The model's clock is UTC, so the rain falls {:g} h {} than its local times; "
                    "utc_offset_h changes that.",
                    std::abs(offset_s) / 3600, offset_s > 0 ? "earlier" : "later"));
  }

  void refuse_other_period(double planned_duration_s) const {
    const bool is_late = times_s_.front() >= planned_duration_s;
    if (is_late || times_s_.back() < 0) {
      throw_row_error(
          is_late ? 0 : times_s_.size() - 1,
          fmt::format(
              "by its '{}' column the rain {}, so none would fall; the run lasts {:g} h from the model's "
              "START_DATE and START_TIME, {}",
              get_time_name(),
              is_late ? "begins after the end of the run" : "ends before the start of the run",
              planned_duration_s / 3600, format_model_time(model_.options, 0)));
    }
  }

  void refuse_counter(size_t column) const {
    const std::vector<RainReading>& readings = readings_[column];
    int rise_count = 0;
    for (size_t row = 1; row < readings.size(); ++row) {
      if (readings[row].value < readings[row - 1].value) {
        return;
      }
      rise_count += readings[row].value > readings[row - 1].value ? 1 : 0;
    }
    if (rise_count >= kMinCounterRiseCount && !settings_.unit) {
      throw_row_error(
          readings.size() - 1,
          fmt::format("{} never falls, so it looks like a cumulative depth; write the difference "
                      "between rows, or set rain_unit = \"mm/h\" under [storm] if it is an intensity",
                      get_name(column)));
    }
  }

  // In rows that are shorter than an hour, one tip is an intensity of several times its depth.
  void refuse_tip_depths(size_t column) const {
    constexpr size_t kMinWetCount = 10;
    const std::vector<RainReading>& readings = readings_[column];
    const auto wet_count =
        std::ranges::count_if(readings, [](const RainReading& row) { return row.value > 0; });
    for (const double tip_mm : {0.2, kInchTipMm, 0.1}) {
      const auto is_one_tip = [&](const RainReading& reading) {
        return reading.value > 0 && reading.value < 1.5 * tip_mm && reading.end_s - reading.start_s <= 1800;
      };
      // A typed storm of whole numbers may have a tail of 0.2 mm/h, but single tips are a bucket's usual row.
      if (!settings_.unit && 4 * std::ranges::count_if(readings, is_one_tip) >= wet_count &&
          counts_whole_tips(readings, tip_mm, kMinWetCount)) {
        throw_row_error(
            std::ranges::find_if(readings, is_one_tip) - readings.begin(),
            fmt::format("every value of {} is a multiple of {:g}, so they look like a bucket's depths "
                        "and not mm/h; set rain_unit under [storm] to \"mm\" or \"mm/h\"",
                        get_name(column), tip_mm));
      }
    }
  }

  void refuse_endless_rain(size_t column) const {
    const RainReading& last = readings_[column].back();
    if (const double hold_s = last.end_s - last.start_s; last.intensity_mps > 0 && hold_s > kMaxFinalHoldS) {
      throw_row_error(
          times_s_.size() - 1,
          fmt::format("the last row's {:g} mm/h at '{}' would fall for the remaining {:g} h of the "
                      "run; end the rain with a row of zeros, or set rain_hold_s under [storm]",
                      last.intensity_mps / kMillimetresPerHourMps, get_name(column), hold_s / 3600));
    }
  }

  static std::vector<CurvePoint> convert_to_steps(std::span<const RainReading> readings) {
    std::vector<CurvePoint> steps;
    const auto add_step = [&](double time_s, double intensity_mps) {
      if (time_s <= 0) {
        steps.clear();  // Of the steps up to the start, only the last holds during the run.
      }
      if (intensity_mps != (steps.empty() ? 0 : steps.back().y)) {
        steps.push_back({std::max(time_s, 0.0), intensity_mps});
      }
    };
    for (size_t row = 0; row < readings.size(); ++row) {
      add_step(readings[row].start_s, readings[row].intensity_mps);
      if (row + 1 == readings.size() || readings[row].end_s < readings[row + 1].start_s) {
        add_step(readings[row].end_s, 0);
      }
    }
    return steps;
  }

  City& city_;
  Model& model_;
  const RainSettings& settings_;
  CsvReader csv_;
  std::vector<GaugeColumn> columns_;
  std::vector<std::vector<RainReading>> readings_;  // By index in columns_, and then by row.
  std::vector<size_t> extra_columns_;
  std::vector<double> times_s_;  // By row, from the model's start.
  std::vector<uint32_t> line_numbers_;
  std::optional<double> first_offset_s_;
  std::optional<char> decimal_mark_;
  bool has_fractional_minutes_ = false;
};

}  // namespace

void apply_rain_csv(std::string_view text, double planned_duration_s, City& city) {
  RainReader(text, city).apply_rain(planned_duration_s);
}

}  // namespace stormmesh
