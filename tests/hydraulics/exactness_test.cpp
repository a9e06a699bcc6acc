// P3, and bit-identical results on any instruction set, on any thread count and across a checkpoint.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <random>
#include <string>
#include <utility>

#include "hydraulics/test_sewer.h"
#include "model/city/generator.h"
#include "model/plant/native/decomposed_solver.h"
#include "platform/support/worker_pool.h"

namespace stormmesh::test {
namespace {

// A network that no engineer would draw: loops, adverse slopes, conduits from 10 cm to 1 km, every kind of
// link.
City make_hostile_city(uint32_t seed) {
  constexpr int kNodeCount = 60;
  constexpr std::array kSections{"CIRCULAR {0} 0 0 0",    "CIRCULAR {0} 0 0 0 1 1", "EGG {0} 0 0 0",
                                 "RECT_CLOSED {0} 1 0 0", "TRAPEZOIDAL {0} 1 2 2",  "FORCE_MAIN {0} 110 0 0"};
  constexpr std::array kStructures{
      "[ORIFICES]\n{0} {1} {2} SIDE 0.1 0.65\n[XSECTIONS]\n{0} CIRCULAR 1.5 0 0 0\n",
      "[WEIRS]\n{0} {1} {2} TRANSVERSE 0.5 1.84 YES\n[XSECTIONS]\n{0} RECT_OPEN 1 8 0 0\n",
      "[PUMPS]\n{0} {1} {2} BIG ON 1 0.2\n", "[OUTLETS]\n{0} {1} {2} 0 FUNCTIONAL/HEAD 2 0.5\n"};
  std::mt19937 random(seed);
  const auto draw = [&](double low, double high) { return low * std::pow(high / low, random() / 0x1p32); };
  std::string text =
      "MIN_SURFAREA 0.01\nALLOW_PONDING YES\n[OUTFALLS]\nN0 0 TIDAL TIDE\n"
      "[CURVES]\nTIDE TIDAL 0 0 1 3 2 0\nBIG PUMP3 0 3 8 0\n[TIMESERIES]\nQ 0 0\nQ 0:20 1\nQ 0:40 0\n";
  for (int node = 1; node < kNodeCount; ++node) {
    text += fmt::format("[JUNCTIONS]\nN{0} {1} {2} 0 0 {3}\n[INFLOWS]\nN{0} FLOW Q FLOW 1 {4}\n", node,
                        draw(0.1, 6), draw(1, 5), node % 7 == 0 ? 50 : 0, draw(0.001, 1));
  }
  for (int link = 1; link < kNodeCount * 3 / 2; ++link) {
    const int from = link < kNodeCount ? link : 2 + random() % (kNodeCount - 2);
    const std::string from_node = fmt::format("N{}", from);
    const std::string to_node = fmt::format("N{}", from == 1 ? 0 : 1 + random() % (from - 1));
    const std::string name = fmt::format("L{}", link);
    if (random() % 4 == 0) {
      text += fmt::format(fmt::runtime(kStructures[random() % kStructures.size()]), name, from_node, to_node);
      continue;
    }
    text += fmt::format("[CONDUITS]\n{} {} {} {} 0.013 0 {}\n", name, from_node, to_node, draw(0.1, 1000),
                        link % 3 * 0.4);
    const char* section = kSections[random() % kSections.size()];
    text += fmt::format("[XSECTIONS]\n{} {}\n", name, fmt::format(fmt::runtime(section), draw(0.1, 3)));
  }
  return make_city(text);
}

City make_generated_city() { return parse_city(generate_city({.site_count = 200, .seed = 3}).texts); }

// Advances from `first_period` to `end_period`, with commands that depend only on the period.
void run_driven(const City& city, Hydraulics& hydraulics, int first_period, int end_period,
                WorkerPool* pool = nullptr) {
  for (int period = first_period; period < end_period; ++period) {
    std::minstd_rand random(period + 1);
    random.discard(3);
    const uint32_t link = random() % city.model.links.size();
    if (city.model.links[link].kind != LinkKind::kConduit && period % 5 == 0) {
      hydraulics.release_link(link);
    } else if (city.model.links[link].kind != LinkKind::kConduit) {
      hydraulics.drive_link(link, random() % 3 * 0.5F, period % 2 == 0 ? 0.01F : 1);
    }
    hydraulics.advance(Hydraulics::kStepMs, pool);
  }
}

struct Results {
  std::vector<float> depths_m;
  std::vector<int64_t> link_volumes_ml;
  std::vector<int64_t> outflows_ml;
  WaterLedger ledger;

