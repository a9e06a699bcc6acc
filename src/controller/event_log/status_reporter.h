// Decides when a site reports its state for the dashboard: on a change, and otherwise rarely.
#pragma once

#include <cmath>
#include <cstdint>

#include "protocol/site_config.h"
#include "protocol/site_io.h"
#include "protocol/upload_item.h"

namespace stormmesh {

// An unchanged site reports this often. The dashboard calls a site silent after two such periods.
inline constexpr int64_t kIdleStatusPeriodMs = 1'800'000;

// What the controller reports of itself, beyond the sample.
struct SiteCondition {
  OperatingMode mode = OperatingMode::kMesh;
  uint8_t alarm_bits = 0;  // See get_alarm_bit.

  bool operator==(const SiteCondition&) const = default;
};

class StatusReporter {
 public:
  explicit StatusReporter(const SiteConfig& config);

  bool is_due(const Sample& sample, SiteCondition condition) const {
    return sample.time_ms >= due_ms_ || condition != condition_ ||
           std::fabs(sample.depth_m - depth_m_) > depth_step_m_;
  }
  bool has_new_alarm(SiteCondition condition) const {
    return (condition.alarm_bits & ~condition_.alarm_bits) != 0;
  }
  void set_due() { due_ms_ = 0; }

  // Fills the fields that come from `sample` and `condition`, and counts them as reported.
  Status make_status(const Sample& sample, SiteCondition condition);

 private:
  int64_t due_ms_ = 0;
  float depth_m_ = 0;
  float depth_step_m_;
  SiteCondition condition_;
};

}  // namespace stormmesh
