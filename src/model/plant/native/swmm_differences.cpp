#include "model/plant/native/swmm_differences.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "model/plant/native/chute.h"
#include "model/plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

// Whether the conduit's flow depends on what kinematic routing leaves out.
bool feels_backwater(const Model& model, const Link& link) {
  const Node& end = model.nodes[link.to_node];
  return end.kind == NodeKind::kStorage ||
         (end.kind == NodeKind::kOutfall && end.outfall.kind >= OutfallKind::kFixed) ||
         link.conduit.entry_loss + link.conduit.exit_loss + link.conduit.average_loss > 0;
}

// Whether the slot, at the greatest head that both nodes hold, has more area than the conduit itself.
bool has_large_slot(const Model& model, const Link& link) {
  constexpr double kMaxHeadRatio = 80;
  const auto get_max_head_m = [&](uint32_t node) {
    return model.nodes[node].max_depth_m + model.nodes[node].surcharge_depth_m;
  };
  return model.options.uses_slot && model.options.routing == FlowRouting::kDynamicWave &&
         is_true_conduit(link) &&
         std::min(get_max_head_m(link.from_node), get_max_head_m(link.to_node)) >
             kMaxHeadRatio * link.section.full_depth_m;
}

// Under SURCHARGE_METHOD EXTRAN, SWMM gives a storage node the surface of each conduit at 96% of its depth,
// however far above the crown the water stands. That matters where it is a large part of the network's
// volume.
void note_undrawn_storage(const Model& model, std::vector<ModelRemark>& differences) {
  constexpr double kMaxUndrawnFraction = 0.25;
  // The volume is that at the rim, which manholes reach more often than a few tanks with overflows do.
  constexpr int kMinManholeCount = 10;
  constexpr double kMaxUndrawnTankFraction = 0.75;
  if (model.options.routing != FlowRouting::kDynamicWave || model.options.uses_slot) {
    return;
  }
  const Sections sections(model);
  double drawn_m3 = 0;
  std::vector<double> undrawn_m3(model.nodes.size());
  for (uint32_t index = 0; index < model.links.size(); ++index) {
    const Link& link = model.links[index];
    if (!is_true_conduit(link) || !sections.get_geometry(index).is_closed()) {
      continue;
    }
    const SectionGeometry& geometry = sections.get_geometry(index);
    const double length_m = link.conduit.length_m * link.section.barrel_count;
    drawn_m3 += length_m * geometry.get_full_area_m2();
    for (const auto& [node, offset_m] :
         {std::pair(link.from_node, link.from_offset_m), std::pair(link.to_node, link.to_offset_m)}) {
      if (model.nodes[node].kind == NodeKind::kStorage) {
        undrawn_m3[node] +=
            length_m / 2 * geometry.get_top_width_m(0.96 * geometry.get_full_depth_m()) *
            std::max(model.nodes[node].max_depth_m - offset_m - geometry.get_full_depth_m(), 0.0);
      }
    }
  }
  for (const Node& node : model.nodes) {
    drawn_m3 += node.kind == NodeKind::kStorage ? get_storage_volume_m3(model, node, node.max_depth_m) : 0;
  }
  const bool has_manholes =
      std::ranges::count_if(undrawn_m3, [](double volume_m3) { return volume_m3 > 0; }) >= kMinManholeCount;
  if (const double sum_m3 = std::accumulate(undrawn_m3.begin(), undrawn_m3.end(), 0.0);
      sum_m3 > (has_manholes ? kMaxUndrawnFraction : kMaxUndrawnTankFraction) * drawn_m3) {
    differences.push_back(
        {fmt::format(
             "without SURCHARGE_METHOD SLOT, EPA SWMM stores up to {:.0f} m3 above the crowns of conduits at "
             "storage nodes, beside {:.0f} m3 in pipes and tanks; the native plant does not",
             sum_m3, drawn_m3),
         model.nodes[std::ranges::max_element(undrawn_m3) - undrawn_m3.begin()].line_number});
  }
}

// Curve-number soil takes ponded water down to 0.05 in, and all of it if that fits in one step. Without
// evaporation, SWMM's long step in dry weather therefore empties depressions that otherwise stay wet.
void note_curve_number_drying(const Model& model, std::vector<ModelRemark>& differences) {
  constexpr double kMaxAgreeingDryStepS = 60;
  const auto has_rain_after_dry_spell = [&](const RainGauge& gauge) {
    return std::ranges::adjacent_find(gauge.intensities, [&](const CurvePoint& dry, const CurvePoint& wet) {
             return dry.y == 0 && dry.x > 0 && wet.x - dry.x > model.options.dry_step_s &&
                    wet.x < model.options.duration_s;
           }) != gauge.intensities.end();
  };
  if (model.options.dry_step_s <= kMaxAgreeingDryStepS || model.evaporation.series != kNoIndex ||
      std::ranges::min(model.evaporation.monthly_mps) > 0) {
    return;
  }
  std::vector<uint8_t> has_second_storm(model.gauges.size());
  std::ranges::transform(model.gauges, has_second_storm.begin(), has_rain_after_dry_spell);
  for (const Subcatchment& subcatchment : model.subcatchments) {
    if (subcatchment.infiltration.kind == InfiltrationKind::kCurveNumber &&
        subcatchment.get_pervious_area_m2() > 0 && has_second_storm[subcatchment.gauge] != 0) {
      differences.push_back(
          {"without evaporation, EPA SWMM's CURVE_NUMBER runoff after a dry spell depends on DRY_STEP; the "
           "native plant gives that of a DRY_STEP of one minute",
           subcatchment.line_number});
    }
  }
}

}  // namespace

std::vector<ModelRemark> list_swmm_differences(const Model& model) {
  std::vector<ModelRemark> differences = model.swmm_differences;
  for (const Link& link : model.links) {
    if (is_true_conduit(link) && model.options.routing == FlowRouting::kSteady) {
      differences.push_back(
          {"under FLOW_ROUTING STEADY, EPA SWMM gives a conduit no travel time and no backwater; the native "
           "plant has both",
           link.line_number});
    } else if (is_true_conduit(link) && model.options.routing == FlowRouting::kKinematicWave &&
               feels_backwater(model, link)) {
      differences.push_back(
          {"under FLOW_ROUTING KINWAVE, EPA SWMM ignores a conduit's losses and the backwater from a storage "
           "node or an outfall; the native plant does not",
           link.line_number});
    }
    if (has_large_slot(model, link)) {
      differences.push_back(
          {"under SURCHARGE_METHOD SLOT and a high head, EPA SWMM lets the slot carry flow; on the native "
           "plant it only stores water",
           link.line_number});
    }
    if (is_chute(model, link)) {
      differences.push_back(
          {"EPA SWMM lets a steep conduit draw more than its critical flow from still water; the native "
           "plant does not",
           link.line_number});
    }
    if (link.section.shape == SectionShape::kForceMain && model.options.uses_darcy_weisbach &&
        is_smooth_force_main(link.section)) {
      differences.push_back(
          {"while an end of a smooth force main (FORCE_MAIN) is not full, EPA SWMM takes the friction factor "
           "of fully rough flow; the native plant takes the higher one at 1 m/s",
           link.line_number});
    }
  }
  note_undrawn_storage(model, differences);
  note_curve_number_drying(model, differences);
  return differences;
}

}  // namespace stormmesh::native
