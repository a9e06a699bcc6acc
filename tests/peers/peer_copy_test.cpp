// Two historians with one gateway that sends chosen records to the first.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <numeric>

#include "common/postgres_server.h"
#include "common/reported_backup.h"
#include "core/protocol/status_frame.h"
#include "core/protocol/status_stamp.h"
#include "platform/support/random.h"
#include "services/historian/backup/restore.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/replication/key_ranges.h"
#include "services/historian/replication/peer_rows.h"
#include "services/historian/server/historian_server.h"
#include "services/historian/store/level_table.h"
#include "services/historian/store/record_store.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::Contains;
using testing::Not;

// The parameter is the second historian's store.
class PeerCopyTest : public testing::TestWithParam<std::string> {
 protected:
  PeerCopyTest() {
    locations[1] = GetParam() == "sqlite" ? StoreLocation(directory.get_path() / "historian-2.sqlite")
                                          : server.emplace().get_uri();
    start_historian(0);
  }

  void start_historian(size_t index) {
    historians[index].emplace(
        locations[index], catalogue,
        HistorianOptions{
            .boot_id = ++boot_count,
            .keys = derive_historian_keys({}, catalogue.size()),
            .send_to_gateway =
                [this, index](SiteIndex, std::span<const uint8_t> message) {
                  if (message[0] == kPollFrameTag) {
                    polled_rounds[index] =
                        ReportingMode{WireReader(message).read<PollHeader>().mode}.historian_boot;
                  }
                },
            .boot_ms = get_clock_ms(index),
            .replica_block_count = 0,
            .clock_step_ms = clock_step_ms,
            .historian_index = index,
            .peer_indices = list_peer_indices(index),
            .send_to_peer =
                [this, index](size_t peer_index, std::span<const uint8_t> message) {
                  EXPECT_LE(message.size(), kMaxBackhaulSize);
                  datagrams.emplace_back(peer_index, index, std::vector(message.begin(), message.end()));
                }});
  }

  int64_t get_clock_ms(size_t index) const { return now_ms + clock_leads_ms[index]; }

  std::vector<size_t> list_peer_indices(size_t index) const {
    std::vector<size_t> indices(historians.size());
    std::iota(indices.begin(), indices.end(), 0);
    std::erase(indices, index);
    return indices;
  }

  // From the gateway. Its stamp, if it has one, is the present.
  void send_status(size_t index, const StatusEntry& entry) {
    StatusEntryBuffer buffer;
    const size_t size = encode_status_entry(entry, false, buffer);
    const std::vector tagged = add_item_tag(std::span(buffer).first(size), derive_site_key_ring({}, 0));
    const uint8_t sequence = ++report_counts[index];
    std::array<uint8_t, kMaxBackhaulSize> report{};
    WireWriter writer(report);
    writer.write(
        ReportHeader{.sender = 0, .sequence = sequence, .newest_sequence = sequence, .next_report_s = 3600});
    writer.write_bytes(std::span(tagged).first(size + kStatusTagSize));
    const auto stamp = std::bit_cast<std::array<uint8_t, 4>>(convert_to_stamp(get_clock_ms(index)));
    writer.write_bytes(std::span(stamp).first(entry.has_stamp ? kStatusStampSize : 0));
    historians[index].value().handle_message(get_clock_ms(index), 0, writer.get_written());
    historians[index].value().commit(get_clock_ms(index));
  }

  // It reaches only one historian, `delay_ms` after its date.
  void send_level(size_t index, uint32_t depth_mm, int64_t delay_ms = 0) {
    send_status(index, {0, get_clock_ms(index) - delay_ms, Status{depth_mm}});
    ASSERT_TRUE(has_level(index, depth_mm));
  }

  bool has_level(size_t index, uint32_t depth_mm) const {
    return query_store(index, fmt::format("SELECT 1 FROM level_rows WHERE depth_mm = {}", depth_mm)) != 0;
  }

  bool is_missing_history(size_t index) const {
    return std::ranges::count(list_store_alarms(locations[index]), "missing_history") > 0;
  }

  void run_ticks(int count) {
    for (int tick = 0; tick < count; ++tick) {
      now_ms += kSamplePeriod.count();
      for (size_t index = 0; index < historians.size(); ++index) {
        if (std::optional<Historian>& historian = historians[index]) {
          historian->commit(get_clock_ms(index));
          historian->handle_tick(get_clock_ms(index));
        }
      }
      deliver_datagrams();
    }
  }

  void deliver_datagrams(size_t max_count = SIZE_MAX) {
    for (; !datagrams.empty() && max_count-- > 0; datagrams.pop_front()) {
      const auto& [index, sender_index, bytes] = datagrams.front();
      if (std::optional<Historian>& historian = historians[index]; historian && !random.draw_bool(loss)) {
        historian->handle_peer_message(get_clock_ms(index), sender_index, bytes);
      }
    }
  }

