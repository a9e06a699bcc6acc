// Converts between stored orders and their forms on the wire and in the sites' logs.
#pragma once

#include <functional>
#include <optional>

#include "core/protocol/order_log.h"
#include "platform/crypto/keys.h"
#include "services/historian/orders/stored_order.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// An override's duration counts from `start_ms`. Only an override gets a base version.
Order make_wire_order(const StoredOrder& order, int64_t start_ms);
// For the gateways. A lockout has its `successor_id` in `base_version`, so that no historian learns of it
// without that.
Order make_order_copy(const StoredOrder& order);

// From a stored kOrder record and the kAuthor records before it. nullopt if a field is out of range.
std::optional<StoredOrder> read_logged_order(SiteIndex site, const Record& record, RecordStore& store);
// Finds a record in the log of one site.
using RecordFinder = std::function<std::optional<Record>(RecordKey)>;
// The key of the last record of the copy to which the kOrderCopy `record` belongs.
RecordKey compute_copy_end_key(const Record& record);
// nullopt unless the kOrderCopy `record` ends a complete copy that `copy_key` authenticates.
std::optional<StoredOrder> read_order_copy(const Record& record, const RecordFinder& find_record,
                                           const SecretKey& copy_key);

}  // namespace stormmesh
