#include "model/plant/swmm/swmm_hydraulics.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <map>
#include <numeric>
#include <utility>

#include "model/city/conduit_gates.h"
#include "model/city/cross_section.h"
#include "model/city/inp/row.h"
#include "model/city/unit_conversions.h"
#include "model/plant/city_totals.h"
#include "model/plant/swmm/step_limiter.h"
#include "model/plant/swmm/swmm_input.h"
#include "model/plant/swmm/swmm_link_driver.h"
#include "model/plant/swmm/swmm_session.h"
#include "platform/support/input_error.h"
#include "platform/support/temporary_directory.h"

namespace stormmesh::swmm {
namespace {

// SWMM's own rounded factors, in the order of FlowUnits.
constexpr std::array<double, 6> kFlowUnitsPerCfs{1, 448.831, 0.64632, 0.02832, 28.317, 2.4466};

int64_t convert_to_ml(double volume_m3) { return std::llround(volume_m3 * 1e6); }

// SWMM's API has no cumulative volumes. Its report uses the trapezoidal rule, and so does this.
struct FlowIntegral {
  double volume_m3 = 0;
  double last_flow_m3s = 0;
  double mean_flow_m3s = 0;  // Of the last step.

  void add_step(double flow_m3s, double step_s) {
    mean_flow_m3s = (std::exchange(last_flow_m3s, flow_m3s) + flow_m3s) / 2;
    volume_m3 += mean_flow_m3s * step_s;
  }
};

class SwmmHydraulics final : public Hydraulics {
 public:
  SwmmHydraulics(const City& city, std::vector<uint32_t> drivable_links)
      : city_(city),
        model_(city.model),
        units_(get_unit_scales(model_.options.flow_units)),
        drivable_links_(std::move(drivable_links)),
        depths_m_(model_.nodes.size()),
        depth_indices_(model_.nodes.size()),
        outflows_ml_(model_.nodes.size()),
        settings_(model_.links.size()) {
    std::iota(depth_indices_.begin(), depth_indices_.end(), 0);
    for (uint32_t link = 0; link < model_.links.size(); ++link) {
      if (model_.links[link].kind != LinkKind::kConduit) {
        regulators_.push_back(link);
      }
    }
    if (model_.options.routing != FlowRouting::kDynamicWave) {
      kinematic_gates_ = list_conduit_gates(model_);
    }
    classify_nodes();
    start_phase(has_warm_up() ? RunPhase::kWarmUp : RunPhase::kStorm);
  }

  void warm_up(WorkerPool* /*pool*/) override {
    if (has_warm_up()) {
      while (elapsed_s_ < phase_duration_s_) {
        take_step();
      }
      start_phase(RunPhase::kStorm);
    }
    // SWMM has opened all its files, so they can go now, and a killed process leaves none behind.
    work_directory_.reset();
    initial_storage_ml_ = convert_to_ml(session_->compute_storage_m3());
    publish_state();
  }

  // SWMM keeps its own routing step, and stops at the end of a step that is nearest to the sample.
  // Cutting steps at each sample would add a fifth to Lindmere's steps and change the calibrated result.
  // Without actuators a step may span many samples, so SWMM runs ahead and the outflows are interpolated.
  void advance(int64_t duration_ms, WorkerPool* /*pool*/) override {
    time_ms_ += duration_ms;
    const bool is_last = time_ms_ >= std::llround(model_.options.duration_s * 1000);
    const double time_s = time_ms_ / 1000.0;
    while (elapsed_s_ < phase_duration_s_ &&
           (is_last || (runs_ahead_ ? elapsed_s_ < time_s : elapsed_s_ + last_step_s_ / 2 <= time_s))) {
      take_step();
    }
    require_sealed_joints();
    publish_state();
  }

  void drive_link(uint32_t link, float target_setting, float rate_per_s) override {
    get_driver(link).drive_link(target_setting, rate_per_s);
  }
  void release_link(uint32_t link) override { get_driver(link).release_link(); }

  NodeDepths get_node_depths_m() const override { return {depths_m_, depth_indices_}; }
  std::span<const float> get_link_settings() const override { return settings_; }
  std::span<const int64_t> get_node_outflows_ml() const override { return outflows_ml_; }
  std::span<const uint32_t> get_discharging_nodes() const override { return discharging_nodes_; }
  double get_link_flow_m3s(uint32_t link) const override { return read_link_flow_m3s(link); }
  int64_t get_link_volume_ml(uint32_t link) const override {
    return convert_to_ml(link_flows_[link].volume_m3);
  }

