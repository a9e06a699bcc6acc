#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/city.h"
#include "model/plant/native/kernels/kernels.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/sections.h"
#include "model/plant/native/slice.h"

namespace stormmesh::native {

// All dynamic state of one store.
struct StoreState {
  int64_t volume_ml;
  float volume_m3;
  float previous_volume_m3;
  float depth_m;
  StoreSignal signal;
};

// The water at each node in millilitres, and the depth that follows from it. An outfall's store holds
// what crossed the boundary in the current step, and its depth is set from outside.
class Stores {
 public:
  Stores(const City& city, const Sections& sections, const Layout& layout, const Kernels& kernels,
         double step_s);

  std::span<int64_t> get_volumes_ml() { return volumes_ml_; }
  std::span<const int64_t> get_volumes_ml() const { return volumes_ml_; }
  const StoreSignal* get_signals() const { return signals_.data(); }
  std::span<const float> get_depths_m() const { return depths_m_; }
  float get_depth_m(uint32_t store) const { return depths_m_[store]; }
  float get_previous_volume_m3(uint32_t store) const { return previous_volumes_m3_[store]; }
  // The gain of volume in the last step.
  float get_net_inflow_m3(uint32_t store) const { return volumes_m3_[store] - previous_volumes_m3_[store]; }
  // Above this volume the store floods.
  int64_t get_capacity_ml(uint32_t store) const { return ranges_[store].capacity_ml; }
  bool is_outfall(uint32_t store) const { return ranges_[store].count == 0; }
  // A slice's stores are whole blocks.
  size_t get_begin(Slice slice) const { return slice.get_begin(blocks_.size()) * kLaneCount; }
  size_t get_end(Slice slice) const { return slice.get_end(blocks_.size()) * kLaneCount; }

  StoreState get_state(uint32_t store) const {
    return {volumes_ml_[store], volumes_m3_[store], previous_volumes_m3_[store], depths_m_[store],
            signals_[store]};
  }
  void set_state(uint32_t store, const StoreState& state) {
    volumes_ml_[store] = state.volume_ml;
    volumes_m3_[store] = state.volume_m3;
    previous_volumes_m3_[store] = state.previous_volume_m3;
    depths_m_[store] = state.depth_m;
    signals_[store] = state.signal;
  }

  // For the initial state; call settle() afterwards.
  void fill_to_depth(uint32_t store, double depth_m);
  void set_outfall_depth(uint32_t store, float depth_m);
  // Derives every depth from its volume, with the water at rest.
  void settle();

  // For steps of `ratio` times the constructor's. The signals follow at the end of the next step.
  void scale_step(float ratio);

  // Makes the current volumes the previous ones, from which the signals are predicted.
  void begin_step() { volumes_m3_.swap(previous_volumes_m3_); }
  // Derives the slice's depths from its volumes, except in the stores that have left their segment. It
  // appends those to `stale_stores`, ascending.
  void update_depths(Slice slice, std::vector<uint32_t>& stale_stores);
  // Refreshes and removes each of `stale_stores`, but for those that are negative or over their capacity.
  // These need refresh_corrected_depths() once they are in range.
  void refresh_depths(std::vector<uint32_t>& stale_stores);
  void refresh_corrected_depths(std::span<const uint32_t> stores);

  // Follows a restore, so that the next step finds the same stores stale as it would have without one.
  void select_segments();

  void transfer_state(auto& archive) {
    archive.transfer(volumes_ml_);
    archive.transfer(volumes_m3_);
    archive.transfer(previous_volumes_m3_);
    archive.transfer(depths_m_);
    archive.transfer(signals_);
  }

 private:
  struct SegmentRange {
    uint32_t first = 0;
    uint32_t count = 0;
    uint32_t current = 0;  // A cache: the segment that holds the volume is unique.
    int64_t capacity_ml = INT64_MAX;
  };

  void select_segment(uint32_t store);
  void load_segment(uint32_t store, const AreaSegment& segment);
  void refresh_selected(std::span<const uint32_t> stores, const auto& is_selected);

  const Kernels& kernels_;
  std::vector<AreaSegment> segments_;
  std::vector<SegmentRange> ranges_;
  std::vector<StoreBlock> blocks_;
  std::vector<float> base_compliance_scales_s_;  // At the constructor's step.
  AlignedVector<int64_t> volumes_ml_;
  AlignedVector<float> depths_m_;
  AlignedVector<float> volumes_m3_;  // At the end of the last step, and of the one before.
  AlignedVector<float> previous_volumes_m3_;
  AlignedVector<StoreSignal> signals_;
  AlignedVector<uint32_t> kernel_stale_stores_;
};

}  // namespace stormmesh::native
