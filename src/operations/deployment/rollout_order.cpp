#include "operations/deployment/rollout_order.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/controller/mesh/timing.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

bool is_active(const ControllerConfig& config) { return config.state == ServiceState::kActive; }

std::span<const NeighbourConfig> get_neighbours(const ControllerConfig& config) {
  return is_active(config) ? config.neighbours : std::span<const NeighbourConfig>();
}

const NeighbourConfig* find_child(const ControllerConfig& config, SiteIndex site) {
  const std::span<const NeighbourConfig> neighbours = get_neighbours(config);
  const auto entry = std::ranges::find(neighbours, site, &NeighbourConfig::site);
  return entry == neighbours.end() || !entry->is_child ? nullptr : &*entry;
}

uint32_t get_share_mlps(const ControllerConfig& config) {
  return is_active(config) ? config.site.share_mlps : 0;
}

bool depends_on_change(const std::vector<std::vector<Prerequisite>>& prerequisites, EndpointId site,
                       EndpointId other) {
  std::vector<bool> is_awaited(prerequisites.size());
  for (std::vector pending{site}; !pending.empty();) {
    const EndpointId next = pending.back();
    pending.pop_back();
    for (const auto& [program, milestone] : prerequisites[next]) {
      if (milestone >= Milestone::kInstalled && !is_awaited[program]) {
        is_awaited[program] = true;
        pending.push_back(program);
      }
    }
  }
  return is_awaited[other];
}

class PrerequisiteFinder {
 public:
  PrerequisiteFinder(std::span<const ControllerConfig> installed, std::span<const ControllerConfig> targets)
      : installed_(installed), targets_(targets), prerequisites_(targets.size()) {
    for (size_t site = 0; site < targets.size(); ++site) {
      if (is_active(targets[site])) {
        order_against_new_parent(site);
        wait_for_old_neighbours(site);
        wait_for_new_neighbours(site);
      } else if (is_active(installed[site]) && installed[site].get_parent() != kNoSite) {
        // Sites retire from upstream down, so none is still releasing when its share is given away.
        prerequisites_[installed[site].get_parent()].push_back(
            {static_cast<EndpointId>(site), Milestone::kSettled});
      }
    }
  }

  std::vector<std::vector<Prerequisite>> take_result() { return std::move(prerequisites_); }

 private:
  bool is_rising(SiteIndex site) const {
    return get_share_mlps(targets_[site]) > get_share_mlps(installed_[site]);
  }

  void order_against_new_parent(SiteIndex site) {
    const SiteIndex parent = targets_[site].get_parent();
    if (parent == kNoSite) {
      return;
    }
    if (is_rising(site)) {
      prerequisites_[site].push_back({parent, Milestone::kInstalled});
    } else if (find_child(installed_[parent], site) == nullptr) {
      // It may have held more under its old parent. The first site downstream that is in service accounts for
      // it, and so does every new one on the way there.
      for (SiteIndex next = parent; next != kNoSite;
           next = is_active(installed_[next]) ? kNoSite : targets_[next].get_parent()) {
        prerequisites_[next].push_back({site, Milestone::kSettled});
      }
    }
  }

  // A retiring site delivers its log through its neighbours. A rising branch that leaves for a new parent is
  // covered by that parent's share.
  void wait_for_old_neighbours(SiteIndex site) {
    for (const NeighbourConfig& neighbour : get_neighbours(installed_[site])) {
      const NeighbourConfig* new_entry = find_child(targets_[site], neighbour.site);
      const bool is_counted_lower =
          neighbour.is_child && (new_entry == nullptr || new_entry->share_mlps < neighbour.share_mlps);
      if ((is_counted_lower && !is_rising(neighbour.site)) || !is_active(targets_[neighbour.site])) {
        prerequisites_[site].push_back({neighbour.site, Milestone::kSettled});
      }
    }
  }

  // No site comes to depend on a controller that has not been installed.
  void wait_for_new_neighbours(SiteIndex site) {
    for (const NeighbourConfig& neighbour : targets_[site].neighbours) {
      if (!is_active(installed_[neighbour.site])) {
        prerequisites_[site].push_back({neighbour.site, Milestone::kAnswering});
      }
    }
  }

  std::span<const ControllerConfig> installed_;
  std::span<const ControllerConfig> targets_;
  std::vector<std::vector<Prerequisite>> prerequisites_;
};

}  // namespace

std::vector<std::vector<Prerequisite>> list_prerequisites(std::span<const ControllerConfig> installed,
                                                          std::span<const ControllerConfig> targets) {
  return PrerequisiteFinder(installed, targets).take_result();
}

void add_delivery_prerequisites(std::span<const ControllerConfig> installed,
                                std::span<const ControllerConfig> targets, const DeliveryRoutes& routes,
                                std::vector<std::vector<Prerequisite>>& prerequisites) {
  for (std::vector<Prerequisite>& entries : prerequisites) {
    std::erase_if(entries, [&](const Prerequisite& entry) {
      return !is_active(installed[entry.program]) && !is_active(targets[entry.program]) &&
             !routes.contains(entry.program);
    });
  }
  // A retiring site keeps its links, and waits only for the sites upstream of it. So no cycle arises.
  for (const auto& [site, route] : routes) {
    for (const SiteIndex relay : route) {
      if (is_active(targets[relay])) {
        prerequisites[relay].push_back({site, Milestone::kSettled});
      }
    }
    if (const SiteIndex parent = installed[site].get_parent();
        parent != kNoSite && !is_active(targets[parent])) {
      prerequisites[parent].push_back({site, Milestone::kSettled});
    }
  }
}

void add_gateway_prerequisites(std::span<const ControllerConfig> installed,
                               std::span<const ControllerConfig> targets,
                               std::vector<std::vector<Prerequisite>>& prerequisites) {
  const auto is_gateway = [](const ControllerConfig& config) {
    return is_active(config) && config.site.is_gateway;
  };
  for (EndpointId site = 0; site < targets.size(); ++site) {
    // A retired gateway is served until the rollout is complete.
    if (!is_gateway(installed[site]) || targets[site].site.is_gateway) {
      continue;
    }
    for (EndpointId successor = 0; successor < targets.size(); ++successor) {
      if (is_gateway(targets[successor]) && !is_gateway(installed[successor])) {
        if (depends_on_change(prerequisites, successor, site)) {
          throw InputError(fmt::format(
              "the new gateway '{1}' can change only after the gateway '{0}', so no order or log might pass "
              "in between. Keep `gateway` true for '{0}' in this `apply`, and set it to false in the next",
              targets[site].name, targets[successor].name));
        }
        prerequisites[site].push_back({successor, Milestone::kInstalled});
      }
    }
  }
}

Duration compute_activation_delay(std::span<const ControllerConfig> installed,
                                  std::span<const ControllerConfig> targets, SiteIndex site) {
  const SiteIndex parent = targets[site].get_parent();
  if (is_active(installed[site]) || parent == kNoSite ||
      std::ranges::none_of(get_neighbours(targets[site]), &NeighbourConfig::takes_leases)) {
    return Duration(0);
  }
  const Duration loan = std::max(LeasePeriods::make_for_grantor(installed[parent].site.mesh).loan,
                                 LeasePeriods::make_for_grantor(targets[parent].site.mesh).loan);
  return loan + get_drift_margin(loan);
}

}  // namespace stormmesh
