// Runs the design storms on a city's network and catchments, with some sites' storage full at the onset.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/city/city.h"

namespace stormmesh {

struct StoringSite {
  const SiteConfig* config = nullptr;
  float depth_m = 0;  // The site releases only what would raise its level above this.
};

class DesignStorms {
 public:
  // Runs each storm under the model's own operation, as the baseline.
  DesignStorms(const City& city, double design_storm_mm_per_h);

  // The nodes that flood more than in the baseline, in the first storm in which `storing_sites` add flooding.
  // The node with the largest increase is last.
  std::vector<uint32_t> find_harmed_nodes(std::span<const StoringSite> storing_sites) const;

 private:
  struct Storm {
    City city;
    double end_s = 0;
    double detection_s = 0;                  // From this time on, sites with a flood flow store nothing.
    std::vector<double> baseline_floods_m3;  // By node.
    double tolerance_m3 = 0;                 // The added flooding that counts as none.
  };

  std::vector<Storm> storms_;
};

}  // namespace stormmesh
