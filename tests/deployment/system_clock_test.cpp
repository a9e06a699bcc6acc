#include "platform/drivers/system_clock.h"

#include <gtest/gtest.h>

#include <ctime>

namespace stormmesh {
namespace {

constexpr int64_t kYearS = 31'557'600;

TEST(SystemClock, ADateThatNoRecordCanHoldCountsAsOneBeforeTheDeploymentsStart) {
  for (const int64_t year_count : {-50, 20, 72}) {
    SystemClock clock({.start_unix_s = std::time(nullptr) - year_count * kYearS});
    EXPECT_EQ(clock.read_ms() / 1000 / (kYearS - 1), year_count == 20 ? 20 : 0) << year_count;
    EXPECT_FALSE(clock.has_wrong_date()) << year_count;
  }
}

}  // namespace
}  // namespace stormmesh
