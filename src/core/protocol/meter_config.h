// What a site knows of the instrument behind a totaliser.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "core/protocol/units.h"

namespace stormmesh {

// ControllerStorage has space to check this many totalisers sample by sample. A host that lists more meters
// must add to the arena.
inline constexpr size_t kMaxMeters = 16;
// Above the flow of any sewer.
inline constexpr float kUnboundedFlowM3s = 1000;
// The longest time between two updates of a meter, unless its configuration states another.
inline constexpr ShortDuration kDefaultMeterRefresh{60'000};
// The longest refresh time that a meter's configuration may state.
inline constexpr int64_t kMaxRefreshMs = 900'000;
// A real meter's value that lasts this long is no blip.
inline constexpr ShortDuration kMeterConfirmation{30'000};
// The alarm outlasts the last implausible sample by this much, so that an operator sees it.
inline constexpr int64_t kMeterAlarmHoldMs = 900'000;
// A dry overflow logs every 15 minutes, and a record may take as long again on its way. A river's meter that
// has no reading for longer than this is silent.
inline constexpr int64_t kMaxMeterSilenceMs = 1'800'000;

// The defaults describe an ideal meter. Readings include the offset, so they are 0 at commissioning.
struct MeterConfig {
  uint16_t totaliser_index = 0;
  bool has_reset_counter = false;
  float max_flow_m3s = kUnboundedFlowM3s;
  ShortDuration refresh{kSamplePeriod};  // The longest time between two updates of the reading.
  ShortDuration confirmation{0};         // Up to kMeterConfirmation.
  int64_t resolution_ml = 1;
  int64_t zero_ml = 0;          // The reading after a reset.
  int64_t min_ml = 0;           // With a range: the lowest reading, to which it wraps.
  int64_t range_ml = 0;         // 0 if it never wraps.
  int64_t offset_error_ml = 0;  // The most that the reading at commissioning differs from 0.
  // The readings of the bit patterns by which devices say "no value".
  std::array<int64_t, 3> sentinels_ml{INT64_MAX, INT64_MAX, INT64_MAX};
  // Up to 2^24. It changes with the register that is read, or its decoding. 0 if neither can be edited.
  uint32_t id = 0;

  bool is_sentinel(int64_t reading_ml) const {
    return reading_ml == sentinels_ml[0] || reading_ml == sentinels_ml[1] || reading_ml == sentinels_ml[2];
  }
  bool is_out_of_range(int64_t reading_ml) const {
    constexpr int64_t kMaxTotalMl = 2'000'000'000'000'000;  // Two cubic kilometres.
    // A count that does not wrap, and was not negative at commissioning, never is.
    return range_ml > 0 ? reading_ml < min_ml || reading_ml >= min_ml + range_ml
                        : (zero_ml <= 0 && reading_ml < zero_ml) || reading_ml > kMaxTotalMl;
  }
  // Of a reading that the meter did not count up to. Devices also use a sentinel's neighbours as error codes.
  bool can_be_count(int64_t reading_ml) const {
    const bool is_error_code = is_sentinel(reading_ml) || is_sentinel(reading_ml + resolution_ml) ||
                               is_sentinel(reading_ml - resolution_ml);
    return reading_ml == zero_ml || (!is_error_code && !is_out_of_range(reading_ml));
  }

  // Whether a reset and a spill can well end on this reading twice. On a higher one that is a coincidence.
  bool is_near_zero(int64_t reading_ml) const {
    constexpr int64_t kMaxCount = 64;
    return reading_ml >= zero_ml && (reading_ml - zero_ml) / kMaxCount < resolution_ml;
  }
};

// Where a site's level shows that one of its totalisers must be counting, or cannot be.
struct OverflowCrest {
  uint16_t totaliser_index = 0;
  float depth_m = 0;             // Above this, water leaves for the outfall at any tide.
  ShortDuration travel_time{0};  // The longest that it takes to arrive there.
  float no_spill_depth_m = 0;    // Below this, nothing feeds the outfall. 0 if it has another source.
  float uncertain_range_m =
      0;  // At a low tide, or over a lower sill, water may leave this far under `depth_m`.
  bool has_other_source = false;  // The outfall can spill at any level of the site.
  bool has_meter = true;          // If not, at any site, this one logs the outfall's spills by its level.
};

// The volume that `flow_m3s` carries in `duration_ms`.
constexpr int64_t compute_volume_ml(float flow_m3s, int64_t duration_ms) {
  constexpr float kMaxVolumeMl = 1e18F;
  const float volume_ml = flow_m3s * 1000 * static_cast<float>(duration_ms);
  return static_cast<int64_t>(volume_ml < kMaxVolumeMl ? volume_ml : kMaxVolumeMl);
}

}  // namespace stormmesh
