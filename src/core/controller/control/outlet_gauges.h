// The gauges just below a site's actuators. No limit depends on them, so a spike is replaced and not refused.
#pragma once

#include <algorithm>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/safety/spike_filter.h"
#include "core/controller/uninitialised_array.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class OutletGauges {
 public:
  // Empty until a reading is replaced.
  using Readings = UninitialisedArray<ActuatorReading, kMaxActuators>;

  OutletGauges(const SiteConfig& config, Arena& arena)
      : filters_(arena.create_array<SpikeFilter>(config.actuators.size())) {
    std::ranges::fill(filters_, SpikeFilter(config.sensor_noise_m));
  }

  // `sample`, with each spike replaced by its gauge's last true reading. It may point into `readings`.
  Sample remove_spikes(Sample sample, Readings& readings) {
    for (size_t index = 0; index < filters_.size(); ++index) {
      if (!filters_[index].check_reading(sample.actuators[index].downstream_depth_m)) [[unlikely]] {
        if (readings.get_values().empty()) {
          for (const ActuatorReading& reading : sample.actuators) {
            readings.append(reading);
          }
          sample.actuators = readings.get_values();
        }
        readings.get_values()[index].downstream_depth_m = filters_[index].get_accepted_m();
      }
    }
    return sample;
  }

 private:
  std::span<SpikeFilter> filters_;
};

}  // namespace stormmesh
