// A historian that refills from logs with holes, as replicas leave them after an eviction.
#include "orders/order_fixture.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using LogHoles = OrderFixture;

TEST_F(LogHoles, ALockoutWhoseReleaseLiesInAHoleIsNotSentAgain) {
  start_storm(network);
  lock_out("crew");
  network.run_for(900);
  const int64_t hole_ms = network.now_ms;
  submit_order(OrderAction::kRelease);
  network.run_for(1800);
  const std::vector logs{network.read_records(0), network.read_records(kTarget)};
  for (TestSite& site : network.sites) {
    site.disk = {};
    site.boot();
  }
  replace_historian_disk();
  TestGateway gateway;
  for (const std::vector<StoredRecord>& log : logs) {
    for (const StoredRecord& stored : log) {
      if (stored.record.time_ms < hole_ms || stored.record.time_ms > hole_ms + 600'000) {
        gateway.send_records(*network.historian, stored.site, {&stored.record, 1});
      }
    }
  }
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
}

TEST_F(LogHoles, ALockoutWhoseReleaseHasYetToBeRestoredRefusesNoOverride) {
  lock_out("crew");
  network.run_for(900);
  const std::vector<StoredRecord> log = network.read_records(0);
  submit_order(OrderAction::kRelease);
  network.run_for(900);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == 0 && bytes[0] != kReportFrameTag ? 0 : bytes.size());
  };
  replace_historian_disk();
  TestGateway gateway;
  for (const StoredRecord& stored : log) {
    gateway.send_records(*network.historian, 0, {&stored.record, 1});
  }
  network.run_for(240);
  EXPECT_FALSE(try_order(OrderAction::kOverride, 3600));
  network.alter_packet = nullptr;
  EXPECT_TRUE(repeat_order(OrderAction::kOverride, 3600));
}

TEST_F(LogHoles, AGatewayIsAwaitedWhileItsRecordsArriveBehindAHole) {
  start_storm(network, 1);
  network.run_for(900);
  const std::vector<StoredRecord> log = network.read_records(0);
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& bytes) {
    bytes.resize(sender == 0 && bytes[0] != kReportFrameTag ? 0 : bytes.size());
  };
  replace_historian_disk();
  TestGateway gateway;
  for (const StoredRecord& stored : std::span(log).last(20)) {
    gateway.send_records(*network.historian, 0, {&stored.record, 1});
    network.run_for(60);
  }
  EXPECT_FALSE(try_request({.site = 0, .author = "crew"}));
}

}  // namespace
}  // namespace stormmesh::test