  explicit Results(const Hydraulics& hydraulics) : ledger(hydraulics.compute_ledger()) {
    std::ranges::copy(hydraulics.get_node_depths_m().values_m, std::back_inserter(depths_m));
    for (uint32_t link = 0; link < hydraulics.get_link_settings().size(); ++link) {
      link_volumes_ml.push_back(hydraulics.get_link_volume_ml(link));
    }
    std::ranges::copy(hydraulics.get_node_outflows_ml(), std::back_inserter(outflows_ml));
  }
  bool operator==(const Results&) const = default;
};

constexpr int kPeriodCount = 2000;

Results run_city(const City& city, const NativeOptions& options, WorkerPool* pool = nullptr) {
  const auto hydraulics = make_native_hydraulics(city, options);
  hydraulics->warm_up(pool);
  run_driven(city, *hydraulics, 0, kPeriodCount, pool);
  return Results(*hydraulics);
}

TEST(ExactnessTest, P3HoldsAtEveryStepOfHostileNetworks) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    TestSewer sewer(make_hostile_city(seed), {.step_ms = 2500});
    Hydraulics& hydraulics = sewer.get_hydraulics();
    for (int period = 0; period < 1500; ++period) {
      run_driven(sewer.get_city(), hydraulics, period, period + 1);
      ASSERT_EQ(hydraulics.compute_ledger().get_imbalance_ml(), 0)
          << "seed " << seed << ", period " << period;
      ASSERT_TRUE(std::ranges::all_of(hydraulics.get_node_depths_m().values_m,
                                      [](float depth_m) { return depth_m >= 0 && depth_m < 200; }))
          << "seed " << seed << ", period " << period;
    }
    EXPECT_GT(hydraulics.compute_ledger().flood_ml, 0) << "seed " << seed;
  }
}

TEST(ExactnessTest, P3HoldsThroughAShortLastAdvance) {
  TestSewer sewer(Channel{}.write_sections() + "[DWF]\nJ0 FLOW 0.1\n");
  sewer.run_until(603.21);
  EXPECT_NEAR(sewer.get_inflow_m3(), 60.321, 1e-3);
}

TEST(ExactnessTest, EveryInstructionSetGivesTheSameBits) {
  using native::InstructionSet;
  if (native::detect_instruction_set() == InstructionSet::kSse2) {
    GTEST_SKIP() << "this processor has only one instruction set";
  }
  for (const City& city : {make_generated_city(), make_hostile_city(1)}) {
    const Results expected = run_city(city, {.instruction_set = InstructionSet::kSse2});
    EXPECT_TRUE(run_city(city, {.instruction_set = InstructionSet::kAvx2}) == expected);
    EXPECT_TRUE(run_city(city, {}) == expected);
  }
}

TEST(ExactnessTest, EveryThreadCountGivesTheSameBits) {
  for (const City& city : {make_generated_city(), make_hostile_city(2)}) {
    const Results expected = run_city(city, {});
    for (const size_t thread_count : {2, 7}) {
      WorkerPool pool(thread_count);
      EXPECT_TRUE(run_city(city, {.min_links_per_thread = 1}, &pool) == expected) << thread_count;
    }
  }
}

