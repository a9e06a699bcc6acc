// The logs and uplinks of a small city with a real historian, over a lossy, delaying, reordering network.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "common/files.h"
#include "core/controller/event_log/spill_logger.h"
#include "core/controller/uplink/uplink.h"
#include "core/protocol/order_program.h"
#include "log/test_disk.h"
#include "platform/crypto/log_keys.h"
#include "platform/crypto/order_signature.h"
#include "services/historian/historian.h"
#include "services/historian/historian_reader.h"

namespace stormmesh::test {

struct NetworkPlan {
  SiteIndex site_count = 0;
  std::vector<std::pair<SiteIndex, SiteIndex>> links;
  std::vector<SiteIndex> gateways{0};
  uint64_t seed = 1;
  uint32_t spool_capacity = 256;
  uint32_t record_capacity = 4096;
  uint32_t replica_block_count = kReplicaBlockCount;
};

// Site 0 is the gateway.
NetworkPlan make_chain_plan(SiteIndex site_count);

class TestNetwork;

// Has one actuator and one river totaliser.
class TestSite final : public Platform {
 public:
  explicit TestSite(TestNetwork& network) : network_(network) {}

  Disk& get_disk() override { return disk; }
  void send_command(const Command& /*command*/) override {}
  void send_backhaul(std::span<const uint8_t> message) override;
  bool verify_order(const Order& order, const OrderTag& tag) override {
    return is_order_authentic(keys, order, tag);
  }
  LogTag compute_upload_tag(std::span<const uint8_t> message) override {
    return stormmesh::compute_upload_tag(keys, message);
  }
  bool verify_receipt_tag(std::span<const uint8_t> message, const LogTag& tag) override {
    return stormmesh::verify_receipt_tag(keys, message, tag);
  }

  void boot();
  void stop();
  void handle_sample(int64_t now_ms, bool is_final, Random& random);
  void set_local_latch(bool is_set);
  void restart_plc() { end_override(actuator.orders, OverrideState::kEndedByRestart); }
  void replace_plc() { actuator = {}; }
  // Has the PLC execute `order`, as the site's command for it would.
  void execute_order(const ReceivedOrder& order);

  SiteConfig config;
  ActuatorConfig actuator_config;
  std::vector<NeighbourConfig> neighbours;
  TestDisk disk;
  SiteKeyRing keys;
  uint32_t epoch = 0;
  RecordKey synced_key;  // What its I/O module shows at a boot.
  bool is_cut_off = false;
  int64_t last_replica_reply_ms = 0;  // When it leaves the queue of the backhaul.
  bool applies_orders = true;         // Its I/O module stores each due order.
  double command_probability = 0;     // For each sample.
  int64_t spill_ml = 0;               // For each sample.
  int64_t total_ml = 0;
  float depth_m = 0;
  int64_t clock_lag_ms = 0;
  SiteCondition condition;
  ActuatorReading actuator;  // Its PLC, which runs on the network's time.
  std::vector<Record> sent_commands;
  ControllerStorage storage;
  std::optional<EventLog> log;
  std::optional<SpillLogger> spill_logger;
  std::optional<Uplink> uplink;

 private:
  TestNetwork& network_;
};

class TestNetwork {
 public:
  explicit TestNetwork(const NetworkPlan& plan);

  void run_for(int64_t duration_s);
  // Ends the run, and returns whether every log then arrives within `timeout_s`.
  bool drain_logs(int64_t timeout_s);
  Catalogue make_catalogue() const;
  // The historian knows of `step_ms`, by which its clock is set first.
  void start_historian(int64_t step_ms = 0);
  int64_t get_historian_ms() const { return now_ms + historian_offset_ms; }
  std::filesystem::path get_database_path() const { return directory.get_path() / "historian.sqlite"; }
  std::vector<StoredRecord> read_records(SiteIndex site) const;
  void send_to_historian(SiteIndex gateway, std::span<const uint8_t> message);

  TemporaryDirectory directory;
  Random random;
  int64_t now_ms = 0;
  int64_t historian_offset_ms = 0;
  uint64_t historian_clock_id = 0;  // A boot of the historian's machine changes it.
  int64_t commit_duration_ms = 0;   // By which the historian finds its clock ahead of each call's time.
  int64_t commit_period_ms = 60'000;
  double loss = 0.25;
  int64_t min_delay_ms = 3000;
  int64_t max_delay_ms = 5000;
  int64_t replica_reply_ms = 0;  // For how long each one occupies a gateway's backhaul.
  uint64_t frame_count = 0;
  std::optional<int64_t> resumed_heartbeat_ms;  // For start_historian.
  std::vector<size_t> peer_indices;             // Likewise. Those historians never answer.
  // Sees each radio frame and backhaul message that a site sends, and may change it or empty it.
  std::function<void(SiteIndex sender, std::vector<uint8_t>& bytes)> alter_packet;
  std::deque<TestSite> sites;
  std::optional<SiteIndex> retired_site;
  std::optional<SiteIndex> former_gateway;
  std::optional<SiteIndex> site_without_backhaul;
  std::optional<Historian> historian;

 private:
  // `sender` or `receiver` is kNoSite for the historian.
  struct Packet {
    SiteIndex sender;
    SiteIndex receiver;
    int64_t sent_ms;
    std::vector<uint8_t> bytes;
  };

  void run_step();
  void transmit_frame(TestSite& site);
  void send_packet(SiteIndex sender, SiteIndex receiver, std::span<const uint8_t> bytes, int64_t delay_ms);
  void deliver_packet(const Packet& packet);

  bool is_final_ = false;
  uint32_t boot_id_ = 0;
  uint32_t replica_block_count_;
  std::multimap<int64_t, Packet> packets_;  // By time of arrival.
};

// Overwrites the items of a link frame, and truncates a downlink frame.
void corrupt_relayed_packet(std::vector<uint8_t>& packet, bool drops_statuses);

// Makes every site log commands, and every second one a spill.
void start_storm(TestNetwork& network, double command_probability = 0.1);

// P2, P3: every sent command is stored once or lies in a gap, keys have no holes, and volumes add up.
// Returns the number of gaps with GapCause::kLost.
size_t expect_consistent_logs(const TestNetwork& network);

}  // namespace stormmesh::test
