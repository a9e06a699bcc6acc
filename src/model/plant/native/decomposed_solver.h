// Runs the native plant on several threads when nothing outside the network acts on it in each period.
//
// Each thread has a solver of its own for one subdomain. A change travels one link in a step, so a halo of
// copied nodes keeps the owned ones exact for a window of several steps, and only then does it wait for its
// neighbours to renew the halo. journal/commissioning-speed.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <vector>

#include "model/plant/native/solver.h"
#include "model/plant/native/subdomains.h"
#include "platform/support/worker_pool.h"

namespace stormmesh::native {

// A chain of overdrafts crossed a whole halo in one step. The run must be repeated without subdomains.
class HaloError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns run(thread_count), or after a HaloError run(1).
auto run_with_serial_fallback(size_t thread_count, const auto& run) {
  try {
    return run(thread_count);
  } catch (const HaloError&) {
    return run(size_t{1});
  }
}

struct DecompositionOptions {
  size_t thread_count = 1;
  // The other options are for tests and benchmarks.
  size_t min_node_count = 192;  // That a subdomain owns. With fewer, the halos outweigh the gain.
  size_t window_step_count = 2;
  size_t halo_depth = 3;  // One link for each step, and one for an overdraft.
};

// Gives the same bits as make_native_hydraulics() without the longer steps of dry weather, or throws
// HaloError.
class DecomposedSolver {
 public:
  // Called at the start of each period, with the time. It may drive the links that leave a node by that
  // node's depth, and must remember no depth, since it also acts on the halo.
  using PeriodTask = std::function<void(int64_t time_ms)>;
  using PeriodTaskFactory = std::function<PeriodTask(const Subdomain&, Solver&)>;

  struct State {
    int64_t time_ms = 0;
    int64_t initial_storage_ml = 0;
    std::vector<std::vector<std::byte>> solver_states;
  };

  // Sets the model's initial state, without a warm-up. No inflow of `city` may be negative. Throws InputError
  // as make_native_hydraulics() does.
  DecomposedSolver(City city, NativeOptions native_options, const DecompositionOptions& options);
  ~DecomposedSolver();

  size_t get_subdomain_count() const { return parts_.size(); }
  // Calls `edit` for each solver's model. It may replace the rain, and the points of a series.
  void edit_forcing(const std::function<void(Model&)>& edit);

  // `duration_ms` is a multiple of Hydraulics::kStepMs. `link_volumes_m3` is empty, or receives by link the
  // sum of its flows at the ends of the periods, times their length.
  void advance(int64_t duration_ms, const PeriodTaskFactory& make_task = {},
               std::span<double> link_volumes_m3 = {});

  int64_t get_time_ms() const { return time_ms_; }
  // As the getters of Hydraulics, but each costs O(nodes + links).
  std::vector<float> collect_node_depths_m() const;
  std::vector<int64_t> collect_node_outflows_ml() const;
  std::vector<double> collect_link_flows_m3s() const;
  WaterLedger compute_ledger() const;

  State save_state();
  // `state` is from a solver of the same network and options.
  void restore_state(const State& state);

 private:
  struct Part;

  void connect_halos(std::span<const uint32_t> owner_by_node);
  void run_parts(const std::function<void(Part&)>& task);
  // Returns whether the checksums agree.
  bool run_windows(int64_t end_ms, int64_t window_ms, const PeriodTaskFactory& make_task, bool sums_volumes);
  void run_window(Part& part, int64_t end_ms);
  void visit_owned_nodes(const auto& visit) const;
  void visit_owned_links(const auto& visit) const;

  size_t node_count_;  // These two are of the city before its conduits are split.
  size_t link_count_;
  City city_;
  int64_t step_ms_ = 0;
  int64_t window_ms_ = 0;
  WorkerPool pool_{1};
  std::vector<std::unique_ptr<Part>> parts_;
  std::vector<std::vector<uint32_t>> neighbours_;  // By part.
  int64_t time_ms_ = 0;
  int64_t initial_storage_ml_ = 0;
};

}  // namespace stormmesh::native
