// Upload items without their tags, each after a byte with its size. A gateway's replica and a peer's answer
// both hold records in this form, so they enter a store as a site's own uploads do.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "core/protocol/upload_item.h"

namespace stormmesh {

// Returns an empty item at the end of `block`.
std::span<const uint8_t> read_block_item(WireReader& block);
// Returns false if `block` is full.
bool append_block_item(WireWriter& block, std::span<const uint8_t> item);
// Appends one item with the first records of `keys`, which are of one epoch. Returns their keys, or nullopt
// if `block` is full.
std::optional<KeyRange> append_block_records(WireWriter& block, SiteIndex site, KeyRange keys,
                                             const std::function<Record(RecordKey)>& read_record);

}  // namespace stormmesh
