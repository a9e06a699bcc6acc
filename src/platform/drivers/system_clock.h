// The clocks of a program in a deployment. No two machines share one.
#pragma once

#include <cstdint>

#include "core/node/devices.h"
#include "platform/drivers/monotonic_time.h"

namespace stormmesh {

// NTP slews the monotonic clock too, so only a step of the wall clock opens a difference.
inline constexpr int64_t kMaxDateErrorMs = 30'000;

// Defines a deployment's I/O clock, on which records are dated.
struct Calendar {
  int64_t start_unix_s = 0;
  double clock_speed = 1;  // Above 1 only for a rehearsal.

  // By this machine's wall clock, which may jump. Negative before the start.
  int64_t read_wall_ms() const;
  int64_t convert_to_real_us(Duration duration) const;

  bool operator==(const Calendar&) const = default;
};

// A Clock whose Instant is the time on the I/O clock.
class IoClock : public Clock {
 public:
  int64_t read_ms() { return read_time().time_since_epoch().count(); }
  // For Sample::wall_time_ms.
  virtual int64_t read_wall_ms() = 0;

 protected:
  ~IoClock() = default;
};

// Takes the date from the wall clock once, and runs on the monotonic clock from there.
class SystemClock final : public IoClock {
 public:
  explicit SystemClock(const Calendar& calendar);

  Instant read_time() override;
  int64_t read_wall_ms() override { return calendar_.read_wall_ms(); }

  // Whether the wall clock has been set since, by so much that a new SystemClock should replace this one.
  bool has_wrong_date();
  // This clock minus the machine's monotonic one, at the calendar's speed.
  int64_t get_monotonic_offset_ms() const;

 private:
  Calendar calendar_;
  int64_t start_ms_;
  int64_t start_monotonic_us_;
};

// A controller's own clock, for ages and leases. It starts at `start` and NTP does not touch it.
class UnslewedClock final : public Clock {
 public:
  UnslewedClock(Instant start, double clock_speed) : start_(start), clock_speed_(clock_speed) {}

  Instant read_time() override;

 private:
  Instant start_;
  double clock_speed_;
  UnslewedTimer timer_;
};

}  // namespace stormmesh
