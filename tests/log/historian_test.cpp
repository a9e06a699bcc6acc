// P2, P3: what the historian shows in its `records` view, as any SQLite client reads it.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/files.h"
#include "log/test_gateway.h"
#include "log/test_records.h"
#include "platform/support/input_error.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;

Record with_key(RecordKey key, Record record) {
  record.key = key;
  return record;
}

Record make_boot(uint32_t epoch, RecordKey previous_key) {
  return {{epoch, 1}, 0, RecordKind::kBoot, 0, 0, 0, pack_key(previous_key)};
}

Record make_command(RecordKey key, float value = 0.5F) {
  return with_key(key,
                  make_command_record({.sample_time_ms = 5000, .value = value, .reason = Reason::kMesh}));
}

Record make_reading(RecordKey key, int64_t total_ml) {
  return with_key(key, make_overflow_record(0, 0, SpillPhase::kContinue, total_ml));
}

class HistorianView : public testing::Test {
 protected:
  HistorianView() { restart(); }

  void restart() {
    historian.emplace(path, catalogue,
                      HistorianOptions{.boot_id = ++boot_id,
                                       .keys = derive_historian_keys({}, catalogue.size()),
                                       .send_to_gateway =
                                           [this](SiteIndex, std::span<const uint8_t> message) {
                                             if (const LinkFrameReader frame(message); frame.is_valid()) {
                                               last_header = frame.get_header();
                                             }
                                           },
                                       .uses_writer_thread = uses_writer_thread,
                                       .replica_block_count = 0});
  }

  void commit_records(const std::vector<Record>& records) {
    gateway.send_records(*historian, 0, records);
    historian->commit(0);
  }

  // Each row as its columns joined by spaces, with `-` for NULL.
  std::vector<std::string> select_rows(const std::vector<std::string>& columns) const {
    std::string expression = "''";
    for (const std::string& column : columns) {
      expression += " || ' ' || coalesce(" + column + ", '-')";
    }
    Database database(path, Database::Access::kReadOnly);
    std::vector<std::string> rows;
    for (Statement query(database, "SELECT " + expression + " FROM records"); query.step();) {
      rows.push_back(query.get_text(0).substr(1));
    }
    return rows;
  }

  std::vector<std::string> select_keys() const { return select_rows({"epoch", "sequence", "kind"}); }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "historian.sqlite";
  Catalogue catalogue{{"=J'1\"", {"<b>gate"}, {{"O;1", true}}, true}};
  uint32_t boot_id = 0;
  bool uses_writer_thread = false;
  LinkHeader last_header;
  TestGateway gateway;
  std::optional<Historian> historian;
};

TEST_F(HistorianView, HasTheDocumentedColumnsAndKeepsNamesAsText) {
  commit_records(
      {make_boot(1, {}), make_command({1, 2}), make_reading({1, 3}, 70), make_reading({1, 4}, 100)});
  historian.reset();
  EXPECT_EQ(std::filesystem::file_size(path.string() + "-wal"), 0);
  EXPECT_THAT(
      select_rows({"site", "epoch", "sequence", "time_ms", "kind", "asset", "value", "volume_ml", "reason"}),
      ElementsAre("=J'1\" 1 1 0 boot - - - start", "=J'1\" 1 2 5000 command <b>gate 0.5 - mesh",
                  "=J'1\" 1 3 0 overflow O;1 - 70 continue", "=J'1\" 1 4 0 overflow O;1 - 30 continue"));
  EXPECT_EQ(HistorianReader(path).read_catalogue(), catalogue);
  EXPECT_EQ(HistorianReader(path).count_records(), 4);
}

TEST_F(HistorianView, P2AcknowledgesOnlyWhatItHasCommitted) {
  gateway.send_records(*historian, 0, std::vector{make_boot(1, {})});
  EXPECT_EQ(last_header.spool_end, 1);
  EXPECT_EQ(last_header.committed_end, 0);
  EXPECT_TRUE(select_keys().empty());
  historian->commit(0);
  EXPECT_EQ(last_header.committed_end, 1);
  EXPECT_EQ(last_header.epoch, boot_id);
  EXPECT_THAT(select_keys(), ElementsAre("1 1 boot"));
}

TEST_F(HistorianView, P2AWriterThreadAcknowledgesOnlyTheCommitBefore) {
  uses_writer_thread = true;
  restart();
  gateway.send_records(*historian, 0, std::vector{make_boot(1, {})});
  historian->begin_commit(0);
  gateway.send_records(*historian, 0, std::vector{make_command({1, 2})});
  EXPECT_EQ(historian->get_last_key(0), (RecordKey{1, 1}));
  EXPECT_EQ(last_header.committed_end, 0);
  historian->begin_commit(0);
  EXPECT_EQ(last_header.spool_end, 2);
  EXPECT_EQ(last_header.committed_end, 1);
  historian.reset();
  EXPECT_THAT(select_keys(), ElementsAre("1 1 boot", "1 2 command"));
}

TEST_F(HistorianView, P2HoldsRecordsAfterAHoleDurablyUntilItIsFilled) {
  commit_records({make_boot(1, {}), make_command({1, 3}), make_boot(2, {1, 3})});
  EXPECT_THAT(select_keys(), ElementsAre("1 1 boot"));
  restart();
  commit_records({make_command({1, 2})});
  EXPECT_THAT(select_keys(), ElementsAre("1 1 boot", "1 2 command", "1 3 command", "2 1 boot"));
}

