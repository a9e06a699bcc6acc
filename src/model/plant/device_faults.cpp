#include "model/plant/device_faults.h"

#include <algorithm>

namespace stormmesh {
namespace {

bool is_instantaneous(FaultKind kind) {
  return kind == FaultKind::kPlcRestart || kind == FaultKind::kPlcReplacement;
}

bool is_device_fault(FaultKind kind) {
  return kind == FaultKind::kSensorStuck || kind == FaultKind::kSensorDrift ||
         kind == FaultKind::kSensorSpike || kind == FaultKind::kSensorZero || holds_actuators(kind) ||
         is_instantaneous(kind);
}

void add_fault(const Fault& fault, double elapsed_s, SiteFaults& site_faults) {
  site_faults.is_sensor_stuck |= fault.kind == FaultKind::kSensorStuck;
  site_faults.is_sensor_zero |= fault.kind == FaultKind::kSensorZero;
  site_faults.is_actuator_stuck |= fault.kind == FaultKind::kActuatorStuck;
  site_faults.is_plc_restarting |= fault.kind == FaultKind::kPlcRestart;
  site_faults.is_plc_replaced |= fault.kind == FaultKind::kPlcReplacement;
  site_faults.is_latched_locally |= fault.kind == FaultKind::kLocalLatch;
  if (fault.kind == FaultKind::kSensorDrift) {
    site_faults.sensor_drift_m += fault.value * elapsed_s / 3600;
  }
  if (fault.kind == FaultKind::kSensorSpike) {
    site_faults.sensor_spike_m += fault.value;
  }
}

}  // namespace

DeviceFaults::DeviceFaults(const City& city)
    : site_faults_(city.sites.size()),
      has_sensor_offsets_(city.scenario.sensors.offset_m != SensorSettings{}.offset_m) {
  for (const Fault& fault : city.scenario.faults) {
    if (is_device_fault(fault.kind)) {
      faults_.push_back(&fault);
    }
  }
}

void DeviceFaults::set_time(int64_t time_ms) {
  if (has_active_fault_ || has_sensor_offsets_) {
    std::ranges::fill(site_faults_, SiteFaults{.has_sensor_offset = has_sensor_offsets_});
  }
  has_active_fault_ = has_sensor_offsets_;
  for (const Fault* fault : faults_) {
    const double elapsed_s = time_ms / 1000.0 - fault->start_s;
    const double duration_s =
        is_instantaneous(fault->kind) ? convert_to_seconds(kSamplePeriod) : fault->duration_s;
    if (elapsed_s < 0 || elapsed_s >= duration_s) {
      continue;
    }
    has_active_fault_ = true;
    for (const SiteIndex site : fault->sites) {
      add_fault(*fault, elapsed_s, site_faults_[site]);
    }
  }
}

}  // namespace stormmesh
