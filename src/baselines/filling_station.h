#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "baselines/equal_filling_tuning.h"
#include "city/city.h"
#include "controller/safety/guard.h"
#include "plant/plant.h"
#include "protocol/site_config.h"

namespace stormmesh {

// The volume in the reach of an owner over its volume when full, at most 1.
float compute_filling_degree(const SiteConfig& config, float depth_m);

// Steers the reach of one actuator site toward a target filling degree, through the same safety guard
// as a controller.
class FillingStation {
 public:
  // The arguments must outlive this object.
  FillingStation(const City& city, const SiteConfig& config, const EqualFillingTuning& tuning);

  SiteIndex get_site() const { return config_.site; }

  void issue_commands(Plant& plant, float target);

 private:
  // Two reversals belong to each, so this keeps a gate within 12 reversals in an hour.
  static constexpr size_t kMaxClosingReversalsPerHour = 5;

  struct Actuator {
    uint32_t downstream_node = 0;
    float startup_depth_m = 0;  // Pumps only, as are the next two.
    float shutoff_depth_m = 0;
    int rank = 0;  // In the order of starting.
    bool is_opening = false;
    std::array<int64_t, kMaxClosingReversalsPerHour> closing_reversals_ms{};  // Oldest first.
  };

  struct Conditions {
    const Sample& sample;
    std::span<const float> depths_m;
    float target;
    float excess;  // The filling degree less the target.
  };

  float choose_gate_setting(uint8_t index, const Conditions& conditions) const;
  float choose_pump_setting(uint8_t index, const Conditions& conditions) const;
  float compute_safety_setting(float depth_m) const;
  static void record_direction(Actuator& actuator, bool is_opening, int64_t time_ms);

  const SiteConfig& config_;
  const EqualFillingTuning& tuning_;
  uint32_t node_;
  float gate_rated_flow_m3s_ = 0;  // Of all gates that lead toward treatment.
  Guard guard_;
  uint32_t command_count_ = 0;
  std::vector<Actuator> actuators_;
};

}  // namespace stormmesh
