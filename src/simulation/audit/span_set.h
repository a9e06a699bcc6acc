// A set of times, as disjoint closed spans.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "simulation/audit/operator_spans.h"

namespace stormmesh::audit {

class SpanSet {
 public:
  SpanSet() = default;
  // `spans` may overlap, and come in any order.
  explicit SpanSet(std::vector<TimeSpan> spans) {
    std::ranges::sort(spans, {}, &TimeSpan::start_ms);
    for (const TimeSpan& span : spans) {
      if (!spans_.empty() && span.start_ms <= spans_.back().end_ms) {
        spans_.back().end_ms = std::max(spans_.back().end_ms, span.end_ms);
      } else {
        spans_.push_back(span);
      }
    }
  }

  void add_spans(const SpanSet& other) {
    if (!other.spans_.empty()) {
      spans_.insert(spans_.end(), other.spans_.begin(), other.spans_.end());
      *this = SpanSet(std::move(spans_));
    }
  }

  // The first span that overlaps the given one, or null.
  const TimeSpan* find_overlap(int64_t start_ms, int64_t end_ms) const {
    const auto span = std::ranges::lower_bound(spans_, start_ms, {}, &TimeSpan::end_ms);
    return span != spans_.end() && span->start_ms <= end_ms ? &*span : nullptr;
  }
  bool overlaps(int64_t start_ms, int64_t end_ms) const { return find_overlap(start_ms, end_ms) != nullptr; }
  bool covers(int64_t start_ms, int64_t end_ms) const {
    const TimeSpan* span = find_overlap(end_ms, end_ms);
    return span != nullptr && span->start_ms <= start_ms;
  }

 private:
  std::vector<TimeSpan> spans_;  // Ascending.
};

}  // namespace stormmesh::audit
