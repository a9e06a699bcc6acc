#include "historian/order_queue.h"

#include <algorithm>
#include <bit>

namespace stormmesh {
namespace {

// Ids follow the I/O clock, so they still rise after the historian loses its disk. They last 13 years.
constexpr int64_t kIdPeriodMs = 100;
// An order and its record take about 15 s for each hop there and back.
constexpr int64_t kRetryPeriodMs = 90'000;

using Author = decltype(Order::author);

bool is_same_actuator(const Order& left, const Order& right) {
  return left.site == right.site && left.actuator_index == right.actuator_index;
}

Author pad_author(std::string_view name) {
  Author author{};
  name.copy(author.data(), author.size());
  return author;
}

// The author records directly precede the order's, and the last one has the highest index.
std::string read_author(SiteIndex site, RecordKey order_key, RecordStore& store) {
  std::array<int64_t, kMaxAuthorSize / sizeof(int64_t)> words{};
  for (uint32_t distance = 1; distance <= words.size() && distance < order_key.sequence; ++distance) {
    const std::optional<Record> record =
        store.find_record(site, {order_key.epoch, order_key.sequence - distance});
    if (!record || record->kind != RecordKind::kAuthor || record->detail >= words.size()) {
      break;
    }
    words[record->detail] = record->amount;
    if (record->detail == 0) {
      break;
    }
  }
  const auto author = std::bit_cast<Author>(words);
  return {author.begin(), std::ranges::find(author, '\0')};
}

}  // namespace

OrderQueue::OrderQueue(Database& database) : database_(database) { load_pending_orders(); }

void OrderQueue::load_pending_orders() {
  pending_.clear();
  for (const StoredOrder& order : read_stored_orders(database_)) {
    if (order.state == OrderState::kPending) {
      pending_.push_back({{order.id, order.site, order.actuator_index, order.action, order.setting,
                           order.expires_at_ms, pad_author(order.author)}});
    }
  }
}

template <typename Predicate>
void OrderQueue::end_pending_orders(OrderState state, const Predicate& predicate) {
  std::erase_if(pending_, [&](const PendingOrder& pending) {
    if (!predicate(pending.order)) {
      return false;
    }
    Statement(database_, "UPDATE orders SET state = ? WHERE order_id = ?").run(state, pending.order.id);
    return true;
  });
}

bool OrderQueue::is_locked_out(SiteIndex site, uint8_t actuator_index) const {
  Statement query(database_,
                  "SELECT action FROM orders WHERE site_id = ? AND asset_id = ? ORDER BY order_id DESC");
  return query.bind(site, actuator_index).step() && query.get<OrderAction>(0) == OrderAction::kLockout;
}

uint32_t OrderQueue::submit(int64_t now_ms, const OrderRequest& request) {
  Transaction transaction(database_);
  const int64_t last_id = query_integer(database_, "SELECT max(order_id) FROM orders");
  Order order{static_cast<uint32_t>(std::max(last_id, now_ms / kIdPeriodMs) + 1), request.site,
              request.actuator_index, request.action};
  order.author = pad_author(request.author);
  if (request.action == OrderAction::kOverride) {
    order.setting = request.setting;
    order.expires_at_ms = (now_ms + request.duration_ms + 999) / 1000 * 1000;
  }
  // An override waits for a pending release, since replacing it would leave the lockout latched.
  end_pending_orders(OrderState::kSuperseded, [&](const Order& earlier) {
    return is_same_actuator(earlier, order) &&
           (order.action != OrderAction::kOverride || earlier.action == OrderAction::kOverride);
  });
  Statement(database_, "INSERT INTO orders VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, NULL)")
      .run(order.id, order.site, order.actuator_index, order.action, order.setting, order.expires_at_ms,
           request.author, now_ms, OrderState::kPending);
  transaction.commit();
  pending_.push_back({order});
  return order.id;
}

std::optional<OrderAttempt> OrderQueue::take_due_order(int64_t now_ms) {
  end_pending_orders(OrderState::kExpired, [&](const Order& order) {
    return order.action == OrderAction::kOverride && order.expires_at_ms <= now_ms;
  });
  PendingOrder* next = nullptr;
  for (auto pending = pending_.begin(); pending != pending_.end(); ++pending) {
    const bool is_waiting = std::any_of(pending_.begin(), pending, [&](const PendingOrder& earlier) {
      return is_same_actuator(earlier.order, pending->order);
    });
    if (!is_waiting && pending->due_ms <= now_ms && (next == nullptr || pending->due_ms < next->due_ms)) {
      next = &*pending;
    }
  }
  if (next == nullptr) {
    return std::nullopt;
  }
  next->due_ms = now_ms + kRetryPeriodMs;
  return OrderAttempt{next->order, next->attempt_count++ == 0};
}

void OrderQueue::stop_sending(uint32_t id) {
  std::erase_if(pending_, [&](const PendingOrder& pending) { return pending.order.id == id; });
}

void OrderQueue::acknowledge(SiteIndex site, const Record& order_record, RecordStore& store) {
  const StandingOrder order = parse_order_record(order_record);
  stop_sending(order.id);
  // The insert restores an order that was lost with the historian's disk.
  Statement(database_,
            "INSERT INTO orders VALUES(?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?8) "
            "ON CONFLICT DO UPDATE SET state = ?9, acknowledged_ms = coalesce(acknowledged_ms, ?8)")
      .run(order.id, site, order_record.asset, order.action, order.setting, order.expires_at_ms,
           read_author(site, order_record.key, store), order_record.time_ms, OrderState::kAcknowledged);
}

// A lockout latches in the site's hardware, but the disk may have been lost just before it did.
void OrderQueue::reissue_orders(int64_t now_ms, SiteIndex site) {
  Statement(database_,
            "UPDATE orders SET state = ?1 WHERE state = ?2 AND (action != ?3 OR expires_at_ms > ?4) "
            "AND order_id IN (SELECT max(order_id) FROM orders WHERE site_id = ?5 GROUP BY asset_id)")
      .run(OrderState::kPending, OrderState::kAcknowledged, OrderAction::kOverride, now_ms, site);
  if (sqlite3_changes(database_.get_handle()) > 0) {
    load_pending_orders();
  }
}

std::vector<StoredOrder> read_stored_orders(Database& database) {
  std::vector<StoredOrder> orders;
  for (Statement query(database, "SELECT * FROM orders ORDER BY order_id"); query.step();) {
    orders.push_back({query.get<uint32_t>(0), query.get<SiteIndex>(1), query.get<uint8_t>(2),
                      query.get<OrderAction>(3), query.get_float(4), query.get(5), query.get_text(6),
                      query.get(7), query.get<OrderState>(8), query.get_optional(9)});
  }
  return orders;
}

}  // namespace stormmesh
