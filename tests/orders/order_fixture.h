// A chain of sites from a gateway, and orders for the site at its far end.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <string>

#include "core/controller/event_log/disk_layout.h"
#include "log/test_network.h"
#include "platform/support/input_error.h"

namespace stormmesh::test {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

inline constexpr SiteIndex kTarget = 5;

struct StoredOverride {
  float setting = 0;
  int64_t remaining_ms = 0;
};

class OrderFixture : public testing::Test {
 protected:
  explicit OrderFixture(const NetworkPlan& plan = make_chain_plan(kTarget + 1)) : network(plan) {
    network.run_for(600);
  }

  std::optional<StoredOrder> try_order(OrderAction action, int64_t duration_s = 0,
                                       const std::string& author = "crew") {
    return try_request({kTarget, 0, action, 0.25F, duration_s * 1000, author});
  }
  std::optional<StoredOrder> try_request(const OrderRequest& request) {
    return network.historian->submit_order(network.get_historian_ms(), request);
  }
  StoredOrder submit_release(const std::string& author, const std::string& owner, uint32_t target_id = 0) {
    return try_request({.site = kTarget, .author = author, .target_id = target_id, .owner = owner}).value();
  }
  uint32_t submit_order(OrderAction action, int64_t duration_s = 0, const std::string& author = "crew") {
    return try_order(action, duration_s, author).value().id;
  }
  // Repeats the order while the historian defers it, as an operator's program does.
  bool repeat_order(OrderAction action, int64_t duration_s = 0) {
    return run_until([&] { return try_order(action, duration_s).has_value(); });
  }
  // False after two hours.
  bool run_until(const std::function<bool()>& condition) {
    for (const int64_t end_ms = network.now_ms + 7'200'000; network.now_ms < end_ms; network.run_for(5)) {
      if (condition()) {
        return true;
      }
    }
    return false;
  }
  uint32_t lock_out(const std::string& author) { return submit_order(OrderAction::kLockout, 0, author); }
  // For two hours.
  void expect_latch_holds() {
    EXPECT_FALSE(run_until([&] { return !target.actuator.is_locked_out; }));
  }
  void catch_up() {
    EXPECT_TRUE(run_until([&] { return !open_reader().read_completeness().is_catching_up; }));
  }

  void save_historian_disk() const { network.historian->save_copy(get_backup_path()); }
  // With the saved disk, or an empty one if none was saved.
  void replace_historian_disk() {
    network.historian.reset();
    remove_database(network.get_database_path());
    if (exists(get_backup_path())) {
      rename(get_backup_path(), network.get_database_path());
    }
    network.start_historian();
  }

  void restore_gateway_replica(const TestDisk& gateway_disk) {
    const size_t replica_offset = get_replica_offset(network.sites[0].config.log);
    std::copy(gateway_disk.bytes.begin() + replica_offset, gateway_disk.bytes.end(),
              network.sites[0].disk.bytes.begin() + replica_offset);
    network.sites[0].boot();
  }

  std::filesystem::path get_backup_path() const { return network.directory.get_path() / "backup.sqlite"; }
  HistorianReader open_reader() const { return HistorianReader(network.get_database_path()); }
  std::vector<StoredOrder> read_orders() const { return open_reader().read_orders(); }
  std::string describe_orders() const {
    std::string text;
    for (const StoredOrder& order : read_orders()) {
      text +=
          fmt::format("{} s: {} {} by '{}', sequence {}, target {}, authentic {}: {}\n",
                      order.submitted_ms / 1000, get_order_action_name(order.action), order.id, order.author,
                      order.sequence, order.target_id, order.is_authentic, get_order_state_name(order.state));
    }
    return text;
  }
  std::vector<OrderState> read_states() const {
    std::vector<OrderState> states;
    for (const StoredOrder& order : read_orders()) {
      states.push_back(order.state);
    }
    return states;
  }
  std::vector<ActiveOrderStatus> read_active_orders() const {
    return open_reader().read_active_orders(network.get_historian_ms());
  }
  // What the target's I/O module holds.
  std::vector<uint32_t> list_held_ids() const {
    const OrderSet held = read_order_set(target.actuator);
    return {held.ids.begin(), held.ids.begin() + held.count_ids()};
  }
  StoredOverride read_held_override() const {
    const OrderRegisters& orders = target.actuator.orders;
    return orders.get_running_override_id() != 0
               ? StoredOverride{orders.override_setting, orders.override_end_ms - network.now_ms}
               : StoredOverride{};
  }

  TestNetwork network;
  TestSite& target = network.sites[kTarget];
};

class TwoGatewayFixture : public OrderFixture {
 protected:
  static constexpr SiteIndex kFarGateway = kTarget + 2;

  TwoGatewayFixture()
      : OrderFixture({kFarGateway + 1, make_chain_plan(kFarGateway + 1).links, {0, kFarGateway}}) {}
};

}  // namespace stormmesh::test