TEST(ExactnessTest, ContinuesFromACheckpointBitForBit) {
  for (const City& city : {make_generated_city(), make_hostile_city(3)}) {
    const Results expected = run_city(city, {});
    auto hydraulics = make_native_hydraulics(city);
    hydraulics->warm_up(nullptr);
    for (int period = 0; period < kPeriodCount; period += 125) {
      const Results saved(*hydraulics);
      const std::vector<std::byte> state = hydraulics->save_state();
      hydraulics = make_native_hydraulics(city);
      hydraulics->restore_state(state);
      ASSERT_TRUE(Results(*hydraulics) == saved) << period;
      run_driven(city, *hydraulics, period, period + 125);
    }
    EXPECT_TRUE(Results(*hydraulics) == expected);
  }
}

TEST(ExactnessTest, RefusesAStateThatIsTruncatedTooLongOrOfAnotherCity) {
  TestSewer sewer(make_hostile_city(4));
  std::vector<std::byte> state = sewer.get_hydraulics().save_state();
  const City other_city = make_generated_city();
  EXPECT_THROW(make_native_hydraulics(other_city)->restore_state(state), std::runtime_error);
  state.emplace_back();
  EXPECT_THROW(make_native_hydraulics(sewer.get_city())->restore_state(state), std::runtime_error);
  state.resize(state.size() / 2);
  EXPECT_THROW(make_native_hydraulics(sewer.get_city())->restore_state(state), std::runtime_error);
}

TEST(ExactnessTest, PortableMathMatchesTheLibrary) {
  for (int step = -100; step <= 100; ++step) {
    const float value = std::pow(1.1F, static_cast<float>(step));
    EXPECT_NEAR(native::compute_logarithm(value), std::log(value), 2e-6);
    EXPECT_NEAR(native::compute_power(value, 1.67F) / std::pow(value, 1.67F), 1, 5e-6);
    EXPECT_NEAR(native::compute_exponential(step / 10.0F) / std::exp(step / 10.0F), 1, 2e-6);
  }
  EXPECT_EQ(native::compute_power(0, 0.5F), 0);
}

City remove_undecomposable_features(City city) {
  city.scenario.warmup_h = 0;
  city.model.evaporation = {};
  for (const DryWeatherInflow& inflow : std::exchange(city.model.dry_weather_inflows, {})) {
    city.model.external_inflows.push_back({.node = inflow.node, .baseline_m3s = inflow.average_m3s});
  }
  for (Node& node : city.model.nodes) {
    node.outfall = {};
  }
  return city;
}

City make_flooding_city(const std::string& family) {
  City city = remove_undecomposable_features(
      parse_city(generate_city({.site_count = 300, .seed = 3, .storm_count = 1, .family = family}).texts));
  for (RainGauge& gauge : city.model.gauges) {
    gauge.intensities = {{600, 120 / 3.6e6}, {2400, 0}};
  }
  return city;
}

constexpr int64_t kDecomposedEndMs = 3'600'000;

// Opens each structure by the depth at its inlet, and releases it in the last third of the run.
void drive_by_depth(int64_t time_ms, uint32_t link, float depth_m, Hydraulics& hydraulics) {
  if (3 * time_ms < 2 * kDecomposedEndMs) {
    hydraulics.drive_link(link, std::clamp(4 * depth_m - 2, 0.0F, 1.0F), 0.02F);
  } else {
    hydraulics.release_link(link);
  }
}

struct NetworkResults {
  std::vector<float> depths_m;
  std::vector<int64_t> outflows_ml;
  std::vector<double> flows_m3s;
  std::vector<double> link_volumes_m3;
  WaterLedger ledger;

  bool operator==(const NetworkResults&) const = default;
};

