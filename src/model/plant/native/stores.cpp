#include "model/plant/native/stores.h"

#include <algorithm>
#include <cmath>

#include "model/plant/native/area_profile.h"

namespace stormmesh::native {
namespace {

// The kernels convert volumes of less than 2^51 ml.
constexpr double kMaxVolumeMl = 0x1p50;

// So wide that no volume changes its depth.
AreaSegment make_outfall_segment(float depth_m) { return {-1e9F, 1e9F, depth_m, 1e18F, 0}; }

void write_segment(const AreaSegment& segment, StoreBlock& block, size_t lane) {
  block.low_volume_m3[lane] = segment.low_volume_m3;
  block.high_volume_m3[lane] = segment.high_volume_m3;
  block.low_depth_m[lane] = segment.low_depth_m;
  block.low_area_m2[lane] = segment.low_area_m2;
  block.area_slope_m[lane] = segment.area_slope_m;
  block.min_predicted_depth_m[lane] = segment.min_predicted_depth_m;
}

}  // namespace

Stores::Stores(const City& city, const Sections& sections, const Layout& layout, const Kernels& kernels,
               double step_s)
    : kernels_(kernels),
      blocks_(native::get_block_count(layout.get_store_count())),
      base_compliance_scales_s_(blocks_.size() * kLaneCount),
      volumes_ml_(blocks_.size() * kLaneCount),
      depths_m_(volumes_ml_.size()),
      volumes_m3_(volumes_ml_.size()),
      previous_volumes_m3_(volumes_ml_.size()),
      signals_(volumes_ml_.size()),
      kernel_stale_stores_(volumes_ml_.size()) {
  ranges_.resize(volumes_ml_.size());
  for (uint32_t store = 0; store < ranges_.size(); ++store) {
    if (store >= layout.get_store_count() ||
        city.model.nodes[layout.node_by_store[store]].kind == NodeKind::kOutfall) {
      set_outfall_depth(store, 0);
      continue;
    }
    const uint32_t node = layout.node_by_store[store];
    const std::vector<AreaSegment> segments = AreaProfile(city, sections, node, step_s).fit_segments();
    const auto first = static_cast<uint32_t>(segments_.size());
    ranges_[store] = {first, static_cast<uint32_t>(segments.size()), first,
                      std::llround(std::min(segments.back().high_volume_m3 * kMlPerM3, kMaxVolumeMl))};
    segments_.insert(segments_.end(), segments.begin(), segments.end());
    base_compliance_scales_s_[store] = kComplianceFactor * city.adjacency.get_links(node).size() * step_s;
    load_segment(store, segments.front());
    select_segment(store);
  }
  scale_step(1);
}

void Stores::fill_to_depth(uint32_t store, double depth_m) {
  const SegmentRange& range = ranges_[store];
  uint32_t index = range.first;
  while (index + 1 < range.first + range.count && segments_[index + 1].low_depth_m <= depth_m) {
    ++index;
  }
  const AreaSegment& segment = segments_[index];
  const double height_m = depth_m - segment.low_depth_m;
  const double volume_m3 = std::clamp<double>(
      segment.low_volume_m3 + height_m * (segment.low_area_m2 + segment.area_slope_m * height_m / 2),
      segment.low_volume_m3, segment.high_volume_m3);
  volumes_ml_[store] = std::llround(std::min<double>(volume_m3 * kMlPerM3, range.capacity_ml));
}

void Stores::set_outfall_depth(uint32_t store, float depth_m) {
  load_segment(store, make_outfall_segment(depth_m));
}

void Stores::settle() {
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<uint32_t> stale_stores;
    begin_step();
    update_depths({}, stale_stores);
    refresh_depths(stale_stores);
  }
}

void Stores::scale_step(float ratio) {
  for (size_t store = 0; store < base_compliance_scales_s_.size(); ++store) {
    blocks_[store / kLaneCount].compliance_scale_s[store % kLaneCount] =
        ratio * base_compliance_scales_s_[store];
  }
}

