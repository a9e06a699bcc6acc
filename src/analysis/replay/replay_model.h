// A deployment's model on the dates of a recorded period, with the recorded rain and the sites' recorded
// settings.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "analysis/replay/operated_modes.h"
#include "analysis/replay/recorded_period.h"
#include "model/city/city.h"

namespace stormmesh {

struct RecordedGauge {
  std::string site;
  double depth_mm = 0;
  int64_t gap_ms = 0;
};

struct ReplayModel {
  City scenario_city;  // As the deployment was commissioned from it.
  City city;           // From kReplayLeadMs before the period to its end.
  std::vector<RecordedGauge> gauges;
  std::vector<std::string> unmeasured_gauges;
  std::vector<std::string> expired_series;  // The time series in use that do not cover the period.
  std::vector<std::string> missing_assets;  // The period's sites and actuators that the model lacks.
  std::vector<OperatedMode> modes;          // By the city's site.
  // By time. They number the actuators through all of the city's sites.
  std::vector<ActuatorSetting> operated_settings;
  std::vector<ActuatorSetting> passive_settings;  // Those that would have held without control too.
  std::vector<LevelSample> levels;                // With the city's site indices.
};

// `scenario_path` is empty for the one that was last applied. Throws InputError if no gauge has recorded rain
// or dry weather in the period, or if the native plant cannot run the model.
ReplayModel make_replay_model(const Deployment& deployment, const std::filesystem::path& scenario_path,
                              RecordedPeriod& period);

}  // namespace stormmesh
