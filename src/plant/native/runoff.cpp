#include "plant/native/runoff.h"

#include <algorithm>
#include <cmath>

namespace stormmesh::native {
namespace {

// For a surface with no roughness, which sheds its water at once.
constexpr double kMaxOutflowGain = 1e6;

double compute_outflow_gain(const Subcatchment& subcatchment, double area_m2, double roughness) {
  const double conveyance = subcatchment.width_m * std::sqrt(subcatchment.slope);
  // SWMM also sheds the water at once where the width or the slope is 0.
  return roughness * area_m2 * conveyance > 0 ? std::min(conveyance / (roughness * area_m2), kMaxOutflowGain)
                                              : kMaxOutflowGain;
}

}  // namespace

Runoff::Runoff(const Model& model, const Kernels& kernels)
    : kernels_(kernels),
      blocks_(get_block_count(model.subcatchments.size()) * kSubareaCount),
      runons_m3_(model.subcatchments.size()),
      outflows_m3_(model.subcatchments.size()) {
  for (const Subcatchment& subcatchment : model.subcatchments) {
    add_catchment(subcatchment);
  }
}

void Runoff::add_catchment(const Subcatchment& subcatchment) {
  const size_t index = catchments_.size();
  const double impervious_m2 = subcatchment.area_m2 * subcatchment.impervious_fraction;
  const double bare_m2 = impervious_m2 * subcatchment.zero_storage_fraction;
  const std::array areas_m2{bare_m2, impervious_m2 - bare_m2, subcatchment.area_m2 - impervious_m2};
  const std::array depressions_m{0.0, subcatchment.impervious_storage_m, subcatchment.pervious_storage_m};
  Catchment catchment{.gauge = subcatchment.gauge,
                      .outlet_node = subcatchment.outlet_node,
                      .outlet_subcatchment = subcatchment.outlet_subcatchment,
                      .per_area = static_cast<float>(1 / std::max(subcatchment.area_m2, 1e-6))};
  for (size_t subarea = 0; subarea < kSubareaCount; ++subarea) {
    const bool is_pervious = subarea == kPervious;
    SubareaBlock& block = get_block(index, subarea);
    block.outflow_gain[index % kLaneCount] =
        is_pervious ? compute_outflow_gain(subcatchment, areas_m2[kPervious], subcatchment.pervious_roughness)
                    : compute_outflow_gain(subcatchment, impervious_m2, subcatchment.impervious_roughness);
    block.depression_m[index % kLaneCount] = depressions_m[subarea];

    const double receiving_m2 = areas_m2[is_pervious ? kImpervious : kPervious];
    const bool is_routed =
        receiving_m2 > 0 && subcatchment.routing == (is_pervious ? SubareaRouting::kPerviousToImpervious
                                                                 : SubareaRouting::kImperviousToPervious);
    const double routed_m2 = is_routed ? areas_m2[subarea] * subcatchment.routed_fraction : 0;
    catchment.outlet_areas_m2[subarea] = areas_m2[subarea] - routed_m2;
    catchment.routing_ratios[subarea] = is_routed ? routed_m2 / receiving_m2 : 0;
  }
  catchments_.push_back(catchment);
  soils_.push_back(make_soil(subcatchment.infiltration));
}

void Runoff::drain_surfaces(Slice slice, const Weather& weather) {
  const size_t group_count = blocks_.size() / kSubareaCount;
  const size_t first_group = slice.get_begin(group_count);
  const size_t end_group = slice.get_end(group_count);
  const size_t end = std::min(end_group * kLaneCount, catchments_.size());
  for (size_t index = first_group * kLaneCount; index < end; ++index) {
    supply_water(index, weather);
  }
  kernels_.update_subareas(blocks_.data() + first_group * kSubareaCount,
                           (end_group - first_group) * kSubareaCount, kForcingIntervalS);
  for (size_t index = first_group * kLaneCount; index < end; ++index) {
    float outflow_m3 = 0;
    for (size_t subarea = 0; subarea < kSubareaCount; ++subarea) {
      outflow_m3 += catchments_[index].outlet_areas_m2[subarea] *
                    get_block(index, subarea).runoff_m[index % kLaneCount];
    }
    outflows_m3_[index] = outflow_m3;
  }
}

void Runoff::supply_water(size_t index, const Weather& weather) {
  const Catchment& catchment = catchments_[index];
  const size_t lane = index % kLaneCount;
  const float rain_m =
      catchment.gauge == kNoIndex ? 0 : weather.rain_mps[catchment.gauge] * kForcingIntervalS;
  const float runon_m = runons_m3_[index] * catchment.per_area;
  runons_m3_[index] = 0;
  const float evaporation_m =
      rain_m == 0 || weather.evaporates_in_rain ? weather.evaporation_mps * kForcingIntervalS : 0;
  const auto get_routed_m = [&](Subarea subarea) {
    return catchment.routing_ratios[subarea] * get_block(index, subarea).runoff_m[lane];
  };
  const float pervious_runon_m = runon_m + get_routed_m(kBareImpervious) + get_routed_m(kImpervious);
  const float infiltration_m =
      infiltrate(soils_[index], {rain_m, get_block(index, kPervious).depth_m[lane] + pervious_runon_m},
                 weather.soil_recovery_factor);
  const std::array others_m{runon_m, runon_m + get_routed_m(kPervious), pervious_runon_m - infiltration_m};
  for (size_t subarea = 0; subarea < kSubareaCount; ++subarea) {
    SubareaBlock& block = get_block(index, subarea);
    block.supply_m[lane] = rain_m + others_m[subarea] - std::min(evaporation_m, block.depth_m[lane]);
  }
}

void Runoff::deliver(std::span<float> inflows_m3s) {
  for (size_t index = 0; index < catchments_.size(); ++index) {
    const Catchment& catchment = catchments_[index];
    if (catchment.outlet_node != kNoIndex) {
      inflows_m3s[catchment.outlet_node] += outflows_m3_[index] * (1 / kForcingIntervalS);
    } else {
      add_runon(catchment.outlet_subcatchment, outflows_m3_[index]);
    }
  }
}

}  // namespace stormmesh::native
