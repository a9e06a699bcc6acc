// Converts between stored orders and their forms on the wire and in the sites' logs.
#pragma once

#include <optional>

#include "platform/crypto/keys.h"
#include "services/historian/orders/stored_order.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

constexpr bool is_order_record(const Record& record) {
  return record.kind == RecordKind::kOrder || record.kind == RecordKind::kOrderCopy ||
         record.kind == RecordKind::kOrderState || record.kind == RecordKind::kOrderOutcome;
}

// An override's duration counts from `start_ms`. Only an override gets a base version.
Order make_wire_order(const StoredOrder& order, int64_t start_ms);
// For the gateways. A lockout has its `successor_id` in `base_version`, so that no historian learns of it
// without that.
Order make_order_copy(const StoredOrder& order);

// From a stored kOrder record and the kAuthor records before it. nullopt if a field is out of range.
std::optional<StoredOrder> read_logged_order(SiteIndex site, const Record& record, RecordStore& store);
// nullopt unless the stored kOrderCopy `record` ends a complete copy that `copy_key` authenticates.
std::optional<StoredOrder> read_order_copy(SiteIndex gateway, const Record& record, RecordStore& store,
                                           const SecretKey& copy_key);

}  // namespace stormmesh