void Stores::update_depths(Slice slice, std::vector<uint32_t>& stale_stores) {
  const size_t first_block = slice.get_begin(blocks_.size());
  uint32_t* found_stores = kernel_stale_stores_.data() + first_block * kLaneCount;
  const StoreArrays arrays{volumes_ml_.data(), previous_volumes_m3_.data(), volumes_m3_.data(),
                           depths_m_.data(), signals_.data()};
  const size_t count =
      kernels_.update_stores(blocks_.data() + first_block, slice.get_end(blocks_.size()) - first_block,
                             arrays, first_block * kLaneCount, found_stores);
  for (const uint32_t store : std::span(found_stores, count)) {
    __builtin_prefetch(&ranges_[store]);
    stale_stores.push_back(store);
  }
}

// Separate passes let the cache misses on the area tables overlap.
void Stores::refresh_depths(std::vector<uint32_t>& stale_stores) {
  const auto is_in_range = [this](uint32_t store) {
    return volumes_ml_[store] >= 0 && volumes_ml_[store] <= ranges_[store].capacity_ml;
  };
  for (const uint32_t store : stale_stores) {
    __builtin_prefetch(segments_.data() + ranges_[store].current);
  }
  refresh_selected(stale_stores, is_in_range);
  std::erase_if(stale_stores, is_in_range);
}

void Stores::refresh_corrected_depths(std::span<const uint32_t> stores) {
  refresh_selected(stores, [](uint32_t /*store*/) { return true; });
}

// The stores lie in many blocks, so they are packed into the lanes of one for each call of the kernel.
[[gnu::flatten]] void Stores::refresh_selected(std::span<const uint32_t> stores, const auto& is_selected) {
  if (stores.empty()) {
    return;
  }
  struct Batch {
    StoreBlock block;
    int64_t volumes_ml[kLaneCount];
    float previous_volumes_m3[kLaneCount];
    float volumes_m3[kLaneCount];
    float depths_m[kLaneCount];
    StoreSignal signals[kLaneCount];
    uint32_t stores[kLaneCount];
    uint32_t stale_lanes[kLaneCount];
  } batch{};
  for (auto next = stores.begin(); next != stores.end();) {
    size_t count = 0;
    for (; next != stores.end() && count < kLaneCount; ++next) {
      if (const uint32_t store = *next; is_selected(store) && !is_outfall(store)) {
        select_segment(store);
        write_segment(segments_[ranges_[store].current], batch.block, count);
        batch.block.compliance_scale_s[count] =
            blocks_[store / kLaneCount].compliance_scale_s[store % kLaneCount];
        batch.volumes_ml[count] = volumes_ml_[store];
        batch.previous_volumes_m3[count] = previous_volumes_m3_[store];
        batch.stores[count++] = store;
      }
    }
    if (count == 0) {
      return;
    }
    kernels_.update_stores(
        &batch.block, 1,
        {batch.volumes_ml, batch.previous_volumes_m3, batch.volumes_m3, batch.depths_m, batch.signals}, 0,
        batch.stale_lanes);
    for (size_t lane = 0; lane < count; ++lane) {
      const uint32_t store = batch.stores[lane];
      volumes_m3_[store] = batch.volumes_m3[lane];
      depths_m_[store] = batch.depths_m[lane];
      signals_[store] = batch.signals[lane];
    }
  }
}

void Stores::select_segments() {
  for (uint32_t store = 0; store < ranges_.size(); ++store) {
    if (!is_outfall(store)) {
      select_segment(store);
    }
  }
}

void Stores::select_segment(uint32_t store) {
  const float volume_m3 = static_cast<float>(volumes_ml_[store]) * float{1 / kMlPerM3};
  SegmentRange& range = ranges_[store];
  const uint32_t previous = range.current;
  while (range.current > range.first && volume_m3 < segments_[range.current].low_volume_m3) {
    --range.current;
  }
  while (range.current + 1 < range.first + range.count &&
         volume_m3 >= segments_[range.current].high_volume_m3) {
    ++range.current;
  }
  // A store that floods is stale in every step, and stays in its last segment.
  if (range.current != previous) {
    load_segment(store, segments_[range.current]);
  }
}

void Stores::load_segment(uint32_t store, const AreaSegment& segment) {
  write_segment(segment, blocks_[store / kLaneCount], store % kLaneCount);
}

}  // namespace stormmesh::native
