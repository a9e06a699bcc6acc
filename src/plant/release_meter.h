#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "city/city.h"
#include "plant/actuators.h"
#include "plant/device_faults.h"
#include "plant/hydraulics.h"
#include "protocol/evidence.h"

namespace stormmesh {

// Meters each actuator site's true outflow by the minute, with the authority behind it, for waiver P4.
class ReleaseMeter {
 public:
  static constexpr int64_t kPeriodMs = 60'000;

  explicit ReleaseMeter(const Actuators& actuators);

  // Notes the reasons and faults that are in force for the sample period that starts at `time_ms`.
  void record_period(int64_t time_ms, const Actuators& actuators, std::span<const uint32_t> changed_actuators,
                     const DeviceFaults& faults);
  // `time_ms` is the end of a minute.
  void append_rows(int64_t time_ms, const Actuators& actuators, const Hydraulics& hydraulics,
                   std::vector<ReleaseRow>& rows);

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.start_volumes_ml_);
    archive.transfer(self.highest_reasons_);
    archive.transfer(self.had_sensor_fault_);
  }

 private:
  // By actuator, for the current minute.
  std::vector<int64_t> start_volumes_ml_;
  std::vector<Reason> highest_reasons_;
  std::vector<uint8_t> had_sensor_fault_;
};

}  // namespace stormmesh
