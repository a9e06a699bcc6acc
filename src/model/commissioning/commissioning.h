// Derives every controller's commissioning record from a city's model and a trial run of its hydraulics.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/city/city.h"

namespace stormmesh {

// A site's position in the control tree.
struct SiteTopology {
  SiteIndex parent = kNoSite;  // The next site toward the treatment plant; kNoSite at a root.
  SiteIndex owner = kNoSite;   // The nearest owner downstream, never the site itself; kNoSite at a root.
  SiteIndex root = kNoSite;    // Its role is kInlet unless the site is cut off from treatment.
  uint16_t owner_hop_count = 0;
};

// Move-only, because `sites` point into `tuning`, `actuators`, `neighbours` and `bottlenecks`.
struct Commissioning {
  std::vector<SiteConfig> sites;  // In the order of City::sites, as is `topology`.
  std::vector<SiteTopology> topology;
  std::vector<SiteIndex> root_first_order;  // Every site, each after its parent.
  std::unique_ptr<const ControlTuning> tuning;
  std::vector<ActuatorConfig> actuators;
  std::vector<NeighbourConfig> neighbours;
  std::vector<std::vector<BottleneckConfig>> bottlenecks;  // By site.
  std::vector<std::string> notes;      // A sentence for each actuator that is left to the model.
  std::vector<SiteIndex> noted_sites;  // The site of each of `notes`.
  // By site: a node that its full storage would flood more in the design storm, or else kNoIndex.
  std::vector<uint32_t> harmed_nodes;
  std::vector<float> tried_volumes_m3;  // By site: that full storage.

  Commissioning() = default;
  Commissioning(Commissioning&&) = default;
  Commissioning& operator=(Commissioning&&) = default;
};

// Each site runs in the lower of its own mode and `highest_mode`. Throws InputError if the city has
// no treatment outfall, or if the scenario's [control] table has an unknown name or a value out of range.
// The trial runs use `thread_count` threads, which never changes the result.
Commissioning commission_city(const City& city, SiteMode highest_mode = SiteMode::kMesh,
                              size_t thread_count = 1);

}  // namespace stormmesh
