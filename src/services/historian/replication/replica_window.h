// P2: which records a gateway's replica holds, and which it must hold.
//
// It must hold the newest records of each of its sites: the window. The window follows from the stored keys
// alone, so it needs no state on any disk. The blocks form segments. While one segment is
// written, the records of the window move to it from the next, so overwriting that one loses nothing.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "services/historian/store/key_set.h"

namespace stormmesh {

// A block holds this many records of the largest encoding, and about twice as many usual ones.
inline constexpr uint64_t kWindowRecordsPerBlock = 16;

// The most records of one site with which sites of `record_counts` stay within `total_limit`, but at least 1.
// A site with fewer leaves its share to the others.
uint64_t compute_site_limit(std::vector<uint64_t> record_counts, uint64_t total_limit);

class ReplicaInventory {
 public:
  static constexpr uint32_t kSegmentCount = 16;
  using SiteKeys = std::unordered_map<SiteIndex, KeySet>;

  // `block_count` is a multiple of kSegmentCount.
  explicit ReplicaInventory(uint32_t block_count) : segment_block_count_(block_count / kSegmentCount) {}

  // Blocks in flight count too.
  void add_keys(uint32_t block_index, SiteIndex site, KeyRange keys);
  const KeySet& get_keys(SiteIndex site) { return keys_[site]; }
  void clear();

  // Forgets the segment with the fewest keys of `window` that no other has, and returns its first block. Of
  // equal ones, it takes the first after the one that it took last. It never takes the segment of
  // `written_index`.
  uint32_t evict_segment(const SiteKeys& window, std::optional<uint32_t> written_index);
  uint32_t get_segment_block_count() const { return segment_block_count_; }

 private:
  uint64_t count_unique_keys(const SiteKeys& segment, const SiteKeys& window) const;

  uint32_t segment_block_count_;
  uint32_t next_segment_ = 0;
  // The last is for the blocks that an earlier version wrote past the end. It is never evicted.
  std::array<SiteKeys, kSegmentCount + 1> segments_;
  SiteKeys keys_;  // The union of `segments_`.
};

}  // namespace stormmesh
