// Time, identifiers and the constants that the promises fix.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>

namespace stormmesh {

using Duration = std::chrono::duration<int64_t, std::milli>;
// Half the size, for stored periods of up to 24 days.
using ShortDuration = std::chrono::duration<int32_t, std::milli>;

constexpr float convert_to_seconds(Duration duration) { return static_cast<float>(duration.count()) / 1000; }

// A controller's own clock. It counts pauses, may drift, and has an arbitrary origin at each
// boot, so an Instant means nothing at another site. Fields named `*_ms` that hold a point in
// time are on the I/O clock instead: simulated milliseconds from the start of the run.
struct MonotonicClock {
  using duration = Duration;
};
using Instant = std::chrono::time_point<MonotonicClock, Duration>;

using SiteIndex = uint16_t;
inline constexpr SiteIndex kNoSite = UINT16_MAX;

inline constexpr Duration kSamplePeriod{5'000};
// P1: the least time between two changes of one actuator, and the lifetime of a sample.
inline constexpr Duration kActionPeriod{10'000};
// P1: downstream state older than this is dropped and the site follows the local rule.
inline constexpr Duration kMaxDownstreamStateAge{60'000};
// P1: hardware takes an actuator back after this long without a heartbeat.
inline constexpr Duration kHeartbeatTimeout{60'000};
// P1: hardware takes an actuator back at this height above `max_depth_m`.
inline constexpr float kFloatMarginM = 0.3F;
// P1: hardware stops a driven pump after this long at or below its dry-run depth. A live guard acts sooner.
inline constexpr Duration kCutOutDelay = kActionPeriod;

// The low 16 bits of a sample's serial number. It travels with the fields that derive from the
// sample so that hosts can measure their true age. Controllers never compute an age from it.
using SampleTag = uint16_t;

constexpr SampleTag make_sample_tag(int64_t sample_time_ms) { return sample_time_ms / kSamplePeriod.count(); }

constexpr int64_t get_true_age_ms(SampleTag tag, int64_t now_ms) {
  const auto period_count = static_cast<SampleTag>(make_sample_tag(now_ms) - tag);
  return period_count * kSamplePeriod.count() + now_ms % kSamplePeriod.count();
}

// Identifies a log record within its site. Every boot starts a new epoch; sequences start at 1.
struct RecordKey {
  uint32_t epoch = 0;
  uint32_t sequence = 0;

  auto operator<=>(const RecordKey&) const = default;
};

// The authority behind a setting. For kHardware in a command, see Command::is_return.
enum class Reason : uint8_t { kMesh, kLocal, kSafety, kOverride, kHardware };

constexpr const char* get_reason_name(Reason reason) {
  switch (reason) {
    case Reason::kMesh:
      return "mesh";
    case Reason::kLocal:
      return "local";
    case Reason::kSafety:
      return "safety";
    case Reason::kOverride:
      return "override";
    case Reason::kHardware:
      return "hardware";
  }
  return "unknown";
}

}  // namespace stormmesh
