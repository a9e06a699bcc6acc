// The two ends of copying a site's missing keys from one store to another.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "services/historian/replication/peer_messages.h"
#include "services/historian/store/key_set.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {

// Equal for equal sets.
uint32_t compute_key_digest(const KeySet& keys);

// The lowest ranges above `last_key` that `keys` lacks: at least one, and at most as many as a request holds.
// `last_key` is below kMaxRecordKey.
std::vector<KeyRange> list_missing_ranges(const KeySet& keys, RecordKey last_key);

// The first of the requested records that are among `keys`. An absence precedes each that follows a hole, so
// that the receiver stores a gap there too.
RecordAnswer answer_record_request(const RecordRequest& request, const KeySet& keys,
                                   const std::function<Record(RecordKey)>& read_record);

}  // namespace stormmesh
