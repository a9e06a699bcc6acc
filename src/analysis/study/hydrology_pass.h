// Soil, snow and aquifers remember rain for weeks or months, but need no routing. One pass through the record
// therefore gives each segment their state, at a small fraction of the cost of a run.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/city/city.h"
#include "model/plant/native/lateral_inflows.h"

namespace stormmesh {

class HydrologyPass {
 public:
  // Starts where the scenario's warm-up does. `city` must outlive this object. No state depends on
  // `max_thread_count`.
  HydrologyPass(const City& city, size_t max_thread_count);

  // Returns the state from which the segment that starts at `cut_ms` warms up. The cuts must ascend.
  std::vector<std::byte> advance_to_cut(int64_t cut_ms);
  // Continues from an earlier result of advance_to_cut().
  void restore_cut(int64_t cut_ms, std::span<const std::byte> state);

 private:
  native::LateralInflows inflows_;
  size_t thread_count_;
  int64_t time_ms_;
};

// Whether the network's own water changes its hydrology, which the pass cannot know.
bool has_coupled_hydrology(const Model& model);

}  // namespace stormmesh