  // One tick of a deployment, whose historians commit once a second.
  void run_tick_with_commits() {
    run_ticks(1);
    for (int second = 1; second < 5; ++second) {
      now_ms += 1000;
      for (std::optional<Historian>& historian : historians) {
        historian.value().commit(now_ms);
      }
      deliver_datagrams();
    }
    now_ms -= 4000;
  }

  // As a deployment on a link with a round trip of 300 ms, which reorders some datagrams.
  void run_distant_historians(int64_t duration_s) {
    constexpr int64_t kDelayMs = 150;
    for (const int64_t end_ms = now_ms + 1000 * duration_s; now_ms < end_ms;) {
      now_ms += kDelayMs;
      for (size_t index = 1; index < datagrams.size(); index += 5) {
        std::swap(datagrams[index], datagrams[random.draw_index(index)]);
      }
      deliver_datagrams(datagrams.size());
      for (std::optional<Historian>& historian : historians) {
        if (now_ms % 1000 < kDelayMs || historian.value().has_full_batch()) {
          historian.value().commit(now_ms);
        }
        if (now_ms % kSamplePeriod.count() < kDelayMs) {
          historian.value().handle_tick(now_ms);
        }
      }
    }
  }

  // At the first historian, up to the present. A retired site is not awaited, so only these levels keep the
  // second one catching up.
  void start_with_levels(int64_t level_count) {
    for (CatalogueSite& site : catalogue) {
      site.is_retired = true;
    }
    start_historian(0);
    Database database(locations[0], StoreAccess::kReadWrite);
    Transaction transaction(database);
    Statement insert(database, "INSERT INTO level_rows VALUES(1, ?, -1, 300, NULL, ?)");
    for (int64_t index = 0; index < level_count; ++index) {
      insert.run(index * now_ms / level_count, kNoChecksum);
    }
    transaction.commit();
    start_historian(1);
  }

  // The second historian as its program runs it.
  HistorianServer make_second_server() {
    return {{locations[1], catalogue, derive_historian_keys({}, catalogue.size()), {}, 1, {0}},
            {},
            [this] {
              return HistorianOptions{.boot_id = ++boot_count,
                                      .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {},
                                      .replica_block_count = 0,
                                      .send_to_peer =
                                          [this](size_t index, std::span<const uint8_t> message) {
                                            datagrams.emplace_back(
                                                index, 1, std::vector(message.begin(), message.end()));
                                          }};
            },
            [](const std::runtime_error& /*error*/) { throw; }};
  }

  // Until nothing more happens at `now_ms`.
  void run_server(HistorianServer& second_server) {
    do {
      second_server.advance(now_ms);
      for (; !datagrams.empty(); datagrams.pop_front()) {
        if (const auto& [index, sender_index, bytes] = datagrams.front(); index == 0) {
          historians[0].value().handle_peer_message(now_ms, 1, bytes);
        } else {
          second_server.handle_message(now_ms, get_historian_id(0), Channel::kPeers, bytes);
        }
      }
    } while (second_server.get_next_timer_ms() <= now_ms);
  }

  // A boot and then readings, with the gateway's site.
  void send_epoch(uint32_t epoch, uint32_t record_count, RecordKey previous_key) {
    for (uint32_t sequence = 1; sequence <= record_count; ++sequence) {
      const Record record = sequence == 1
                                ? Record{{epoch, 1}, 0, RecordKind::kBoot, 0, 0, 0, pack_key(previous_key)}
                                : Record{{epoch, sequence}, 0, RecordKind::kOverflow, 0, 0, 0, ++reading_ml};
      gateway.send_records(historians[0].value(), 0, {&record, 1});
    }
  }

  std::vector<std::pair<Record, int64_t>> read_log(size_t index) const {
    std::vector<std::pair<Record, int64_t>> log;
    for (const StoredRecord& stored : read_all_records(locations[index])) {
      log.emplace_back(stored.record, stored.volume_ml);
    }
    std::ranges::sort(log, {}, [](const auto& row) { return row.first.key; });
    return log;
  }

  int64_t query_store(size_t index, std::string_view sql) const {
    Database database(locations[index], StoreAccess::kReadOnly);
    return query_integer(database, sql);
  }

  TemporaryDirectory directory;
  std::optional<PostgresServer> server;
  Catalogue catalogue = make_store_catalogue();
  std::array<StoreLocation, 3> locations{
      directory.get_path() / "historian.sqlite", {}, directory.get_path() / "historian-3.sqlite"};
  std::deque<std::optional<Historian>> historians{2};
  std::deque<std::tuple<size_t, size_t, std::vector<uint8_t>>> datagrams;  // To, from and the bytes.
  std::array<uint16_t, 3> polled_rounds{};  // In the last poll of each historian.
  std::array<int64_t, 3> clock_leads_ms{};
  std::array<uint8_t, 3> report_counts{};
  TestGateway gateway;
  Random random{1};
  double loss = 0;
  int64_t now_ms = 7'200'000;
  int64_t reading_ml = 0;
  int64_t clock_step_ms = 0;  // For start_historian.
  uint32_t boot_count = 0;
};

