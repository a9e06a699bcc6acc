#include "model/plant/actuators.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <utility>

#include "core/protocol/order_program.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

std::vector<uint32_t> number_actuators(const City& city) {
  std::vector<uint32_t> first_actuator{0};
  for (const Site& site : city.sites) {
    first_actuator.push_back(first_actuator.back() + site.actuators.size());
  }
  return first_actuator;
}

// Calls visit(index) for each flag that is 1. std::memchr skips the others a vector at a time.
void visit_set_flags(std::span<const uint8_t> flags, const auto& visit) {
  for (size_t index = 0; index < flags.size(); ++index) {
    const auto* flag = static_cast<const uint8_t*>(std::memchr(&flags[index], 1, flags.size() - index));
    if (flag == nullptr) {
      return;
    }
    index = flag - flags.data();
    visit(index);
  }
}

// For the evidence: kLockout if an order leaves the actuator locked out, and kRelease only if it frees it.
CommandKind classify_effect(const Command& command, bool was_locked_out, bool is_locked_out) {
  if (command.kind != CommandKind::kRelease) {
    return command.kind;
  }
  if (is_locked_out) {
    return CommandKind::kLockout;
  }
  return was_locked_out ? CommandKind::kRelease : CommandKind::kOverride;
}

}  // namespace

Actuators::Actuators(const City& city, const SiteOrder& order)
    : first_actuator_(number_actuators(city)),
      orders_(first_actuator_.back()),
      change_flags_(first_actuator_.back()),
      readings_(first_actuator_.back()),
      last_heartbeat_ms_(first_actuator_.back(), kNeverMs),
      pending_rows_(first_actuator_.back()),
      pump_starts_(first_actuator_.back()),
      gate_reversals_(first_actuator_.back()),
      gate_running_ms_(first_actuator_.back()) {
  for (size_t index = 0; index < city.sites.size(); ++index) {
    const Site& site = city.sites[index];
    uint32_t reading = order.get_first_reading(order.get_position(index));
    for (const DrivenLink& actuator : site.actuators) {
      const Link& link = city.model.links[actuator.link];
      const bool is_pump = link.kind == LinkKind::kPump;
      const bool has_cut_out = is_pump && link.pump.shutoff_depth_m > 0 && link.from_node == site.node;
      level_switches_.push_back(
          {.cut_out_depth_m =
               has_cut_out ? static_cast<float>(kDryRunFraction * link.pump.shutoff_depth_m) : -1,
           .float_depth_m = static_cast<float>(site.max_depth_m) + kFloatMarginM});
      drives_.push_back({.link = actuator.link,
                         .node = site.node,
                         .max_depth_m = static_cast<float>(site.max_depth_m),
                         .site = static_cast<SiteIndex>(index),
                         .is_pump = is_pump,
                         .reading = reading++});
      registers_.push_back({.stroke_s = is_pump ? 0 : static_cast<float>(actuator.limits.gate_stroke_s)});
    }
  }
}

const ActuatorReading& Actuators::update_reading(uint32_t actuator) {
  return readings_[drives_[actuator].reading] = make_reading(actuator);
}

ActuatorReading Actuators::make_reading(uint32_t actuator) const {
  const Drive& drive = drives_[actuator];
  const Registers& registers = registers_[actuator];
  return {.downstream_depth_m = readings_[drive.reading].downstream_depth_m,
          .position = drive.position,
          .target = drive.is_driven ? drive.target : drive.position,
          .last_key = registers.last_key,
          .last_change_ms = registers.last_change_ms,
          .run_state_since_ms = registers.run_state_since_ms,
          .orders = orders_[actuator],
          .starts_in_last_hour = static_cast<uint16_t>(pump_starts_.get_sum(actuator)),
          .is_driven = drive.is_driven,
          .is_locked_out = drive.is_locked_out,
          .level_switch = level_switches_[actuator].active};
}