  WaterLedger compute_ledger() const override {
    WaterLedger ledger{.inflow_ml = convert_to_ml(inflow_.volume_m3),
                       .other_outflow_ml = convert_to_ml(withdrawal_.volume_m3),
                       .initial_storage_ml = initial_storage_ml_,
                       .storage_ml = convert_to_ml(session_->compute_storage_m3())};
    add_outflows(city_, outflows_ml_, ledger);
    return ledger;
  }

  std::optional<double> compute_continuity_error() const override {
    return session_->compute_continuity_error();
  }

  std::vector<float> compute_lateral_inflows_m3s() const override {
    std::vector<float> flows_m3s;
    flows_m3s.reserve(node_indices_.size());
    for (const int index : node_indices_) {
      flows_m3s.push_back(session_->get_value(Property::kNodeLateralInflow, index) * units_.flow_m3s);
    }
    return flows_m3s;
  }

  NetworkState compute_network_state() const override {
    NetworkState state;
    for (const int index : node_indices_) {
      state.nodes.push_back({session_->get_value(Property::kNodeVolume, index) * std::pow(units_.length_m, 3),
                             session_->get_value(Property::kNodeLateralInflow, index) * units_.flow_m3s});
    }
    for (const int index : link_indices_) {
      const double flow_m3s = session_->get_value(Property::kLinkFlow, index) * units_.flow_m3s;
      state.links.push_back(
          {flow_m3s, session_->get_value(Property::kLinkDepth, index) * units_.length_m,
           std::copysign(session_->get_value(Property::kLinkVelocity, index) * units_.length_m, flow_m3s)});
    }
    return state;
  }

  // A hot start file holds single-precision values and omits the solver's history, so it is not exact.
  std::vector<std::byte> save_state() const override { return {}; }
  void restore_state(std::span<const std::byte> /*state*/) override {
    throw std::runtime_error("EPA SWMM cannot continue from a saved state");
  }

 private:
  LinkDriver& get_driver(uint32_t link) {
    const auto driver = drivers_.find(link);
    if (driver == drivers_.end()) {
      throw std::logic_error(fmt::format("link '{}' was not declared drivable", model_.links[link].name));
    }
    return driver->second;
  }

  bool has_warm_up() const { return get_phase_duration_s(city_, RunPhase::kWarmUp) > 0; }

  void start_phase(RunPhase phase) {
    const std::filesystem::path& work_directory = work_directory_->get_path();
    drivers_.clear();
    session_.reset();  // Writes the warm-up's hot start file.
    const RewrittenInput input = rewrite_input(city_, drivable_links_, phase, work_directory);
    open_session(input.text, work_directory / "model.inp");
    for (const uint32_t link : drivable_links_) {
      const auto stand_in = input.stand_in_names.find(link);
      drivers_.try_emplace(link, model_, model_.links[link],
                           stand_in == input.stand_in_names.end() ? nullptr : &stand_in->second, *session_);
    }
    if (has_controllable_gate(city_)) {
      step_limiter_.emplace(*session_);
    }
    node_indices_ = find_indices(ObjectType::kNode, model_.nodes);
    link_indices_ = find_indices(ObjectType::kLink, model_.links);
    phase_duration_s_ = get_phase_duration_s(city_, phase);
    last_step_s_ = session_->get_value(Property::kRoutingStep);
    elapsed_s_ = 0;
    rain_end_s_ = phase == RunPhase::kStorm ? city_.unread_rain_end_s : std::nullopt;
    inflow_ = withdrawal_ = {};
    outflows_.assign(model_.nodes.size(), {});
    link_flows_.assign(model_.links.size(), {});
  }

  void open_session(const std::string& text, const std::filesystem::path& input_file) {
    if (!(std::ofstream(input_file, std::ios::binary) << text << std::flush)) {
      throw std::runtime_error(fmt::format("{}: write failed", input_file.string()));
    }
    session_.emplace(input_file, model_.path);
  }

  template <typename Asset>
  std::vector<int> find_indices(ObjectType type, const std::vector<Asset>& assets) const {
    std::vector<int> indices;
    indices.reserve(assets.size());
    for (const Asset& asset : assets) {
      indices.push_back(session_->find_index(type, asset.name));
    }
    return indices;
  }

