// A lockout at a dead site is unconfirmed until that site reports again.
#include "orders/order_fixture.h"

namespace stormmesh::test {
namespace {

class ReturningRelay : public OrderFixture {
 protected:
  static constexpr SiteIndex kRelay = kTarget - 1;

  Reachability read_reachability(SiteIndex site) const {
    return open_reader().read_statuses().at(site).reachability;
  }
  bool is_lockout_confirmed() const {
    return read_active_orders().at(0).obstacle != OrderObstacle::kUnreachable;
  }
};

TEST_F(ReturningRelay, ALockoutAtADeadSiteStaysUnconfirmedUntilThatSiteReports) {
  network.loss = 0;
  lock_out("crew");
  network.run_for(600);
  ASSERT_TRUE(is_lockout_confirmed());
  network.sites[kRelay].is_cut_off = target.is_cut_off = true;
  ASSERT_TRUE(run_until([&] { return read_reachability(kTarget) == Reachability::kCutOff; }));
  network.run_for(600);
  ASSERT_FALSE(is_lockout_confirmed());

  network.sites[kRelay].is_cut_off = false;
  network.sites[kRelay].boot();
  int confirmed_s = 0;
  for (int elapsed_s = 0; elapsed_s < 1200; elapsed_s += 5) {
    network.run_for(5);
    confirmed_s += is_lockout_confirmed() ? 5 : 0;
  }
  ASSERT_EQ(read_reachability(kRelay), Reachability::kReachable);
  ASSERT_FALSE(is_lockout_confirmed());
  EXPECT_EQ(confirmed_s, 0);

  target.is_cut_off = false;
  EXPECT_TRUE(run_until([&] { return is_lockout_confirmed(); }));
}

}  // namespace
}  // namespace stormmesh::test
