// Runs the native plant through a synthetic storm, with sites that hold all the water that they may.
#pragma once

#include <cmath>
#include <memory>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/city/city.h"
#include "model/plant/native/decomposed_solver.h"

namespace stormmesh {

// The reference rain fills the storage. Until the onset of the storm, the model's own operation drains it.
inline constexpr double kFillingEndS = 90 * 60;
inline constexpr double kOnsetS = kFillingEndS + 3 * 3600;
// The time in which an inflow that no subcatchment produces follows a change of the rain.
inline constexpr double kRampS = 10 * 60;
// Storms that differ only from their onset are identical up to this time, so they can share one run.
inline constexpr double kCheckpointS = kOnsetS - kRampS;

struct StoringSite {
  const SiteConfig* config = nullptr;
  // The site releases only what would raise its level above this. At 0 the model operates its actuators.
  float depth_m = 0;
  RainLevel revoking_level = kUnknownRain;
};

// The times from which sites store nothing.
struct ReleaseTimes {
  double detection_s = INFINITY;   // Those with a flood flow open fully.
  double cloudburst_s = INFINITY;  // Those that rain revokes hand over once a gauge shows it.
  double failure_s = INFINITY;     // All hand over.
};

using StormCheckpoint = native::DecomposedSolver::State;

// One solver for all storms of a city. The model's subcatchments produce the runoff, since pervious areas add
// much of it in a cloudburst.
class StormRunner {
 public:
  // Those of `full_sites` that are tanks start full. `city` must outlive this object. `rule_clocks_ms` is
  // TrialRun's.
  StormRunner(const City& city, size_t thread_count, std::vector<int64_t> rule_clocks_ms,
              std::span<const StoringSite> full_sites = {});

  // `steps_mm_per_h` has the start of each step of uniform rain, in seconds, and its intensity.
  void select_rain(std::span<const CurvePoint> steps_mm_per_h);
  // Sets `link_volumes_m3` to what each link passes, unless that is empty. With several threads it may throw
  // native::HaloError.
  void advance_to(double end_s, std::span<const StoringSite> storing_sites, ReleaseTimes release = {},
                  std::span<double> link_volumes_m3 = {});
  // As advance_to(). Returns the flooding in that time, by node.
  std::vector<double> measure_floods_m3(double end_s, std::span<const StoringSite> storing_sites,
                                        ReleaseTimes release, std::span<double> link_volumes_m3 = {});
  size_t get_thread_count() const { return thread_count_; }
  const std::vector<int64_t>& get_rule_clocks_ms() const { return rule_clocks_ms_; }
  int64_t compute_inflow_ml() const { return solver_->compute_ledger().inflow_ml; }

  StormCheckpoint save_checkpoint() { return solver_->save_state(); }
  // `checkpoint` may be from another runner of the same city and thread count.
  void restore_checkpoint(const StormCheckpoint& checkpoint) { solver_->restore_state(checkpoint); }
  void restore_initial_state() { solver_->restore_state(initial_state_); }

 private:
  const City& city_;
  size_t thread_count_;
  std::vector<int64_t> rule_clocks_ms_;
  std::unique_ptr<native::DecomposedSolver> solver_;
  StormCheckpoint initial_state_;
};

}  // namespace stormmesh
