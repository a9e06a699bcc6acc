#include "operations/order_client/order_client.h"

#include <cmath>
#include <optional>

#include "operations/order_client/order_exchange.h"
#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodUs = 100'000;
// For each historian. It covers a restart, and two cycles of a gateway in real time.
constexpr int64_t kAnswerTimeoutUs = 15'000'000;
constexpr size_t kMaxNameBytes = 500;
constexpr double kMaxOverrideS = kMaxOverrideMs / 1000.0;

OrderSubmission make_submission(const OperatorOrder& order) {
  if (order.asset.size() > kMaxNameBytes || order.author.size() + order.owner.size() > kMaxNameBytes) {
    throw InputError(fmt::format("order refused: the asset or the names have over {} bytes", kMaxNameBytes));
  }
  const bool is_override = order.action == OrderAction::kOverride;
  if (is_override && !(order.duration_s >= 1 && order.duration_s <= kMaxOverrideS)) {
    throw InputError(fmt::format("order refused: the duration is {} s; expected 1 to {}", order.duration_s,
                                 kMaxOverrideS));
  }
  return {.nonce = draw_nonce(),
          .action = order.action,
          .setting = is_override ? static_cast<float>(order.setting) : 0,
          .duration_ms = is_override ? std::llround(order.duration_s * 1000) : 0,
          .asset = order.asset,
          .author = order.author,
          .target_id = order.target_id,
          .owner = order.owner,
          .has_login = order.has_login};
}

}  // namespace

OrderReceipt send_order(OrderLink& link, const OperatorOrder& order,
                        std::chrono::milliseconds acknowledgement_timeout,
                        const std::function<bool()>& is_cancelled) {
  OrderExchange exchange(make_submission(order), order.is_age_known);
  const std::optional<OrderAnswer>& answer = exchange.get_answer();
  const int64_t start_us = read_monotonic_us();
  // Rounded up, and 1 ms more for the rounding of the historian's clock.
  auto read_age_ms = [&link, &order, timer = order.age_timer]() mutable {
    return static_cast<int64_t>(static_cast<double>(order.prior_age_us + timer.read_elapsed_us()) *
                                link.get_clock_speed() / 1000) +
           2;
  };
  const int64_t timeout_us = kAnswerTimeoutUs * static_cast<int64_t>(link.get_historian_count());
  int64_t queued_us = start_us;  // When the order last waited behind others for a gateway's copy.
  const auto has_timed_out = [&] {
    const int64_t now_us = read_monotonic_us();
    const bool has_waited = (now_us - start_us) / 1000 >= acknowledgement_timeout.count();
    const bool may_fail_over =
        order.has_fallback && (order.action != OrderAction::kOverride || !exchange.has_ticket());
    return answer && answer->is_replicated
               ? has_waited
               : (has_waited || may_fail_over) && now_us - queued_us >= timeout_us;
  };
  for (int64_t retry_us = 0; !exchange.is_finished() && !has_timed_out();) {
    if (!(answer && answer->is_replicated) && is_cancelled()) {
      if (answer && answer->order_id != 0) {
        break;
      }
      throw std::runtime_error("the client has closed its connection, so the order may not be stored");
    }
    if (read_monotonic_us() >= retry_us) {
      retry_us = read_monotonic_us() + kRetryPeriodUs;
      link.send_submission(exchange.make_submission(read_age_ms()));
    }
    link.receive_answers(retry_us - read_monotonic_us(), [&](OrderAnswer received) {
      queued_us = received.is_copy_queued.value_or(false) ? read_monotonic_us() : queued_us;
      retry_us = exchange.handle_answer(read_age_ms(), std::move(received)) ? 0 : retry_us;
    });
  }
  if (order.has_fallback && !exchange.has_ticket() &&
      (!answer || (answer->order_id == 0 && answer->refusal.empty()))) {
    throw OrderNotTakenError(
        !answer ? fmt::format("the historian did not answer within {} s", timeout_us / 1'000'000)
        : answer->warning.empty() ? "the historian has not taken the order, since it is catching up"
                                  : answer->warning);
  }
  if (!answer) {
    throw std::runtime_error(
        fmt::format("the historian did not answer within {} s, so the order may not be stored; send it again",
                    timeout_us / 1'000'000));
  }
  if (!answer->refusal.empty() && exchange.may_be_stored()) {
    throw std::runtime_error(std::string(link.get_historian_count() > 1
                                             ? "a historian that has failed may have taken the order"
                                             : "the historian may have taken the order before it restarted") +
                             ", so look for it in `stormmesh watch`. It is refused now: " + answer->refusal);
  }
  if (!answer->refusal.empty()) {
    throw InputError("order refused: " + answer->refusal);
  }
  if (answer->order_id == 0) {
    throw std::runtime_error(answer->warning.empty()
                                 ? "the historian has not confirmed the order: it is catching up after its "
                                   "start, or a message is delayed. The order may still arrive; send it again"
                                 : answer->warning);
  }
  if (!answer->is_replicated) {
    throw std::runtime_error(
        fmt::format("order {} is pending, but no gateway confirmed a copy within {} s, so it would be lost "
                    "with the historian's disk; send it again",
                    answer->order_id, timeout_us / 1'000'000));
  }
  return {answer->order_id, answer->state, answer->warning, answer->target_id};
}

}  // namespace stormmesh
