#include "simulation/simulator/simulation_threads.h"

#include <gtest/gtest.h>

#include <atomic>
#include <stdexcept>
#include <thread>

namespace stormmesh {
namespace {

TEST(DivideThreads, NeverExceedsTheThreadCount) {
  for (size_t thread_count = 1; thread_count <= 128; ++thread_count) {
    for (size_t partition_count = 0; partition_count <= 900; ++partition_count) {
      const ThreadCounts counts = divide_threads(thread_count, partition_count);
      ASSERT_GE(counts.site_thread_count, 1U);
      ASSERT_LE(counts.site_thread_count + counts.plant_thread_count, thread_count);
    }
  }
}

TEST(DivideThreads, ThePlantSharesTheThreadsIfNoneIsSpareOrTheCityIsSmallOrLarge) {
  EXPECT_EQ(divide_threads(16, 32), (ThreadCounts{16, 0}));
  EXPECT_EQ(divide_threads(8, 1), (ThreadCounts{8, 0}));
  EXPECT_EQ(divide_threads(16, 100), (ThreadCounts{16, 0}));
  EXPECT_EQ(divide_threads(16, 0), (ThreadCounts{16, 0}));
}

TEST(DivideThreads, ThePlantTakesThreadsThatWouldNotShortenTheLargestShare) {
  EXPECT_EQ(divide_threads(15, 32), (ThreadCounts{11, 4}));
  EXPECT_EQ(divide_threads(32, 32), (ThreadCounts{16, 4}));
}

TEST(SimulationThreads, ThePlantTaskStartsAfterTheLastRelease) {
  for (const size_t thread_count : {1, 8}) {
    SimulationThreads threads;
    threads.set_thread_count(thread_count, 7);
    const size_t hold_count = threads.get_site_pool().get_thread_count();
    for (int round = 0; round < 100; ++round) {
      std::atomic<size_t> release_count = 0;
      size_t observed_count = 0;
      const auto release = [&](size_t /*thread_index*/) {
        std::this_thread::yield();
        ++release_count;
        threads.release_plant_task();
      };
      threads.run_tasks([&] { threads.get_site_pool().run_on_each_thread(release); },
                        [&] { observed_count = release_count; }, hold_count);
      ASSERT_EQ(observed_count, hold_count);
    }
  }
}

TEST(SimulationThreads, AnExceptionBeforeTheLastReleaseCancelsThePlantTask) {
  for (const size_t thread_count : {1, 8}) {
    SimulationThreads threads;
    threads.set_thread_count(thread_count, 7);
    bool has_run = false;
    const auto plant_task = [&] { has_run = true; };
    EXPECT_THROW(threads.run_tasks([] { throw std::logic_error("site failure"); }, plant_task, 1),
                 std::logic_error);
    EXPECT_FALSE(has_run);
    threads.run_tasks([&] { threads.release_plant_task(); }, plant_task, 1);
    EXPECT_TRUE(has_run);
  }
}

}  // namespace
}  // namespace stormmesh
