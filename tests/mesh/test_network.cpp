#include "mesh/test_network.h"

#include <fmt/format.h>

#include <utility>

#include "core/controller/invariant.h"

namespace stormmesh {
namespace {

constexpr int64_t kStepMs = 500;
constexpr double kGateCapacityMlps = 1'000'000;

}  // namespace

TestNetwork::TestNetwork(const TestTree& tree, uint64_t seed, TestChannel channel)
    : tree_(tree), channel_(channel), random_(seed), sites_(tree.get_size()) {
  for (size_t site = 0; site < sites_.size(); ++site) {
    sites_[site].tracer_ = LeaseTracer(tree.get_config(site));
    boot(site);
  }
}

void TestNetwork::boot(size_t site_index) {
  Site& site = sites_[site_index];
  site.clock_.set(now_ms_, Instant(Duration(static_cast<int32_t>(random_.draw_bits()))), site.drift_ppm);
  site.last_fault_ms_ = site.epoch_ > 0 ? now_ms_ : kNeverMs;
  ++site.epoch_;
  site.mesh.emplace(tree_.get_config(site_index), site.storage_->reset(), read_clock(site), site.epoch_,
                    site.epoch_ > 1);
  trace_leases(site_index, true);
}

void TestNetwork::run_for(int64_t duration_ms) {
  for (const int64_t end_ms = now_ms_ + duration_ms; now_ms_ < end_ms; now_ms_ += kStepMs) {
    run_step();
  }
}

void TestNetwork::run_step() {
  deliver_frames();
  for (size_t index = 0; index < sites_.size(); ++index) {
    Site& site = sites_[index];
    if (site.mesh && !site.is_paused) {
      if (!site.has_valid_sample) {
        site.last_fault_ms_ = now_ms_;
      } else if (now_ms_ % kSamplePeriod.count() == 0) {
        handle_sample(index);
      }
      transmit(index);
    } else {
      site.last_fault_ms_ = now_ms_;
    }
    site.tracer_.advance(now_ms_, RowSink{*this});
  }
  check_rows();
  for (size_t index = 0; index < sites_.size(); ++index) {
    move_gate(index);
  }
}

void TestNetwork::deliver_frames() {
  while (!deliveries_.empty() && deliveries_.begin()->first <= now_ms_) {
    auto node = deliveries_.extract(deliveries_.begin());
    const Delivery& delivery = node.mapped();
    Site& site = sites_[delivery.receiver];
    if (site.is_paused) {
      node.key() = now_ms_ + kStepMs * (1 + random_.draw_index(20));
      deliveries_.insert(std::move(node));
    } else if (site.mesh && !site.is_deaf) {
      const auto neighbours = tree_.get_config(delivery.receiver).neighbours;
      const auto sender = std::ranges::find(neighbours, delivery.sender, &NeighbourConfig::site);
      site.mesh->handle_frame(read_clock(site), sender - neighbours.begin(), delivery.payload,
                              Duration(now_ms_ - delivery.built_ms));
      trace_leases(delivery.receiver, false);
    }
  }
}

void TestNetwork::handle_sample(size_t index) {
  Site& site = sites_[index];
  const Instant now = read_clock(site);
  if (site.has_wake_cause) {
    site.mesh->postpone_rest(now);
  }
  site.is_resting = now >= site.mesh->get_rest_time();
  site.view = site.mesh->get_view(now);
  if (site.view.has_downstream_state) {
    const int64_t validity_ms = site.clock_.find_time_ms(site.view.valid_until, now_ms_) - now_ms_;
    if (get_true_age_ms(site.view.downstream_state_tag, now_ms_) + validity_ms >
        kMaxDownstreamStateAge.count()) {
      report_violation(now_ms_, index, "P1: the view stays valid past 60 s of true age");
    }
  }
  Publication publication = site.publication;
  publication.flows = site.view.upstream;
  publication.offer_mlps = tree_.get_config(index).is_owner ? publication.offer_mlps : UINT32_MAX;
  if (!tree_.get_config(index).actuators.empty()) {
    if (now_ms_ % kActionPeriod.count() == 0) {
      site.target_mlps_ = std::min(site.demand_mlps, site.view.allocation_mlps);
    }
    // The margin covers the rounding of flows on the air.
    const float flow_m3s = convert_to_m3s(site.flow_mlps);
    publication.flows = {DemandCurve::make_constant(1.002F * convert_to_m3s(site.demand_mlps)), flow_m3s,
                         flow_m3s};
    publication.ceiling_mlps =
        std::max<uint32_t>(site.min_ceiling_mlps, std::max(site.flow_mlps, site.target_mlps_));
  }
  publication.tag = make_sample_tag(now_ms_);
  if (!site.is_resting || !tree_.get_config(index).is_owner) {
    site.mesh->publish(now, now, publication);
  }
  trace_leases(index, false);
}

void TestNetwork::move_gate(size_t index) {
  const SiteConfig& config = tree_.get_config(index);
  if (config.actuators.empty()) {
    return;
  }
  Site& site = sites_[index];
  const Duration stroke = config.actuators[0].limits.stroke;
  const double step_mlps = kGateCapacityMlps * kStepMs / stroke.count();
  site.flow_mlps += std::clamp(site.target_mlps_ - site.flow_mlps, -step_mlps, step_mlps);
  // A dead or paused controller cannot close its gate.
  const bool is_controlled = now_ms_ > site.last_fault_ms_ + (stroke + 2 * kActionPeriod).count();
  // A site gives up an allocation once it is within a sixteenth of the lower one, and its gate then has to
  // follow.
  if (site.traced_allocation_mlps <
      std::exchange(site.previous_allocation_mlps_, site.traced_allocation_mlps)) {
    site.last_cut_ms_ = now_ms_;
  }
  const double tolerance = now_ms_ > site.last_cut_ms_ + (kActionPeriod + stroke / 16).count() ? 0 : 1.0 / 16;
  if (is_controlled && site.flow_mlps > site.traced_allocation_mlps * (1 + tolerance)) {
    report_violation(
        now_ms_, index,
        fmt::format("P4: releases {} and holds {}", site.flow_mlps, site.traced_allocation_mlps));
  }
}

void TestNetwork::transmit(size_t index) {
  Site& site = sites_[index];
  std::array<uint8_t, kMaxPayloadSize> payload;
  const size_t size = site.mesh->build_frame(read_clock(site), payload);
  trace_leases(index, false);
  site.frame_count += size > 0 ? 1 : 0;
  if (size == 0 || site.is_mute) {
    return;
  }
  for (const NeighbourConfig& neighbour : tree_.get_config(index).neighbours) {
    for (bool is_sent = !random_.draw_bool(channel_.loss); is_sent;
         is_sent = random_.draw_bool(channel_.duplication)) {
      const int64_t max_delay_ms =
          random_.draw_bool(channel_.straggler_probability) ? 90'000 : channel_.max_delay_ms;
      const int64_t delay_ms =
          channel_.min_delay_ms + random_.draw_index(max_delay_ms - channel_.min_delay_ms + 1);
      deliveries_.emplace(now_ms_ + delay_ms, Delivery{static_cast<SiteIndex>(index), neighbour.site, now_ms_,
                                                       std::vector(payload.begin(), payload.begin() + size)});
    }
  }
}

void TestNetwork::trace_leases(size_t index, bool is_boot) {
  Site& site = sites_[index];
  if (const std::optional<InvariantFailure> failure = take_invariant_failure()) {
    report_violation(now_ms_, index,
                     fmt::format("invariant {}:{} failed with {} and {}", failure->file_name, failure->line,
                                 failure->values[0], failure->values[1]));
  }
  if (!is_boot && site.lease_version_ == site.mesh->get_lease_version()) {
    return;
  }
  site.lease_version_ = site.mesh->get_lease_version();
  site.tracer_.record(now_ms_, site.epoch_, site.mesh->get_leases(), site.clock_, RowSink{*this});
}

void TestNetwork::check_rows() {
  while (!rows_.empty()) {
    const int64_t time_ms = rows_.begin()->first;
    for (; !rows_.empty() && rows_.begin()->first == time_ms; rows_.erase(rows_.begin())) {
      const Row& row = rows_.begin()->second;
      (row.is_offer ? sites_[row.site].traced_offer_mlps : sites_[row.site].traced_allocation_mlps) =
          row.flow_mlps;
    }
    for (size_t site = 0; site < sites_.size(); ++site) {
      check_leases(site, time_ms);
    }
  }
}

void TestNetwork::check_leases(size_t index, int64_t time_ms) {
  const SiteConfig& config = tree_.get_config(index);
  const Site& site = sites_[index];
  uint64_t held_mlps = 0;
  for (const NeighbourConfig& neighbour : config.neighbours) {
    held_mlps += neighbour.is_child ? sites_[neighbour.site].traced_allocation_mlps : 0;
  }
  if (held_mlps > site.traced_offer_mlps) {
    report_violation(time_ms, index,
                     fmt::format("P4: branches hold {} of {}", held_mlps, site.traced_offer_mlps));
  }
  for (const BottleneckConfig& pipe : config.bottlenecks) {
    uint64_t piped_mlps = 0;
    uint32_t mask = pipe.branch_mask;
    for (const NeighbourConfig& branch : config.neighbours) {
      piped_mlps += branch.takes_leases && (mask & 1) != 0 ? sites_[branch.site].traced_allocation_mlps : 0;
      mask >>= branch.takes_leases ? 1 : 0;
    }
    if (piped_mlps > pipe.capacity_mlps) {
      report_violation(time_ms, index,
                       fmt::format("P4: branches hold {} of a pipe of {}", piped_mlps, pipe.capacity_mlps));
    }
  }
  if (is_lease_relay(config) && site.traced_offer_mlps > site.traced_allocation_mlps) {
    report_violation(
        time_ms, index,
        fmt::format("P4: offers {} and holds {}", site.traced_offer_mlps, site.traced_allocation_mlps));
  }
}

void TestNetwork::report_violation(int64_t time_ms, size_t site, const std::string& message) {
  if (violation_.empty()) {
    violation_ = fmt::format("{} at site {} at {} ms", message, site, time_ms);
  }
}

}  // namespace stormmesh
