#include "services/historian/replication/key_ranges.h"

#include <algorithm>

#include "core/protocol/checksum.h"
#include "services/historian/replication/item_block.h"

namespace stormmesh {
namespace {

RecordKey add_to_key(RecordKey key, int64_t step) {
  return unpack_key(static_cast<int64_t>(static_cast<uint64_t>(pack_key(key)) + static_cast<uint64_t>(step)));
}

}  // namespace

uint32_t compute_key_digest(const KeySet& keys) {
  return compute_crc32c(view_as_octets(std::as_bytes(std::span(keys.get_ranges()))));
}

std::vector<KeyRange> list_missing_ranges(const KeySet& keys, RecordKey last_key) {
  constexpr size_t kMaxRangeCount = kMaxPeerContentSize / sizeof(KeyRange);
  std::vector<KeyRange> missing_ranges;
  auto held = std::ranges::upper_bound(keys.get_ranges(), last_key, {}, &KeyRange::last);
  for (; held != keys.get_ranges().end() && missing_ranges.size() < kMaxRangeCount; last_key = held++->last) {
    if (add_to_key(last_key, 1) < held->first) {
      missing_ranges.push_back({add_to_key(last_key, 1), add_to_key(held->first, -1)});
    }
  }
  if (missing_ranges.size() < kMaxRangeCount) {
    missing_ranges.push_back({std::max(last_key, add_to_key(last_key, 1)), kMaxRecordKey});
  }
  return missing_ranges;
}

RecordAnswer answer_record_request(const RecordRequest& request, const KeySet& keys,
                                   const std::function<Record(RecordKey)>& read_record) {
  RecordAnswer answer{
      .id = request.id, .site = request.site, .items = std::vector<uint8_t>(kMaxPeerContentSize)};
  WireWriter block(answer.items);
  const std::vector<KeyRange>& ranges = keys.get_ranges();
  // Returns false if `block` is full.
  const auto append_range = [&](KeyRange missing) {
    auto held = std::ranges::lower_bound(ranges, missing.first, {}, &KeyRange::last);
    for (; held != ranges.end() && held->first <= missing.last; ++held) {
      const Absence absence{held == ranges.begin() ? RecordKey{} : std::prev(held)->last, held->first};
      if (ItemBuffer buffer; missing.first <= held->first &&
                             !append_block_item(block, encode_absence(request.site, absence, buffer))) {
        return false;
      }
      KeyRange part{std::max(missing.first, held->first), std::min(missing.last, held->last)};
      do {
        const std::optional<KeyRange> written = append_block_records(block, request.site, part, read_record);
        if (!written) {
          return false;
        }
        answer.last_key = written->last;
        part.first = get_next_key(written->last);
      } while (answer.last_key < part.last);
    }
    answer.last_key = missing.last;
    return true;
  };
  for (const KeyRange& missing : request.missing_ranges) {
    if (missing.last < missing.first || !append_range(missing)) {
      break;
    }
  }
  answer.items.resize(block.get_size());
  return answer;
}

}  // namespace stormmesh
