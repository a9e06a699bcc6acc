#include "model/plant/native/decomposed_solver.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "model/plant/city_totals.h"
#include "model/plant/conduit_splits.h"
#include "model/plant/native/halo_exchange.h"
#include "model/plant/native/refusals.h"
#include "model/plant/native/time_step.h"
#include "platform/support/stencil.h"

namespace stormmesh::native {
namespace {

// In a densely looped network the halos cover most of it. It stays whole if one subdomain has more than this.
constexpr double kMaxNodeFraction = 0.75;

Decomposition select_decomposition(const City& city, std::span<const uint32_t> node_order,
                                   const DecompositionOptions& options) {
  const size_t count = std::min(options.thread_count, node_order.size() / options.min_node_count);
  if (count > 1 && is_decomposable(city.model)) {
    Decomposition decomposition = decompose_network(city, node_order, count, options.halo_depth);
    const auto max_node_count =
        static_cast<size_t>(kMaxNodeFraction * static_cast<double>(node_order.size()));
    if (std::ranges::all_of(decomposition.subdomains,
                            [&](const Subdomain& each) { return each.nodes.size() <= max_node_count; })) {
      return decomposition;
    }
  }
  return decompose_network(city, node_order, 1, 0);
}

}  // namespace

// Only one thread at a time writes to a part.
struct alignas(64) DecomposedSolver::Part {
  uint32_t index = 0;
  Subdomain subdomain;
  std::optional<City> city;  // Unless the subdomain is the whole network.
  std::optional<Solver> solver;
  std::vector<uint32_t> owned_nodes;  // These two hold local indices.
  std::vector<uint32_t> owned_links;
  Halo halo;
  PeriodTask task;
  AlignedVector<double> slot_volumes_m3;  // Empty unless advance() sums them.
  int64_t time_ms = 0;
};

DecomposedSolver::DecomposedSolver(City city, NativeOptions native_options,
                                   const DecompositionOptions& options)
    : node_count_(city.model.nodes.size()), link_count_(city.model.links.size()) {
  refuse_unroutable_model(city.model);
  const std::vector<ConduitSplit> splits = list_conduit_splits(city);
  city_ = split_conduits(std::move(city), splits);
  city_.scenario.warmup_h = 0;
  const Sections sections(city_.model);
  step_ms_ = native_options.step_ms ? *native_options.step_ms : choose_step_ms(city_, sections);
  native_options.step_ms = step_ms_;
  window_ms_ = step_ms_ * static_cast<int64_t>(options.window_step_count);

  const std::vector<uint32_t> node_order = order_nodes_depth_first(city_);
  Decomposition decomposition = select_decomposition(city_, node_order, options);
  for (Subdomain& subdomain : decomposition.subdomains) {
    const auto index = static_cast<uint32_t>(parts_.size());
    parts_.push_back(std::make_unique<Part>());
    parts_.back()->index = index;
    parts_.back()->subdomain = std::move(subdomain);
  }
  neighbours_.resize(parts_.size());
  // A whole network still divides each step into slices.
  pool_.set_thread_count(
      parts_.size() > 1
          ? parts_.size()
          : std::min(options.thread_count, city_.model.links.size() / native_options.min_links_per_thread));
  const SubdomainExtractor extractor(city_);
  run_parts([&](Part& part) {
    const Subdomain& subdomain = part.subdomain;
    std::vector<uint32_t> local_order;
    for (const uint32_t node : node_order) {
      if (const uint32_t local_node = subdomain.find_node(node); local_node != kNoIndex) {
        local_order.push_back(local_node);
      }
    }
    part.solver.emplace(parts_.size() > 1 ? part.city.emplace(extractor.extract_city(subdomain)) : city_,
                        native_options, sections.select_links(subdomain.links), std::move(local_order));
    part.solver->warm_up(nullptr);
    for (uint32_t node = 0; node < subdomain.nodes.size(); ++node) {
      if (decomposition.owner_by_node[subdomain.nodes[node]] == part.index) {
        part.owned_nodes.push_back(node);
      }
    }
    for (uint32_t link = 0; link < subdomain.links.size(); ++link) {
      if (decomposition.owner_by_node[city_.model.links[subdomain.links[link]].from_node] == part.index) {
        part.owned_links.push_back(link);
      }
    }
  });
  connect_halos(decomposition.owner_by_node);
  initial_storage_ml_ = compute_ledger().storage_ml;
}

DecomposedSolver::~DecomposedSolver() = default;

void DecomposedSolver::connect_halos(std::span<const uint32_t> owner_by_node) {
  std::vector<HaloMember> members;
  members.reserve(parts_.size());
  for (const auto& part : parts_) {
    members.push_back({&part->subdomain, &*part->solver, &part->halo});
  }
  Halo::connect_members(city_.model, owner_by_node, members);
  for (const auto& part : parts_) {
    neighbours_[part->index] = part->halo.get_neighbours();
  }
  run_parts([](Part& part) { part.halo.send_state(); });
}

void DecomposedSolver::run_parts(const std::function<void(Part&)>& task) {
  run_stencil(pool_, neighbours_, 1, [&](size_t index) { task(*parts_[index]); });
}

void DecomposedSolver::edit_forcing(const std::function<void(Model&)>& edit) {
  for (const auto& part : parts_) {
    edit((part->city ? *part->city : city_).model);
  }
}

bool DecomposedSolver::run_windows(int64_t end_ms, int64_t window_ms, const PeriodTaskFactory& make_task,
                                   bool sums_volumes) {
  const int64_t start_ms = time_ms_;
  const auto window_count = static_cast<uint32_t>((end_ms - start_ms + window_ms - 1) / window_ms);
  run_stencil(pool_, neighbours_, window_count, [=, this, &make_task](size_t index) {
    Part& part = *parts_[index];
    if (part.time_ms == start_ms) {
      part.task = make_task ? make_task(part.subdomain, *part.solver) : PeriodTask();
      part.slot_volumes_m3.assign(sums_volumes ? part.solver->get_layout().get_slot_count() : 0, 0);
    }
    run_window(part, std::min(part.time_ms + window_ms, end_ms));
  });
  time_ms_ = end_ms;
  uint64_t checksum = 0;
  for (const auto& part : parts_) {
    checksum += part->halo.take_checksum();
  }
  return checksum == 0;
}

void DecomposedSolver::advance(int64_t duration_ms, const PeriodTaskFactory& make_task,
                               std::span<double> link_volumes_m3) {
  const int64_t end_ms = time_ms_ + duration_ms;
  const State start = parts_.size() > 1 ? save_state() : State();
  if (!run_windows(end_ms, window_ms_, make_task, !link_volumes_m3.empty())) {
    // An exchange after every step leaves most of the halo for overdrafts.
    restore_state(start);
    if (!run_windows(end_ms, step_ms_, make_task, !link_volumes_m3.empty())) {
      throw HaloError(fmt::format("two of {} subdomains disagree on a link between {} and {} ms",
                                  parts_.size(), start.time_ms, end_ms));
    }
  }
  if (!link_volumes_m3.empty()) {
    visit_owned_links([&](const Part& part, uint32_t local_link, uint32_t link) {
      const Layout& layout = part.solver->get_layout();
      const double volume_m3 = part.slot_volumes_m3[layout.slot_by_link[local_link]];
      link_volumes_m3[link] = layout.is_link_reversed[local_link] ? -volume_m3 : volume_m3;
    });
  }
}

void DecomposedSolver::run_window(Part& part, int64_t end_ms) {
  Solver& solver = *part.solver;
  WorkerPool* const slice_pool = parts_.size() == 1 ? &pool_ : nullptr;
  part.halo.receive_state();
  while (part.time_ms < end_ms) {
    if (part.task && part.time_ms % Hydraulics::kStepMs == 0) {
      part.task(part.time_ms);
    }
    solver.advance(step_ms_, slice_pool);
    part.time_ms += step_ms_;
    part.halo.update_checksum(part.time_ms);
    if (part.time_ms % Hydraulics::kStepMs == 0) {
      const std::span<const float> flows_m3s = solver.get_transfers().get_flows_m3s();
      for (size_t slot = 0; slot < part.slot_volumes_m3.size(); ++slot) {
        part.slot_volumes_m3[slot] += flows_m3s[slot] * (Hydraulics::kStepMs / 1000.0);
      }
    }
  }
  part.halo.send_state();
}

// Calls visit(part, local_node, node) for the nodes that were not added by a split.
void DecomposedSolver::visit_owned_nodes(const auto& visit) const {
  for (const auto& part : parts_) {
    for (const uint32_t local_node : part->owned_nodes) {
      if (const uint32_t node = part->subdomain.nodes[local_node]; node < node_count_) {
        visit(*part, local_node, node);
      }
    }
  }
}

void DecomposedSolver::visit_owned_links(const auto& visit) const {
  for (const auto& part : parts_) {
    for (const uint32_t local_link : part->owned_links) {
      if (const uint32_t link = part->subdomain.links[local_link]; link < link_count_) {
        visit(*part, local_link, link);
      }
    }
  }
}

std::vector<float> DecomposedSolver::collect_node_depths_m() const {
  std::vector<float> depths_m(node_count_);
  visit_owned_nodes([&](const Part& part, uint32_t local_node, uint32_t node) {
    depths_m[node] = part.solver->get_node_depths_m()[local_node];
  });
  return depths_m;
}

std::vector<int64_t> DecomposedSolver::collect_node_outflows_ml() const {
  std::vector<int64_t> outflows_ml(node_count_);
  visit_owned_nodes([&](const Part& part, uint32_t local_node, uint32_t node) {
    outflows_ml[node] = part.solver->get_node_outflows_ml()[local_node];
  });
  return outflows_ml;
}

std::vector<double> DecomposedSolver::collect_link_flows_m3s() const {
  std::vector<double> flows_m3s(link_count_);
  visit_owned_links([&](const Part& part, uint32_t local_link, uint32_t link) {
    flows_m3s[link] = part.solver->get_link_flow_m3s(local_link);
  });
  return flows_m3s;
}

WaterLedger DecomposedSolver::compute_ledger() const {
  if (parts_.size() == 1) {
    return parts_.front()->solver->compute_ledger();
  }
  WaterLedger ledger{.initial_storage_ml = initial_storage_ml_};
  std::vector<int64_t> outflows_ml(city_.model.nodes.size());
  for (const auto& part : parts_) {
    Solver& solver = *part->solver;
    for (const uint32_t node : part->owned_nodes) {
      ledger.storage_ml += solver.get_stores().get_volumes_ml()[solver.get_layout().store_by_node[node]];
      outflows_ml[part->subdomain.nodes[node]] = solver.get_node_outflows_ml()[node];
    }
    for (const uint32_t link : part->owned_links) {
      ledger.storage_ml +=
          solver.get_transfers().get_middle_volume_ml(solver.get_layout().slot_by_link[link]);
    }
  }
  add_outflows(city_, outflows_ml, ledger);
  // Each solver also counts the inflow of its halo, so the total follows from the balance.
  ledger.inflow_ml = -ledger.get_imbalance_ml();
  return ledger;
}

DecomposedSolver::State DecomposedSolver::save_state() {
  State state{time_ms_, initial_storage_ml_, std::vector<std::vector<std::byte>>(parts_.size())};
  run_parts([&](Part& part) { state.solver_states[part.index] = part.solver->save_state(); });
  return state;
}

void DecomposedSolver::restore_state(const State& state) {
  time_ms_ = state.time_ms;
  initial_storage_ml_ = state.initial_storage_ml;
  run_parts([&](Part& part) {
    part.solver->restore_state(state.solver_states.at(part.index));
    part.time_ms = state.time_ms;
    part.halo.send_state();
  });
}

}  // namespace stormmesh::native
