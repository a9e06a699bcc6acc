#pragma once

#include <map>
#include <tuple>

#include "model/city/inp/row.h"
#include "model/city/model.h"

namespace stormmesh::inp {

// The file's curves, time series and patterns. A table's units depend on what refers to it, so its rows
// are parsed and added to the model on first use. Each `field` is the one that names the table in `row`.
class Tables {
 public:
  // The model's options must have been read.
  Tables(const Sections& sections, Model& model);

  // These return the index in the model.
  uint32_t load_curve(const Row& row, size_t field, double x_scale, double y_scale);
  uint32_t load_series(const Row& row, size_t field, double y_scale);
  uint32_t get_pattern_index(const Row& row, size_t field) const;

  bool has_series(std::string_view name) const { return series_.names.find_index(name).has_value(); }
  // Of the first row of a series that the file has.
  uint32_t find_series_line_number(std::string_view name) const {
    return series_.lines[series_.names.find_index(name).value_or(0)].front().number;
  }
  // Parses the tables that nothing has used, for their errors. Opens no file.
  void check_unused_tables();

  // The curve's first row, whose second field is its type.
  Row get_curve_header(const Row& row, size_t field) const;
  // The points of a series in the file's units, without adding it to the model.
  std::vector<CurvePoint> read_series(const Row& row, size_t field);
  // Reads the file that `field` names, relative to the model.
  std::pair<std::filesystem::path, std::string> read_named_file(const Row& row, size_t field) const;
  std::filesystem::path resolve_path(const Row& row, size_t field) const;

 private:
  // The lines of a section, by their first field.
  struct Groups {
    NameIndex names;
    std::vector<std::vector<Line>> lines;
    std::vector<bool> is_parsed;
  };
  using Use = std::tuple<uint32_t, double, double>;  // Group, x scale and y scale.

  Groups group_lines(const Sections& sections, std::string_view prefix) const;
  void read_patterns(const Sections& sections);
  std::vector<CurvePoint> parse_curve(uint32_t group);
  std::vector<CurvePoint> parse_series(uint32_t group, std::optional<Line>& file_line);
  // Returns the field that follows the point.
  size_t append_series_point(const Row& row, size_t field, double& day_start_s,
                             std::vector<CurvePoint>& points);
  void append_point(const Row& row, CurvePoint point, std::vector<CurvePoint>& points);

  Model& model_;
  Groups curves_;
  Groups series_;
  NameIndex pattern_names_;
  std::map<Use, uint32_t> curve_uses_;
  std::map<Use, uint32_t> series_uses_;
  size_t point_count_ = 0;
};

}  // namespace stormmesh::inp
