// One run on virtual time, a sample period at a time. `stormmesh run` and the Python module both step this.
#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "model/city/city.h"
#include "model/commissioning/commissioning.h"
#include "simulation/harness/run_directory.h"
#include "simulation/harness/run_options.h"
#include "simulation/harness/summary.h"
#include "simulation/harness/swmm_output.h"
#include "simulation/simulator/external_rule.h"
#include "simulation/simulator/simulated_plant.h"
#include "simulation/simulator/simulation_threads.h"

namespace stormmesh {

class EqualFilling;
class SimulatedMesh;

inline bool obeys_orders(Policy policy) { return has_controllers(policy) || policy == Policy::kPassive; }

// Returns null if the run needs no controllers. Throws InputError if `policy` cannot obey the city's orders.
std::shared_ptr<const Commissioning> commission_for_policy(const City& city, Policy policy,
                                                           size_t thread_count = 1);

// Simulations with different output directories may run concurrently on the native plant.
class Simulation {
 public:
  // Claims options.output_directory and warms the plant up, or resumes. Throws InputError, before touching
  // that directory, if the city cannot run under `options`. `city` must outlive this object. Runs of one
  // network may share the result of commission_for_policy().
  Simulation(const City& city, RunOptions options,
             std::shared_ptr<const Commissioning> commissioning = nullptr);
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation();

  const Plant& get_plant() const { return plant_->get_plant(); }
  // What the site's sensors read now.
  Sample read_sample(SiteIndex site) { return plant_->get_plant().read_sample(site); }
  bool is_finished() const { return plant_->is_finished(); }
  // The mesh sites that are down or have no downstream state now. The policy must have controllers.
  std::vector<std::string> list_fallback_sites() const;
  // Whether the controller of `site` runs and has usable figures from `neighbour` now: downstream state from
  // its parent, or a report from a branch. The policy must have controllers.
  bool has_neighbour_data(SiteIndex site, SiteIndex neighbour) const;
  // Null unless the policy is Policy::kExternal.
  ExternalRule* find_external_rule() { return external_rule_ ? &*external_rule_ : nullptr; }

  // Replaces RunOptions::thread_count from the next step on. No result depends on it.
  void set_thread_count(size_t thread_count);
  // Runs one sample period. The run must not have finished.
  void step();
  // Call once, after the last step: drains the logs, audits the run and writes summary.json.
  RunSummary finish();

 private:
  std::vector<std::byte> claim_directory();
  bool is_checkpoint_due() const;
  void save_checkpoint();
  void run_period();
  void drain_logs(RunSummary& summary);

  const City& city_;
  RunOptions options_;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  std::chrono::steady_clock::time_point next_checkpoint_time_;
  std::optional<RainRecord> rain_;  // Only in a resumable run.
  std::shared_ptr<const Commissioning> commissioning_;
  FaultSchedule schedule_;
  SimulationThreads threads_;
  std::optional<RunDirectory> directory_;
  std::optional<SimulatedPlant> plant_;
  std::optional<SwmmOutputWriter> swmm_output_;
  // The policy: at most one of these three.
  std::unique_ptr<SimulatedMesh> mesh_;
  std::unique_ptr<EqualFilling> equal_filling_;
  std::optional<ExternalRule> external_rule_;
};

}  // namespace stormmesh
