#include "services/historian/replication/replica_window.h"

#include <algorithm>

namespace stormmesh {

uint64_t compute_site_limit(std::vector<uint64_t> record_counts, uint64_t total_limit) {
  std::ranges::sort(record_counts);
  for (size_t index = 0; index < record_counts.size(); ++index) {
    const uint64_t share = total_limit / (record_counts.size() - index);
    if (record_counts[index] > share) {
      return std::max<uint64_t>(share, 1);
    }
    total_limit -= record_counts[index];
  }
  return UINT64_MAX;
}

void ReplicaInventory::add_keys(uint32_t block_index, SiteIndex site, KeyRange keys) {
  segments_[std::min(block_index / segment_block_count_, kSegmentCount)][site].insert(keys);
  keys_[site].insert(keys);
}

void ReplicaInventory::clear() {
  segments_ = {};
  keys_.clear();
}

uint64_t ReplicaInventory::count_unique_keys(const SiteKeys& segment, const SiteKeys& window) const {
  uint64_t count = 0;
  for (const auto& [site, segment_keys] : segment) {
    if (!window.contains(site)) {
      continue;
    }
    KeySet keys = segment_keys;
    for (const SiteKeys& other : segments_) {
      if (&other != &segment && other.contains(site)) {
        keys = keys.subtract(other.at(site));
      }
    }
    count += keys.count_keys() - keys.subtract(window.at(site)).count_keys();
  }
  return count;
}

uint32_t ReplicaInventory::evict_segment(const SiteKeys& window, std::optional<uint32_t> written_index) {
  std::array<uint64_t, kSegmentCount> counts{};
  for (uint32_t offset = 0; offset < kSegmentCount; ++offset) {
    const uint32_t segment = (next_segment_ + offset) % kSegmentCount;
    const bool is_written = written_index && *written_index / segment_block_count_ == segment;
    counts[offset] = is_written ? UINT64_MAX : count_unique_keys(segments_[segment], window);
  }
  const uint32_t evicted =
      (next_segment_ + (std::ranges::min_element(counts) - counts.begin())) % kSegmentCount;
  next_segment_ = evicted + 1;
  segments_[evicted].clear();
  keys_.clear();
  for (const SiteKeys& segment : segments_) {
    for (const auto& [site, keys] : segment) {
      keys_[site].insert(keys);
    }
  }
  return evicted * segment_block_count_;
}

}  // namespace stormmesh
