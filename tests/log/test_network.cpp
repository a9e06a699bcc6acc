#include "log/test_network.h"

#include "core/protocol/order_program.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "core/protocol/link_frame.h"
#include "log/test_records.h"

#include "core/protocol/status_frame.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kStepMs = 250;

Instant get_instant(int64_t now_ms) { return Instant{Duration{now_ms}}; }

void assign_hop_counts(std::deque<TestSite>& sites) {
  for (size_t round = 0; round <= sites.size(); ++round) {
    for (TestSite& site : sites) {
      for (NeighbourConfig& neighbour : site.neighbours) {
        neighbour.gateway_hop_count = sites[neighbour.site].config.gateway_hop_count;
        site.config.gateway_hop_count =
            std::min<int>(site.config.gateway_hop_count, neighbour.gateway_hop_count + 1);
      }
    }
  }
}

bool is_in_gap(const Record& gap, RecordKey key) {
  return gap.kind == RecordKind::kGap && key.epoch == gap.key.epoch && key >= gap.key &&
         (gap.amount == 0 || key.sequence < gap.key.sequence + gap.amount);
}

bool is_contiguous(const Record& previous, RecordKey key) {
  const bool is_new_epoch = key == RecordKey{previous.key.epoch + 1, 1};
  if (previous.kind != RecordKind::kGap) {
    return is_new_epoch || key == get_next_key(previous.key);
  }
  return previous.amount == 0
             ? is_new_epoch
             : key.epoch == previous.key.epoch && key.sequence == previous.key.sequence + previous.amount;
}

}  // namespace

NetworkPlan make_chain_plan(SiteIndex site_count) {
  NetworkPlan plan{site_count};
  for (SiteIndex site = 1; site < site_count; ++site) {
    plan.links.emplace_back(site - 1, site);
  }
  return plan;
}

void corrupt_relayed_packet(std::vector<uint8_t>& packet, bool drops_statuses) {
  LinkFrameReader frame(packet);
  while (const std::optional<LinkItem> item = frame.read_item()) {
    std::fill_n(&packet[item->bytes.data() - packet.data()], item->bytes.size(), 0xFF);
  }
  if (drops_statuses && packet[0] == kReportFrameTag) {
    packet.resize(sizeof(ReportHeader));
  } else if (decode_downlink(packet)) {
    packet.resize(1);
  }
}

void TestSite::send_backhaul(std::span<const uint8_t> message) {
  network_.send_to_historian(config.site, message);
}

void TestSite::boot() {
  stop();
  config.actuators = {&actuator_config, 1};
  config.neighbours = std::span(neighbours).first(std::min(neighbours.size(), kMaxNeighbours));
  ++epoch;
  Arena& arena = storage.reset();
  log.emplace(config, arena, disk, epoch, synced_key);
  spill_logger.emplace(config, arena);
  uplink.emplace(config, arena, *this, *log, epoch);
}

void TestSite::stop() {
  uplink.reset();
  spill_logger.reset();
  log.reset();
}

void TestSite::handle_sample(int64_t now_ms, bool is_final, Random& random) {
  total_ml += is_final ? 0 : spill_ml;
  if (now_ms >= actuator.orders.override_end_ms) {
    end_override(actuator.orders, OverrideState::kExpired);
  }
  if (!log) {
    return;
  }
  ActuatorReading reading = actuator;
  reading.last_change_ms -= clock_lag_ms;
  reading.orders.override_end_ms -= clock_lag_ms;
  reading.orders.local_latch_change_ms -= clock_lag_ms;
  const Sample sample{now_ms - clock_lag_ms, now_ms, depth_m, {&reading, 1}, {&total_ml, 1}};
  log->handle_sample(sample);
  uplink->restore_orders(sample);
  if (is_final) {
    uplink->start_draining();
    spill_logger->log_final_readings(sample, *log);
  } else {
    spill_logger->observe(sample, *log);
  }
  if (!is_final && random.draw_bool(command_probability) && !actuator.is_locked_out) {
    Record command = draw_command_record(random, now_ms);
    if (const std::optional<RecordKey> key = log->append(command); key && log->commit()) {
      actuator.last_key = command.key = *key;
      sent_commands.push_back(command);
    }
  }
  log->commit();
  uplink->handle_cycle(get_instant(now_ms), sample, condition, *log);
  if (const ReceivedOrder* order = uplink->find_due_order(0); order != nullptr && applies_orders) {
    log->append({.time_ms = sample.time_ms,
                 .kind = RecordKind::kLatch,
                 .detail = static_cast<uint8_t>(order->order.action == OrderAction::kOverride
                                                    ? CommandKind::kOverride
                                                    : CommandKind::kLockout),
                 .amount = order->order.id});
    log->commit();
    execute_order(*order);
    actuator.last_key = log->get_last_key();
  }
}

