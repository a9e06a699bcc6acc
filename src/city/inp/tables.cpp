#include "city/inp/tables.h"

#include <algorithm>

#include "city/input_limits.h"
#include "support/input_error.h"
#include "support/text_file.h"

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
  if (!points.empty() && point.x < points.back().x) {
    row.throw_error("the point comes before the previous one; expected ascending order");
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
  Curve curve{.name = std::string(row.get_text(field, "curve"))};
  Row curve_row(model_.path, "curve");
  for (const Line& line : curves_.lines[group]) {
    curve_row.split_line(line);
    const bool has_type = &line == curves_.lines[group].data();
    for (size_t index = has_type ? 2 : 1; index < curve_row.get_field_count(); index += 2) {
      append_point(
          curve_row,
          {curve_row.get_number(index, "x") * x_scale, curve_row.get_number(index + 1, "y") * y_scale},
          curve.points);
    }
  }
  if (curve.points.empty()) {
    curve_row.throw_error("the curve has no points");
  }
  model_.curves.push_back(std::move(curve));
  return use->second;
}

void Tables::append_series_points(const Row& row, size_t first_field, double& day_start_s,
                                  std::vector<CurvePoint>& points) {
  for (size_t field = first_field; field < row.get_field_count(); field += 2) {
    const std::string_view text = row.get_text(field, "time");
    if (text.find_first_of("/-", 1) != std::string_view::npos && !parse_number(text)) {
      day_start_s = row.get_day(field++, "date") * kSecondsPerDay - model_.options.start_unix_s;
    }
    append_point(row, {day_start_s + row.get_time_s(field, "time"), row.get_number(field + 1, "value")},
                 points);
  }
}

std::pair<std::filesystem::path, std::string> Tables::read_named_file(const Row& row, size_t field) const {
  std::string name(row.get_text(field, "file name"));
  std::ranges::replace(name, '\\', '/');  // Most models are saved on Windows.
  const std::filesystem::path path = model_.path.parent_path() / name;
  try {
    return {path, read_text_file(path, kMaxDataFileBytes)};
  } catch (const InputError& error) {
    row.throw_error(error.what());
  }
}

std::vector<CurvePoint> Tables::read_series(const Row& row, size_t field) {
  std::vector<CurvePoint> points;
  double day_start_s = 0;  // Times count from the model's start until a row gives a date.
  Row series_row(model_.path, "time series");
  for (const Line& line : series_.lines[row.get_reference(field, "time series", series_.names)]) {
    series_row.split_line(line);
    if (!series_row.has_keyword(1, "FILE")) {
      append_series_points(series_row, 1, day_start_s, points);
      continue;
    }
    const auto [path, text] = read_named_file(series_row, 2);
    Row file_row(path, "time series entry");
    for (const Line& file_line : split_lines(text, path)) {
      file_row.split_line(file_line);
      append_series_points(file_row, 0, day_start_s, points);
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
