#include "core/controller/calibration.h"

#include <algorithm>
#include <cmath>
#include <cstddef>
#include <numeric>

#include "core/controller/control/reach_constants.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/superblock.h"
#include "core/protocol/checksum.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr uint32_t kVersion1Seed = 0x43414C01;  // "CAL", and the version.
constexpr uint32_t kSeed = 0x43414C02;
// A level further above the model's is stored water.
constexpr float kMaxOffsetM = 0.4F;
// An offset under this many standard deviations of one reading may be the noise of their mean.
constexpr float kMinOffsetNoiseFactor = 1.5F;
// The weight of each reading in a mean over about a minute.
constexpr float kReadingWeight = 1.0F / 6;
// The correction ends at this part of the full depth, so that the law and the guard agree near every limit.
constexpr float kCorrectedDepthFraction = 0.7F;
// A night has about a third of the peak flow, at half its depth. Standing water does not swing.
constexpr float kDailySwingFraction = 0.5F;
constexpr float kMaxDailySwingM = 0.1F;
constexpr float kStoredResolutionM = 0.01F;
// Water behind open actuators falls by more than this height in this time. A day's swing does not.
constexpr float kMaxSteadyFallM = 0.03F;
constexpr Duration kSteadyTime = std::chrono::minutes(30);

float sum_offsets_m(std::span<const float> offsets_m) {
  return std::accumulate(offsets_m.begin(), offsets_m.end(), 0.0F);
}

}  // namespace

Calibration::Calibration(const SiteConfig& config, Disk& disk, uint32_t epoch)
    : config_(config), disk_(disk), starts_afresh_(epoch == 1 || config.mode == SiteMode::kShadow) {
  if (epoch > 1) {
    read_state();
  }
  may_have_used_leases_ = state_.shadow_epoch + 1 != epoch;
  if (!may_have_used_leases_ && config.mode == SiteMode::kShadow && config.takes_grants()) {
    state_.shadow_epoch = epoch;
  }
}

// Version 1 did not record where its offsets came from, so they count as confirmed after any shadow boot.
void Calibration::read_state() {
  std::array<uint8_t, kChecksumSize + sizeof(StoredState)> block{};
  const auto decode_block = [&] {
    return WireReader(std::span(block).subspan<kChecksumSize>()).read<StoredState>();
  };
  const std::span version1_block =
      std::span(block).first(kChecksumSize + offsetof(StoredState, is_confirmed));
  if (read_superblock_entry(disk_, kCalibrationOffset, block, kSeed) == EntryState::kIntact) {
    state_ = decode_block();
  } else if (read_superblock_entry(disk_, kCalibrationOffset, version1_block, kVersion1Seed) ==
             EntryState::kIntact) {
    state_ = decode_block();
    state_.is_confirmed = state_.shadow_epoch > 0;
  }
  stored_state_ = state_;
}

void Calibration::confirm_offsets(int64_t time_ms) {
  const float sum_m = sum_offsets_m(state_.offsets_m);
  if (std::isinf(steady_sum_m_) && stored_state_.is_confirmed != 0 &&
      sum_m <= sum_offsets_m(stored_state_.offsets_m) + kMaxSteadyFallM) {
    // This boot has found the offsets that the last one had confirmed.
    steady_sum_m_ = sum_m;
    steady_since_ms_ = time_ms - kSteadyTime.count();
  } else if (sum_m < steady_sum_m_ - kMaxSteadyFallM) {
    steady_sum_m_ = sum_m;
    steady_since_ms_ = time_ms;
  }
  state_.is_confirmed = time_ms - steady_since_ms_ >= kSteadyTime.count();
}

