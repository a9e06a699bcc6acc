// Evaporation, temperature, monthly adjustments and snow packs.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/city/inp/reader.h"

namespace stormmesh::inp {
namespace {

// EPA SWMM starts with the first rate of the series, whatever its date.
void check_initial_evaporation(const Row& row, Reader& reader) {
  const std::vector<CurvePoint>& points = reader.model.series[reader.model.evaporation.series].points;
  const auto next = std::ranges::upper_bound(points, 0.0, {}, &CurvePoint::x);
  if (!points.empty() && points.front().y != (next == points.begin() ? 0 : std::prev(next)->y)) {
    reader.add_swmm_difference(
        row.get_line_number(),
        "until the next point of the evaporation series, EPA SWMM uses its first rate; the native plant uses "
        "the rate at the run's start, or none before the first point");
  }
}

bool is_metric(const Reader& reader) { return reader.model.options.flow_units >= FlowUnits::kCms; }
double get_degree_k(const Reader& reader) { return is_metric(reader) ? 1 : 5.0 / 9; }

double convert_to_celsius(const Reader& reader, double temperature) {
  return is_metric(reader) ? temperature : (temperature - 32) * get_degree_k(reader);
}

std::array<double, 12> read_monthly_values(const Row& row, size_t field, double scale) {
  std::array<double, 12> values{};
  std::ranges::generate(values, [&] { return row.get_number(field++, "monthly value") * scale; });
  return values;
}

void read_evaporation(Reader& reader) {
  Evaporation& evaporation = reader.model.evaporation;
  const double rate_mps = reader.units.rain_depth_m / kSecondsPerDay;
  reader.sections.visit_rows("EVAP", "evaporation", [&](const Row& row) {
    if (row.find_keyword(0, {"CONSTANT", "MONTHLY"})) {
      evaporation.series = kNoIndex;  // The last source applies.
    }
    if (row.has_keyword(0, "CONSTANT")) {
      evaporation.monthly_mps.fill(row.get_non_negative(1, "rate") * rate_mps);
    } else if (row.has_keyword(0, "MONTHLY")) {
      for (size_t month = 0; month < evaporation.monthly_mps.size(); ++month) {
        evaporation.monthly_mps[month] = row.get_non_negative(month + 1, "rate") * rate_mps;
      }
    } else if (row.has_keyword(0, "TIMESERIES")) {
      evaporation.series = reader.tables.load_series(row, 1, rate_mps);
      check_initial_evaporation(row, reader);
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

void read_adjustment(const Row& row, Reader& reader) {
  Climate& climate = reader.model.climate;
  if (row.get_field_count() == 1) {
    return;
  }
  if (row.has_keyword(0, "TEMP")) {
    climate.added_temperature_k = read_monthly_values(row, 1, get_degree_k(reader));
  } else if (row.has_keyword(0, "EVAP")) {
    climate.added_evaporation_mps = read_monthly_values(row, 1, reader.units.rain_depth_m / kSecondsPerDay);
  } else if (row.has_keyword(0, "RAIN")) {
    climate.rain_factors = read_monthly_values(row, 1, 1);
    std::ranges::replace_if(
        climate.rain_factors, [](double factor) { return factor < 0; }, 0);
    if (climate.has_rain_factors()) {
      reader.add_swmm_difference(row.get_line_number(),
                                 "EPA SWMM can scale the first rain reading of a month by an earlier month's "
                                 "factor, or not at all; stormmesh takes the reading's own month");
    }
  } else if (row.has_keyword(0, "CONDUCT")) {
    climate.conductivity_factors = read_monthly_values(row, 1, 1);
    std::ranges::replace_if(
        climate.conductivity_factors, [](double factor) { return factor <= 0; }, 1);
  } else {
    constexpr std::array kPatterns = {&Subcatchment::pervious_roughness_pattern,
                                      &Subcatchment::pervious_storage_pattern,
                                      &Subcatchment::conductivity_pattern};
    const size_t choice = row.get_choice(
        0, "keyword",
        {"N-PERV", "DSTORE", "INFIL", "TEMPERATURE", "EVAPORATION", "RAINFALL", "CONDUCTIVITY"});
    Subcatchment& subcatchment =
        reader.model.subcatchments[row.get_reference(1, "subcatchment", reader.subcatchment_names)];
    if (const uint32_t pattern = reader.tables.get_pattern_index(row, 2);
        reader.model.patterns[pattern].kind == PatternKind::kMonthly) {
      subcatchment.*kPatterns.at(choice) = pattern;
    }
  }
}

void read_temperature_row(const Row& row, Reader& reader) {
  constexpr double kMilePerHourMps = 0.44704;
  constexpr size_t kCoverPointCount = 10;
  Climate& climate = reader.model.climate;
  if (row.has_keyword(0, "FILE") || (row.has_keyword(0, "WINDSPEED") && row.has_keyword(1, "FILE"))) {
    reader.add_unsupported_feature(row, "snow packs with a climate file");
  } else if (row.has_keyword(0, "TIMESERIES")) {
    climate.temperature_c.points = reader.tables.read_series(row, 1);
    for (CurvePoint& point : climate.temperature_c.points) {
      point.y = convert_to_celsius(reader, point.y);
    }
  } else if (row.has_keyword(0, "WINDSPEED")) {
    climate.wind_mps = read_monthly_values(row, 2, is_metric(reader) ? 1 / 3.6 : kMilePerHourMps);
  } else if (row.has_keyword(0, "SNOWMELT")) {
    climate.snowfall_temperature_c = convert_to_celsius(reader, row.get_number(1, "snowfall temperature"));
    climate.temperature_weight = row.get_fraction(2, "temperature weight");
    climate.cooling_ratio = row.get_fraction(3, "negative melt ratio");
    climate.elevation_m = row.get_number(4, "elevation") * reader.units.length_m;
    // Only climate files use the position, but a wrong one shows that a field is missing or extra.
    if (std::abs(row.get_number(5, "latitude")) >= 90) {
      row.throw_unexpected(5, "latitude", "a value between -90 and 90");
    }
    row.get_number(6, "longitude correction");
  } else {
    Curve& cover = climate.snow_covers[row.get_choice(1, "surface", {"IMPERV", "PERV"})];
    cover.points.assign(kCoverPointCount + 1, {1, 1});
    for (size_t index = 0; index < kCoverPointCount; ++index) {
      cover.points[index] = {static_cast<double>(index) / kCoverPointCount,
                             row.get_fraction(2 + index, "cover")};
    }
  }
}

void read_snow_row(const Row& row, const Reader& reader, SnowPack& pack) {
  const double depth_m = reader.units.rain_depth_m;
  const size_t index = row.get_choice(1, "surface", {"PLOWABLE", "IMPERV", "PERV", "REMOVAL"});
  if (index == pack.surfaces.size()) {
    pack.plough_depth_m = row.get_number(2, "depth") * depth_m;
    size_t field = 3;
    std::ranges::generate(pack.plough_fractions, [&] { return row.get_fraction(field++, "fraction"); });
    if (std::accumulate(pack.plough_fractions.begin(), pack.plough_fractions.end(), 0.0) > 1.01) {
      row.throw_error("the fractions sum to more than 1");
    }
    if (row.has_value(field)) {
      pack.plough_subcatchment = row.get_reference(field, "subcatchment", reader.subcatchment_names);
    }
    return;
  }
  // SWMM multiplies a metric coefficient by 1.8 and then applies it to degrees Fahrenheit.
  const double melt_mps_k = reader.get_rain_rate_scale() * 1.8 * (is_metric(reader) ? 1.8 : 1);
  pack.surfaces[index] = {row.get_non_negative(2, "minimum melt coefficient") * melt_mps_k,
                          row.get_non_negative(3, "maximum melt coefficient") * melt_mps_k,
                          convert_to_celsius(reader, row.get_number(4, "base temperature")),
                          row.get_fraction(5, "free water fraction"),
                          row.get_non_negative(6, "initial depth") * depth_m,
                          row.get_non_negative(7, "initial free water") * depth_m};
  if (index == 0) {
    pack.ploughed_fraction = row.get_fraction(8, "ploughed fraction");
  } else {
    pack.surfaces[index].full_cover_m = row.get_non_negative(8, "depth at full cover") * depth_m;
  }
}

// Returns whether any subcatchment has one.
bool read_snow_packs(Reader& reader) {
  std::vector<SnowPack>& packs = reader.model.snow_packs;
  NameIndex names;
  reader.sections.visit_rows("SNOWPACK", "snow pack", [&](const Row& row) {
    read_snow_row(row, reader, find_or_add_item(row, names, packs));
  });
  bool has_snow = false;
  auto subcatchment = reader.model.subcatchments.begin();
  reader.sections.visit_rows(
      kSubcatchmentSection.prefix, kSubcatchmentSection.asset_kind, [&](const Row& row) {
        const uint32_t pack = row.has_value(8) ? row.get_reference(8, "snow pack", names) : kNoIndex;
        if (pack != kNoIndex && !reader.options.ignores_snowmelt) {
          subcatchment->snow_pack = pack;
          has_snow = true;
        }
        ++subcatchment;
      });
  return has_snow;
}

}  // namespace

void read_climate(Reader& reader) {
  read_evaporation(reader);
  reader.sections.visit_rows("ADJUST", "adjustment", [&](const Row& row) { read_adjustment(row, reader); });
  if (read_snow_packs(reader)) {
    reader.sections.visit_rows("TEMPERATURE", "temperature row",
                               [&](const Row& row) { read_temperature_row(row, reader); });
  }
}

}  // namespace stormmesh::inp
