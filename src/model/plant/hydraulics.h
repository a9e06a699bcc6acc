// The water of a city, behind one interface for the native solver and for EPA SWMM.
// Nodes and links are indexed as in the city's model. Getters describe the end of the last
// advance(), cost O(1) unless stated, and may be called from several threads between advances.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace stormmesh {

class WorkerPool;

// Cumulative volumes since time 0.
struct WaterLedger {
  int64_t inflow_ml = 0;  // Includes backflow from outfalls.
  int64_t treated_ml = 0;
  int64_t river_spill_ml = 0;  // River outfalls, and flooding at the scenario's `overflows` nodes.
  int64_t flood_ml = 0;
  int64_t other_outflow_ml = 0;
  int64_t initial_storage_ml = 0;
  int64_t storage_ml = 0;  // Includes ponded water.

  // 0 when promise P3 holds.
  int64_t get_imbalance_ml() const {
    return inflow_ml - (storage_ml - initial_storage_ml) - treated_ml - river_spill_ml - flood_ml -
           other_outflow_ml;
  }

  bool operator==(const WaterLedger&) const = default;
};

// The depth at each node, as a view of the back end's own array. Both spans are fixed when the back end is
// built, so a loop that runs in every period can look its indices up once.
struct NodeDepths {
  std::span<const float> values_m;    // In the back end's order, perhaps with padding.
  std::span<const uint32_t> indices;  // By node, into `values_m`.

  float operator[](size_t node) const { return values_m[indices[node]]; }
};

struct NodeState {
  double volume_m3 = 0;  // Of a storage node.
  double lateral_inflow_m3s = 0;
};

// The flow and the velocity are positive in the direction drawn.
struct LinkState {
  double flow_m3s = 0;
  double depth_m = 0;
  double velocity_mps = 0;
};

struct NetworkState {
  std::vector<NodeState> nodes;
  std::vector<LinkState> links;
};

class Hydraulics {
 public:
  // The longest advance(), and the period of the sensors.
  static constexpr int64_t kStepMs = 5000;

  virtual ~Hydraulics() = default;

  // Runs the scenario's dry-weather warm-up, which may be empty, then sets the time and every
  // cumulative volume to 0 and records the initial storage. Called once, before anything else.
  virtual void warm_up(WorkerPool* pool) = 0;

  // `duration_ms` is kStepMs, or less at the end of a run. `pool` may be null and never changes results.
  virtual void advance(int64_t duration_ms, WorkerPool* pool) = 0;

  // Moves the setting (0 to 1) of an orifice, weir, outlet or pump toward `target_setting` at
  // `rate_per_s`: infinity moves it at once, and 0 holds it. Suspends the model's control rules
  // and the pump's start and stop depths for the link, until release_link().
  virtual void drive_link(uint32_t link, float target_setting, float rate_per_s) = 0;
  // Returns the link to the model's own behaviour. A gate that no rule drives travels back to
  // its initial setting at the rate of the last drive_link().
  virtual void release_link(uint32_t link) = 0;

  virtual NodeDepths get_node_depths_m() const = 0;
  // Defined for orifices, weirs, outlets and pumps.
  virtual std::span<const float> get_link_settings() const = 0;

  // By node, the volume that has left the network: the discharge of an outfall, without
  // subtracting backflow, or the flooding of any other node. Never decreases.
  virtual std::span<const int64_t> get_node_outflows_ml() const = 0;
  // The nodes whose outflow grew in the last advance(), in any order and perhaps repeated.
  virtual std::span<const uint32_t> get_discharging_nodes() const = 0;
  // The net volume passed downstream. Defined for orifices, weirs, outlets and pumps.
  virtual int64_t get_link_volume_ml(uint32_t link) const = 0;
  // Of any link, in the direction in which it is drawn.
  virtual double get_link_flow_m3s(uint32_t link) const = 0;

  // O(nodes). Storage is summed from the stores, never derived from the other terms.
  virtual WaterLedger compute_ledger() const = 0;
  // The imbalance as a fraction of inflow, for a back end that cannot keep P3. Otherwise empty.
  virtual std::optional<double> compute_continuity_error() const = 0;
  // O(nodes). By node, the runoff, sewage and other water that enter it from outside the network.
  virtual std::vector<float> compute_lateral_inflows_m3s() const = 0;
  // O(nodes + links).
  virtual NetworkState compute_network_state() const = 0;
  // O(nodes + links). The water in each store whose content depends on the routing, in the back end's order:
  // nodes with half of their conduits, the soil under tanks, and aquifers. Empty if it cannot save its state.
  virtual std::vector<double> list_stored_volumes_m3() const { return {}; }

  // All dynamic state, driven links included, or no bytes if the back end cannot save it. The
  // plant then resumes by replaying from time 0.
  virtual std::vector<std::byte> save_state() const = 0;
  // Takes the place of warm_up() on a back end built from the same city, which then continues
  // bit for bit. Throws std::runtime_error if `state` does not fit.
  virtual void restore_state(std::span<const std::byte> state) = 0;
};

}  // namespace stormmesh
