// P3: a replay from a checkpoint gives the volumes of a replay of the whole log, and reads no older record.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/files.h"
#include "log/test_gateway.h"
#include "platform/support/random.h"
#include "services/historian/meters/site_meters.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kHourMs = 3'600'000;
constexpr int64_t kDayMs = 24 * kHourMs;

class Store {
 public:
  // A historian without readers keeps no checkpoints.
  explicit Store(bool uses_checkpoints) : uses_checkpoints_(uses_checkpoints) { restart_historian(); }

  void restart_historian() {
    Catalogue catalogue{{"A", {}, {{"CSO", true}}, true}, {"B", {}, {{"CSO", true}}}};
    catalogue[1].totalisers[0].generation = 2;
    HistorianOptions options{++boot_id_, derive_historian_keys({}, 2),
                             [](SiteIndex, std::span<const uint8_t>) {}};
    options.has_readers = uses_checkpoints_;
    historian_.emplace(get_path(), catalogue, options);
  }

  void execute_offline(const std::string& sql) {
    historian_.reset();
    Database(get_path(), StoreAccess::kHistorian).execute(sql);
    restart_historian();
  }

  void commit_records(SiteIndex site, std::span<const Record> records) {
    gateway_.send_records(*historian_, site, records);
    historian_->commit(0);
  }

  void commit_absence(SiteIndex site, Absence absence) {
    ItemBuffer buffer;
    gateway_.send_item(*historian_, encode_absence(site, absence, buffer));
  }

  std::filesystem::path get_path() const { return directory_.get_path() / "historian.sqlite"; }

  // The volumes, and then each ledger's sums.
  std::vector<int64_t> read_results() const {
    const HistorianReader reader(get_path());
    std::vector<int64_t> results;
    reader.scan_records([&](const StoredRecord& stored) { results.push_back(stored.volume_ml); });
    for (const std::vector<MeterLedger>& ledgers : reader.read_ledgers()) {
      results.insert(results.end(),
                     {ledgers[0].total_ml, ledgers[0].suspect_ml, ledgers[0].has_unknown_volume ? 1 : 0});
    }
    return results;
  }

 private:
  TemporaryDirectory directory_;
  bool uses_checkpoints_;
  uint32_t boot_id_ = 0;
  TestGateway gateway_;
  std::optional<Historian> historian_;
};

class MeterCheckpoints : public testing::TestWithParam<uint64_t> {
 protected:
  void log_boot(SiteIndex site) {
    const RecordKey previous = std::exchange(keys[site], {keys[site].epoch + 1, 1});
    batches[site].push_back({keys[site], now_ms, RecordKind::kBoot, 0, 0, 0, pack_key(previous)});
  }

  void log_reading(SiteIndex site) {
    batches[site].push_back(make_overflow_record(now_ms, 0, SpillPhase::kIdle, count_ml));
    batches[site].back().key = keys[site] = get_next_key(keys[site]);
  }

  void commit_batches() {
    for (const SiteIndex site : {0, 1}) {
      for (Store& store : stores) {
        store.commit_records(site, batches[site]);
      }
      batches[site].clear();
    }
  }

  // Of `step_ml` each, every 6 hours.
  void log_days(int day_count, int64_t step_ml) {
    for (int index = 1; index <= 4 * day_count; ++index) {
      now_ms += 6 * kHourMs;
      count_ml += step_ml;
      log_reading(0);
      if (index % 8 == 0 || index == 4 * day_count) {
        commit_batches();
      }
    }
  }

  // Returns whether the old site has booted after the move.
  bool log_random_history(uint64_t seed);

  int64_t read_total_ml() const {
    const auto ledgers = HistorianReader(stores[0].get_path()).read_ledgers();
    return ledgers[0][0].total_ml + ledgers[1][0].total_ml;
  }

  std::array<Store, 2> stores{Store(true), Store(false)};
  std::array<RecordKey, 2> keys{};
  std::array<std::vector<Record>, 2> batches;
  int64_t now_ms = 0;
  int64_t count_ml = 0;
};

