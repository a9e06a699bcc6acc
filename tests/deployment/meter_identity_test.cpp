// P3: which meter `apply` takes each point for.
#include "operations/deployment/meter_identity.h"

#include <gmock/gmock.h>

#include <set>

namespace stormmesh {
namespace {

using testing::ElementsAre;

using Points = std::map<std::string, RegisterPoint>;

class MeterIdentity : public testing::Test {
 protected:
  // The model has the nodes of the points. Returns the meter and any revision of each point, by site and
  // node.
  std::vector<std::string> apply_points(const std::array<Points, 2>& points) {
    std::vector<ControllerConfig> targets = installed;
    for (size_t site = 0; site < points.size(); ++site) {
      targets[site].site.site = site;
      targets[site].modbus = {.unit = unit, .level = RegisterPoint{}, .totalisers = points[site]};
    }
    const auto is_in_model = [&](const std::string& node) {
      return points[0].contains(node) || points[1].contains(node) || unmetered_nodes.contains(node);
    };
    assign_meters(installed, is_in_model, ++version, targets, former_bindings);
    installed = targets;
    std::vector<std::string> meters;
    for (const ControllerConfig& config : installed) {
      const RegisterMap map = config.make_register_map();
      for (const auto& [node, point] : config.modbus.totalisers) {
        const size_t index = find_totaliser_index(config.totaliser_names, node).value_or(0);
        EXPECT_EQ(map.totalisers[index].value_or(RegisterPoint{}).address, point.address);
        const TotaliserMeter meter = config.get_meter(index);
        meters.push_back(meter.name + (meter.revision == 0 ? "" : " v" + std::to_string(meter.revision)));
      }
      EXPECT_EQ(std::ranges::count_if(map.totalisers, [](const auto& point) { return point.has_value(); }),
                config.modbus.totalisers.size());
    }
    return meters;
  }

  const RegisterPoint first{.address = 20, .offset = 0};
  const RegisterPoint second{.address = 22, .offset = 0};
  std::vector<ControllerConfig> installed{2};
  std::vector<MeterBinding> former_bindings;
  uint32_t version = 0;
  uint8_t unit = 1;
  std::set<std::string> unmetered_nodes;
};

TEST_F(MeterIdentity, NamesThatAreSwappedAtOneSiteGetNewTotalisers) {
  apply_points({Points{{"A", first}, {"B", second}}});
  EXPECT_THAT(apply_points({Points{{"A", second}, {"B", first}}}), ElementsAre("B", "A"));
  EXPECT_THAT(apply_points({Points{{"A", second}, {"B", first}}}), ElementsAre("B", "A"));
  EXPECT_THAT(installed[0].totaliser_names, ElementsAre("A", "B", "A", "B"));
  EXPECT_THAT(former_bindings, testing::IsEmpty());
}

TEST_F(MeterIdentity, EachMoveGetsATotaliserOfAHigherGeneration) {
  apply_points({Points{{"A", first}}});
  apply_points({Points{}, Points{{"A", second}}});
  apply_points({Points{{"A", first}}});
  apply_points({Points{{"A", first}}});
  ASSERT_THAT(installed[0].totaliser_names, ElementsAre("A", "A"));
  EXPECT_EQ(installed[0].get_meter(0).generation, std::nullopt);
  EXPECT_EQ(installed[1].get_meter(0).generation, 2);
  EXPECT_EQ(installed[0].get_meter(1).generation, 3);
}

TEST_F(MeterIdentity, MetersThatSwapTheirRegistersKeepTheirNodes) {
  apply_points({Points{{"A", {.address = 20, .offset = -5}}, {"B", second}}});
  EXPECT_THAT(apply_points({Points{{"A", {.address = 22, .offset = -5}}, {"B", first}}}),
              ElementsAre("A v2", "B v2"));
}

TEST_F(MeterIdentity, ARenameWithAMoveKeepsTheMeterEvenIfNoSiteReadsItForAWhile) {
  apply_points({Points{{"A", first}}});
  EXPECT_THAT(apply_points({Points{}, Points{{"B", second}}}), ElementsAre("A"));
  apply_points({});
  apply_points({});
  EXPECT_THAT(apply_points({Points{{"C", second}}}), ElementsAre("A"));
}

TEST_F(MeterIdentity, OnlyAChangeOfTheDecodingIsANewRevision) {
  RegisterPoint point = first;
  apply_points({Points{{"A", point}}});
  point.refresh_s = 30;
  EXPECT_THAT(apply_points({Points{{"A", point}}}), ElementsAre("A"));
  point.scale = 10;
  EXPECT_THAT(apply_points({Points{{"A", point}}}), ElementsAre("A v3"));
  EXPECT_THAT(apply_points({Points{{"A", point}}}), ElementsAre("A v3"));
  point.offset = 500;
  EXPECT_THAT(apply_points({Points{}, Points{{"A", point}}}), ElementsAre("A v5"));
}

TEST_F(MeterIdentity, ANewMeterContinuesNoOther) {
  apply_points({Points{{"A", first}}, Points{{"D", first}}});
  unmetered_nodes = {"D"};
  EXPECT_THAT(apply_points({Points{{"A", second}, {"B", first}}, Points{{"E", second}}}),
              ElementsAre("A (2) v2", "A", "E v2"));
}

TEST_F(MeterIdentity, AnotherPlcAtTheSameSiteIsANewRevision) {
  apply_points({Points{{"A", first}}});
  unit = 2;
  EXPECT_THAT(apply_points({Points{{"A", first}}}), ElementsAre("A v2"));
  EXPECT_THAT(apply_points({Points{{"A", first}}}), ElementsAre("A v2"));
}

TEST_F(MeterIdentity, ANewMeterHasARevisionOnlyIfItCanBeAMovedOne) {
  apply_points({Points{{"A", first}}});
  EXPECT_THAT(apply_points({Points{{"A", first}, {"B", second}}}), ElementsAre("A", "B"));
  EXPECT_THAT(apply_points({Points{{"B", second}}, Points{{"C", first}, {"D", second}}}),
              ElementsAre("B", "A", "D v3"));
}

}  // namespace
}  // namespace stormmesh
