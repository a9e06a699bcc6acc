// P3: a node's total when several sites have its totaliser, and when that total is complete.
#include <gmock/gmock.h>

#include "common/files.h"
#include "core/protocol/reading_context.h"
#include "log/test_gateway.h"
#include "services/historian/meters/spill_totals.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

struct Reading {
  int64_t time_s;
  int64_t total_m3;
  uint16_t totaliser_index = 0;
  ReadingFlags flags = 0;
};

class MovedMeter : public testing::Test {
 protected:
  MovedMeter() { restart_historian(); }

  void restart_historian() {
    historian.emplace(path, catalogue,
                      HistorianOptions{++boot_id, derive_historian_keys({}, catalogue.size()),
                                       [](SiteIndex, std::span<const uint8_t>) {}});
  }

  // As `apply` does for a move from site 0 to site 1.
  void commission_move() {
    catalogue[1].totalisers[0].generation = 2;
    restart_historian();
  }

  void commit_boot(SiteIndex site, const std::vector<Reading>& readings, float fingerprint = 0) {
    const RecordKey previous = std::exchange(keys[site], {keys[site].epoch + 1, 1});
    gateway.send_records(
        *historian, site,
        std::array{Record{keys[site], 0, RecordKind::kBoot, 0, 0, fingerprint, pack_key(previous)}});
    historian->commit(0);
    commit_readings(site, readings);
  }

  void commit_readings(SiteIndex site, const std::vector<Reading>& readings) {
    for (const auto& [time_s, total_m3, index, flags] : readings) {
      Record record = make_overflow_record(time_s * 1000, index, SpillPhase::kIdle, total_m3 * 1'000'000);
      record.value = encode_reading_context({.flags = flags});
      record.key = keys[site] = get_next_key(keys[site]);
      gateway.send_records(*historian, site, {&record, 1});
      historian->commit(0);
    }
  }

  SpillTotal read_total(int64_t now_s = 0) const {
    const HistorianReader reader(path);
    int64_t records_ml = 0;
    reader.scan_records(
        [&](const StoredRecord& stored) { records_ml += get_booked_volume_ml(stored.volume_ml); });
    const std::vector<SpillTotal> totals =
        list_spill_totals(catalogue, reader.read_ledgers(), statuses, now_s * 1000);
    EXPECT_THAT(totals, testing::ElementsAre(testing::Field(&SpillTotal::total_ml, records_ml)));
    return totals.at(0);
  }

  void expect_total(int64_t total_m3, bool has_unknown_volume, int64_t suspect_m3 = 0) const {
    EXPECT_EQ(read_total().suspect_ml, suspect_m3 * 1'000'000);
    EXPECT_EQ(read_total().total_ml, total_m3 * 1'000'000);
    EXPECT_EQ(read_total().has_unknown_volume, has_unknown_volume);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "historian.sqlite";
  Catalogue catalogue{{"A", {}, {{"CSO", true}}, true}, {"B", {}, {{"CSO", true}}}, {"C", {}, {}, true}};
  std::vector<SiteStatus> statuses{3};
  std::array<RecordKey, 2> keys{};
  uint32_t boot_id = 0;
  TestGateway gateway;
  std::optional<Historian> historian;
};

TEST_F(MovedMeter, ThereAndBackBooksEachVolumeOnce) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{200, 40}, {300, 42}});
  expect_total(42, false);
  restart_historian();
  commit_boot(1, {{400, 45}});
  commit_boot(0, {{500, 45}, {600, 50}});
  expect_total(50, false);
}

TEST_F(MovedMeter, ARiseBetweenTwoFingerprintsIsUnknown) {
  commit_boot(0, {{0, 0}, {100, 40}}, 7);
  commit_boot(0, {}, 8);
  commit_boot(0, {}, 8);
  restart_historian();
  commit_readings(0, {{200, 45}, {300, 47}});
  expect_total(42, true);
  commit_boot(1, {{400, 47}, {500, 48}}, 9);
  expect_total(43, true);
}

