#include "historian/orders/order_records.h"

#include <algorithm>
#include <bit>

#include "keys/order_signature.h"
#include "protocol/downlink_frame.h"

namespace stormmesh {
namespace {

using Author = decltype(Order::author);

// The author records directly precede the order's, and the last one has the highest index.
Author read_author(SiteIndex site, RecordKey order_key, RecordStore& store) {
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
  return std::bit_cast<Author>(words);
}

StoredOrder make_stored_order(const Order& order, int64_t submitted_ms) {
  return {.id = order.id,
          .site = order.site,
          .actuator_index = order.actuator_index,
          .action = order.action,
          .setting = order.setting,
          .expires_at_ms = order.expires_at_ms,
          .author = {order.author.begin(), std::ranges::find(order.author, '\0')},
          .submitted_ms = submitted_ms,
          .replaced_id = order.replaced_id};
}

}  // namespace

Order make_wire_order(const StoredOrder& order) {
  Order wire_order{order.id,     order.site,    order.actuator_index,
                   order.action, order.setting, order.expires_at_ms};
  order.author.copy(wire_order.author.data(), wire_order.author.size());
  wire_order.replaced_id = order.replaced_id;
  return wire_order;
}

std::optional<StoredOrder> read_logged_order(SiteIndex site, const Record& record, RecordStore& store) {
  Order order = parse_order_record(site, record);
  if (order.id == 0 || order.action > OrderAction::kRelease || !(order.setting >= 0 && order.setting <= 1)) {
    return std::nullopt;
  }
  order.author = read_author(site, record.key, store);
  StoredOrder stored = make_stored_order(order, record.time_ms);
  stored.is_authentic = false;
  return stored;
}

std::optional<StoredOrder> read_order_copy(SiteIndex gateway, const Record& record, RecordStore& store,
                                           const SecretKey& copy_key) {
  OrderCopy words{};
  if (record.detail != words.size() - 1) {
    return std::nullopt;
  }
  for (uint32_t index = 0; index < words.size(); ++index) {
    const std::optional<Record> part =
        store.find_record(gateway, {record.key.epoch, record.key.sequence - record.detail + index});
    words[index] = part ? part->amount : 0;
  }
  const std::optional<SignedOrder> copy = decode_order_copy(words);
  if (!copy || !is_order_authentic(copy_key, copy->order, copy->tag)) {
    return std::nullopt;
  }
  StoredOrder stored = make_stored_order(copy->order, record.time_ms);
  stored.has_copy = true;
  return stored;
}

}  // namespace stormmesh
