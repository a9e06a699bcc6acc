#include "model/city/rain_file.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "model/city/csv_reader.h"
#include "model/city/input_limits.h"
#include "model/city/iso_time.h"
#include "model/city/rain_checks.h"
#include "model/city/text.h"
#include "model/city/unit_conversions.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr std::array<std::string_view, 2> kTimeColumns = {"minute", "time"};
// Without `rain_hold_s`, the last row's rain may fall this long, to the end of the run.
constexpr double kMaxFinalHoldS = 3600;
// In a regular record, a row that holds for more steps than this precedes a gap. The first limit is for a
// record that repeats unchanged rows, and the second for one that may have merged them.
constexpr double kMaxHeldStepCount = 1.5;
constexpr double kMaxMergedStepCount = 12;
constexpr double kMaxPairStepCount = 2.5;  // Of a row that two equal ones were merged into.
constexpr size_t kMinRepeatedRowCount = 2;
// About a bucket tip. A gap or an offset that changes the rain by less is accepted.
constexpr double kMaxUncertainDepthMm = 0.25;

// A spreadsheet's serial dates from 1954 to 2119, with rows less than a day apart.
bool are_serial_dates(double first_s, double second_s) {
  return first_s > 60 * 20'000 && first_s < 60 * 80'000 && second_s - first_s < 60;
}

class RainReader {
 public:
  RainReader(std::string_view text, City& city)
      : city_(city), model_(city.model), csv_(text, city.scenario.rain_path, kTimeColumns) {
    match_gauge_columns();
    while (csv_.read_row()) {
      read_row();
    }
    if (times_s_.empty()) {
      csv_.throw_error("the file has a header and no rows");
    }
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
    const std::optional<double> step_s =
        city_.scenario.rain_hold_s ? std::nullopt : find_regular_step_s(times_s_);
    for (const GaugeColumn& column : columns_) {
      refuse_flags(column);
      refuse_endless_rain(column);
      if (step_s) {
        refuse_gaps(column, *step_s, planned_duration_s);
      }
      model_.gauges[column.gauge].intensities = convert_to_steps(column);
    }
    model_.options.ignores_rainfall = false;
  }

 private:
  struct GaugeColumn {
    size_t index;
    uint32_t gauge;
    std::vector<CurvePoint> readings;  // For each row, its time in s and its intensity in mm/h.
  };

  const std::string& get_time_name() const { return csv_.get_column_names()[csv_.get_key_column()]; }
  bool has_minutes() const { return equals_ignoring_case(get_time_name(), "minute"); }
  const std::string& get_name(const GaugeColumn& column) const {
    return csv_.get_column_names()[column.index];
  }

