// The physical world of a run: the water, and each site's sensors, actuators and fail-safes.
//
// A host repeats: read_sample() for each site; record_heartbeat() and apply_command() as controllers
// send them; advance(). The calls that take a site or a position may run concurrently for different sites,
// and their order across sites changes nothing. Every other call needs exclusive access.
//
// The plant applies the scenario's sensor_* and actuator_stuck faults itself.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "core/protocol/site_io.h"
#include "model/city/city.h"
#include "model/plant/actuators.h"
#include "model/plant/device_faults.h"
#include "model/plant/high_sites.h"
#include "model/plant/hydraulics.h"
#include "model/plant/node_history.h"
#include "model/plant/plant_evidence.h"
#include "model/plant/plant_statistics.h"
#include "model/plant/release_meter.h"
#include "model/plant/runoff_meter.h"
#include "model/plant/sensors.h"
#include "model/plant/site_order.h"
#include "model/plant/spill_meter.h"
#include "model/plant/storm_history.h"
#include "model/plant/storm_meter.h"
#include "model/plant/tipping_buckets.h"
#include "model/plant/totalisers.h"

namespace stormmesh {

class Plant {
 public:
  // `city` must outlive the plant. See SiteOrder for `site_order`. Call either warm_up() or restore_state()
  // next.
  Plant(const City& city, std::unique_ptr<Hydraulics> hydraulics, std::span<const SiteIndex> site_order = {});
  Plant(const Plant&) = delete;
  Plant& operator=(const Plant&) = delete;

  void warm_up(WorkerPool* pool = nullptr);

  size_t get_site_count() const { return site_nodes_.size(); }
  std::span<const SiteIndex> get_site_order() const { return order_.get_sites(); }
  bool has_actuators(SiteIndex site) const { return actuators_.has_actuators(site); }

  // A multiple of kSamplePeriod. The last period of a run may hold less than that of hydraulics.
  int64_t get_time_ms() const { return time_ms_; }
  bool is_finished() const { return time_ms_ >= duration_ms_; }

  // Moves the water by one sample period. Commands applied since the last call act from its start.
  void advance(WorkerPool* pool = nullptr);

  // The readings at get_time_ms(), identical however often they are read. The spans stay valid until
  // the next call for this site or advance(). `wall_time_ms` is the model's calendar in Unix time.
  Sample read_sample(SiteIndex site);
  // Counts as received at get_time_ms(). Does nothing at a site without actuators.
  void record_heartbeat(SiteIndex site);

  // The same for a host that sweeps the sites by position. sample_sites() takes the readings of the positions
  // from `begin` up to `end`. The getters then return them until advance(), unaffected by commands.
  void sample_sites(uint32_t begin, uint32_t end);
  std::span<const float> get_depth_readings_m() const { return sensors_.get_depth_readings_m(); }
  std::span<const int64_t> get_totaliser_sums_ml() const { return totalisers_.get_sums_ml(); }
  Sample get_sample_at(uint32_t position) const {
    const ActuatorReading* readings = actuators_.get_readings().data();
    return {.time_ms = time_ms_,
            .wall_time_ms = start_unix_ms_ + time_ms_,
            .depth_m = get_depth_readings_m()[position],
            .actuators = {readings + order_.get_first_reading(position),
                          readings + order_.get_first_reading(position + 1)},
            .totalisers_ml = totalisers_.get_readings_ml(position),
            .rain_um = tipping_buckets_.read_um(position, time_ms_)};
  }
  // The site must have actuators.
  void record_heartbeat_at(uint32_t position) {
    actuators_.record_heartbeat(order_.get_first_reading(position), time_ms_);
  }

  // `now_ms` is the arrival time on the I/O clock. It decides expiry and the age of the data. The
  // change is recorded at get_time_ms(), from when the water feels it.
  CommandResult apply_command(SiteIndex site, const Command& command, int64_t now_ms,
                              OrderFormat format = OrderFormat::kVersion2);

  // The hardware boot counter: returns the new epoch, from 1.
  uint32_t increment_boot_count(SiteIndex site) { return ++boot_counts_[site]; }
  void set_boot_count(SiteIndex site, uint32_t boot_count) { boot_counts_[site] = boot_count; }
  uint32_t get_boot_count(SiteIndex site) const { return boot_counts_[site]; }

  // The I/O module keeps the largest key that its controller has reported durable, which exposes a rollback.
  void record_synced_key(SiteIndex site, RecordKey key) {
    synced_keys_[site] = std::max(synced_keys_[site], key);
  }
  RecordKey get_synced_key(SiteIndex site) const { return synced_keys_[site]; }

  // Omits the rows of releases, depths and runoff, which only the audit of controllers and the trace read.
  void omit_site_rows() { records_site_rows_ = false; }
  // The rows of the sample periods that have ended since the last call.
  PlantEvidence take_evidence();
  PlantStatistics compute_statistics() const;
  const Actuators& get_actuators() const { return actuators_; }
  const NodeHistory& get_node_history() const { return node_history_; }
  const SpillMeter& get_spill_meter() const { return spill_meter_; }
  const StormMeter& get_storm_meter() const { return storm_meter_; }
  // True depths, the ledger and each outfall's volume: for summaries and yardsticks, never controllers.
  const Hydraulics& get_hydraulics() const { return *hydraulics_; }

  // Everything, evidence not yet taken included; or no bytes if the back end cannot save its state.
  std::vector<std::byte> save_state() const;
  // `state` comes from a plant of the same city and site order. Throws std::runtime_error if it does not fit.
  void restore_state(std::span<const std::byte> state);

 private:
  void read_all_devices();
  void start_sample_period();
  void record_holding_back();
  void record_holding_back_at(SiteIndex site);
  void record_ledger();

  template <typename Self, typename Archive>
  static void transfer_state(Self& self, Archive& archive, StateLayout layout = StateLayout::kCurrent);

  std::unique_ptr<Hydraulics> hydraulics_;
  int64_t start_unix_ms_;
  int64_t duration_ms_;
  int64_t time_ms_ = 0;
  bool records_site_rows_ = true;
  SiteOrder order_;
  DeviceFaults faults_;
  Sensors sensors_;
  TippingBuckets tipping_buckets_;
  HighSites high_sites_;
  Totalisers totalisers_;
  Actuators actuators_;
  ReleaseMeter release_meter_;
  RunoffMeter runoff_meter_;
  StormHistory history_;
  NodeHistory node_history_;
  SpillMeter spill_meter_;
  StormMeter storm_meter_;
  std::vector<uint32_t> site_nodes_;
  std::vector<uint32_t> boot_counts_;
  std::vector<RecordKey> synced_keys_;
  PlantEvidence evidence_;
};

}  // namespace stormmesh