CommandResult Actuators::apply_command(SiteIndex site, const Command& command, int64_t now_ms,
                                       int64_t time_ms, float true_depth_m, OrderFormat format) {
  const uint32_t actuator = first_actuator_[site] + command.actuator_index;
  if (actuator >= first_actuator_[site + 1]) {
    return CommandResult::kInvalid;
  }
  if (const CommandResult result = check_command(actuator, command, now_ms);
      result != CommandResult::kApplied) {
    ++registers_[actuator].refused_count;
    return result;
  }
  const ActuatorReading previous = make_reading(actuator);
  if (command.kind != CommandKind::kSet && format == OrderFormat::kVersion1) {
    const bool is_latched = command.kind == CommandKind::kOverride ? previous.is_locked_out
                                                                   : command.kind == CommandKind::kLockout;
    orders_[actuator] =
        decode_version1_orders(std::bit_cast<Version1OrderWords>(command.order), is_latched, command.key);
  } else if (command.kind != CommandKind::kSet && !execute_order_command(orders_[actuator], command)) {
    ++registers_[actuator].refused_count;
    return CommandResult::kRefusedOrder;
  }
  const bool uses_downstream_state = command.reason == Reason::kMesh;
  pending_rows_[actuator].push_back(
      {.time_ms = time_ms,
       .sample_time_ms = command.sample_time_ms,
       .not_after_ms = command.not_after_ms,
       .previous_run_state_since_ms = previous.run_state_since_ms,
       .key = command.key,
       .value = command.value,
       .previous_value = previous.target,
       .true_depth_m = true_depth_m,
       .sampled_depth_m = command.sampled_depth_m,
       .data_age_ms = uses_downstream_state ? static_cast<int32_t>(get_true_age_ms(
                                                  command.downstream_state_tag, std::max(now_ms, time_ms)))
                                            : 0,
       .site = site,
       .previous_starts_in_last_hour = previous.starts_in_last_hour,
       .actuator_index = command.actuator_index,
       .kind = classify_effect(command, previous.is_locked_out, orders_[actuator].is_locked_out()),
       .reason = command.reason,
       .was_locked_out = previous.is_locked_out});
  registers_[actuator].last_key = command.key;
  change_flags_[actuator] = 1;
  if (is_actuator_change(command, previous.is_locked_out)) {
    execute_command(actuator, command);
    registers_[actuator].last_change_ms = time_ms;
  }
  record_heartbeat(get_first_reading(site), time_ms);
  return CommandResult::kApplied;
}

CommandResult Actuators::check_command(uint32_t actuator, const Command& command, int64_t now_ms) const {
  const bool is_set = command.kind == CommandKind::kSet;
  const bool is_value_valid = command.value >= 0 && command.value <= 1;  // False for NaN.
  if (command.kind > CommandKind::kOverride || command.reason > Reason::kHardware ||
      ((is_set || command.kind == CommandKind::kOverride) && !is_value_valid)) {
    return CommandResult::kInvalid;
  }
  if (now_ms > command.not_after_ms && !is_bug_planted("apply_expired_command")) {
    return CommandResult::kExpired;
  }
  if (command.key <= registers_[actuator].last_key) {
    return CommandResult::kStaleKey;
  }
  if (is_set && drives_[actuator].is_locked_out) {
    return CommandResult::kLockedOut;
  }
  // A decision that has not seen the last change, start or stop cannot have kept its distance from it.
  const bool is_outdated = command.sample_time_ms <= registers_[actuator].last_change_ms ||
                           command.sample_time_ms < registers_[actuator].run_state_since_ms;
  if (is_set && is_outdated) {
    return CommandResult::kOutdated;
  }
  return CommandResult::kApplied;
}

void Actuators::execute_command(uint32_t actuator, const Command& command) {
  Drive& drive = drives_[actuator];
  drive.reason = command.reason;
  if (command.kind == CommandKind::kSet) {
    drive.target = command.value;
    drive.is_driven = !command.is_return();
    return;
  }
  update_latch(actuator);
}

void Actuators::update_latch(uint32_t actuator) {
  Drive& drive = drives_[actuator];
  drive.is_locked_out = orders_[actuator].is_locked_out();
  // A lockout isolates the drive: a gate stays where it is and a pump stops. Neither resumes by
  // itself after the release while a controller drives it.
  if (drive.is_locked_out) {
    drive.target = drive.is_pump ? 0 : drive.position;
  }
}

void Actuators::read_initial_positions(const Hydraulics& hydraulics) {
  const std::span<const float> settings = hydraulics.get_link_settings();
  const NodeDepths depths_m = hydraulics.get_node_depths_m();
  probes_.clear();
  next_override_check_ms_ = 0;
  for (uint32_t actuator = 0; actuator < drives_.size(); ++actuator) {
    Drive& drive = drives_[actuator];
    drive.position = std::min(settings[drive.link], 1.0F);
    probes_.push_back({drive.link, drive.position});
    LevelSwitches& switches = level_switches_[actuator];
    switches.depth_index = depths_m.indices[drive.node];
    switches.active = switches.find_active(depths_m.values_m);
    update_reading(actuator);
  }
}

