// What passes between an operator's program and the historian.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "platform/support/serialiser.h"
#include "services/historian/orders/stored_order.h"

namespace stormmesh {

// For the last fields of a message, which programs of earlier releases do not send.
template <typename Value>
void transfer_extension(BinaryReader& reader, std::optional<Value>& value) {
  if (!reader.is_at_end()) {
    reader.transfer(value.emplace());
  }
}
template <typename Value>
void transfer_extension(BinaryWriter& writer, const std::optional<Value>& value) {
  if (value) {
    writer.transfer(*value);
  }
}

// A position in the history of one session of the historian, whose clock is monotonic; see OperatorSession.
struct SessionTime {
  uint64_t session_id = 0;  // 0 means none.
  int64_t time_ms = 0;
};

// Binds a submission to the one session that may take it, and to the orders that preceded it there. No delay
// of a message can extend that set; see OrderExchange.
struct OrderTicket {
  SessionTime given;           // The operator gave the order at this time or later.
  bool may_be_stored = false;  // It has been sent with the ticket of another session.
  bool is_age_known = true;    // Otherwise the order waited for an unknown time before its program had it.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.given, self.may_be_stored, self.is_age_known);
  }
};

// An operator repeats it until the answer is final. The historian stores one order for each nonce.
struct OrderSubmission {
  uint64_t nonce = 0;
  OrderAction action = OrderAction::kRelease;
  float setting = 0;
  int64_t duration_ms = 0;
  std::string asset;  // In any letter case.
  std::string author;
  int64_t age_ms = 0;          // When this repeat was sent, so a lower bound at its arrival.
  uint32_t target_id = 0;      // See OrderRequest, as for `owner`. The first answer with an order sets it.
  bool is_replicated = false;  // Once an answer has said so, the submission only asks for the state.
  std::string owner;
  std::optional<OrderTicket> ticket;
  std::optional<bool> has_login;  // Its program has checked the author's login and role; see AccountReplica.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nonce, self.age_ms, self.target_id, self.is_replicated, self.action,
                    self.setting, self.duration_ms, self.asset, self.author, self.owner);
    transfer_extension(archive, self.ticket);
    transfer_extension(archive, self.has_login);
  }
};

struct OrderAnswer {
  uint64_t nonce = 0;
  uint32_t order_id = 0;  // 0 after a refusal, and while the historian cannot judge the order.
  OrderState state = OrderState::kPending;
  bool is_replicated = false;       // See StoredOrder.
  std::string refusal;              // Empty unless the order was refused.
  uint32_t target_id = 0;           // Of a release.
  std::string warning;              // What else its operator must know of the actuator, or empty.
  std::optional<SessionTime> sent;  // Empty while the historian withholds a ticket, since it cannot judge.
  // It waits behind other orders for its turn to be copied, so its operator's timeout should not run yet.
  std::optional<bool> is_copy_queued;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nonce, self.order_id, self.state, self.is_replicated, self.refusal,
                    self.target_id, self.warning);
    transfer_extension(archive, self.sent);
    transfer_extension(archive, self.is_copy_queued);
  }
};

}  // namespace stormmesh