// Rain only raises a level, so an offset starts from the first reading and then only falls.
void Calibration::update_offsets(const Sample& sample) {
  if (sample.time_ms < next_update_ms_) {
    return;
  }
  const bool is_first = next_update_ms_ == kNeverMs;
  next_update_ms_ = sample.time_ms + kActionPeriod.count();
  bool needs_storing = state_.shadow_epoch != stored_state_.shadow_epoch;
  has_offsets_ = false;
  for (size_t gauge = 0; gauge <= sample.actuators.size(); ++gauge) {
    const std::optional<float> low_m = get_low_depth_m(gauge);
    const float reading_m = gauge == 0 ? sample.depth_m : sample.actuators[gauge - 1].downstream_depth_m;
    float& mean_m = mean_readings_m_[gauge];
    mean_m = is_first ? reading_m : mean_m + kReadingWeight * (reading_m - mean_m);
    const float excess_m = low_m ? std::max(0.0F, mean_m - *low_m) : 0;
    float& offset_m = state_.offsets_m[gauge];
    if (is_first && starts_afresh_) {
      // A shadow site can wait for stored water to drain. A site in control must release it by the law.
      offset_m = excess_m <= kMaxOffsetM || config_.mode == SiteMode::kShadow ? excess_m : 0;
    }
    offset_m = std::min(offset_m, excess_m);
    has_offsets_ |= get_offset_m(gauge) > 0;
    needs_storing |= std::fabs(get_offset_m(gauge) - stored_state_.offsets_m[gauge]) > kStoredResolutionM;
  }
  if (config_.mode == SiteMode::kShadow) {
    confirm_offsets(sample.time_ms);
  }
  if (needs_storing || (has_offsets_ && state_.is_confirmed != stored_state_.is_confirmed)) {
    store_state();
  }
}

// Only the site's own gauge can feign a flow. A higher level below an actuator closes nothing.
bool Calibration::has_large_unconfirmed_offset() const {
  return !are_offsets_confirmed() && get_offset_m(0) > kMaxGaugeErrorM;
}

float Calibration::get_offset_m(size_t gauge) const {
  const float offset_m = state_.offsets_m[gauge];
  return offset_m > kMinOffsetNoiseFactor * config_.sensor_noise_m && offset_m <= kMaxOffsetM ? offset_m : 0;
}

std::optional<float> Calibration::get_low_depth_m(size_t gauge) const {
  return gauge == 0 ? config_.reach.low_depth_m : config_.actuators[gauge - 1].low_outlet_depth_m;
}

// The offset compares a night's reading with the model's level by day, so it falls short by the daily swing.
float Calibration::compute_correction_m(size_t gauge) const {
  const float offset_m = get_offset_m(gauge);
  return offset_m +
         std::min({offset_m, kDailySwingFraction * get_low_depth_m(gauge).value_or(0), kMaxDailySwingM});
}

// Losing this write leaves a site as if it had never been in shadow mode, which keeps every promise.
void Calibration::store_state() {
  StoredState state = state_;
  for (size_t gauge = 0; gauge < kMaxGaugeCount; ++gauge) {
    state.offsets_m[gauge] = get_offset_m(gauge);
  }
  std::array<uint8_t, kChecksumSize + sizeof(StoredState)> block{};
  WireWriter{std::span(block).subspan<kChecksumSize>()}.write(state);
  if (write_superblock_entry(disk_, kCalibrationOffset, block, kSeed)) {
    stored_state_ = state;
  }
}

Sample Calibration::correct_sample(const Sample& sample, Readings& readings) const {
  const float end_m = kCorrectedDepthFraction * config_.reach.full_depth_m;
  // The fading starts above the dry-weather depth. It spans at least the offset, so that the correction at
  // most doubles a change of level.
  const float span_m =
      std::max({end_m - config_.reach.dry_depth_m - get_offset_m(0), get_offset_m(0), kStoredResolutionM});
  const float fraction = std::clamp((end_m - sample.depth_m) / span_m, 0.0F, 1.0F);
  Sample corrected = sample;
  corrected.depth_m = std::max(0.0F, sample.depth_m - fraction * compute_correction_m(0));
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    float& depth_m = (readings[index] = sample.actuators[index]).downstream_depth_m;
    depth_m = std::max(0.0F, depth_m - fraction * compute_correction_m(1 + index));
  }
  corrected.actuators = std::span(readings).first(sample.actuators.size());
  return corrected;
}

}  // namespace stormmesh
