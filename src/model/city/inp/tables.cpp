#include "model/city/inp/tables.h"

#include <algorithm>

#include "model/city/input_limits.h"
#include "model/city/named_path.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh::inp {

Tables::Tables(const Sections& sections, Model& model)
    : model_(model), curves_(group_lines(sections, "CURVE")), series_(group_lines(sections, "TIMESERIES")) {
  read_patterns(sections);
}

Tables::Groups Tables::group_lines(const Sections& sections, std::string_view prefix) const {
  Groups groups;
  std::string_view last_name;
  uint32_t group = kNoIndex;
  sections.visit_lines(prefix, [&](const Line& line) {
    const std::string_view name = line.text.starts_with('"')
                                      ? line.text.substr(1, line.text.find('"', 1) - 1)
                                      : line.text.substr(0, line.text.find_first_of(" \t"));
    if (group == kNoIndex || name != last_name) {
      group = groups.names.insert_name(name, groups.lines.size());
      groups.lines.resize(std::max<size_t>(groups.lines.size(), group + 1));
      last_name = name;
    }
    groups.lines[group].push_back(line);
  });
  groups.is_parsed.resize(groups.lines.size());
  return groups;
}

void Tables::read_patterns(const Sections& sections) {
  Groups groups = group_lines(sections, "PATTERN");
  pattern_names_ = std::move(groups.names);
  Row row(model_.path, "pattern");
  for (const std::vector<Line>& lines : groups.lines) {
    row.split_line(lines.front());
    Pattern& pattern = model_.patterns.emplace_back();
    pattern.name = row.get_text(0, "name");
    pattern.kind = row.get_choice<PatternKind>(1, "type", {"MONTHLY", "DAILY", "HOURLY", "WEEKEND"});
    pattern.factors.fill(1);
    size_t factor_count = 0;
    for (const Line& line : lines) {
      row.split_line(line);
      for (size_t field = &line == lines.data() ? 2 : 1;
           field < row.get_field_count() && factor_count < pattern.factors.size(); ++field) {
        pattern.factors[factor_count++] = row.get_number(field, "factor");
      }
    }
  }
}

uint32_t Tables::get_pattern_index(const Row& row, size_t field) const {
  return row.get_reference(field, "pattern", pattern_names_);
}

void Tables::append_point(const Row& row, CurvePoint point, std::vector<CurvePoint>& points) {
  if (!points.empty() && point.x <= points.back().x) {
    row.throw_error("the point comes before the previous one or repeats it; expected ascending order");
  }
  if (++point_count_ > kMaxTablePointCount) {
    row.throw_error(fmt::format("the model's tables exceed the limit of {} points", kMaxTablePointCount));
  }
  points.push_back(point);
}

Row Tables::get_curve_header(const Row& row, size_t field) const {
  Row header(model_.path, "curve");
  header.split_line(curves_.lines[row.get_reference(field, "curve", curves_.names)].front());
  return header;
}

uint32_t Tables::load_curve(const Row& row, size_t field, double x_scale, double y_scale) {
  const uint32_t group = row.get_reference(field, "curve", curves_.names);
  const auto [use, is_new] = curve_uses_.try_emplace({group, x_scale, y_scale}, model_.curves.size());
  if (!is_new) {
    return use->second;
  }
  Curve curve{std::string(row.get_text(field, "curve")), parse_curve(group)};
  if (curve.points.empty()) {
    get_curve_header(row, field).throw_error("the curve has no points");
  }
  for (CurvePoint& point : curve.points) {
    point = {point.x * x_scale, point.y * y_scale};
  }
  model_.curves.push_back(std::move(curve));
  return use->second;
}

std::vector<CurvePoint> Tables::parse_curve(uint32_t group) {
  curves_.is_parsed[group] = true;
  std::vector<CurvePoint> points;
  Row row(model_.path, "curve");
  for (const Line& line : curves_.lines[group]) {
    row.split_line(line);
    row.require_field_count(2);
    const bool has_type = &line == curves_.lines[group].data();
    if (has_type) {
      row.get_choice(1, "type",
                     {"STORAGE", "DIVERSION", "TIDAL", "RATING", "CONTROL", "SHAPE", "WEIR", "PUMP1", "PUMP2",
                      "PUMP3", "PUMP4", "PUMP5"});
    }
    for (size_t field = has_type ? 2 : 1; field < row.get_field_count(); field += 2) {
      append_point(row, {row.get_number(field, "x"), row.get_number(field + 1, "y")}, points);
    }
  }
  return points;
}

