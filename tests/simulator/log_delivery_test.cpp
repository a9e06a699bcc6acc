// P2 in the closed loop: two copies of each acknowledged record, and delivery through long loss bursts.
#include "simulator/simulated_run.h"

namespace stormmesh::test {
namespace {

TEST(LogDelivery, P2ReplacingEverySitesDiskAndThenTheHistoriansLosesNoAcknowledgedCommand) {
  const SimulatedRun run({format_fault("disk_loss", 7200, 60, "fraction = 1.0") +
                          format_fault("historian_disk_loss", 9000, 60)});
  constexpr int64_t kAcknowledgedS = 6000;
  const ptrdiff_t expected_count = run.count_actuations(0, kAcknowledgedS);
  ASSERT_GT(expected_count, 0);
  EXPECT_GE(std::ranges::count_if(run.read_records(),
                                  [](const StoredRecord& stored) {
                                    return stored.record.kind == RecordKind::kCommand &&
                                           stored.record.time_ms < 1000 * kAcknowledgedS;
                                  }),
            expected_count);
  run.expect_recovery();
}

TEST(LogDelivery, P2LogsKeepUpWithThirtyPercentLossInMinuteLongBursts) {
  for (const uint64_t seed : {1, 2, 3}) {
    const SimulatedRun run(
        {.scenario_tables = "\n[radio]\nloss = [0.3, 0.3]\nburst_s = 60\n", .site_count = 200, .seed = seed});
    EXPECT_THAT(run.summary.undrained_sites, testing::IsEmpty());
    EXPECT_LE(run.summary.drain_s, 1800) << seed;
  }
}

}  // namespace
}  // namespace stormmesh::test
