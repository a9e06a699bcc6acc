#include "city/rain_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "city/csv_reader.h"
#include "city/input_limits.h"
#include "city/text.h"
#include "city/unit_conversions.h"

namespace stormmesh {
namespace {

struct GaugeColumn {
  size_t column;
  std::vector<CurvePoint>* intensities;
};

std::vector<GaugeColumn> match_gauge_columns(const CsvReader& csv, Model& model,
                                             std::vector<size_t>& extra_columns) {
  const NameIndex gauge_names(model.gauges);
  const std::vector<std::string>& names = csv.get_column_names();
  std::vector<GaugeColumn> columns;
  std::vector<bool> has_column(model.gauges.size());
  for (size_t column = 0; column < names.size(); ++column) {
    if (column == csv.get_key_column() || names[column].empty()) {
      continue;
    }
    const std::optional<uint32_t> gauge = gauge_names.find_index(names[column]);
    if (!gauge) {
      extra_columns.push_back(column);
      continue;
    }
    has_column[*gauge] = true;
    columns.push_back({column, &model.gauges[*gauge].intensities});
  }
  for (const Subcatchment& subcatchment : model.subcatchments) {
    if (!has_column[subcatchment.gauge]) {
      csv.throw_error(
          fmt::format("the header has no column for rain gauge '{}', which subcatchment '{}' uses",
                      model.gauges[subcatchment.gauge].name, subcatchment.name));
    }
  }
  return columns;
}

// A column of remarks is harmless, but rain for a gauge that the model lacks would be lost.
void refuse_extra_rain(const CsvReader& csv, const std::vector<size_t>& extra_columns) {
  for (const size_t column : extra_columns) {
    if (csv.find_number(column)) {
      csv.throw_error(fmt::format("column '{}' holds a number and is not a rain gauge of the model",
                                  csv.get_column_names()[column]));
    }
  }
}

}  // namespace

void apply_rain_csv(std::string_view text, const std::filesystem::path& path, Model& model) {
  CsvReader csv(text, path, "minute");
  std::vector<size_t> extra_columns;
  const std::vector<GaugeColumn> columns = match_gauge_columns(csv, model, extra_columns);
  for (RainGauge& gauge : model.gauges) {
    gauge.intensities.clear();
  }
  double previous_s = -1;
  while (csv.read_row()) {
    const double time_s = 60 * csv.get_number(csv.get_key_column(), 0, kMaxNumberMagnitude);
    if (time_s <= previous_s) {
      csv.throw_unexpected(csv.get_key_column(),
                           fmt::format("more than the previous row's {}", previous_s / 60));
    }
    previous_s = time_s;
    refuse_extra_rain(csv, extra_columns);
    for (const auto& [column, intensities] : columns) {
      const double intensity_mps = csv.get_number(column, 0, kMaxRainMmPerHour) * kMillimetresPerHourMps;
      if (intensity_mps != (intensities->empty() ? 0 : intensities->back().y)) {
        intensities->push_back({time_s, intensity_mps});
      }
    }
  }
  if (previous_s < 0) {
    csv.throw_error("the file has a header and no rows");
  }
  for (const auto& [column, intensities] : columns) {
    if (!intensities->empty() && intensities->back().y > 0) {
      intensities->push_back({std::max(model.options.duration_s, previous_s + 1), 0});
    }
  }
  model.options.ignores_rainfall = false;
}

}  // namespace stormmesh
