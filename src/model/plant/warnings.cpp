#include "model/plant/warnings.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/protocol/link_frame.h"
#include "model/city/site_graph.h"
#include "model/plant/native/swmm_differences.h"

namespace stormmesh {
namespace {

// Remarks with one description make one warning, at the first of their lines.
void append_remarks(const Model& model, const std::vector<ModelRemark>& remarks, std::string_view prefix,
                    std::vector<std::string>& warnings) {
  std::map<std::string_view, size_t> row_counts;
  for (const ModelRemark& remark : remarks) {
    ++row_counts[remark.description];
  }
  for (const ModelRemark& remark : remarks) {
    if (const auto entry = row_counts.extract(remark.description)) {
      warnings.push_back(fmt::format("{}:{}: {}{}{}.", model.path.string(), remark.line_number, prefix,
                                     remark.description,
                                     entry.mapped() > 1 ? fmt::format(" ({} rows)", entry.mapped()) : ""));
    }
  }
}

bool is_all_rain_after_run(const Model& model) {
  const auto has_rain = [](const RainGauge& gauge) { return !gauge.intensities.empty(); };
  return std::ranges::any_of(model.gauges, has_rain) &&
         std::ranges::none_of(model.gauges, [&](const RainGauge& gauge) {
           return has_rain(gauge) && gauge.intensities.front().x < model.options.duration_s;
         });
}

// An inflow is 0 after the last point of its series, as in SWMM. A hydrograph that ends at 0 loses nothing.
void append_expired_inflows(const Model& model, std::vector<std::string>& warnings) {
  std::set<uint32_t> indices;
  for (const ExternalInflow& inflow : model.external_inflows) {
    if (inflow.series != kNoIndex && !inflow.is_from_interface_file) {
      indices.insert(inflow.series);
    }
  }
  constexpr double kMinMissingS = 3600;  // An hourly series may lack the point at the end of its last hour.
  std::erase_if(indices, [&](uint32_t index) {
    const std::vector<CurvePoint>& points = model.series[index].points;
    return points.empty() || points.back().y == 0 ||
           points.back().x + kMinMissingS >= model.options.duration_s;
  });
  if (!indices.empty()) {
    const Curve& series = model.series[*indices.begin()];
    warnings.push_back(fmt::format(
        "The inflow series '{}' ends at hour {:.1f} of the run's {:.1f}, and its inflow is 0 from then on{}.",
        series.name, series.points.back().x / 3600, model.options.duration_s / 3600,
        indices.size() > 1 ? fmt::format(" ({} series end early)", indices.size()) : ""));
  }
}

}  // namespace

std::vector<std::string> list_input_warnings(const City& city, PlantBackend backend) {
  const Model& model = city.model;
  std::vector<std::string> warnings;
  append_remarks(model, model.skipped_sections, "skipped the unknown section ", warnings);
  if (backend == PlantBackend::kNative) {
    append_remarks(model, model.unsupported_features, "only --plant swmm supports ", warnings);
    append_remarks(model, native::list_swmm_differences(model), "", warnings);
  }
  warnings.insert(warnings.end(), model.rain_warnings.begin(), model.rain_warnings.end());
  if (is_all_rain_after_run(model)) {
    warnings.emplace_back("The rain begins after the end of the run.");
  }
  append_expired_inflows(model, warnings);
  const std::vector<uint32_t> hop_counts = count_hops_to_gateways(city);
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (hop_counts[site] >= kNoRoute) {
      warnings.push_back(
          fmt::format("Site '{}' has no radio path to a gateway{}, so its log cannot reach the historian.",
                      city.sites[site].name,
                      hop_counts[site] == kNoIndex ? "" : fmt::format(" within {} hops", kNoRoute - 1)));
    }
  }
  if (city.treatment_nodes.empty()) {
    warnings.emplace_back(
        "No outfall is named as treatment, so only the passive policy can run; pass --treatment NAME.");
  }
  return warnings;
}

void print_warnings(const std::vector<std::string>& warnings) {
  for (const std::string& warning : warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
}

}  // namespace stormmesh
