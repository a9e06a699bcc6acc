// The depth gauges: one at each site, and one downstream of each actuator. Noise is a hash of the seed, the
// gauge and the time, so a reading does not depend on when, how often or in which order it is taken.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/evidence.h"
#include "core/protocol/units.h"
#include "model/city/city.h"
#include "model/plant/device_faults.h"
#include "model/plant/hydraulics.h"
#include "model/plant/site_order.h"

namespace stormmesh {

class Sensors {
 public:
  // About the step of a 12-bit converter over a range of 4 m.
  static constexpr float kResolutionM = 0.001F;

  // `order`, `faults` and the spans of `depths_m` must outlive this object.
  Sensors(const City& city, const NodeDepths& depths_m, const SiteOrder& order, const DeviceFaults& faults);

  // Call after the hydraulics and the faults have reached `time_ms`.
  void set_time(int64_t time_ms);

  // Updates both kinds of reading for the positions from `begin` up to `end`. Disjoint ranges may run
  // concurrently.
  void sample_sites(uint32_t begin, uint32_t end);
  // By position.
  std::span<const float> get_depth_readings_m() const { return {readings_m_.data(), site_count_}; }
  // `reading` is an index of SiteOrder::get_first_reading().
  float get_downstream_reading_m(uint32_t reading) const { return readings_m_[site_count_ + reading]; }

  // No reading without a fault is further than this above the true depth.
  float get_max_error_m() const;
  // `time_ms` is that of the last call of set_time().
  void append_error_rows(int64_t time_ms, std::vector<GaugeErrorRow>& rows) const;

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive) {
    archive.transfer(self.stuck_readings_m_);
  }

 private:
  void add_gauge(uint32_t seed, uint32_t depth_index, SiteIndex site);
  void sample_gauges(uint32_t begin, uint32_t end);
  float draw_noise_m(uint32_t gauge) const;
  float measure_m(uint32_t gauge, float noise_m) const;
  float read_faulty_gauge_m(uint32_t gauge, float noise_m) const;
  void latch_stuck_readings();

  const SiteOrder& order_;
  const DeviceFaults& faults_;
  uint32_t site_count_;
  float noise_per_count_m_;
  uint32_t time_key_ = 0;
  std::span<const float> depths_m_;
  // By gauge: those at the sites, and then those downstream of actuators, each kind by position.
  std::vector<uint32_t> seeds_;
  std::vector<uint32_t> depth_indices_;
  std::vector<SiteIndex> sites_;
  std::vector<float> readings_m_;
  std::vector<float> offsets_m_;
  std::vector<float> stuck_readings_m_;  // Empty while no fault is in force; negative unless stuck.
};

}  // namespace stormmesh
