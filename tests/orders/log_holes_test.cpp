// A historian that refills from logs with holes, as replicas leave them after an eviction.
#include "common/reported_backup.h"
#include "orders/order_fixture.h"
#include "services/historian/backup/restore.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using LogHoles = OrderFixture;

// A lockout and its release, after which every site has lost its disk.
class EvictedRelease : public OrderFixture {
 protected:
  EvictedRelease() {
    start_storm(network);
    lock_out("crew");
    network.run_for(900);
    network.historian->save_copy(locked_store_path);
    hole_ms = network.now_ms;
    submit_order(OrderAction::kRelease);
    network.run_for(1800);
    logs = {network.read_records(0), network.read_records(kTarget)};
    for (TestSite& site : network.sites) {
      site.disk = {};
      site.boot();
    }
  }

  // Replaces the historian's disk, and delivers all records except those of the 600 s after the release.
  void refill_historian() {
    replace_historian_disk();
    TestGateway gateway;
    for (const std::vector<StoredRecord>& log : logs) {
      for (const StoredRecord& stored : log) {
        if (stored.record.time_ms < hole_ms || stored.record.time_ms > hole_ms + 600'000) {
          gateway.send_records(*network.historian, stored.site, {&stored.record, 1});
        }
      }
    }
  }

  void expect_no_latch() {
    EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
    EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged));
  }

  static void damage_order_report(const std::filesystem::path& store_path) {
    Database(store_path, StoreAccess::kReadWrite)
        .execute(fmt::format("UPDATE order_reports SET site_id = 999 WHERE site_id = {}", kTarget));
  }

  std::filesystem::path locked_store_path = network.directory.get_path() / "locked.sqlite";
  int64_t hole_ms = 0;
  std::vector<std::vector<StoredRecord>> logs;
};

TEST_F(EvictedRelease, ALockoutWhoseReleaseLiesInAHoleIsNotSentAgain) {
  refill_historian();
  expect_no_latch();
}

TEST_F(EvictedRelease, ABackupThatHoldsTheLockoutDoesNotSendItAgain) {
  rename(locked_store_path, get_backup_path());
  refill_historian();
  expect_no_latch();
}

TEST_F(EvictedRelease, ARestartDuringTheRefillDoesNotSendTheLockoutAgain) {
  refill_historian();
  ASSERT_TRUE(run_until([&] { return !read_orders().empty() && read_orders()[0].has_copy; }));
  ASSERT_TRUE(read_orders()[0].is_authentic);
  network.start_historian();
  expect_no_latch();
}

TEST_F(EvictedRelease, ASiteThatIsDownDuringTheRefillDoesNotGetTheLockoutAgain) {
  target.stop();
  refill_historian();
  network.run_for(7200);
  target.boot();
  expect_no_latch();
}

TEST_F(EvictedRelease, ARepairOfTheStoreDoesNotSendTheLockoutAgain) {
  refill_historian();
  expect_no_latch();
  network.historian.reset();
  damage_order_report(network.get_database_path());
  network.start_historian();
  expect_no_latch();
}

TEST_F(EvictedRelease, ARestoreThatSkipsDamagedRowsDoesNotSendTheLockoutAgain) {
  refill_historian();
  expect_no_latch();
  network.historian.reset();
  back_up_and_report(network.get_database_path(), get_backup_path());
  damage_order_report(get_backup_path());
  remove_database(network.get_database_path());
  restore_store({network.get_database_path(),
                 network.make_catalogue(),
                 derive_historian_keys({}, network.sites.size()),
                 get_backup_path(),
                 {},
                 true});
  network.start_historian();
  expect_no_latch();
}

TEST_F(EvictedRelease, APendingLockoutThatFollowsTheHoleIsSentAfterARestart) {
  refill_historian();
  expect_no_latch();
  target.stop();
  const uint32_t id = lock_out("divers");
  network.run_for(900);
  network.start_historian();
  target.boot();
  ASSERT_TRUE(run_until([&] { return target.actuator.is_locked_out; }));
  network.run_for(900);
  EXPECT_THAT(list_held_ids(), ElementsAre(id));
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
