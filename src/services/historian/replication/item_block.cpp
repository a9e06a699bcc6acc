#include "services/historian/replication/item_block.h"

namespace stormmesh {

std::span<const uint8_t> read_block_item(WireReader& block) {
  return block.read_bytes(block.read<uint8_t>());
}

bool append_block_item(WireWriter& block, std::span<const uint8_t> item) {
  if (item.size() >= block.get_free_size()) {
    return false;
  }
  block.write<uint8_t>(item.size());
  block.write_bytes(item);
  return true;
}

std::optional<KeyRange> append_block_records(WireWriter& block, SiteIndex site, KeyRange keys,
                                             const std::function<Record(RecordKey)>& read_record) {
  ItemBuffer buffer;
  RecordBatchWriter batch(site, buffer);
  RecordKey last_key = keys.first;
  batch.add_record(read_record(last_key));
  while (last_key < keys.last && batch.add_record(read_record(get_next_key(last_key)))) {
    last_key = get_next_key(last_key);
  }
  return append_block_item(block, batch.finish(false)) ? std::optional(KeyRange{keys.first, last_key})
                                                       : std::nullopt;
}

}  // namespace stormmesh
