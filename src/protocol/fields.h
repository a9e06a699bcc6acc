// The fields that the control law passes between sites. Pressures travel upstream, each with the
// age of the sample behind it. Sums travel downstream. Neither grows with the size of the city.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

namespace stormmesh {

// 0 when empty and kFullPressure at the safety limit or weir crest. One byte on the air.
using Pressure = uint8_t;
// Steps of 0.5%, which leaves codes above it for a level over the crest.
inline constexpr Pressure kFullPressure = 200;

enum class SiteRole : uint8_t {
  kRelay,     // Senses, combines and relays.
  kHolder,    // Holds water back with gates or pumps, and has no overflow.
  kOverflow,  // Spills to the river above a crest, with or without actuators.
  kInlet,     // The last site before a treatment outfall.
};

// What the sensors say about the weather, which decides how often sites send. In ascending order.
enum class Urgency : uint8_t {
  kDryWeather,
  kDraining,  // An overflow or the plant inlet is under pressure, so branches compete for flow.
  kStorm,     // Rain is flowing in, so pressures may change quickly.
};

// The index of each field that a site receives from its parent.
enum PressureSlot : uint8_t {
  kOwnerPressure,       // Of the nearest owner downstream, or of a surcharged relay before it.
  kOverflowPressure,    // Of the nearest overflow downstream.
  kBottleneckPressure,  // The highest among the overflows beyond that one.
  kInletPressure,       // Of the plant inlet. The age of this field is the reported news age.
  kPressureSlotCount,
};

// Turns the fields that a site has from its parent into those that it sends to its children.
// `Field` has the members `Pressure pressure` and `bool is_known`, and whatever carries its age;
// it is copied whole, so a relayed pressure keeps its age. A field that has expired must have
// `is_known` false. A root starts from fields that are all unknown.
template <typename Field>
constexpr void add_own_pressure(SiteRole role, const Field& own,
                                std::array<Field, kPressureSlotCount>& fields) {
  if (role == SiteRole::kRelay) {
    Field& owner = fields[kOwnerPressure];
    if (owner.is_known && own.pressure > owner.pressure) {
      owner.pressure = own.pressure;
    }
    return;
  }
  fields[kOwnerPressure] = own;
  if (role == SiteRole::kInlet) {
    fields[kInletPressure] = own;
  }
  if (role != SiteRole::kOverflow) {
    return;
  }
  Field& nearest = fields[kOverflowPressure];
  Field& bottleneck = fields[kBottleneckPressure];
  if (nearest.is_known && (!bottleneck.is_known || nearest.pressure > bottleneck.pressure)) {
    bottleneck = nearest;
  }
  nearest = own;
}

// Totals over a branch. A branch with no downstream state counts as all zero, which offers no free volume.
struct BranchSums {
  uint32_t free_volume_m3 = 0;  // Unused storage behind actuators.
  int32_t fill_rate_lps = 0;    // The rate at which that storage is being used up.

  bool operator==(const BranchSums&) const = default;
};

// Each sum takes 24 bits on the air: 16 million m3 and 8,000 m3/s exceed any city's.
inline constexpr size_t kBranchSumsSize = 6;
inline constexpr uint32_t kMaxFreeVolumeM3 = (1U << 24) - 1;
inline constexpr int32_t kMaxFillRateLps = (1 << 23) - 1;

// Saturates at the limits above, which both arguments must respect.
constexpr BranchSums add_branch_sums(BranchSums first, BranchSums second) {
  return {std::min(first.free_volume_m3 + second.free_volume_m3, kMaxFreeVolumeM3),
          std::clamp(first.fill_rate_lps + second.fill_rate_lps, -kMaxFillRateLps, kMaxFillRateLps)};
}

// The result fits in kBranchSumsSize bytes.
constexpr uint64_t pack_branch_sums(BranchSums sums) {
  return sums.free_volume_m3 | static_cast<uint64_t>(sums.fill_rate_lps + kMaxFillRateLps) << 24;
}

constexpr BranchSums unpack_branch_sums(uint64_t bits) {
  const auto fill_rate_lps = static_cast<int32_t>(bits >> 24 & kMaxFreeVolumeM3) - kMaxFillRateLps;
  return {static_cast<uint32_t>(bits & kMaxFreeVolumeM3), std::min(fill_rate_lps, kMaxFillRateLps)};
}

}  // namespace stormmesh
