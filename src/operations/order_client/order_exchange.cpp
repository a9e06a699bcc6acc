#include "operations/order_client/order_exchange.h"

#include <algorithm>
#include <utility>

namespace stormmesh {
namespace {

// Two clocks within 1,000 ppm each diverge by one part in this many.
constexpr int64_t kDriftDivisor = 500;

}  // namespace

OrderSubmission OrderExchange::make_submission(int64_t age_ms) const {
  OrderSubmission submission = submission_;
  submission.age_ms = age_ms;
  submission.ticket = ticket_;
  return submission;
}

bool OrderExchange::is_finished() const {
  return answer_ &&
         (!answer_->refusal.empty() || (answer_->is_replicated && answer_->state != OrderState::kPending));
}

bool OrderExchange::handle_answer(int64_t age_ms, OrderAnswer answer) {
  if (answer.nonce != submission_.nonce || is_finished()) {
    return false;
  }
  const bool is_new_session = answer.sent && answer.sent->session_id != ticket_.given.session_id;
  if (answer.sent) {
    const int64_t given_ms = answer.sent->time_ms - age_ms - age_ms / kDriftDivisor;
    if (is_new_session) {
      ticket_ = {{answer.sent->session_id, given_ms}, ticket_.given.session_id != 0, ticket_.is_age_known};
    }
    ticket_.given.time_ms = std::max(ticket_.given.time_ms, given_ms);
  }
  if (answer.order_id != 0 && !submission_.is_replicated) {
    submission_.target_id = answer.target_id;
    submission_.is_replicated = answer.is_replicated;
  }
  if (answer.is_replicated || !submission_.is_replicated) {
    answer_ = std::move(answer);
  }
  return is_new_session;
}

}  // namespace stormmesh
