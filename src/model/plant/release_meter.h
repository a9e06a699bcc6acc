#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/city.h"
#include "model/plant/actuators.h"
#include "model/plant/device_faults.h"
#include "model/plant/hydraulics.h"
#include "model/plant/plant_evidence.h"

namespace stormmesh {

// Meters the true state that promise P4 is checked against, by the minute: each actuator site's outflow with
// the authority behind it, and every site's depth.
class ReleaseMeter {
 public:
  static constexpr int64_t kPeriodMs = 60'000;

  // The spans of `depths_m` must outlive this object.
  ReleaseMeter(const City& city, const NodeDepths& depths_m);

  // Notes the depths, reasons and faults of the sample period that starts at `time_ms`.
  void record_period(int64_t time_ms, const Actuators& actuators, std::span<const uint32_t> changed_actuators,
                     const DeviceFaults& faults);
  // `time_ms` is the end of a minute.
  void append_rows(int64_t time_ms, const Actuators& actuators, const Hydraulics& hydraulics,
                   PlantEvidence& evidence);

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.start_volumes_ml_);
    archive.transfer(self.highest_reasons_);
    archive.transfer(self.had_sensor_fault_);
    archive.transfer(self.peak_depths_m_);
    archive.transfer(self.recorded_depths_m_);
  }

 private:
  struct Gauge {
    uint32_t depth_index;  // Into `depths_m_`.
    float limit_m;
  };

  ReleaseRow take_release_row(int64_t time_ms, SiteIndex site, const Actuators& actuators,
                              const Hydraulics& hydraulics);
  bool has_unfit_actuator(SiteIndex site, const Actuators& actuators) const;
  void append_depth_rows(int64_t time_ms, std::vector<DepthRow>& rows);

  std::span<const float> depths_m_;
  std::vector<Gauge> site_gauges_;        // By site.
  std::vector<float> recorded_depths_m_;  // By site: that of its last DepthRow.
  std::vector<uint32_t> depth_indices_;   // By actuator: that of its site.
  std::vector<Gauge> downstream_gauges_;  // By actuator.
  std::vector<bool> is_diversion_;        // By actuator: it does not lead to treatment.
  std::vector<AssetLimits> limits_;       // By actuator.
  // By actuator, for the current minute.
  std::vector<int64_t> start_volumes_ml_;
  std::vector<Reason> highest_reasons_;
  std::vector<uint8_t> had_sensor_fault_;
  std::vector<float> peak_depths_m_;
};

}  // namespace stormmesh
