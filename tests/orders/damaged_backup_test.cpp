// P1: a restore that leaves out a damaged order changes no latch.
#include "common/reported_backup.h"
#include "orders/order_fixture.h"
#include "services/historian/backup/restore.h"

namespace stormmesh::test {
namespace {

using DamagedBackup = OrderFixture;

TEST_F(DamagedBackup, AReleaseWhoseRowIsLeftOutReturnsFromTheRecords) {
  lock_out("crew");
  network.run_for(900);
  const uint32_t release_id = submit_order(OrderAction::kRelease);
  network.run_for(900);
  network.historian.reset();
  const std::filesystem::path backup_path = network.directory.get_path() / "damaged.sqlite";
  back_up_and_report(network.get_database_path(), backup_path);
  Database(backup_path, StoreAccess::kReadWrite)
      .execute(fmt::format("UPDATE orders SET site_id = 999 WHERE order_id = {}", release_id));
  remove_database(network.get_database_path());

  const RestoreResult result = restore_store({network.get_database_path(),
                                              network.make_catalogue(),
                                              derive_historian_keys({}, network.sites.size()),
                                              backup_path,
                                              {},
                                              true});
  ASSERT_THAT(result.warnings, ElementsAre(HasSubstr("`orders`")));
  network.start_historian();
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kAcknowledged));
}

TEST_F(DamagedBackup, TheHistorianRepairsItsOwnOrdersFromTheRecords) {
  const auto damage_store = [&](const std::string& sql) {
    network.run_for(900);
    network.historian.reset();
    Database(network.get_database_path(), StoreAccess::kReadWrite).execute(sql);
    network.start_historian();
  };
  lock_out("crew");
  damage_store("UPDATE orders SET action = 2; UPDATE order_reports SET is_locked_out = 0");
  EXPECT_FALSE(run_until([&] { return !target.actuator.is_locked_out; }));
  EXPECT_THAT(HistorianReader(network.get_database_path()).read_active_orders(network.now_ms),
              ElementsAre(testing::Field(&ActiveOrderStatus::author, "crew")));
  submit_order(OrderAction::kRelease);
  damage_store("UPDATE orders SET target_id = 1 WHERE action = 2");
  EXPECT_FALSE(run_until([&] { return target.actuator.is_locked_out; }));
  EXPECT_THAT(read_states(), ElementsAre(OrderState::kAcknowledged, OrderState::kAcknowledged));
}

}  // namespace
}  // namespace stormmesh::test
