// What the dashboard learns of alarms and sites after an outage of a relay or of the historian.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "core/protocol/status_frame.h"
#include "log/test_network.h"
#include "services/historian/meters/spill_totals.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh::test {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

constexpr AlarmBits kHighLevel = get_alarm_bit(AlarmCode::kHighLevel);

SiteStatus read_status(TestNetwork& network, SiteIndex site) {
  network.historian->commit(network.get_historian_ms());
  return HistorianReader(network.get_database_path()).read_statuses().at(site);
}

void set_high_level(TestNetwork& network, SiteIndex site, bool is_raised) {
  network.sites[site].condition.alarm_bits = is_raised ? kHighLevel : 0;
  network.sites[site].log->append(make_alarm_record(network.now_ms, AlarmCode::kHighLevel, is_raised));
}

TEST(StatusOutage, AlarmsThatChangedBehindADeadRelayShowSoonAfterItsReturn) {
  for (const SiteIndex relay : {0, 1}) {
    TestNetwork network(make_chain_plan(6));
    constexpr AlarmBits kSuspect = get_alarm_bit(AlarmCode::kSuspectSensor);
    network.sites[0].condition.is_storm = true;
    network.sites[5].condition.alarm_bits = kSuspect;
    network.run_for(3600);
    network.sites[0].condition.is_storm = false;
    network.run_for(3700);
    network.sites[relay].stop();
    network.sites[3].condition.alarm_bits = kSuspect;
    network.sites[5].condition.alarm_bits = 0;
    network.run_for(400);
    network.sites[4].condition.alarm_bits = kSuspect;
    network.run_for(400);
    network.sites[relay].boot();
    network.run_for(300);
    EXPECT_EQ(read_status(network, 3).alarm_bits, kSuspect);
    EXPECT_EQ(read_status(network, 5).alarm_bits, 0);
  }
}

// After its boot, a relay polls each neighbour that might route through it.
TEST(StatusOutage, ASiteAnswersThePollOfANeighbourThatIsNotItsNextHop) {
  TestNetwork network(make_chain_plan(3));
  network.loss = 0;
  network.run_for(3700);
  bool has_answered = false;
  network.alter_packet = [&](SiteIndex sender, std::vector<uint8_t>& packet) {
    has_answered |= sender == 1 && packet[0] == kReportFrameTag && is_uplink_frame_for(packet, 2);
  };
  std::array<uint8_t, sizeof(PollHeader) + sizeof(Poll)> frame{};
  WireWriter writer(frame);
  writer.write(PollHeader{});
  writer.write(Poll{.site = 1});
  network.sites[1].uplink->handle_frame(Instant(Duration(network.now_ms)), 1, frame, Duration(0));
  network.run_for(5);
  EXPECT_TRUE(has_answered);
}

TEST(StatusOutage, ACrashInDryWeatherShowsWithinEightMinutes) {
  for (const SiteIndex site : {0, 2}) {
    TestNetwork network(make_chain_plan(4));
    network.run_for(3620);
    network.sites[site].stop();
    network.run_for(480);
    EXPECT_EQ(read_status(network, site).reachability, Reachability::kDown);
  }
}

// The outage has a spill and a pause of `phase_duration_s` each.
void check_totals_after_radio_outage(int phase_duration_s) {
  TestNetwork network(make_chain_plan(4));
  network.run_for(3600);
  network.sites[2].is_cut_off = true;
  network.run_for(600);
  for (const int64_t spill_ml : {1000, 0}) {
    network.sites[2].spill_ml = network.sites[3].spill_ml = spill_ml;
    network.run_for(phase_duration_s);
  }
  network.sites[2].is_cut_off = false;
  std::array<bool, 4> are_exact{};
  for (int elapsed_s = 0; elapsed_s < 1800; elapsed_s += 5) {
    network.run_for(5);
    network.historian->commit(network.get_historian_ms());
    const HistorianReader reader(network.get_database_path());
    for (const SpillTotal& total : list_spill_totals(reader.read_catalogue(), reader.read_ledgers(),
                                                     reader.read_statuses(), network.get_historian_ms())) {
      const SiteIndex site = total.newest.site;
      are_exact[site] = total.is_current() && !total.awaits_backlog;
      ASSERT_TRUE(!are_exact[site] || total.total_ml == network.sites[site].total_ml)
          << site << ", " << elapsed_s;
    }
  }
  EXPECT_THAT(are_exact, testing::Each(true));
}