TEST_F(MovedMeter, AnEqualFingerprintOrAnEqualReadingIsExact) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(0, {{200, 40}}, 7);
  restart_historian();
  commit_boot(0, {{300, 42}}, 7);
  commit_boot(0, {{400, 42}, {500, 43}}, 8);
  expect_total(43, false);
}

TEST_F(MovedMeter, ARiseAcrossAnUpgradeFromABootWithoutAFingerprintIsUnknown) {
  commit_boot(0, {{0, 0}, {100, 40}});
  restart_historian();
  commit_boot(0, {{200, 45}, {300, 46}}, 7);
  expect_total(41, true);
}

TEST_F(MovedMeter, AnOffsetThatIsTooHighAtTheFirstReadingBooksNoWater) {
  commit_boot(0, {}, 7);
  restart_historian();
  commit_readings(0, {{100, 5}, {200, 6}});
  expect_total(1, true, 5);
}

// A site that joins during its meter's first spill logs the same.
TEST_F(MovedMeter, AWrongOffsetOfZeroAtAFirstReadingDuringASpillBooksNoWater) {
  const ReadingFlags flags =
      get_flag_bit(ReadingFlag::kHasZeroOffset) | get_flag_bit(ReadingFlag::kCanHideFall);
  commit_boot(0, {{100, 5, 0, flags}}, 7);
  expect_total(0, true, 5);
}

TEST_F(MovedMeter, AnEditAtTheNewSiteBeforeItsFirstReadingBooksNoWater) {
  commission_move();
  commit_boot(0, {{0, 0}, {100, 40}}, 7);
  commit_boot(1, {{300, 48}, {400, 50}}, 9);
  expect_total(42, true, 8);
}

TEST_F(MovedMeter, ARiseAcrossAGapWithinABootKeepsItsVolumeAsALowerBound) {
  commit_boot(0, {{0, 0}, {50, 20}, {100, 40}, {200, 3}, {300, 4}}, 7);
  const RecordKey last_key = keys[0];
  keys[0].sequence += 2;
  ItemBuffer buffer;
  gateway.send_item(*historian, encode_absence(0, {last_key, get_next_key(keys[0])}, buffer));
  commit_readings(0, {{400, 10}});
  expect_total(47, true);
}

TEST_F(MovedMeter, AClockThatIsAheadAtTheOldSiteDoublesNothing) {
  commission_move();
  commit_boot(0, {{0, 0}});
  commit_boot(0, {{1900, 0}, {2000, 60}});
  commit_boot(1, {{300, 60}});
  expect_total(60, false);
  commit_readings(1, {{400, 90}});
  expect_total(90, false);
}

TEST_F(MovedMeter, LateRecordsFromAClockThatIsAheadDoubleNothing) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(0, {{500, 50}, {600, 51}});
  commit_boot(1, {{2200, 40}, {2300, 45}, {2400, 48}});
  expect_total(51, true, 8);
}

