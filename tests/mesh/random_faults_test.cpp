// P1 (news age) and P4 on random trees under random faults. STORMMESH_LEASE_SEEDS widens the search.
#include <gtest/gtest.h>

#include <cstdlib>

#include "mesh/test_network.h"

namespace stormmesh {
namespace {

constexpr uint32_t kRootOfferMlps = 900'000;

// The shares at each site sum to no more than its own, as commissioning guarantees for relays.
std::vector<TestSite> draw_tree(Random& random, bool is_deep) {
  std::vector<TestSite> sites{{.share_mlps = kRootOfferMlps}};
  const uint32_t site_count = is_deep ? 12 + random.draw_index(50) : 3 + random.draw_index(14);
  const bool is_wide = random.draw_bool(0.1);
  while (is_deep && sites.size() < site_count) {
    const size_t parent = random.draw_bool(0.9) ? sites.size() - 1 : random.draw_index(sites.size());
    sites.push_back({.parent = static_cast<SiteIndex>(parent),
                     .role = random.draw_bool(0.9) ? SiteRole::kRelay : SiteRole::kOverflow});
  }
  while (sites.size() < site_count) {
    constexpr std::array kRoles{SiteRole::kRelay, SiteRole::kRelay, SiteRole::kOverflow, SiteRole::kHolder};
    sites.push_back({.parent = static_cast<SiteIndex>(random.draw_index(is_wide ? 1 : sites.size())),
                     .role = kRoles[random.draw_index(kRoles.size())]});
  }
  for (size_t index = 1; index < sites.size(); ++index) {
    TestSite& site = sites[index];
    const auto sibling_count = std::ranges::count(sites, site.parent, &TestSite::parent);
    const uint32_t equal_share_mlps = sites[site.parent].share_mlps / sibling_count;
    site.share_mlps = equal_share_mlps * (random.draw_bool(is_deep ? 0.97 : 0.7) ? 1 : 0.8);
    if (std::ranges::count(sites, index, &TestSite::parent) == 0 && random.draw_bool(0.9)) {
      site.role = SiteRole::kHolder;
    }
    if (random.draw_bool(is_deep ? 0.004 : 0.04)) {
      site.mode = random.draw_bool(0.5) ? SiteMode::kLocal : SiteMode::kShadow;
    }
  }
  return sites;
}

// The first branch of `config` has a pipe, the first two share the next one, and so on.
std::vector<BottleneckConfig> draw_bottlenecks(Random& random, const SiteConfig& config) {
  std::vector<BottleneckConfig> pipes;
  BottleneckConfig pipe;
  for (const NeighbourConfig& branch : config.neighbours) {
    if (branch.takes_leases) {
      pipe.branch_mask = 2 * pipe.branch_mask + 1;
      pipe.assured_mlps += branch.share_mlps;
      pipe.capacity_mlps = pipe.assured_mlps * (random.draw_bool(0.3) ? 1 : random.draw_between(1, 2));
      pipes.push_back(pipe);
    }
  }
  return pipes;
}

void change_load(Random& random, const SiteConfig& config, TestNetwork::Site& site) {
  Publication& publication = site.publication;
  const auto draw_flow = [&](double scale) {
    const double flow_mlps = random.draw_bool(0.3) ? 0 : random.draw_between(0, scale * config.share_mlps);
    return std::min<uint32_t>(flow_mlps, kRootOfferMlps);
  };
  publication.offer_mlps = random.draw_bool(0.5) ? config.share_mlps : draw_flow(3);
  site.demand_mlps = config.actuators.empty() ? 0 : draw_flow(4);
  publication.inflow_m3s = config.bottlenecks.empty() ? 0 : convert_to_m3s(draw_flow(1.5));
  publication.pressure = random.draw_index(kFullPressure);
  publication.urgency = random.draw_bool(0.7) ? Urgency::kStorm : static_cast<Urgency>(random.draw_index(2));
}

void toggle_fault(Random& random, TestNetwork& network, size_t index) {
  TestNetwork::Site& site = network.get_site(index);
  site.drift_ppm = random.draw_bool(0.5) ? 1000 : -1000;
  if (!site.mesh) {
    network.boot(index);
  } else if (site.is_paused || site.is_deaf || site.is_mute) {
    site.is_paused = site.is_deaf = site.is_mute = false;
  } else {
    switch (random.draw_index(16)) {
      case 0:
        return network.kill(index);
      case 1:
        return network.boot(index);
      case 2:
        site.is_paused = true;
        return;
      case 3:
      case 4:
        site.is_deaf = random.draw_bool(0.7);
        site.is_mute = !site.is_deaf || random.draw_bool(0.5);
        return;
      default:
        return;
    }
  }
}

void heal_site(TestNetwork& network, size_t index) {
  TestNetwork::Site& site = network.get_site(index);
  site.is_paused = site.is_deaf = site.is_mute = false;
  if (!site.mesh) {
    network.boot(index);
  }
}

// The gates that hold a loan which a relay has re-issued.
size_t count_reissued_loans(const TestTree& tree, const std::vector<TestSite>& sites, TestNetwork& network) {
  std::vector<bool> is_reissued(sites.size());
  size_t count = 0;
  for (size_t site = 1; site < sites.size(); ++site) {
    const SiteConfig& parent = tree.get_config(sites[site].parent);
    is_reissued[site] = parent.mesh.reissues_grants || (is_lease_relay(parent) && is_reissued[parent.site]);
    count += is_reissued[site] && network.get_site(site).flow_mlps > sites[site].share_mlps ? 1 : 0;
  }
  return count;
}

// The next cause comes before, during or after the time at which the sites begin to rest.
void rest_and_wake(Random& random, TestNetwork& network, size_t site_count) {
  for (size_t site = 0; site < site_count; ++site) {
    network.get_site(site).has_wake_cause = false;
  }
  network.run_for(1000 * (900 + random.draw_index(600)));
  network.get_site(random.draw_index(site_count)).has_wake_cause = true;
}

// A deep tree has fewer faults for each site, or no loan would ever cross it.
void run_seed(uint64_t seed, bool is_deep, size_t& reissued_loan_count, bool may_rest = false,
              bool has_bottlenecks = false) {
  Random random(seed);
  const std::vector<TestSite> sites = draw_tree(random, is_deep);
  TestTree tree(sites, {}, Duration(random.draw_bool(0.8) ? 120'000 : 20'000 + random.draw_index(400'000)));
  std::vector<std::vector<BottleneckConfig>> bottlenecks(has_bottlenecks ? sites.size() : 0);
  for (size_t site = 0; site < bottlenecks.size(); ++site) {
    tree.get_config(site).bottlenecks = bottlenecks[site] = draw_bottlenecks(random, tree.get_config(site));
  }
  TestNetwork network(tree, seed,
                      {.loss = random.draw_between(0, 0.5),
                       .duplication = random.draw_between(0, 0.2),
                       .min_delay_ms = random.draw_index(3'000),
                       .straggler_probability = random.draw_between(0, 0.1)});
  const double fault_rate = random.draw_between(0, is_deep ? 0.01 : 0.15);
  const double load_rate = random.draw_between(0.01, is_deep ? 0.05 : 0.2);
  for (int round = 0; round < 360; ++round) {
    for (size_t site = 0; site < sites.size(); ++site) {
      if (round == 0 || random.draw_bool(load_rate)) {
        change_load(random, tree.get_config(site), network.get_site(site));
      }
      const TestNetwork::Site& state = network.get_site(site);
      const bool is_faulty = !state.mesh || state.is_paused || state.is_deaf || state.is_mute;
      if (random.draw_bool(is_deep && is_faulty ? 0.15 : fault_rate)) {
        toggle_fault(random, network, site);
      }
    }
    if (may_rest && round % 30 == 0) {
      rest_and_wake(random, network, sites.size());
    }
    network.run_for(500 * (1 + random.draw_index(40)));
    reissued_loan_count += count_reissued_loans(tree, sites, network);
  }
  network.get_channel() = {.min_delay_ms = 0, .max_delay_ms = 1'000};
  for (size_t site = 0; site < sites.size(); ++site) {
    heal_site(network, site);
    network.get_site(site).has_wake_cause = true;
  }
  network.run_for(120'000);
  ASSERT_EQ(network.get_violation(), "") << "seed " << seed;
  for (size_t site = 1; site < sites.size(); ++site) {
    const TestSite& parent = sites[sites[site].parent];
    if (sites[site].role == SiteRole::kHolder && sites[site].mode != SiteMode::kLocal &&
        parent.mode != SiteMode::kLocal && tree.get_config(sites[site].parent).is_owner) {
      ASSERT_TRUE(network.get_site(site).view.has_downstream_state) << "seed " << seed << ", site " << site;
    }
  }
}

uint64_t get_seed_count() {
  const char* seed_count_text = std::getenv("STORMMESH_LEASE_SEEDS");
  return seed_count_text != nullptr ? std::stoull(seed_count_text) : 400;
}

TEST(RandomFaults, P1AndP4HoldAndEverySiteRecovers) {
  size_t reissued_loan_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count(); ++seed) {
    run_seed(seed, false, reissued_loan_count);
  }
}

TEST(RandomFaults, P4HoldsAtSharedPipes) {
  size_t reissued_loan_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count() / 2; ++seed) {
    run_seed(seed, seed % 16 == 0, reissued_loan_count, /*may_rest=*/false, /*has_bottlenecks=*/true);
  }
}

TEST(RandomFaults, P1AndP4HoldAcrossRests) {
  size_t reissued_loan_count = 0;
  for (uint64_t seed = 1; seed <= get_seed_count() / 10; ++seed) {
    run_seed(seed, seed % 8 == 0, reissued_loan_count, true);
  }
}

TEST(RandomFaults, P1AndP4HoldOnLongChains) {
  size_t reissued_loan_count = 0;
  const uint64_t seed_count = get_seed_count() / 8;
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    run_seed(seed, true, reissued_loan_count);
  }
  EXPECT_GT(reissued_loan_count, 10 * seed_count);
}

}  // namespace
}  // namespace stormmesh
