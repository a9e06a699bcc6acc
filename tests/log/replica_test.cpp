// P2: an acknowledged record survives any sequence of disk losses that leaves time to repair a replica.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <set>

#include "common/reported_backup.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/protocol/clock_epochs.h"
#include "log/test_network.h"
#include "log/test_records.h"
#include "services/historian/backup/restore.h"
#include "services/historian/replication/gateway_replica.h"
#include "services/historian/replication/replica_window.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int64_t kRecoveryS = 1800;
// Its window is about half an hour of the storm, which logs 30 records a minute.
constexpr uint32_t kSmallBlockCount = 64;
constexpr size_t kOldRecordCount = 100'000;

class Replicas : public testing::Test {
 protected:
  void start_network(std::vector<SiteIndex> gateways, uint32_t replica_block_count = kReplicaBlockCount) {
    NetworkPlan plan = make_chain_plan(8);
    plan.gateways = std::move(gateways);
    plan.replica_block_count = replica_block_count;
    start_storm(network.emplace(plan), 0.3);
    network->run_for(3600);
    stop_logging();
  }

  // Site 7 is retired, and its records fill so many blocks that a replica takes minutes to read at 64 kbit/s.
  void start_aged_network(std::vector<SiteIndex> gateways) {
    NetworkPlan plan = make_chain_plan(8);
    plan.gateways = std::move(gateways);
    network.emplace(plan);
    network->replica_reply_ms = 78;
    network->sites[7].stop();
    network->retired_site = 7;
    std::vector<Record> records{{{1, 1}, 0, RecordKind::kBoot}};
    while (records.size() < kOldRecordCount) {
      records.push_back(draw_command_record(network->random, 0));
      records.back().key = {1, static_cast<uint32_t>(records.size())};
    }
    TestGateway().send_records(*network->historian, 7, records);
    network->historian->commit(0);
    network->start_historian();
    start_storm(*network, 0.3);
    network->run_for(kRecoveryS);
    ASSERT_TRUE(network->historian->has_complete_replicas());
  }

  bool is_site_complete(SiteIndex site) const {
    return HistorianReader(network->get_database_path()).read_statuses()[site].catch_up_stage ==
           CatchUpStage::kComplete;
  }

  // Every command is acknowledged afterwards.
  void stop_logging() {
    start_storm(*network, 0);
    network->run_for(1200);
  }

  void lose_site_disk(SiteIndex site) {
    network->sites[site].stop();
    network->sites[site].disk = {};
  }

  void replace_site_disks() {
    for (TestSite& site : network->sites) {
      lose_site_disk(site.config.site);
      site.boot();
    }
  }

  void replace_historian_disk() {
    network->historian.reset();
    remove_database(network->get_database_path());
    network->start_historian();
  }

  void restore_backup() {
    network->historian.reset();
    restore_store({network->get_database_path(), network->make_catalogue(), derive_historian_keys({}, 8),
                   get_backup_path()});
    network->start_historian();
  }

  // As if the disk had been full when the gateway booted.
  void remove_reservation(SiteIndex gateway) {
    network->sites[gateway].disk.bytes.resize(get_replica_offset(network->sites[gateway].config.log) +
                                              count_written_blocks(gateway) * kReplicaBlockSize);
    network->sites[gateway].disk.is_full = true;
  }

  // Up to the last that is not all zeros.
  size_t count_written_blocks(SiteIndex gateway) const {
    const TestSite& site = network->sites[gateway];
    const std::span replica = std::span(site.disk.bytes).subspan(get_replica_offset(site.config.log));
    const auto last = std::find_if(replica.rbegin(), replica.rend(), [](uint8_t byte) { return byte != 0; });
    return round_up_to_sector(replica.rend() - last) / kReplicaBlockSize;
  }

  void log_storm(int64_t duration_s) {
    start_storm(*network, 0.3);
    network->run_for(duration_s);
    stop_logging();
  }

  // Asks as a site with an empty disk does, until the historian answers.
  std::optional<uint32_t> request_epoch(SiteIndex site) {
    for (int64_t elapsed_s = 0; elapsed_s < kRecoveryS; elapsed_s += 5) {
      if (const std::optional<uint32_t> epoch =
              network->historian->answer_epoch_request(network->now_ms, site, true)) {
        return epoch;
      }
      network->run_for(5);
    }
    return std::nullopt;
  }

  int64_t count_records(std::string_view condition) const {
    Database database(network->get_database_path(), StoreAccess::kReadOnly);
    return query_integer(database, fmt::format("SELECT count(*) FROM records WHERE {}", condition));
  }

  std::vector<std::string> list_alarms() const { return list_store_alarms(network->get_database_path()); }
  std::filesystem::path get_backup_path() const { return network->directory.get_path() / "backup"; }