TEST_F(MovedMeter, NoErrorOfAClockDoublesASpillThatBothSitesSee) {
  // The count rises by 1 m3 in 10 s. Site 0 is down from 400 s to 500 s, and site 1 from 550 s to 650 s.
  for (const int64_t error_s : {-50'000, -1800, -200, 0, 70, 200, 1800, 50'000}) {
    SCOPED_TRACE(error_s);
    historian.reset();
    remove_database(path);
    keys = {};
    restart_historian();
    const auto commit_span = [&](SiteIndex site, int64_t start_s, int64_t end_s) {
      std::vector<Reading> readings;
      for (int64_t time_s = start_s; time_s <= end_s; time_s += 100) {
        readings.push_back({60'000 + time_s + site * error_s, time_s / 10});
      }
      commit_boot(site, readings);
    };
    commit_span(0, 0, 400);
    commit_span(1, 450, 550);
    commit_span(0, 500, 700);
    commit_span(1, 650, 950);
    EXPECT_THAT(read_total().total_ml, testing::AllOf(testing::Ge(30'000'000), testing::Le(95'000'000)));
    EXPECT_TRUE(read_total().has_unknown_volume);
  }
}

TEST_F(MovedMeter, CountsThatRepeatWithinADayOfAResetAndAMoveAreSuspect) {
  commission_move();
  commit_boot(0, {{0, 0}, {50, 30}, {100, 60}, {200, 3}, {300, 10}});
  commit_boot(1, {{400, 10}, {500, 20}});
  expect_total(67, true, 10);
  commit_readings(1, {{90'000, 50}});
  expect_total(97, true, 10);
}

TEST_F(MovedMeter, CountsThatRepeatAfterAResetAtTheNewSiteAreMeasured) {
  commission_move();
  commit_boot(0, {{0, 0}, {50, 30}, {100, 60}});
  commit_boot(1, {{400, 60}, {450, 0}, {500, 20}});
  expect_total(80, true);
}

// A reset during the move, under right clocks, gives the same records.
TEST_F(MovedMeter, AFirstSpillThatBothSitesSeeIsBookedOnceUnderAnyClock) {
  commission_move();
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{1850, 0}, {1860, 8}, {1950, 45}});
  expect_total(45, true, 8);
}

TEST_F(MovedMeter, AnOldSiteThatReturnsWithItsOldConfigurationTakesNoVolumeAway) {
  commission_move();
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{200, 40}, {300, 500}});
  commit_boot(0, {{400, 500}});
  commit_readings(1, {{500, 510}});
  commit_readings(0, {{500, 510}});
  EXPECT_EQ(read_total().total_ml, 510'000'000);
}

TEST_F(MovedMeter, TheOldSitesRecordsMayArriveLast) {
  commit_boot(1, {{200, 40}, {300, 42}});
  commit_boot(0, {{0, 0}});
  expect_total(2, true, 40);
  commit_readings(0, {{100, 40}});
  expect_total(42, false);
}

TEST_F(MovedMeter, TheNewSiteInheritsTheOldOnesFallAndSuspicion) {
  commit_boot(0, {{0, 0}, {100, 100}, {200, 0}});
  commit_boot(1, {{400, 100}});
  expect_total(100, true, 100);
  EXPECT_TRUE(HistorianReader(path).read_ledgers()[1][0].state.has_failed);
}

TEST_F(MovedMeter, TwoSpellingsOfANodeHaveOneTotal) {
  catalogue[0].totalisers.push_back({"Cso", true, "CSO"});
  restart_historian();
  commit_boot(0, {{0, 0}, {100, 12}});
  commit_boot(0, {{200, 12, 1}, {300, 18, 1}});
  expect_total(18, false);
}

TEST_F(MovedMeter, ANewOffsetStartsAnotherCount) {
  catalogue[1].totalisers[0].revision = 2;
  commission_move();
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{200, 0}, {300, 2}});
  expect_total(42, true);
}

TEST_F(MovedMeter, ASpillThatBothSitesSeeIsBookedOnce) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{200, 40}});
  commit_readings(0, {{290, 40}, {300, 60}, {400, 60}});
  commit_readings(1, {{300, 60}, {500, 61}});
  expect_total(61, true, 20);
}

TEST_F(MovedMeter, AResetThatBothSitesSeeBooksNoEarlierWaterAgain) {
  commit_boot(0, {{0, 0}, {50, 250}, {100, 500}});
  commit_boot(1, {{300, 500, 0, get_flag_bit(ReadingFlag::kHasZeroOffset)}});
  commit_readings(0, {{495, 500}, {500, 0, 0, get_flag_bit(ReadingFlag::kCanHideFall)}, {800, 12}});
  commit_readings(1, {{495, 500}, {500, 0, 0, get_flag_bit(ReadingFlag::kCanHideFall)}, {800, 12}});
  commit_boot(1, {{1100, 12}});
  EXPECT_EQ(read_total().total_ml, 512'000'000);
}

