// P2: what the next hop reports as committed is not proof of delivery.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/uplink/upload_link.h"
#include "log/test_network.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

class Delivery : public testing::Test {
 protected:
  TestNetwork network{make_chain_plan(3)};
  TestSite& site = network.sites[2];
};

TEST_F(Delivery, P2OnlyAReceiptForTheFinalRecordClosesALog) {
  network.run_for(1800);
  EXPECT_FALSE(site.log->is_delivered());
  const SiteKeyRing keys = std::exchange(site.keys, derive_site_key_ring({}, 2, 7));
  EXPECT_FALSE(network.drain_logs(900));
  ASSERT_TRUE(site.log->is_drained());
  EXPECT_FALSE(site.log->is_delivered());
  site.keys = keys;
  ASSERT_TRUE(network.drain_logs(1800));
  network.run_for(600);
  EXPECT_TRUE(site.log->is_delivered());
}

TEST_F(Delivery, P2ARemovedSiteLogsNothingAfterItsFinalRecord) {
  site.log->close_at_final_record();
  ASSERT_TRUE(network.drain_logs(1800));
  const RecordKey final_key = site.log->get_last_key();
  EXPECT_FALSE(site.log->append(make_alarm_record(network.now_ms, AlarmCode::kPlcFailure, true)));
  // The first boot may precede the receipt. The second must not need another.
  for (const bool is_cut_off : {false, true}) {
    site.stop();
    site.is_cut_off = is_cut_off;
    site.boot();
    site.log->close_at_final_record();
    network.run_for(1800);
    EXPECT_EQ(site.log->get_last_key(), final_key);
    EXPECT_TRUE(site.log->is_delivered());
  }
}