void TestSite::execute_order(const ReceivedOrder& order) {
  const OrderUpdate update =
      plan_order({.time_ms = network_.now_ms - clock_lag_ms, .actuators = {&actuator, 1}}, order).value();
  EXPECT_TRUE(execute_order_command(actuator.orders, {.sample_time_ms = network_.now_ms,
                                                      .value = update.setting,
                                                      .order = update.arguments,
                                                      .kind = update.kind}));
  actuator.is_locked_out = actuator.orders.is_locked_out();
  actuator.last_change_ms = network_.now_ms;  // An override's setting is applied with it.
}

void TestSite::set_local_latch(bool is_set) {
  switch_local_latch(actuator.orders, is_set, network_.now_ms);
  actuator.is_locked_out = actuator.orders.is_locked_out();
}

TestNetwork::TestNetwork(const NetworkPlan& plan)
    : random(plan.seed), replica_block_count_(plan.replica_block_count) {
  for (SiteIndex index = 0; index < plan.site_count; ++index) {
    SiteConfig& config = sites.emplace_back(*this).config;
    sites.back().keys = derive_site_key_ring({}, index);
    config.site = index;
    config.is_gateway = std::ranges::count(plan.gateways, index) > 0;
    config.gateway_hop_count = config.is_gateway ? 0 : kNoRoute;
    config.max_depth_m = 2;
    config.totaliser_count = 1;
    config.log = {plan.record_capacity, plan.spool_capacity, 1};
  }
  for (const auto& [first, second] : plan.links) {
    sites[first].neighbours.push_back({.site = second});
    sites[second].neighbours.push_back({.site = first});
  }
  assign_hop_counts(sites);
  for (TestSite& site : sites) {
    site.boot();
  }
  start_historian();
}

Catalogue TestNetwork::make_catalogue() const {
  Catalogue catalogue;
  for (const TestSite& site : sites) {
    const std::string name = "S" + std::to_string(site.config.site);
    catalogue.push_back({name,
                         {"gate_" + name},
                         {{"outfall_" + name, true}},
                         site.config.is_gateway,
                         site.config.site == retired_site});
    if (site.config.site == former_gateway) {
      catalogue.back().is_former_gateway = true;
    }
  }
  return catalogue;
}

void TestNetwork::start_historian(int64_t step_ms) {
  historian_offset_ms += step_ms;
  historian.emplace(
      get_database_path(), make_catalogue(),
      HistorianOptions{.boot_id = ++boot_id_,
                       .keys = derive_historian_keys({}, sites.size()),
                       .send_to_gateway =
                           [this](SiteIndex gateway, std::span<const uint8_t> message) {
                             send_packet(kNoSite, gateway, message, 0);
                           },
                       .boot_ms = get_historian_ms(),
                       .resumed_heartbeat_ms = resumed_heartbeat_ms,
                       .replica_block_count = replica_block_count_,
                       .clock_step_ms = step_ms,
                       .read_clock_ms = [this] { return get_historian_ms() + commit_duration_ms; },
                       .clock_origin = {historian_clock_id, historian_offset_ms},
                       .peer_indices = peer_indices,
                       .send_to_peer = [](size_t, std::span<const uint8_t>) {}});
}

void TestNetwork::run_for(int64_t duration_s) {
  for (const int64_t end_ms = now_ms + duration_s * 1000; now_ms < end_ms; now_ms += kStepMs) {
    run_step();
  }
}

bool TestNetwork::drain_logs(int64_t timeout_s) {
  is_final_ = true;
  for (int64_t elapsed_s = 0; elapsed_s < timeout_s; elapsed_s += 10) {
    run_for(10);
    if (historian->is_complete() && std::ranges::all_of(sites, [&](const TestSite& site) {
          return site.log->is_drained() &&
                 site.log->get_last_key() == historian->get_last_key(site.config.site);
        })) {
      return true;
    }
  }
  return false;
}

void TestNetwork::run_step() {
  while (!packets_.empty() && packets_.begin()->first <= now_ms) {
    deliver_packet(packets_.extract(packets_.begin()).mapped());
  }
  const bool is_sample_time = now_ms % kSamplePeriod.count() == 0;
  for (TestSite& site : sites) {
    if (is_sample_time) {
      site.handle_sample(now_ms, is_final_, random);
    }
    if (site.uplink && site.uplink->get_next_transmit_time() <= get_instant(now_ms)) {
      transmit_frame(site);
    }
  }
  if (historian && is_sample_time) {
    historian->handle_tick(get_historian_ms());
    if (now_ms % commit_period_ms == 0) {
      historian->commit(get_historian_ms());
    }
  }
}

