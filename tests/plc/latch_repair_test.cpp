// P1: a whole controller restores a lockout that its PLC loses.
#include "plc/station_fixture.h"

namespace stormmesh::test {
namespace {

// The parameter is the time until the PLC loses it, which decides whether a decision sees that first.
class LatchRepair : public StationTest, public testing::WithParamInterface<int> {};

TEST_P(LatchRepair, P1ALockoutThatThePlcLosesIsCommandedAgainBeforeAnySetting) {
  create_station();
  plc->level_m = 3.1F;
  plc->pumps[0].orders = {.version = 1, .lockout_ids = {41}};
  boot_controller();
  run_for(std::chrono::seconds(GetParam()));
  plc->pumps[0].orders = {};
  plc->run_scan({});
  ASSERT_TRUE(run_until(20s, [&] { return !list_records(RecordKind::kLatch).empty(); }));
  EXPECT_EQ(CommandKind{list_records(RecordKind::kLatch)[0].detail}, CommandKind::kLockout);
  EXPECT_THAT(list_records(RecordKind::kCommand), testing::IsEmpty());
}

TEST_P(LatchRepair, P1ADiskThatSyncsSlowerThanACommandExpiresDoesNotPreventALockout) {
  for (const Duration disk_time : {9999ms, 11'000ms, 25'000ms}) {
    medium.erase();
    sync_time = {};
    create_station();
    plc->pumps[0].orders = {.version = 1, .lockout_ids = {41}};
    boot_controller();
    run_for(std::chrono::seconds(GetParam()));
    sync_time = disk_time;
    plc->pumps[0].orders = {};
    plc->run_scan({});
    EXPECT_TRUE(run_until(6 * disk_time, [&] { return plc->pumps[0].is_locked_out; })) << disk_time.count();
    run_for(120s);
    EXPECT_THAT(list_records(RecordKind::kLatch),
                testing::ElementsAre(testing::Field(&Record::key, plc->pumps[0].status.last_key)));
    EXPECT_THAT(
        list_records(RecordKind::kOutcome),
        testing::ElementsAre(testing::Field(&Record::detail, static_cast<uint8_t>(Outcome::kApplied))));
  }
}

INSTANTIATE_TEST_SUITE_P(Phases, LatchRepair, testing::Values(600, 605));

}  // namespace
}  // namespace stormmesh::test