TEST_F(Delivery, ASenderIsToldOfTheCommitThatItsAcknowledgementNames) {
  const auto storage = std::make_unique<ControllerStorage>();
  Arena& arena = storage->reset();
  TestDisk disk;
  const SiteConfig& config = network.sites[0].config;
  ASSERT_TRUE(disk.reserve(get_disk_size(config.log)));
  Spool spool(config, arena, disk);
  spool.recover();
  UploadLink gateway(config, arena, spool, 1);
  ItemBuffer item_buffer;
  const std::span<const uint8_t> item = encode_absence(1, {{}, {1, 1}}, item_buffer);
  std::array<uint8_t, kMaxPayloadSize> buffer{};
  const auto commit_spool = [&](int64_t now_ms) {
    gateway.start_cycle(now_ms, false, false);
    gateway.build_backhaul_message(buffer);
    LinkFrameWriter writer({0, kNoSite, 1, spool.get_end(), spool.get_end(), kMaxCreditCount}, buffer);
    writer.add_acknowledgement({0, 1, spool.get_end()});
    LinkFrameReader frame(writer.get_frame());
    gateway.handle_receiver_frame(now_ms, frame);
    ASSERT_EQ(spool.get_count(), 0);
  };
  LinkFrameWriter writer({1, 0, 1, 0, 1, kMaxCreditCount, true, 1}, buffer);
  writer.add_item({0, item});
  LinkFrameReader frame(writer.get_frame());
  gateway.handle_neighbour_frame(50'000, 0, frame, {});
  commit_spool(55'000);
  // The acknowledgement leaves only now, with an item of the gateway's own in its `spool_end`.
  ASSERT_TRUE(spool.append(item));
  gateway.start_cycle(60'000, true, false);
  gateway.build_radio_frame(buffer);
  commit_spool(65'000);
  gateway.start_cycle(120'000, true, false);
  ASSERT_TRUE(gateway.has_radio_frame());
  EXPECT_TRUE(is_uplink_frame_for(std::span(buffer).first(gateway.build_radio_frame(buffer)), 1));
}

TEST(CorruptingRelay, P2TheSitesBehindItTakeAnotherRouteIfTheyHaveOne) {
  for (const bool has_second_gateway : {true, false}) {
    NetworkPlan plan = make_chain_plan(8);
    plan.gateways = has_second_gateway ? std::vector<SiteIndex>{0, 7} : std::vector<SiteIndex>{0};
    TestNetwork network(plan);
    network.sites[2].command_probability = network.sites[3].command_probability = 0.1;
    network.run_for(900);
    network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& packet) {
      LinkFrameReader frame(packet);
      while (const std::optional<LinkItem> item = sender == 1 ? frame.read_item() : std::nullopt) {
        std::fill_n(&packet[item->bytes.data() - packet.data()], item->bytes.size(), 0xFF);
      }
    };
    network.run_for(600);
    const std::array keys{network.sites[2].log->get_last_key(), network.sites[3].log->get_last_key()};
    network.run_for(7200);
    EXPECT_EQ(network.historian->get_last_key(2) >= keys[0], has_second_gateway);
    EXPECT_EQ(network.historian->get_last_key(3) >= keys[1], has_second_gateway);
    network.alter_packet = nullptr;
    ASSERT_TRUE(network.drain_logs(3600));
    EXPECT_EQ(expect_consistent_logs(network), 0);
  }
}

TEST(CorruptingRelay, P2ALogPassesItAlthoughItDropsTheReceipts) {
  // Without statuses the historian knows of no loss, and the site acts once its ring needs a receipt.
  for (const bool drops_statuses : {false, true}) {
    SCOPED_TRACE(drops_statuses);
    NetworkPlan plan = make_chain_plan(6);
    plan.gateways = {0, 5};
    TestNetwork network(plan);
    network.sites[2].command_probability = drops_statuses ? 0.5 : 0.02;
    network.run_for(900);
    network.alter_packet = [&](SiteIndex sender, std::vector<uint8_t>& packet) {
      if (sender == 1) {
        corrupt_relayed_packet(packet, drops_statuses);
      }
    };
    network.run_for(600);
    const RecordKey key = network.sites[2].log->get_last_key();
    network.run_for(drops_statuses ? 14'400 : 7200);
    EXPECT_GE(network.historian->get_last_key(2), key);
  }
}

TEST_F(Delivery, P2ADiscardedItemIsAskedForWithoutWaitingForAStatus) {
  network.loss = 0;
  network.run_for(1200);
  site.command_probability = 0.5;
  // Slow statuses are 30 minutes apart, so at most one round can have one.
  for (int round = 0; round < 2; ++round) {
    const SiteKeyRing keys = std::exchange(site.keys, derive_site_key_ring({}, 2, 7));
    network.run_for(60);
    site.keys = keys;
    const RecordKey last_key = site.log->get_last_key();
    network.run_for(420);
    EXPECT_GE(network.historian->get_last_key(2), last_key);
  }
}

TEST_F(Delivery, P2BothLogsOfARepeatedEpochAreKept) {
  site.command_probability = 0.5;
  network.run_for(3600);
  site.stop();
  site.disk = {};
  site.epoch = 0;
  site.boot();
  network.run_for(300);
  const uint32_t record_count = site.log->get_last_key().sequence;
  network.run_for(1200);
  EXPECT_GE(HistorianReader(network.get_database_path()).read_conflicts().size(), record_count);
}

TEST_F(Delivery, KnownBugTheCommandsOfARepeatedEpochAreNotInTheLog) {
  site.command_probability = 0.5;
  network.run_for(3600);
  site.stop();
  site.disk = {};
  site.epoch = 0;
  site.boot();
  network.run_for(300);
  const Record last_command = site.sent_commands.back();
  site.command_probability = 0;
  network.run_for(1200);
  const auto stored_count = std::ranges::count(network.read_records(2), last_command, &StoredRecord::record);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stored_count, 1), "stored_count");
}

TEST_F(Delivery, P2AnAnnouncedEpochOutlastsTheHistorianAndItsRepeatIsDetected) {
  network.historian->handle_site_boot(2, 5, 1000);
  network.start_historian();
  network.historian->handle_site_boot(2, 5, 1000);
  EXPECT_EQ(network.historian->answer_epoch_request(0, 2, false), 5);
  network.historian->handle_site_boot(2, 5, 2000);
  EXPECT_EQ(network.historian->answer_epoch_request(0, 2, false), 6);
}

TEST_F(Delivery, P2AReceiptTellsASiteOfAHigherEpoch) {
  site.epoch = 8;
  site.boot();
  network.run_for(600);
  site.stop();
  site.disk = {};
  site.epoch = 3;
  site.boot();
  network.run_for(900);
  EXPECT_EQ(site.log->get_receipt_key().epoch, 9);
}

TEST_F(Delivery, P2AGapMarksTheEndOfALogThatARetiredSiteDidNotClose) {
  site.command_probability = 0.5;
  network.run_for(600);
  site.is_cut_off = true;
  network.run_for(600);
  network.retired_site = 2;
  for (int boot = 0; boot < 2; ++boot) {
    network.start_historian();
    network.run_for(120);
    EXPECT_EQ(expect_consistent_logs(network), 1);
  }
  network.retired_site.reset();
  network.start_historian();
  site.is_cut_off = false;
  ASSERT_TRUE(network.drain_logs(1800));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

TEST(Detour, P2PassesARelayWhoseDiskHasFailed) {
  NetworkPlan plan = make_chain_plan(6);
  plan.gateways = {0, 5};
  TestNetwork network(plan);
  const auto has_alarm = [&] {
    return (HistorianReader(network.get_database_path()).read_statuses()[1].alarm_bits &
            get_alarm_bit(AlarmCode::kLogFailure)) != 0;
  };
  network.sites[2].command_probability = 0.5;
  network.run_for(600);
  network.sites[1].disk.is_failing = true;
  network.run_for(600);
  const RecordKey last_key = network.sites[2].log->get_last_key();
  network.run_for(900);
  EXPECT_GE(network.historian->get_last_key(2), last_key);
  EXPECT_TRUE(has_alarm());
  network.sites[1].disk.is_failing = false;
  network.run_for(900);
  EXPECT_FALSE(has_alarm());
  ASSERT_TRUE(network.drain_logs(1800));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

TEST(Detour, P2PassesAGatewayWhoseBackhaulAloneIsDown) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    NetworkPlan plan = make_chain_plan(8);
    plan.gateways = {2, 7};
    plan.seed = seed;
    TestNetwork network(plan);
    start_storm(network);
    network.run_for(600);
    network.site_without_backhaul = 2;
    for (int round = 0; round < 4; ++round) {
      const RecordKey last_key = network.sites[0].log->get_last_key();
      network.run_for(1800);
      EXPECT_GE(network.historian->get_last_key(0), last_key) << "seed " << seed << ", round " << round;
    }
    network.site_without_backhaul.reset();
    network.sites[4].is_cut_off = true;
    const RecordKey last_key = network.sites[0].log->get_last_key();
    network.run_for(2400);
    EXPECT_GE(network.historian->get_last_key(0), last_key) << "seed " << seed;
    network.sites[4].is_cut_off = false;
    ASSERT_TRUE(network.drain_logs(3600));
    EXPECT_EQ(expect_consistent_logs(network), 0);
  }
}

TEST(Resend, SkipsWhatTheHistorianHasReadFromAReplica) {
  NetworkPlan plan = make_chain_plan(2);
  plan.record_capacity = 200'000;
  TestNetwork network(plan);
  network.loss = 0;
  network.run_for(60);
  EventLog& log = network.sites[1].log.value();
  for (int count = 0; count < 150'000; ++count) {
    log.append(draw_command_record(network.random, network.now_ms));
  }
  network.run_for(3 * 3600);
  ASSERT_GT(log.get_acknowledged_cursor().previous_key.sequence, 150'000);
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  network.run_for(300);
  const RecordKey key = log.append(draw_command_record(network.random, network.now_ms)).value();
  network.run_for(600);
  EXPECT_GE(network.historian->get_last_key(1), key);
}

// The longest time that one of 20 single records takes from the end of a chain of 15 hops to the store.
int64_t measure_max_delay_s(double loss) {
  TestNetwork network(make_chain_plan(16));
  network.loss = loss;
  network.run_for(1800);
  const auto site = static_cast<SiteIndex>(network.sites.size() - 1);
  EventLog& log = network.sites[site].log.value();
  int64_t max_delay_s = 0;
  for (int index = 0; index < 20; ++index) {
    log.append(draw_command_record(network.random, network.now_ms));
    log.commit();
    const RecordKey key = log.get_last_key();
    int64_t delay_s = 0;
    for (; delay_s < 3600 && network.historian->get_last_key(site) < key; delay_s += 5) {
      network.run_for(5);
    }
    max_delay_s = std::max(max_delay_s, delay_s);
  }
  return max_delay_s;
}

TEST(LossyChain, KnownBugASingleRecordTakesOverTenMinutes) {
  ASSERT_LE(measure_max_delay_s(0), 300);
  const int64_t max_delay_s = measure_max_delay_s(0.22);
  ASSERT_LT(max_delay_s, 3600);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_delay_s, 600), "max_delay_s");
}

}  // namespace
}  // namespace stormmesh::test
