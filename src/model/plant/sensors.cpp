#include "model/plant/sensors.h"

#include <algorithm>
#include <cmath>

#include "platform/support/random.h"

namespace stormmesh {
namespace {

constexpr uint64_t kNoiseStream = 0x73656E736F72;  // "sensor"
constexpr float kNotStuck = -1;
// A spiking gauge adds its spike to one sample in this many, at random.
constexpr uint64_t kMeanSpikeSpacing = 4;

// These two are of the sum of eight independent bytes.
constexpr int32_t kMeanByteSum = 8 * 255 / 2;
double get_byte_sum_deviation() { return std::sqrt(8 * (256.0 * 256.0 - 1) / 12); }

// 2^32 over the golden ratio. It is odd, so multiplying by it maps different numbers to different ones.
constexpr uint32_t kGoldenRatioBits = 0x9E3779B9;

// MurmurHash3's 32-bit finaliser. AVX2 has no multiplication for the 64 bits of mix_bits().
uint32_t mix_32_bits(uint32_t value) {
  value = (value ^ (value >> 16)) * 0x85EBCA6B;
  value = (value ^ (value >> 13)) * 0xC2B2AE35;
  return value ^ (value >> 16);
}

// The sum of eight uniform bytes is close to normal, with tails out to 4.9 standard deviations.
[[gnu::always_inline]] inline float draw_noise_count(uint32_t key) {
  constexpr uint32_t kEvenBytes = 0x00FF00FF;
  const auto sum_pairs = [](uint32_t bytes) { return (bytes & kEvenBytes) + ((bytes >> 8) & kEvenBytes); };
  const uint32_t bits = mix_32_bits(key);
  const uint32_t other_bits = bits * kGoldenRatioBits;
  const uint32_t half_sums = sum_pairs(bits) + sum_pairs(other_bits ^ (other_bits >> 15));
  return static_cast<float>(static_cast<int32_t>((half_sums & 0xFFFF) + (half_sums >> 16)) - kMeanByteSum);
}

// The conversion truncates a value that is never negative, without the library call of std::round.
float quantise(float depth_m) {
  const float step_count = std::max(depth_m, 0.0F) * (1 / Sensors::kResolutionM) + 0.5F;
  return static_cast<float>(static_cast<int32_t>(step_count)) * Sensors::kResolutionM;
}

// Every operation is exact or exactly rounded, so both versions of these two give the same bits. As one loop
// they would be a longer dependency chain than the processor can overlap.
[[gnu::target_clones("avx2", "default")]] void draw_noise_counts(std::span<float> counts,
                                                                 const uint32_t* seeds, uint32_t time_key) {
  for (size_t index = 0; index < counts.size(); ++index) {
    counts[index] = draw_noise_count(seeds[index] + time_key);
  }
}

// Replaces each of `count` noise counts in `readings_m` by its reading.
[[gnu::target_clones("avx2", "default")]] void add_depths(float* __restrict readings_m, size_t count,
                                                          float noise_per_count_m, const float* depths_m,
                                                          const uint32_t* depth_indices) {
  for (size_t index = 0; index < count; ++index) {
    readings_m[index] = quantise(depths_m[depth_indices[index]] + readings_m[index] * noise_per_count_m);
  }
}

}  // namespace

Sensors::Sensors(const City& city, const NodeDepths& depths_m, const SiteOrder& order,
                 const DeviceFaults& faults)
    : order_(order),
      faults_(faults),
      site_count_(city.sites.size()),
      noise_per_count_m_(city.scenario.sensors.noise_m / get_byte_sum_deviation()),
      depths_m_(depths_m.values_m) {
  const auto seed = static_cast<uint32_t>(derive_seed(city.scenario.seed, kNoiseStream));
  for (const SiteIndex site : order.get_sites()) {
    add_gauge(seed + site * kGoldenRatioBits, depths_m.indices[city.sites[site].node], site);
  }
  const SiteOrder city_order(city, {});
  for (const SiteIndex site : order.get_sites()) {
    uint32_t stream = site_count_ + city_order.get_first_reading(site);
    for (const DrivenLink& actuator : city.sites[site].actuators) {
      add_gauge(seed + stream++ * kGoldenRatioBits, depths_m.indices[city.model.links[actuator.link].to_node],
                site);
    }
  }
  const auto [min_offset_m, max_offset_m] = city.scenario.sensors.offset_m;
  for (const uint32_t gauge_seed : seeds_) {
    offsets_m_.push_back(
        Random(derive_seed(gauge_seed, kNoiseStream)).draw_between(min_offset_m, max_offset_m));
  }
}

void Sensors::add_gauge(uint32_t seed, uint32_t depth_index, SiteIndex site) {
  seeds_.push_back(seed);
  depth_indices_.push_back(depth_index);
  sites_.push_back(site);
  readings_m_.push_back(0);
}

void Sensors::set_time(int64_t time_ms) {
  time_key_ = mix_bits(time_ms);
  latch_stuck_readings();
}

void Sensors::sample_sites(uint32_t begin, uint32_t end) {
  sample_gauges(begin, end);
  sample_gauges(site_count_ + order_.get_first_reading(begin), site_count_ + order_.get_first_reading(end));
}

void Sensors::sample_gauges(uint32_t begin, uint32_t end) {
  float* const readings_m = readings_m_.data() + begin;
  draw_noise_counts({readings_m, end - begin}, seeds_.data() + begin, time_key_);
  add_depths(readings_m, end - begin, noise_per_count_m_, depths_m_.data(), depth_indices_.data() + begin);
  if (faults_.has_active_fault()) {
    for (uint32_t gauge = begin; gauge < end; ++gauge) {
      if (faults_.get_site_faults(sites_[gauge]).has_sensor_fault()) {
        readings_m_[gauge] = quantise(read_faulty_gauge_m(gauge, draw_noise_m(gauge)));
      }
    }
  }
}

float Sensors::get_max_error_m() const { return kMeanByteSum * noise_per_count_m_ + kResolutionM; }

void Sensors::append_error_rows(int64_t time_ms, std::vector<GaugeErrorRow>& rows) const {
  const auto compute_error_m = [&](uint32_t gauge) {
    return std::abs(std::max(read_faulty_gauge_m(gauge, 0), 0.0F) - depths_m_[depth_indices_[gauge]]);
  };
  for (uint32_t site = 0; faults_.has_active_fault() && site < site_count_; ++site) {
    if (!faults_.get_site_faults(site).has_sensor_fault()) {
      continue;
    }
    const uint32_t position = order_.get_position(site);
    float error_m = compute_error_m(position);
    for (uint32_t reading = order_.get_first_reading(position);
         reading < order_.get_first_reading(position + 1); ++reading) {
      error_m = std::max(error_m, compute_error_m(site_count_ + reading));
    }
    if (std::lround(1000 * error_m) > GaugeErrorRow::kToleranceMm) {
      rows.push_back({.time_ms = time_ms, .error_m = error_m, .site = static_cast<SiteIndex>(site)});
    }
  }
}

float Sensors::draw_noise_m(uint32_t gauge) const {
  return draw_noise_count(seeds_[gauge] + time_key_) * noise_per_count_m_;
}

float Sensors::measure_m(uint32_t gauge, float noise_m) const {
  return depths_m_[depth_indices_[gauge]] + noise_m + offsets_m_[gauge];
}

void Sensors::latch_stuck_readings() {
  stuck_readings_m_.resize(faults_.has_active_fault() ? sites_.size() : 0, kNotStuck);
  for (uint32_t gauge = 0; gauge < stuck_readings_m_.size(); ++gauge) {
    if (!faults_.get_site_faults(sites_[gauge]).is_sensor_stuck) {
      stuck_readings_m_[gauge] = kNotStuck;
    } else if (stuck_readings_m_[gauge] == kNotStuck) {
      stuck_readings_m_[gauge] = quantise(measure_m(gauge, draw_noise_m(gauge)));
    }
  }
}

float Sensors::read_faulty_gauge_m(uint32_t gauge, float noise_m) const {
  const SiteFaults& faults = faults_.get_site_faults(sites_[gauge]);
  if (faults.is_sensor_zero) {
    return 0;
  }
  if (faults.is_sensor_stuck) {
    return stuck_readings_m_[gauge];
  }
  const bool is_spiking =
      faults.sensor_spike_m != 0 && derive_seed(seeds_[gauge], time_key_) % kMeanSpikeSpacing == 0;
  // The converter saturates long before the conversion to an integer could overflow.
  constexpr float kSaturationM = 1000;
  return std::min(
      measure_m(gauge, noise_m) + faults.sensor_drift_m + (is_spiking ? faults.sensor_spike_m : 0),
      kSaturationM);
}

}  // namespace stormmesh
