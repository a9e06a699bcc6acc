#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/plant/hydraulics.h"
#include "model/plant/native/conduits.h"
#include "model/plant/native/control_rules.h"
#include "model/plant/native/discharges.h"
#include "model/plant/native/dividers.h"
#include "model/plant/native/dry_weather.h"
#include "model/plant/native/inlets.h"
#include "model/plant/native/intakes.h"
#include "model/plant/native/losses.h"
#include "model/plant/native/native_hydraulics.h"
#include "model/plant/native/orifices.h"
#include "model/plant/native/structures.h"
#include "model/plant/native/transfers.h"

namespace stormmesh::native {

// The step of the native plant, for a network whose steep conduits are already split.
class Solver final : public Hydraulics {
 public:
  // `city` must outlive the solver.
  Solver(const City& city, const NativeOptions& options);
  // `sections` are by the links of `city`. See Layout for `node_order`.
  Solver(const City& city, const NativeOptions& options, Sections sections, std::vector<uint32_t> node_order);

  void warm_up(WorkerPool* pool) override;
  void advance(int64_t duration_ms, WorkerPool* pool) override;

  void drive_link(uint32_t link, float target_setting, float rate_per_s) override {
    settings_.drive(link, target_setting, rate_per_s);
  }
  void release_link(uint32_t link) override { settings_.release(link); }

  NodeDepths get_node_depths_m() const override { return {stores_.get_depths_m(), layout_.store_by_node}; }
  std::span<const float> get_link_settings() const override { return settings_.get_settings(); }
  std::span<const int64_t> get_node_outflows_ml() const override { return discharges_.get_outflows_ml(); }
  std::span<const uint32_t> get_discharging_nodes() const override { return discharges_.get_nodes(); }
  int64_t get_link_volume_ml(uint32_t link) const override {
    return transfers_.get_total_ml(layout_.slot_by_link[link]);
  }
  double get_link_flow_m3s(uint32_t link) const override {
    const double flow_m3s = transfers_.get_flow_m3s(layout_.slot_by_link[link]);
    return layout_.is_link_reversed[link] ? -flow_m3s : flow_m3s;
  }
  std::vector<float> compute_lateral_inflows_m3s() const override;
  NetworkState compute_network_state() const override;
  std::vector<double> list_stored_volumes_m3() const override;

  WaterLedger compute_ledger() const override;
  std::optional<double> compute_continuity_error() const override { return std::nullopt; }

  std::vector<std::byte> save_state() const override;
  void restore_state(std::span<const std::byte> state) override;

  // For DecomposedSolver, which copies single stores and slots between solvers.
  const Layout& get_layout() const { return layout_; }
  Stores& get_stores() { return stores_; }
  Transfers& get_transfers() { return transfers_; }
  LinkControl get_link_control(uint32_t link) const { return settings_.get_control(link); }
  void set_link_control(uint32_t link, const LinkControl& control);

 private:
  // Identifies the format and the network of a saved state.
  struct StateHeader {
    uint64_t version = 3;
    uint64_t store_count = 0;
    uint64_t slot_count = 0;
    uint64_t subcatchment_count = 0;
    int64_t step_ms = 0;

    bool operator==(const StateHeader&) const = default;
  };

  struct alignas(64) SliceResult {
    std::vector<uint32_t> out_of_range_stores;
  };

  void run_warm_up(WorkerPool* pool);
  void continue_from_state(std::span<const std::byte> state);
  void select_threads(WorkerPool* pool);

  void select_step();
  void run_step(int64_t step_ms);
  void begin_interval();
  void update_flows(const LinkArrays& links);
  void move_water(const LinkArrays& links, std::span<const int64_t> intakes_ml);
  void bring_stores_into_range();
  void apply_setting(uint32_t link);
  int64_t sum_storage_ml() const;

  StateHeader make_state_header() const;
  void transfer_state(auto& archive);

  const City& city_;
  const Kernels& kernels_;
  size_t min_links_per_thread_;
  Sections sections_;
  int64_t storm_step_ms_;
  int64_t dry_step_ms_;
  Layout layout_;
  Stores stores_;
  Transfers transfers_;
  Settings settings_;
  Conduits conduits_;
  Orifices orifices_;
  Structures structures_;
  Dividers dividers_;
  Inlets inlets_;
  LateralInflows lateral_inflows_;
  Intakes intakes_;
  Losses losses_;
  Discharges discharges_;
  ControlRules rules_;
  DryWeatherDetector dry_weather_;

  int64_t step_ms_ = storm_step_ms_;  // That the gains are scaled for.
  int64_t time_ms_ = 0;
  int64_t next_interval_ms_ = 0;
  int64_t initial_storage_ml_ = 0;

  SliceRunner runner_;
  std::vector<SliceResult> slice_results_;
  std::vector<uint32_t> out_of_range_stores_;
};

}  // namespace stormmesh::native
