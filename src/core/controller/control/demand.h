// Max-pressure as a market: what a reach would store at each pressure, what it therefore asks of its parent,
// and the pressure and offer that keep its branches within what it can pass. docs/control.md explains it.
#pragma once

#include <array>
#include <cmath>

#include "core/controller/control/reach_estimator.h"
#include "core/controller/exchange.h"

namespace stormmesh {

// Up to this pressure no site stores more water; it only drains more slowly.
inline constexpr float kHoldingPressure = DemandCurve::kPressureStep;

// The rate at which the reach should empty at each pressure; negative where it should fill.
DemandCurve compute_drawdown(const ReachConstants& reach, const ReachState& state);

// What a site's outlets allow.
struct OutletRange {
  float min_m3s = 0;      // Through actuators that the law cannot move.
  float max_m3s = 0;      // With the reach full.
  float assured_m3s = 0;  // The same within the site's allocation.
  float open_m3s = 0;     // What open gates pass in wet weather.
};

class Market {
 public:
  // What a site with actuators should release at each pressure, before the limits of its outlet. It reports
  // and follows the same curve, so a change of pressure changes its release before its inflow has answered.
  DemandCurve forecast_releases(const ReachState& state, const DemandCurve& drawdown,
                                const MeshView& view) const;

  // The parent's pressure on the scale of this site's overflow. Above 1, spilling here hurts less than there.
  float get_local_pressure(const ReachConstants& reach, const MeshView& view) const;

  // Sets the publication's pressure, offer and demand.
  void publish(const ReachConstants& reach, const ReachState& state, const DemandCurve& drawdown,
               const OutletRange& outlet, const MeshView& view, float elapsed_s, Publication& publication);

 private:
  DemandCurve forecast_branch_releases(const MeshView& view) const;
  void track_inflows(const ReachConstants& reach, const ReachState& state, const MeshView& view,
                     Pressure own_pressure, float elapsed_s);
  Pressure compute_pressure(const ReachConstants& reach, const ReachState& state, const DemandCurve& drawdown,
                            const OutletRange& outlet, const MeshView& view) const;
  float compute_offer_m3s(const ReachConstants& reach, float depth_m, const OutletRange& outlet,
                          const MeshView& view) const;
  float confirm_depth_m(const ReachConstants& reach, const ReachState& state);

  // The highest depths of the last periods of kDecisionsPerDepth decisions, the present one first.
  std::array<float, 4> depths_m_{0, 0, 0, INFINITY};
  uint8_t decision_count_ = 0;    // In the present period.
  uint8_t spare_zero_count_ = 0;  // The further estimates of zero that still count as noise.
  uint8_t unused_weight_ =
      0;  // The part of a pressure factor's excess over 1 that the site ignores, in 255ths.
  float expected_release_m3s_ =
      0;  // The branches' demand at the pressure that they were sent, with their lag.
  // How far their releases stay under that. Without it, a gate that lacks head or a pump that rests would
  // leave the outlet idle.
  float shortfall_m3s_ = 0;
  float mean_release_m3s_ = 0;
  float local_inflow_m3s_ = 0;
};

// The part of its inflow that a site at its crest still passes at `local_pressure`.
float compute_passed_fraction(float local_pressure);

}  // namespace stormmesh