STORMMESH_TEST_BOTH_STORES(PeerCopyTest);

// A gateway that starts later passes on the round of whichever it hears last, and the sites answer only that.
TEST_P(PeerCopyTest, BothHistoriansPollWithARoundThatBeganAfterTheLaterBoot) {
  for (const int tick_count : {0, 3}) {
    start_historian(0);
    run_ticks(tick_count);
    const uint16_t earlier_round = polled_rounds[0];
    start_historian(1);
    run_ticks(3);
    EXPECT_EQ(polled_rounds[0], polled_rounds[1]);
    EXPECT_NE(polled_rounds[0], earlier_round);
    const std::array agreed_rounds = polled_rounds;
    run_ticks(100);
    EXPECT_EQ(polled_rounds, agreed_rounds);
  }
}

TEST_P(PeerCopyTest, AnEmptyStoreGetsEveryRecordVolumeAndGapDespiteLoss) {
  // More epochs than one request names, and every third has lost the end of the one before.
  for (uint32_t epoch = 1; epoch <= 100; ++epoch) {
    send_epoch(epoch, 20, epoch == 1 ? RecordKey{} : RecordKey{epoch - 1, epoch % 3 == 0 ? 0U : 20U});
  }
  run_ticks(1);
  ASSERT_GE(read_log(0).size(), 2000);
  loss = 0.1;
  start_historian(1);
  run_ticks(40);
  EXPECT_EQ(read_log(1), read_log(0));

  send_epoch(101, 5, {100, 20});
  run_ticks(20);
  EXPECT_EQ(read_log(1).back().first.key, (RecordKey{101, 5}));
}