  void expect_every_command() {
    for (const TestSite& site : network->sites) {
      std::vector<Record> commands;
      for (const StoredRecord& stored : network->read_records(site.config.site)) {
        if (stored.record.kind == RecordKind::kCommand) {
          commands.push_back(stored.record);
        }
      }
      ASSERT_GT(site.sent_commands.size(), 100);
      EXPECT_TRUE(commands == site.sent_commands)
          << "site " << site.config.site << ": " << commands.size() << " of " << site.sent_commands.size();
    }
  }

  void expect_survival_of_the_historians_loss() {
    network->run_for(kRecoveryS);
    replace_historian_disk();
    network->run_for(kRecoveryS);
    expect_every_command();
  }

  std::optional<TestNetwork> network;
};

TEST_F(Replicas, P2SurviveEverySitesDiskAndThenTheHistoriansTwiceOver) {
  start_network({0});
  for (int round = 0; round < 2; ++round) {
    replace_site_disks();
    expect_survival_of_the_historians_loss();
  }
}

TEST_F(Replicas, P2RecordsThatNoReplicaHoldsYetReturnFromTheRingsInTime) {
  start_network({0});
  remove_reservation(0);
  log_storm(1800);
  EXPECT_THAT(list_alarms(), ElementsAre("replica_failed"));
  replace_historian_disk();
  network->run_for(kRecoveryS);
  expect_every_command();
}

TEST_F(Replicas, P2ARecordWithoutAReplicaIsProvisionalUntilItHasOne) {
  start_network({0});
  EXPECT_EQ(count_records("kind = 'command' AND is_provisional"), 0);
  const int64_t final_count = count_records("kind = 'command'");
  remove_reservation(0);
  log_storm(1800);
  for (int boot = 0; boot < 2; ++boot) {
    EXPECT_GT(count_records("kind = 'command' AND is_provisional"), 100);
    EXPECT_EQ(count_records("kind = 'command' AND NOT is_provisional"), final_count);
    network->start_historian();
    network->run_for(600);
  }
  network->sites[0].disk.is_full = false;
  network->run_for(kRecoveryS);
  EXPECT_EQ(count_records("kind = 'command' AND is_provisional"), 0);
}

TEST_F(Replicas, P2ARecordThatIsNotProvisionalSurvivesEveryDiskButOneGateways) {
  for (const int64_t outage_s : {0, 20, 200, 400}) {
    start_network({0, 7});
    start_storm(*network, 0.3);
    network->run_for(300);
    network->sites[0].stop();
    network->run_for(outage_s);
    const std::vector<SiteStatus> statuses = HistorianReader(network->get_database_path()).read_statuses();
    std::vector<StoredRecord> final_records = network->read_records(6);
    std::erase_if(final_records,
                  [&](const StoredRecord& stored) { return stored.record.key > statuses[6].replicated_key; });
    ASSERT_GT(final_records.size(), 100);
    network->historian.reset();
    for (TestSite& site : network->sites) {
      if (site.config.site != 0) {
        lose_site_disk(site.config.site);
      }
      site.boot();
    }
    replace_historian_disk();
    network->run_for(kRecoveryS);
    std::vector<StoredRecord> records = network->read_records(6);
    records.resize(final_records.size());
    EXPECT_TRUE(records == final_records) << outage_s;
  }
}

TEST_F(Replicas, P2ARecordIsProvisionalWhileOneOfTwoGatewaysIsDown) {
  start_network({0, 7});
  network->sites[7].stop();
  network->run_for(900);
  const int64_t final_count = count_records("kind = 'command' AND NOT is_provisional");
  log_storm(600);
  EXPECT_EQ(count_records("kind = 'command' AND NOT is_provisional"), final_count);
  network->sites[7].boot();
  network->run_for(kRecoveryS);
  EXPECT_GT(count_records("kind = 'command'"), final_count);
  EXPECT_EQ(count_records("kind = 'command' AND is_provisional"), 0);
}

TEST_F(Replicas, KnownBugAnOnlyGatewaysFinalRecordsAreLostWithTwoDisks) {
  start_network({0});
  const char* condition = "site = 'S0' AND kind = 'command' AND NOT is_provisional";
  const int64_t final_count = count_records(condition);
  lose_site_disk(0);
  replace_historian_disk();
  network->sites[0].boot();
  network->run_for(kRecoveryS);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(count_records(condition), final_count), "final_count");
}

TEST_F(Replicas, KnownBugUnsentRecordsAreLostWithTheirSitesDisk) {
  start_network({0, 3});
  TestSite& site = network->sites[7];
  site.is_cut_off = true;
  log_storm(600);
  lose_site_disk(7);
  site.is_cut_off = false;
  site.boot();
  network->run_for(kRecoveryS);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(count_records("site = 'S7' AND kind = 'command'"), site.sent_commands.size()),
      "sent_commands");
}

