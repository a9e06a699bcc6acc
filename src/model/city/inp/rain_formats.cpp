#include "model/city/inp/rain_formats.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "platform/support/input_error.h"

namespace stormmesh::inp {
namespace {

constexpr double kInchM = 0.0254;
constexpr double kQuarterHourS = 900;

// Empty beyond the end of `text`.
std::string_view get_columns(std::string_view text, size_t start, size_t count = std::string_view::npos) {
  return text.substr(std::min(start, text.size()), count);
}

std::optional<double> find_number(std::string_view text, size_t start, size_t count) {
  return parse_number(trim_whitespace(get_columns(text, start, count)));
}

bool has_digits(std::string_view text, size_t count) {
  return text.size() >= count && text.substr(0, count).find_first_not_of("0123456789") == std::string::npos;
}

// As in SWMM, anything may follow the value. A bad value still counts, so that its row is refused and not
// skipped.
bool is_standard_row(const Row& row) {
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

class RainFileParser {
 public:
  RainFileParser(std::string_view text, const std::filesystem::path& path, int64_t start_unix_s)
      : path_(path), lines_(split_lines(text, path)), start_unix_s_(start_unix_s) {}

  // The first row that has a known format decides it.
  RainFile parse_file(std::string_view station) && {
    Row row(path_, "station");
    for (size_t index = 0; index < lines_.size(); ++index) {
      const std::span<const Line> lines = std::span(lines_).subspan(index);
      const std::string_view text = lines.front().text;
      if (text.starts_with("COOP:")) {
        read_noaa_table(lines);
      } else if (const size_t offset = find_noaa_element(text); offset != std::string_view::npos) {
        read_noaa_days(lines, offset);
      } else if (const size_t year_size = find_canadian_year_size(text); year_size > 0) {
        read_canadian_days(lines, year_size);
      } else if (row.split_line(lines.front()); is_standard_row(row)) {
        read_standard_rows(lines, station);
      } else {
        continue;
      }
      if (period_start_s_) {
        append_reading(*period_start_s_, std::max(*period_start_s_, last_time_s_) + interval_s_, NAN);
      }
      return std::move(file_);
    }
    throw InputError(path_, 1,
                     "no row has a format of rain that EPA SWMM reads; expected station, year, month, day, "
                     "hour, minute and value with spaces between, or a file of NOAA or Environment Canada");
  }

 private:
  [[noreturn]] void throw_error(std::string_view message) const {
    throw InputError(path_, line_number_, message);
  }

  double get_number(std::string_view text, size_t start, size_t count, std::string_view label) const {
    const std::optional<double> number = find_number(text, start, count);
    if (!number) {
      throw_error(fmt::format("the {} in columns {} to {} is '{}'; expected a number", label, start + 1,
                              start + count, get_columns(text, start, count)));
    }
    return *number;
  }

  double get_day_start_s(double year, double month, double day) const {
    const std::optional<int64_t> day_number = get_day_number(year, month, day);
    if (!day_number) {
      throw_error("the date does not exist");
    }
    return *day_number * kSecondsPerDay - start_unix_s_;
  }

  void append_reading(double start_s, double end_s, double value) {
    if (!file_.readings.empty() && start_s <= file_.readings.back().start_s) {
      throw_error("the time is not after the previous row's; expected one station, in ascending order");
    }
    file_.readings.push_back(
        {.start_s = start_s, .end_s = end_s, .value = value, .line_number = line_number_});
  }

  void read_standard_rows(std::span<const Line> lines, std::string_view station) {
    Row row(path_, "station");
    for (const Line& line : lines) {
      row.split_line(line);
      if (equals_ignoring_case(row.get_text(0, "station"), station)) {
        line_number_ = line.number;
        const double time_s = row.get_unix_time_s(1) - start_unix_s_;
        // Text without a digit, such as NaN or M, marks a missing value.
        const bool is_mark = row.get_text(6, "value").find_first_of("0123456789") == std::string_view::npos;
        append_reading(time_s, time_s, is_mark ? NAN : row.get_number(6, "value"));
      }
    }
  }

  // A row has the station, the date, an element, and a value in tenths of a millimetre for each interval.
  static size_t find_canadian_year_size(std::string_view text) {
    constexpr size_t kMinRowSize = 184;
    for (const size_t year_size : {3, 4}) {
      const std::string_view element = get_columns(text, 11 + year_size, 3);
      if (text.size() >= kMinRowSize && has_digits(text.substr(7), 7 + year_size) &&
          (element == "123" || element == "159")) {
        return year_size;
      }
    }
    return 0;
  }

  void read_canadian_days(std::span<const Line> lines, size_t year_size) {
    constexpr double kMissingValue = -99999;
    const size_t month_offset = 7 + year_size;
    const std::string_view element = lines.front().text.substr(month_offset + 4, 3);
    interval_s_ = element == "123" ? kSecondsPerHour : kQuarterHourS;
    file_ = {.format = RainFile::Format::kFixedUnit, .unit_m = 1e-3};
    for (const auto& [text, line_number] : lines) {
      line_number_ = line_number;
      if (get_columns(text, month_offset + 4, 3) != element) {
        continue;
      }
      const double year = get_number(text, 7, year_size, "year");
      const double day_start_s = get_day_start_s(year_size == 4 ? year : year + (year < 100 ? 2000 : 1000),
                                                 get_number(text, month_offset, 2, "month"),
                                                 get_number(text, month_offset + 2, 2, "day"));
      for (size_t index = 0; index * interval_s_ < kSecondsPerDay; ++index) {
        const double value = get_number(text, month_offset + 7 + 7 * index, 6, "value");
        // As in SWMM, the day's first interval ends at its start.
        const double end_s = day_start_s + index * interval_s_;
        append_reading(end_s - interval_s_, end_s, value == kMissingValue ? NAN : value / 10);
      }
    }
  }

  // The offset of the element's name in a row of the data sets 3240 and 3260.
  static size_t find_noaa_element(std::string_view text) {
    const size_t offset = std::min({text.find("HPCP"), text.find("QPCP"), text.find("QGAG")});
    return has_digits(text, 6) || has_digits(get_columns(text, 3), 8) ? offset : std::string_view::npos;
  }

  // A row has one day's times, values in hundredths of an inch and flags, with or without separators.
  void read_noaa_days(std::span<const Line> lines, size_t offset) {
    constexpr double kDailyTotalHour = 25;
    const std::string_view element = lines.front().text.substr(offset, 4);
    interval_s_ = element == "HPCP" ? kSecondsPerHour : kQuarterHourS;
    file_ = {.format = RainFile::Format::kFixedUnit, .unit_m = kInchM};
    const bool is_tape = !has_digits(lines.front().text, 1);
    const size_t gap = is_tape ? 0 : 1;
    for (const auto& [text, line_number] : lines) {
      line_number_ = line_number;
      if (get_columns(text, offset, 4) != element) {
        continue;
      }
      const size_t year_offset = offset + 6 + 2 * gap;
      const double day_start_s = get_day_start_s(get_number(text, year_offset, 4, "year"),
                                                 get_number(text, year_offset + 4 + gap, 2, "month"),
                                                 get_number(text, year_offset + 8, 2, "day"));
      for (size_t column = year_offset + (is_tape ? 13 : 11); column < text.size(); column += 12 + 4 * gap) {
        const double hour = get_number(text, column, 2, "hour");
        if (hour >= kDailyTotalHour) {
          break;
        }
        const double value = get_number(text, column + 4 + gap, 6, "value");
        append_noaa_value(
            day_start_s + hour * kSecondsPerHour + get_number(text, column + 2, 2, "minute") * 60,
            value >= kNoaaMissingCount ? NAN : value / 100, get_columns(text, column + 10 + 2 * gap, 1));
      }
    }
  }

  // The table of Climate Data Online, whose header gives the column of the value.
  void read_noaa_table(std::span<const Line> lines) {
    const std::string_view header = lines_.front().text;
    const size_t value_offset = std::min(header.find("HPCP"), header.find("QPCP"));
    line_number_ = lines_.front().number;
    if (value_offset == std::string_view::npos || header.find(',') != std::string_view::npos) {
      throw_error(
          "expected the header of NOAA's text format, with a column HPCP or QPCP; its CSV is not read");
    }
    interval_s_ = header[value_offset] == 'H' ? kSecondsPerHour : kQuarterHourS;
    file_ = {.format = RainFile::Format::kFixedUnit, .unit_m = kInchM};
    const size_t date_offset = std::max<size_t>(lines.front().text.rfind(':'), 11) - 11;
    for (const auto& [text, line_number] : lines) {
      line_number_ = line_number;
      const double end_s = get_day_start_s(get_number(text, date_offset, 4, "year"),
                                           get_number(text, date_offset + 4, 2, "month"),
                                           get_number(text, date_offset + 6, 2, "day")) +
                           get_number(text, date_offset + 9, 2, "hour") * kSecondsPerHour +
                           get_number(text, date_offset + 12, 2, "minute") * 60;
      const size_t start = std::min(text.find_first_not_of(' ', value_offset), text.size());
      const std::string_view field = text.substr(start, text.find(' ', start) - start);
      double value = get_number(text, start, field.size(), "value");
      if (field.find('.') == std::string_view::npos) {
        value = value >= kNoaaMissingCount ? NAN : value / 100;
      } else {
        file_.format = RainFile::Format::kNoaaDecimal;
        value = value >= kNoaaMissingDecimal ? NAN : value;
      }
      append_noaa_value(end_s, value, trim_whitespace(text.substr(start + field.size())).substr(0, 1));
    }
  }

  // A pair of flags encloses a missing, deleted or accumulated period. The last has its total at its end.
  void append_noaa_value(double end_s, double value, std::string_view flag) {
    last_time_s_ = end_s - interval_s_;
    if (flag == "[" || flag == "{" || flag == "a" || flag == ",") {
      period_start_s_ = period_start_s_.value_or(last_time_s_);
      return;
    }
    const bool ends_period = flag == "]" || flag == "}" || flag == "A";
    if (period_start_s_ && !ends_period) {
      append_reading(*period_start_s_, last_time_s_, NAN);
    }
    const bool is_missing = flag == "M" || (ends_period && (flag != "A" || !period_start_s_));
    append_reading(ends_period ? period_start_s_.value_or(last_time_s_) : last_time_s_, end_s,
                   is_missing ? NAN : value);
    period_start_s_.reset();
  }

  static constexpr double kNoaaMissingCount = 9999;
  static constexpr double kNoaaMissingDecimal = 999;

  const std::filesystem::path& path_;
  std::vector<Line> lines_;
  int64_t start_unix_s_;
  RainFile file_;
  uint32_t line_number_ = 0;
  double interval_s_ = 0;
  double last_time_s_ = 0;                // The start of NOAA's latest interval.
  std::optional<double> period_start_s_;  // Of a flagged period that has not ended.
};

template <typename Value>
Value read_value(std::string_view content, size_t offset, const std::filesystem::path& path) {
  Value value{};
  if (offset > content.size() || content.size() - offset < sizeof value) {
    throw InputError(fmt::format("{}: the rainfall interface file ends before byte {}", path.string(),
                                 offset + sizeof value));
  }
  std::memcpy(&value, content.data() + offset, sizeof value);
  return value;
}

}  // namespace

RainFile parse_rain_file(std::string_view text, const std::filesystem::path& path, std::string_view station,
                         int64_t start_unix_s) {
  return RainFileParser(text, path, start_unix_s).parse_file(station);
}

RainFile parse_rain_interface_file(std::string_view content, const std::filesystem::path& path,
                                   std::string_view station, int64_t start_unix_s, double unit_m) {
  constexpr std::string_view kStamp = "SWMM5-RAIN";
  constexpr size_t kStationSize = 1025;
  constexpr double kMaxDay = 3e6;  // In the year 10113.
  if (!content.starts_with(kStamp)) {
    throw InputError(fmt::format("{}: not a rainfall interface file of EPA SWMM 5", path.string()));
  }
  RainFile file{.format = RainFile::Format::kFixedUnit, .unit_m = unit_m};
  size_t header = kStamp.size() + sizeof(uint32_t);
  for (auto count = read_value<uint32_t>(content, kStamp.size(), path); count > 0 && file.readings.empty();
       --count, header += kStationSize + 3 * sizeof(uint32_t)) {
    const auto [interval_s, begin, end] =
        read_value<std::array<uint32_t, 3>>(content, header + kStationSize, path);
    const std::string_view name = content.substr(header, kStationSize);
    for (size_t offset = begin; offset < end && name.substr(0, name.find('\0')) == station;
         offset += sizeof(double) + sizeof(float)) {
      const auto day = read_value<double>(content, offset, path);
      const double start_s = std::round((day - kUnixEpochDay) * kSecondsPerDay) - start_unix_s;
      if (!(day > 0 && day < kMaxDay) || interval_s == 0 ||
          (!file.readings.empty() && start_s <= file.readings.back().start_s)) {
        throw InputError(fmt::format("{}: the time at byte {} is invalid", path.string(), offset));
      }
      file.readings.push_back({start_s, start_s + interval_s,
                               read_value<float>(content, offset + sizeof day, path) * kInchM / unit_m});
    }
  }
  return file;
}

}  // namespace stormmesh::inp