TEST_P(PeerCopyTest, OneCommitTakesABoundedPartOfALongHistory) {
  send_epoch(1, 200'000, {});
  run_ticks(1);
  start_historian(1);
  run_ticks(2);
  EXPECT_GT(historians[1].value().get_last_key(0).sequence, 10'000);
  EXPECT_LT(historians[1].value().get_last_key(0).sequence, 150'000);
  run_ticks(4);
  EXPECT_EQ(historians[1].value().get_last_key(0).sequence, 200'000);
}

TEST_P(PeerCopyTest, AFullBatchDoesNotWaitForTheCommitPeriod) {
  send_epoch(1, 200'000, {});
  run_ticks(1);
  HistorianServer second_server = make_second_server();
  run_server(second_server);
  EXPECT_GT(second_server.find_historian()->get_last_key(0).sequence, 100'000);
}

TEST_P(PeerCopyTest, AnAnswerWhoseKeyIsDamagedEndsNoPass) {
  Database database(locations[0], StoreAccess::kReadWrite);
  PeerRowCopier rows;
  rows.restart_pass(now_ms, 1, database);
  while (const std::optional<RowRequest> request = rows.take_due_request(1)) {
    rows.handle_answer(
        1, *request,
        {.last_key = request->table_name == "level_rows" ? request->last_key : std::vector<int64_t>()});
  }
  EXPECT_TRUE(rows.has_open_pass(1));
}

TEST_P(PeerCopyTest, OneLongLogCrossesADistantLossyLinkInSecondsAndInOrder) {
  RecordKey last_key;
  for (const uint32_t record_count : {40'000, 300, 1024, 1, 1025, 60'000}) {
    send_epoch(last_key.epoch + 1, record_count, last_key);
    last_key = {last_key.epoch + 1, record_count};
  }
  run_ticks(1);
  datagrams.clear();
  loss = 0.1;
  start_historian(1);
  for (int second = 0; second < 30 && historians[1].value().get_last_key(0) < last_key; ++second) {
    run_distant_historians(1);
    ASSERT_EQ(query_store(1, "SELECT count(*) FROM held_records"), 0);
  }
  EXPECT_TRUE(read_log(1) == read_log(0));
}

TEST_P(PeerCopyTest, ARestartDuringTheCopyOfLevelsLeavesNoHole) {
  start_with_levels(0);
  // Sparse readings, and then whole cities at one time each, far apart.
  constexpr int64_t kLevelCount = 30'000;
  {
    Database database(locations[0], StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable table(database);
    for (int64_t index = 0; index < kLevelCount; ++index) {
      const bool is_sparse = index < kLevelCount / 2;
      table.insert_row({static_cast<SiteIndex>(is_sparse ? 1 : index % 1500),
                        (is_sparse ? index : index / 1500 * 1500) * 5000, index});
    }
    transaction.commit();
  }
  now_ms = kLevelCount * 5000;
  loss = 0.1;
  start_historian(0);
  start_historian(1);
  const auto count_levels = [&] { return query_store(1, "SELECT count(*) FROM level_rows"); };
  for (const int64_t expected_count : {kLevelCount / 3, kLevelCount}) {
    for (int second = 0; second < 45 && count_levels() < expected_count; ++second) {
      run_distant_historians(1);
    }
    ASSERT_GE(count_levels(), expected_count);
    EXPECT_GT(query_store(1, "SELECT peer_levels_ms FROM heartbeat"), 0);
    start_historian(1);
  }
}

// A retired site sends nothing, so only the peer shows that its log has more.
TEST_P(PeerCopyTest, ASiteIsMissingUntilItsRecordsHaveBeenCopied) {
  send_epoch(1, 200'000, {});
  run_ticks(1);
  for (CatalogueSite& site : catalogue) {
    site.is_retired = true;
  }
  start_historian(1);
  const auto read_stage = [&] { return HistorianReader(locations[1]).read_statuses().at(0).catch_up_stage; };
  run_ticks(2);
  ASSERT_LT(historians[1].value().get_last_key(0).sequence, 200'000);
  EXPECT_NE(read_stage(), CatchUpStage::kComplete);
  run_ticks(6);
  EXPECT_EQ(historians[1].value().get_last_key(0).sequence, 200'000);
  EXPECT_EQ(read_stage(), CatchUpStage::kComplete);
}

TEST_P(PeerCopyTest, ADamagedRecordComesBackFromThePeer) {
  send_epoch(1, 50, {});
  start_historian(1);
  run_ticks(3);
  run_sql(locations[1], "UPDATE record_rows SET amount = amount + 1 WHERE amount = 20");
  EXPECT_THROW(run_ticks(3), std::runtime_error);
  start_historian(1);
  run_ticks(5);
  EXPECT_EQ(read_log(1), read_log(0));
  EXPECT_THAT(list_store_alarms(locations[1]), Not(Contains("damaged_records")));
}

TEST_P(PeerCopyTest, LevelsAndAlarmActionsAreCopiedOnceAndTheLatestShelvingCounts) {
  start_historian(1);
  const auto store_action = [&](size_t index, AlarmActionKind kind, int64_t time_ms) {
    Database database(locations[index], StoreAccess::kReadWrite);
    store_alarm_actions(database,
                        std::array{AlarmAction{kind, {"spill", 1, 500}, "Zoë", time_ms, INT32_MAX}});
  };
  store_action(0, AlarmActionKind::kAcknowledge, 1000);
  store_action(0, AlarmActionKind::kShelve, 2000);
  store_action(1, AlarmActionKind::kUnshelve, 3000);
  std::vector<LevelRow> levels;
  {
    Database database(locations[0], StoreAccess::kReadWrite);
    Transaction transaction(database);
    LevelTable table(database);
    for (int64_t index = 0; index < 500; ++index) {
      levels.push_back({1, index * 5000, index % 2 == 0 ? std::nullopt : std::optional(index), 0, 50});
      table.insert_row(levels.back());
    }
    transaction.commit();
  }
  run_ticks(4);
  start_historian(0);
  run_ticks(4);
  for (const StoreLocation& location : std::span(locations).first(2)) {
    Database database(location, StoreAccess::kReadOnly);
    std::vector<LevelRow> stored_levels;
    scan_levels(database, [&](const LevelRow& row) { stored_levels.push_back(row); });
    EXPECT_EQ(stored_levels, levels);
    EXPECT_EQ(query_integer(database, "SELECT count(*) FROM alarm_actions"), 3);
    std::set<std::pair<AlarmActionKind, std::string>> actions;
    for (const AlarmAction& action : read_latest_alarm_actions(database)) {
      actions.emplace(action.kind, action.author);
    }
    EXPECT_THAT(actions, testing::ElementsAre(testing::Pair(AlarmActionKind::kAcknowledge, "Zoë"),
                                              testing::Pair(AlarmActionKind::kUnshelve, "Zoë")));
  }
}

TEST_P(PeerCopyTest, AnEmptyStoreIsCatchingUpUntilItHasEveryLevelUpToThePresent) {
  // More than one commit takes.
  constexpr int64_t kLevelCount = 60'000;
  start_with_levels(kLevelCount);
  Database database(locations[1], StoreAccess::kReadOnly);
  const auto is_catching_up = [&] {
    return query_integer(database, "SELECT is_catching_up FROM heartbeat") != 0;
  };
  run_ticks(1);
  for (int tick = 0; tick < 20 && is_catching_up(); ++tick) {
    run_ticks(1);
  }
  EXPECT_FALSE(is_catching_up());
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM level_rows"), kLevelCount);
}

TEST_P(PeerCopyTest, LevelsAreCopiedFarFasterThanACityMakesThemDespiteLoss) {
  // 2,400 sites make them in half an hour of a storm, and the copy has one minute.
  constexpr int64_t kLevelCount = 60'000;
  loss = 0.05;
  start_with_levels(kLevelCount);
  for (int tick = 0; tick < 12; ++tick) {
    run_tick_with_commits();
  }
  Database database(locations[1], StoreAccess::kReadOnly);
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM level_rows"), kLevelCount);
  EXPECT_EQ(query_integer(database, "SELECT is_catching_up FROM heartbeat"), 0);
}

TEST_P(PeerCopyTest, APassEndsAlthoughEachSlowAnswerHasNewLevels) {
  start_with_levels(100);
  Database database(locations[0], StoreAccess::kReadWrite);
  // Each way takes 2 s, and every second has a level.
  for (int second = 1; second <= 180; ++second) {
    now_ms += 1000;
    Statement(database, "INSERT INTO level_rows VALUES(1, ?, -1, 300, NULL, 0)").run(now_ms - 1000);
    deliver_datagrams(second % 2 == 0 ? datagrams.size() : 0);
    for (std::optional<Historian>& historian : historians) {
      historian.value().commit(now_ms);
      if (second % 10 == 0) {
        historian.value().handle_tick(now_ms);
      }
    }
  }
  EXPECT_EQ(query_store(1, "SELECT is_catching_up FROM heartbeat"), 0);
}

TEST_P(PeerCopyTest, ARefillThatASilentPeerInterruptsIsCatchingUpAcrossBoots) {
  constexpr int64_t kLevelCount = 60'000;
  start_with_levels(kLevelCount);
  run_ticks(2);
  ASSERT_LT(query_store(1, "SELECT count(*) FROM level_rows"), kLevelCount);
  loss = 1;
  for (int boot = 0; boot < 2; ++boot) {
    run_ticks(30);
    EXPECT_EQ(query_store(1, "SELECT is_catching_up FROM heartbeat"), 1);
    EXPECT_THAT(list_store_alarms(locations[1]), Contains("missing_history"));
    start_historian(1);
  }
  loss = 0;
  run_ticks(20);
  EXPECT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), kLevelCount);
  EXPECT_THAT(list_store_alarms(locations[1]), Not(Contains("missing_history")));

  // A complete store needs no peer.
  historians[0].reset();
  start_historian(1);
  run_ticks(30);
  EXPECT_EQ(query_store(1, "SELECT is_catching_up FROM heartbeat"), 0);
}

TEST_P(PeerCopyTest, KnownBugLevelsAreLostWithASecondDiskDuringARefill) {
  constexpr int64_t kLevelCount = 60'000;
  start_with_levels(kLevelCount);
  run_ticks(2);
  locations[0] = directory.get_path() / "replaced.sqlite";
  start_historian(0);
  run_ticks(20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), kLevelCount),
                          "kLevelCount");
}

TEST_P(PeerCopyTest, ACopyOfAPeerThatHasFallenSilentAllowsNoRemoval) {
  start_with_levels(100);
  run_ticks(6);
  ASSERT_NE(historians[1].value().list_copied_boot_ids()[0], 0);
  loss = 1;
  run_ticks(20);
  EXPECT_EQ(historians[1].value().list_copied_boot_ids()[0], 0);
}

TEST_P(PeerCopyTest, LevelsThatAPeerRegainsFromABackupAreCopied) {
  start_with_levels(1000);
  const std::filesystem::path backup_path = directory.get_path() / "backup.sqlite";
  back_up_and_report(locations[0], backup_path);
  run_sql(locations[0], "DELETE FROM level_rows WHERE time_ms < 3600000");
  run_ticks(6);
  ASSERT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), 500);
  historians[0].reset();
  historians[1].reset();
  restore_store({locations[0], catalogue, derive_historian_keys({}, catalogue.size()), backup_path});
  start_historian(0);
  start_historian(1);
  run_ticks(6);
  EXPECT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), 1000);
}

TEST_P(PeerCopyTest, ALevelIsCopiedHoweverLateItArrives) {
  now_ms = 20'000'000;
  start_with_levels(1000);
  run_ticks(6);
  send_level(0, 1, 3'600'000);
  run_ticks(4);
  EXPECT_TRUE(has_level(1, 1));

  // Each moves the horizon further back while the peer is down.
  historians[1].reset();
  send_level(0, 2, 8'000'000);
  send_level(0, 3, 12'000'000);
  now_ms += 3'600'000;
  start_historian(0);
  start_historian(1);
  run_ticks(6);
  EXPECT_TRUE(has_level(1, 2));
  EXPECT_TRUE(has_level(1, 3));
  EXPECT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), 1003);
}

