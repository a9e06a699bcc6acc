#pragma once

#include <cstdint>
#include <vector>

#include "city/city.h"
#include "plant/native/kernels/blocks.h"
#include "plant/native/sections.h"

namespace stormmesh::native {

// The surface area of a node that is not an outfall, by depth: its own, and that of the nearer half of
// each conduit.
class AreaProfile {
 public:
  AreaProfile(const City& city, const Sections& sections, uint32_t node, double step_s);

  double compute_area_m2(double depth_m) const;
  // Contiguous in volume from 0 to where the node floods. A pond is one last, unbounded segment.
  std::vector<AreaSegment> fit_segments() const;

 private:
  // The part of a conduit between two of its depths, over `length_m` of all barrels.
  struct ConduitPart {
    const SectionGeometry* geometry;
    double slot_scale_m;  // The section's greatest width, or 0 without a Preissmann slot.
    double offset_m;
    double length_m;
    double low_depth_m;
    double high_depth_m;
    bool is_circular;
  };

  void add_conduit(const Sections& sections, uint32_t link_index, uint32_t node, double step_s);
  std::vector<double> list_breakpoints() const;
  bool can_pond() const { return model_.options.allows_ponding && node_.ponded_area_m2 > 0; }

  const Model& model_;
  const Node& node_;
  std::vector<ConduitPart> parts_;
  double min_area_m2_;
  double top_depth_m_;
};

}  // namespace stormmesh::native
