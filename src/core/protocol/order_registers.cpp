#include "core/protocol/order_registers.h"

#include <bit>

namespace stormmesh {
namespace {

// Unlike a CRC, this is not linear, so two changes do not cancel.
constexpr uint64_t kHashMultiplier = 0x9E3779B97F4A7C15;
uint64_t extend_hash(uint64_t hash, uint32_t value) {
  return (std::rotl(hash * kHashMultiplier, 32) ^ value) * kHashMultiplier;
}

// A new PLC must not repeat the versions of the old one, for which signed orders may still be in transit. The
// range leaves space for the PLC's own increments, below it from 0 and above it.
uint32_t derive_version(const Order& order, int64_t time_ms) {
  constexpr uint32_t kMinVersion = 1U << 20;
  const uint64_t hash = extend_hash(extend_hash(time_ms, order.base_version), order.id);
  return kMinVersion + static_cast<uint32_t>(hash >> 33);
}

bool has_slot_for(const OrderRegisters& registers, const Order& lockout) {
  const bool has_target = lockout.target_id != lockout.id && registers.holds_lockout(lockout.target_id);
  return has_target ||
         (!registers.holds_lockout(lockout.id) && std::ranges::count(registers.lockout_ids, 0U) > 0);
}

}  // namespace

uint32_t compute_order_digest(size_t actuator_index, const OrderSet& held) {
  if (held == OrderSet{}) {
    return 0;
  }
  uint64_t digest = (2 * actuator_index + (held.is_locked_out ? 2 : 1)) * kHashMultiplier + held.version;
  for (const uint32_t id : held.ids) {
    // The historian may keep a local latch under another id. Each change of one changes the version.
    digest = extend_hash(digest, is_local_latch_id(id) ? kSiteLatchFlag : id);
  }
  return digest >> 32;
}

OrderSet read_order_set(const ActuatorReading& reading) {
  const OrderRegisters& registers = reading.orders;
  OrderSet held{.version = registers.version, .is_locked_out = reading.is_locked_out};
  if (!reading.is_locked_out) {
    held.ids[0] = registers.get_running_override_id();
    return held;
  }
  std::ranges::remove_copy(registers.lockout_ids, held.ids.begin(), 0U);
  if (registers.is_latched_locally && held.ids.back() == 0) {
    std::shift_right(held.ids.begin(), held.ids.end(), 1);
    held.ids[0] = get_local_latch_id(registers);
  }
  return held;
}

std::optional<OrderUpdate> plan_order(const Sample& sample, const ReceivedOrder& received) {
  const Order& order = received.order;
  const ActuatorReading& reading = sample.actuators[order.actuator_index];
  const OrderRegisters& registers = reading.orders;
  if (order.base_version != registers.version ||
      (order.action == OrderAction::kOverride && reading.is_locked_out) ||
      (order.action == OrderAction::kLockout && !has_slot_for(registers, order))) {
    return std::nullopt;
  }
  OrderUpdate update{
      .arguments = {order.base_version, derive_version(order, sample.time_ms), order.id, order.target_id}};
  if (order.action == OrderAction::kOverride) {
    update.setting = order.setting;
    update.arguments.operand =
        std::clamp<int64_t>(received.expires_at_ms - sample.time_ms, 0, kMaxOverrideMs);
  } else if (order.action == OrderAction::kLockout) {
    update.kind = update.effect = CommandKind::kLockout;
  } else {
    // A release whose target is absent still changes the version, so that the target cannot arrive after it.
    update.kind = CommandKind::kRelease;
    const uint32_t override_id = registers.get_running_override_id();
    update.keeps_override = override_id != 0 && override_id != order.target_id;
    if (reading.is_locked_out) {
      OrderRegisters released = registers;
      std::ranges::replace(released.lockout_ids, order.target_id, 0U);
      update.effect = released.is_locked_out() ? CommandKind::kLockout : CommandKind::kRelease;
    }
  }
  return update;
}

}  // namespace stormmesh
