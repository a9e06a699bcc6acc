#include "services/historian/orders/active_orders.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "core/protocol/command_basis.h"
#include "core/protocol/status_entry.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {
namespace {

// A controller that cannot log, or that has failed, stops its heartbeat.
constexpr std::array<std::pair<AlarmCode, OrderObstacle>, 5> kAlarmObstacles{
    {{AlarmCode::kHardwareTrip, OrderObstacle::kHardwareTrip},
     {AlarmCode::kLogFailure, OrderObstacle::kHardwareTrip},
     {AlarmCode::kInternalError, OrderObstacle::kHardwareTrip},
     {AlarmCode::kStuckActuator, OrderObstacle::kStuckActuator},
     {AlarmCode::kSuspectSensor, OrderObstacle::kSuspectSensor}}};

// An override is acknowledged after the guard has judged its setting, so `command` is the guard's verdict.
OrderObstacle explain_command(const ActiveOrderStatus& order, const Record& command) {
  if (command.kind == RecordKind::kShadow) {
    return OrderObstacle::kShadowMode;
  }
  if (command.value == order.setting) {
    return OrderObstacle::kNone;
  }
  // A running pump is taken over with the same command as at the flood level.
  const MoveCause cause = unpack_command_basis(command.amount).value_or(CommandBasis{}).cause;
  return cause == MoveCause::kFloodLevel || cause == MoveCause::kOverrideSuspended ||
                 (Reason{command.detail} == Reason::kSafety && command.value == 1 &&
                  cause != MoveCause::kEquipmentProtection)
             ? OrderObstacle::kFloodLevel
             : OrderObstacle::kPumpProtection;
}

}  // namespace

const char* get_order_obstacle_name(OrderObstacle obstacle) {
  static constexpr std::array kNames{"none",           "unreachable", "hardware_trip", "stuck_actuator",
                                     "suspect_sensor", "shadow_mode", "flood_level",   "pump_protection"};
  return kNames.at(static_cast<size_t>(obstacle));
}

bool reads_order_registers(OperatingMode mode, AlarmBits alarm_bits) {
  return mode != OperatingMode::kShadow && (alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) == 0;
}

bool are_reports_outdated(const std::map<ActuatorId, ActuatorOrders>& actuators, SiteIndex site,
                          const UploadProgress& progress) {
  uint32_t digest = 0;
  RecordKey last_key;
  for (auto entry = actuators.lower_bound({site, 0}); entry != actuators.end() && entry->first.site == site;
       ++entry) {
    const OrderReport report = entry->second.report.value_or(OrderReport{});
    digest ^= compute_order_digest(entry->first.index, report.held);
    last_key = std::max(last_key, report.key);
  }
  // A status without readings has the digest 0. OrderQueue::handle_status covers modules that are empty.
  return progress.order_digest != 0 && progress.order_digest != digest && progress.last_key >= last_key;
}

// The expiry of a peer's override is on another clock.
bool may_withdrawn_override_start(int64_t now_ms, const ActuatorOrders& entry, const StoredOrder& order) {
  return order.action == OrderAction::kOverride && order.is_authentic && entry.may_take_effect(order) &&
         (now_ms < order.expires_at_ms || order.base_version == kPeerVersion);
}

std::vector<ActiveOrderStatus> list_active_orders(int64_t now_ms, std::optional<int64_t> status_ms,
                                                  const ActuatorOrders& entry) {
  const OrderSet held = entry.get_held_orders();
  std::vector<ActiveOrderStatus> statuses;
  for (const uint32_t id : entry.list_held_ids()) {
    const auto found = entry.orders.find(id);
    if (found == entry.orders.end() || (!held.is_locked_out && now_ms >= found->second.expires_at_ms)) {
      continue;
    }
    const StoredOrder& order = found->second;
    const StoredOrder* ending_order =
        entry.find_successor(id, [](const StoredOrder& successor) { return is_release(successor.action); });
    for (const StoredOrder* other :
         held.is_locked_out ? std::vector<const StoredOrder*>() : entry.list_open_orders()) {
      const bool may_be_unreported = other->action == OrderAction::kLockout ||
                                     status_ms < other->expires_at_ms ||
                                     now_ms < other->expires_at_ms + kMaxAcknowledgementDelayMs;
      if (ending_order == nullptr && other != &order &&
          (entry.is_live(*other) || (entry.may_take_effect(*other) && may_be_unreported))) {
        ending_order = other;
      }
    }
    statuses.push_back({.site = order.site,
                        .actuator_index = order.actuator_index,
                        .id = id,
                        .action = held.is_locked_out ? OrderAction::kLockout : OrderAction::kOverride,
                        .setting = order.setting,
                        .expires_at_ms = order.expires_at_ms,
                        .author = order.author,
                        .since_ms = order.acknowledged_ms.value_or(order.submitted_ms),
                        .ending_id = ending_order != nullptr ? ending_order->id : 0});
  }
  return statuses;
}

OrderObstacle find_override_obstacle(const ActiveOrderStatus& order, const SiteStatus& status,
                                     std::span<const StoredRecord> commands) {
  // A status does not say which of the site's actuators has tripped or is stuck.
  constexpr float kPositionTolerance = 0.02F;
  const bool is_at_setting =
      status.positions.size() > order.actuator_index &&
      std::fabs(status.positions[order.actuator_index] - order.setting) <= kPositionTolerance;
  const AlarmBits trip_bit = get_alarm_bit(AlarmCode::kHardwareTrip);
  unsigned ignored_bits =
      is_at_setting && status.positions.size() > 1 ? trip_bit | get_alarm_bit(AlarmCode::kStuckActuator) : 0;
  // A gauge with spikes stays in use. One that cannot be used ends in a trip.
  if (is_at_setting && (status.alarm_bits & trip_bit) == 0) {
    ignored_bits |= get_alarm_bit(AlarmCode::kSuspectSensor);
  }
  for (const auto& [alarm, obstacle] : kAlarmObstacles) {
    if ((status.alarm_bits & ~ignored_bits & get_alarm_bit(alarm)) != 0) {
      return obstacle;
    }
  }
  const auto newest = std::find_if(commands.rbegin(), commands.rend(), [&](const StoredRecord& stored) {
    return stored.record.asset == order.actuator_index;
  });
  const bool has_command = newest != commands.rend();
  const OrderObstacle logged = has_command ? explain_command(order, newest->record) : OrderObstacle::kNone;
  // The stored log can be far behind the status. By this time, an actuator has left its earlier position.
  constexpr int64_t kResponseTimeMs = 30'000;
  if (!status.time_ms || status.positions.size() <= order.actuator_index ||
      *status.time_ms + status.clock_lead_ms <
          (has_command ? newest->record.time_ms : order.since_ms) + kResponseTimeMs) {
    return logged;
  }
  const bool is_high = (status.alarm_bits & get_alarm_bit(AlarmCode::kHighLevel)) != 0;
  if (logged == OrderObstacle::kNone && !is_at_setting &&
      status.positions[order.actuator_index] >= 1 - kPositionTolerance) {
    return is_high ? OrderObstacle::kFloodLevel : OrderObstacle::kUnreachable;
  }
  return logged == OrderObstacle::kFloodLevel && is_at_setting && !is_high ? OrderObstacle::kNone : logged;
}

}  // namespace stormmesh
