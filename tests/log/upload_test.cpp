// P2, P3: records reach the historian complete and in order over a lossy mesh, under faults.
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "core/controller/controller.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/uplink/spool.h"
#include "core/protocol/status_frame.h"
#include "log/test_network.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

RecordKey get_stored_key(const TestNetwork& network, SiteIndex site) {
  return network.historian->get_last_key(site);
}

void expect_complete_logs(TestNetwork& network) {
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

TEST(Upload, P2CrossesTwentyLossyHops) {
  TestNetwork network(make_chain_plan(21));
  start_storm(network);
  network.run_for(3600);
  EXPECT_GT(get_stored_key(network, 20).sequence, 0);
  expect_complete_logs(network);
}

TEST(Upload, P2CopesWithThirtySecondHops) {
  TestNetwork network(make_chain_plan(5));
  network.min_delay_ms = network.max_delay_ms = 30'000;
  start_storm(network);
  network.run_for(3600);
  expect_complete_logs(network);
}

TEST(Upload, IdleSitesSendOnlyRareStatuses) {
  TestNetwork network(make_chain_plan(10));
  network.loss = 0;
  for (TestSite& site : network.sites) {
    site.config.log.is_river_totaliser.reset();
  }
  network.run_for(1500);
  network.frame_count = 0;
  network.run_for(4 * kSlowStatusPeriodMs / 1000);
  // In each period, 7 keepalives and at most 2 frames of statuses.
  EXPECT_LE(network.frame_count, 4 * (7 + 2) * network.sites.size());
  const SiteStatus status = HistorianReader(network.get_database_path()).read_statuses().back();
  EXPECT_GE(status.time_ms, network.now_ms - kSlowStatusPeriodMs - 600'000);  // A minute for each hop.
}

TEST(Upload, ReportsAChangeOfLevelModeOrAlarm) {
  TestNetwork network(make_chain_plan(4));
  network.run_for(300);
  TestSite& site = network.sites[3];
  site.depth_m = 1.25F;
  site.actuator.position = 0.4F;
  site.condition = {OperatingMode::kFallback, get_alarm_bit(AlarmCode::kHighLevel)};
  network.run_for(300);
  const SiteStatus status = HistorianReader(network.get_database_path()).read_statuses()[3];
  EXPECT_FLOAT_EQ(status.depth_m, 1.25F);
  EXPECT_EQ(status.mode, OperatingMode::kFallback);
  EXPECT_EQ(status.alarm_bits, get_alarm_bit(AlarmCode::kHighLevel));
  EXPECT_EQ(status.positions, std::vector{0.4F});
  EXPECT_GT(status.last_received_ms, 300'000);
}

TEST(Upload, P2BackPressureLosesNothingInALongHistorianOutage) {
  NetworkPlan plan = make_chain_plan(8);
  plan.spool_capacity = 48;
  TestNetwork network(plan);
  start_storm(network, 0.5);
  network.historian.reset();
  network.run_for(4 * 3600);
  EXPECT_GT(network.sites[7].log->get_backlog_count(), 1400);
  network.start_historian();
  network.run_for(3 * 3600);
  expect_complete_logs(network);
}

TEST(Upload, P2ARelayServesFarMoreSendersThanItsTableHolds) {
  NetworkPlan plan = make_chain_plan(2);
  while (plan.site_count < 5 * kMaxNeighbours) {
    plan.links.emplace_back(1, plan.site_count++);
  }
  plan.spool_capacity = 1024;
  TestNetwork network(plan);
  start_storm(network, 0.02);
  network.run_for(600);
  expect_complete_logs(network);
}

TEST(Upload, P2RoutesAroundADeadRelayAndBack) {
  NetworkPlan plan = make_chain_plan(9);
  plan.links.emplace_back(8, 0);
  TestNetwork network(plan);
  start_storm(network);
  network.run_for(600);
  network.sites[1].stop();
  const RecordKey key = network.sites[2].log->get_last_key();
  network.run_for(1500);
  EXPECT_GT(get_stored_key(network, 2), key);
  network.sites[1].boot();
  network.run_for(600);
  network.sites[8].stop();
  const RecordKey later_key = network.sites[7].log->get_last_key();
  network.run_for(1500);
  EXPECT_GT(get_stored_key(network, 7), later_key);
  network.sites[8].boot();
  expect_complete_logs(network);
}

TEST(Upload, FramesThatWaitedThroughAPauseDoNotDelayADetour) {
  NetworkPlan plan = make_chain_plan(9);
  plan.links.emplace_back(8, 0);
  TestNetwork network(plan);
  std::vector<uint8_t> frame;
  network.alter_packet = [&](SiteIndex sender, std::vector<uint8_t>& packet) {
    frame = sender == 1 && LinkFrameReader(packet).is_valid() ? packet : frame;
  };
  start_storm(network);
  network.run_for(600);
  network.sites[1].stop();
  network.run_for(40);
  for (int64_t waited_ms = 360'000; waited_ms > 0; waited_ms -= 60'000) {
    network.sites[2].uplink->handle_frame(Instant{Duration{network.now_ms}}, 0, frame, Duration{waited_ms});
  }
  const RecordKey key = network.sites[2].log->get_last_key();
  network.run_for(1500);
  EXPECT_GT(get_stored_key(network, 2), key);
}

TEST(Upload, P2RecordsThatABootCouldNotReadArriveOnceTheyAreReadable) {
  for (const bool boots_again : {false, true}) {
    TestNetwork network(make_chain_plan(2));
    TestSite& site = network.sites[1];
    network.run_for(600);
    const RecordKey first_key = site.log->get_next_append_key();
    for (int count = 0; count < 40; ++count) {
      site.log->append(make_mode_record(network.now_ms, OperatingMode::kMesh));
    }
    ASSERT_TRUE(site.log->commit());
    const RecordKey last_key = site.log->get_last_key();
    site.disk.unreadable_offset = get_log_offset(site.config.log) + first_key.sequence * kLogSlotSize;
    site.disk.unreadable_size = 64 * kLogSlotSize;
    site.boot();
    network.run_for(900);
    ASSERT_EQ(get_stored_key(network, 1).epoch, 2);
    site.disk.unreadable_offset = UINT64_MAX;
    if (boots_again) {
      site.boot();
    }
    network.run_for(2700);
    EXPECT_EQ(std::ranges::count_if(network.read_records(1),
                                    [](const StoredRecord& stored) {
                                      return stored.record.key.epoch == 1 &&
                                             stored.record.kind != RecordKind::kGap;
                                    }),
              last_key.sequence)
        << boots_again;
  }
}

TEST(Upload, ARouteThatReversesMultipliesNoItem) {
  NetworkPlan plan = make_chain_plan(9);
  plan.links.emplace_back(8, 0);
  plan.spool_capacity = 1024;
  TestNetwork network(plan);
  start_storm(network);
  network.historian.reset();
  for (const bool is_cut_off : {true, false, true, false}) {
    network.sites[1].is_cut_off = is_cut_off;
    network.run_for(900);
  }
  ControllerStorage storage;
  Spool spool(network.sites[2].config, storage.reset(), network.sites[2].disk);
  spool.recover();
  std::set<SpoolBuffer> items;
  for (uint32_t index = 0; index < spool.get_end(); ++index) {
    SpoolBuffer buffer;
    std::fill(buffer.begin() + std::ssize(spool.read(index, buffer)), buffer.end(), 0);
    items.insert(buffer);
  }
  EXPECT_GT(items.size(), 100);
  EXPECT_EQ(spool.get_count(), items.size());
  network.start_historian();
  expect_complete_logs(network);
}

TEST(Upload, P2ARelayThatMissedACommitPassesTheSameItemToAnEmptyHistorian) {
  TestNetwork network(make_chain_plan(8));
  network.run_for(1200);
  network.sites[7].boot();
  while (get_stored_key(network, 7).epoch < 2) {
    ASSERT_LT(network.now_ms, 3'600'000);
    network.run_for(5);
  }
  network.run_for(70);
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  network.run_for(1500);
  EXPECT_EQ(get_stored_key(network, 7).epoch, 2);
}

TEST(Upload, P2RoutesAroundADeadGateway) {
  NetworkPlan plan = make_chain_plan(7);
  plan.gateways = {0, 6};
  TestNetwork network(plan);
  start_storm(network);
  network.run_for(300);
  network.sites[0].stop();
  const RecordKey key = network.sites[1].log->get_last_key();
  network.run_for(1500);
  EXPECT_GT(get_stored_key(network, 1), key);
  network.sites[0].boot();
  expect_complete_logs(network);
}

TEST(Upload, P2ALoopThatIsCutOffRecovers) {
  NetworkPlan plan = make_chain_plan(7);
  plan.links.emplace_back(6, 2);
  TestNetwork network(plan);
  start_storm(network);
  network.sites[1].is_cut_off = true;
  network.run_for(2 * 3600);
  network.sites[1].is_cut_off = false;
  expect_complete_logs(network);
}

TEST(Upload, P2RelayCopiesSurviveTheOriginsDiskAndTheRelaysPowerLoss) {
  TestNetwork network(make_chain_plan(4));
  network.historian.reset();
  TestSite& origin = network.sites[3];
  origin.command_probability = 0.5;
  network.run_for(600);
  origin.command_probability = 0;
  network.run_for(280);
  origin.disk = {};
  for (TestSite& site : network.sites) {
    site.disk.lose_power(network.random);
    site.boot();
  }
  network.start_historian();
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 1);
  const std::vector<StoredRecord> records = network.read_records(3);
  EXPECT_EQ(std::ranges::count(records, RecordKind::kCommand,
                               [](const StoredRecord& stored) { return stored.record.kind; }),
            origin.sent_commands.size());
}

TEST(Upload, P2ARollbackOfRecordsThatNeverLeftShowsAsAGap) {
  TestNetwork network(make_chain_plan(3));
  TestSite& site = network.sites[2];
  network.run_for(600);
  const TestDisk snapshot = site.disk;
  site.is_cut_off = true;
  start_storm(network);
  network.run_for(600);
  site.disk = snapshot;
  site.boot();
  site.is_cut_off = false;
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 1);
}

TEST(Upload, P2RefillsAHistorianWithAnOldOrEmptyDisk) {
  for (const bool is_empty : {false, true}) {
    TestNetwork network(make_chain_plan(12));
    start_storm(network);
    network.run_for(1200);
    const std::filesystem::path backup = network.directory.get_path() / "backup.sqlite";
    network.historian->save_copy(backup);
    network.run_for(2400);
    network.historian.reset();
    remove_database(network.get_database_path());
    if (!is_empty) {
      std::filesystem::rename(backup, network.get_database_path());
    }
    network.start_historian();
    expect_complete_logs(network);
  }
}

TEST(Upload, P2ARefillWithoutAReplicaShowsOverwrittenRecordsAsAGap) {
  NetworkPlan plan = make_chain_plan(2);
  plan.record_capacity = 512;
  TestNetwork network(plan);
  network.run_for(10);
  network.sites[0].disk.bytes.resize(get_replica_offset(network.sites[0].config.log));
  network.sites[0].disk.is_full = true;
  network.sites[1].command_probability = 0.5;
  network.run_for(3 * 3600);
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  network.run_for(3600);
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 1);
  EXPECT_GT(network.read_records(1).size(), 512);
}

