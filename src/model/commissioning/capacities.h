// What each node can pass toward its outfall before it spills or surcharges.
#pragma once

#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/drainage.h"
#include "model/commissioning/trial_run.h"

namespace stormmesh {

class Capacities {
 public:
  // The arguments must outlive the result.
  Capacities(const City& city, const DrainageTree& tree, const TrialRun& trial);

  // Below a flow split, this includes what goes the other way.
  double get_capacity_m3s(uint32_t node) const { return capacities_m3s_[node]; }

  // Sets the outlet's capacity, its table of flows and its saturation. Needs `full_depth_m`.
  void describe_outlet(uint32_t node, ReachConfig& reach) const;
  // Sets only the table of flows. Needs `full_depth_m` and `outlet_flow_m3s`.
  void tabulate_outflows(uint32_t node, ReachConfig& reach) const;

  // The part of the capacity that stays under `limit_elevation_m` even if the sites upstream exceed their
  // grants by P4's metering tolerance.
  double compute_grantable_flow_m3s(uint32_t node, double limit_elevation_m) const;

 private:
  bool is_outlet(uint32_t node, uint32_t link) const;
  double estimate_outflow_m3s(uint32_t node, double depth_m) const;
  double estimate_tailwater_capacity_m3s(const Link& link, uint32_t node, double depth_m) const;
  double interpolate_observed_flow_m3s(uint32_t node, double depth_m) const;
  double get_outflow_m3s(uint32_t node, const TrialSample& sample) const;
  double measure_capacity_m3s(uint32_t node, bool is_last_overflow) const;
  void add_bypassed_flows();

  const City& city_;
  const DrainageTree& tree_;
  const TrialRun& trial_;
  std::vector<double> capacities_m3s_;
};

}  // namespace stormmesh
