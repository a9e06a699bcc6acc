// The historian's syncs when all sites boot at once.
#include <gtest/gtest.h>

#include "log/test_network.h"
#include "services/historian/store/database.h"

namespace stormmesh::test {
namespace {

constexpr SiteIndex kSiteCount = 100;
constexpr int64_t kBootId = 1000;

int64_t query_store(const TestNetwork& network, std::string_view sql) {
  Database database(network.get_database_path(), StoreAccess::kReadOnly);
  return query_integer(database, sql);
}

int64_t count_transactions(const TestNetwork& network) {
  return query_store(network, "SELECT commit_count FROM store_state");
}

// Every site sends its request in each of two seconds, with a commit between them.
void expect_shared_transactions(TestNetwork& network, const auto& request_epoch) {
  const int64_t first_count = count_transactions(network);
  int64_t answer_count = 0;
  for (SiteIndex site = 1; site < kSiteCount; ++site) {
    answer_count += request_epoch(site).has_value() ? 1 : 0;
  }
  EXPECT_GT(answer_count, 0);
  EXPECT_EQ(query_store(network, "SELECT count(*) FROM announced_epochs"), answer_count);
  network.historian->commit(network.now_ms);
  for (SiteIndex site = 1; site < kSiteCount; ++site) {
    EXPECT_TRUE(request_epoch(site).has_value()) << site;
  }
  EXPECT_EQ(query_store(network, "SELECT count(*) FROM announced_epochs"), kSiteCount - 1);
  EXPECT_LT(count_transactions(network) - first_count, 10);
}

TEST(MassBoot, P2AnnouncementsShareATransactionAndAreAnsweredOnlyOnceStored) {
  TestNetwork network(make_chain_plan(kSiteCount));
  expect_shared_transactions(network, [&](SiteIndex site) {
    network.historian->handle_site_boot(site, 5, kBootId);
    return network.historian->answer_epoch_request(network.now_ms, site, false, kBootId);
  });
}

TEST(MassBoot, P2GrantsShareATransactionAndAreAnsweredOnlyOnceStored) {
  TestNetwork network(make_chain_plan(kSiteCount));
  for (SiteIndex site = 1; site < kSiteCount; ++site) {
    network.sites[site].stop();
  }
  network.run_for(600);
  const auto request_epoch = [&](SiteIndex site) {
    return network.historian->answer_epoch_request(network.now_ms, site, true, kBootId);
  };
  // These requests only start the reservation of epoch 1 in the replica.
  for (SiteIndex site = 1; site < kSiteCount; ++site) {
    ASSERT_EQ(request_epoch(site), std::nullopt);
  }
  network.run_for(600);
  expect_shared_transactions(network, request_epoch);
}

}  // namespace
}  // namespace stormmesh::test