TEST_F(HistorianView, P2StoresDuplicatesOnceAndRecordsConflicts) {
  const std::vector records{make_boot(1, {}), make_command({1, 2}, -0.0F), make_command({1, 3}, NAN),
                            make_command({1, 5})};
  commit_records(records);
  restart();
  commit_records(records);
  EXPECT_EQ(select_keys().size(), 3);
  EXPECT_TRUE(HistorianReader(path).read_conflicts().empty());
  commit_records(
      {make_command({1, 2}, 1), make_command({1, 5}, 1), make_command({1, 6}, 0), make_command({1, 6}, 1)});
  EXPECT_THAT(HistorianReader(path).read_conflicts(),
              ElementsAre(testing::Field(&RecordConflict::key, RecordKey{1, 2}),
                          testing::Field(&RecordConflict::key, RecordKey{1, 5}),
                          testing::Field(&RecordConflict::key, RecordKey{1, 6})));
}

TEST_F(HistorianView, P2P3ALateCopySupersedesPartOfAGapAndTakesItsVolume) {
  const std::vector<std::string> columns{"epoch", "sequence", "kind", "gap_last_sequence", "volume_ml"};
  commit_records({make_boot(1, {}), make_reading({1, 2}, 10), make_boot(2, {}), make_reading({2, 2}, 100)});
  EXPECT_THAT(select_rows(columns), ElementsAre("1 1 boot - -", "1 2 overflow - 10", "1 3 gap - -",
                                                "2 1 boot - -", "2 2 overflow - 90"));
  restart();
  commit_records({make_reading({1, 5}, 40), make_reading({2, 3}, 105)});
  EXPECT_THAT(select_rows(columns),
              ElementsAre("1 1 boot - -", "1 2 overflow - 10", "1 3 gap 4 -", "1 5 overflow - 30",
                          "1 6 gap - -", "2 1 boot - -", "2 2 overflow - 60", "2 3 overflow - 5"));
  EXPECT_EQ(HistorianReader(path).read_spill_totals()[0], std::vector<int64_t>{105});
}

TEST_F(HistorianView, P3AFaultyMetersRiseAcrossAHoleOrABootIsALowerBound) {
  const std::vector<std::string> columns{"sequence", "volume_ml", "is_lower_bound"};
  commit_records({make_boot(1, {}), make_reading({1, 2}, 10),
                  with_key({1, 3}, make_alarm_record(0, AlarmCode::kMeterFault, true))});
  restart();
  commit_records({make_boot(2, {1, 3}), make_reading({2, 2}, 100), make_reading({2, 3}, 40)});
  restart();
  commit_records({make_reading({2, 4}, 103), make_reading({2, 6}, 110), make_boot(3, {})});
  EXPECT_THAT(select_rows(columns), ElementsAre("1 - -", "2 10 0", "3 - -", "1 - -", "2 90 1", "3 - 1",
                                                "4 - 1", "5 - -", "6 7 1", "7 - -", "1 - -"));
  commit_records({make_command({2, 5})});
  EXPECT_EQ(select_rows(columns).at(8), "6 7 0");
  EXPECT_EQ(HistorianReader(path).read_spill_totals()[0], std::vector<int64_t>{107});
  EXPECT_EQ(select_rows({"suspect_volume_ml"}).at(6), "63");
}

TEST_F(HistorianView, P2ALateCopyExposesAnUndetectedRollback) {
  commit_records({make_boot(1, {}), make_boot(2, {1, 1})});
  commit_records({make_command({1, 2})});
  EXPECT_THAT(select_keys(), ElementsAre("1 1 boot", "1 2 command", "1 3 gap", "2 1 boot"));
}

TEST_F(HistorianView, P2AMissingEpochAndADeclaredAbsenceShowAsGaps) {
  ItemBuffer buffer;
  gateway.send_item(*historian, encode_absence(0, {{3, 1}, {3, 4}}, buffer));
  commit_records({make_boot(1, {}), make_boot(3, {1, 1}), make_command({3, 4})});
  EXPECT_THAT(select_rows({"epoch", "sequence", "reason", "gap_last_sequence"}),
              ElementsAre("1 1 start -", "2 1 empty_epoch -", "3 1 start -", "3 2 lost 3", "3 4 mesh -"));
}

TEST_F(HistorianView, ASiteIsCompleteAtTheFinalRecordOfItsNewestEpoch) {
  commit_records({make_boot(1, {})});
  EXPECT_THAT(historian->list_incomplete_sites(), ElementsAre(0));
  commit_records({{{1, 2}, 0, RecordKind::kFinal}});
  restart();
  EXPECT_TRUE(historian->is_complete());
  EXPECT_TRUE(HistorianReader(path).read_statuses()[0].is_complete);
  commit_records({make_boot(2, {1, 2})});
  EXPECT_FALSE(historian->is_complete());
}

TEST_F(HistorianView, RefusesAnotherCityVersionOrFile) {
  historian.reset();
  catalogue[0].name = "J2";
  EXPECT_THROW(restart(), InputError);
  Database(path, Database::Access::kReadWrite).execute("PRAGMA user_version = 99");
  EXPECT_THROW(HistorianReader{path}, InputError);
  EXPECT_THROW(HistorianReader{directory.write_file("text.sqlite", std::string(2000, 'x'))}, InputError);
  EXPECT_THROW(HistorianReader{directory.get_path() / "absent.sqlite"}, InputError);
}

}  // namespace
}  // namespace stormmesh::test
