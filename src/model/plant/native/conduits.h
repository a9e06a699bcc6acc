#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/kernels/kernels.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/sections.h"
#include "model/plant/native/slice.h"

namespace stormmesh::native {

// The conduits' constants in the kernel's form, and the two laws that change them with the flow.
class Conduits {
 public:
  Conduits(const Model& model, const Sections& sections, const Layout& layout, const Kernels& kernels,
           double step_s);

  // For the initial state, once the nodes have theirs.
  void fill_middle_stores(const LinkArrays& links) const;
  // For steps of `ratio` times the constructor's. The conduits keep their lengths and volumes.
  void scale_step(float ratio);
  // Control rules can shut a conduit.
  void set_setting(uint32_t link, float setting);
  // Updates the friction of force mains and the inlet capacity of culverts and chutes. Precedes
  // update_flows().
  void update_coefficients(const LinkArrays& links);
  void update_flows(Slice slice, const LinkArrays& links) const;

 private:
  struct ForceMain {
    uint32_t slot;
    const CrossSection* section;
    float friction_scale;  // Turns a resistance into the block's friction_gain.
    float part_full_resistance;
  };

  // The gains of a block that are proportional to the step, at the constructor's step.
  struct StepGains {
    std::array<float, kLaneCount> gravity;
    std::array<float, kLaneCount> friction;
    std::array<float, kLaneCount> convection;
    LossBlock losses;
  };

  struct InletControl {
    uint32_t slot;
    Curve capacity;  // Headwater depth in m to flow in m3/s.
    float max_flow_m3s;
  };

  void load_lane(uint32_t slot, uint32_t link_index, double step_s);
  std::array<float, 2> get_end_depths_m(uint32_t slot, const LinkArrays& links) const;
  bool is_full(uint32_t slot, const LinkArrays& links) const;

  const Model& model_;
  const Layout& layout_;
  const Kernels& kernels_;
  const Sections& sections_;
  std::vector<ConduitBlock> blocks_;
  std::vector<LossBlock> losses_;
  std::vector<StepGains> base_gains_;
  float step_ratio_ = 1;
  Partition partition_;
  std::vector<ForceMain> force_mains_;
  std::vector<InletControl> inlet_controls_;
};

}  // namespace stormmesh::native
