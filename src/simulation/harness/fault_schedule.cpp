#include "simulation/harness/fault_schedule.h"

#include <algorithm>

namespace stormmesh {
namespace {

// A fault that lasts longer than this past the storm is not waited for.
constexpr int64_t kMaxFaultOverrunMs = 6 * 3'600'000;

int64_t get_end_ms(const Fault& fault) { return convert_to_ms(fault.start_s + fault.duration_s); }

bool is_in_force(const Fault& fault, int64_t time_ms) {
  return convert_to_ms(fault.start_s) <= time_ms && time_ms < get_end_ms(fault);
}

bool lists_site(const Fault& fault, SiteIndex site) { return std::ranges::binary_search(fault.sites, site); }

std::optional<float> get_link_loss(const Fault& fault, SiteIndex sender, SiteIndex receiver) {
  const bool lists_sender = lists_site(fault, sender);
  const bool lists_receiver = lists_site(fault, receiver);
  if ((fault.kind == FaultKind::kPartition && lists_sender != lists_receiver) ||
      (fault.kind == FaultKind::kPartitionOneWay && lists_sender && !lists_receiver)) {
    return 1;
  }
  if (fault.kind == FaultKind::kRadioLoss && (lists_sender || lists_receiver)) {
    return fault.value;
  }
  return std::nullopt;
}

void add_fault(const Fault& fault, ControllerFaults& faults) {
  faults.is_down |= kills_controller(fault.kind);
  const auto raise_rate = [&](float& rate) { rate = std::max(rate, static_cast<float>(fault.value)); };
  switch (fault.kind) {
    case FaultKind::kPause:
      faults.is_paused = true;
      break;
    case FaultKind::kDiskFull:
      faults.is_disk_full = true;
      break;
    case FaultKind::kCrashAtStep:
      faults.crash_step = static_cast<CrashStep>(std::lround(fault.value));
      break;
    case FaultKind::kClockDrift:
      faults.clock_drift_ppm += static_cast<int32_t>(std::lround(fault.value));
      break;
    case FaultKind::kDatagramDuplicate:
      raise_rate(faults.datagram_rates.duplicate);
      break;
    case FaultKind::kDatagramReorder:
      raise_rate(faults.datagram_rates.reorder);
      break;
    case FaultKind::kDatagramCorrupt:
      raise_rate(faults.datagram_rates.corrupt);
      break;
    case FaultKind::kDatagramForge:
      raise_rate(faults.datagram_rates.forge);
      break;
    case FaultKind::kDatagramReplay:
      raise_rate(faults.datagram_rates.replay);
      break;
    default:  // The other kinds are not a state of the controller.
      break;
  }
}

}  // namespace

bool kills_controller(FaultKind kind) {
  return kind == FaultKind::kCrash || kind == FaultKind::kPowerLoss || kind == FaultKind::kDiskLoss ||
         kind == FaultKind::kDiskRollback;
}

bool damages_disk(FaultKind kind) {
  return kind == FaultKind::kDiskLoss || kind == FaultKind::kDiskRollback || kind == FaultKind::kLogBitFlip;
}

FaultSchedule::FaultSchedule(std::span<const Fault> faults) : faults_(faults) {
  for (uint32_t index = 0; index < faults.size(); ++index) {
    const Fault& fault = faults[index];
    const bool is_rollback =
        fault.kind == FaultKind::kDiskRollback || fault.kind == FaultKind::kHistorianDiskRollback;
    if (is_rollback && fault.value <= fault.start_s) {
      events_.push_back(
          {convert_to_ms(fault.start_s - fault.value), FaultPhase::kSnapshot, index, fault.kind});
    }
    events_.push_back({convert_to_ms(fault.start_s), FaultPhase::kStart, index, fault.kind});
    events_.push_back({get_end_ms(fault), FaultPhase::kEnd, index, fault.kind});
  }
  std::ranges::sort(events_);
}

std::vector<SiteFaultEvent> FaultSchedule::collect_site_events(SiteIndex site) const {
  std::vector<SiteFaultEvent> events;
  for (const FaultEvent& event : events_) {
    if (lists_site(get_fault(event), site)) {
      events.push_back({event, get_site_faults(site, event.time_ms)});
    }
  }
  return events;
}

std::vector<LinkFault> FaultSchedule::collect_link_faults(SiteIndex site,
                                                          std::span<const RadioLink> links) const {
  std::vector<LinkFault> link_faults;
  for (const Fault& fault : faults_) {
    for (uint32_t index = 0; index < links.size(); ++index) {
      if (const std::optional<float> loss = get_link_loss(fault, links[index].neighbour, site)) {
        link_faults.push_back({convert_to_ms(fault.start_s), get_end_ms(fault), index, *loss});
      }
    }
  }
  return link_faults;
}

ControllerFaults FaultSchedule::get_site_faults(SiteIndex site, int64_t time_ms) const {
  ControllerFaults site_faults;
  for (const Fault& fault : faults_) {
    if (is_in_force(fault, time_ms) && lists_site(fault, site)) {
      add_fault(fault, site_faults);
    }
    // A wall clock that has jumped stays wrong, unless the fault has a duration.
    const bool has_jumped =
        fault.duration_s == 0 ? convert_to_ms(fault.start_s) <= time_ms : is_in_force(fault, time_ms);
    if (fault.kind == FaultKind::kClockJump && has_jumped && lists_site(fault, site)) {
      site_faults.wall_clock_offset_ms += convert_to_ms(fault.value);
    }
  }
  return site_faults;
}

bool FaultSchedule::is_active(FaultKind kind, int64_t time_ms) const {
  return std::ranges::any_of(
      faults_, [&](const Fault& fault) { return fault.kind == kind && is_in_force(fault, time_ms); });
}

bool FaultSchedule::is_historian_down(int64_t time_ms) const {
  return is_active(FaultKind::kHistorianOutage, time_ms) ||
         is_active(FaultKind::kHistorianDiskLoss, time_ms) ||
         is_active(FaultKind::kHistorianDiskRollback, time_ms);
}

bool FaultSchedule::is_plant_down(int64_t time_ms) const {
  return is_active(FaultKind::kPlantCrash, time_ms) || is_active(FaultKind::kPlantPause, time_ms);
}

int64_t FaultSchedule::find_recovery_ms(int64_t storm_end_ms, int64_t now_ms) const {
  return std::clamp(find_last_end_ms(std::max(storm_end_ms, now_ms)), storm_end_ms,
                    storm_end_ms + kMaxFaultOverrunMs);
}

int64_t FaultSchedule::find_drain_deadline_ms(int64_t storm_end_ms, int64_t timeout_ms) const {
  int64_t deadline_ms = storm_end_ms;
  while (deadline_ms < find_recovery_ms(storm_end_ms, deadline_ms) + timeout_ms) {
    deadline_ms = find_recovery_ms(storm_end_ms, deadline_ms) + timeout_ms;
  }
  return deadline_ms;
}

int64_t FaultSchedule::find_last_end_ms(int64_t time_ms) const {
  int64_t last_end_ms = 0;
  for (const Fault& fault : faults_) {
    if (convert_to_ms(fault.start_s) < time_ms) {
      last_end_ms = std::max(last_end_ms, get_end_ms(fault));
    }
  }
  return last_end_ms;
}

}  // namespace stormmesh
