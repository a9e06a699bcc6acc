// What an owner's law reads in every cycle, derived from the commissioning record at boot. The record
// spreads the same facts over several cache lines.
#pragma once

#include <cstdint>

#include "controller/arena.h"
#include "protocol/site_config.h"

namespace stormmesh {

// The area of a pool is never taken to be smaller.
inline constexpr float kMinPoolAreaM2 = 0.5F;

struct ReachConstants {
  // `site_config` must outlive the result. Gates' ratings are copied to `arena`.
  ReachConstants(const SiteConfig& site_config, Arena& arena);

  const SiteConfig& config;  // For what an ordinary cycle does not read.
  const ControlTuning& tuning;
  const Rating* const* ratings;  // One for each actuator.

  float share_m3s;
  float outlet_flow_m3s;
  float chamber_area_m2;
  float full_volume_m3;
  float fill_per_m3;
  float joint_fill_per_m3;  // Of this reach and the next ones upstream together.

  // The highest level that the law holds falls from `dry_hold_depth_m` as the inflow grows, within limits.
  float dry_hold_depth_m;
  float hold_drop_s_per_m2;
  float min_hold_depth_m;
  float max_hold_depth_m;
  float surge_depth_m;  // A predicted reading above this may be a true level over the safety limit.

  uint32_t default_offer_mlps;
  float offer_rate_per_s;  // The part of the free volume that may be offered for each second.
  float storm_flow_m3s;    // A higher mean inflow is rain.
  bool is_holder;
  bool has_actuators;
};

}  // namespace stormmesh