// Until then it has one copy, and no alarm says so.
TEST_P(PeerCopyTest, KnownBugALevelThatArrivesOutOfOrderIsCopiedAfterHalfAnHour) {
  now_ms = 20'000'000;
  start_with_levels(1000);
  run_ticks(6);
  ASSERT_TRUE(has_level(1, 300));
  send_level(0, 1, 120'000);
  now_ms += 600'000;
  run_ticks(6);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_level(1, 1) || is_missing_history(1)), "has_level");
  now_ms += 1'260'000;
  run_ticks(12);
  EXPECT_TRUE(has_level(1, 1));
}

TEST_P(PeerCopyTest, ALevelIsCopiedWhateverThePeersClockShows) {
  now_ms = 20'000'000;
  start_with_levels(1000);
  uint32_t depth_mm = 0;
  for (const int64_t lead_ms : {-7'200'000, 7'200'000}) {
    run_ticks(6);
    clock_leads_ms[0] = lead_ms;
    start_historian(0);
    run_ticks(6);
    send_level(0, ++depth_mm);
    run_ticks(4);
    EXPECT_TRUE(has_level(1, depth_mm)) << lead_ms;
  }
}

TEST_P(PeerCopyTest, AHistorianWithAWrongClockMisdatesNoLevelAndMeasuresNoLead) {
  catalogue[1].is_retired = true;  // So that the gateway is a majority.
  now_ms = 20'000'000;
  start_historian(0);
  uint32_t level_count = 0;
  for (const int64_t lead_ms : {900'000, -7'200'000}) {
    clock_leads_ms[1] = lead_ms;
    start_historian(1);
    run_ticks(2);
    const Status status{.depth_mm = ++level_count, .progress = UploadProgress{.last_key = {1, 1}}};
    send_status(0, {0, now_ms, status, true});
    send_status(1, {0, now_ms, status, true});
    now_ms += 10'000'000;
    run_ticks(6);
    for (const size_t index : {0, 1}) {
      EXPECT_EQ(query_store(index, "SELECT count(*) FROM level_rows"), level_count) << lead_ms;
      EXPECT_EQ(query_store(index, "SELECT count(*) FROM clock_steps WHERE step_ms = 0"), 1) << lead_ms;
    }
  }
}

TEST_P(PeerCopyTest, SitesThatBootWithAPeersWrongClockOutvoteNoRightHistorian) {
  catalogue[1].is_retired = true;
  start_historian(0);
  run_ticks(3);
  const auto send_stamped_level = [&](uint32_t depth_mm, uint32_t epoch) {
    const Status status{
        .depth_mm = depth_mm,
        .progress = UploadProgress{.last_key = {epoch, 1}, .historian_boot = polled_rounds[0]}};
    send_status(0, {0, get_clock_ms(1), status, true});
    EXPECT_EQ(query_store(0, fmt::format("SELECT time_ms FROM level_rows WHERE depth_mm = {}", depth_mm)),
              now_ms);
  };
  send_stamped_level(1, 1);
  // A power cut stops the clocks of the site and of the second historian.
  now_ms += 1'000'000;
  clock_leads_ms[1] = -900'000;
  start_historian(1);
  run_ticks(2);
  send_stamped_level(2, 2);
  start_historian(0);
  run_ticks(2);
  send_stamped_level(3, 2);
  // A second one also restarts the first historian.
  now_ms += 1'000'000;
  clock_leads_ms[1] = -1'800'000;
  start_historian(0);
  start_historian(1);
  run_ticks(2);
  send_stamped_level(4, 3);
}

TEST_P(PeerCopyTest, AClockThatIsSetBackMisdatesNoLevelBeforeThePeerAndTheSitesAnswer) {
  clock_leads_ms[1] = clock_step_ms = -900'000;
  start_historian(1);
  for (const uint32_t depth_mm : {1, 2}) {
    send_status(1, {0, now_ms, Status{depth_mm}});
    EXPECT_EQ(query_store(1, "SELECT max(time_ms) FROM level_rows"), now_ms);
    run_ticks(2);
  }
}

TEST_P(PeerCopyTest, AStartWithASlowClockMisdatesNoLevelThatPrecedesThePeersAnswer) {
  clock_leads_ms[1] = -900'000;
  start_historian(1);
  const int64_t date_ms = now_ms;
  send_status(1, {0, date_ms, Status{1}});
  run_ticks(4);
  EXPECT_EQ(query_store(1, "SELECT min(time_ms) FROM level_rows"), date_ms);
}

TEST_P(PeerCopyTest, KnownBugAWrongClockWithoutAPeerMisdatesLevelsInEveryStore) {
  clock_leads_ms[1] = 900'000;
  loss = 1;
  start_historian(1);
  run_ticks(4);
  loss = 0;
  const Status status{.depth_mm = 1, .progress = UploadProgress{.last_key = {1, 1}}};
  send_status(0, {0, now_ms, status, true});
  send_status(1, {0, now_ms, status, true});
  run_ticks(6);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(query_store(0, "SELECT count(*) FROM level_rows"), 1), "level_rows");
}

