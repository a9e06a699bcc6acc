// The operator's side of one order: what each repeat contains, and which answers count. It does no I/O.
//
// A message may wait for any time in either direction. An answer with the historian's time T, which arrives
// when the order has age A, proves that the order was given at T - A or later. That bound is the ticket. A
// delay can only lower it, so a release by name never covers an order that was stored after it was given.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "services/historian/orders/order_submission.h"

namespace stormmesh {

// Every `age_ms` is the time since the operator gave the order, at the rate of the historian's clock.
class OrderExchange {
 public:
  explicit OrderExchange(OrderSubmission submission, bool is_age_known = true)
      : submission_(std::move(submission)), ticket_{.is_age_known = is_age_known} {}

  OrderSubmission make_submission(int64_t age_ms) const;
  // Returns whether `answer` has started a session, so that a submission is due at once.
  bool handle_answer(int64_t age_ms, OrderAnswer answer);

  const std::optional<OrderAnswer>& get_answer() const { return answer_; }
  // Whether the order is refused, or is replicated and no longer pending.
  bool is_finished() const;
  // Whether an earlier session may have taken the order, whatever the present one answers.
  bool may_be_stored() const { return ticket_.may_be_stored; }
  // No historian takes an order without its ticket.
  bool has_ticket() const { return ticket_.given.session_id != 0; }

 private:
  OrderSubmission submission_;
  OrderTicket ticket_;
  std::optional<OrderAnswer> answer_;
};

}  // namespace stormmesh
