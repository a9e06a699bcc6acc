// P4: keeps spec/leases.pml and the code in step. spin makes random runs of the model, and each step
// is replayed on LeaseHolder and Grantor, which must then agree with the model on every flow.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <memory>
#include <optional>
#include <sstream>

#include "core/controller/mesh/grantor.h"
#include "core/controller/mesh/lease_holder.h"
#include "mesh/test_tree.h"
#include "platform/support/temporary_directory.h"

namespace stormmesh {
namespace {

// Makes a loan last two of the model's ticks.
constexpr Duration kStroke{50'000};
constexpr Duration kTick = kMaxDownstreamStateAge;
// Makes every relay re-issue.
constexpr RadioSettings kSlowRadio{.hop_delay_s = {20, 20}};

class ModelReplay {
 public:
  explicit ModelReplay(bool has_reissues) : has_reissues_(has_reissues) {}

  // One line of the model's output: a verb and its numbers.
  void apply(const std::string& line) {
    std::istringstream stream(line);
    std::string verb;
    uint32_t site = 0;
    std::array<uint32_t, 4> values{};
    stream >> verb >> site >> values[0] >> values[1] >> values[2] >> values[3];
    ++step_counts_[verb];
    if (verb == "site") {
      test_sites_.push_back({.parent = site == 0 ? kNoSite : static_cast<SiteIndex>(values[0]),
                             .role = values[2] != 0 ? SiteRole::kRelay : SiteRole::kHolder,
                             .share_mlps = values[1]});
      return;
    }
    if (!tree_) {
      start();
    }
    if (verb == "tick") {
      now_ += kTick;
    } else if (verb == "boot") {
      boot(site, true);
    } else if (verb == "accept") {
      accept(site, values[0], values[1]);
    } else if (verb == "release") {
      sites_[site].holder->release_unused(now_, values[0], Instant::max());
    } else if (verb == "acknowledge") {
      get_branch(site).account.record_acknowledgement(now_, get_sequence(values[0]), values[1],
                                                      now_ + values[2] * kTick);
    } else if (verb == "grant") {
      grant(site, values[0], values[1], {values[2], values[3]});
    } else if (verb == "state") {
      compare(site, values);
    }
  }

  size_t count_steps(const std::string& verb) { return step_counts_[verb]; }

 private:
  struct Site {
    std::unique_ptr<ControllerStorage> storage = std::make_unique<ControllerStorage>();
    std::optional<LeaseHolder> holder;
    std::optional<Grantor> grantor;
  };

  void start() {
    tree_.emplace(test_sites_, has_reissues_ ? kSlowRadio : RadioSettings{}, kStroke);
    sites_.resize(test_sites_.size());
    for (size_t site = 0; site < sites_.size(); ++site) {
      boot(site, false);
    }
  }

  void boot(size_t site, bool has_forgotten_leases) {
    const SiteConfig& config = tree_->get_config(site);
    ASSERT_EQ(config.mesh.reissues_grants, has_reissues_ && is_lease_relay(config));
    sites_[site].holder.emplace(config.share_mlps,
                                LeasePeriods::make_for_holder(config.mesh, is_lease_relay(config)), now_,
                                has_forgotten_leases && site > 0);
    sites_[site].grantor.emplace(config, sites_[site].storage->reset(), now_, has_forgotten_leases);
  }

  // The model numbers frames from 1 in each tick.
  uint32_t get_sequence(uint32_t number) const { return now_.time_since_epoch() / kTick * 4 + number; }

  Branch& get_branch(size_t site) {
    const SiteIndex parent = test_sites_[site].parent;
    const auto neighbours = tree_->get_config(parent).neighbours;
    const auto index = std::ranges::find(neighbours, site, &NeighbourConfig::site) - neighbours.begin();
    return *sites_[parent].grantor->find_branch(index);
  }

  // The model's clocks do not drift, so the margin is cancelled.
  void accept(size_t site, uint32_t number, uint32_t flow_mlps) {
    const FrameHeader header{.sequence = static_cast<uint16_t>(get_sequence(number))};
    LeaseHolder& holder = *sites_[site].holder;
    holder.accept_grant(now_, header, flow_mlps, {now_ + get_drift_margin(holder.get_periods().loan)});
  }

  void grant(size_t site, uint32_t number, uint32_t offer_mlps, std::array<uint32_t, 2> targets_mlps) {
    Grantor& grantor = *sites_[site].grantor;
    ASSERT_TRUE(grantor.can_grant(now_));
    for (size_t index = 0; index < grantor.get_branches().size(); ++index) {
      get_branch(grantor.get_branches()[index].site).target_mlps = targets_mlps.at(index);
    }
    grantor.grant_targets(now_, get_sequence(number), offer_mlps, now_);
    if (is_lease_relay(tree_->get_config(site))) {
      sites_[site].holder->release_unused(now_, grantor.get_offer());
    }
  }

  void compare(size_t site, const std::array<uint32_t, 4>& expected) {
    const Site& actual = sites_[site];
    if (site > 0) {
      EXPECT_EQ(actual.holder->get_allowance_mlps(now_), expected[0]) << "allowance";
      EXPECT_EQ(actual.holder->get_allocation().get_flow_at(now_), expected[1]) << "holding";
      EXPECT_EQ(get_branch(site).account.get_count().get_flow_at(now_), expected[2]) << "count";
    }
    if (!actual.grantor->get_branches().empty()) {
      EXPECT_EQ(actual.grantor->get_offer().get_flow_at(now_), expected[3]) << "offer";
    }
  }

  bool has_reissues_;
  std::vector<TestSite> test_sites_;
  std::optional<TestTree> tree_;
  std::vector<Site> sites_;
  Instant now_;
  std::map<std::string, size_t> step_counts_;
};

class ModelP4 : public testing::TestWithParam<const char*> {};

TEST_P(ModelP4, CodeFollowsEveryStepOfARandomRun) {
  if (std::system("command -v spin > /dev/null") != 0) {
    GTEST_SKIP() << "spin is not installed";
  }
  const TemporaryDirectory directory;
  const std::string command =
      fmt::format("cd '{}' && spin -DREPLAY -DTOPOLOGY={} -DFRAMES=3 -n1 -T -u3000000 '{}/spec/leases.pml'",
                  directory.get_path().string(), GetParam(), STORMMESH_SOURCE_DIRECTORY);
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "r"), pclose);
  const bool has_reissues = std::string_view(GetParam()).ends_with("-DREISSUE");
  ModelReplay replay(has_reissues);
  std::array<char, 256> line{};
  for (size_t number = 1; std::fgets(line.data(), line.size(), output.get()) != nullptr; ++number) {
    replay.apply(line.data());
    ASSERT_FALSE(HasFailure()) << "at line " << number << " of the run: " << line.data();
  }
  for (const char* verb : {"tick", "accept", "release", "acknowledge", "grant"}) {
    EXPECT_GT(replay.count_steps(verb), 300) << verb;
  }
  EXPECT_GT(replay.count_steps("boot"), 5);
  EXPECT_GE(replay.count_steps("reissue"), has_reissues ? 100 : 0);
}

INSTANTIATE_TEST_SUITE_P(Topologies, ModelP4,
                         testing::Values("SIBLINGS", "RELAY", "COUSINS", "CASCADE", "CHAIN", "LONG_CHAIN",
                                         "ISLAND", "RELAY -DREISSUE", "COUSINS -DREISSUE",
                                         "LONG_CHAIN -DREISSUE"));

}  // namespace
}  // namespace stormmesh