TEST_F(MeterCheckpoints, AReplayReadsNoRecordOlderThanTwoWeeks) {
  log_boot(0);
  log_days(60, 1000);
  // A replay that came to one of these would lose its volume.
  stores[0].execute_offline(
      fmt::format("UPDATE record_rows SET volume_ml = 0, amount = 0, checksum = NULL, code = code | 4096 "
                  "WHERE time_ms BETWEEN 1 AND {}",
                  now_ms - 13 * kDayMs));
  count_ml -= 1000;
  log_days(1, 0);
  const MeterLedger ledger = HistorianReader(stores[0].get_path()).read_ledgers()[0][0];
  EXPECT_EQ(ledger.total_ml, 239'000);
  EXPECT_EQ(ledger.suspect_ml, 1000);
}

TEST_F(MeterCheckpoints, AReturnToTheOldCountAfterMonthsIsSuspect) {
  log_boot(0);
  log_days(10, 1000);
  count_ml = 0;
  log_days(60, 0);
  count_ml = 40'000;
  log_days(1, 0);
  EXPECT_EQ(HistorianReader(stores[0].get_path()).read_ledgers()[0][0].suspect_ml, 40'000);
}

TEST_F(MeterCheckpoints, ABacklogOfTheNewSiteThatSpansTheEndOfAnOverlapBooksNothingTwice) {
  log_boot(0);
  log_days(1, 1000);
  log_boot(1);
  log_reading(1);
  commit_batches();
  log_days(1, 1000);
  log_reading(1);
  now_ms += 2 * kDayMs;
  log_reading(1);
  commit_batches();
  const auto ledgers = HistorianReader(stores[0].get_path()).read_ledgers();
  EXPECT_EQ(ledgers[0][0].total_ml + ledgers[1][0].total_ml, 8000);
}

TEST_F(MeterCheckpoints, ADamagedCheckpointIsSkipped) {
  log_boot(0);
  log_days(30, 1000);
  stores[0].execute_offline("UPDATE meter_checkpoints SET total_ml = 7");
  log_days(1, -1000);
  EXPECT_EQ(stores[0].read_results(), stores[1].read_results());
}

// With falls, wrong values, boots, a move with an overlap, late records and restarts of the historian.
bool MeterCheckpoints::log_random_history(uint64_t seed) {
  Random random(seed);
  const int64_t move_ms = random.draw_index(120) * kDayMs;
  const int64_t old_site_end_ms = move_ms + (static_cast<int64_t>(random.draw_index(20)) - 5) * kDayMs;
  const double fault_probability = random.draw_bool(0.5) ? 0.01 : 0.1;
  std::vector<Record> late_records;
  int64_t water_ml = 0;
  bool has_outdated_boot = false;
  for (; now_ms < 100 * kDayMs; now_ms += 4 * kHourMs) {
    const int64_t step_ml = random.draw_bool(0.3) ? 1000 * random.draw_index(100) : 0;
    water_ml += step_ml;
    count_ml += step_ml;
    if (random.draw_bool(fault_probability)) {
      count_ml =
          random.draw_bool(0.3) ? 0 : std::max<int64_t>(0, count_ml - int64_t{1000} * random.draw_index(100));
    }
    for (const SiteIndex site : {0, 1}) {
      if (site == 0 ? now_ms <= old_site_end_ms : now_ms >= move_ms) {
        if (keys[site].epoch == 0 || random.draw_bool(0.01)) {
          has_outdated_boot |= site == 0 && now_ms > move_ms;
          log_boot(site);
        }
        log_reading(site);
      }
    }
    if (batches[0].size() == 3 && batches[0][1].kind == RecordKind::kOverflow && random.draw_bool(0.03)) {
      late_records.push_back(batches[0][1]);
      batches[0].erase(batches[0].begin() + 1);
      for (Store& store : stores) {
        store.commit_absence(0, {batches[0][0].key, batches[0][1].key});
      }
      commit_batches();
    } else if (random.draw_bool(0.2)) {
      commit_batches();
    }
    if (batches[0].empty() && random.draw_bool(0.05)) {
      batches[0] = std::exchange(late_records, {});
      commit_batches();
      stores[0].restart_historian();
    }
  }
  commit_batches();
  const auto ledgers = HistorianReader(stores[0].get_path()).read_ledgers();
  EXPECT_LE(ledgers[0][0].total_ml + ledgers[1][0].total_ml, water_ml);
  return has_outdated_boot;
}

TEST_P(MeterCheckpoints, GiveTheResultsOfWholeLogs) {
  if (const bool has_outdated_boot = log_random_history(GetParam()); !has_outdated_boot) {
    EXPECT_THAT(stores[0].read_results(), testing::ElementsAreArray(stores[1].read_results()));
  }
  Database database(stores[0].get_path(), StoreAccess::kReadOnly);
  EXPECT_GE(query_integer(database, "SELECT count(*) FROM meter_checkpoints"), 12);
}

// The first interval of such a boot starts at the other site's last reading, which keeps changing.
TEST_F(MeterCheckpoints, KnownBugABootOfTheOldSiteAfterAMoveGivesOtherResultsThanWholeLogs) {
  ASSERT_TRUE(log_random_history(3));
  const bool are_equal = stores[0].read_results() == stores[1].read_results();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_equal), "are_equal");
}

// Both sites read the same 3 litres.
TEST_F(MeterCheckpoints, KnownBugAnOverlapIsBookedTwiceIfTheClocksDifferByOverADay) {
  for (const SiteIndex site : {0, 1}) {
    now_ms = site * 2 * kDayMs;
    log_boot(site);
    for (count_ml = 0; count_ml <= 3000; count_ml += 1000) {
      now_ms += 60'000;
      log_reading(site);
    }
  }
  commit_batches();
  const int64_t total_ml = read_total_ml();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(total_ml, 3000), "total_ml");
}

TEST_F(MeterCheckpoints, KnownBugWaterBetweenTheReadingsOfTwoSitesLeavesTheTotal) {
  log_boot(0);
  log_days(1, 1000);
  count_ml += 1000;
  log_boot(1);
  log_reading(1);
  commit_batches();
  const int64_t total_ml = read_total_ml();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(total_ml, count_ml), "total_ml");
}

INSTANTIATE_TEST_SUITE_P(Seeds, MeterCheckpoints, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace stormmesh::test
