// The part of SiteHost that injects faults. docs/faults.md describes each kind.
#include <utility>

#include "runtime/site_host.h"

namespace stormmesh {

bool apply_disk_fault(DiskMedium& medium, const FaultEvent& event, SiteIndex site, uint64_t seed) {
  if (event.phase == FaultPhase::kSnapshot) {
    medium.save_snapshot(event.fault_index);
  }
  if (event.phase != FaultPhase::kStart) {
    return false;
  }
  switch (event.kind) {
    case FaultKind::kDiskLoss:
      medium.erase();
      return true;
    case FaultKind::kDiskRollback:
      medium.restore_snapshot(event.fault_index);
      return true;
    case FaultKind::kLogBitFlip: {
      Random random(derive_seed(derive_seed(seed, event.fault_index), site));
      flip_random_bit(medium, random);
      return true;
    }
    default:
      return false;
  }
}

void SiteHost::run_timers() {
  observations_.leases.advance(now_ms_, [&](const auto& row) { output_->record(row); });
  for (auto& events = setup_.fault_events; !events.empty() && events.front().time_ms <= now_ms_;
       events = events.subspan(1)) {
    apply_fault(events.front());
  }
  find_next_fault_event();
}

void SiteHost::find_next_fault_event() {
  fault_event_ms_ = setup_.fault_events.empty() ? INT64_MAX : setup_.fault_events.front().time_ms;
  update_timer();
}

void SiteHost::apply_fault(const SiteFaultEvent& event) {
  if (event.phase == FaultPhase::kStart && kills_controller(event.kind)) {
    kill(event.kind != FaultKind::kCrash);
  }
  if (apply_disk_fault(disk_.get_medium(), event, site_, setup_.seed)) {
    output_->record(DiskDamageRow{now_ms_, site_});
  }
  const ControllerFaults previous = faults_;
  set_faults(event.faults_after);
  if (!controller_) {
    return;
  }
  if (faults_.clock_drift_ppm != previous.clock_drift_ppm) {
    clock_.set(now_ms_, clock_.read_at(now_ms_), crystal_drift_ppm_ + faults_.clock_drift_ppm);
    trace_leases();
  }
  if (faults_.is_paused && !previous.is_paused) {
    is_running_ = false;
    transmit_ms_ = INT64_MAX;
    pause_start_ms_ = now_ms_;
  } else if (!faults_.is_paused && previous.is_paused) {
    resume();
  }
}

void SiteHost::set_faults(const ControllerFaults& faults) {
  faults_ = faults;
  has_crashed_at_step_ &= faults.crash_step.has_value();
  disk_.set_full(faults.is_disk_full);
}

// The loss depends on the frame's own time, so that it does not depend on when the host reports it.
void SiteHost::apply_link_faults(size_t link_index, int64_t slot_ms) {
  std::optional<float> fault_loss;
  for (const LinkFault& fault : setup_.link_faults) {
    if (fault.link_index == link_index && fault.start_ms <= slot_ms && slot_ms < fault.end_ms) {
      fault_loss = std::max(fault_loss.value_or(0), fault.loss);
    }
  }
  if (const float loss = fault_loss.value_or(setup_.links[link_index].mean_loss);
      loss != link_losses_[link_index]) {
    link_losses_[link_index] = loss;
    radio_.set_link_loss(link_index, loss);
  }
}

void SiteHost::kill(bool loses_power) {
  controller_.reset();
  is_running_ = false;
  transmit_ms_ = INT64_MAX;
  paused_frames_.clear();
  paused_commands_.clear();
  if (loses_power) {
    disk_.lose_power(random_);
  } else {
    disk_.write_back();
  }
}

void SiteHost::resume() {
  is_running_ = true;
  for (const Command& command : std::exchange(paused_commands_, {})) {
    output_->send_command(site_, command, now_ms_);
  }
  for (const ReceivedFrame& frame : std::exchange(paused_frames_, {})) {
    deliver(frame);
  }
  trace_leases();
  schedule_transmission(now_ms_);
}

CycleResult SiteHost::run_faulty_cycle(const Sample& sample) {
  // A pause that starts with a sample falls at the worst point: between deciding and acting.
  if (!is_running_ && !(controller_ && pause_start_ms_ == now_ms_)) {
    return {};
  }
  Sample shifted = sample;
  shifted.wall_time_ms += faults_.wall_clock_offset_ms;
  disk_.set_crash_step(faults_.crash_step);
  const CycleResult result = run_cycle(shifted);
  disk_.set_crash_step(std::nullopt);
  if (disk_.has_crashed()) {
    has_crashed_at_step_ = true;
    kill(true);
  } else if (!is_running_) {
    trace_leases();
  }
  return is_running_ ? result : CycleResult{};
}

}  // namespace stormmesh
