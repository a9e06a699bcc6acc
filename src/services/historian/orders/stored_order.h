// An operator's order as the historian takes, stores and reports it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/protocol/order.h"
#include "core/protocol/units.h"

namespace stormmesh {

// The owner that a release names to remove a lockout without an author.
inline constexpr const char* kUnknownOwner = "unknown";

// How long an override's acknowledgement is awaited after its expiry.
inline constexpr int64_t kMaxAcknowledgementDelayMs = 180'000;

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

// Stored, so never renumbered.
enum class OrderState : uint8_t {
  kPending,       // It is not known to be in force.
  kAcknowledged,  // The actuator's I/O module has shown it in force. For a lockout, that is the latch.
  kSuperseded,    // A later order, or a latch at the site, ended it before it was in force.
  kExpired,       // An override that never reached its site, as that site's complete log shows.
  kRefused,       // Its site, or for a scheduled order the historian, did not take it.
  kUnknown,       // An override that is no longer sent, and that may have acted.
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

struct StoredOrder {
  uint32_t id = 0;
  SiteIndex site = 0;
  uint8_t actuator_index = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;
  int64_t expires_at_ms = 0;  // Of an override. For a site's latch, when a report showed it cleared, or 0.
  std::string author;         // Empty for a lockout that is known only from the I/O module.
  int64_t submitted_ms = 0;
  OrderState state = OrderState::kPending;
  std::optional<int64_t> acknowledged_ms;  // When the I/O module first showed it.
  bool has_copy = false;                   // A gateway has logged it.
  // What a release ends, or the earlier lockout of its author that a lockout replaces; or 0. Up to
  // 839d36b an override that its site had refused named itself.
  uint32_t target_id = 0;
  // Counts the actuator's orders. It decides between overrides, and never whether a lockout has ended.
  uint32_t sequence = 0;
  // False if it is known only from its site's log, which a stolen controller can write. It is never signed.
  bool is_authentic = true;
  std::string refusal;  // The cause of kRefused.
  // For a release: where its site first logged it. It has taken effect once the version differs from that
  // base. For a site's latch: the last report that held it.
  RecordKey logged_key;
  // Also of an override: the version of the OrderSet to which alone it is sent.
  uint32_t base_version = 0;
  // Lockouts only: it is from an earlier boot, and a gateway that may hold a copy of its release is missing.
  bool may_lack_release = false;

  bool is_cancelled() const { return action == OrderAction::kOverride && target_id == id; }
  // Reports arrive in any order, so the earliest date counts. One before the submission is from a wrong
  // clock, and replaces no other. Returns whether `acknowledged_ms` has changed.
  bool record_acknowledgement(int64_t time_ms) {
    if (acknowledged_ms && (time_ms >= *acknowledged_ms || (is_authentic && time_ms < submitted_ms))) {
      return false;
    }
    acknowledged_ms = time_ms;
    return true;
  }
  // Whether its site's log has shown that it never acted.
  bool is_final() const {
    return state == OrderState::kRefused ||
           (action == OrderAction::kOverride &&
            (state == OrderState::kSuperseded || state == OrderState::kExpired));
  }
  // Whether the loss of the historian's disk would not lose it.
  bool is_replicated() const {
    return has_copy ||
           (state == OrderState::kAcknowledged && (!is_release(action) || logged_key != RecordKey{}));
  }
  std::string get_owner() const { return author.empty() ? kUnknownOwner : author; }
};

}  // namespace stormmesh
