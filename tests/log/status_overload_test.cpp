// Statuses on a link that carries more than its window of reports, over the default radio's loss and delay.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "core/protocol/status_frame.h"
#include "log/test_network.h"

namespace stormmesh::test {
namespace {

// The gateway has one neighbour, behind which is a tree with three levels.
NetworkPlan make_trunk_plan(SiteIndex site_count) {
  constexpr int kBranchCount = 10;
  NetworkPlan plan{.site_count = site_count, .links = {{0, 1}}, .record_capacity = 256};
  for (SiteIndex site = 2; site < site_count; ++site) {
    plan.links.emplace_back(1 + (site - 2) / kBranchCount, site);
  }
  return plan;
}

std::vector<SiteStatus> read_statuses(TestNetwork& network) {
  network.historian->commit(network.now_ms);
  return HistorianReader(network.get_database_path()).read_statuses();
}

void run_without_silence(TestNetwork& network, int minute_count) {
  for (int minute = 0; minute < minute_count; ++minute) {
    network.run_for(60);
    ASSERT_EQ(std::ranges::count(read_statuses(network), Reachability::kSilent, &SiteStatus::reachability), 0)
        << network.now_ms;
  }
}

TEST(StatusOverload, EverySiteBehindOneLinkAnswersWithinTenMinutesAndNoneIsSilent) {
  TestNetwork network(make_trunk_plan(800));
  network.sites[0].condition.is_storm = true;
  ASSERT_NO_FATAL_FAILURE(run_without_silence(network, 20));
  network.start_historian();
  ASSERT_NO_FATAL_FAILURE(run_without_silence(network, 10));
  EXPECT_EQ(std::ranges::count(read_statuses(network), CatchUpStage::kUnknown, &SiteStatus::catch_up_stage),
            0);
  ASSERT_NO_FATAL_FAILURE(run_without_silence(network, 15));
  network.sites.back().stop();
  network.run_for(195);
  EXPECT_EQ(read_statuses(network).back().reachability, Reachability::kDown);
}

TEST(StatusOverload, KnownBugHealthySitesBehindAnOverloadedLinkAreSilent) {
  TestNetwork network(make_trunk_plan(2400));
  network.sites[0].condition.is_storm = true;
  network.run_for(1200);
  network.start_historian();
  int64_t silent_count = 0;
  for (int minute = 0; minute < 30 && silent_count == 0; ++minute) {
    network.run_for(60);
    silent_count =
        std::ranges::count(read_statuses(network), Reachability::kSilent, &SiteStatus::reachability);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silent_count, 0), "silent_count");
}

// In dry weather the next status is 30 minutes away.
TEST(StatusOverload, ASlowWaveLosesNoStatus) {
  TestNetwork network(make_trunk_plan(500));
  network.run_for(3600 + 600);
  EXPECT_THAT(read_statuses(network),
              testing::Each(testing::Field(&SiteStatus::time_ms, testing::Gt(3'000'000))));
}

void deliver_poll_header(TestNetwork& network, SiteIndex site, ReportingMode mode, int64_t waited_ms) {
  std::array<uint8_t, sizeof(PollHeader)> frame{};
  WireWriter(frame).write(PollHeader{.mode = mode});
  network.sites[site].uplink->handle_frame(Instant(Duration(network.now_ms)), 0, frame, Duration(waited_ms));
}

// Each change of the mode makes a site answer again, and counts as a poll of the sites behind it.
TEST(StatusLinkTest, AnOvertakenFrameDoesNotBringThePreviousModeBack) {
  TestNetwork network(make_chain_plan(2));
  network.run_for(100);
  network.sites[0].stop();
  network.run_for(40);
  deliver_poll_header(network, 1, {.historian_boot = 200}, 3000);
  deliver_poll_header(network, 1, {.historian_boot = 100}, 5000);
  std::vector<uint16_t> echoed_boots;
  network.alter_packet = [&](SiteIndex /*sender*/, std::vector<uint8_t>& packet) {
    if (packet[0] == kReportFrameTag) {
      echoed_boots.push_back(WireReader(packet).read<ReportHeader>().mode.historian_boot);
    }
  };
  network.run_for(5);
  EXPECT_THAT(echoed_boots, testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(200)));
}

TEST(StatusLinkTest, TheFramesThatWaitedForAPausedRelayDelayNoReportOfACrash) {
  TestNetwork network(make_chain_plan(3));
  network.sites[0].condition.is_storm = true;
  network.run_for(1800);
  for (int64_t waited_ms = 300'000; waited_ms > 0; waited_ms -= 5000) {
    deliver_poll_header(network, 1, {}, waited_ms);
  }
  network.run_for(100);
  network.sites[2].stop();
  network.run_for(180);
  EXPECT_EQ(read_statuses(network)[2].reachability, Reachability::kDown);
}

}  // namespace
}  // namespace stormmesh::test
