// The data that the vector kernels read: structures of arrays, 16 items to a block.
// Plain arrays keep library code, which the linker shares between instruction sets, out of the kernels.
#pragma once

#include <cstddef>
#include <cstdint>

namespace stormmesh::native {

inline constexpr size_t kLaneCount = 16;
inline constexpr float kGravityMps2 = 9.81F;
inline constexpr double kMlPerM3 = 1e6;
// Several times the Amazon's flow: it keeps every transfer within the kernels' integer range.
inline constexpr float kMaxFlowM3s = 1e6F;
// Faster than any flow in a sewer; it makes the flow from an end vanish as that end dries.
inline constexpr float kMaxVelocityMps = 15;
// The normal-flow limit rises to that velocity over this much surcharge at the entry, so it ends with no
// jump.
inline constexpr float kReliefFilling = 0.5F;

// Links see each depth extrapolated by one step of its net inflow, which damps oscillations that are a few
// steps long and leaves steady flow unchanged. A link whose loop gain would pass this limit, of the 2 at
// which it would oscillate, takes only part of its change of flow. journal/plant-stability.md has the
// trials.
inline constexpr float kMaxLoopGain = 1.6F;
// The extrapolation raises the gain by half, and the rest of this factor is margin.
inline constexpr float kComplianceFactor = 2;

constexpr size_t get_block_count(size_t item_count) { return (item_count + kLaneCount - 1) / kLaneCount; }

// What a link reads of the store at each of its ends, in one 8-byte load.
struct StoreSignal {
  float depth_m;  // Predicted.
  // The rise in one step if each link of the store brought 1 m3/s more, times kComplianceFactor; 0 at an
  // outfall.
  float compliance_s_m2;
};

// A range of depths over which a store's surface area is linear in depth.
struct AreaSegment {
  float low_volume_m3;
  float high_volume_m3;
  float low_depth_m;
  float low_area_m2;
  float area_slope_m;
  float min_predicted_depth_m = -1e30F;
};

// Each store's current AreaSegment, so that a step needs no table search.
struct alignas(64) StoreBlock {
  float low_volume_m3[kLaneCount];
  float high_volume_m3[kLaneCount];
  float low_depth_m[kLaneCount];
  float low_area_m2[kLaneCount];
  float area_slope_m[kLaneCount];
  float min_predicted_depth_m[kLaneCount];
  float compliance_scale_s[kLaneCount];  // The compliance times the surface area.
};

inline constexpr size_t kTableSize = 32;
// The depth tables end at a flow ratio of 1.25^4, above which any section runs full.
inline constexpr float kMaxFlowRoot = 1.25F;

// A cross-section's shape, free of its size, is kTableSize rows of each of these three tables. With D the
// full depth, the first is uniform in sqrt(depth / D), in which low flows have fine steps and the functions
// are nearly straight.
struct alignas(16) SectionRow {
  float radius_factor;    // (hydraulic radius / full hydraulic radius)^(2/3)
  float celerity;         // sqrt(area / top width / D)
  float mean_width;       // (area / full area) / (depth / D)
  float next_mean_width;  // That of the next row, so that an area alone takes one load.
};

// All shapes, one after another.
struct ShapeTables {
  const SectionRow* sections;
  // sqrt(depth / D), uniform in the fourth root of flow / (full area * sqrt(g D)) and of flow / full flow.
  const float* critical_depth_roots;
  const float* normal_depth_roots;
};

// Conduits, each oriented downhill.
struct alignas(64) ConduitBlock {
  float from_offset_m[kLaneCount];
  float to_offset_m[kLaneCount];
  float per_full_depth[kLaneCount];
  float drop_filling[kLaneCount];  // The drop over the full depth.
  float full_area_m2[kLaneCount];
  float full_celerity_mps[kLaneCount];  // sqrt(g D)
  float full_flow_m3s[kLaneCount];
  float critical_table_scale[kLaneCount];  // These two turn the fourth root of a flow into a fraction of
  float normal_table_scale[kLaneCount];    // the depth tables.
  float gravity_gain[kLaneCount];          // A step's gain of flow, when full, from a head of one full depth.
  float friction_gain[kLaneCount];         // A step's loss of flow, when full, over the square of the flow.
  float convection_gain[kLaneCount];       // As friction_gain, for a section that narrows by the full area.
  float middle_volume_ml[kLaneCount];      // When full.
  float min_flow_m3s[kLaneCount];
  float max_flow_m3s[kLaneCount];
  int32_t flags[kLaneCount];
  int32_t first_rows[kLaneCount];  // Of the shape, in each table.
};

// Each is as ConduitBlock::friction_gain. Most blocks have no losses, and their LossBlock is never read.
struct alignas(64) LossBlock {
  float entry_gain[kLaneCount];
  float exit_gain[kLaneCount];
  float average_gain[kLaneCount];
};

// What the conduit kernel reads, besides its blocks.
struct ConduitTables {
  ShapeTables shapes;
  const LossBlock* losses;  // For every block of conduits.
  float max_end_filling;    // Bounds each end in the mean that gives the section of the momentum equation.
  float min_convection_weight;  // INERTIAL_DAMPING NONE makes both 1, and FULL makes both 0.
  float max_convection_weight;
};

inline constexpr int32_t kFromEndFalls = 1;  // The end is above its node's invert, or at an outfall.
inline constexpr int32_t kToEndFalls = 2;
inline constexpr int32_t kLimitsFlowBySlope = 4;   // To normal flow, while the depth grows downstream.
inline constexpr int32_t kLimitsFlowByFroude = 8;  // To normal flow, while the entry is supercritical.
inline constexpr int32_t kBlockHasLosses = 16;     // Set in the first lane of a block.

// Heads are measured from the crest.
struct alignas(64) OrificeBlock {
  float from_crest_m[kLaneCount];  // Above each node's invert.
  float to_crest_m[kLaneCount];
  float full_head_m[kLaneCount];  // Below this head the opening acts as a weir.
  float centre_m[kLaneCount];     // 0 for an opening in the floor.
  float coefficient[kLaneCount];  // Discharge coefficient * open area * sqrt(2 g)
  float min_flow_m3s[kLaneCount];
  float max_flow_m3s[kLaneCount];
};

// The three sub-areas of a subcatchment are each a nonlinear reservoir.
struct alignas(64) SubareaBlock {
  float outflow_gain[kLaneCount];  // Outflow in m/s = gain * (depth - depression storage)^(5/3)
  float depression_m[kLaneCount];
  float supply_m[kLaneCount];  // Input: the interval's rain and run-on, less its losses.
  float depth_m[kLaneCount];
  float runoff_m[kLaneCount];  // The kernel adds the interval's.
};

// The state of all links, by slot.
struct LinkArrays {
  const uint32_t* from_stores;
  const uint32_t* to_stores;
  const StoreSignal* signals;  // By store.
  float* flows_m3s;
  // What a step takes from the store at one end and gives to the store at the other. They differ by what a
  // conduit's middle store gains.
  int64_t* from_transfers_ml;
  int64_t* to_transfers_ml;
  int64_t* middle_volumes_ml;
  int64_t* totals_ml;  // The sum of the transfers. Conduits keep none.
  float ml_per_m3s;    // The step's length in microseconds.
};

// By store, what a step adds to it. Most stores have one link in and one out, so this is most of the
// transfers.
struct StoreInflows {
  const int64_t* intakes_ml;
  const uint32_t* entering_slots;
  const uint32_t* leaving_slots;
};

// The state of all stores.
struct StoreArrays {
  const int64_t* volumes_ml;
  const float* previous_volumes_m3;
  float* volumes_m3;  // An output, as are the rest.
  float* depths_m;
  StoreSignal* signals;
};

}  // namespace stormmesh::native