TEST_F(Replicas, KnownBugRecordsBeyondTheWindowAreLostWithoutABackup) {
  start_network({0, 3}, kSmallBlockCount);
  log_storm(2 * 3600);
  const int64_t command_count = count_records("site = 'S7' AND kind = 'command'");
  lose_site_disk(7);
  network->sites[7].boot();
  replace_historian_disk();
  network->run_for(kRecoveryS);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_records("site = 'S7' AND kind = 'command'"), command_count),
                          "command_count");
}

TEST_F(Replicas, KnownBugNoRecordBecomesFinalWhileAStartReadsTheReplicas) {
  start_aged_network({0, 3});
  const int64_t stored_count = count_records("site = 'S0'");
  network->start_historian();
  network->run_for(180);
  ASSERT_GT(count_records("site = 'S0'"), stored_count);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(count_records("site = 'S0' AND NOT is_provisional"), stored_count),
                          "stored_count");
}

TEST_F(Replicas, AGatewayThatRebootsFasterThanItsReplicaIsReadHoldsUpNoRecord) {
  start_aged_network({0, 3});
  for (int boot = 0; boot < 10; ++boot) {
    network->sites[3].boot();
    network->run_for(120);
    const int64_t stored_count = count_records("site = 'S0'");
    network->run_for(60);
    EXPECT_GE(count_records("site = 'S0' AND NOT is_provisional"), stored_count - 1) << boot;
  }
}

TEST_F(Replicas, AGatewayThatKeepsLosingItsBlocksIsReplacedUntilItIsStable) {
  start_aged_network({0, 1, 2});
  TestSite& gateway = network->sites[2];
  for (int boot = 0; boot < 30; ++boot) {
    gateway.disk.bytes.resize(get_replica_offset(gateway.config.log));
    gateway.boot();
    network->run_for(60);
  }
  EXPECT_THAT(list_alarms(), ElementsAre("replica_failed"));
  EXPECT_EQ(count_records(fmt::format("is_provisional AND time_ms < {}", network->now_ms - 600'000)), 0);
  network->run_for(3600);
  EXPECT_THAT(list_alarms(), IsEmpty());
}

TEST_F(Replicas, P2AreWrittenAgainAfterARebootWithAnOldOrDamagedReplica) {
  for (const bool is_old : {true, false}) {
    start_network({0});
    TestSite& gateway = network->sites[0];
    const auto get_blocks = [&] {
      return std::span(gateway.disk.bytes).subspan(get_replica_offset(gateway.config.log));
    };
    const std::vector old_blocks(get_blocks().begin(), get_blocks().end());
    log_storm(1800);
    if (is_old) {
      std::ranges::copy(old_blocks, get_blocks().begin());
    } else {
      std::ranges::fill(get_blocks().subspan(20 * kReplicaBlockSize, kDiskPageSize), 0);
    }
    gateway.boot();
    lose_site_disk(7);
    network->run_for(300);
    replace_historian_disk();
    network->run_for(kRecoveryS);
    expect_every_command();
  }
}

TEST_F(Replicas, P2ASiteIsMissingUntilALossyOrInterruptedReadOfItsReplicaHasEnded) {
  start_aged_network({0});
  replace_historian_disk();
  network->run_for(30);
  // A backhaul outage, and then one block whose replies are all lost.
  for (const bool is_outage : {true, false}) {
    std::optional<uint32_t> lost_index;
    network->alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
      if (packet[0] == kReplicaFrameTag) {
        const uint32_t index = WireReader(packet).read<ReplicaHeader>().block_index;
        lost_index = lost_index.value_or(index);
        packet.resize(is_outage || index == lost_index ? 1 : packet.size());
      }
    };
    network->run_for(180);
    ASSERT_LT(count_records("site = 'S7'"), kOldRecordCount);
    EXPECT_FALSE(is_site_complete(7)) << is_outage;
  }
  network->alter_packet = {};
  network->run_for(kRecoveryS);
  EXPECT_GE(count_records("site = 'S7'"), kOldRecordCount);
  EXPECT_TRUE(is_site_complete(7));
}

TEST_F(Replicas, P2AreReadAndWrittenWithinAMinuteOnAFastLossyBackhaul) {
  start_aged_network({0});
  network->replica_reply_ms = 0;
  network->alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    packet.resize(packet[0] == kReplicaFrameTag && network->random.draw_bool(0.2) ? 1 : packet.size());
  };
  const size_t block_count = count_written_blocks(0);
  TestSite& gateway = network->sites[0];
  gateway.disk.bytes.resize(get_replica_offset(gateway.config.log));
  gateway.boot();
  network->start_historian();
  network->run_for(60);
  EXPECT_GT(count_written_blocks(0), block_count * 9 / 10);
  replace_historian_disk();
  network->run_for(60);
  network->historian->commit(network->now_ms);
  EXPECT_GE(count_records("site = 'S7'"), kOldRecordCount);
}

// A crash during a rewrite leaves such a hole. Whether a session reads across it depends on no window.
TEST_F(Replicas, P2AreWrittenAgainFromAHoleThatALaterSessionCannotCross) {
  start_aged_network({0});
  network->replica_reply_ms = 0;
  TestSite& gateway = network->sites[0];
  const auto get_blocks = [&](size_t first_index, size_t count) {
    return std::span(gateway.disk.bytes)
        .subspan(get_replica_offset(gateway.config.log) + first_index * kReplicaBlockSize,
                 count * kReplicaBlockSize);
  };
  std::ranges::fill(get_blocks(1000, 70), 0);
  network->start_historian();
  network->run_for(300);
  EXPECT_THAT(get_blocks(1000, 1), testing::Contains(testing::Ne(0)));
  replace_historian_disk();
  network->run_for(300);
  EXPECT_GE(count_records("site = 'S7'"), kOldRecordCount);
}

TEST_F(Replicas, P2AGapStaysOpenAcrossBootsUntilTheReplicaHasBeenRead) {
  start_network({0});
  lose_site_disk(7);
  network->sites[7].boot();
  network->alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    packet.resize(packet[0] == kReplicaFrameTag ? 1 : packet.size());
  };
  replace_historian_disk();
  for (int boot = 0; boot < 2; ++boot) {
    network->run_for(kRecoveryS);
    EXPECT_FALSE(is_site_complete(7)) << boot;
    EXPECT_TRUE(HistorianReader(network->get_database_path()).read_completeness().is_catching_up) << boot;
    network->start_historian();
  }
  network->alter_packet = {};
  network->run_for(kRecoveryS);
  expect_every_command();
  EXPECT_TRUE(is_site_complete(7));
  EXPECT_FALSE(HistorianReader(network->get_database_path()).read_completeness().is_catching_up);
}

