// What a site learns in shadow mode, and keeps in the header of its disk. See journal/going-live.md.
//
// A gauge's zero, silt or a rougher pipe can keep a level some decimetres above the model's. The rating of an
// open gate turns that into many times the dry-weather flow. So the control law gets readings whose lowest
// value is moved down to the model's. The guard and the sensor checks get the readings as they are.
//
// The same level may be water, whose flow would then go unmetered (P4). So until a steady level in shadow
// mode has confirmed the offsets, they only let the site rest.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include "core/controller/platform.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class Calibration {
 public:
  using Readings = std::array<ActuatorReading, kMaxActuators>;

  // `config` and `disk` must outlive this object.
  Calibration(const SiteConfig& config, Disk& disk, uint32_t epoch);

  // False if every earlier boot was in shadow mode, so that the site has neither lent nor granted anything.
  bool may_have_used_leases() const { return may_have_used_leases_; }

  // For a plausible sample. Uses one in each kActionPeriod.
  void update_offsets(const Sample& sample);
  bool has_offsets() const { return has_offsets_; }
  // Whether the control law may use them.
  bool are_offsets_confirmed() const { return state_.is_confirmed || config_.mode == SiteMode::kShadow; }
  // Whether an offset that it may not use exceeds the error for which the law allows.
  bool has_large_unconfirmed_offset() const;
  // The result refers to `readings`.
  Sample correct_sample(const Sample& sample, Readings& readings) const;

 private:
  // The site's own, and then the one below each actuator.
  static constexpr size_t kMaxGaugeCount = 1 + kMaxActuators;

  struct StoredState {
    // The last of an unbroken run of shadow boots from epoch 1. The epoch comes from the hardware, so a disk
    // that was rolled back cannot pass for a current one.
    uint32_t shadow_epoch = 0;
    std::array<float, kMaxGaugeCount> offsets_m{};
    uint32_t is_confirmed = 0;  // Version 1 ends before it.
  };

  void read_state();
  void confirm_offsets(int64_t time_ms);
  float get_offset_m(size_t gauge) const;
  std::optional<float> get_low_depth_m(size_t gauge) const;
  float compute_correction_m(size_t gauge) const;
  void store_state();

  const SiteConfig& config_;
  Disk& disk_;
  StoredState state_;
  StoredState stored_state_;
  std::array<float, kMaxGaugeCount> mean_readings_m_{};
  int64_t next_update_ms_ = kNeverMs;
  // Since then, the sum of the offsets has stayed near this.
  int64_t steady_since_ms_ = kNeverMs;
  float steady_sum_m_ = INFINITY;
  bool may_have_used_leases_;
  bool starts_afresh_;
  bool has_offsets_ = false;
};

}  // namespace stormmesh
