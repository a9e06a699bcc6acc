#include "operations/deployment/rollout_order.h"

#include <gtest/gtest.h>

#include "platform/support/input_error.h"

#include <algorithm>

#include "platform/support/random.h"

namespace stormmesh {
namespace {

constexpr size_t kSiteCount = 12;

// Site i drains to an earlier one. `is_gate` marks those that release water of their own.
struct Sewer {
  std::array<size_t, kSiteCount> downstream{};
  std::array<bool, kSiteCount> is_gate{};
};

std::vector<ControllerConfig> draw_version(const Sewer& sewer, double absence_probability, Random& random) {
  std::vector<ControllerConfig> sites(kSiteCount);
  for (size_t site = 1; site < kSiteCount; ++site) {
    sites[site].state =
        random.draw_bool(absence_probability) ? ServiceState::kRetired : ServiceState::kActive;
  }
  for (SiteIndex site = kSiteCount - 1; site > 0; --site) {
    if (sites[site].state == ServiceState::kActive) {
      size_t parent = sewer.downstream[site];
      while (sites[parent].state != ServiceState::kActive) {
        parent = sewer.downstream[parent];
      }
      sites[site].site.share_mlps += sewer.is_gate[site] ? random.draw_index(4) : 0;
      sites[site].site.parent_index = sites[site].neighbours.size();
      sites[site].neighbours.push_back({.site = static_cast<SiteIndex>(parent)});
      sites[parent].neighbours.push_back(
          {.site = site, .is_child = true, .share_mlps = sites[site].site.share_mlps});
      sites[parent].site.share_mlps += sites[site].site.share_mlps;
    }
  }
  return sites;
}

// The flow below each site if every gate releases its share, and every other site passes what it gets.
std::array<uint32_t, kSiteCount> compute_flows(const Sewer& sewer, std::span<const ControllerConfig> sites) {
  std::array<uint32_t, kSiteCount> flows{};
  for (size_t site = kSiteCount - 1; site > 0; --site) {
    if (sewer.is_gate[site] && sites[site].state == ServiceState::kActive) {
      flows[site] = sites[site].site.share_mlps;
    }
    flows[sewer.downstream[site]] += flows[site];
  }
  return flows;
}

// Takes the sites in a random order that the prerequisites allow. With an even seed they are computed anew
// after each step, as by a command that resumes an interrupted rollout.
void check_rollout(uint64_t seed, double absence_probability) {
  Random random(seed);
  Sewer sewer;
  for (size_t site = 1; site < kSiteCount; ++site) {
    sewer.downstream[site] = random.draw_index(site);
    sewer.is_gate[site] = random.draw_bool(0.6);
  }
  std::vector<ControllerConfig> running = draw_version(sewer, absence_probability, random);
  const std::vector<ControllerConfig> targets = draw_version(sewer, absence_probability, random);
  const auto old_flows = compute_flows(sewer, running);
  const auto new_flows = compute_flows(sewer, targets);
  auto prerequisites = list_prerequisites(running, targets);
  std::array<bool, kSiteCount> is_done{};
  for (size_t step = 0; step < kSiteCount; ++step) {
    const auto is_met = [&](const Prerequisite& entry) {
      return entry.milestone == Milestone::kAnswering || is_done[entry.program];
    };
    std::vector<size_t> ready_sites;
    for (size_t site = 0; site < kSiteCount; ++site) {
      if (!is_done[site] && std::ranges::all_of(prerequisites[site], is_met)) {
        ready_sites.push_back(site);
      }
    }
    ASSERT_FALSE(ready_sites.empty()) << "deadlock with seed " << seed;
    const size_t site = ready_sites[random.draw_index(ready_sites.size())];
    running[site] = targets[site];
    is_done[site] = true;
    if (seed % 2 == 0) {
      prerequisites = list_prerequisites(running, targets);
    }
    const auto flows = compute_flows(sewer, running);
    for (size_t pipe = 0; pipe < kSiteCount; ++pipe) {
      ASSERT_LE(flows[pipe], std::max(old_flows[pipe], new_flows[pipe]))
          << "below site " << pipe << " with seed " << seed;
    }
  }
}

TEST(RolloutOrderTest, P4NoPipeCarriesMoreThanUnderEitherVersionWhileSharesChange) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    ASSERT_NO_FATAL_FAILURE(check_rollout(seed, 0));
  }
}

TEST(RolloutOrderTest, P4NoPipeCarriesMoreThanUnderEitherVersionWhileSitesComeAndGo) {
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    ASSERT_NO_FATAL_FAILURE(check_rollout(seed, 0.2));
  }
}

TEST(RolloutOrder, AGatewayWaitsForItsSuccessorAndADeadlockIsRefused) {
  std::vector<ControllerConfig> installed(3);
  std::vector<ControllerConfig> targets(3);
  installed[0].site.is_gateway = targets[2].site.is_gateway = true;
  std::vector<std::vector<Prerequisite>> prerequisites{
      {}, {{0, Milestone::kSettled}}, {{1, Milestone::kInstalled}}};
  EXPECT_THROW(add_gateway_prerequisites(installed, targets, prerequisites), InputError);
  prerequisites[1] = {{0, Milestone::kAnswering}};
  add_gateway_prerequisites(installed, targets, prerequisites);
  EXPECT_EQ(prerequisites[0], (std::vector<Prerequisite>{{2, Milestone::kInstalled}}));
}

}  // namespace
}  // namespace stormmesh
