#include <algorithm>
#include <map>

#include "model/city/inp/reader.h"
#include "platform/support/input_error.h"

namespace stormmesh::inp {
namespace {

// A later row for a node replaces an earlier one. `read_inflow` returns whether the row gives a flow.
template <typename Inflow, typename RowReader>
void read_inflow_rows(const Reader& reader, std::string_view prefix, std::vector<Inflow>& inflows,
                      RowReader read_inflow) {
  std::vector<uint32_t> index_by_node(reader.model.nodes.size(), kNoIndex);
  reader.sections.visit_rows(prefix, "inflow at", [&](const Row& row) {
    row.require_field_count(3);
    Inflow inflow{.node = row.get_reference(0, "node", reader.node_names)};
    if (!read_inflow(row, inflow)) {
      return;
    }
    if (index_by_node[inflow.node] == kNoIndex) {
      index_by_node[inflow.node] = inflows.size();
      inflows.emplace_back();
    }
    inflows[index_by_node[inflow.node]] = inflow;
  });
}

NameIndex read_pollutant_names(const Reader& reader) {
  NameIndex names;
  reader.sections.visit_rows("POLLUT", "pollutant", [&](const Row& row) {
    row.require_field_count(6);
    row.get_choice(1, "unit", {"MG/L", "UG/L", "#/L"});
    names.insert_name(row.get_text(0, "name"), 0);
  });
  return names;
}

bool is_flow_row(const Row& row, const NameIndex& pollutant_names) {
  if (pollutant_names.find_index(row.get_text(1, "constituent"))) {
    return false;
  }
  if (!row.has_keyword(1, "FLOW")) {
    row.throw_unexpected(1, "constituent", "FLOW or a pollutant of [POLLUTANTS]");
  }
  return true;
}

bool read_external_inflow(const Row& row, Reader& reader, ExternalInflow& inflow) {
  if (!row.get_text(2, "time series").empty()) {
    inflow.series = reader.tables.load_series(row, 2, reader.units.flow_m3s);
  }
  row.require_numbers(5, 1, "scale factor");
  inflow.series_scale = inflow.series == kNoIndex ? 1 : row.get_number(5, "scale factor", 1);
  inflow.baseline_m3s = row.get_number(6, "baseline", 0) * reader.units.flow_m3s;
  if (row.has_value(7)) {
    inflow.baseline_pattern = reader.tables.get_pattern_index(row, 7);
  }
  return true;
}

bool read_dry_weather_inflow(const Row& row, const Reader& reader, DryWeatherInflow& inflow) {
  inflow.average_m3s = row.get_number(2, "average flow") * reader.units.flow_m3s;
  for (size_t field = 3; field < 3 + inflow.patterns.size(); ++field) {
    if (row.has_value(field)) {
      const uint32_t pattern = reader.tables.get_pattern_index(row, field);
      inflow.patterns[static_cast<size_t>(reader.model.patterns[pattern].kind)] = pattern;
    }
  }
  return true;
}

// A routing interface file: a header that states the flow unit, and then a row for each node and time.
void read_interface_file(const Row& file_row, Reader& reader) {
  Model& model = reader.model;
  const auto [path, text] = reader.tables.read_named_file(file_row, 2);
  std::optional<FlowUnits> units;
  bool is_in_header = true;
  std::map<uint32_t, Curve> series_by_node;
  Row row(path, "interface row");
  for (const Line& line : split_lines(text, path)) {
    row.split_line(line);
    if (is_in_header) {
      if (!units && line.number > 2 && row.has_keyword(0, "FLOW")) {
        units = row.get_choice<FlowUnits>(1, "unit", {"CFS", "GPM", "MGD", "CMS", "LPS", "MLD"});
      }
      is_in_header = !units || !row.has_keyword(1, "YEAR");  // The columns' titles end it.
    } else if (const std::optional<uint32_t> node = reader.node_names.find_index(row.get_text(0, "node"))) {
      std::vector<CurvePoint>& points = series_by_node[*node].points;
      const double time_s =
          row.get_unix_time_s(1) + row.get_integer(6, "second", 0, 60) - model.options.start_unix_s;
      if (!points.empty() && time_s <= points.back().x) {
        row.throw_error("the time is not after the previous row's");
      }
      points.push_back({time_s, row.get_number(7, "flow") * get_unit_scales(*units).flow_m3s});
    }
  }
  if (series_by_node.empty()) {
    file_row.throw_unexpected(2, "file", "a routing interface file with flows for a node of the model");
  }
  for (auto& [node, series] : series_by_node) {
    model.external_inflows.push_back(
        {.node = node, .series = static_cast<uint32_t>(model.series.size()), .is_from_interface_file = true});
    model.series.push_back(std::move(series));
  }
}

RainResponse read_response(const Row& row, size_t field, size_t abstraction_field, const UnitScales& units) {
  constexpr double kMaxBaseTimeS = 1000 * kSecondsPerDay;
  const double peak_time_s = row.get_non_negative(field + 1, "time to peak") * kSecondsPerHour;
  const double base_time_s = peak_time_s * (1 + row.get_non_negative(field + 2, "recession ratio"));
  if (base_time_s > kMaxBaseTimeS) {
    row.throw_error("the response lasts more than 1,000 days");
  }
  return {
      base_time_s >= 1 ? row.get_non_negative(field, "fraction") : 0,
      peak_time_s,
      base_time_s,
      row.get_non_negative(abstraction_field, "maximum abstraction", 0) * units.rain_depth_m,
      row.get_non_negative(abstraction_field + 1, "recovery rate", 0) * units.rain_depth_m / kSecondsPerDay,
      row.get_non_negative(abstraction_field + 2, "initial abstraction", 0) * units.rain_depth_m};
}

void read_responses(const Row& row, const UnitScales& units, UnitHydrograph& hydrograph) {
  const size_t month = row.get_choice(
      1, "month",
      {"JAN", "FEB", "MAR", "APR", "MAY", "JUN", "JUL", "AUG", "SEP", "OCT", "NOV", "DEC", "ALL"});
  // An older form of the row names no term, and gives all three.
  const std::optional<size_t> named_term = row.find_keyword(2, {"SHORT", "MEDIUM", "LONG"});
  for (size_t term = named_term.value_or(0); term <= named_term.value_or(2); ++term) {
    const RainResponse response =
        named_term ? read_response(row, 3, 6, units) : read_response(row, 2 + 3 * term, 11, units);
    if (month < hydrograph.responses[term].size()) {
      hydrograph.responses[term][month] = response;
    } else {
      hydrograph.responses[term].fill(response);
    }
  }
}

void check_hydrograph(const Model& model, const UnitHydrograph& hydrograph) {
  constexpr double kMaxFractionSum = 1.01;  // SWMM's.
  const auto require = [&](bool condition, std::string_view problem) {
    if (!condition) {
      throw InputError(model.path, hydrograph.line_number,
                       fmt::format("unit hydrograph '{}': {}", hydrograph.name, problem));
    }
  };
  require(hydrograph.gauge < model.gauges.size(), "no row names its rain gauge");
  const auto& [short_term, medium_term, long_term] = hydrograph.responses;
  for (size_t month = 0; month < short_term.size(); ++month) {
    require(short_term[month].fraction + medium_term[month].fraction + long_term[month].fraction <=
                kMaxFractionSum,
            "its fractions sum to more than 1");
  }
}

void read_rdii(Reader& reader) {
  Model& model = reader.model;
  NameIndex names;
  reader.sections.visit_rows("HYDROGRAPH", "unit hydrograph", [&](const Row& row) {
    const uint32_t index = names.insert_name(row.get_text(0, "name"), model.hydrographs.size());
    if (index == model.hydrographs.size()) {
      // SWMM takes the first gauge where no row names one.
      model.hydrographs.push_back({std::string(row.get_text(0, "name")), row.get_line_number(), 0});
    }
    if (row.get_field_count() == 2) {
      model.hydrographs[index].gauge = row.get_reference(1, "rain gauge", reader.gauge_names);
    } else {
      read_responses(row, reader.units, model.hydrographs[index]);
    }
  });
  read_inflow_rows(reader, "RDII", model.rdii_inflows, [&](const Row& row, RdiiInflow& inflow) {
    inflow.hydrograph = row.get_reference(1, "unit hydrograph", names);
    inflow.area_m2 = row.get_non_negative(2, "area") * reader.units.land_area_m2;
    return !reader.options.ignores_rdii;
  });
  for (const RdiiInflow& inflow : model.rdii_inflows) {
    check_hydrograph(model, model.hydrographs[inflow.hydrograph]);
  }
}

}  // namespace

void read_inflows(Reader& reader) {
  Model& model = reader.model;
  const NameIndex pollutant_names = read_pollutant_names(reader);
  read_inflow_rows(reader, "INFLOW", model.external_inflows, [&](const Row& row, ExternalInflow& inflow) {
    return is_flow_row(row, pollutant_names) && read_external_inflow(row, reader, inflow);
  });
  read_inflow_rows(reader, "DWF", model.dry_weather_inflows, [&](const Row& row, DryWeatherInflow& inflow) {
    return is_flow_row(row, pollutant_names) && read_dry_weather_inflow(row, reader, inflow);
  });
  read_rdii(reader);
  reader.sections.visit_rows("FILE", "file row", [&](const Row& row) {
    if (row.has_keyword(0, "USE") && row.has_keyword(1, "INFLOWS") && row.has_value(2)) {
      read_interface_file(row, reader);
    }
  });
}

}  // namespace stormmesh::inp