TEST(StatusOutage, P3ATotalIsNotExactUntilTheVolumeOfARadioOutageHasArrived) {
  check_totals_after_radio_outage(200);
}

TEST(StatusOutage, P3ATotalIsNotExactUntilTheVolumeOfALongRadioOutageHasArrived) {
  check_totals_after_radio_outage(1800);
}

// The dashboard shows `replica_failed` unless the gateway's outage has been detected.
TEST(StatusOutage, ADeadBackhaulAtRestIsNoReplicaFailure) {
  TestNetwork network(make_chain_plan(4));
  network.run_for(1800);
  for (TestSite& site : network.sites) {
    site.uplink->set_resting(true);
  }
  network.run_for(1820);
  network.site_without_backhaul = 0;
  bool has_false_alarm = false;
  for (int elapsed_s = 0; elapsed_s < 700; elapsed_s += 20) {
    network.run_for(20);
    const bool is_reachable = read_status(network, 0).reachability == Reachability::kReachable;
    for (const StoreAlarm& alarm : HistorianReader(network.get_database_path()).read_store_alarms()) {
      has_false_alarm |= is_reachable && alarm.kind == StoreAlarmKind::kReplicaFailed && !alarm.cleared_ms;
    }
  }
  EXPECT_FALSE(has_false_alarm);
  EXPECT_EQ(read_status(network, 0).reachability, Reachability::kDown);
}

TEST(ExpectedFailure, ACrashAtRestShowsWithinEightMinutes) {
  TestNetwork network(make_chain_plan(4));
  network.run_for(1800);
  for (TestSite& site : network.sites) {
    site.uplink->set_resting(true);
  }
  network.run_for(1820);
  network.sites[3].stop();
  network.run_for(480);
  const Reachability reachability = read_status(network, 3).reachability;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reachability, Reachability::kDown), "reachability");
  network.run_for(19 * 60 - 480);
  EXPECT_EQ(read_status(network, 3).reachability, Reachability::kDown);
}