std::span<const uint32_t> Actuators::drive_links(Hydraulics& hydraulics, std::vector<ActuationRow>& rows) {
  changed_actuators_.clear();
  visit_set_flags(change_flags_, [&](uint32_t actuator) {
    change_flags_[actuator] = 0;
    changed_actuators_.push_back(actuator);
    drive_link(actuator, hydraulics);
    update_reading(actuator);
    if (orders_[actuator].get_running_override_id() != 0) {
      next_override_check_ms_ = std::min(next_override_check_ms_, orders_[actuator].override_end_ms);
    }
    rows.insert(rows.end(), pending_rows_[actuator].begin(), pending_rows_[actuator].end());
    pending_rows_[actuator].clear();
  });
  return changed_actuators_;
}

void Actuators::drive_link(uint32_t actuator, Hydraulics& hydraulics) const {
  const Drive& drive = drives_[actuator];
  if (drive.is_stuck) {
    hydraulics.drive_link(drive.link, drive.position, 0);
    return;
  }
  const float stroke_s = registers_[actuator].stroke_s;
  const float rate_per_s = stroke_s > 0 ? 1 / stroke_s : std::numeric_limits<float>::infinity();
  const bool is_released = !drive.is_driven && !drive.is_locked_out;
  // A link that is released also needs the rate, at which it travels back.
  hydraulics.drive_link(drive.link, is_released ? drive.position : drive.target, rate_per_s);
  if (is_released) {
    hydraulics.release_link(drive.link);
  }
}

void Actuators::observe_links(int64_t time_ms, const Hydraulics& hydraulics) {
  pump_starts_.set_time(time_ms, [this](uint32_t actuator) { update_reading(actuator); });
  gate_reversals_.set_time(time_ms);
  gate_running_ms_.set_time(time_ms);
  const std::span<const float> settings = hydraulics.get_link_settings();
  for (uint32_t actuator = 0; Probe & probe : probes_) {
    // A model's own rules may run a pump above its rated speed.
    const float position = std::min(settings[probe.link], 1.0F);
    if (position != probe.position) [[unlikely]] {
      probe.position = position;
      meter_movement(actuator, position, time_ms);
    }
    ++actuator;
  }
  check_level_switches(hydraulics.get_node_depths_m().values_m);
  if (time_ms >= next_heartbeat_check_ms_) {
    check_heartbeats(time_ms);
  }
  if (time_ms >= next_override_check_ms_) {
    expire_overrides(time_ms);
  }
}

LevelSwitch Actuators::LevelSwitches::find_active(std::span<const float> depths_m) const {
  const float depth_m = depths_m[depth_index];
  if (depth_m <= cut_out_depth_m) {
    return LevelSwitch::kCutOut;
  }
  return depth_m >= float_depth_m ? LevelSwitch::kFloat : LevelSwitch::kNone;
}

void Actuators::check_level_switches(std::span<const float> depths_m) {
  constexpr uint32_t kCutOutPeriodCount = kCutOutDelay / kSamplePeriod;
  for (LevelSwitches& switches : level_switches_) {
    const LevelSwitch active = switches.find_active(depths_m);
    if (active == LevelSwitch::kNone && switches.active == active) [[likely]] {
      continue;
    }
    switches.active = active;
    const auto actuator = static_cast<uint32_t>(&switches - level_switches_.data());
    Drive& drive = drives_[actuator];
    uint32_t& dry_sample_count = registers_[actuator].dry_sample_count;
    dry_sample_count = active == LevelSwitch::kCutOut ? dry_sample_count + 1 : 0;
    if (active == LevelSwitch::kFloat && drive.is_holding_back()) {
      trip_fail_safe(actuator);
    } else if (dry_sample_count > kCutOutPeriodCount && drive.is_driven && drive.target > 0) {
      drive.target = 0;
      change_flags_[actuator] = 1;
    }
    update_reading(actuator);
  }
}

// An actuator that is not driven yet will get a command first, which counts as a heartbeat.
void Actuators::check_heartbeats(int64_t time_ms) {
  next_heartbeat_check_ms_ = time_ms + kHeartbeatTimeout.count();
  for (uint32_t actuator = 0; actuator < drives_.size(); ++actuator) {
    const Drive& drive = drives_[actuator];
    if (!drive.is_driven || drive.is_locked_out) {
      continue;
    }
    const int64_t deadline_ms = get_last_heartbeat_ms(drive.site) + kHeartbeatTimeout.count();
    if (time_ms >= deadline_ms) {
      trip_fail_safe(actuator);
    } else {
      next_heartbeat_check_ms_ = std::min(next_heartbeat_check_ms_, deadline_ms);
    }
  }
}

