#include "plant/native/swmm_differences.h"

#include "plant/native/chute.h"
#include "plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

// Whether the conduit's flow depends on what kinematic routing leaves out.
bool feels_backwater(const Model& model, const Link& link) {
  const Node& end = model.nodes[link.to_node];
  return end.kind == NodeKind::kStorage ||
         (end.kind == NodeKind::kOutfall && end.outfall.kind >= OutfallKind::kFixed) ||
         link.conduit.entry_loss + link.conduit.exit_loss + link.conduit.average_loss > 0;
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
  return differences;
}

}  // namespace stormmesh::native
