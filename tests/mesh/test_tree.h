#pragma once

#include <numeric>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/commissioning/mesh_plan.h"

namespace stormmesh {

struct TestSite {
  SiteIndex parent = kNoSite;  // Precedes the site. The root is the plant inlet.
  SiteRole role = SiteRole::kHolder;
  uint32_t share_mlps = 0;
  SiteMode mode = SiteMode::kMesh;
};

// Commissioning records for a control tree. Each kHolder has one gate. A site's parent is its first
// neighbour, and its children follow in ascending order.
class TestTree {
 public:
  explicit TestTree(const std::vector<TestSite>& sites, const RadioSettings& radio = {},
                    Duration stroke = Duration(120'000))
      : configs_(sites.size()) {
    gate_.limits.stroke = stroke;
    neighbours_.reserve(2 * sites.size());
    for (size_t index = 0; index < sites.size(); ++index) {
      add_site(sites, index);
    }
    std::vector<SiteIndex> order(sites.size());
    std::iota(order.begin(), order.end(), 0);
    commission_mesh(radio, order, configs_, neighbours_);
  }
  TestTree(const TestTree&) = delete;
  TestTree& operator=(const TestTree&) = delete;

  size_t get_size() const { return configs_.size(); }
  const SiteConfig& get_config(size_t site) const { return configs_[site]; }
  SiteConfig& get_config(size_t site) { return configs_[site]; }

  // No site then rests, or sends a frame to stay awake.
  TestTree& disable_rest() {
    static constexpr ControlTuning kTuning{.rest_delay_s = 0};
    for (SiteConfig& config : configs_) {
      config.tuning = &kTuning;
    }
    return *this;
  }

  // Every gate is revoked by it from `revoking_level`.
  void add_rain_gauge(size_t gauge, uint8_t zone, RainLevel revoking_level) {
    for (SiteConfig& config : configs_) {
      config.rain.urgent_level = revoking_level;
      config.rain.revoking_level = config.takes_grants() ? revoking_level : kUnknownRain;
      config.rain.covering_zones |= 1U << zone;
    }
    configs_[gauge].rain.zone = zone;
    for (size_t site = gauge; site != 0; site = configs_[site].neighbours[0].site) {
      for (NeighbourConfig& neighbour : neighbours_) {
        neighbour.reports_rain |= neighbour.is_child && neighbour.site == site;
      }
    }
  }

 private:
  void add_site(const std::vector<TestSite>& sites, size_t index) {
    const TestSite& site = sites[index];
    const size_t first_neighbour = neighbours_.size();
    if (site.parent != kNoSite) {
      neighbours_.push_back({.site = site.parent});
    }
    for (size_t child = index + 1; child < sites.size(); ++child) {
      if (sites[child].parent == index) {
        neighbours_.push_back(
            {.site = static_cast<SiteIndex>(child), .is_child = true, .share_mlps = sites[child].share_mlps});
      }
    }
    SiteConfig& config = configs_[index];
    config.site = index;
    config.mode = site.mode;
    config.role = site.parent == kNoSite ? SiteRole::kInlet : site.role;
    config.is_owner = config.role != SiteRole::kRelay;
    config.parent_index = site.parent == kNoSite ? kNoNeighbour : 0;
    config.share_mlps = site.share_mlps;
    config.actuators = std::span(&gate_, config.role == SiteRole::kHolder ? 1 : 0);
    config.neighbours = std::span(neighbours_).subspan(first_neighbour);
  }

  ActuatorConfig gate_;
  std::vector<NeighbourConfig> neighbours_;
  std::vector<SiteConfig> configs_;
};

// The inlet with two gates, each behind `relay_count` relays. They are its last two sites, and the sites of
// the first branch have odd indices.
inline std::vector<TestSite> make_two_branches(size_t relay_count, uint32_t share_mlps,
                                               SiteRole relay_role = SiteRole::kRelay) {
  std::vector<TestSite> sites{{}};
  for (size_t index = 1; index <= 2 * (relay_count + 1); ++index) {
    sites.push_back({.parent = static_cast<SiteIndex>(index <= 2 ? 0 : index - 2),
                     .role = index > 2 * relay_count ? SiteRole::kHolder : relay_role,
                     .share_mlps = share_mlps});
  }
  return sites;
}

}  // namespace stormmesh
