// How high each site may hold water before its backwater makes a node upstream spill or flood.
#pragma once

#include <cstdint>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/drainage.h"
#include "model/commissioning/trial_run.h"

namespace stormmesh {

struct LevelLimit {
  double elevation_m = 0;
  uint32_t node = kNoIndex;  // The node whose crest or rim sets the limit.
  size_t sample_index = 0;   // The sample of the trial in which that node came nearest to it.
  bool is_crest = false;
};

// By node. Backwater passes open gates, and ends at a pump.
std::vector<LevelLimit> compute_level_limits(const City& city, const DrainageTree& tree,
                                             const TrialRun& trial);

// Once the pipes at a gate in a plain manhole are full, its level jumps with every change of flow. Returns
// the depth that keeps a free surface there, but over half of the site's limit, or infinity for any other
// site.
double compute_free_surface_limit_m(const City& city, const Site& site);

// Whether `link_index` is a side weir of `node` into an off-line tank that a pump empties.
bool fills_pumped_tank(const City& city, const DrainageTree& tree, uint32_t node, uint32_t link_index);

// Water that a gate holds above a weir into an off-line tank fills that tank unseen, and the tank's pump
// may only recirculate it. Returns the lowest such crest at `site`, or infinity.
double compute_recirculation_limit_m(const City& city, const DrainageTree& tree, const Site& site);

// A pump that starts upstream lifts a sealed chamber for a whole decision period before the gate can answer.
// Returns the depth from which that rise stays under the float, but over half of the site's limit, or
// infinity for a site that has an overflow or holds nothing with a gate.
double compute_pump_start_limit_m(const SiteConfig& site);

}  // namespace stormmesh