void TestNetwork::transmit_frame(TestSite& site) {
  std::array<uint8_t, kMaxPayloadSize> payload{};
  const size_t size = site.uplink->build_frame(get_instant(now_ms), payload);
  if (size == 0) {
    return;
  }
  ++frame_count;
  for (const NeighbourConfig& neighbour : site.neighbours) {
    if (is_uplink_frame_for(payload, neighbour.site) && !site.is_cut_off &&
        !sites[neighbour.site].is_cut_off && !random.draw_bool(loss)) {
      send_packet(site.config.site, neighbour.site, std::span(payload).first(size),
                  min_delay_ms + random.draw_index(max_delay_ms - min_delay_ms + 1));
    }
  }
}

void TestNetwork::send_to_historian(SiteIndex gateway, std::span<const uint8_t> message) {
  int64_t delay_ms = 0;
  if (int64_t& last_ms = sites[gateway].last_replica_reply_ms; message[0] == kReplicaFrameTag) {
    last_ms = std::max(last_ms, now_ms) + replica_reply_ms;
    delay_ms = last_ms - now_ms;
  }
  send_packet(gateway, kNoSite, message, delay_ms);
}

// Any packet may also be lost, or duplicated with a long delay.
void TestNetwork::send_packet(SiteIndex sender, SiteIndex receiver, std::span<const uint8_t> bytes,
                              int64_t delay_ms) {
  Packet packet{sender, receiver, now_ms, {bytes.begin(), bytes.end()}};
  if (alter_packet && sender != kNoSite) {
    alter_packet(sender, packet.bytes);
  }
  if (!random.draw_bool(loss / 10)) {
    packets_.emplace(now_ms + delay_ms, packet);
  }
  if (random.draw_bool(loss / 10)) {
    packets_.emplace(now_ms + delay_ms + random.draw_index(30'000), packet);
  }
}

void TestNetwork::deliver_packet(const Packet& packet) {
  if (std::max(packet.sender, packet.receiver) == kNoSite &&
      std::min(packet.sender, packet.receiver) == site_without_backhaul) {
    return;
  }
  if (packet.receiver == kNoSite) {
    if (historian) {
      historian->handle_message(get_historian_ms(), packet.sender, packet.bytes);
    }
    return;
  }
  TestSite& site = sites[packet.receiver];
  if (site.uplink && packet.sender == kNoSite) {
    site.uplink->handle_backhaul(get_instant(now_ms), packet.bytes, Duration{now_ms - packet.sent_ms});
  } else if (site.uplink) {
    const auto index =
        std::ranges::find(site.neighbours, packet.sender, &NeighbourConfig::site) - site.neighbours.begin();
    site.uplink->handle_frame(get_instant(now_ms), std::min<size_t>(index, kUnlistedNeighbour), packet.bytes,
                              Duration{now_ms - packet.sent_ms});
  }
}

std::vector<StoredRecord> TestNetwork::read_records(SiteIndex site) const {
  std::vector<StoredRecord> records;
  HistorianReader(get_database_path()).scan_site_records(site, site, [&](const StoredRecord& record) {
    records.push_back(record);
  });
  return records;
}

void start_storm(TestNetwork& network, double command_probability) {
  for (TestSite& site : network.sites) {
    site.command_probability = command_probability;
    site.spill_ml = site.config.site % 2 == 0 ? 0 : 1234;
  }
}

size_t expect_consistent_logs(const TestNetwork& network) {
  EXPECT_TRUE(HistorianReader(network.get_database_path()).read_conflicts().empty());
  size_t lost_gap_count = 0;
  for (const TestSite& site : network.sites) {
    SCOPED_TRACE("site " + std::to_string(site.config.site));
    std::map<RecordKey, Record> records;
    Record previous;
    int64_t volume_ml = 0;
    for (const StoredRecord& stored : network.read_records(site.config.site)) {
      EXPECT_TRUE(is_contiguous(previous, stored.record.key)) << testing::PrintToString(stored.record);
      EXPECT_GE(stored.volume_ml, 0);
      volume_ml += stored.volume_ml;
      lost_gap_count +=
          stored.record.kind == RecordKind::kGap && GapCause{stored.record.detail} == GapCause::kLost;
      previous = records[stored.record.key] = stored.record;
    }
    EXPECT_EQ(volume_ml, site.total_ml);
    for (const Record& command : site.sent_commands) {
      const auto after = records.upper_bound(command.key);
      EXPECT_TRUE(after != records.begin() &&
                  (std::prev(after)->second == command || is_in_gap(std::prev(after)->second, command.key)))
          << testing::PrintToString(command);
    }
  }
  return lost_gap_count;
}

}  // namespace stormmesh::test
