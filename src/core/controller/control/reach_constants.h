// What an owner's law reads in every cycle, derived from the commissioning record at boot.
#pragma once

#include <cstdint>

#include "core/protocol/site_config.h"

namespace stormmesh {

// The area of a pool is never taken to be smaller.
inline constexpr float kMinPoolAreaM2 = 0.5F;

// P4 holds with each level gauge off by up to this. See journal/slack-for-gauge-errors.md.
inline constexpr float kMaxGaugeErrorM = 0.05F;

// P4's metering tolerance.
inline constexpr float kMeteringFraction = 0.15F;

// How a site keeps under one depth.
struct HoldLevel {
  float threshold_m;  // An estimate above this may be a true level over that depth.
  float depth_m;      // The highest level that sensor noise does not take to the threshold.
  float volume_m3;    // At `depth_m`.
  // P4: from this level up, the reach counts as full and may pass its inflow.
  float band_depth_m;

  float get_band_height_m() const { return threshold_m - band_depth_m; }
};

struct ReachConstants {
  // `site_config` must outlive the result.
  explicit ReachConstants(const SiteConfig& site_config);

  const SiteConfig& config;
  const ControlTuning& tuning;
  const PoolTable& connected_volumes_m3;

  HoldLevel limit;             // Under the guard's flood reading.
  HoldLevel full;              // Under that and ReachConfig::full_depth_m.
  float brim_volume_m3;        // Of the connected pool, at ReachConfig::full_depth_m.
  float max_brim_volume_m3;    // The same by a gauge that reads high.
  float capacity_m3s;          // Of the outlet, at any head that it has had in the trial run.
  float safe_capacity_m3s;     // With no head above `max_depth_m`.
  float max_steady_volume_m3;  // It leaves free volume for the runs of pumps upstream.
  float saturation_volume_m3;  // Where the outlet nears its capacity.
  float offer_rate_per_s;      // The part of the free volume that may be offered for each second.
  float target_factor;         // Below 1 where there is storage upstream, which is filled first.
  // Up to this depth, only the depth shows the flow through open gates.
  float max_shallow_depth_m;
  bool takes_grants;
};

}  // namespace stormmesh
