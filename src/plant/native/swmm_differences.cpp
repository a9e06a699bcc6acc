#include "plant/native/swmm_differences.h"

#include "plant/native/chute.h"
#include "plant/native/conduit_properties.h"

namespace stormmesh::native {

std::vector<ModelRemark> list_swmm_differences(const Model& model) {
  std::vector<ModelRemark> differences = model.swmm_differences;
  for (const Link& link : model.links) {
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
