#include "model/plant/native/solver.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <stdexcept>
#include <utility>

#include "model/plant/city_totals.h"
#include "model/plant/native/initial_state.h"
#include "model/plant/native/time_step.h"
#include "platform/support/serialiser.h"
#include "platform/support/worker_pool.h"

namespace stormmesh::native {

Solver::Solver(const City& city, const NativeOptions& options)
    : Solver(city, options, Sections(city.model), order_nodes_depth_first(city)) {}

Solver::Solver(const City& city, const NativeOptions& options, Sections sections,
               std::vector<uint32_t> node_order)
    : city_(city),
      kernels_(get_kernels(options.instruction_set)),
      min_links_per_thread_(options.min_links_per_thread),
      sections_(std::move(sections)),
      storm_step_ms_(options.step_ms ? *options.step_ms : choose_step_ms(city, sections_)),
      dry_step_ms_(city.model.links.size() >= options.min_dry_step_link_count && !options.step_ms
                       ? choose_dry_step_ms(storm_step_ms_)
                       : storm_step_ms_),
      layout_(city, std::move(node_order)),
      stores_(city, sections_, layout_, kernels_, storm_step_ms_ / 1000.0),
      transfers_(layout_, stores_, kernels_),
      settings_(city.model),
      conduits_(city.model, sections_, layout_, kernels_, storm_step_ms_ / 1000.0),
      orifices_(city.model, sections_, layout_, kernels_),
      structures_(city.model, layout_, stores_, settings_),
      dividers_(city, layout_, stores_),
      inlets_(city, sections_, layout_, stores_),
      lateral_inflows_(city.model, kernels_),
      intakes_(lateral_inflows_, layout_, stores_),
      losses_(city.model, sections_, layout_, stores_),
      discharges_(city.model, layout_, stores_),
      rules_({city.model, sections_, layout_, stores_, transfers_, settings_, lateral_inflows_}, settings_,
             storm_step_ms_, options.freezes_rule_clock, options.rule_clocks_ms,
             city.inherited_state ? city.inherited_state->start_ms : 0),
      dry_weather_(city, layout_) {}

void Solver::warm_up(WorkerPool* pool) {
  if (city_.inherited_state && !city_.inherited_state->water.empty()) {
    continue_from_state(city_.inherited_state->water);
  } else {
    run_warm_up(pool);
  }
  transfers_.reset_totals();
  intakes_.reset_totals();
  discharges_.reset_totals();
  initial_storage_ml_ = sum_storage_ml();
}

void Solver::run_warm_up(WorkerPool* pool) {
  select_threads(pool);
  const int64_t interval_count = std::llround(std::ceil(city_.scenario.warmup_h * 3600 / kForcingIntervalS));
  time_ms_ = next_interval_ms_ = -interval_count * kForcingIntervalMs;
  discharges_.update_stages(time_ms_);
  set_initial_state(city_, sections_, layout_, stores_, transfers_);
  conduits_.fill_middle_stores(transfers_.get_arrays(storm_step_ms_));
  dry_weather_.mark_wet(time_ms_);
  while (time_ms_ < 0) {
    advance(kStepMs, pool);
  }
  discharges_.clear_nodes();
}

// A checkpoint and a cut share one list of the state, so a cut cannot omit any.
void Solver::continue_from_state(std::span<const std::byte> state) {
  restore_state(state);
  settings_.restart_clock(time_ms_);
  dry_weather_.mark_wet(dry_weather_.get_last_wet_ms() - time_ms_);
  time_ms_ = next_interval_ms_ = 0;
  for (uint32_t link = 0; link < city_.model.links.size(); ++link) {
    settings_.release(link);
  }
}

void Solver::advance(int64_t duration_ms, WorkerPool* pool) {
  select_threads(pool);
  discharges_.clear_nodes();
  for (const int64_t end_ms = time_ms_ + duration_ms; time_ms_ < end_ms;) {
    if (time_ms_ >= next_interval_ms_) {
      begin_interval();
    }
    select_step();
    run_step(std::min(step_ms_, end_ms - time_ms_));
  }
  if (dry_step_ms_ > storm_step_ms_) {
    dry_weather_.observe_network(time_ms_, stores_.get_depths_m(), discharges_.get_nodes());
  }
}

void Solver::select_step() {
  const int64_t step_ms = dry_weather_.is_dry(time_ms_) ? dry_step_ms_ : storm_step_ms_;
  if (std::exchange(step_ms_, step_ms) != step_ms) {
    const auto ratio = static_cast<float>(step_ms) / static_cast<float>(storm_step_ms_);
    conduits_.scale_step(ratio);
    stores_.scale_step(ratio);
  }
}

void Solver::run_step(int64_t step_ms) {
  // The rules keep their own period in a longer step, so that a condition on an instant is not skipped.
  for (int64_t offset_ms = 0; offset_ms < step_ms; offset_ms += storm_step_ms_) {
    rules_.apply(time_ms_ + offset_ms);
  }
  for (const uint32_t link : settings_.move(time_ms_, step_ms / 1000.0F)) {
    apply_setting(link);
  }
  discharges_.update_stages(time_ms_ + step_ms);
  const LinkArrays links = transfers_.get_arrays(step_ms);
  update_flows(links);
  inlets_.capture_flows(links);
  move_water(links, intakes_.begin_step(time_ms_, step_ms, runner_));
  bring_stores_into_range();
  discharges_.collect_outfalls(lateral_inflows_);
  time_ms_ += step_ms;
}

void Solver::begin_interval() {
  if (city_.inherited_state && city_.inherited_state->hydrology_time_ms == next_interval_ms_) {
    BinaryReader reader(city_.inherited_state->hydrology);
    lateral_inflows_.transfer_state(reader);
  }
  lateral_inflows_.begin_interval(next_interval_ms_, runner_, [this](uint32_t node) {
    return stores_.get_depth_m(layout_.store_by_node[node]);
  });
  dry_weather_.observe_rain(next_interval_ms_, lateral_inflows_.get_weather());
  intakes_.begin_interval();
  losses_.begin_interval(lateral_inflows_.get_weather(), intakes_);
  next_interval_ms_ += kForcingIntervalMs;
}

void Solver::update_flows(const LinkArrays& links) {
  conduits_.update_coefficients(links);
  dividers_.compute_caps(links);
  runner_.run([this, links, time_ms = time_ms_](Slice slice) {
    conduits_.update_flows(slice, links);
    orifices_.update_flows(slice, links);
    structures_.update_flows(slice, links, time_ms);
  });
  dividers_.apply_caps(links);
  transfers_.plant_bugs();
}

void Solver::move_water(const LinkArrays& links, std::span<const int64_t> intakes_ml) {
  stores_.begin_step();
  // The volumes of a part stay in the level 1 cache from their first transfer to their depths.
  constexpr size_t kPartStoreCount = 400;
  const size_t part_count = layout_.get_store_count() / runner_.slice_count / kPartStoreCount + 1;
  runner_.run([this, links, intakes_ml, part_count](Slice slice) {
    std::vector<uint32_t>& stale_stores = slice_results_[slice.index].out_of_range_stores;
    for (size_t index = 0; index < part_count; ++index) {
      const Slice part = slice.get_part(index, part_count);
      transfers_.apply(part, links, intakes_ml);
      stores_.update_depths(part, stale_stores);
    }
    stores_.refresh_depths(stale_stores);
  });
}

// Serial, and in the order of the stores, so that the result does not depend on the slices.
void Solver::bring_stores_into_range() {
  out_of_range_stores_.clear();
  for (SliceResult& result : slice_results_) {
    if (std::vector<uint32_t>& stores = result.out_of_range_stores; !stores.empty()) {
      out_of_range_stores_.insert(out_of_range_stores_.end(), stores.begin(), stores.end());
      stores.clear();
    }
  }
  transfers_.cut_overdrafts(out_of_range_stores_);
  inlets_.return_floods(out_of_range_stores_);
  for (const uint32_t store : out_of_range_stores_) {
    discharges_.collect_flood(store);
  }
  stores_.refresh_corrected_depths(out_of_range_stores_);
}

void Solver::apply_setting(uint32_t link) {
  const uint32_t slot = layout_.slot_by_link[link];
  if (slot < layout_.first_orifice_slot) {
    conduits_.set_setting(link, settings_.get_setting(link));
  } else if (slot < layout_.first_structure_slot) {
    orifices_.set_setting(link, settings_.get_setting(link));
  }
}

void Solver::set_link_control(uint32_t link, const LinkControl& control) {
  const bool has_moved = control.setting != settings_.get_setting(link);
  settings_.set_control(link, control);
  if (has_moved) {
    apply_setting(link);
  }
}

void Solver::select_threads(WorkerPool* pool) {
  const size_t useful_count = std::max<size_t>(layout_.get_slot_count() / min_links_per_thread_, 1);
  runner_ = {pool, pool == nullptr ? 1 : std::min(pool->get_thread_count(), useful_count)};
  slice_results_.resize(runner_.slice_count);
}

int64_t Solver::sum_storage_ml() const {
  const std::span<const int64_t> volumes_ml = stores_.get_volumes_ml();
  return std::accumulate(volumes_ml.begin(), volumes_ml.end(), transfers_.sum_middle_volumes_ml());
}

WaterLedger Solver::compute_ledger() const {
  WaterLedger ledger{.inflow_ml = intakes_.get_added_ml() + discharges_.get_backflow_ml(),
                     .other_outflow_ml = intakes_.get_withdrawn_ml(),
                     .initial_storage_ml = initial_storage_ml_,
                     .storage_ml = sum_storage_ml()};
  add_outflows(city_, discharges_.get_outflows_ml(), ledger);
  return ledger;
}

std::vector<float> Solver::compute_lateral_inflows_m3s() const {
  const std::span<const float> steady_m3s = lateral_inflows_.get_steady_flows_m3s();
  std::vector<float> flows_m3s(steady_m3s.begin(), steady_m3s.end());
  lateral_inflows_.visit_series_flows(time_ms_ / 1000.0,
                                      [&](uint32_t node, double flow_m3s) { flows_m3s[node] += flow_m3s; });
  return flows_m3s;
}

NetworkState Solver::compute_network_state() const {
  const Model& model = city_.model;
  const RuleVariables variables{model, sections_, layout_, stores_, transfers_, settings_, lateral_inflows_};
  const std::vector<float> inflows_m3s = compute_lateral_inflows_m3s();
  NetworkState state{std::vector<NodeState>(model.nodes.size()), std::vector<LinkState>(model.links.size())};
  for (uint32_t node = 0; node < model.nodes.size(); ++node) {
    state.nodes[node] = {variables.evaluate({RuleAttribute::kNodeVolume, node}, time_ms_).value_or(0),
                         inflows_m3s[node]};
  }
  for (uint32_t link = 0; link < model.links.size(); ++link) {
    state.links[link] = variables.compute_link_state(link);
  }
  return state;
}

std::vector<double> Solver::list_stored_volumes_m3() const {
  std::vector<double> volumes_m3;
  volumes_m3.reserve(layout_.get_store_count());
  for (const int64_t volume_ml : stores_.get_volumes_ml().first(layout_.get_store_count())) {
    volumes_m3.push_back(static_cast<double>(volume_ml) / kMlPerM3);
  }
  for (uint32_t slot = 0; slot < layout_.first_orifice_slot; ++slot) {
    const double half_m3 = static_cast<double>(transfers_.get_middle_volume_ml(slot)) / (2 * kMlPerM3);
    volumes_m3[layout_.from_stores[slot]] += half_m3;
    volumes_m3[layout_.to_stores[slot]] += half_m3;
  }
  losses_.append_soil_volumes(volumes_m3);
  lateral_inflows_.get_aquifers().append_volumes(volumes_m3);
  return volumes_m3;
}

Solver::StateHeader Solver::make_state_header() const {
  return {.store_count = layout_.get_store_count(),
          .slot_count = layout_.get_slot_count(),
          .subcatchment_count = city_.model.subcatchments.size(),
          .step_ms = storm_step_ms_};
}

void Solver::transfer_state(auto& archive) {
  archive.transfer(time_ms_);
  archive.transfer(next_interval_ms_);
  archive.transfer(initial_storage_ml_);
  stores_.transfer_state(archive);
  transfers_.transfer_state(archive);
  settings_.transfer_state(archive);
  lateral_inflows_.transfer_state(archive);
  intakes_.transfer_state(archive);
  losses_.transfer_state(archive);
  discharges_.transfer_state(archive);
  rules_.transfer_state(archive);
}

std::vector<std::byte> Solver::save_state() const {
  BinaryWriter writer;
  writer.transfer(make_state_header());
  // One list of members serves both directions; a BinaryWriter only reads them.
  const_cast<Solver*>(this)->transfer_state(writer);
  writer.transfer(dry_weather_.get_last_wet_ms());
  return writer.take_bytes();
}

void Solver::restore_state(std::span<const std::byte> state) {
  BinaryReader reader(state);
  StateHeader header;
  reader.transfer(header);
  if (header != make_state_header()) {
    throw std::runtime_error(fmt::format(
        "saved hydraulic state (version {}, {} nodes, step {} ms) is not of this model and program",
        header.version, header.store_count, header.step_ms));
  }
  transfer_state(reader);
  stores_.select_segments();
  transfers_.clear_transfers();
  lateral_inflows_.invalidate_patterned_flows();
  // The state of an earlier release ends here.
  dry_weather_.mark_wet(reader.is_at_end() ? time_ms_ : reader.read_value<int64_t>());
  if (!reader.is_at_end()) {
    throw std::runtime_error(
        fmt::format("saved hydraulic state of {} bytes has bytes left over", state.size()));
  }
  for (uint32_t link = 0; link < city_.model.links.size(); ++link) {
    apply_setting(link);
  }
}

}  // namespace stormmesh::native
