// An operator's order as the historian takes, stores and reports it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/protocol/order.h"
#include "core/protocol/order_log.h"
#include "core/protocol/units.h"

namespace stormmesh {

// The owner that a release names to remove a lockout without an author.
inline constexpr const char* kUnknownOwner = "unknown";

// How long after an override's expiry its operator waits for its outcome, and the historian asks for it.
inline constexpr int64_t kMaxAcknowledgementDelayMs = 180'000;
inline constexpr int64_t kMaxOutcomeDelayMs = 86'400'000;

// The `base_version` of an override that a peer may be sending. No PLC reaches it.
inline constexpr uint32_t kPeerVersion = kUnsentVersion - 1;

struct OrderRequest {
  SiteIndex site = kNoSite;
  uint8_t actuator_index = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;  // Overrides only, as is `duration_ms`.
  int64_t duration_ms = 0;
  std::string author;
  std::optional<int64_t> request_id;  // Requests with the same one are repeats, and store one order.
  int64_t age_ms = 0;                 // An upper bound on the time since the operator gave it.
  // Releases only. It ends the order `target_id`, or if that is 0 what its owner holds on the actuator.
  uint32_t target_id = 0;
  std::string owner;         // The author of what it ends, if that is not `author`.
  int64_t age_error_ms = 0;  // By how much `age_ms` may exceed the true age.
  bool is_age_known = true;  // Otherwise `age_ms` is no bound.
  bool is_dry_run = false;   // It may be refused, but is never stored.
  int64_t transit_ms = 0;    // An upper bound on the time since the operator's program sent this repeat.
};

// Stored, so never renumbered. All but kPending and kUnknown are final.
enum class OrderState : uint8_t {
  kPending,       // Its site has logged no outcome.
  kAcknowledged,  // The PLC has executed it, or for a release another order that ended the same target.
  kSuperseded,    // It never acted, because of a later order or a local latch.
  kExpired,       // An override that never acted, because its time ran out.
  kRefused,       // Its site, or for a scheduled order the historian, did not take it.
  kUnknown,       // It is no longer to be brought into force, and may have acted.
};

constexpr const char* get_order_state_name(OrderState state) {
  switch (state) {
    case OrderState::kPending:
      return "pending";
    case OrderState::kAcknowledged:
      return "acknowledged";
    case OrderState::kSuperseded:
      return "superseded";
    case OrderState::kExpired:
      return "expired";
    case OrderState::kRefused:
      return "refused";
    case OrderState::kUnknown:
      break;
  }
  return "unknown";
}

// From a kOrderOutcome record.
struct OrderEnd {
  OrderOutcome outcome = OrderOutcome::kEndedUnknown;
  uint32_t cause_id = 0;  // The order that ended it, or 0.
  int64_t time_ms = 0;
};

struct StoredOrder {
  uint32_t id = 0;
  SiteIndex site = 0;
  uint8_t actuator_index = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;
  int64_t expires_at_ms = 0;  // Of an override.
  std::string author;         // Empty for a lockout that is known only from the I/O module.
  int64_t submitted_ms = 0;
  OrderState state = OrderState::kPending;
  std::optional<int64_t> acknowledged_ms;  // The date of the site's first record of its execution.
  bool has_copy = false;                   // Enough gateways have logged it; see count_required_copies.
  // What a release ends, or the earlier lockout of its author that a lockout replaces; or 0. It is decided
  // when the order is taken, and never changes.
  uint32_t target_id = 0;
  // Counts the actuator's orders. It sorts lists, and decides no state.
  uint32_t sequence = 0;
  // False if it is known only from its site's log, which a stolen controller can write. It is never signed.
  bool is_authentic = true;
  std::string refusal;        // The cause of kRefused.
  RecordKey start_key;        // Its site's log had reached this key when it was taken.
  uint32_t base_version = 0;  // Of an override: the version of the OrderSet to which alone it is sent.
  // The historian has peers and is cut off. Or, for a lockout, a gateway that may hold a copy of its release
  // is missing since the boot.
  bool may_lack_release = false;
  // The rest are not in its row; see OrderOutcomes.
  std::optional<OrderEnd> end;
  bool is_restored = false;         // Its PLC had lost the lockout, and its site latched it again.
  bool has_logged_release = false;  // Unlike `end`, which is the first, this may follow an eviction.
  bool is_withdrawn = false;        // Only in CurrentOrders; see may_withdrawn_override_start.
  uint32_t successor_id = 0;        // See kSuccessorLink.

  bool is_final() const { return state != OrderState::kPending && state != OrderState::kUnknown; }
  bool is_sent_by_peer() const { return state == OrderState::kPending && base_version == kPeerVersion; }
  // Whether the loss of the historian's disk would not lose it.
  bool is_replicated() const { return has_copy || acknowledged_ms; }
  std::string get_owner() const { return author.empty() ? kUnknownOwner : author; }
};

}  // namespace stormmesh
