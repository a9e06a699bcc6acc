// Decides when a site reports its state for the dashboard: on a change, and otherwise rarely.
#pragma once

#include <cstdint>

#include "protocol/site_config.h"
#include "protocol/site_io.h"
#include "protocol/upload_item.h"

namespace stormmesh {

// An unchanged site reports this often. A lost status is sent again, so the dashboard may call a site silent
// after one period and the time for those retries.
inline constexpr int64_t kIdleStatusPeriodMs = 2'700'000;
inline constexpr int64_t kSilenceTimeoutMs = kIdleStatusPeriodMs + 900'000;

// What the controller reports of itself, beyond the sample.
struct SiteCondition {
  OperatingMode mode = OperatingMode::kMesh;
  uint8_t alarm_bits = 0;  // See get_alarm_bit.

  bool operator==(const SiteCondition&) const = default;
};

// The states that differ too little from the last status for a new one.
struct ReportedRange {
  float low_m = 0;
  float high_m = 0;
  SiteCondition condition;

  // A depth of NaN counts as unchanged.
  bool contains(const Sample& sample, SiteCondition present) const {
    return !(sample.depth_m < low_m || sample.depth_m > high_m) && present == condition;
  }
  bool lacks_alarm(SiteCondition present) const { return (present.alarm_bits & ~condition.alarm_bits) != 0; }
};

// Fills the fields that come from `sample` and `condition`.
Status make_status(const Sample& sample, SiteCondition condition);
ReportedRange make_reported_range(const SiteConfig& config, const Sample& sample, SiteCondition condition);
// When the status after that of `sample` is due, if nothing changes.
int64_t get_next_status_ms(const Sample& sample, SiteCondition condition, bool is_draining);

}  // namespace stormmesh