  // SWMM holds a gauge's value from the API in place of the gauge's source.
  void stop_unread_rain() {
    if (rain_end_s_ && elapsed_s_ + last_step_s_ >= *rain_end_s_) {
      for (size_t gauge = 0; gauge < model_.gauges.size(); ++gauge) {
        session_->set_value(Property::kGaugeRainfall, static_cast<int>(gauge), 0);
      }
      session_->stop_rdii();
      rain_end_s_.reset();
    }
  }

  void take_step() {
    stop_unread_rain();
    for (auto& [link, driver] : drivers_) {
      driver.prepare_step(last_step_s_);
    }
    const double elapsed_days = session_->take_step();
    // SWMM counts time in milliseconds; rounding removes the error of its conversion to days.
    const double elapsed_s =
        elapsed_days > 0 ? std::round(elapsed_days * kSecondsPerDay * 1e6) / 1e6 : phase_duration_s_;
    last_step_s_ = elapsed_s - elapsed_s_;
    elapsed_s_ = elapsed_s;
    integrate_flows();
    if (step_limiter_) {
      step_limiter_->update_limit(last_step_s_);
    }
  }

  // Kinematic and steady routing have no backwater, so what a gate passes beyond its pipe's full flow is
  // lost.
  void require_sealed_joints() const {
    for (const ConduitGate& gate : kinematic_gates_) {
      if (const Link& orifice = model_.links[gate.orifice]; outflows_[orifice.to_node].volume_m3 > 0) {
        throw InputError(fmt::format(
            "{}: the gate on conduit '{}' passes more than the conduit's full flow, which EPA SWMM can route "
            "only with FLOW_ROUTING DYNWAVE; set that option, or use the native plant",
            model_.path.string(), orifice.name));
      }
    }
  }

  void integrate_flows() {
    const StepFlows& flows_cfs = session_->get_step_flows_cfs();
    const double m3s_per_cfs =
        kFlowUnitsPerCfs.at(static_cast<size_t>(model_.options.flow_units)) * units_.flow_m3s;
    double inflow_m3s = 0;
    double withdrawal_m3s = (flows_cfs.outflow + flows_cfs.evaporation + flows_cfs.seepage) * m3s_per_cfs;
    for (const double flow_cfs : {flows_cfs.dry_weather, flows_cfs.wet_weather, flows_cfs.groundwater,
                                  flows_cfs.rdii, flows_cfs.external}) {
      (flow_cfs > 0 ? inflow_m3s : withdrawal_m3s) += std::abs(flow_cfs) * m3s_per_cfs;
    }
    // Between the model's [EVENTS], nodes and links keep their last flows while the system's are 0.
    for (const uint32_t node : outlet_nodes_) {
      const double outflow_m3s = flows_cfs.outflow == 0 ? 0 : std::max(read_net_inflow_m3s(node), 0.0);
      outflows_[node].add_step(outflow_m3s, last_step_s_);
      withdrawal_m3s -= outflow_m3s;
    }
    for (const uint32_t node : floodable_nodes_) {
      outflows_[node].add_step(
          flows_cfs.flooding == 0 ? 0 : read_node_flow_m3s(Property::kNodeOverflow, node), last_step_s_);
    }
    inflow_.add_step(inflow_m3s, last_step_s_);
    withdrawal_.add_step(std::max(withdrawal_m3s, 0.0), last_step_s_);
    for (const uint32_t link : regulators_) {
      link_flows_[link].add_step(read_link_flow_m3s(link), last_step_s_);
    }
  }

  // An outfall's own inflow property is positive during backflow too, so the links give the sign.
  double read_net_inflow_m3s(uint32_t node) const {
    double flow_m3s = read_node_flow_m3s(Property::kNodeLateralInflow, node);
    for (const uint32_t link : city_.adjacency.get_incoming_links(node)) {
      flow_m3s += read_link_flow_m3s(link);
    }
    for (const uint32_t link : city_.adjacency.get_outgoing_links(node)) {
      flow_m3s -= read_link_flow_m3s(link);
    }
    return flow_m3s;
  }

