#include "platform/drivers/system_clock.h"

#include <algorithm>
#include <cmath>
#include <ctime>

#include "core/protocol/record.h"

namespace stormmesh {
namespace {

int64_t scale_to_ms(int64_t real_us, double speed) {
  return static_cast<int64_t>(std::floor(static_cast<double>(real_us) * speed / 1000));
}

// A failed hardware clock can read any year. Records and statuses hold times up to kMaxRecordTimeMs, and a
// boot may last for a year.
bool is_possible_date(int64_t wall_ms) {
  return wall_ms >= 0 && Duration(wall_ms) <= Duration(kMaxRecordTimeMs) - std::chrono::years(1);
}

// Not 0, at which a historian would take its empty store to be complete.
int64_t choose_start_ms(int64_t wall_ms) {
  return is_possible_date(wall_ms) ? std::max<int64_t>(1, wall_ms) : 1;
}

}  // namespace

int64_t Calendar::read_wall_ms() const {
  return scale_to_ms(read_clock_us(CLOCK_REALTIME) - start_unix_s * 1'000'000, clock_speed);
}

int64_t Calendar::convert_to_real_us(Duration duration) const {
  return static_cast<int64_t>(std::ceil(static_cast<double>(duration.count()) * 1000 / clock_speed));
}

SystemClock::SystemClock(const Calendar& calendar)
    : calendar_(calendar),
      start_ms_(choose_start_ms(calendar.read_wall_ms())),
      start_monotonic_us_(read_monotonic_us()) {}

Instant SystemClock::read_time() {
  return Instant(
      Duration(start_ms_ + scale_to_ms(read_monotonic_us() - start_monotonic_us_, calendar_.clock_speed)));
}

Instant UnslewedClock::read_time() {
  return start_ + Duration(scale_to_ms(timer_.read_elapsed_us(), clock_speed_));
}

int64_t SystemClock::get_monotonic_offset_ms() const {
  return start_ms_ - scale_to_ms(start_monotonic_us_, calendar_.clock_speed);
}

bool SystemClock::has_wrong_date() {
  // The two readings bracket that of the wall clock, so a pause between them is not taken for a step.
  const int64_t before_ms = read_ms();
  const int64_t wall_ms = read_wall_ms();
  return is_possible_date(wall_ms) &&
         (wall_ms < before_ms - kMaxDateErrorMs || wall_ms > read_ms() + kMaxDateErrorMs);
}

}  // namespace stormmesh
