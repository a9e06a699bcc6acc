#include "model/commissioning/radio_graph.h"

#include <gmock/gmock.h>

#include "city/input_error_matcher.h"

namespace stormmesh::test {
namespace {

// Site 0 is a gateway, and is the only radio neighbour of each other site.
class RadioGraphTest : public testing::Test {
 protected:
  void add_site(SiteIndex neighbour) {
    const auto site = static_cast<SiteIndex>(city_.sites.size());
    city_.sites.push_back({.name = fmt::format("S{}", site)});
    commissioning_.sites.push_back({.site = site});
    commissioning_.topology.emplace_back();
    city_.sites[site].is_gateway = neighbour == kNoSite;
    if (neighbour != kNoSite) {
      add_link(site, neighbour);
    }
  }

  void add_link(SiteIndex first, SiteIndex second) {
    city_.sites[first].neighbours.push_back(second);
    city_.sites[second].neighbours.push_back(first);
  }

  void add_star(size_t sender_count) {
    add_site(kNoSite);
    while (city_.sites.size() <= sender_count) {
      add_site(0);
    }
  }

  City city_;
  Commissioning commissioning_;
};

TEST_F(RadioGraphTest, RefusesASenderThatItsOnlyRelayCannotWatch) {
  add_star(kMaxUploadSenders + 1);
  EXPECT_THAT([&] { connect_neighbours(city_, commissioning_); }, throws_input_error("'S65'", "'S0'"));
}

TEST_F(RadioGraphTest, RoutesThatSenderThroughAnotherRelayIfItHasOne) {
  add_star(kMaxUploadSenders + 1);
  add_link(65, 1);
  connect_neighbours(city_, commissioning_);
  EXPECT_EQ(commissioning_.sites[64].gateway_hop_count, 1);
  EXPECT_EQ(commissioning_.sites[65].gateway_hop_count, 2);
  EXPECT_THAT(commissioning_.sites[65].neighbours,
              testing::ElementsAre(testing::Field(&NeighbourConfig::site, 1)));
}

}  // namespace
}  // namespace stormmesh::test
