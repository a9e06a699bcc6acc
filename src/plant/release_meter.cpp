#include "plant/release_meter.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

constexpr Reason kLowestReason = Reason::kMesh;

Reason get_reason_in_force(const Actuators::Drive& drive) {
  if (drive.is_stuck) {
    return Reason::kHardware;
  }
  if (drive.is_locked_out) {
    return Reason::kOverride;
  }
  return drive.is_driven ? drive.reason : Reason::kHardware;
}

}  // namespace

ReleaseMeter::ReleaseMeter(const Actuators& actuators)
    : start_volumes_ml_(actuators.get_drives().size()),
      highest_reasons_(start_volumes_ml_.size(), kLowestReason),
      had_sensor_fault_(start_volumes_ml_.size()) {}

void ReleaseMeter::record_period(int64_t time_ms, const Actuators& actuators,
                                 std::span<const uint32_t> changed_actuators, const DeviceFaults& faults) {
  const std::span<const Actuators::Drive> drives = actuators.get_drives();
  if (time_ms % kPeriodMs == 0) {
    std::ranges::transform(drives, highest_reasons_.begin(), get_reason_in_force);
  }
  for (const uint32_t actuator : changed_actuators) {
    highest_reasons_[actuator] = std::max(highest_reasons_[actuator], get_reason_in_force(drives[actuator]));
  }
  if (!faults.has_active_fault()) {
    return;
  }
  for (size_t actuator = 0; actuator < drives.size(); ++actuator) {
    had_sensor_fault_[actuator] |= faults.get_site_faults(drives[actuator].site).has_sensor_fault();
  }
}

void ReleaseMeter::append_rows(int64_t time_ms, const Actuators& actuators, const Hydraulics& hydraulics,
                               std::vector<ReleaseRow>& rows) {
  const std::span<const Actuators::Drive> drives = actuators.get_drives();
  for (size_t actuator = 0; actuator < drives.size();) {
    ReleaseRow row{.time_ms = time_ms, .site = drives[actuator].site, .reason = kLowestReason};
    int64_t released_ml = 0;
    for (; actuator < drives.size() && drives[actuator].site == row.site; ++actuator) {
      const int64_t volume_ml = hydraulics.get_link_volume_ml(drives[actuator].link);
      released_ml += volume_ml - std::exchange(start_volumes_ml_[actuator], volume_ml);
      row.reason = std::max(row.reason, highest_reasons_[actuator]);
      row.has_sensor_fault |= std::exchange(had_sensor_fault_[actuator], 0) != 0;
    }
    row.flow_lps = static_cast<float>(static_cast<double>(released_ml) / kPeriodMs);  // 1 ml/ms is 1 l/s.
    rows.push_back(row);
  }
}

}  // namespace stormmesh
