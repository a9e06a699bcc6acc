#include "operations/dashboard/request_clock.h"

#include <algorithm>

#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"

namespace stormmesh {
namespace {

// Two clocks within 1,000 ppm each diverge by one part in this many.
constexpr int64_t kDriftDivisor = 500;
constexpr int64_t kMaxAgeUs = 86'400'000'000;

}  // namespace

PageJson describe_clock() {
  static const std::string kClockId = std::to_string(draw_nonce());
  static const UnslewedTimer kTimer;
  return {{"clock_id", kClockId}, {"time_us", UnslewedTimer(kTimer).read_elapsed_us()}};
}

PageJson describe_given_time(const PageJson& clock, int64_t age_us) {
  return {{"clock_id", clock.at("clock_id")},
          {"time_us", clock.at("time_us").get<int64_t>() - age_us - age_us / kDriftDivisor}};
}

std::optional<int64_t> measure_age_us(const std::string& clock_id, int64_t given_us) {
  const PageJson clock = describe_clock();
  const int64_t now_us = clock.at("time_us");
  if (clock_id != clock.at("clock_id").get<std::string>() || given_us > now_us ||
      given_us < now_us - kMaxAgeUs) {
    return std::nullopt;
  }
  return now_us - given_us;
}

}  // namespace stormmesh
