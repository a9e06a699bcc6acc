#include "harness/node_table.h"

#include <fmt/format.h>

#include <cmath>

#include "plant/plant.h"
#include "support/csv_field.h"

namespace stormmesh {

std::vector<NodeResult> collect_node_results(const City& city, const Plant& plant) {
  const NodeHistory& history = plant.get_node_history();
  const std::span<const int64_t> outflows_ml = plant.get_hydraulics().get_node_outflows_ml();
  std::vector<NodeResult> nodes(city.model.nodes.size());
  for (uint32_t node = 0; node < nodes.size(); ++node) {
    nodes[node] = {history.get_peak_depth_m(node), history.get_over_limit_ms(node) / 1000,
                   city.discharge_classes[node] == DischargeClass::kFlood ? outflows_ml[node] : 0};
  }
  return nodes;
}

std::string format_node_rows(const City& city, std::span<const NodeResult> nodes,
                             std::string_view row_prefix) {
  std::string text;
  for (size_t node = 0; node < nodes.size(); ++node) {
    const double limit_m = city.depth_limits_m[node];
    text +=
        fmt::format("{}{},{:.3f},{},{},{:.6f}\n", row_prefix, escape_csv_field(city.model.nodes[node].name),
                    nodes[node].peak_depth_m, std::isfinite(limit_m) ? fmt::format("{:.3f}", limit_m) : "",
                    nodes[node].over_limit_s, nodes[node].flood_ml / 1e6);
  }
  return text;
}

}  // namespace stormmesh
