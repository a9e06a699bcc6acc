// What SQLite and PostgreSQL must do alike.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "core/protocol/order_log.h"
#include "platform/support/input_error.h"
#include "platform/support/random.h"
#include "services/historian/store/database.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;

class Stores : public StoreFixture {};

STORMMESH_TEST_BOTH_STORES(Stores);

std::vector<std::string> read_view(const StoreLocation& location) {
  std::string row = "''";
  for (const char* column :
       {"epoch", "sequence", "time_ms", "kind", "asset", "CAST(round(value * 8) AS BIGINT)", "volume_ml",
        "reason", "total_ml", "command_sequence", "is_raised", "author", "gap_last_sequence",
        "is_lower_bound"}) {
    row += fmt::format(" || ' ' || coalesce(CAST({} AS TEXT), '-')", column);
  }
  Database database(location, StoreAccess::kReadOnly);
  std::vector<std::string> rows;
  for (Statement query(database,
                       "SELECT " + row + " FROM records WHERE site = 'Brücke' ORDER BY epoch, sequence");
       query.step();) {
    rows.push_back(query.get_text(0));
  }
  return rows;
}

TEST_P(Stores, AKindAbove15KeepsItsFieldsAndIsSelectedAlone) {
  const std::vector<Record> records{{{1, 1}, 0, RecordKind::kBoot},
                                    {{1, 2}, 5000, RecordKind::kRain, 255, kMaxRecordAsset, 1.5F, 7}};
  store.gateway.send_records(*store.historian, 1, records);
  store.commit();
  const HistorianReader reader(store.location);
  for (const Record& record : records) {
    EXPECT_THAT(reader.read_newest_records(1, 9, std::array{record.kind}),
                ElementsAre(StoredRecord{1, record}));
  }
  EXPECT_THAT(read_view(store.location).at(1), testing::HasSubstr(" 1 2 5000 rain "));
}

// Among few keys, so that copies, conflicts, holes, gaps and late copies all occur.
void send_random_items(TestHistorian& store) {
  Random random(7);
  const auto draw_key = [&] {
    return RecordKey{1 + static_cast<uint32_t>(random.draw_index(6)),
                     1 + static_cast<uint32_t>(random.draw_index(40))};
  };
  for (int index = 0; index < 800; ++index) {
    const auto site = static_cast<SiteIndex>(random.draw_index(2));
    const RecordKey key = draw_key();
    if (ItemBuffer buffer; random.draw_bool(0.05)) {
      store.gateway.send_item(*store.historian, encode_absence(site, {{}, key}, buffer));
    } else {
      constexpr std::array kKinds{RecordKind::kOverflow, RecordKind::kCommand, RecordKind::kAlarm,
                                  RecordKind::kAuthor};
      constexpr std::array kValues{0.375F, NAN, 1e-40F, -2.0F};
      const RecordKind kind =
          key.sequence == 1 ? RecordKind::kBoot : kKinds[random.draw_index(kKinds.size())];
      store.send_record(site,
                        {key, int64_t{index} * 5000, kind, 0, 0, kValues[random.draw_index(kValues.size())],
                         kind == RecordKind::kAuthor ? INT64_MIN : index});
    }
    if (index % 20 == 19) {
      store.historian->commit(0);
    }
    if (index % 100 == 99) {
      store.restart();
    }
  }
  store.historian.reset();
}

TEST_P(Stores, P2RandomItemsGiveTheSameRecordsAsInASimulation) {
  TestHistorian reference(directory.get_path() / "reference.sqlite");
  reference.has_readers = false;
  send_random_items(reference);
  send_random_items(store);
  const std::vector<StoredRecord> records = read_all_records(reference.location);
  ASSERT_GT(
      std::ranges::count(records, RecordKind::kGap, [](const auto& stored) { return stored.record.kind; }),
      20);
  EXPECT_EQ(read_all_records(store.location), records);
  EXPECT_THAT(read_view(store.location),
              testing::AllOf(testing::SizeIs(testing::Gt(100)), read_view(reference.location)));
  const HistorianReader reader(store.location);
  EXPECT_EQ(reader.count_records(), records.size());
  EXPECT_EQ(reader.read_spill_totals(), HistorianReader(reference.location).read_spill_totals());
  EXPECT_EQ(reader.read_conflicts().size(), HistorianReader(reference.location).read_conflicts().size());

  std::vector<StoredRecord> arrived;
  reader.scan_records_by_arrival(0, 1, [&](const StoredRecord& stored) { arrived.push_back(stored); });
  EXPECT_TRUE(std::ranges::is_permutation(arrived, records));
  std::vector<StoredRecord> events;
  std::ranges::copy_if(records, std::back_inserter(events), [](const StoredRecord& stored) {
    return stored.site == 1 &&
           (stored.record.kind == RecordKind::kAlarm || stored.record.kind == RecordKind::kBoot);
  });
  constexpr std::array kKinds{RecordKind::kAlarm, RecordKind::kBoot, RecordKind::kMode};
  EXPECT_EQ(reader.read_newest_records(1, 1000, kKinds), events);
  EXPECT_EQ(reader.read_newest_records(1, 9, kKinds), std::vector(events.end() - 9, events.end()));
}

TEST_P(Stores, ASnapshotShowsOneCommitWhileTheHistorianWrites) {
  store.commit_reading(1);
  HistorianReader reader(store.location);
  reader.begin_snapshot();
  const std::vector<std::vector<int64_t>> totals_ml = reader.read_spill_totals();
  store.commit_reading(2);
  store.historian->submit_order(5000, {1, 0, OrderAction::kLockout, 0, 0, "crew"});
  size_t record_count = 0;
  reader.scan_records([&](const StoredRecord& /*stored*/) { ++record_count; });
  EXPECT_EQ(record_count, 1);
  EXPECT_EQ(reader.read_spill_totals(), totals_ml);
  EXPECT_EQ(reader.read_orders().size(), 0);
  EXPECT_EQ(HistorianReader(store.location).count_records(), 2);
  EXPECT_EQ(HistorianReader(store.location).read_orders().size(), 1);
}

