#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <utility>

#include "model/city/city.h"
#include "model/plant/hydraulics.h"

namespace stormmesh::native {

// Runs a city that split_conduits() made, and shows only the nodes and links of the original.
class SplitHydraulics final : public Hydraulics {
 public:
  SplitHydraulics(const Model& original, City split_city,
                  const std::function<std::unique_ptr<Hydraulics>(const City&)>& make_solver)
      : node_count_(original.nodes.size()),
        link_count_(original.links.size()),
        city_(std::move(split_city)),
        solver_(make_solver(city_)) {}

  void warm_up(WorkerPool* pool) override { solver_->warm_up(pool); }
  void advance(int64_t duration_ms, WorkerPool* pool) override { solver_->advance(duration_ms, pool); }
  void drive_link(uint32_t link, float target_setting, float rate_per_s) override {
    solver_->drive_link(link, target_setting, rate_per_s);
  }
  void release_link(uint32_t link) override { solver_->release_link(link); }

  NodeDepths get_node_depths_m() const override {
    const NodeDepths depths_m = solver_->get_node_depths_m();
    return {depths_m.values_m, depths_m.indices.first(node_count_)};
  }
  std::span<const float> get_link_settings() const override {
    return solver_->get_link_settings().first(link_count_);
  }
  std::span<const int64_t> get_node_outflows_ml() const override {
    return solver_->get_node_outflows_ml().first(node_count_);
  }
  // A joint holds more head than the nodes at its conduit's ends, so it floods only if the solver fails.
  std::span<const uint32_t> get_discharging_nodes() const override {
    const std::span<const uint32_t> nodes = solver_->get_discharging_nodes();
    for (const uint32_t node : nodes) {
      if (node >= node_count_) {
        throw std::runtime_error("the flow in the steep conduit of line " +
                                 std::to_string(city_.model.nodes[node].line_number) + " is unstable");
      }
    }
    return nodes;
  }
  int64_t get_link_volume_ml(uint32_t link) const override { return solver_->get_link_volume_ml(link); }
  double get_link_flow_m3s(uint32_t link) const override { return solver_->get_link_flow_m3s(link); }

  WaterLedger compute_ledger() const override { return solver_->compute_ledger(); }
  std::optional<double> compute_continuity_error() const override { return std::nullopt; }
  std::vector<float> compute_lateral_inflows_m3s() const override {
    std::vector<float> inflows_m3s = solver_->compute_lateral_inflows_m3s();
    inflows_m3s.resize(node_count_);
    return inflows_m3s;
  }
  NetworkState compute_network_state() const override {
    NetworkState state = solver_->compute_network_state();
    state.nodes.resize(node_count_);
    state.links.resize(link_count_);
    return state;
  }
  std::vector<double> list_stored_volumes_m3() const override { return solver_->list_stored_volumes_m3(); }

  std::vector<std::byte> save_state() const override { return solver_->save_state(); }
  void restore_state(std::span<const std::byte> state) override { solver_->restore_state(state); }

 private:
  size_t node_count_;
  size_t link_count_;
  City city_;
  std::unique_ptr<Hydraulics> solver_;
};

}  // namespace stormmesh::native
