// P2 at the limits of its fault model: where records cannot be kept, the historian says so.
#include <gmock/gmock.h>

#include "log/test_network.h"
#include "log/test_records.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;

// Site 2 routes through site 1 and gateway 0, and could route through gateway 5.
class LogLimits : public testing::Test {
 protected:
  LogLimits() {
    site.command_probability = 0.5;
    network.run_for(900);
  }

  static NetworkPlan make_plan() {
    NetworkPlan plan = make_chain_plan(6);
    plan.gateways = {0, 5};
    return plan;
  }

  // Returns the key of the last record.
  RecordKey log_commands(int64_t duration_s) {
    network.run_for(duration_s);
    return site.sent_commands.back().key;
  }

  void replace_disk(SiteIndex index, TestDisk disk = {}) {
    network.sites[index].stop();
    network.sites[index].disk = std::move(disk);
    network.sites[index].is_cut_off = false;
    network.sites[index].boot();
  }

  // Waits an hour first.
  bool has_record(RecordKey key) {
    network.run_for(3600);
    return std::ranges::any_of(network.read_records(2), [&](const StoredRecord& stored) {
      return stored.record.key == key && stored.record.kind != RecordKind::kGap;
    });
  }

  std::vector<std::string> list_epoch_ends() const {
    Database database(network.get_database_path(), StoreAccess::kReadOnly);
    std::vector<std::string> states;
    for (Statement query(database,
                         "SELECT state FROM epoch_ends WHERE site = (SELECT name FROM sites WHERE site_id = "
                         "2) ORDER BY epoch");
         query.step();) {
      states.push_back(query.get_text(0));
    }
    return states;
  }

  void demote_first_gateway() {
    network.former_gateway = 0;
    network.sites[0].config.is_gateway = false;
    network.sites[0].boot();
  }

  void replace_historian_disk() {
    network.historian.reset();
    remove_database(network.get_database_path());
    network.start_historian();
  }

  TestNetwork network{make_plan()};
  TestSite& site = network.sites[2];
};

TEST_F(LogLimits, AGapCoversTheRecordsThatNeverLeftADestroyedDisk) {
  site.is_cut_off = true;
  const RecordKey key = log_commands(600);
  replace_disk(2);
  EXPECT_FALSE(has_record(key));
  EXPECT_THAT(list_epoch_ends(), ElementsAre("lost", "open"));
  ASSERT_TRUE(network.drain_logs(1800));
  EXPECT_EQ(expect_consistent_logs(network), 1) << "a gap covers them all";
  EXPECT_THAT(list_epoch_ends(), ElementsAre("lost", "clean"));
}

TEST_F(LogLimits, ARollbackThatNothingWitnessedLeavesAnUnverifiedEnd) {
  site.command_probability = 0;
  site.log->log_shutdown(network.now_ms);
  site.boot();
  network.run_for(600);
  site.is_cut_off = true;
  const TestDisk old_disk = site.disk;
  site.log->append(make_alarm_record(network.now_ms, AlarmCode::kHighLevel, true));
  site.log->log_shutdown(network.now_ms);
  const RecordKey key = site.log->get_last_key();
  replace_disk(2, old_disk);
  EXPECT_FALSE(has_record(key));
  EXPECT_THAT(list_epoch_ends(), ElementsAre("clean", "unverified", "open"));
}

TEST_F(LogLimits, AGapCoversARecordWhoseFourCopiesAreDestroyedAtOnce) {
  const RecordKey key = site.log->get_acknowledged_cursor().previous_key;
  ASSERT_TRUE(has_record(key));
  for (const SiteIndex index : {0, 2, 5}) {
    replace_disk(index);
  }
  replace_historian_disk();
  EXPECT_FALSE(has_record(key));
  const Record first = network.read_records(2).at(0).record;
  EXPECT_EQ(first.kind, RecordKind::kGap);
  EXPECT_EQ(first.key, (RecordKey{key.epoch, 1}));
}

// As `apply` does for a removed gateway.
TEST_F(LogLimits, P2AGatewayThatIsRetiredOnceTheReplicasAreCompleteTakesNoRecordWithIt) {
  const RecordKey key = site.log->get_acknowledged_cursor().previous_key;
  ASSERT_TRUE(has_record(key));
  replace_disk(2);
  replace_disk(5);
  demote_first_gateway();
  replace_historian_disk();
  for (int step = 0; !network.historian->has_complete_replicas(); ++step) {
    ASSERT_LT(step, 1800);
    network.run_for(1);
  }
  network.retired_site = 0;
  replace_historian_disk();
  EXPECT_TRUE(has_record(key));
}

TEST_F(LogLimits, TheReplicasAreNotCompleteWhileTheOnlySuccessorIsDown) {
  network.sites[5].stop();
  demote_first_gateway();
  network.start_historian();
  for (int step = 0; step < 180; ++step) {
    network.run_for(10);
    ASSERT_FALSE(network.historian->has_complete_replicas());
  }
}

TEST_F(LogLimits, P2AQuietSiteGetsPastARelayThatDiscardsItemsAndStatuses) {
  site.command_probability = 0.01;
  network.alter_packet = [](SiteIndex sender, std::vector<uint8_t>& packet) {
    if (sender == 1) {
      corrupt_relayed_packet(packet, true);
    }
  };
  const RecordKey key = log_commands(3600);
  site.command_probability = 0;
  network.run_for(12 * 3600);
  EXPECT_TRUE(has_record(key));
}

}  // namespace
}  // namespace stormmesh::test
