// The limits of P2 in docs/log.md. Each test expects one check to fail, and fails itself once that check
// passes.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "log/test_network.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

// Site 2 routes through site 1 and gateway 0, and could route through gateway 5.
class KnownLogLimits : public testing::Test {
 protected:
  KnownLogLimits() {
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

  bool has_gap() const {
    return std::ranges::any_of(network.read_records(2), [](const StoredRecord& stored) {
      return stored.record.kind == RecordKind::kGap;
    });
  }

  TestNetwork network{make_plan()};
  TestSite& site = network.sites[2];
};

TEST_F(KnownLogLimits, ADestroyedDiskLosesTheRecordsThatNeverLeftIt) {
  site.is_cut_off = true;
  const RecordKey key = log_commands(600);
  replace_disk(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_record(key)), "has_record");
  ASSERT_TRUE(network.drain_logs(1800));
  EXPECT_EQ(expect_consistent_logs(network), 1) << "a gap covers them all";
}

TEST_F(KnownLogLimits, ARollbackThatNothingWitnessedLeavesNoGap) {
  site.command_probability = 0;
  network.run_for(600);
  site.is_cut_off = true;
  const TestDisk old_disk = site.disk;
  site.log->append(make_alarm_record(network.now_ms, AlarmCode::kHighLevel, true));
  ASSERT_TRUE(site.log->commit());
  const RecordKey key = site.log->get_last_key();
  replace_disk(2, old_disk);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_record(key) || has_gap()), "has_gap");
}

TEST_F(KnownLogLimits, AllFourCopiesOfAnAcknowledgedRecordCanBeDestroyedAtOnce) {
  const RecordKey key = site.log->get_acknowledged_cursor().previous_key;
  ASSERT_TRUE(has_record(key));
  for (const SiteIndex index : {0, 2, 5}) {
    replace_disk(index);
  }
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_record(key)), "has_record");
}

TEST_F(KnownLogLimits, ARemovedGatewaysReplicaIsNotRead) {
  const RecordKey key = site.log->get_acknowledged_cursor().previous_key;
  ASSERT_TRUE(has_record(key));
  replace_disk(2);
  replace_disk(5);
  network.retired_site = 0;
  network.historian.reset();
  remove_database(network.get_database_path());
  network.start_historian();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_record(key)), "has_record");
}

TEST_F(KnownLogLimits, P2AQuietSiteGetsPastARelayThatDiscardsItemsAndStatuses) {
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
