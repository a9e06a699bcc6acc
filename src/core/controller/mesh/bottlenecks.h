// P4 for the pipes between a site and its branches: the branches that drain through one pipe hold no more
// than it passes beside the runoff that enters it. docs/mesh.md explains it.
#pragma once

#include <cstdint>
#include <span>

#include "core/controller/mesh/allocation.h"
#include "core/controller/mesh/timing.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// Every span that its methods take has one element for each branch that takes leases.
class Bottlenecks {
 public:
  // `pipes` must outlive this object.
  explicit Bottlenecks(std::span<const BottleneckConfig> pipes) : pipes_(pipes) {}

  // `flow_m3s` reaches the site and has passed no actuator of a branch; infinity if that is unknown. Nothing
  // shows which pipe it has taken, so each allows for all of it. Returns whether a limit has changed.
  bool record_runoff(Instant now, float flow_m3s);

  // Sets each claim's `max_mlps`, which comes in as the last result, to its part of the pipes on its way.
  void divide_pipes(std::span<Claim> claims) const;

  // The highest grant for the branch `index`, which the grantor counts at `current_mlps` now. `peaks_mlps`
  // are the highest counts until that grant would end.
  uint32_t limit_grant_mlps(size_t index, std::span<const uint32_t> peaks_mlps, uint32_t current_mlps,
                            uint32_t share_mlps) const;

 private:
  uint32_t get_limit_mlps(const BottleneckConfig& pipe) const;

  std::span<const BottleneckConfig> pipes_;
  Instant recorded_at_ = kDistantPast;
  float mean_runoff_m3s_ = 0;
  uint32_t runoff_mlps_ = 0;  // The value of that mean which the limits use.
};

}  // namespace stormmesh
