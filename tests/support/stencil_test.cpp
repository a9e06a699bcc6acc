#include "platform/support/stencil.h"

#include <gmock/gmock.h>

#include <array>
#include <stdexcept>

namespace stormmesh {
namespace {

std::vector<std::vector<uint32_t>> make_ring(uint32_t size) {
  std::vector<std::vector<uint32_t>> neighbours(size);
  for (uint32_t index = 0; index < size; ++index) {
    neighbours[index] = {(index + 1) % size, (index + size - 1) % size};
  }
  return neighbours;
}

TEST(Stencil, EachRoundReadsWhatItsNeighboursWroteInThePreviousOne) {
  constexpr uint32_t kRoundCount = 500;
  const std::vector<std::vector<uint32_t>> neighbours = make_ring(7);
  for (const size_t thread_count : {1, 3, 7, 9}) {
    WorkerPool pool(thread_count);
    std::vector<uint32_t> round_counts(neighbours.size());
    std::vector<std::array<uint32_t, 2>> messages(neighbours.size());
    run_stencil(pool, neighbours, kRoundCount, [&](size_t index) {
      const uint32_t round = round_counts[index]++;
      for (const uint32_t other : neighbours[index]) {
        EXPECT_EQ(messages[other][round % 2], round);
      }
      messages[index][(round + 1) % 2] = round + 1;
    });
    EXPECT_THAT(round_counts, testing::Each(kRoundCount)) << thread_count << " threads";
  }
}

TEST(Stencil, AnExceptionEndsAllThreadsAndIsRethrown) {
  WorkerPool pool(4);
  const auto fail_at_one_index = [](size_t index) {
    if (index == 2) {
      throw std::runtime_error("round failed");
    }
  };
  EXPECT_THROW(run_stencil(pool, make_ring(4), 100, fail_at_one_index), std::runtime_error);
}

}  // namespace
}  // namespace stormmesh
