// Which historian an operator's program and a reader use.
#include <gtest/gtest.h>

#include "operations/deployment/historian_rotation.h"
#include "operations/deployment/store_selector.h"

namespace stormmesh {
namespace {

TEST(HistorianRotationTest, ASilentHistorianAndOneThatTakesNothingLoseTheirTurns) {
  HistorianRotation rotation(3, 1);
  EXPECT_EQ(rotation.select_historian(0), 0);
  EXPECT_EQ(rotation.select_historian(2500), 1);
  EXPECT_FALSE(rotation.accept_answer(2600, 0, {.order_id = 1}));
  EXPECT_TRUE(rotation.accept_answer(4900, 1, {}));
  EXPECT_EQ(rotation.select_historian(5000), 2);
}

TEST(HistorianRotationTest, AHistorianWithoutProgressKeepsItsTurnOnlyWhileTheCopyIsQueued) {
  for (const bool is_queued : {false, true}) {
    HistorianRotation rotation(2, 1);
    for (int64_t now_ms = 0; now_ms < 12'000; now_ms += 100) {
      ASSERT_EQ(rotation.select_historian(now_ms), 0);
      rotation.accept_answer(now_ms, 0, {.order_id = 1, .is_copy_queued = is_queued});
    }
    EXPECT_EQ(rotation.select_historian(12'000), is_queued ? 0 : 1);
  }
}

TEST(StoreSelectorTest, AReaderLeavesAStoreOnlyForABetterOne) {
  const StoreHealth good{.heartbeat_ms = 900'000, .status_times_ms = {800'000, 800'000}};
  const auto select_index = [](const std::optional<StoreHealth>& current,
                               const std::optional<StoreHealth>& other) {
    return select_best_store(std::array{other, current}, 1, 1);
  };
  EXPECT_EQ(select_index(good, good), 1);
  StoreHealth stopped = good;
  stopped.is_advancing = false;
  stopped.heartbeat_ms = INT32_MAX;
  StoreHealth old = good;
  old.heartbeat_ms = 800'000;
  StoreHealth catching_up = good;
  catching_up.is_catching_up = true;
  StoreHealth cut_off = good;
  cut_off.status_times_ms[1] = 600'000;
  for (const std::optional<StoreHealth>& worse :
       {{}, std::optional(stopped), {old}, {catching_up}, {cut_off}}) {
    EXPECT_EQ(select_index(worse, good), 0);
    EXPECT_EQ(select_index(good, worse), 1);
  }
  EXPECT_EQ(select_index(stopped, catching_up), 0);
}

TEST(StoreSelectorTest, AClockThatIsAheadDoesNotOutrankAStoresHealth) {
  const StoreHealth good{.heartbeat_ms = 900'000, .status_times_ms = {800'000, 800'000}};
  const StoreHealth cut_off{.heartbeat_ms = 910'000, .status_times_ms = {600'000, 600'000}};
  StoreHealth catching_up = good;
  catching_up.heartbeat_ms = 910'000;
  catching_up.is_catching_up = true;
  for (const StoreHealth& worse : {cut_off, catching_up}) {
    EXPECT_EQ(select_best_store(std::array{std::optional(worse), std::optional(good)}, 0, 1), 1);
  }
}

TEST(StoreSelectorTest, OnlyALiveReaderLeavesAStoreThatIsCutOffForOneThatIsCatchingUp) {
  const StoreHealth cut_off{.status_times_ms = {600'000, 600'000}};
  StoreHealth catching_up{.is_catching_up = true, .status_times_ms = {800'000, 800'000}};
  const auto select_index = [&](StoreUse use) {
    return select_best_store(std::array{std::optional(cut_off), std::optional(catching_up)}, 0, 1, use);
  };
  EXPECT_EQ(select_index(StoreUse::kLiveState), 1);
  EXPECT_EQ(select_index(StoreUse::kHistory), 0);
  catching_up.status_times_ms = {0, 0};
  EXPECT_EQ(select_index(StoreUse::kLiveState), 0);
}

TEST(StoreSelectorTest, AReaderPrefersTheClockWithWhichTheSitesAgree) {
  const StoreHealth right{.heartbeat_ms = 900'000, .agreeing_clock_count = 9};
  const StoreHealth ahead{.heartbeat_ms = 8'100'000, .agreeing_clock_count = 1};
  EXPECT_EQ(select_best_store(std::array{std::optional(ahead), std::optional(right)}, 0, 1), 1);
}

TEST(StoreSelectorTest, AReaderLeavesAStoreThatHasLostOneSiteWhichAnotherHears) {
  StoreHealth hearing{.status_times_ms = std::vector<int64_t>(100, 800'000)};
  hearing.is_unreachable.resize(100);
  StoreHealth missing = hearing;
  missing.is_unreachable[7] = true;
  const auto select_index = [&] {
    return select_best_store(std::array{std::optional(missing), std::optional(hearing)}, 0, 1);
  };
  EXPECT_EQ(select_index(), 0) << "the site may be down, which the other has yet to notice";
  missing.status_times_ms[7] = 700'000;
  EXPECT_EQ(select_index(), 1);
}

}  // namespace
}  // namespace stormmesh