TEST_F(MovedMeter, ASharedSpillIsBookedOnceIfAResetRestoresTheNewSitesFirstCount) {
  commit_boot(0, {{0, 0}});
  commit_boot(1, {{300, 0}});
  commit_readings(0, {{500, 10}, {560, 30}, {800, 0}});
  commit_readings(1, {{500, 10}, {560, 30}, {800, 0}});
  commit_boot(1, {{1100, 0}});
  EXPECT_EQ(read_total().total_ml, 30'000'000);
}

TEST_F(MovedMeter, ATotalThatAMoveLowersCountsAsRetracted) {
  commission_move();
  commit_boot(0, {{0, 0}, {100, 60}});
  commit_boot(1, {{150, 60}, {160, 120}});
  commit_readings(0, {{160, 120}});
  EXPECT_EQ(read_total().total_ml, 120'000'000);
  EXPECT_EQ(read_total().retracted_ml, 60'000'000);
  restart_historian();
  commit_boot(1, {{200, 130}});
  EXPECT_EQ(read_total().retracted_ml, 60'000'000);
}

TEST_F(MovedMeter, AnIncompleteMeterMoveKeepsTheWaterBeforeTheNewSitesBoot) {
  commission_move();
  commit_boot(0, {{0, 0}, {100, 60}, {160, 120}});
  commit_boot(1, {{150, 110}, {160, 120}, {220, 125}});
  expect_total(125, true, 10);
}

// The rules of schema 6 kept a spill of one step that a reset took off.
TEST_F(MovedMeter, AVolumeThatAnEarlierReleaseBookedStays) {
  commit_boot(0, {{0, 0}, {100, 40}});
  historian.reset();
  Database(path, StoreAccess::kHistorian).execute("UPDATE meter_ledgers SET frozen_key = -1, checksum = 0");
  restart_historian();
  commit_readings(0, {{200, 0}});
  expect_total(40, true);
  restart_historian();
  commit_readings(0, {{300, 3}, {400, 0}});
  expect_total(40, true, 3);
}

TEST_F(MovedMeter, AnUnreadTotaliserDoesNotMakeTheOutfallUnmetered) {
  EXPECT_FALSE(read_total().is_current());
  commit_boot(1, {{0, 0}, {100, 5}});
  EXPECT_TRUE(read_total(1000).is_current());
  EXPECT_EQ(read_total().newest.site, 1);
}

TEST_F(MovedMeter, EachKindOfSilenceEndsTheCurrentTotal) {
  commit_boot(1, {{0, 0}, {100, 5}});
  EXPECT_TRUE(read_total(2000).is_silent);
  for (const SiteStatus& status : {SiteStatus{.alarm_bits = get_alarm_bit(AlarmCode::kPlcFailure)},
                                   SiteStatus{.reachability = Reachability::kCutOff},
                                   SiteStatus{.catch_up_stage = CatchUpStage::kOrdersKnown}}) {
    statuses[1] = status;
    EXPECT_FALSE(read_total(200).is_current());
  }
  statuses[1] = {.is_complete = true};
  EXPECT_TRUE(read_total(2000).is_current());
  catalogue[1].is_retired = true;
  EXPECT_FALSE(read_total(200).is_current());
}

TEST_F(MovedMeter, ARevokedSitesTotalIsBehindWhileAGatewayIs) {
  commit_boot(1, {{0, 0}, {100, 5}});
  catalogue[1].is_retired = true;
  EXPECT_FALSE(read_total().is_behind);
  statuses[2].catch_up_stage = CatchUpStage::kUnknown;
  EXPECT_TRUE(read_total().is_behind);
}

