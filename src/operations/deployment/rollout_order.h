// P4 between two versions of a deployment: at every moment, a site holds no larger a share than its parent
// counts it at. So a branch whose share falls changes before its parent, and one whose share rises after it.
// Any order that keeps these rules is safe, however long it is interrupted. journal/rollout.md has the
// argument.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "platform/configuration/controller_config.h"

namespace stormmesh {

// Each includes the ones before it.
enum class Milestone : uint8_t {
  kNone,
  kAnswering,
  kInstalled,  // It runs its target.
  kSettled,    // See Readiness::kSettled.
};

struct Prerequisite {
  EndpointId program = 0;
  Milestone milestone = Milestone::kNone;

  bool operator==(const Prerequisite&) const = default;
};

// For each site, what must hold before it goes from its `installed` configuration to its target. Both spans
// are indexed by SiteIndex.
std::vector<std::vector<Prerequisite>> list_prerequisites(std::span<const ControllerConfig> installed,
                                                          std::span<const ControllerConfig> targets);

// The retiring sites that have a log to deliver, each with its route to a gateway.
using DeliveryRoutes = std::map<SiteIndex, std::vector<SiteIndex>>;

// P2: no site on such a route changes its links before that log is delivered. Nothing waits for a retired
// site without one, which may be switched off.
void add_delivery_prerequisites(std::span<const ControllerConfig> installed,
                                std::span<const ControllerConfig> targets, const DeliveryRoutes& routes,
                                std::vector<std::vector<Prerequisite>>& prerequisites);

// A gateway gives up its role only once the new gateways run. Throws InputError if one of them waits for its
// change. Call it last.
void add_gateway_prerequisites(std::span<const ControllerConfig> installed,
                               std::span<const ControllerConfig> targets,
                               std::vector<std::vector<Prerequisite>>& prerequisites);

// How long `site` must wait once its prerequisites hold. A new site's branches may still have loans from
// their old parent, which has stopped renewing them by then, and its first offer does not cover those.
Duration compute_activation_delay(std::span<const ControllerConfig> installed,
                                  std::span<const ControllerConfig> targets, SiteIndex site);

}  // namespace stormmesh