TEST_P(PeerCopyTest, TheCopyThatAllowsARemovalHasTheLevelsOfAClockThatWasAhead) {
  clock_leads_ms[0] = 7'200'000;
  start_with_levels(1000);
  send_level(0, 1);
  clock_leads_ms[0] = 0;
  start_historian(0);
  run_ticks(6);
  ASSERT_EQ(historians[1].value().list_copied_boot_ids()[0], boot_count);
  EXPECT_TRUE(has_level(1, 1));
}

TEST_P(PeerCopyTest, ARestartBesideASilentPeerIsMissingHistoryUntilItsLevelsAreCopied) {
  start_with_levels(100);
  run_ticks(6);
  historians[1].reset();
  send_level(0, 1);
  historians[0].reset();
  start_historian(1);
  for (int tick = 0; tick < 30; ++tick) {
    run_ticks(1);
    ASSERT_TRUE(query_store(1, "SELECT is_catching_up FROM heartbeat") != 0 || is_missing_history(1)) << tick;
  }
  // Readers must not prefer a store that is cut off.
  EXPECT_EQ(query_store(1, "SELECT is_catching_up FROM heartbeat"), 0);
  start_historian(0);
  run_ticks(4);
  EXPECT_TRUE(has_level(1, 1));
  EXPECT_FALSE(is_missing_history(1));

  historians[0].reset();
  run_ticks(30);
  EXPECT_FALSE(is_missing_history(1));
}