  void classify_nodes() {
    // The overflow of a node under a street inlet returns to the street.
    NameIndex capture_names;
    inp::Sections(model_.source_text, model_.path)
        .visit_rows("INLET_USAGE", "inlet",
                    [&](const inp::Row& row) { capture_names.insert_name(row.get_text(2, "node"), 0); });
    for (uint32_t index = 0; index < model_.nodes.size(); ++index) {
      const Node& node = model_.nodes[index];
      // Kinematic and steady routing let water leave at any junction that has no outlet.
      const bool is_dead_end = model_.options.routing != FlowRouting::kDynamicWave &&
                               node.kind != NodeKind::kStorage &&
                               city_.adjacency.get_outgoing_links(index).empty();
      // The overflow property includes water that ponds, which stays in storage and returns.
      const bool can_pond = model_.options.allows_ponding && node.ponded_area_m2 > 0;
      if (node.kind == NodeKind::kOutfall || is_dead_end) {
        outlet_nodes_.push_back(index);
      } else if (!can_pond && !capture_names.find_index(node.name)) {
        floodable_nodes_.push_back(index);
      } else if (can_pond && model_.options.routing != FlowRouting::kDynamicWave) {
        kinematic_pond_nodes_.push_back(index);
      }
    }
  }

  double read_node_flow_m3s(Property property, uint32_t node) const {
    return session_->get_value(property, node_indices_[node]) * units_.flow_m3s;
  }
  double read_link_flow_m3s(uint32_t link) const {
    return session_->get_value(Property::kLinkFlow, link_indices_[link]) * units_.flow_m3s;
  }

  void publish_state() {
    discharging_nodes_.clear();
    const double lead_s = runs_ahead_ ? std::max(0.0, elapsed_s_ - time_ms_ / 1000.0) : 0;
    for (size_t node = 0; node < model_.nodes.size(); ++node) {
      depths_m_[node] = session_->get_value(Property::kNodeDepth, node_indices_[node]) * units_.length_m;
      const int64_t outflow_ml =
          convert_to_ml(outflows_[node].volume_m3 - lead_s * outflows_[node].mean_flow_m3s);
      if (std::exchange(outflows_ml_[node], outflow_ml) != outflow_ml) {
        discharging_nodes_.push_back(node);
      }
    }
    for (const uint32_t index : kinematic_pond_nodes_) {
      const Node& node = model_.nodes[index];
      const double full_m3 =
          node.kind == NodeKind::kStorage ? get_storage_volume_m3(model_, node, node.max_depth_m) : 0;
      const double volume_m3 =
          session_->get_value(Property::kNodeVolume, node_indices_[index]) * std::pow(units_.length_m, 3);
      if (volume_m3 > full_m3) {
        depths_m_[index] = node.max_depth_m + (volume_m3 - full_m3) / node.ponded_area_m2;
      }
    }
    for (const uint32_t link : regulators_) {
      settings_[link] = session_->get_value(Property::kLinkSetting, link_indices_[link]);
    }
  }

  const City& city_;
  const Model& model_;
  UnitScales units_;
  bool runs_ahead_ = list_controllable_links(city_).empty();
  std::vector<uint32_t> drivable_links_;
  std::vector<ConduitGate> kinematic_gates_;
  std::vector<uint32_t> regulators_;  // Every link that is not a conduit.
  std::vector<uint32_t> outlet_nodes_;
  std::vector<uint32_t> floodable_nodes_;
  std::vector<uint32_t> kinematic_pond_nodes_;  // SWMM gives their ponds a volume, and no depth.

  std::optional<TemporaryDirectory> work_directory_{std::in_place};
  std::optional<Session> session_;
  std::optional<StepLimiter> step_limiter_;  // Under every policy, if a site has a gate.
  std::map<uint32_t, LinkDriver> drivers_;
  std::vector<int> node_indices_;  // SWMM numbers assets in the order of the file's sections.
  std::vector<int> link_indices_;
  double phase_duration_s_ = 0;
  double elapsed_s_ = 0;  // SWMM's own clock.
  double last_step_s_ = 0;
  std::optional<double> rain_end_s_;
  FlowIntegral inflow_;
  FlowIntegral withdrawal_;  // Negative inflows, evaporation and seepage.
  std::vector<FlowIntegral> outflows_;
  std::vector<FlowIntegral> link_flows_;

  int64_t time_ms_ = 0;
  int64_t initial_storage_ml_ = 0;
  std::vector<float> depths_m_;
  std::vector<uint32_t> depth_indices_;
  std::vector<int64_t> outflows_ml_;
  std::vector<uint32_t> discharging_nodes_;
  std::vector<float> settings_;
};

}  // namespace
}  // namespace stormmesh::swmm

namespace stormmesh {

std::unique_ptr<Hydraulics> make_swmm_hydraulics(const City& city, std::vector<uint32_t> drivable_links) {
  return std::make_unique<swmm::SwmmHydraulics>(city, std::move(drivable_links));
}

}  // namespace stormmesh
