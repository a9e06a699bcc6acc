#pragma once

#include <cstdint>
#include <vector>

#include "core/protocol/units.h"
#include "model/city/city.h"

namespace stormmesh {

// The injected faults in force at one site.
struct SiteFaults {
  float sensor_drift_m = 0;
  float sensor_spike_m = 0;
  bool has_sensor_offset = false;
  bool is_sensor_stuck = false;
  bool is_sensor_zero = false;
  bool is_actuator_stuck = false;
  bool is_latched_locally = false;
  bool is_plc_restarting = false;  // For one sample period, as is `is_plc_replaced`.
  bool is_plc_replaced = false;

  bool has_sensor_fault() const {
    return has_sensor_offset || is_sensor_stuck || is_sensor_zero || sensor_drift_m != 0 ||
           sensor_spike_m != 0;
  }
};

// The scenario's sensor and actuator faults, as a pure function of time.
class DeviceFaults {
 public:
  explicit DeviceFaults(const City& city);

  // A fault is in force from its start until just before its end.
  void set_time(int64_t time_ms);

  bool has_active_fault() const { return has_active_fault_; }
  const SiteFaults& get_site_faults(SiteIndex site) const { return site_faults_[site]; }

 private:
  std::vector<const Fault*> faults_;
  std::vector<SiteFaults> site_faults_;
  bool has_sensor_offsets_;  // These count as a fault of every site for the whole run.
  bool has_active_fault_ = false;
};

}  // namespace stormmesh