TEST_F(Replicas, P2HoldARecordBeforeItIsAcknowledged) {
  start_network({0, 3});
  TestSite& site = network->sites[3];
  for (int round = 0; round < 4; ++round) {
    site.command_probability = 0.3;
    network->run_for(100);
    site.command_probability = 0;
    for (int count = 0; site.log->get_acknowledged_cursor().previous_key < site.sent_commands.back().key;
         ++count) {
      ASSERT_LT(count, kRecoveryS);
      network->run_for(1);
    }
    lose_site_disk(3);
    site.boot();
    replace_historian_disk();
  }
  network->run_for(kRecoveryS);
  expect_every_command();
}

TEST_F(Replicas, P2AreWrittenAgainWithinThreeMinutesOfAGatewaysDiskLoss) {
  start_network({0});
  network->loss = 0;
  network->start_historian();
  replace_site_disks();
  network->run_for(180);
  replace_historian_disk();
  network->run_for(kRecoveryS);
  expect_every_command();
}

TEST_F(Replicas, P2AnAcknowledgedRecordHasTwoReplicasOffItsSiteWhileAGatewayIsDown) {
  for (const SiteIndex stopped_gateway : {1, 2, 3}) {
    NetworkPlan plan = make_chain_plan(4);
    plan.gateways = {0, 1, 2, 3};
    start_storm(network.emplace(plan), 0.3);
    network->run_for(600);
    network->sites[stopped_gateway].stop();
    network->run_for(400);
    const RecordKey key = network->sites[0].log->get_acknowledged_cursor().previous_key;
    lose_site_disk(0);
    lose_site_disk(stopped_gateway % 3 + 1);
    replace_historian_disk();
    network->sites[stopped_gateway].boot();
    network->run_for(600);
    EXPECT_GE(network->historian->get_last_key(0), key) << "gateway " << stopped_gateway;
  }
}