void Actuators::expire_overrides(int64_t time_ms) {
  next_override_check_ms_ = INT64_MAX;
  for (uint32_t actuator = 0; actuator < orders_.size(); ++actuator) {
    OrderRegisters& orders = orders_[actuator];
    if (orders.get_running_override_id() == 0) {
      continue;
    }
    if (time_ms >= orders.override_end_ms) {
      end_override(orders, OverrideState::kExpired);
      update_reading(actuator);
    } else {
      next_override_check_ms_ = std::min(next_override_check_ms_, orders.override_end_ms);
    }
  }
}

void Actuators::convert_version1_orders() {
  orders_.resize(drives_.size());
  for (size_t actuator = 0; actuator < orders_.size(); ++actuator) {
    Registers& registers = registers_[actuator];
    orders_[actuator] = decode_version1_orders(std::exchange(registers.version1_order_words, {}),
                                               drives_[actuator].is_locked_out, registers.last_key);
  }
}

void Actuators::trip_fail_safe(uint32_t actuator) {
  drives_[actuator].is_driven = false;
  change_flags_[actuator] = 1;
  ++trip_count_;
  update_reading(actuator);
}

void Actuators::meter_movement(uint32_t actuator, float position, int64_t time_ms) {
  Drive& drive = drives_[actuator];
  Registers& registers = registers_[actuator];
  if (!drive.is_pump) {
    const int8_t direction = position > drive.position ? 1 : -1;
    if (direction == -drive.last_direction) {
      gate_reversals_.add_event(actuator);
    }
    if (direction != drive.last_direction || registers.last_movement_ms != time_ms - kSamplePeriod.count()) {
      ++registers.start_count;
    }
    registers.last_movement_ms = time_ms;
    drive.last_direction = direction;
    // The local latch has been set at the end of this movement, which apply_faults had not seen.
    if (drive.is_locked_out && change_flags_[actuator] != 0) {
      drive.target = position;
    }
    const float running_ms = std::abs(position - drive.position) * registers.stroke_s * 1000;
    gate_running_ms_.add_event(actuator, std::lround(std::min<float>(running_ms, kSamplePeriod.count())));
  } else if ((position > 0) != (drive.position > 0)) {
    // A start or stop that no command of this period caused is dated to the period's end, which
    // can only lengthen the minimum run or rest that follows.
    const bool was_commanded = drive.is_driven && registers.last_change_ms == time_ms - kSamplePeriod.count();
    registers.run_state_since_ms = was_commanded ? registers.last_change_ms : time_ms;
    if (position > 0) {
      pump_starts_.add_event(actuator);
      ++registers.start_count;
    }
  }
  drive.position = position;
  update_reading(actuator);
}

void Actuators::apply_faults(const DeviceFaults& faults, int64_t time_ms) {
  if (!faults.has_active_fault() && !had_active_fault_) {
    return;
  }
  had_active_fault_ = faults.has_active_fault();
  for (uint32_t actuator = 0; actuator < drives_.size(); ++actuator) {
    Drive& drive = drives_[actuator];
    const SiteFaults& site_faults = faults.get_site_faults(drive.site);
    change_flags_[actuator] |= site_faults.is_actuator_stuck != drive.is_stuck ? 1 : 0;
    drive.is_stuck = site_faults.is_actuator_stuck;
    OrderRegisters& orders = orders_[actuator];
    const bool is_restarting = site_faults.is_plc_restarting || site_faults.is_plc_replaced;
    if (!is_restarting && site_faults.is_latched_locally == orders.is_latched_locally) {
      continue;
    }
    orders = site_faults.is_plc_replaced ? OrderRegisters{} : orders;
    if (is_restarting) {
      end_override(orders, OverrideState::kEndedByRestart);
      if (drive.is_driven) {
        trip_fail_safe(actuator);
      }
    }
    switch_local_latch(orders, site_faults.is_latched_locally, time_ms);
    if (drive.is_locked_out != orders.is_locked_out()) {
      update_latch(actuator);
      change_flags_[actuator] = 1;
    }
    update_reading(actuator);
  }
}

void Actuators::add_statistics(PlantStatistics& statistics) const {
  statistics.hardware_trip_count = trip_count_;
  statistics.gate_count = std::ranges::count(drives_, false, &Drive::is_pump);
  for (size_t actuator = 0; actuator < registers_.size(); ++actuator) {
    const Registers& registers = registers_[actuator];
    (drives_[actuator].is_pump ? statistics.pump_start_count : statistics.gate_move_count) +=
        registers.start_count;
    statistics.refused_command_count += registers.refused_count;
  }
  statistics.max_pump_starts_per_hour = pump_starts_.get_max_sum();
  statistics.max_gate_reversals_per_hour = gate_reversals_.get_max_sum();
  statistics.max_gate_duty_fraction = gate_running_ms_.get_max_sum() / double{HourlyCounter::kWindowMs};
}

}  // namespace stormmesh
