// P2: a backlog arrives at the speed of the links, and not at that of the batches and timeouts.
#include <gtest/gtest.h>

#include "log/test_network.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

TEST(Recovery, ABacklogPassesRelaysThatAreNotCongested) {
  TestNetwork network(make_chain_plan(10));
  network.commit_period_ms = 5000;
  TestSite& site = network.sites.back();
  site.config.log.spool_capacity = 96;
  site.boot();
  site.command_probability = 0.2;
  network.run_for(600);
  network.historian.reset();
  network.run_for(6 * 3600);
  const RecordKey key = site.log->get_last_key();
  network.start_historian();
  network.run_for(420);
  EXPECT_GE(network.historian->get_last_key(9), key);
}

TEST(Recovery, TheLastRecordsBeforeAHistoriansRestartDoNotWaitForBatches) {
  TestNetwork network(make_chain_plan(9));
  network.commit_period_ms = 5000;
  for (int round = 0; round < 10; ++round) {
    network.run_for(1200);
    EventLog& log = network.sites[8].log.value();
    const RecordKey key = log.append(draw_command_record(network.random, network.now_ms)).value();
    network.start_historian();
    network.run_for(180);
    EXPECT_GE(network.historian->get_last_key(8), key) << round;
  }
}

TEST(Recovery, ABacklogFillsTwoThirdsOfWhatASharedLinkCarries) {
  NetworkPlan plan = make_chain_plan(3);
  plan.spool_capacity = 512;
  plan.record_capacity = 20'000;
  while (plan.site_count < 9) {
    plan.links.emplace_back(2, plan.site_count++);
  }
  TestNetwork network(plan);
  network.commit_period_ms = 5000;
  network.loss = 0.22;
  network.run_for(60);
  for (SiteIndex site = 3; site < plan.site_count; ++site) {
    for (int count = 0; count < 15'000; ++count) {
      network.sites[site].log->append(draw_command_record(network.random, network.now_ms));
    }
  }
  network.run_for(1800);
  uint32_t record_count = 0;
  for (SiteIndex site = 3; site < plan.site_count; ++site) {
    record_count += network.historian->get_last_key(site).sequence;
  }
  // This network carries 4 frames a second, each with 11 of these records.
  EXPECT_GT(record_count, 1800 * 4 * 11 * (1 - network.loss) * 2 / 3);
}

TEST(Recovery, AGatewaySendsMoreThanAWindowInACycleOnALossyBackhaul) {
  NetworkPlan plan = make_chain_plan(1);
  plan.spool_capacity = 4096;
  plan.record_capacity = 100'000;
  TestNetwork network(plan);
  network.commit_period_ms = 5000;
  network.loss = 0.5;  // The backhaul has a tenth of it.
  network.run_for(60);
  network.historian.reset();
  EventLog& log = network.sites[0].log.value();
  for (int count = 0; count < 15'000; ++count) {
    log.append(draw_command_record(network.random, network.now_ms));
  }
  network.run_for(600);
  const RecordKey key = network.sites[0].uplink->get_exported_key();
  ASSERT_GT(key.sequence, 10'000);
  network.start_historian();
  network.run_for(60);
  EXPECT_GE(network.historian->get_last_key(0), key);
}

}  // namespace
}  // namespace stormmesh::test
