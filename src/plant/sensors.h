// Depth gauges and spill totalisers. The simulator reads 41 million samples for each day of a city
// of 2,400 sites, so the fault-free path is inline and touches 20 bytes of its own for each site.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "city/city.h"
#include "plant/device_faults.h"
#include "plant/hydraulics.h"
#include "protocol/units.h"
#include "support/random.h"

namespace stormmesh {

// Gauges are numbered: one for each site, then one downstream of each actuator, in the order of sites.
class Sensors {
 public:
  // About the step of a 12-bit converter over a range of 4 m.
  static constexpr float kResolutionM = 0.001F;

  // `faults` must outlive this object.
  Sensors(const City& city, const DeviceFaults& faults);

  // Call after the hydraulics and the faults have reached `time_ms`.
  void set_time(int64_t time_ms, const Hydraulics& hydraulics);

  float read_depth_m(SiteIndex site) const { return read_gauge_m(site); }
  // `actuator` counts through the actuators of all sites.
  float read_downstream_depth_m(uint32_t actuator) const { return read_gauge_m(site_count_ + actuator); }

  [[gnu::always_inline]] void prefetch_gauge(uint32_t index) const { __builtin_prefetch(&gauges_[index]); }
  [[gnu::always_inline]] void prefetch_node(SiteIndex site) const {
    __builtin_prefetch(&depths_m_[gauges_[site].node]);
    __builtin_prefetch(totaliser_readings_ml_.data() + first_totaliser_[site]);
  }

  // No current reading is further than this above the true depth.
  float get_max_error_m() const {
    return faults_.has_active_fault() ? std::numeric_limits<float>::infinity()
                                      : kMeanByteSum * noise_per_count_m_ + kResolutionM;
  }

  std::span<const int64_t> read_totalisers_ml(SiteIndex site) const {
    return {totaliser_readings_ml_.data() + first_totaliser_[site],
            totaliser_readings_ml_.data() + first_totaliser_[site + 1]};
  }

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.stuck_readings_m_);
  }

 private:
  static constexpr int32_t kMeanByteSum = 8 * 255 / 2;

  struct Gauge {
    uint64_t seed;
    uint32_t node;
    SiteIndex site;
  };

  // The conversion truncates a value that is never negative, without the library call of std::round.
  static float quantise(float depth_m) {
    const float step_count = std::max(depth_m, 0.0F) * (1 / kResolutionM) + 0.5F;
    return static_cast<float>(static_cast<int32_t>(step_count)) * kResolutionM;
  }

  float read_gauge_m(uint32_t index) const {
    const Gauge& gauge = gauges_[index];
    if (faults_.has_active_fault()) [[unlikely]] {
      return read_faulty_gauge_m(index);
    }
    return quantise(measure_m(gauge));
  }

  // The sum of eight uniform bytes is close to normal, with tails out to 4.9 standard deviations.
  float measure_m(const Gauge& gauge) const {
    constexpr uint64_t kEvenBytes = 0x00FF00FF00FF00FFULL;
    const uint64_t bits = mix_bits(gauge.seed + time_key_);
    const uint64_t pair_sums = (bits & kEvenBytes) + ((bits >> 8) & kEvenBytes);
    const auto sum = static_cast<int32_t>((pair_sums * 0x0001000100010001ULL) >> 48);
    return depths_m_[gauge.node] + static_cast<float>(sum - kMeanByteSum) * noise_per_count_m_;
  }

  float read_faulty_gauge_m(uint32_t index) const;
  void latch_stuck_readings();
  void gather_totalisers(std::span<const int64_t> outflows_ml);

  const DeviceFaults& faults_;
  uint32_t site_count_;
  float noise_per_count_m_;
  uint64_t time_key_ = 0;
  std::span<const float> depths_m_;
  std::vector<Gauge> gauges_;
  std::vector<float> stuck_readings_m_;  // Empty while no fault is in force; negative unless stuck.
  std::vector<uint32_t> first_totaliser_;
  std::vector<uint32_t> totaliser_nodes_;
  std::vector<int64_t> totaliser_readings_ml_;
};

}  // namespace stormmesh