NetworkResults run_whole_network(const City& city, NativeOptions options = {}) {
  options.min_dry_step_link_count = SIZE_MAX;
  const auto hydraulics = make_native_hydraulics(city, options);
  hydraulics->warm_up(nullptr);
  const std::vector<Link>& links = city.model.links;
  NetworkResults results{.flows_m3s = std::vector<double>(links.size()),
                         .link_volumes_m3 = std::vector<double>(links.size())};
  for (int64_t time_ms = 0; time_ms < kDecomposedEndMs; time_ms += Hydraulics::kStepMs) {
    for (uint32_t link = 0; link < links.size(); ++link) {
      if (links[link].kind != LinkKind::kConduit) {
        drive_by_depth(time_ms, link, hydraulics->get_node_depths_m()[links[link].from_node], *hydraulics);
      }
    }
    hydraulics->advance(Hydraulics::kStepMs, nullptr);
    for (uint32_t link = 0; link < links.size(); ++link) {
      results.flows_m3s[link] = hydraulics->get_link_flow_m3s(link);
      results.link_volumes_m3[link] += results.flows_m3s[link] * Hydraulics::kStepMs / 1000;
    }
  }
  for (uint32_t node = 0; node < city.model.nodes.size(); ++node) {
    results.depths_m.push_back(hydraulics->get_node_depths_m()[node]);
    results.outflows_ml.push_back(hydraulics->get_node_outflows_ml()[node]);
  }
  results.ledger = hydraulics->compute_ledger();
  return results;
}

NetworkResults run_subdomains(const City& city, native::DecomposedSolver& solver) {
  const auto make_task = [&](const native::Subdomain& subdomain, native::Solver& part) {
    std::vector<std::pair<uint32_t, uint32_t>> drives;
    for (uint32_t link = 0; link < city.model.links.size(); ++link) {
      if (city.model.links[link].kind != LinkKind::kConduit && subdomain.find_link(link) != kNoIndex) {
        drives.emplace_back(subdomain.find_link(link), subdomain.find_node(city.model.links[link].from_node));
      }
    }
    return [drives, &part](int64_t time_ms) {
      for (const auto& [link, node] : drives) {
        drive_by_depth(time_ms, link, part.get_node_depths_m()[node], part);
      }
    };
  };
  std::vector<double> link_volumes_m3(city.model.links.size());
  solver.advance(kDecomposedEndMs, make_task, link_volumes_m3);
  return {solver.collect_node_depths_m(), solver.collect_node_outflows_ml(), solver.collect_link_flows_m3s(),
          link_volumes_m3, solver.compute_ledger()};
}

TEST(ExactnessTest, SubdomainsGiveTheBitsOfTheWholeNetwork) {
  for (const std::string family : {"standard", "steep+series-pumps", "old-town", "lowland-town"}) {
    const City city = make_flooding_city(family);
    const NetworkResults expected = run_whole_network(city);
    EXPECT_GT(expected.ledger.flood_ml, 0) << family;
    for (const size_t thread_count : {1, 2, 7}) {
      native::DecomposedSolver solver(city, {}, {.thread_count = thread_count, .min_node_count = 10});
      EXPECT_EQ(solver.get_subdomain_count(), thread_count) << family;
      EXPECT_TRUE(run_subdomains(city, solver) == expected) << family << ", " << thread_count << " threads";
    }
  }
}

TEST(ExactnessTest, ManySeparateNetworksShareSubdomains) {
  std::string text;
  for (int index = 0; index < 40; ++index) {
    text += fmt::format(
        "[JUNCTIONS]\nJ{0} 1 2\n[OUTFALLS]\nO{0} 0 FREE\n[CONDUITS]\nC{0} J{0} O{0} 100 0.013 0 0\n"
        "[XSECTIONS]\nC{0} CIRCULAR 0.3 0 0 0\n[DWF]\nJ{0} FLOW 0.{0}\n",
        index);
  }
  const City city = remove_undecomposable_features(make_city(text));
  native::DecomposedSolver solver(city, {}, {.thread_count = 3, .min_node_count = 10});
  EXPECT_EQ(solver.get_subdomain_count(), 3);
  EXPECT_TRUE(run_subdomains(city, solver) == run_whole_network(city));
}

