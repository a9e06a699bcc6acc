#include "simulation/cluster/run_clock.h"

#include <algorithm>
#include <cmath>

namespace stormmesh::cluster {
namespace {

ClockReading read_page(const ClockPage& page, int64_t monotonic_us) {
  // adjust_clock() stores in the opposite order, so a torn read pairs a new offset with the old bound.
  const int64_t origin_us = page.error_origin_us;
  const int64_t error_us =
      origin_us == ClockPage::kExact ? 0 : (monotonic_us - origin_us) / ClockPage::kDriftDivisor;
  return {monotonic_us + page.offset_us, error_us};
}

double get_slowdown_ms(const ClockPage& page) {
  return page.slowdown_s == 0 ? INFINITY : 1000.0 * page.slowdown_s;
}

// How many times slower than `speed` the clock runs after the slowdown.
double compute_slowdown_factor(const ClockPage& page) {
  return std::max(1.0, page.speed / ClockPage::kDrainSpeed);
}

}  // namespace

double RunClock::get_speed() const {
  const bool is_slowed = static_cast<double>(read_simulated_ms()) >= get_slowdown_ms(*page_);
  return page_->speed / (is_slowed ? compute_slowdown_factor(*page_) : 1);
}

ClockReading RunClock::read() const { return read_page(*page_, read_monotonic_us()); }

int64_t RunClock::read_simulated_ms() const {
  if (!has_start()) {
    return -ClockPage::kNotStarted;
  }
  const double full_speed_ms = static_cast<double>(read().time_us - page_->start_us) * page_->speed / 1000;
  const double early_ms = std::min(full_speed_ms, get_slowdown_ms(*page_));
  return std::floor(early_ms + (full_speed_ms - early_ms) / compute_slowdown_factor(*page_));
}

int64_t RunClock::compute_elapsed_us(int64_t time_ms) const {
  const double early_ms = std::min(static_cast<double>(time_ms), get_slowdown_ms(*page_));
  const double late_ms = static_cast<double>(time_ms) - early_ms;
  return std::ceil((early_ms + late_ms * compute_slowdown_factor(*page_)) * 1000 / page_->speed);
}

int64_t RunClock::read_wait_us(int64_t time_ms) const {
  return page_->start_us + compute_elapsed_us(time_ms) - read().time_us;
}

void adjust_clock(ClockPage& page, int64_t sent_us, int64_t reference_us, int64_t received_us) {
  const int64_t half_round_trip_us = (received_us - sent_us) / 2 + 1;
  const ClockReading measured{reference_us + half_round_trip_us, half_round_trip_us};
  const ClockReading current = read_page(page, received_us);
  const bool is_consistent =
      std::abs(measured.time_us - current.time_us) <= measured.error_us + current.error_us;
  if (is_consistent && current.error_us <= measured.error_us && page.error_origin_us != ClockPage::kExact) {
    return;
  }
  page.offset_us = measured.time_us - received_us;
  page.error_origin_us = received_us - measured.error_us * ClockPage::kDriftDivisor;
}

}  // namespace stormmesh::cluster