size_t Tables::append_series_point(const Row& row, size_t field, double& day_start_s,
                                   std::vector<CurvePoint>& points) {
  const std::string_view text = row.get_text(field, "time");
  if (text.find_first_of("/-", 1) != std::string_view::npos && !parse_number(text)) {
    day_start_s = row.get_day(field++, "date") * kSecondsPerDay - model_.options.start_unix_s;
  }
  append_point(row, {day_start_s + row.get_time_s(field, "time"), row.get_number(field + 1, "value")},
               points);
  return field + 2;
}

std::vector<CurvePoint> Tables::parse_series(uint32_t group, std::optional<Line>& file_line) {
  series_.is_parsed[group] = true;
  std::vector<CurvePoint> points;
  double day_start_s = 0;  // Times count from the model's start until a row gives a date.
  Row row(model_.path, "time series");
  for (const Line& line : series_.lines[group]) {
    row.split_line(line);
    row.require_field_count(3);
    if (equals_ignoring_case(row.get_text(1, "time"), "FILE")) {
      file_line = line;
      continue;
    }
    size_t field = 1;
    while (field + 1 < row.get_field_count()) {
      field = append_series_point(row, field, day_start_s, points);
    }
    if (field < row.get_field_count()) {
      row.get_time_s(field, "time");  // SWMM drops a last time that has no value.
    }
  }
  return points;
}

void Tables::check_unused_tables() {
  for (uint32_t group = 0; group < curves_.lines.size(); ++group) {
    if (!curves_.is_parsed[group]) {
      parse_curve(group);
    }
  }
  for (uint32_t group = 0; group < series_.lines.size(); ++group) {
    if (std::optional<Line> file_line; !series_.is_parsed[group]) {
      parse_series(group, file_line);
    }
  }
}

std::filesystem::path Tables::resolve_path(const Row& row, size_t field) const {
  return resolve_named_path(model_, row.get_text(field, "file name"));
}

std::pair<std::filesystem::path, std::string> Tables::read_named_file(const Row& row, size_t field) const {
  const std::filesystem::path path = resolve_path(row, field);
  try {
    return {path, convert_to_utf8(read_text_file(path, kMaxDataFileBytes))};
  } catch (const InputError& error) {
    row.throw_error(error.what());
  }
}

std::vector<CurvePoint> Tables::read_series(const Row& row, size_t field) {
  std::optional<Line> file_line;
  std::vector<CurvePoint> points =
      parse_series(row.get_reference(field, "time series", series_.names), file_line);
  if (!file_line) {
    return points;
  }
  // As in SWMM, the file replaces any other rows, and what follows the value on one of its lines is ignored.
  points.clear();
  Row series_row(model_.path, "time series");
  series_row.split_line(*file_line);
  const auto [path, text] = read_named_file(series_row, 2);
  Row file_row(path, "time series entry");
  double day_start_s = 0;
  for (const Line& line : split_lines(text, path)) {
    file_row.split_line(line);
    if (append_series_point(file_row, 0, day_start_s, points) == 2 && file_row.get_field_count() > 2) {
      file_row.throw_unexpected(0, "date", "a date as MM/DD/YYYY in a row of three fields or more");
    }
  }
  if (points.empty()) {
    series_row.throw_error("the time series has no points");
  }
  return points;
}

uint32_t Tables::load_series(const Row& row, size_t field, double y_scale) {
  const uint32_t group = row.get_reference(field, "time series", series_.names);
  const auto [use, is_new] = series_uses_.try_emplace({group, 1, y_scale}, model_.series.size());
  if (is_new) {
    Curve series{std::string(row.get_text(field, "time series")), read_series(row, field)};
    for (CurvePoint& point : series.points) {
      point.y *= y_scale;
    }
    model_.series.push_back(std::move(series));
  }
  return use->second;
}

}  // namespace stormmesh::inp