  [[noreturn]] void throw_row_error(size_t row, std::string_view message) const {
    throw InputError(city_.scenario.rain_path, line_numbers_[row], message);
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

  double read_minute_s() const {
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
    if (!times_s_.empty() && time_s <= times_s_.back()) {
      csv_.throw_unexpected(csv_.get_key_column(), "more than the previous row's");
    }
    // A column of remarks is harmless, but rain for a gauge that the model lacks would be lost.
    for (const size_t index : extra_columns_) {
      if (csv_.find_number(index)) {
        csv_.throw_error(fmt::format("column '{}' holds a number and is not a rain gauge of the model",
                                     csv_.get_column_names()[index]));
      }
    }
    bool is_repeated = !times_s_.empty();
    for (GaugeColumn& column : columns_) {
      const double intensity = csv_.get_number(column.index, 0, kMaxRainMmPerHour);
      is_repeated = is_repeated && intensity == column.readings.back().y;
      column.readings.push_back({time_s, intensity});
    }
    repeated_row_count_ += is_repeated ? 1 : 0;
    times_s_.push_back(time_s);
    line_numbers_.push_back(csv_.get_line_number());
  }

  // When the value of `row` stops falling.
  double get_end_s(size_t row) const {
    const std::optional<double>& hold_s = city_.scenario.rain_hold_s;
    const double next_s = row + 1 < times_s_.size() ? times_s_[row + 1]
                                                    : std::max(model_.options.duration_s, times_s_[row] + 1);
    return hold_s ? std::min(next_s, times_s_[row] + *hold_s) : next_s;
  }

  // The rain of `row` between two times.
  double compute_depth_mm(const GaugeColumn& column, size_t row, double start_s, double end_s) const {
    return column.readings[row].y *
           std::max(0.0, std::min(end_s, get_end_s(row)) - std::max(start_s, times_s_[row])) / 3600;
  }

  // A model states no time zone. Its clock counts as UTC, unless the run would then lose rain that it has if
  // the clock is the record's.
  void refuse_ambiguous_offset() {
    const double offset_s = first_offset_s_.value_or(0);
    if (offset_s == 0 || city_.scenario.utc_offset_h) {
      return;
    }
    const double edge_s = offset_s > 0 ? 0 : model_.options.duration_s;
    for (const GaugeColumn& column : columns_) {
      double lost_mm = 0;
      for (size_t row = 0; row < times_s_.size(); ++row) {
        lost_mm += compute_depth_mm(column, row, std::min(edge_s, edge_s - offset_s),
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
              "START_DATE and START_TIME, {:%Y-%m-%dT%H:%M:%S}",
              get_time_name(),
              is_late ? "begins after the end of the run" : "ends before the start of the run",
              planned_duration_s / 3600, fmt::gmtime(model_.options.start_unix_s)));
    }
  }

  void refuse_flags(const GaugeColumn& column) const {
    if (const std::optional<size_t> row = find_missing_value_flag(column.readings)) {
      throw_row_error(
          *row, fmt::format(
                    "{} is {:g}, which looks like a flag for missing data; replace it with an estimate or 0",
                    get_name(column), column.readings[*row].y));
    }
  }

  void refuse_endless_rain(const GaugeColumn& column) const {
    const size_t row = times_s_.size() - 1;
    const double hold_s = get_end_s(row) - times_s_[row];
    if (column.readings[row].y > 0 && hold_s > kMaxFinalHoldS && !city_.scenario.rain_hold_s) {
      throw_row_error(row, fmt::format("the last row's {:g} mm/h at '{}' would fall for the remaining {:g} h "
                                       "of the run; end the rain with a row of zeros",
                                       column.readings[row].y, get_name(column), hold_s / 3600));
    }
  }

  bool is_wet_for(const GaugeColumn& column, size_t row, double min_hold_s, double max_hold_s) const {
    return row + 1 < times_s_.size() && column.readings[row].y > 0 &&
           get_end_s(row) - times_s_[row] > min_hold_s && get_end_s(row) - times_s_[row] <= max_hold_s;
  }

  // Two equal readings are the commonest run, so a measured record that merges equal rows has such a pair.
  bool has_merged_pair(const GaugeColumn& column, double step_s) const {
    for (size_t row = 0; row < times_s_.size(); ++row) {
      if (is_wet_for(column, row, kMaxHeldStepCount * step_s, kMaxPairStepCount * step_s)) {
        return true;
      }
    }
    return false;
  }

  // Whether regular readings of rain precede `row`, and resume after it.
  bool is_in_mid_rain(const GaugeColumn& column, size_t row, double step_s) const {
    return row >= 2 &&
           std::ranges::all_of(std::array{row - 2, row - 1, row + 1, row + 2}, [&](size_t other_row) {
             return is_wet_for(column, other_row, 0, kMaxHeldStepCount * step_s);
           });
  }

  void refuse_gaps(const GaugeColumn& column, double step_s, double planned_duration_s) {
    const bool has_pair = has_merged_pair(column, step_s);
    for (size_t row = 0; row < times_s_.size(); ++row) {
      const bool may_be_merged =
          repeated_row_count_ < kMinRepeatedRowCount && (has_pair || !is_in_mid_rain(column, row, step_s));
      const double max_hold_s = step_s * (may_be_merged ? kMaxMergedStepCount : kMaxHeldStepCount);
      const double hold_s = get_end_s(row) - times_s_[row];
      const double added_mm =
          compute_depth_mm(column, row, std::max(0.0, times_s_[row] + step_s), planned_duration_s);
      if (hold_s <= kMaxHeldStepCount * step_s || added_mm <= kMaxUncertainDepthMm) {
        continue;
      }
      const std::string message = fmt::format(
          "the rows are {0:g} s apart, but a gap of {1:g} s follows this one, in which its {2:g} "
          "mm/h at '{3}' would add {4:.1f} mm; fill the gap, or set rain_hold_s under [storm] to "
          "{0:g} if gaps are dry, or above the longest gap if values hold through them",
          step_s, hold_s, column.readings[row].y, get_name(column), added_mm);
      if (hold_s > max_hold_s) {
        throw_row_error(row, message);
      }
      if (city_.rain_warning.empty()) {
        city_.rain_warning = fmt::format("{}:{}: {}. This run holds the value.",
                                         city_.scenario.rain_path.string(), line_numbers_[row], message);
      }
    }
  }

  std::vector<CurvePoint> convert_to_steps(const GaugeColumn& column) const {
    std::vector<CurvePoint> steps;
    const auto add_step = [&](double time_s, double intensity_mps) {
      if (time_s <= 0) {
        steps.clear();  // Of the steps up to the start, only the last holds during the run.
      }
      if (intensity_mps != (steps.empty() ? 0 : steps.back().y)) {
        steps.push_back({std::max(time_s, 0.0), intensity_mps});
      }
    };
    for (size_t row = 0; row < times_s_.size(); ++row) {
      add_step(times_s_[row], column.readings[row].y * kMillimetresPerHourMps);
      if (row + 1 == times_s_.size() || get_end_s(row) < times_s_[row + 1]) {
        add_step(get_end_s(row), 0);
      }
    }
    return steps;
  }

  City& city_;
  Model& model_;
  CsvReader csv_;
  std::vector<GaugeColumn> columns_;
  std::vector<size_t> extra_columns_;
  std::vector<double> times_s_;  // By row, from the model's start.
  std::vector<uint32_t> line_numbers_;
  std::optional<double> first_offset_s_;
  size_t repeated_row_count_ = 0;
};

}  // namespace

void apply_rain_csv(std::string_view text, double planned_duration_s, City& city) {
  RainReader(text, city).apply_rain(planned_duration_s);
}

}  // namespace stormmesh
