#include "plant/sensors.h"

#include <cmath>

#include "protocol/planted_bug.h"

namespace stormmesh {
namespace {

constexpr uint64_t kNoiseStream = 0x73656E736F72;  // "sensor"
constexpr float kNotStuck = -1;
// A spiking gauge adds its spike to one sample in this many, at random.
constexpr uint64_t kMeanSpikeSpacing = 4;

// Of the sum of eight independent bytes.
double get_byte_sum_deviation() { return std::sqrt(8 * (256.0 * 256.0 - 1) / 12); }

}  // namespace

Sensors::Sensors(const City& city, const DeviceFaults& faults)
    : faults_(faults),
      site_count_(city.sites.size()),
      noise_per_count_m_(city.scenario.sensors.noise_m / get_byte_sum_deviation()) {
  const uint64_t seed = derive_seed(city.scenario.seed, kNoiseStream);
  for (uint32_t site = 0; site < site_count_; ++site) {
    const uint32_t node = city.sites[site].node;
    const std::vector<uint32_t>& nodes = city.sites[site].totaliser_nodes;
    gauges_.push_back({derive_seed(seed, site), node, SiteIndex(site)});
    first_totaliser_.push_back(totaliser_nodes_.size());
    totaliser_nodes_.insert(totaliser_nodes_.end(), nodes.begin(), nodes.end());
  }
  first_totaliser_.push_back(totaliser_nodes_.size());
  totaliser_readings_ml_.resize(totaliser_nodes_.size());
  for (uint32_t site = 0; site < site_count_; ++site) {
    for (const DrivenLink& actuator : city.sites[site].actuators) {
      gauges_.push_back(
          {derive_seed(seed, gauges_.size()), city.model.links[actuator.link].to_node, SiteIndex(site)});
    }
  }
}

void Sensors::set_time(int64_t time_ms, const Hydraulics& hydraulics) {
  time_key_ = mix_bits(time_ms);
  depths_m_ = hydraulics.get_node_depths_m();
  gather_totalisers(hydraulics.get_node_outflows_ml());
  latch_stuck_readings();
}

void Sensors::latch_stuck_readings() {
  stuck_readings_m_.resize(faults_.has_active_fault() ? gauges_.size() : 0, kNotStuck);
  for (size_t index = 0; index < stuck_readings_m_.size(); ++index) {
    if (!faults_.get_site_faults(gauges_[index].site).is_sensor_stuck) {
      stuck_readings_m_[index] = kNotStuck;
    } else if (stuck_readings_m_[index] == kNotStuck) {
      stuck_readings_m_[index] = quantise(measure_m(gauges_[index]));
    }
  }
}

float Sensors::read_faulty_gauge_m(uint32_t index) const {
  const Gauge& gauge = gauges_[index];
  const SiteFaults& faults = faults_.get_site_faults(gauge.site);
  if (faults.is_sensor_zero) {
    return 0;
  }
  if (faults.is_sensor_stuck) {
    return stuck_readings_m_[index];
  }
  const bool is_spiking =
      faults.sensor_spike_m != 0 && derive_seed(gauge.seed, time_key_) % kMeanSpikeSpacing == 0;
  // The converter saturates long before the conversion to an integer could overflow.
  constexpr float kSaturationM = 1000;
  return quantise(std::min(
      measure_m(gauge) + faults.sensor_drift_m + (is_spiking ? faults.sensor_spike_m : 0), kSaturationM));
}

// One sweep while the hydraulics are in cache costs less than a lookup in each site's turn.
void Sensors::gather_totalisers(std::span<const int64_t> outflows_ml) {
  for (size_t index = 0; index < totaliser_nodes_.size(); ++index) {
    const int64_t reading_ml = outflows_ml[totaliser_nodes_[index]];
    totaliser_readings_ml_[index] =
        reading_ml - (is_bug_planted("totaliser_skips_volume") && reading_ml > 0 ? 1 : 0);
  }
}

}  // namespace stormmesh
