#include "services/historian/orders/order_records.h"

#include <algorithm>
#include <bit>

#include "core/protocol/downlink_frame.h"
#include "core/protocol/order_log.h"
#include "platform/crypto/order_signature.h"

namespace stormmesh {
namespace {

// The kAuthor records directly precede the order's, and the first of them has its sequence and target.
void read_author(RecordKey order_key, RecordStore& store, Order& order) {
  std::array<int64_t, kMaxAuthorSize / sizeof(int64_t)> words{};
  for (uint32_t distance = 1; distance <= words.size() + 1 && distance < order_key.sequence; ++distance) {
    const std::optional<Record> record =
        store.find_record(order.site, {order_key.epoch, order_key.sequence - distance});
    if (!record || record->kind != RecordKind::kAuthor) {
      break;
    }
    if (record->detail == kOrderLinksDetail) {
      order.sequence = get_high_half(record->amount);
      order.target_id = get_low_half(record->amount);
    }
    if (record->detail >= words.size()) {
      break;
    }
    words[record->detail] = record->amount;
  }
  order.author = std::bit_cast<decltype(Order::author)>(words);
}

StoredOrder make_stored_order(const Order& order, int64_t submitted_ms, int64_t expires_at_ms) {
  return {.id = order.id,
          .site = order.site,
          .actuator_index = order.actuator_index,
          .action = order.action,
          .setting = order.setting,
          .expires_at_ms = order.action == OrderAction::kOverride ? expires_at_ms : 0,
          .author = {order.author.begin(), std::ranges::find(order.author, '\0')},
          .submitted_ms = submitted_ms,
          // Up to 839d36b an override that its site had refused named itself.
          .target_id = order.target_id != order.id ? order.target_id : 0,
          .sequence = order.sequence,
          .base_version = order.action == OrderAction::kOverride ? order.base_version : 0,
          .successor_id = order.action == OrderAction::kLockout ? order.base_version : 0};
}

}  // namespace

Order make_wire_order(const StoredOrder& order, int64_t start_ms) {
  const int64_t duration_ms = order.action == OrderAction::kOverride ? order.expires_at_ms - start_ms : 0;
  Order wire_order{.id = order.id,
                   .site = order.site,
                   .actuator_index = order.actuator_index,
                   .action = order.action,
                   .setting = order.setting,
                   .duration_ms = static_cast<uint32_t>(std::clamp<int64_t>(duration_ms, 0, kMaxOverrideMs)),
                   .target_id = order.target_id,
                   .base_version = order.action == OrderAction::kOverride ? order.base_version : 0,
                   .sequence = order.sequence,
                   .submitted_s = static_cast<int32_t>(order.submitted_ms / 1000)};
  order.author.copy(wire_order.author.data(), wire_order.author.size());
  return wire_order;
}

Order make_order_copy(const StoredOrder& order) {
  Order copy = make_wire_order(order, order.submitted_ms / 1000 * 1000);
  copy.base_version = order.action == OrderAction::kLockout ? order.successor_id : copy.base_version;
  return copy;
}

std::optional<StoredOrder> read_logged_order(SiteIndex site, const Record& record, RecordStore& store) {
  Order order{get_low_half(record.amount), site, static_cast<uint8_t>(record.asset),
              OrderAction{record.detail}, record.value};
  if (order.id == 0 || order.action > OrderAction::kRemove || !(order.setting >= 0 && order.setting <= 1)) {
    return std::nullopt;
  }
  read_author(record.key, store, order);
  StoredOrder stored = make_stored_order(order, record.time_ms, get_high_half(record.amount) * int64_t{1000});
  stored.is_authentic = false;
  return stored;
}

RecordKey compute_copy_end_key(const Record& record) {
  constexpr uint32_t kLastDetail = kFirstOrderCopyDetail + std::tuple_size_v<OrderCopy> - 1;
  return {record.key.epoch, record.key.sequence + (kLastDetail - record.detail)};
}

std::optional<StoredOrder> read_order_copy(const Record& record, const RecordFinder& find_record,
                                           const SecretKey& copy_key) {
  OrderCopy words{};
  if (record.key != compute_copy_end_key(record)) {
    return std::nullopt;
  }
  for (uint32_t index = 0; index < words.size(); ++index) {
    const std::optional<Record> part = find_record(
        {record.key.epoch, record.key.sequence - static_cast<uint32_t>(words.size() - 1) + index});
    words[index] = part ? part->amount : 0;
  }
  const std::optional<SignedOrder> copy = decode_order_copy(words);
  if (!copy || !is_order_authentic(copy_key, copy->order, copy->tag)) {
    return std::nullopt;
  }
  const int64_t submitted_ms = copy->order.submitted_s * int64_t{1000};
  StoredOrder stored = make_stored_order(copy->order, submitted_ms, submitted_ms + copy->order.duration_ms);
  stored.has_copy = true;
  return stored;
}

}  // namespace stormmesh