TEST_P(PeerCopyTest, APartitionFromThePeerAndAGatewayIsMissingHistoryUntilTheLevelsAreCopied) {
  start_historian(1);
  run_ticks(6);
  send_level(0, 1);
  run_ticks(2);
  loss = 1;
  run_ticks(30);
  send_level(0, 2, 600'000);
  run_ticks(2);
  EXPECT_TRUE(is_missing_history(1));
  loss = 0;
  run_ticks(4);
  EXPECT_TRUE(has_level(1, 2));
  EXPECT_FALSE(is_missing_history(1));
}

TEST_P(PeerCopyTest, ARestartInAPartitionIsMissingHistoryUntilTheLevelsAreCopied) {
  start_with_levels(100);
  run_ticks(6);
  loss = 1;
  run_ticks(30);
  send_level(0, 1);
  for (int boot = 0; boot < 2; ++boot) {
    start_historian(1);
    for (int tick = 0; tick < 30; ++tick) {
      run_ticks(1);
      ASSERT_TRUE(query_store(1, "SELECT is_catching_up FROM heartbeat") != 0 || is_missing_history(1))
          << tick;
    }
  }
  ASSERT_FALSE(has_level(1, 1));
  loss = 0;
  run_ticks(4);
  EXPECT_TRUE(has_level(1, 1));
  EXPECT_FALSE(is_missing_history(1));
}

TEST_P(PeerCopyTest, APeerThatHasCaughtUpStandsForADeadThirdHistorian) {
  historians.resize(3);
  start_with_levels(1000);
  start_historian(2);
  run_ticks(6);
  historians[2].reset();
  run_ticks(30);
  start_historian(0);
  run_ticks(30);
  EXPECT_FALSE(is_missing_history(0));

  // A new store awaits both peers, and the first is still catching up at its first answer.
  historians[1].reset();
  start_historian(0);
  locations[1] = directory.get_path() / "replaced.sqlite";
  start_historian(1);
  run_ticks(30);
  EXPECT_EQ(query_store(1, "SELECT count(*) FROM level_rows"), 1000);
  EXPECT_EQ(query_store(1, "SELECT is_catching_up FROM heartbeat"), 0);
}

TEST_P(PeerCopyTest, ConflictsAndLateClockStepsAreCopied) {
  start_historian(1);
  Database database(locations[0], StoreAccess::kReadWrite);
  // Three for each key, so that some keys span two messages.
  for (uint8_t index = 0; index < 120; ++index) {
    Statement(database, "INSERT INTO conflicts VALUES(0, 1, ?, ?)")
        .run(index / 3, std::vector<uint8_t>(40, index));
  }
  for (const int site : {1, 0}) {
    Statement(database, "INSERT INTO clock_steps VALUES(?, ?, ?, ?, ?)")
        .run_with_checksum(site, 2, 1, 60'000);
    now_ms += 1'800'000;
    run_ticks(4);
  }
  EXPECT_EQ(query_store(1, "SELECT count(*) FROM clock_steps"), 2);
  start_historian(0);
  run_ticks(4);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(query_store(index, "SELECT count(*) FROM conflicts"), 120);
  }
}

class FrozenVolumeTest : public PeerCopyTest {
 protected:
  // Makes the first store a migrated one, in which an earlier release has booked 500 ml more.
  void freeze_other_volume() {
    historians[0].reset();
    const auto [record, stored_ml] = read_log(0).back();
    {
      Database database(locations[0], StoreAccess::kHistorian);
      Transaction transaction(database);
      RecordStore(database, catalogue.size())
          .update_volume(0, record.key, get_booked_volume_ml(stored_ml) + 500);
      database.execute(
          "UPDATE totalisers SET total_ml = total_ml + 500, checksum = 0 WHERE site_id = 0 AND asset_id = 0");
      database.execute("UPDATE meter_ledgers SET frozen_key = -1, checksum = 0");
      database.execute("INSERT INTO unlisted_frozen_sites VALUES(0)");
      transaction.commit();
    }
    expected_log = read_log(0);
    expected_total_ml = query_store(0, kTotalQuery);
    start_historian(0);
  }

  void expect_frozen_volumes(size_t index) const {
    EXPECT_EQ(read_log(index), expected_log);
    EXPECT_EQ(query_store(index, kTotalQuery), expected_total_ml);
    EXPECT_EQ(query_store(index, "SELECT count(*) FROM frozen_volumes"), 1);
  }

  static constexpr const char* kTotalQuery = "SELECT max(total_ml) FROM totalisers";
  std::vector<std::pair<Record, int64_t>> expected_log;
  int64_t expected_total_ml = 0;
};

STORMMESH_TEST_BOTH_STORES(FrozenVolumeTest);

TEST_P(FrozenVolumeTest, AVolumeThatAnEarlierReleaseBookedPassesToANewStoreAndBack) {
  send_epoch(1, 5, {});
  run_ticks(1);
  freeze_other_volume();
  run_ticks(1);
  start_historian(1);
  run_ticks(12);
  expect_frozen_volumes(0);
  expect_frozen_volumes(1);
  historians[0].reset();
  locations[0] = directory.get_path() / "replaced.sqlite";
  start_historian(0);
  run_ticks(12);
  expect_frozen_volumes(0);
}

TEST_P(FrozenVolumeTest, AStoreThatHasDerivedAnotherVolumeTakesTheBookedOne) {
  send_epoch(1, 5, {});
  start_historian(1);
  run_ticks(12);
  ASSERT_EQ(read_log(1).size(), 5);
  freeze_other_volume();
  run_ticks(12);
  expect_frozen_volumes(1);
}

TEST_P(PeerCopyTest, ASilentPeerRaisesAnAlarmAndHoldsUpNoCommit) {
  send_epoch(1, 3, {});
  run_ticks(1);
  EXPECT_EQ(read_log(0).size(), 3);
  EXPECT_THAT(list_store_alarms(locations[0]), Not(Contains("historian_down")));
  run_ticks(16);
  EXPECT_THAT(list_store_alarms(locations[0]), Contains("historian_down"));
  start_historian(1);
  run_ticks(4);
  EXPECT_THAT(list_store_alarms(locations[0]), Not(Contains("historian_down")));
}

TEST_P(PeerCopyTest, ASecondSilentPeerRaisesTheAlarmAgain) {
  const auto read_raised_ms = [&] {
    Database database(locations[0], StoreAccess::kReadOnly);
    std::vector<StoreAlarm> alarms = read_store_alarms(database);
    std::erase_if(alarms,
                  [](const StoreAlarm& alarm) { return alarm.kind != StoreAlarmKind::kHistorianDown; });
    return alarms.at(0).raised_ms;
  };
  historians.resize(3);
  start_historian(0);
  start_historian(1);
  run_ticks(24);
  const int64_t first_ms = read_raised_ms();
  run_ticks(24);
  EXPECT_EQ(read_raised_ms(), first_ms);
  historians[1].reset();
  run_ticks(24);
  EXPECT_GT(read_raised_ms(), first_ms);
}

TEST(KeyRangesTest, TheMissingRangesAreTheComplementAboveTheCursor) {
  KeySet keys;
  keys.insert(KeyRange{{1, 1}, {1, 4}});
  keys.insert(KeyRange{{1, 8}, {1, 9}});
  const std::vector ranges = list_missing_ranges(keys, {1, 5});
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(std::pair(ranges[0].first, ranges[0].last), std::pair(RecordKey{1, 6}, RecordKey{1, 7}));
  EXPECT_EQ(std::pair(ranges[1].first, ranges[1].last), std::pair(RecordKey{1, 10}, kMaxRecordKey));
}

}  // namespace
}  // namespace stormmesh::test
