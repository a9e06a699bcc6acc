// The plant on virtual time, with the faults of its process.
//
// While the process is killed or paused the water still moves, since a real process catches up
// afterwards, but no sample leaves and no command or heartbeat arrives. A plant_crash also discards
// the plant and resumes a new one from the checkpoint and journal, by the code that a real process runs.
#pragma once

#include <memory>
#include <optional>

#include "plant/journaled_plant.h"
#include "runtime/fault_schedule.h"
#include "runtime/plant_recorder.h"

namespace stormmesh {

class SimulatedPlant {
 public:
  // Warms up `plant`, which comes from make_plant(). The references outlive this object.
  SimulatedPlant(std::unique_ptr<Plant> plant, const City& city, const RunOptions& options,
                 const FaultSchedule& schedule, WorkerPool& pool);

  const Plant& get_plant() const { return *plant_; }
  // Continues after the storm's end, when the water stands still and the logs drain.
  int64_t get_time_ms() const { return time_ms_; }
  bool is_finished() const { return plant_->is_finished(); }
  bool is_reachable() const { return is_reachable_; }

  // The functions that take a site may run concurrently for different sites.
  Sample read_sample(SiteIndex site) {
    Sample sample = plant_->read_sample(site);
    sample.wall_time_ms += time_ms_ - sample.time_ms;
    sample.time_ms = time_ms_;
    return sample;
  }
  void record_heartbeat(SiteIndex site);
  void apply_command(SiteIndex site, const Command& command, int64_t now_ms);
  uint32_t increment_boot_count(SiteIndex site);
  void record_synced_key(SiteIndex site, RecordKey key);
  RecordKey get_synced_key(SiteIndex site) const { return plant_->get_synced_key(site); }

  void advance();

  bool is_frame_due() const { return recorder_.is_frame_due(time_ms_); }
  // Call before the first advance() and after each, up to the one that ends the storm.
  void record(MeshSnapshot mesh);

 private:
  void apply_faults();

  const City& city_;
  const RunOptions& options_;
  const FaultSchedule& schedule_;
  WorkerPool& pool_;
  std::unique_ptr<Plant> plant_;
  std::optional<JournaledPlant> journal_;  // Only in scenarios with a plant_crash.
  PlantRecorder recorder_;
  std::span<const FaultEvent> pending_events_;
  int64_t time_ms_ = 0;
  bool is_reachable_ = true;
};

}  // namespace stormmesh
