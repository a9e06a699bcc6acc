// How the orders to different sites share the radio.
#include <set>

#include "core/controller/uplink/downlink_relay.h"
#include "orders/order_fixture.h"
#include "services/historian/orders/order_dispatcher.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;
using testing::Each;
using testing::SizeIs;

// Three gateways, each with a chain of two relays to 15 sites.
class ParallelOrders : public OrderFixture {
 protected:
  static constexpr SiteIndex kTreeSize = 18;

  static NetworkPlan make_plan() {
    NetworkPlan plan{3 * kTreeSize, {}, {0, kTreeSize, 2 * kTreeSize}};
    for (SiteIndex site = 0; site < plan.site_count; ++site) {
      if (const int index = site % kTreeSize; index > 0) {
        plan.links.emplace_back(site - index + std::min(index - 1, 2), site);
      }
    }
    return plan;
  }

  ParallelOrders() : OrderFixture(make_plan()) {}

  int count_latches() const {
    return std::ranges::count_if(network.sites,
                                 [](const TestSite& site) { return site.actuator.is_locked_out; });
  }
};

TEST_F(ParallelOrders, FiftyFourLockoutsAreLatchedWithin90Seconds) {
  for (const TestSite& site : network.sites) {
    try_request({.site = site.config.site, .action = kLockout, .author = "crew"});
  }
  network.run_for(90);
  EXPECT_EQ(count_latches(), std::ssize(network.sites));
}

// An operator's program times out after 15 s without a copy, unless its order is queued for one.
TEST_F(ParallelOrders, NoLockoutOfABurstWaitsForItsCopyWithoutBeingQueued) {
  network.loss = 0;
  const Catalogue catalogue = network.make_catalogue();
  std::map<size_t, int64_t> queued_ms;  // By site, until its lockout is replicated.
  for (size_t site = 0; site < catalogue.size(); ++site) {
    queued_ms[site] = network.now_ms;
  }
  const int64_t start_ms = network.now_ms;
  ASSERT_TRUE(run_until([&] {
    network.historian->commit(network.now_ms);  // A server does so every second while it has orders.
    std::erase_if(queued_ms, [&](const auto& item) {
      const size_t site = item.first;
      const OrderAnswer answer = network.historian->answer_submission(
          network.now_ms,
          {.nonce = site + 1, .action = kLockout, .asset = catalogue[site].actuators[0], .author = "crew"});
      queued_ms[site] = answer.is_copy_queued.value() ? network.now_ms : item.second;
      EXPECT_LE(network.now_ms - item.second, 15'000) << site;
      return answer.is_replicated;
    });
    return queued_ms.empty();
  }));
  EXPECT_GT(network.now_ms - start_ms, 30'000);
}

TEST_F(ParallelOrders, AGatewayLogsTwoBatchesOfCopiesThatArriveInOneOfItsCycles) {
  network.loss = 0;
  for (SiteIndex site = 0; site <= kMaxOrderCopyCount; ++site) {
    try_request({.site = site, .action = kLockout, .author = "crew"});
  }
  network.historian_offset_ms += 5000;
  network.historian->handle_tick(network.get_historian_ms());
  network.run_for(75);  // Less than the historian's retry.
  EXPECT_THAT(read_orders(), Each(testing::Field(&StoredOrder::has_copy, true)));
}

TEST_F(ParallelOrders, OnlyTheSitesOnItsRouteBroadcastAnOrder) {
  std::set<SiteIndex> senders;
  network.alter_packet = [&](SiteIndex sender, std::vector<uint8_t>& bytes) {
    if (const std::optional<Downlink> downlink = decode_downlink(bytes);
        downlink && sender != kNoSite && std::holds_alternative<SignedOrder>(downlink->body)) {
      senders.insert(sender);
    }
  };
  lock_out("crew");
  network.run_for(60);
  EXPECT_EQ(count_latches(), 1);
  EXPECT_THAT(senders, ElementsAre(0, 1, 2));
}

class Dispatch : public testing::Test {
 protected:
  void add_orders(int count, OrderAction action) {
    for (int index = 0; index < count; ++index) {
      orders.push_back({{.id = 1, .site = static_cast<SiteIndex>(orders.size()), .action = action}});
    }
  }
  std::vector<OrderAttempt> take_attempts(int64_t now_ms) {
    return dispatcher.take_due_attempts(now_ms, orders, [](SiteIndex /*site*/) { return Route{0, 1}; });
  }

  OrderDispatcher dispatcher;
  std::vector<OutgoingOrder> orders;
};

TEST_F(Dispatch, ALockoutPrecedesEarlierOverrides) {
  add_orders(10, kOverride);
  take_attempts(0);
  add_orders(1, kLockout);
  EXPECT_EQ(take_attempts(5000).at(0).outgoing.order.action, kLockout);
}

TEST_F(Dispatch, ATickThatIsLessLateThanTheLastStillSends) {
  add_orders(10, kLockout);
  EXPECT_THAT(take_attempts(40), SizeIs(3));
  EXPECT_THAT(take_attempts(4999), IsEmpty());
  EXPECT_THAT(take_attempts(5010), SizeIs(3));
}

TEST_F(Dispatch, EveryUnansweredOrderFloodsTheCityAndAtMostOneACycle) {
  add_orders(50, kLockout);
  add_orders(10, kOverride);
  std::set<SiteIndex> flooded_sites;
  for (int64_t now_ms = 0; now_ms < 600'000; now_ms += 5000) {
    std::vector<OrderAttempt> floods = take_attempts(now_ms);
    std::erase_if(floods, [](const OrderAttempt& attempt) { return attempt.route.gateway != kNoSite; });
    ASSERT_LE(floods.size(), 1);
    for (const OrderAttempt& flood : floods) {
      flooded_sites.insert(flood.outgoing.order.site);
    }
  }
  EXPECT_THAT(flooded_sites, SizeIs(orders.size()));
}

TEST(DownlinkRelay, AFullQueueStillBroadcastsEveryOrder) {
  DownlinkRelay relay;
  std::vector<int> broadcast_counts(100);
  for (uint32_t tick = 0; tick < 1500; ++tick) {
    const Instant now = Instant{} + Duration(100 * tick);
    if (tick % 10 == 0 && tick / 10 < broadcast_counts.size()) {
      relay.accept(now, {1 + tick / 10, kNoRoute, true, SignedOrder{}, 0, get_relay_bit(7)}, now, 7);
    }
    if (std::array<uint8_t, kMaxDownlinkSize> frame{}; now >= relay.get_transmit_time()) {
      const Downlink downlink =
          decode_downlink(std::span(frame).first(relay.build_frame(now, frame))).value();
      EXPECT_EQ(downlink.order_relay_bits, get_relay_bit(7));
      ++broadcast_counts.at(downlink.serial - 1);
    }
  }
  EXPECT_THAT(broadcast_counts, Each(testing::Ge(4)));
}

}  // namespace
}  // namespace stormmesh::test