TEST_F(Replicas, P2NoWriteOfAnEvictionRemovesARecordOfTheWindow) {
  constexpr uint32_t kBlockCount = 256;
  NetworkPlan plan = make_chain_plan(3);
  plan.replica_block_count = kBlockCount;
  start_storm(network.emplace(plan), 0.15);
  const TestSite& gateway = network->sites[0];
  size_t record_count = 0;
  // The gateway replies after each write.
  network->alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    if (packet[0] != kReplicaFrameTag) {
      return;
    }
    std::set<std::pair<SiteIndex, RecordKey>> keys;
    for (size_t index = 0; index < kBlockCount; ++index) {
      WireReader block(std::span(gateway.disk.bytes)
                           .subspan(get_replica_offset(gateway.config.log) + index * kReplicaBlockSize + 6,
                                    sizeof(ReplicaContent)));
      for (auto size = block.read<uint8_t>(); size > 0; size = block.read<uint8_t>()) {
        WireReader item(block.read_bytes(size));
        const SiteIndex site = read_item_header(item).origin;
        for (RecordBatchReader batch(item); const std::optional<Record> record = batch.read_record();) {
          keys.emplace(site, record->key);
        }
      }
    }
    EXPECT_GE(keys.size(), std::exchange(record_count, keys.size()));
  };
  for (int boot = 0; boot < 6; ++boot) {
    network->run_for(3630);
    network->start_historian();
  }
  EXPECT_EQ(count_written_blocks(0), kBlockCount);
  EXPECT_GT(record_count, 2000);
}

TEST_F(Replicas, P2MoveAwayFromGatewaysThatStayDown) {
  start_network({0, 1, 7});
  for (SiteIndex site = 0; site < 7; ++site) {
    lose_site_disk(site);
  }
  expect_survival_of_the_historians_loss();
}

TEST_F(Replicas, P2AreWrittenAgainAfterDamageWithoutAReboot) {
  start_network({0});
  TestSite& gateway = network->sites[0];
  gateway.disk.bytes.resize(get_replica_offset(gateway.config.log));
  lose_site_disk(7);
  expect_survival_of_the_historians_loss();
}

TEST_F(Replicas, P2SurviveAFlippedBitInEveryCopyAndAreWrittenAgain) {
  start_network({0});
  TestSite& gateway = network->sites[0];
  const size_t block_count = count_written_blocks(0);
  constexpr size_t kDamagedBlockCount = 32;
  ASSERT_GT(block_count, kDamagedBlockCount);
  const auto flip_bits = [&](size_t first_bit) {
    for (size_t index = 0; index < kDamagedBlockCount; ++index) {
      const size_t bit = first_bit + index * 132;  // From a block's header to its tag.
      gateway.disk
          .bytes[get_replica_offset(gateway.config.log) + (index + 1) * kReplicaBlockSize + bit / 8] ^=
          1U << (bit % 8);
    }
  };
  lose_site_disk(7);
  network->run_for(kRecoveryS);
  const std::vector<StoredRecord> records = network->read_records(7);
  // The second flip destroys those blocks. The first block stays intact, or the replica would count as empty.
  for (const size_t first_bit : {0, 1}) {
    flip_bits(first_bit);
    replace_historian_disk();
    network->run_for(kRecoveryS);
    EXPECT_EQ(network->read_records(7), records);
  }
}

TEST_F(Replicas, GrowByNothingWhenEitherEndRestarts) {
  start_network({0});
  for (TestSite& site : network->sites) {
    site.spill_ml = 0;
    site.config.log.is_river_totaliser.reset();
  }
  network->run_for(kRecoveryS);
  const size_t block_count = count_written_blocks(0);
  expect_survival_of_the_historians_loss();
  EXPECT_EQ(count_written_blocks(0), block_count);
  network->sites[0].boot();
  network->run_for(kRecoveryS);
  EXPECT_EQ(count_written_blocks(0), block_count + 1) << "one block holds the boot's records";
}

TEST_F(Replicas, P2GoOnAfterTheGatewaysDisksHaveFilled) {
  start_network({0, 3});
  network->sites[0].disk.is_full = network->sites[3].disk.is_full = true;
  log_storm(3600);
  EXPECT_THAT(list_alarms(), IsEmpty());
  lose_site_disk(7);
  expect_survival_of_the_historians_loss();
}

TEST_F(Replicas, TheAlarmOfAGatewayThatCannotWriteEndsWhenItCan) {
  start_network({0, 3});
  remove_reservation(3);
  log_storm(600);
  network->start_historian();
  network->run_for(120);
  EXPECT_THAT(list_alarms(), ElementsAre("replica_failed"));
  network->sites[3].disk.is_full = false;
  network->run_for(kRecoveryS);
  EXPECT_THAT(list_alarms(), IsEmpty());
}