TEST_F(MovedMeter, AStepThatTheMeterTakesBackLeavesTheStore) {
  commit_boot(0, {{0, 7}});
  commit_boot(0, {{100, 72}, {200, 72}});
  expect_total(72, false);
  commit_readings(0, {{300, 7}, {400, 8}});
  expect_total(8, true, 65);
  EXPECT_EQ(read_total().retracted_ml, 65'000'000);
}

TEST_F(MovedMeter, AStepFromBeforeTheHistoriansStartIsTakenBackToo) {
  commit_boot(0, {{0, 7}});
  commit_boot(0, {{100, 72}});
  restart_historian();
  commit_readings(0, {{300, 7}, {400, 8}});
  expect_total(8, true, 65);
}

TEST_F(MovedMeter, ASpikeIsMatchedWithItsFallAcrossAHistoriansStart) {
  commit_boot(0, {{0, 0}, {60, 1}, {120, 66}});
  restart_historian();
  commit_readings(0, {{180, 67}, {240, 68}, {300, 3}});
  expect_total(3, true, 65);
  commit_readings(0, {{360, -97}, {420, -96}});
  restart_historian();
  commit_readings(0, {{480, 4}});
  expect_total(4, true, 165);
}

TEST_F(MovedMeter, AMeterWithoutNumbersIsUnknownAtOnceAndAcrossAHistoriansStart) {
  commit_boot(0, {{0, 0}, {100, 7}});
  Record alarm = make_alarm_record(200'000, AlarmCode::kMeterFault, true, 30);
  alarm.key = keys[0] = get_next_key(keys[0]);
  gateway.send_records(*historian, 0, {&alarm, 1});
  historian->commit(0);
  expect_total(7, true);
  EXPECT_FALSE(read_total(200).is_current());
  restart_historian();
  commit_boot(0, {{900, 7}});
  expect_total(7, true);
  EXPECT_TRUE(read_total(900).is_current());
}

TEST_F(MovedMeter, AStepOfUnknownVolumeIsAnAlarmThatALaterCommitDoesNotRepeat) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(0, {{86'400, 0}});
  restart_historian();
  commit_readings(0, {{86'500, 1}});
  // The commits are at the time 0, which the site's clock is ahead of.
  EXPECT_THAT(HistorianReader(path).read_statuses()[0].cleared_alarms,
              testing::Contains(testing::FieldsAre("meter_fault", 0, kMeterAlarmHoldMs)));
}

TEST_F(MovedMeter, ACorrectedScaleOrOffsetBooksNoWater) {
  catalogue[0].totalisers.push_back({.node = "CSO", .is_river = true, .revision = 2});
  catalogue[1].totalisers[0].revision = 3;
  restart_historian();
  commit_boot(0, {{0, 0}, {100, 30}});
  commit_boot(0, {{200, 300, 1}, {300, 310, 1}});
  expect_total(40, true);
  commit_boot(1, {{400, 810}, {500, 811}});
  expect_total(41, true);
}

TEST_F(MovedMeter, TheFirstReadingOfARevisionBooksNoWaterWithoutAnEarlierOne) {
  catalogue[0].totalisers[0].revision = 2;
  catalogue[1].totalisers.clear();
  restart_historian();
  commit_boot(0, {{0, 100}, {100, 103}});
  expect_total(3, true);
}

// Site 0 reads one meter as CSO, NEW or THIRD. Site 1 reads it as NEW, or another meter as OTHER or CSO.
class RenamedOutfall : public MovedMeter {
 protected:
  RenamedOutfall() {
    catalogue[0].totalisers = {
        {"CSO", true}, {"NEW", true, "CSO"}, {"THIRD", true, "CSO"}, {"OTHER", true, "CSO", {}, 2}};
    catalogue[1].totalisers = {{"OTHER", true}, {"CSO", true, "OTHER", {}, 2}, {"NEW", true, "CSO"}};
    restart_historian();
  }

  // Each node with a reading, such as ">= 40" for a lower bound of 40 m3.
  void expect_totals(const std::map<std::string, std::string>& expected) const {
    std::map<std::string, std::string> totals;
    for (const SpillTotal& total :
         list_spill_totals(catalogue, HistorianReader(path).read_ledgers(), statuses, 0)) {
      if (total.has_reading) {
        totals[catalogue[total.newest.site].totalisers[total.newest.index].node] =
            (total.has_unknown_volume ? ">= " : "") + std::to_string(total.total_ml / 1'000'000);
      }
    }
    EXPECT_EQ(totals, expected);
  }
};

TEST_F(RenamedOutfall, ASpillBetweenTheTwoNamesIsUnknown) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(0, {{200, 60, 1}, {300, 65, 1}});
  expect_totals({{"CSO", "40"}, {"NEW", ">= 5"}});
}

// The new name has no earlier reading from which that spill could be dated.
TEST_F(RenamedOutfall, ASpillBetweenTwoNamesOfOneRegisterIsSuspect) {
  commit_boot(0, {{0, 0}, {100, 5}}, 77);
  commit_boot(0, {{200, 7, 1}}, 77);
  const std::vector<MeterLedger> ledgers = HistorianReader(path).read_ledgers()[0];
  EXPECT_EQ(ledgers[0].total_ml, 5'000'000);
  EXPECT_EQ(ledgers[1].total_ml, 0);
  EXPECT_EQ(ledgers[1].suspect_ml, 2'000'000);
  EXPECT_TRUE(ledgers[1].has_unknown_volume);
}

TEST_F(RenamedOutfall, ARevertedRenameBooksEachVolumeOnce) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(0, {{200, 40, 1}, {300, 140, 1}});
  restart_historian();
  commit_boot(0, {{400, 140}, {500, 141}});
  commit_boot(0, {{600, 143}});
  expect_totals({{"CSO", "43"}, {"NEW", "100"}});
}

TEST_F(RenamedOutfall, AClockThatIsSetBackAtARenameChangesNoVolume) {
  commit_boot(0, {{5000, 0}, {5100, 40}});
  commit_boot(0, {{200, 40, 1}, {300, 140, 1}});
  commit_boot(0, {{400, 140}});
  expect_totals({{"CSO", "40"}, {"NEW", "100"}});
}

TEST_F(RenamedOutfall, ARenameWithAMoveBooksEachVolumeOnce) {
  commit_boot(1, {{200, 40, 2}, {300, 42, 2}});
  commit_boot(0, {{0, 0}, {100, 40}});
  expect_totals({{"CSO", "40"}, {"NEW", "2"}});
}

TEST_F(RenamedOutfall, ADeadMeterStaysUnknownThroughTwoRenames) {
  commit_boot(0, {{0, 0}, {100, 0, 0, get_flag_bit(ReadingFlag::kIsStalled)}});
  commit_boot(0, {{200, 0, 1}});
  commit_boot(0, {{300, 0, 2}, {400, 30, 2}, {500, 31, 2}});
  expect_totals({{"CSO", ">= 0"}, {"NEW", ">= 0"}, {"THIRD", ">= 1"}});
}

TEST_F(RenamedOutfall, SwappedNamesKeepEachMetersCount) {
  commit_boot(0, {{0, 0}, {100, 40}});
  commit_boot(1, {{0, 0}, {100, 7}});
  commit_boot(0, {{200, 40, 3}, {300, 41, 3}});
  commit_boot(1, {{210, 7, 1}, {300, 9, 1}});
  expect_totals({{"CSO", ">= 42"}, {"OTHER", ">= 8"}});
  commit_boot(0, {{400, 41}});
  commit_boot(1, {{410, 9}});
  commit_boot(1, {{500, 12}});
  expect_totals({{"CSO", ">= 42"}, {"OTHER", ">= 11"}});
}

}  // namespace
}  // namespace stormmesh::test
