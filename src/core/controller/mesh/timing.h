// The periods of downstream state and leases, and the conversions between a site's clock and ages on the air.
//
// Clocks are not synchronised, and each may run fast or slow by up to 1,000 ppm, 25 times what a
// crystal does. Every conversion errs to the safe side: a sample looks older than it is, a loan ends
// sooner at its holder than at its grantor, and a waiver ends sooner at the grantor.
#pragma once

#include <algorithm>

#include "core/protocol/control_frame.h"
#include "core/protocol/site_config.h"
#include "core/protocol/units.h"

namespace stormmesh {

// Stands for "never" with space for arithmetic on either side.
inline constexpr Instant kDistantPast{Duration::min() / 4};

// A field is dropped 2 s before P1 requires it, so that a command based on it has time to be
// logged and to reach its actuator.
inline constexpr Duration kUsableDownstreamStateAge = kMaxDownstreamStateAge - Duration(2'000);

// The most by which two clocks disagree about `period`, rounding to milliseconds included.
constexpr Duration get_drift_margin(Duration period) { return Duration((period.count() * 17 >> 13) + 2); }

constexpr bool is_fresh(Instant sampled_at, Instant now) {
  return now < sampled_at + kUsableDownstreamStateAge;
}

constexpr FrameAge encode_age(Instant sampled_at, Instant now) {
  const Duration age = std::clamp(now - sampled_at, Duration(0), Duration(kSaturatedAge));
  return sampled_at == kDistantPast ? kUnknownAge
                                    : std::min<int64_t>((age + get_drift_margin(age)).count(), kSaturatedAge);
}

// `built_at` is the time of receipt less the time that the frame waited.
constexpr Instant decode_age(FrameAge age_ms, Instant built_at) {
  return age_ms == kUnknownAge ? kDistantPast : built_at - Duration(age_ms);
}

// P4 rule 1, counted from the sample behind a grant.
struct LeasePeriods {
  // The grant's lifetime, one decision cycle, and the time for equipment to come back to the share. Each
  // re-issue on the way upstream may start one more lifetime, so the reservation grows by that much.
  ShortDuration loan;
  // How long a grant below the share binds its holder. It must outlast the owner's longest loan by the time
  // that its acknowledgement takes to reach the owner.
  ShortDuration waiver;

  constexpr uint16_t get_loan_s() const { return std::min<int>(loan.count() / 1000, UINT16_MAX); }

  // Of the grants that a site issues, and of those that it takes.
  static constexpr LeasePeriods make_for_grantor(const MeshConfig& config) {
    return make(config, config.upstream_reissue_count);
  }
  static constexpr LeasePeriods make_for_holder(const MeshConfig& config, bool is_relay) {
    return make(config, is_relay ? config.upstream_reissue_count + (config.reissues_grants ? 1 : 0) : 0);
  }

 private:
  static constexpr LeasePeriods make(const MeshConfig& config, int reissue_count) {
    return {(1 + reissue_count) * kMaxDownstreamStateAge + kActionPeriod + config.settling_time,
            std::max(Duration(360'000), Duration(240'000) + config.settling_time) +
                2 * config.owner_reissue_count * kMaxDownstreamStateAge};
  }
};

// The sample behind a field or a lease.
struct Origin {
  Instant sampled_at = kDistantPast;
  SampleTag tag = 0;
};

// Frames of different boots have no order, so each counts as newer than the other.
constexpr bool is_newer(FrameHeader header, FrameHeader other) {
  return static_cast<int16_t>(header.sequence - other.sequence) > 0 || header.epoch != other.epoch;
}

// Rejects a frame that is older than one already taken from the same boot of its sender. Frames that
// waited for kMaxDownstreamStateAge are discarded beforehand, so after that long any number is new.
class SequenceFilter {
 public:
  bool accept(Instant now, FrameHeader header) {
    if (!is_newer(header, accepted_) && now < accepted_at_ + 2 * kMaxDownstreamStateAge) {
      return false;
    }
    accepted_at_ = now;
    accepted_ = header;
    return true;
  }

  FrameHeader get_accepted() const { return accepted_; }
  Instant get_accepted_at() const { return accepted_at_; }

 private:
  Instant accepted_at_ = kDistantPast;
  FrameHeader accepted_;
};

}  // namespace stormmesh