TEST_F(Replicas, P2AWindowAndTheBackupsThatItsAlarmAsksForSurviveEveryDisk) {
  start_network({0, 3}, kSmallBlockCount);
  start_storm(*network, 0.3);
  size_t backup_count = 0;
  for (int minute = 0; minute < 360; ++minute) {
    if (!list_alarms().empty()) {
      ASSERT_THAT(list_alarms(), ElementsAre("backup_needed"));
      back_up_and_report(network->get_database_path(), get_backup_path());
      ++backup_count;
    }
    if (minute % 50 == 20) {
      network->start_historian();
    } else if (minute % 50 == 40) {
      network->sites[3].disk.lose_power(network->random);
      network->sites[3].boot();
    }
    network->run_for(60);
  }
  EXPECT_THAT(backup_count, testing::AllOf(testing::Gt(5), testing::Lt(40)));
  EXPECT_EQ(count_written_blocks(0), kSmallBlockCount);
  stop_logging();
  for (const SiteIndex site : {1, 2, 3, 4, 5, 6, 7}) {
    lose_site_disk(site);
    network->sites[site].boot();
  }
  replace_historian_disk();
  network->run_for(kRecoveryS);
  EXPECT_THAT(list_alarms(), testing::Contains("missing_history"));
  restore_backup();
  network->run_for(kRecoveryS);
  expect_every_command();
  EXPECT_THAT(list_alarms(), testing::Not(testing::Contains("missing_history")));
}

TEST_F(Replicas, P2AFormerGatewaysReplicaRefillsTheStore) {
  start_network({0});
  const RecordKey last_key = network->historian->get_last_key(7);
  lose_site_disk(7);
  network->former_gateway = 0;
  for (const SiteIndex site : {0, 1}) {
    network->sites[site].config.is_gateway = site == 1;
    network->sites[site].boot();
  }
  replace_historian_disk();
  network->run_for(600);
  EXPECT_GE(network->read_records(7).size(), last_key.sequence);
}

TEST_F(Replicas, ARevokedSiteIsMissingUntilTheReplicasHaveBeenRead) {
  start_network({0});
  network->sites[7].stop();
  network->retired_site = 7;
  const auto read_stage = [&] {
    return HistorianReader(network->get_database_path()).read_statuses()[7].catch_up_stage;
  };
  replace_historian_disk();
  EXPECT_NE(read_stage(), CatchUpStage::kComplete);
  network->run_for(600);
  EXPECT_EQ(read_stage(), CatchUpStage::kComplete);
}

TEST_F(Replicas, P2AHoleBetweenABackupAndTheWindowRaisesTheAlarm) {
  start_network({0}, kSmallBlockCount);
  back_up_and_report(network->get_database_path(), get_backup_path());
  log_storm(3 * 3600);
  replace_site_disks();
  network->run_for(kRecoveryS);
  replace_historian_disk();
  restore_backup();
  network->run_for(kRecoveryS);
  EXPECT_THAT(list_alarms(), testing::Contains("missing_history"));
}

TEST_F(Replicas, P2TheWindowOfARetiredSiteReturnsWithoutIt) {
  start_network({0}, kSmallBlockCount);
  log_storm(3600);
  lose_site_disk(7);
  network->retired_site = 7;
  replace_historian_disk();
  network->run_for(kRecoveryS);
  const std::vector<StoredRecord> records = network->read_records(7);
  ASSERT_GT(records.size(), 100);
  EXPECT_EQ(records.front().record.kind, RecordKind::kGap);
  EXPECT_EQ(std::ranges::count(records, network->sites[7].sent_commands.back(), &StoredRecord::record), 1);
}

TEST_F(Replicas, P2RepairADamagedRecordOfASiteThatHasLostItsDisk) {
  start_network({0});
  lose_site_disk(7);
  run_sql(network->get_database_path(),
          "UPDATE record_rows SET value = value / 2 + 0.125 WHERE row_id IN (SELECT first_row_id FROM runs "
          "WHERE site_id = 7)");
  EXPECT_THROW(network->run_for(kRecoveryS), DamagedRecordError);
  network->start_historian();
  network->run_for(kRecoveryS);
  expect_every_command();
  EXPECT_THAT(list_alarms(), IsEmpty());
}

TEST_F(Replicas, P2ADamagedRecordThatNoReplicaHoldsReturnsFromTheRing) {
  start_network({0});
  remove_reservation(0);
  log_storm(600);
  run_sql(network->get_database_path(),
          "UPDATE record_rows SET time_ms = 1 WHERE row_id = (SELECT min(first_row_id) FROM runs JOIN "
          "record_rows ON "
          "row_id = first_row_id WHERE site_id = 7 AND time_ms > 4900000)");
  EXPECT_THROW(network->run_for(kRecoveryS), DamagedRecordError);
  network->start_historian();
  network->run_for(kRecoveryS);
  expect_every_command();
  EXPECT_THAT(list_alarms(), ElementsAre("replica_failed"));
}

