#include "historian/order_queue.h"

#include <algorithm>
#include <bit>

#include "protocol/downlink_frame.h"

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

std::string trim_author(const Author& author) { return {author.begin(), std::ranges::find(author, '\0')}; }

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
  return trim_author(std::bit_cast<Author>(words));
}

// nullopt unless `record` is the last of a complete copy.
std::optional<Order> read_order_copy(SiteIndex gateway, const Record& record, RecordStore& store) {
  OrderCopy words{};
  if (record.detail != words.size() - 1) {
    return std::nullopt;
  }
  for (uint32_t index = 0; index < words.size(); ++index) {
    const std::optional<Record> part =
        store.find_record(gateway, {record.key.epoch, record.key.sequence - record.detail + index});
    if (!part || part->kind != RecordKind::kOrderCopy || part->detail != index) {
      return std::nullopt;
    }
    words[index] = part->amount;
  }
  return decode_order_copy(words);
}

}  // namespace

OrderQueue::OrderQueue(Database& database) : database_(database) { load_orders(); }

void OrderQueue::load_orders() {
  pending_.clear();
  uncopied_.clear();
  for (const StoredOrder& stored : read_stored_orders(database_)) {
    const Order order{stored.id,      stored.site,          stored.actuator_index,    stored.action,
                      stored.setting, stored.expires_at_ms, pad_author(stored.author)};
    if (stored.state == OrderState::kPending) {
      pending_.push_back({order});
    }
    if (!stored.has_copy) {
      uncopied_.push_back({order});
    }
  }
}

// A pending override does not replace a pending release, since that would leave the lockout latched.
void OrderQueue::supersede_orders() {
  Statement update(database_,
                   "UPDATE orders SET state = ?1 WHERE state = ?2 AND EXISTS (SELECT * FROM orders AS later "
                   "WHERE later.order_id > orders.order_id AND later.site_id = orders.site_id AND "
                   "later.asset_id = orders.asset_id AND (later.action != ?3 OR orders.action = ?3 OR "
                   "later.state = ?4)) RETURNING order_id");
  for (update.bind(OrderState::kSuperseded, OrderState::kPending, OrderAction::kOverride,
                   OrderState::kAcknowledged);
       update.step();) {
    stop_sending(update.get<uint32_t>(0));
  }
}

void OrderQueue::expire_orders(int64_t now_ms) {
  std::erase_if(pending_, [&](const PendingOrder& pending) {
    if (pending.order.action != OrderAction::kOverride || now_ms < pending.order.expires_at_ms) {
      return false;
    }
    Statement(database_, "UPDATE orders SET state = ? WHERE order_id = ?")
        .run(OrderState::kExpired, pending.order.id);
    return true;
  });
}

std::optional<uint32_t> OrderQueue::find_order_id(const OrderRequest& request) const {
  Statement query(database_, "SELECT order_id FROM orders WHERE request_id = ?");
  return query.bind(request.request_id).step() ? std::optional(query.get<uint32_t>(0)) : std::nullopt;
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
  Statement(database_, "INSERT INTO orders VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, NULL, 0, ?)")
      .run(order.id, order.site, order.actuator_index, order.action, order.setting, order.expires_at_ms,
           request.author, now_ms, OrderState::kPending, request.request_id);
  supersede_orders();
  transaction.commit();
  pending_.push_back({order});
  uncopied_.push_back({order});
  return order.id;
}

std::optional<OrderAttempt> OrderQueue::take_due_order(int64_t now_ms) {
  expire_orders(now_ms);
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

std::vector<Order> OrderQueue::take_due_copies(int64_t now_ms) {
  std::vector<Order> orders;
  for (PendingOrder& pending : uncopied_) {
    if (pending.due_ms <= now_ms && orders.size() < kMaxOrderCopyCount) {
      pending.due_ms = now_ms + kRetryPeriodMs;
      orders.push_back(pending.order);
    }
  }
  return orders;
}

void OrderQueue::stop_sending(uint32_t id) {
  std::erase_if(pending_, [&](const PendingOrder& pending) { return pending.order.id == id; });
}

void OrderQueue::acknowledge(SiteIndex site, const Record& order_record, RecordStore& store) {
  const ActiveOrder order = parse_order_record(order_record);
  stop_sending(order.id);
  // The insert restores an order that was lost with the historian's disk.
  Statement(database_,
            "INSERT INTO orders VALUES(?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?8, 0, NULL) "
            "ON CONFLICT DO UPDATE SET state = ?9, acknowledged_ms = coalesce(acknowledged_ms, ?8)")
      .run(order.id, site, order_record.asset, order.action, order.setting, order.expires_at_ms,
           read_author(site, order_record.key, store), order_record.time_ms, OrderState::kAcknowledged);
  supersede_orders();
}

void OrderQueue::handle_copy_record(SiteIndex gateway, const Record& record, RecordStore& store) {
  const std::optional<Order> order = read_order_copy(gateway, record, store);
  if (!order) {
    return;
  }
  Statement(database_, "UPDATE orders SET has_copy = 1 WHERE order_id = ?").run(order->id);
  if (sqlite3_changes(database_.get_handle()) > 0) {
    std::erase_if(uncopied_, [&](const PendingOrder& uncopied) { return uncopied.order.id == order->id; });
    return;
  }
  Statement(database_,
            "INSERT INTO orders SELECT ?1, site_id, asset_id, ?4, ?5, ?6, ?7, ?8, ?9, NULL, 1, NULL "
            "FROM actuators WHERE site_id = ?2 AND asset_id = ?3")
      .run(order->id, order->site, order->actuator_index, order->action, order->setting, order->expires_at_ms,
           trim_author(order->author), record.time_ms, OrderState::kPending);
  supersede_orders();
  load_orders();
}

// A lockout latches in the site's hardware, but the disk may have been lost just before it did.
void OrderQueue::reissue_orders(int64_t now_ms, SiteIndex site) {
  Statement(database_,
            "UPDATE orders SET state = ?1 WHERE state = ?2 AND (action != ?3 OR expires_at_ms > ?4) "
            "AND order_id IN (SELECT max(order_id) FROM orders WHERE site_id = ?5 GROUP BY asset_id)")
      .run(OrderState::kPending, OrderState::kAcknowledged, OrderAction::kOverride, now_ms, site);
  if (sqlite3_changes(database_.get_handle()) > 0) {
    load_orders();
  }
}

std::vector<StoredOrder> read_stored_orders(Database& database) {
  std::vector<StoredOrder> orders;
  for (Statement query(database, "SELECT * FROM orders ORDER BY order_id"); query.step();) {
    orders.push_back({query.get<uint32_t>(0), query.get<SiteIndex>(1), query.get<uint8_t>(2),
                      query.get<OrderAction>(3), query.get_float(4), query.get(5), query.get_text(6),
                      query.get(7), query.get<OrderState>(8), query.get_optional(9), query.get<bool>(10)});
  }
  return orders;
}

}  // namespace stormmesh
