// What a deployment has recorded in one period. Times count from the start of that period.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "analysis/replay/actuator_history.h"
#include "analysis/report/recorded_rain.h"
#include "core/protocol/record.h"
#include "operations/deployment/deployment.h"
#include "operations/deployment/period_options.h"

namespace stormmesh {

// Soil remembers rain for weeks, so a replay reads this much of it before its period.
inline constexpr int64_t kRainHistoryMs = int64_t{30} * 24 * 3'600'000;
// A simulation starts this long before the period, to meet it in the right state.
inline constexpr int64_t kReplayLeadMs = 24 * 3'600'000;

struct ModeChange {
  int64_t time_ms = 0;
  OperatingMode mode = OperatingMode::kMesh;
};

// The other operating modes interrupt a commissioned one, and do not say which.
std::optional<SiteMode> find_commissioned_mode(OperatingMode mode);

struct RecordedSite {
  std::string name;
  // Ascending, from up to kRainHistoryMs before the period. Empty for a site without a gauge.
  std::optional<std::vector<GaugeInterval>> rain;
  std::vector<ModeChange> modes;  // In the order of its log.
  std::vector<std::string> actuator_names;
  ActuatorHistory history;  // By the indices of `actuator_names`.
};

struct LevelSample {
  int64_t time_ms = 0;
  float depth_m = 0;
  SiteIndex site = 0;
};

struct MeteredSpill {
  int64_t volume_ml = 0;
  bool is_complete = false;  // Otherwise `volume_ml` is a lower bound.
};

struct RecordedPeriod {
  int64_t start_unix_s = 0;
  int64_t duration_ms = 0;
  std::vector<RecordedSite> sites;             // By the deployment's SiteIndex.
  std::vector<LevelSample> levels;             // By time.
  std::map<std::string, MeteredSpill> spills;  // By outfall.
};

// Throws InputError for a bad period, or one that is too long to replay.
RecordedPeriod read_recorded_period(const Deployment& deployment, const PeriodOptions& options);

}  // namespace stormmesh
