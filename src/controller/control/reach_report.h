// What a site tells its neighbours. Every change costs frames, so each field has a deadband.
#pragma once

#include "controller/control/reach_estimator.h"
#include "controller/exchange.h"
#include "protocol/site_config.h"

namespace stormmesh {

// A relay has no pressure below this fraction of its safety limit.
inline constexpr float kRelayOnsetFraction = 0.85F;

// `depth_fraction` is 1 at the safety limit.
void report_relay_depth(float depth_fraction, Publication& publication);

// Owners: pressure, offer, urgency, and sums if the site `can_hold` water back.
void report_reach(const ReachConstants& reach, const ReachState& state, const MeshView& view, bool can_hold,
                  Publication& publication);

void report_demand(const ReachConstants& reach, const ReachState& state, float demand_m3s,
                   Publication& publication);

// P1: a suspect sensor offers no free volume beyond the shares. It claims no pressure either, which would
// hold every site upstream on no evidence.
void report_suspect_sensor(const SiteConfig& config, Publication& publication);

}  // namespace stormmesh