TEST_F(Replicas, P2AWipedHistorianGivesAWipedSiteNoUsedEpoch) {
  start_network({0, 3}, kSmallBlockCount);
  for (const SiteIndex site : {3, 7}) {
    network->sites[site].boot();
    log_storm(3600);
    lose_site_disk(site);
    replace_historian_disk();
    EXPECT_EQ(network->historian->answer_epoch_request(network->now_ms, site, false), std::nullopt);
    EXPECT_GE(request_epoch(site), kFirstClockEpoch);
    network->sites[site].boot();
  }
}

TEST_F(Replicas, P2AnEpochThatOnlyARelayHoldsIsNotGivenAgain) {
  start_network({0});
  network->historian.reset();
  network->sites[7].boot();
  network->run_for(600);
  lose_site_disk(7);
  network->start_historian();
  EXPECT_GE(request_epoch(7), kFirstClockEpoch);
}

TEST_F(Replicas, P2AHistorianThatHasReadNoReplicaGivesNoEpoch) {
  start_network({0, 3});
  network->sites[0].stop();
  network->sites[3].stop();
  replace_historian_disk();
  EXPECT_EQ(request_epoch(7), std::nullopt);
  network->sites[0].boot();
  EXPECT_GE(request_epoch(7), kFirstClockEpoch);
}

TEST_F(Replicas, NewGatewaysThatAllWaitForAnEpochGetOneAtOnce) {
  NetworkPlan plan = make_chain_plan(3);
  plan.gateways = {0, 1};
  Historian& historian = *network.emplace(plan).historian;
  EXPECT_EQ(historian.answer_epoch_request(0, 0, true), std::nullopt);
  for (const SiteIndex site : {1, 0}) {
    EXPECT_EQ(historian.answer_epoch_request(0, site, true), 0);
  }
  EXPECT_EQ(historian.answer_epoch_request(0, 2, true), std::nullopt) << "no replica holds its reservation";
}

TEST_F(Replicas, P2OnlyTheBootWhoseAnswerWasLostGetsEpochOneAgain) {
  NetworkPlan plan = make_chain_plan(3);
  plan.gateways = {0};
  Historian& historian = *network.emplace(plan).historian;
  EXPECT_EQ(historian.answer_epoch_request(0, 0, true, 500), 0);
  EXPECT_EQ(historian.answer_epoch_request(0, 0, true, 500), 0);
  for (const int64_t boot_id : {0, 501}) {
    EXPECT_GE(historian.answer_epoch_request(0, 0, true, boot_id), kFirstClockEpoch - 1);
  }
}

TEST_F(Replicas, P2NoClockOfTheHistorianRepeatsAnEpochOfWhichNothingHasArrived) {
  NetworkPlan plan = make_chain_plan(3);
  plan.gateways = {0};
  network.emplace(plan).historian->handle_site_boot(0, 3, 1);
  constexpr int64_t kDayMs = 86'400'000;
  uint32_t last_epoch = 3;
  int64_t boot_id = 1;
  // The historian's clock, and the site's boots before it loses its counts again.
  for (const auto& [now_ms, boot_count] :
       {std::pair(kDayMs, 4), {kDayMs, 1000}, {kDayMs / 2, 1000}, {0, 1000}, {kDayMs, 1}}) {
    const std::optional<uint32_t> answer =
        network->historian->answer_epoch_request(now_ms, 0, true, ++boot_id);
    EXPECT_GE(answer, last_epoch) << boot_id;
    network->historian.reset();
    network->start_historian();
    EXPECT_EQ(network->historian->answer_epoch_request(now_ms + 5000, 0, true, boot_id), answer) << boot_id;
    last_epoch = answer.value_or(0) + boot_count;
  }
}

TEST_F(Replicas, P2EpochOneIsGivenOnceEvenIfNoRecordOfItArrives) {
  network.emplace(make_chain_plan(3));
  network->sites[1].stop();
  network->sites[2].stop();
  network->sites[0].boot();
  EXPECT_EQ(request_epoch(2), 0);
  uint32_t last_epoch = 1;
  for (const bool loses_store : {true, false, true}) {
    if (loses_store) {
      replace_historian_disk();
    }
    network->run_for(20);
    // Ten boots of which nothing has arrived.
    const uint32_t answer = request_epoch(2).value_or(0);
    EXPECT_GE(answer, std::exchange(last_epoch, answer + 10));
  }
  EXPECT_EQ(request_epoch(1), 0);
}

// The clock shows the time of the first grant again.
TEST_F(Replicas, P2AnEpochOfWhichNothingHasArrivedOutlastsALostStoreAndAClockStep) {
  network.emplace(make_chain_plan(3));
  network->run_for(3600);
  lose_site_disk(2);
  const int64_t granted_ms = network->now_ms;
  uint32_t last_epoch = kFirstClockEpoch;
  for (const int64_t boot_id : {7, 8, 9}) {
    std::optional<uint32_t> epoch;
    // A site repeats its request every second, and one with a count waits for 10 s.
    for (int elapsed_s = 0; elapsed_s <= 10 && !epoch; elapsed_s += 5) {
      network->run_for(elapsed_s > 0 ? 5 : 0);
      epoch = network->historian->answer_epoch_request(granted_ms, 2, true, boot_id);
    }
    ASSERT_GT(epoch, last_epoch);
    last_epoch = epoch.value_or(0);
    replace_historian_disk();
    network->run_for(600);
  }
}

