#include <algorithm>
#include <cmath>

#include "city/inp/reader.h"
#include "support/input_error.h"

namespace stormmesh::inp {
namespace {

enum class RainFormat : uint8_t { kIntensity, kVolume, kCumulative };

// Each reading applies for `interval_s` from its time, or until the next reading if that is sooner.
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
  return true;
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
    const std::optional<int64_t> day =
        get_day_number(row.get_number(1, "year"), row.get_number(2, "month"), row.get_number(3, "day"));
    if (!day) {
      row.throw_error("the date does not exist");
    }
    if (*day < first_day) {
      continue;
    }
    const double time_s = *day * kSecondsPerDay + row.get_integer(4, "hour", 0, 24) * kSecondsPerHour +
                          row.get_integer(5, "minute", 0, 60) * 60.0 - reader.model.options.start_unix_s;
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

void read_gauge(const Row& row, Reader& reader, RainGauge& gauge) {
  const auto format = row.get_choice<RainFormat>(1, "format", {"INTENSITY", "VOLUME", "CUMULATIVE"});
  const double interval_s = std::round(row.get_time_s(2, "interval"));
  if (interval_s <= 0) {
    row.throw_unexpected(2, "interval", "1 s or more");
  }
  if (!row.get_choice<bool>(4, "source", {"TIMESERIES", "FILE"})) {
    gauge.intensities = convert_to_intensities(reader.tables.read_series(row, 5), format, interval_s,
                                               reader.units.rain_depth_m);
  } else if (const auto readings = read_rain_file(row, reader)) {
    const FlowUnits units =
        row.get_choice<bool>(7, "units", {"IN", "MM"}) ? FlowUnits::kCms : FlowUnits::kCfs;
    gauge.intensities =
        convert_to_intensities(*readings, format, interval_s, get_unit_scales(units).rain_depth_m);
  } else {
    reader.add_unsupported_feature(row, fmt::format("the format of the rain file of gauge '{}'", gauge.name));
  }
}

double read_fraction(const Row& row, size_t field, std::string_view label,
                     std::optional<double> fallback = {}) {
  return std::min(1.0, row.get_non_negative(field, label, fallback) / 100);
}

void read_subcatchment(const Row& row, Reader& reader, Subcatchment& subcatchment) {
  subcatchment.gauge = row.get_reference(1, "rain gauge", reader.gauge_names);
  if (const std::optional<uint32_t> node = reader.node_names.find_index(row.get_text(2, "outlet"))) {
    subcatchment.outlet_node = *node;
  } else {
    subcatchment.outlet_subcatchment = row.get_reference(2, "outlet", reader.subcatchment_names);
    if (&reader.model.subcatchments[subcatchment.outlet_subcatchment] == &subcatchment) {
      reader.add_unsupported_feature(row,
                                     fmt::format("subcatchment '{}' as its own outlet", subcatchment.name));
    }
  }
  subcatchment.area_m2 = row.get_non_negative(3, "area") * reader.units.land_area_m2;
  subcatchment.impervious_fraction = read_fraction(row, 4, "impervious percentage");
  subcatchment.width_m = row.get_non_negative(5, "width") * reader.units.length_m;
  subcatchment.slope = row.get_non_negative(6, "slope") / 100;
  if (row.has_value(8) && !reader.options.ignores_snowmelt) {
    reader.add_unsupported_feature(row, fmt::format("the snow pack of subcatchment '{}'", subcatchment.name));
  }
}

void read_subareas(const Row& row, const UnitScales& units, Subcatchment& subcatchment) {
  subcatchment.impervious_roughness = row.get_non_negative(1, "impervious roughness");
  subcatchment.pervious_roughness = row.get_non_negative(2, "pervious roughness");
  subcatchment.impervious_storage_m = row.get_non_negative(3, "impervious storage") * units.rain_depth_m;
  subcatchment.pervious_storage_m = row.get_non_negative(4, "pervious storage") * units.rain_depth_m;
  subcatchment.zero_storage_fraction = read_fraction(row, 5, "percentage without storage");
  subcatchment.routing = row.get_choice<SubareaRouting>(6, "routing", {"OUTLET", "IMPERV", "PERV"});
  subcatchment.routed_fraction = read_fraction(row, 7, "routed percentage", 100);
}

Infiltration read_infiltration(const Row& row, const Reader& reader) {
  const std::optional<InfiltrationKind> own_kind = find_infiltration_kind(row, row.get_field_count() - 1);
  Infiltration infiltration{.kind = own_kind.value_or(reader.options.infiltration)};
  const double rate_mps = reader.get_rain_rate_scale();
  if (infiltration.kind <= InfiltrationKind::kModifiedHorton) {
    infiltration.max_rate_mps = row.get_non_negative(1, "maximum rate") * rate_mps;
    infiltration.min_rate_mps = row.get_non_negative(2, "minimum rate") * rate_mps;
    infiltration.decay_per_s = row.get_non_negative(3, "decay") / kSecondsPerHour;
    infiltration.drying_time_s = row.get_non_negative(4, "drying time") * kSecondsPerDay;
    if (row.get_field_count() > (own_kind ? 6 : 5)) {
      infiltration.max_volume_m = row.get_non_negative(5, "maximum volume") * reader.units.rain_depth_m;
    }
    if (infiltration.max_rate_mps < infiltration.min_rate_mps) {
      row.throw_unexpected(1, "maximum rate", "the minimum rate or more");
    }
  } else if (infiltration.kind == InfiltrationKind::kCurveNumber) {
    infiltration.curve_number = std::clamp(row.get_number(1, "curve number"), 10.0, 99.0);  // As SWMM does.
    infiltration.drying_time_s = row.get_positive(3, "drying time") * kSecondsPerDay;
  } else {
    infiltration.soil.suction_head_m = row.get_non_negative(1, "suction head") * reader.units.rain_depth_m;
    infiltration.soil.conductivity_mps = row.get_positive(2, "conductivity") * rate_mps;
    infiltration.soil.initial_deficit = row.get_non_negative(3, "initial deficit");
  }
  return infiltration;
}

// Visits the rows that give a flow rather than a pollutant. A later row for a node replaces an earlier one.
template <typename Inflow, typename Visitor>
void visit_flow_rows(const Reader& reader, std::string_view prefix, std::vector<Inflow>& inflows,
                     Visitor visit) {
  std::vector<uint32_t> index_by_node(reader.model.nodes.size(), kNoIndex);
  reader.sections.visit_rows(prefix, "inflow at", [&](const Row& row) {
    if (!equals_ignoring_case(row.get_text(1, "constituent"), "FLOW")) {
      return;
    }
    const uint32_t node = row.get_reference(0, "node", reader.node_names);
    if (index_by_node[node] == kNoIndex) {
      index_by_node[node] = inflows.size();
      inflows.emplace_back();
    }
    visit(row, inflows[index_by_node[node]] = Inflow{.node = node});
  });
}

}  // namespace

void read_gauges(Reader& reader, ModelRain rain) {
  Model& model = reader.model;
  if (rain == ModelRain::kSkip || model.options.ignores_rainfall) {
    return;
  }
  // SWMM does not open the source of a gauge that no subcatchment uses.
  std::vector<bool> is_used(model.gauges.size());
  for (const Subcatchment& subcatchment : model.subcatchments) {
    is_used[subcatchment.gauge] = true;
  }
  size_t gauge = 0;
  reader.sections.visit_rows(kGaugeSection.prefix, kGaugeSection.asset_kind, [&](const Row& row) {
    if (is_used[gauge]) {
      read_gauge(row, reader, model.gauges[gauge]);
    }
    ++gauge;
  });
}

void read_subcatchments(Reader& reader) {
  std::vector<Subcatchment>& subcatchments = reader.model.subcatchments;
  auto next = subcatchments.begin();
  reader.sections.visit_rows(kSubcatchmentSection.prefix, kSubcatchmentSection.asset_kind,
                             [&](const Row& row) { read_subcatchment(row, reader, *next++); });
  const auto get_subcatchment = [&](const Row& row) -> Subcatchment& {
    return subcatchments[row.get_reference(0, "subcatchment", reader.subcatchment_names)];
  };
  reader.sections.visit_rows("SUBAREA", "subareas of", [&](const Row& row) {
    read_subareas(row, reader.units, get_subcatchment(row));
  });
  reader.sections.visit_rows("INFIL", "infiltration of", [&](const Row& row) {
    get_subcatchment(row).infiltration = read_infiltration(row, reader);
  });
}

void read_inflows(Reader& reader) {
  Model& model = reader.model;
  const double flow_m3s = reader.units.flow_m3s;
  visit_flow_rows(reader, "INFLOW", model.external_inflows, [&](const Row& row, ExternalInflow& inflow) {
    if (row.has_value(2)) {
      inflow.series = reader.tables.load_series(row, 2, flow_m3s);
    }
    inflow.series_scale = row.get_number(5, "scale factor", 1);
    inflow.baseline_m3s = row.get_number(6, "baseline", 0) * flow_m3s;
    if (row.has_value(7)) {
      inflow.baseline_pattern = reader.tables.get_pattern_index(row, 7);
    }
  });
  visit_flow_rows(reader, "DWF", model.dry_weather_inflows, [&](const Row& row, DryWeatherInflow& inflow) {
    inflow.average_m3s = row.get_number(2, "average flow") * flow_m3s;
    for (size_t field = 3; field < 3 + inflow.patterns.size(); ++field) {
      if (row.has_value(field)) {
        const uint32_t pattern = reader.tables.get_pattern_index(row, field);
        inflow.patterns[static_cast<size_t>(model.patterns[pattern].kind)] = pattern;
      }
    }
  });
}

void read_evaporation(Reader& reader) {
  Evaporation& evaporation = reader.model.evaporation;
  const double rate_mps = reader.units.rain_depth_m / kSecondsPerDay;
  reader.sections.visit_rows("EVAP", "evaporation", [&](const Row& row) {
    if (row.has_keyword(0, "CONSTANT")) {
      evaporation.monthly_mps.fill(row.get_non_negative(1, "rate") * rate_mps);
    } else if (row.has_keyword(0, "MONTHLY")) {
      for (size_t month = 0; month < evaporation.monthly_mps.size(); ++month) {
        evaporation.monthly_mps[month] = row.get_non_negative(month + 1, "rate") * rate_mps;
      }
    } else if (row.has_keyword(0, "TIMESERIES")) {
      evaporation.series = reader.tables.load_series(row, 1, rate_mps);
    } else if (row.has_keyword(0, "RECOVERY")) {
      evaporation.recovery_pattern = reader.tables.get_pattern_index(row, 1);
    } else if (row.has_keyword(0, "DRY_ONLY")) {
      evaporation.is_dry_only = row.get_flag(1, "value");
    } else if (row.find_keyword(0, {"TEMPERATURE", "FILE"})) {
      reader.add_unsupported_feature(row, "evaporation from a climate file");
    } else {
      row.throw_error("the keyword is unknown");
    }
  });
}

}  // namespace stormmesh::inp