TEST_P(Stores, AnOrderKeepsEveryByteOfItsAuthorAcrossARestart) {
  const std::string author = "J\xF6rg'); DROP TABLE orders; --";
  const OrderRequest request{1, 0, OrderAction::kOverride, 0.1F, 9000, author, -INT64_MAX};
  const uint32_t id = store.historian->submit_order(5000, request)->id;
  Record report = make_order_state_record(10'000, 0, {1, {id}}, 0);
  report.key = {1, 7};
  store.send_record(1, report);
  store.historian->commit(10'000);
  store.restart();
  EXPECT_EQ(store.historian->submit_order(10'000, request)->state, OrderState::kAcknowledged);
  const std::vector<ActiveOrderStatus> orders = HistorianReader(store.location).read_active_orders(10'000);
  ASSERT_EQ(orders.size(), 1);
  EXPECT_EQ(orders[0].author, author);
  EXPECT_EQ(orders[0].setting, 0.1F);
}

TEST_P(Stores, TheCatalogueMayGrowButNotChange) {
  store.commit_reading(1);
  store.send_record(0, {{1, 3}, 0, RecordKind::kCommand});
  store.commit_reading(2);
  // Nothing names these two, so they may go again.
  store.catalogue[0].actuators.emplace_back("reverted gate");
  store.catalogue[0].totalisers.push_back({"reverted meter"});
  store.restart();
  store.catalogue[0].actuators.pop_back();
  store.catalogue[0].totalisers.pop_back();
  store.catalogue[1].is_retired = true;
  store.catalogue[0].actuators.emplace_back("new gate");
  store.catalogue.push_back({"new site"});
  store.restart();
  const Catalogue grown = store.catalogue;
  store.catalogue[0].actuators[0] = "another gate";
  EXPECT_THROW(store.restart(), InputError);
  store.catalogue = grown;
  store.catalogue[0].totalisers.clear();
  EXPECT_THROW(store.restart(), InputError);
  const HistorianReader reader(store.location);
  EXPECT_EQ(reader.read_catalogue(), grown);
  EXPECT_EQ(reader.read_statuses().size(), 3);
  EXPECT_THAT(reader.read_spill_totals()[0], ElementsAre(1));
}

TEST_P(Stores, EmptyTextAndEmptyBytesAreNotNull) {
  Database database(store.location, StoreAccess::kReadWrite);
  Statement(database, "INSERT INTO kinds VALUES(99, ?)").run(std::string_view());
  Statement(database, "INSERT INTO statuses(first_site_id, block) VALUES(99, ?)")
      .run(std::span<const uint8_t>());
  EXPECT_EQ(
      query_integer(database, "SELECT count(*) FROM kinds, statuses WHERE name = '' AND length(block) = 0"),
      1);
}

TEST_P(Stores, AFailedTransactionStoresNothing) {
  const auto write_twice = [&] {
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    Statement(database, "INSERT INTO lacking_sites VALUES(?)").run(1);
    Statement(database, "INSERT INTO lacking_sites VALUES(?)").run(1);
    transaction.commit();
  };
  EXPECT_THROW(write_twice(), std::runtime_error);
  EXPECT_TRUE(HistorianReader(store.location).read_completeness().lacking_sites.empty());
}

TEST_P(Stores, AlarmActionsOfASecondConnectionSurviveARestart) {
  const AlarmOccurrence occurrence{"down", 1, int64_t{1} << 40};
  const std::vector<AlarmAction> actions{{AlarmActionKind::kAcknowledge, occurrence, "first"},
                                         {AlarmActionKind::kShelve, occurrence, "second"},
                                         {AlarmActionKind::kAcknowledge, occurrence, "O'Brück?"},
                                         {AlarmActionKind::kUnshelve, occurrence, "last"}};
  Database database(store.location, StoreAccess::kReadWrite);
  store_alarm_actions(database, actions);
  store.restart();
  const std::vector<AlarmAction> latest = HistorianReader(store.location).read_alarm_actions();
  ASSERT_THAT(latest, ElementsAre(testing::Field(&AlarmAction::author, "O'Brück?"),
                                  testing::Field(&AlarmAction::kind, AlarmActionKind::kUnshelve)));
  EXPECT_EQ(latest[0].occurrence.raised_ms, occurrence.raised_ms);
}

TEST_P(Stores, AShelvingThatIsDatedInTheFutureEndsAndNeverTakesEffect) {
  Database database(store.location, StoreAccess::kReadWrite);
  store_alarm_actions(
      database,
      std::array{AlarmAction{AlarmActionKind::kShelve, {"spill", 0, 0}, "fast", 1'200'000, 1'600'000},
                 AlarmAction{AlarmActionKind::kShelve, {"spill", 1, 0}, "right", 0, 1'600'000}});
  store.commit_full_scrub();
  store.commit_full_scrub();
  EXPECT_THAT(HistorianReader(store.location).read_alarm_actions(),
              ElementsAre(testing::Field(&AlarmAction::author, "right"),
                          testing::Field(&AlarmAction::kind, AlarmActionKind::kUnshelve)));
  EXPECT_EQ(query_integer(database, "SELECT count(*) FROM alarm_actions"), 3);
}

}  // namespace
}  // namespace stormmesh::test