TEST(ExactnessTest, AUsedSolverContinuesFromARestoredStateAsANewOneDoes) {
  const City city = make_flooding_city("standard");
  for (const size_t thread_count : {1, 3}) {
    native::DecomposedSolver solver(city, {}, {.thread_count = thread_count, .min_node_count = 10});
    const native::DecomposedSolver::State initial_state = solver.save_state();
    const NetworkResults expected = run_subdomains(city, solver);
    solver.restore_state(initial_state);
    EXPECT_TRUE(run_subdomains(city, solver) == expected) << thread_count << " threads";
  }
}

TEST(ExactnessTest, AnErrorThatCrossesAHaloRepeatsTheRunWithShorterWindows) {
  const City city = make_flooding_city("standard");
  native::DecomposedSolver solver(city, {},
                                  {.thread_count = 4, .min_node_count = 10, .window_step_count = 24});
  EXPECT_TRUE(run_subdomains(city, solver) == run_whole_network(city));
}

TEST(ExactnessTest, OverdraftsThatCrossAHaloInOneStepFallBackToTheWholeNetwork) {
  int fallback_count = 0;
  for (uint32_t seed = 0; seed < 8; ++seed) {
    const City city = remove_undecomposable_features(make_hostile_city(seed));
    const NetworkResults results = native::run_with_serial_fallback(6, [&](size_t thread_count) {
      fallback_count += thread_count == 1 ? 1 : 0;
      native::DecomposedSolver solver(
          city, {.step_ms = 2500},
          {.thread_count = thread_count, .min_node_count = 10, .window_step_count = 1, .halo_depth = 1});
      return run_subdomains(city, solver);
    });
    EXPECT_TRUE(results == run_whole_network(city, {.step_ms = 2500})) << "seed " << seed;
  }
  EXPECT_GT(fallback_count, 0);
}

// Each pair of rules shuts a conduit or a structure for a minute, by the depth at another node.
City add_remote_rules(City city) {
  Model& model = city.model;
  for (uint32_t link = 7; link < model.links.size(); link += 61) {
    const RuleCondition is_deep{.left = {RuleAttribute::kNodeDepth, model.links[link - 5].to_node},
                                .relation = RuleRelation::kGreater,
                                .value = 0.2};
    const auto has_lasted = [&](RuleAttribute attribute) {
      return RuleCondition{.left = {attribute, link}, .relation = RuleRelation::kGreater, .value = 60};
    };
    model.rules.push_back({.conditions = {is_deep, has_lasted(RuleAttribute::kLinkTimeOpen)},
                           .then_actions = {{.link = link, .setting = 0}}});
    model.rules.push_back({.conditions = {has_lasted(RuleAttribute::kLinkTimeClosed)},
                           .then_actions = {{.link = link, .setting = 1}}});
  }
  return city;
}

TEST(ExactnessTest, SubdomainsGiveTheSameBitsUnderControlRules) {
  const City unruled_city = make_flooding_city("standard");
  const City city = add_remote_rules(unruled_city);
  const NetworkResults expected = run_whole_network(city);
  EXPECT_FALSE(expected == run_whole_network(unruled_city));
  for (const size_t thread_count : {3, 7}) {
    native::DecomposedSolver solver(city, {}, {.thread_count = thread_count, .min_node_count = 10});
    EXPECT_EQ(solver.get_subdomain_count(), thread_count);
    EXPECT_TRUE(run_subdomains(city, solver) == expected) << thread_count << " threads";
  }
}

TEST(ExactnessTest, ANetworkWithAPidRuleStaysWhole) {
  City city = add_remote_rules(make_flooding_city("standard"));
  city.model.rules.front().then_actions.front().kind = RuleActionKind::kPid;
  const native::DecomposedSolver solver(city, {}, {.thread_count = 4, .min_node_count = 10});
  EXPECT_EQ(solver.get_subdomain_count(), 1);
}

}  // namespace
}  // namespace stormmesh::test