TEST(StatusOutage, AlarmsThatBeginAndEndBehindADeadRelayAreListed) {
  TestNetwork network(make_chain_plan(3));
  network.run_for(3600);
  network.sites[1].stop();
  const int64_t raised_ms = network.now_ms;
  set_high_level(network, 2, true);
  network.sites[2].spill_ml = 1000;
  network.run_for(300);
  set_high_level(network, 2, false);
  network.sites[2].spill_ml = 0;
  network.run_for(600);
  network.sites[2].boot();
  network.sites[1].boot();
  network.run_for(3600);
  EXPECT_THAT(read_status(network, 2).cleared_alarms,
              ElementsAre(FieldsAre("high_level", raised_ms, raised_ms + 300'000),
                          FieldsAre("spill", raised_ms, raised_ms + 300'000)));
}

TEST(StatusOutage, AnAlarmThatClearsAndReturnsUnseenIsANewOccurrence) {
  TestNetwork network(make_chain_plan(3));
  network.run_for(3600);
  set_high_level(network, 2, true);
  network.run_for(600);
  network.sites[1].stop();
  set_high_level(network, 2, false);
  network.run_for(600);
  const int64_t raised_ms = network.now_ms;
  set_high_level(network, 2, true);
  network.run_for(3600);
  network.sites[1].boot();
  network.run_for(3600);
  EXPECT_EQ(read_status(network, 2).alarm_raised_ms[static_cast<size_t>(AlarmCode::kHighLevel)], raised_ms);
}

TEST(StatusOutage, TheLogAddsNoOccurrenceToOneThatStatusesHaveShown) {
  TestNetwork network(make_chain_plan(3));
  network.run_for(3600);
  const int64_t raised_ms = network.now_ms;
  set_high_level(network, 2, true);
  network.run_for(1800);
  EXPECT_THAT(read_status(network, 2).cleared_alarms, IsEmpty());
  set_high_level(network, 2, false);
  network.run_for(1800);
  EXPECT_THAT(read_status(network, 2).cleared_alarms,
              ElementsAre(FieldsAre("high_level", raised_ms, testing::_)));
}

// Nothing tells a link that loses every frame from a crash before the burst ends.
TEST(StatusOutage, ALossBurstShowsAsUnreachableUntilItEnds) {
  TestNetwork network(make_chain_plan(2));
  network.sites[0].condition.is_storm = true;
  network.run_for(1800);
  network.sites[1].is_cut_off = true;
  network.run_for(150);
  network.sites[1].is_cut_off = false;
  network.run_for(300);
  const SiteStatus status = read_status(network, 1);
  EXPECT_EQ(status.reachability, Reachability::kReachable);
  EXPECT_THAT(status.cleared_alarms, ElementsAre(FieldsAre("down", testing::_, testing::_)));
}

// Statuses stay in RAM, and levels are in no log.
TEST(ExpectedFailure, TheLevelsOfASiteBehindADeadRelayArriveLater) {
  TestNetwork network(make_chain_plan(3));
  network.sites[0].condition.is_storm = true;
  network.run_for(3600);  // A sender's first 32 reports would all be sent again.
  network.sites[1].stop();
  network.run_for(800);
  network.sites[1].boot();
  network.run_for(400);
  const auto sample_count =
      std::ranges::count_if(HistorianReader(network.get_database_path()).read_status_history(2, 3'600'000),
                            [](const StatusSample& sample) { return sample.time_ms < 4'400'000; });
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(sample_count, 10), "sample_count");
}

// Commissioning refuses a relay with more senders.
TEST(StatusOutage, ARelayReportsEveryCrashOfTheMostSendersThatItMayHave) {
  NetworkPlan plan{kMaxUploadSenders + 1};
  for (SiteIndex site = 1; site <= kMaxUploadSenders; ++site) {
    plan.links.emplace_back(0, site);
  }
  TestNetwork network(plan);
  network.run_for(200);
  std::ranges::for_each(network.sites | std::views::drop(1), &TestSite::stop);
  network.run_for(300);
  const auto down_count = std::ranges::count(HistorianReader(network.get_database_path()).read_statuses(),
                                             Reachability::kDown, &SiteStatus::reachability);
  EXPECT_EQ(down_count, kMaxUploadSenders);
}

// Every neighbour of the second site is cut off, so no report of it can arrive.
TEST(StatusOutage, ACrashBehindAnotherShowsAsCutOff) {
  TestNetwork network(make_chain_plan(3));
  network.run_for(300);
  network.sites[1].stop();
  network.sites[2].stop();
  network.run_for(600);
  EXPECT_EQ(read_status(network, 1).reachability, Reachability::kDown);
  EXPECT_EQ(read_status(network, 2).reachability, Reachability::kCutOff);
  EXPECT_EQ(read_status(network, 2).blocking_site, 1);
}

// Without the new epoch it discards the statuses of a clock that was set back at the boot.
TEST(StatusOutage, TheHistorianLearnsOfABootWhoseFirstStatusesWereLost) {
  TestNetwork network(make_chain_plan(3));
  network.loss = 0;
  network.sites[0].condition.is_storm = true;
  network.run_for(2000);
  network.site_without_backhaul = 0;
  network.sites[2].stop();
  network.sites[2].boot();
  network.run_for(380);
  network.sites[0].stop();
  network.sites[0].boot();
  network.site_without_backhaul.reset();
  network.run_for(160);
  network.historian->commit(network.get_historian_ms());
  Database database(network.get_database_path(), StoreAccess::kReadWrite);
  EXPECT_EQ(read_status_rows(database)[2].status.progress.value().last_key.epoch, network.sites[2].epoch);
}

NetworkPlan make_two_gateway_plan() {
  NetworkPlan plan = make_chain_plan(8);
  plan.gateways = {2, 7};
  return plan;
}

TEST(StatusOutage, AGatewayOnADetourIsNotDownAlthoughItsFirstStatusesWereLost) {
  TestNetwork network(make_two_gateway_plan());
  network.loss = 0;
  network.sites[7].condition.is_storm = true;
  network.sites[2].command_probability = 0.5;
  network.run_for(1800);
  network.site_without_backhaul = 2;
  // The historian discards the statuses that have a wrong tag.
  const SiteKeyRing keys = std::exchange(network.sites[2].keys, derive_site_key_ring({}, 2, 7));
  network.run_for(1100);
  network.sites[2].keys = keys;
  network.run_for(160);
  for (int elapsed_s = 0; elapsed_s < 300; elapsed_s += 5) {
    network.run_for(5);
    ASSERT_EQ(read_status(network, 2).reachability, Reachability::kReachable) << elapsed_s;
  }
}

// Sites 0, 1 and 3 normally route through the gateway 2, whose backhaul is down. The parameter is the fast
// mode.
class GatewayDetourTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    network.loss = 0;
    network.sites[7].condition.is_storm = GetParam();
    network.sites[2].command_probability = 0.1;
    network.run_for(1200);
    network.site_without_backhaul = 2;
    ASSERT_TRUE(wait_for_gateway(Reachability::kDown, 600));
    ASSERT_TRUE(wait_for_gateway(Reachability::kReachable, 1800));
    ASSERT_FALSE(wait_for_gateway(Reachability::kDown, 1500));
  }

  bool wait_for_gateway(Reachability expected, int64_t timeout_s) {
    for (int64_t elapsed_s = 0; elapsed_s < timeout_s; elapsed_s += 15) {
      network.run_for(15);
      if (read_status(network, 2).reachability == expected) {
        return true;
      }
    }
    return false;
  }

  TestNetwork network{make_two_gateway_plan()};
};

INSTANTIATE_TEST_SUITE_P(Modes, GatewayDetourTest, testing::Bool());

TEST_P(GatewayDetourTest, ACrashAfterTheDetourShowsAsDown) {
  network.sites[2].stop();
  network.sites[2].boot();
  network.run_for(90);
  network.sites[2].stop();
  EXPECT_TRUE(wait_for_gateway(Reachability::kDown, 195));
  network.run_for(1500);
  EXPECT_EQ(read_status(network, 2).reachability, Reachability::kDown);
  EXPECT_EQ(read_status(network, 0).reachability, Reachability::kCutOff);
}

TEST_P(GatewayDetourTest, TheBranchIsCutOffBetweenTwoDetours) {
  ASSERT_TRUE(wait_for_gateway(Reachability::kDown, 600));
  EXPECT_EQ(read_status(network, 0).reachability, Reachability::kCutOff);
  EXPECT_EQ(read_status(network, 3).reachability, Reachability::kCutOff);
  set_high_level(network, 0, true);
  ASSERT_TRUE(wait_for_gateway(Reachability::kReachable, 1800));
  network.run_for(300);
  EXPECT_EQ(read_status(network, 0).alarm_bits, kHighLevel);
  EXPECT_EQ(read_status(network, 3).reachability, Reachability::kReachable);
}

// Site 4 is as far from one gateway as from the other, so it has no reason to return after the detour.
TEST(StatusOutage, ASiteThatStaysWithAnotherGatewayIsNotCutOffAfterADetour) {
  NetworkPlan plan = make_chain_plan(7);
  plan.gateways = {2, 6};
  TestNetwork network(plan);
  network.loss = 0;
  network.sites[2].command_probability = 0.1;
  network.sites[6].stop();
  network.run_for(600);
  network.sites[6].boot();
  network.run_for(1200);
  network.site_without_backhaul = 2;
  for (const Reachability expected : {Reachability::kDown, Reachability::kReachable, Reachability::kDown}) {
    while (read_status(network, 2).reachability != expected) {
      ASSERT_LT(network.now_ms, 10'000'000);
      network.run_for(15);
    }
  }
  EXPECT_EQ(read_status(network, 4).reachability, Reachability::kReachable);
  EXPECT_EQ(read_status(network, 3).reachability, Reachability::kCutOff);
  set_high_level(network, 4, true);
  network.run_for(90);
  EXPECT_EQ(read_status(network, 4).alarm_bits, kHighLevel);
}

TEST_P(GatewayDetourTest, AReturnToAWorkingBackhaulRaisesNoAlarm) {
  network.site_without_backhaul.reset();
  EXPECT_FALSE(wait_for_gateway(Reachability::kDown, 1800));
}

}  // namespace
}  // namespace stormmesh::test
