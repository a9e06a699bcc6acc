#include "controller/orders/order_book.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

namespace stormmesh {
namespace {

using AuthorWords = std::array<int64_t, kMaxAuthorSize / sizeof(int64_t)>;

}  // namespace

void OrderBook::restore(const EventLog& log) {
  LogCursor cursor = log.find_cursor_after({});
  while (const std::optional<Record> record = log.read_next(cursor)) {
    if (record->kind == RecordKind::kOrder && record->asset < active_orders_.size()) {
      active_orders_[record->asset] = parse_order_record(*record);
    }
  }
}

bool OrderBook::has_orders() const {
  return std::ranges::any_of(active_orders_, [](const ActiveOrder& order) { return order.id != 0; });
}

void OrderBook::accept(const Order& order) {
  const uint8_t index = order.actuator_index;
  const unsigned bit = 1U << index;
  // A repeat of an earlier epoch's order is logged again: the historian is waiting to see it.
  const bool is_known = order.id < active_orders_[index].id ||
                        (order.id == active_orders_[index].id && (logged_bits_ & bit) != 0);
  if (!is_known && ((accepted_bits_ & bit) == 0 || order.id > accepted_[index].id)) {
    accepted_[index] = order;
    accepted_bits_ |= bit;
  }
}

void OrderBook::accept_copy(const Order& order) {
  if (copy_count_ < copies_.size()) {
    copies_[copy_count_++] = order;
  }
}

// The historian asks again for a copy that is missing or incomplete.
bool OrderBook::log_copies(int64_t time_ms, EventLog& log) {
  const std::span<const Order> orders = copies_.first(std::exchange(copy_count_, 0));
  for (const Order& order : orders) {
    const OrderCopy words = encode_order_copy(order);
    for (size_t index = 0; index < words.size(); ++index) {
      if (!log.append(
              {{}, time_ms, RecordKind::kOrderCopy, static_cast<uint8_t>(index), 0, 0, words[index]})) {
        return false;
      }
    }
  }
  return !orders.empty() && log.commit();
}

bool OrderBook::log_orders(const Sample& sample, EventLog& log) {
  bool has_logged = log_copies(sample.time_ms, log);
  for (size_t index = 0; index < sample.actuators.size(); ++index) {
    const unsigned bit = 1U << index;
    if ((accepted_bits_ & bit) != 0 && log_order(accepted_[index], sample, log)) {
      logged_bits_ |= bit;
      has_logged = true;
    }
  }
  // The historian sends again what could not be logged.
  accepted_bits_ = 0;
  return has_logged;
}

bool OrderBook::log_order(const Order& order, const Sample& sample, EventLog& log) {
  ActiveOrder& active_order = active_orders_[order.actuator_index];
  const auto words = std::bit_cast<AuthorWords>(order.author);
  // An override must replace neither a lockout nor a release that has yet to clear the latch.
  const bool is_refused =
      order.action == OrderAction::kOverride &&
      (active_order.action == OrderAction::kLockout || sample.actuators[order.actuator_index].is_locked_out);
  if (is_refused || !log.is_healthy() || log.get_free_count() <= words.size()) {
    return false;
  }
  // The author goes first, so that a torn write never leaves an order without one.
  for (size_t index = 0; index < words.size() && words[index] != 0; ++index) {
    if (!log.append({{},
                     sample.time_ms,
                     RecordKind::kAuthor,
                     static_cast<uint8_t>(index),
                     order.actuator_index,
                     0,
                     words[index]})) {
      return false;
    }
  }
  const Record record = make_order_record(sample.time_ms, order);
  if (!log.append(record)) {
    return false;
  }
  // If this commit fails, so does that of any command that follows the order, until both succeed.
  log.commit();
  active_order = parse_order_record(record);
  return true;
}

}  // namespace stormmesh
