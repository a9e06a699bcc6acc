#include "simulation/harness/fault_schedule.h"

#include <gmock/gmock.h>

#include "simulation/harness/datagram_faults.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Fault make_fault(FaultKind kind, double start_s, double duration_s, std::vector<uint16_t> sites = {},
                 double value = 0) {
  return {
      .kind = kind, .start_s = start_s, .duration_s = duration_s, .value = value, .sites = std::move(sites)};
}

TEST(FaultSchedule, OverlappingFaultsKeepASiteDownUntilTheLastEnds) {
  const std::vector faults{make_fault(FaultKind::kPowerLoss, 20, 30, {1}),
                           make_fault(FaultKind::kCrash, 10, 20, {1, 2})};
  const FaultSchedule schedule(faults);
  std::vector<std::pair<int64_t, bool>> states;
  for (const SiteFaultEvent& event : schedule.collect_site_events(1)) {
    states.emplace_back(event.time_ms, event.faults_after.is_down);
  }
  EXPECT_THAT(states, ElementsAre(std::pair(10'000, true), std::pair(20'000, true), std::pair(30'000, true),
                                  std::pair(50'000, false)));
  EXPECT_THAT(schedule.collect_site_events(0), IsEmpty());
  EXPECT_EQ(schedule.find_last_end_ms(15'000), 30'000);
}

TEST(FaultSchedule, OnlyFaultsThatStartBeforeTheDrainDeadlineExtendIt) {
  const std::vector faults{make_fault(FaultKind::kCrash, 150, 20, {1}),
                           make_fault(FaultKind::kCrash, 260, 30, {1}),
                           make_fault(FaultKind::kCrash, 390, 100'000, {1})};
  const FaultSchedule schedule(faults);
  EXPECT_EQ(schedule.find_drain_deadline_ms(10'000, 100'000), 110'000);
  EXPECT_EQ(schedule.find_drain_deadline_ms(100'000, 100'000), 390'000);
  EXPECT_EQ(schedule.find_drain_deadline_ms(300'000, 100'000), 400'000 + 6 * 3'600'000)
      << "the overrun limit";
}

TEST(FaultSchedule, RollbackHasASnapshotUnlessItPredatesTheRun) {
  const std::vector faults{make_fault(FaultKind::kDiskRollback, 100, 5, {0}, 40),
                           make_fault(FaultKind::kDiskRollback, 100, 5, {1}, 101)};
  const FaultSchedule schedule(faults);
  EXPECT_EQ(schedule.collect_site_events(0).front().phase, FaultPhase::kSnapshot);
  EXPECT_EQ(schedule.collect_site_events(0).front().time_ms, 60'000);
  EXPECT_EQ(schedule.collect_site_events(1).front().phase, FaultPhase::kStart);
}

TEST(FaultSchedule, PartitionsCutOnlyTheLinksThatCrossThem) {
  const auto list_cut_senders = [](FaultKind kind, SiteIndex receiver) {
    const std::vector faults{make_fault(kind, 0, 10, {0, 1})};
    const std::vector<RadioLink> links{{.neighbour = 1}, {.neighbour = 2}};
    std::vector<SiteIndex> senders;
    for (const LinkFault& fault : FaultSchedule(faults).collect_link_faults(receiver, links)) {
      EXPECT_EQ(fault.loss, 1);
      senders.push_back(links[fault.link_index].neighbour);
    }
    return senders;
  };
  EXPECT_THAT(list_cut_senders(FaultKind::kPartition, 0), ElementsAre(2));
  EXPECT_THAT(list_cut_senders(FaultKind::kPartition, 3), ElementsAre(1));
  EXPECT_THAT(list_cut_senders(FaultKind::kPartitionOneWay, 0), IsEmpty());
  EXPECT_THAT(list_cut_senders(FaultKind::kPartitionOneWay, 3), ElementsAre(1));
}

TEST(FaultSchedule, AFaultEndsExactlyAtItsEnd) {
  const std::vector faults{make_fault(FaultKind::kHistorianDiskLoss, 10, 5),
                           make_fault(FaultKind::kPlantPause, 20, 5)};
  const FaultSchedule schedule(faults);
  EXPECT_FALSE(schedule.is_historian_down(9'999));
  EXPECT_TRUE(schedule.is_historian_down(10'000));
  EXPECT_FALSE(schedule.is_historian_down(15'000));
  EXPECT_TRUE(schedule.is_plant_down(24'999));
}

TEST(DatagramFaultInjector, EachKindHasItsEffect) {
  using Bytes = DatagramFaultInjector::Bytes;
  using testing::Ne;
  const Bytes first{1, 2, 3, 4};
  const Bytes second{5, 6, 7, 8};
  EXPECT_THAT(DatagramFaultInjector(1).inject(first, {}), ElementsAre(first));
  EXPECT_THAT(DatagramFaultInjector(1).inject(first, {.duplicate = 1}), ElementsAre(first, first));
  EXPECT_THAT(DatagramFaultInjector(1).inject(first, {.corrupt = 1}), ElementsAre(Ne(first)));
  EXPECT_THAT(DatagramFaultInjector(1).inject(first, {.forge = 1}), ElementsAre(Ne(first), first));

  DatagramFaultInjector injector(1);
  EXPECT_THAT(injector.inject(first, {.reorder = 1}), IsEmpty());
  EXPECT_THAT(injector.inject(second, {.replay = 1}), ElementsAre(second, first, first));
}

}  // namespace
}  // namespace stormmesh