TEST(Upload, TheLargestSiteFitsInItsStorageBesideItsHost) {
  TestNetwork network(make_chain_plan(1));
  const std::vector<ActuatorConfig> actuators(kMaxActuators);
  const std::vector<NeighbourConfig> neighbours(kMaxNeighbours);
  SiteConfig config{.is_gateway = true,
                    .totaliser_count = kMaxTotalisers,
                    .actuators = actuators,
                    .neighbours = neighbours};
  config.log.spool_capacity = kMaxSpoolCapacity;
  config.has_rain_gauge = true;
  ControllerStorage storage;
  Arena& arena = storage.reset();
  SampleFilter filter(config);
  const Controller controller(config, network.sites[0], filter, arena, Instant(), 1);
  EXPECT_LE(arena.get_used_size(), ControllerStorage::kSize - 512);
}

NetworkPlan draw_plan(uint64_t seed) {
  Random random(derive_seed(seed, 1));
  NetworkPlan plan{static_cast<SiteIndex>(4 + random.draw_index(12))};
  plan.seed = seed;
  plan.spool_capacity = 64U << random.draw_index(3);
  for (SiteIndex site = 1; site < plan.site_count; ++site) {
    const SiteIndex parent = site - 1 - random.draw_index(std::min<uint32_t>(site, 3));
    plan.links.emplace_back(parent, site);
    if (parent > 0 && random.draw_bool(0.25)) {
      plan.links.emplace_back(random.draw_index(parent), site);
    }
    if (random.draw_bool(0.1)) {
      plan.gateways.push_back(site);
    }
  }
  return plan;
}