TEST(ClockEpochs, ExceedTheLastKnownEpochAndDifferInTheLowByte) {
  for (const uint32_t last_epoch : {1U, 70U, kFirstClockEpoch + 300}) {
    for (int64_t now_s = 0; now_s < 1000; ++now_s) {
      const uint32_t epoch = choose_clock_epoch(now_s * 1000, last_epoch);
      ASSERT_GE(epoch, std::max<int64_t>(last_epoch + 1, kFirstClockEpoch + now_s));
      ASSERT_GT(static_cast<uint8_t>(epoch - last_epoch), kUnseenEpochCount);
    }
  }
}

TEST(ReplicaWindow, ASiteWithFewRecordsLeavesItsShareToTheOthers) {
  EXPECT_EQ(compute_site_limit({10, 30, 60}, 100), UINT64_MAX);
  EXPECT_EQ(compute_site_limit({500, 10, 60}, 100), 45);
  EXPECT_EQ(compute_site_limit({5, 5, 5}, 2), 1);
}

TEST(KeySet, AgreesWithASetOfSingleKeys) {
  Random random(1);
  const auto draw_range = [&] {
    const RecordKey first{1 + random.draw_index(2), 1 + random.draw_index(40)};
    return KeyRange{first, {first.epoch, first.sequence + random.draw_index(6)}};
  };
  for (int round = 0; round < 200; ++round) {
    KeySet keys;
    std::set<RecordKey> expected;
    for (int count = 0; count < 30; ++count) {
      const KeyRange range = draw_range();
      while (const std::optional<KeyRange> missing = keys.find_missing_keys(range)) {
        for (RecordKey key = missing->first; key <= missing->last; key = get_next_key(key)) {
          ASSERT_TRUE(range.first <= key && key <= range.last && expected.insert(key).second);
        }
        keys.insert(*missing);
      }
      keys.insert(range);
      ASSERT_EQ(std::distance(expected.lower_bound(range.first), expected.upper_bound(range.last)),
                range.last.sequence - range.first.sequence + 1);
      const size_t highest_count = random.draw_index(expected.size());
      const KeySet lowest = keys.subtract(keys.select_highest_keys(highest_count));
      ASSERT_EQ(lowest.count_keys(), expected.size() - highest_count);
      ASSERT_EQ(lowest.get_ranges().back().last,
                *std::prev(expected.end(), static_cast<ptrdiff_t>(highest_count + 1)));
      const auto next = expected.upper_bound(range.last);
      ASSERT_EQ(keys.find_key_after(range.last),
                next == expected.end() ? std::nullopt : std::optional(*next));
    }
  }
}

TEST(OrderCopies, DoNotFillAGatewaysRingWhileNothingIsAcknowledged) {
  NetworkPlan plan = make_chain_plan(16);
  plan.record_capacity = 500;
  TestNetwork network(plan);
  network.run_for(900);
  network.alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    packet.resize(packet[0] == kReplicaFrameTag ? 1 : packet.size());
  };
  for (SiteIndex site = 1; site < plan.site_count; ++site) {
    for (const char* author : {"a", "b", "c", "d"}) {
      ASSERT_TRUE(
          network.historian->submit_order(network.now_ms, {site, 0, OrderAction::kLockout, 0, 0, author}));
    }
  }
  for (int elapsed_s = 0; elapsed_s < 450; elapsed_s += 5) {
    network.run_for(5);
    ASSERT_TRUE(network.sites[0].log->is_healthy()) << elapsed_s;
  }
  network.alter_packet = {};
  network.run_for(7200);
  EXPECT_THAT(HistorianReader(network.get_database_path()).read_orders(),
              testing::Each(testing::Field(&StoredOrder::state, OrderState::kAcknowledged)));
}

TEST(BadReplicaPage, P2ItStopsNoLogBehindTheOnlyGateway) {
  TestNetwork network(make_chain_plan(3));
  start_storm(network);
  network.run_for(900);
  TestSite& gateway = network.sites[0];
  gateway.disk.fail_page(get_replica_offset(gateway.config.log) + kDiskPageSize);
  network.run_for(3600);
  network.start_historian();
  network.run_for(900);
  ASSERT_TRUE(network.drain_logs(1800));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

}  // namespace
}  // namespace stormmesh::test
