// The cause and the inputs of the decision behind a command, as a kCommand or kShadow record holds them in
// Record::amount.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "core/protocol/fields.h"

namespace stormmesh {

// The rule that decided a command's setting. Stored in 6 bits, so never renumbered.
enum class MoveCause : uint8_t {
  kNotLogged,            // In the records of versions that logged no cause.
  kSettingKept,          // The setting stays, and only the authority behind it changes.
  kFloodLevel,           // The guard: the level is above the safety limit.
  kEquipmentProtection,  // Dry running, minimum run or rest, starts an hour, or a drive's wear.
  kOperator,
  kPassInflow,         // The level is at the safety limit, or is forecast to reach it.
  kAllocation,         // The release would exceed the allocation.
  kLowerGoal,          // The release exceeds ReleasePlan::goal_m3s.
  kHigherGoal,         // It is below that.
  kLocalFlow,          // The local rule's flow.
  kCloudburstReserve,  // Keeps free volume for a peak of runoff.
  kReturnToRest,       // Nothing is held back any longer.
  kPumpCycle,          // The model's own start and stop depths.
  kOverrideSuspended,  // The guard, after kFloodLevel: the level has yet to fall further, or the drive to
                       // rest.
  kHoldLevel,          // As kPassInflow, for a crest or a backwater limit below the safety limit.
  kPumpReserve,        // Keeps free volume for the start of a pump upstream.
  kStore,              // As kLowerGoal, and the pressure downstream puts the goal below the inflow.
  kDrain,              // As kHigherGoal, and the goal is above the inflow.
  kNoPermit,           // A return to the PLC, while the site's PermitState allows no storage.
};

struct CommandBasis {
  float depth_m = 0;  // Stored to the centimetre.
  Pressure own_pressure = 0;
  Pressure downstream_pressure = 0;  // 0 without downstream state.
  uint32_t allocation_mlps = 0;      // Stored to three digits, from 0.1 L/s to 102 m3/s.
  MoveCause cause = MoveCause::kNotLogged;
};

// From the lowest bit: the two pressures in 8 bits each, the allocation's mantissa in 10 and its decimal
// exponent in 2, the depth in cm plus 1 in 14, and the cause in 6. The result is never 0, and takes at most 7
// bytes as a varint.
constexpr int64_t pack_command_basis(const CommandBasis& basis) {
  int64_t mantissa = (int64_t{basis.allocation_mlps} + 50) / 100;
  int64_t exponent = 0;
  for (; mantissa > 1023 && exponent < 3; ++exponent) {
    mantissa = (mantissa + 5) / 10;
  }
  // The comparison is false for NaN.
  const auto depth_mm = static_cast<int64_t>(basis.depth_m > 0 ? 1000 * std::min(basis.depth_m, 160.0F) : 0);
  return basis.own_pressure | basis.downstream_pressure << 8 | std::min<int64_t>(mantissa, 1023) << 16 |
         exponent << 26 | ((depth_mm + 5) / 10 + 1) << 28 | static_cast<int64_t>(basis.cause) << 42;
}

// nullopt for a record without a basis, whose `amount` is 0.
constexpr std::optional<CommandBasis> unpack_command_basis(int64_t amount) {
  if (amount == 0) {
    return std::nullopt;
  }
  auto allocation_mlps = static_cast<uint32_t>(100 * (amount >> 16 & 1023));
  for (int64_t exponent = amount >> 26 & 3; exponent > 0; --exponent) {
    allocation_mlps *= 10;
  }
  return CommandBasis{static_cast<float>((amount >> 28 & 0x3FFF) - 1) / 100, static_cast<Pressure>(amount),
                      static_cast<Pressure>(amount >> 8), allocation_mlps,
                      static_cast<MoveCause>(amount >> 42 & 63)};
}

}  // namespace stormmesh
