// The plant on virtual time, with the faults of its process.
//
// While the process is killed or paused the water still moves, since a real process catches up
// afterwards, but no sample leaves and no command or heartbeat arrives. A plant_crash also discards
// the plant and resumes a new one from the checkpoint and journal, by the code that a real process runs.
#pragma once

#include <memory>
#include <optional>

#include "model/plant/journaled_plant.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/plant_recorder.h"

namespace stormmesh {

class SimulatedPlant {
 public:
  // `plant` comes from make_plant(), and is warmed up unless its state has been restored. The references
  // outlive this object.
  SimulatedPlant(std::unique_ptr<Plant> plant, const City& city, const RunOptions& options,
                 const FaultSchedule& schedule, WorkerPool& pool);

  const Scenario& get_scenario() const { return city_.scenario; }
  const Plant& get_plant() const { return *plant_; }
  // Bypasses the faults of the plant's process, which apply only to controllers.
  Plant& get_plant() { return *plant_; }
  // Continues after the storm's end, when the water stands still and the logs drain.
  int64_t get_time_ms() const { return time_ms_; }
  bool is_finished() const { return plant_->is_finished(); }
  bool is_reachable() const { return is_reachable_; }

  // As in Plant. The functions that take a site or a position may run concurrently for different sites. The
  // spans are valid until move_water().
  void sample_sites(uint32_t begin, uint32_t end) { plant_->sample_sites(begin, end); }
  std::span<const float> get_depth_readings_m() const { return plant_->get_depth_readings_m(); }
  std::span<const int64_t> get_totaliser_sums_ml() const { return plant_->get_totaliser_sums_ml(); }
  // Of the positions from `begin` up to `end`, which is greater.
  std::span<const ActuatorReading> get_actuator_readings(uint32_t begin, uint32_t end) const {
    const std::span<const ActuatorReading> last = plant_->get_sample_at(end - 1).actuators;
    return {plant_->get_sample_at(begin).actuators.data(), last.data() + last.size()};
  }
  Sample get_sample(uint32_t position) const {
    Sample sample = plant_->get_sample_at(position);
    sample.wall_time_ms += time_ms_ - sample.time_ms;
    sample.time_ms = time_ms_;
    return sample;
  }
  // The site must have actuators.
  void record_heartbeat(uint32_t position) {
    journal_ ? journal_->record_heartbeat(plant_->get_site_order()[position])
             : plant_->record_heartbeat_at(position);
  }
  void apply_command(SiteIndex site, const Command& command, int64_t now_ms);
  uint32_t increment_boot_count(SiteIndex site);
  void record_synced_key(SiteIndex site, RecordKey key);
  RecordKey get_synced_key(SiteIndex site) const { return plant_->get_synced_key(site); }

  // Moves the water to the end of the period, after its last command. Until start_next_period(), only
  // get_time_ms() and is_reachable() may be called.
  void move_water(WorkerPool& pool);
  void start_next_period();

  void flush() { recorder_.flush(); }
  bool is_frame_due() const { return recorder_.is_frame_due(time_ms_); }
  // Call before the first period and after each, up to the one that ends the storm.
  void record(MeshSnapshot mesh);

 private:
  void apply_faults();

  const City& city_;
  const RunOptions& options_;
  const FaultSchedule& schedule_;
  std::unique_ptr<Plant> plant_;
  std::optional<JournaledPlant> journal_;  // Only in scenarios with a plant_crash.
  PlantRecorder recorder_;
  std::span<const FaultEvent> pending_events_;
  int64_t time_ms_ = plant_->get_time_ms();
  bool is_reachable_ = true;
};

}  // namespace stormmesh
