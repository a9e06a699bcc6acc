// A set of record keys, held as ranges. A site's log takes about one range for each epoch.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "core/protocol/record.h"

namespace stormmesh {

class KeySet {
 public:
  // Both ends of `range` are of one epoch.
  void insert(KeyRange range) {
    const auto is_apart = [](const KeyRange& lower, const KeyRange& upper) {
      return lower.last < upper.first && get_next_key(lower.last) != upper.first;
    };
    const auto [begin, end] = std::equal_range(ranges_.begin(), ranges_.end(), range, is_apart);
    if (begin == end) {
      ranges_.insert(begin, range);
    } else {
      *begin = {std::min(range.first, begin->first), std::max(range.last, std::prev(end)->last)};
      ranges_.erase(std::next(begin), end);
    }
  }

  void insert(RecordKey key) { insert(KeyRange{key, key}); }
  void insert(const KeySet& other) {
    for (const KeyRange& range : other.ranges_) {
      insert(range);
    }
  }

  bool contains(RecordKey key) const { return !find_missing_keys(KeyRange{key, key}); }

  std::optional<RecordKey> find_key_after(RecordKey key) const {
    const auto range = std::ranges::upper_bound(ranges_, key, {}, &KeyRange::last);
    return range == ranges_.end() ? std::nullopt : std::optional(std::max(range->first, get_next_key(key)));
  }

  // The last key that follows missing keys of its own epoch.
  std::optional<RecordKey> find_last_hole_end() const {
    const auto range = std::find_if(ranges_.rbegin(), ranges_.rend(),
                                    [](const KeyRange& keys) { return keys.first.sequence > 1; });
    return range == ranges_.rend() ? std::nullopt : std::optional(range->first);
  }

  // The lowest keys of `range` that this set lacks.
  std::optional<KeyRange> find_missing_keys(KeyRange range) const {
    auto held = std::ranges::lower_bound(ranges_, range.first, {}, &KeyRange::last);
    if (held != ranges_.end() && held->first <= range.first) {
      if (held->last >= range.last) {
        return std::nullopt;
      }
      range.first = get_next_key(held++->last);
    }
    if (held != ranges_.end() && held->first <= range.last) {
      range.last = {held->first.epoch, held->first.sequence - 1};
    }
    return range;
  }

  // The lowest keys of `other` that this set lacks.
  std::optional<KeyRange> find_missing_keys(const KeySet& other) const {
    for (const KeyRange& range : other.ranges_) {
      if (const std::optional<KeyRange> missing = find_missing_keys(range)) {
        return missing;
      }
    }
    return std::nullopt;
  }

  // The keys of this set that `other` lacks.
  KeySet subtract(const KeySet& other) const {
    KeySet difference;
    for (KeyRange range : ranges_) {
      while (const std::optional<KeyRange> missing = other.find_missing_keys(range)) {
        difference.ranges_.push_back(*missing);
        if (missing->last == range.last) {
          break;
        }
        range.first = get_next_key(missing->last);
      }
    }
    return difference;
  }

  // Those within `bounds`, which may span epochs.
  KeySet select_keys(KeyRange bounds) const {
    KeySet selected;
    for (const KeyRange& range : ranges_) {
      if (range.last >= bounds.first && range.first <= bounds.last) {
        selected.ranges_.push_back({std::max(range.first, bounds.first), std::min(range.last, bounds.last)});
      }
    }
    return selected;
  }

  // The key that has `index` lower ones.
  std::optional<RecordKey> find_key_at(uint64_t index) const {
    for (const auto& [first, last] : ranges_) {
      if (index <= last.sequence - first.sequence) {
        return RecordKey{first.epoch, static_cast<uint32_t>(first.sequence + index)};
      }
      index -= uint64_t{last.sequence - first.sequence} + 1;
    }
    return std::nullopt;
  }

  uint64_t count_keys() const {
    uint64_t count = 0;
    for (const KeyRange& range : ranges_) {
      count += range.last.sequence - range.first.sequence + 1;
    }
    return count;
  }

  KeySet select_highest_keys(uint64_t count) const {
    KeySet highest;
    for (auto range = ranges_.rbegin(); range != ranges_.rend() && count > 0; ++range) {
      const auto size =
          static_cast<uint32_t>(std::min<uint64_t>(count, range->last.sequence - range->first.sequence + 1));
      highest.ranges_.push_back({{range->last.epoch, range->last.sequence - size + 1}, range->last});
      count -= size;
    }
    std::ranges::reverse(highest.ranges_);
    return highest;
  }

  const std::vector<KeyRange>& get_ranges() const { return ranges_; }

 private:
  std::vector<KeyRange> ranges_;  // Ascending, and neither overlapping nor adjacent.
};

}  // namespace stormmesh