void inject_site_fault(TestNetwork& network, TestSite& site, TestDisk& snapshot, bool damages_disks) {
  Random& random = network.random;
  switch (random.draw_index(damages_disks ? 9 : 6)) {
    case 0:
      site.stop();
      break;
    case 1:
      site.disk.lose_power(random);
      site.boot();
      break;
    case 2:
      site.is_cut_off = !site.is_cut_off;
      break;
    case 3:
      site.disk.is_sync_failing = !site.disk.is_sync_failing;
      break;
    case 4:
      site.spill_ml = random.draw_index(2) * random.draw_index(100'000);
      break;
    case 5:
      snapshot = site.disk;
      site.boot();
      break;
    case 6:
      site.disk = snapshot;
      site.boot();
      break;
    case 7:
      site.disk = {};
      site.boot();
      break;
    default:
      for (int count = 0; count < 20 && !site.disk.bytes.empty(); ++count) {
        site.disk.bytes[random.draw_index(site.disk.bytes.size() / 4)] ^= 1U << random.draw_index(8);
      }
  }
}

void run_random_faults(uint64_t seed, bool damages_disks) {
  SCOPED_TRACE("seed " + std::to_string(seed));
  TestNetwork network(draw_plan(seed));
  Random& random = network.random;
  start_storm(network);
  std::vector<TestDisk> snapshots(network.sites.size());
  for (int fault = 0; fault < 60; ++fault) {
    network.run_for(1 + random.draw_index(120));
    const uint32_t index = random.draw_index(network.sites.size());
    if (random.draw_bool(0.85)) {
      inject_site_fault(network, network.sites[index], snapshots[index], damages_disks);
    } else if (!network.historian) {
      network.start_historian();
    } else if (network.historian.reset(); random.draw_bool(0.2)) {
      remove_database(network.get_database_path());
    }
  }
  for (TestSite& site : network.sites) {
    site.is_cut_off = site.disk.is_sync_failing = false;
    if (!site.log) {
      site.boot();
    }
  }
  if (!network.historian) {
    network.start_historian();
  }
  ASSERT_TRUE(network.drain_logs(3600));
  const size_t lost_gap_count = expect_consistent_logs(network);
  EXPECT_TRUE(damages_disks || lost_gap_count == 0);
}

// Each repetition continues with new seeds, so --gtest_repeat searches.
TEST(Upload, P2RandomCrashesAndPartitionsLoseNothing) {
  static uint64_t next_seed = 0;
  for (int count = 0; count < 25 && !HasFailure(); ++count) {
    run_random_faults(next_seed++, false);
  }
}

TEST(Upload, P2RandomDiskDamageLosesNothingSilently) {
  static uint64_t next_seed = 0;
  for (int count = 0; count < 25 && !HasFailure(); ++count) {
    run_random_faults(next_seed++, true);
  }
}

}  // namespace
}  // namespace stormmesh::test
