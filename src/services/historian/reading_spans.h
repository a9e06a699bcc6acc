// P3: the volume of a reading whose meter or node has other totalisers too; see MovedMeters.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/protocol/meter_ledger.h"

namespace stormmesh {

// The largest offset between two sites' clocks under which no water is booked twice. It covers any time zone.
inline constexpr int64_t kMaxClockOffsetMs = 86'400'000;

// A totaliser among those that it is linked with. Equal numbers stand for one node, or for one meter.
struct ReadingSource {
  SiteIndex site = 0;
  uint16_t index = 0;
  size_t node_number = 0;
  size_t meter_number = 0;
  uint32_t revision = 0;  // Readings of two revisions of a meter have no common scale.

  bool operator==(const ReadingSource&) const = default;
  // Whether `other` is another site's totaliser, whose readings can be compared with this one's.
  bool shares_count_with(const ReadingSource& other) const {
    return site != other.site && meter_number == other.meter_number && revision == other.revision;
  }
};

// The first and the last reading of a totaliser in one boot of its site.
struct ReadingSpan {
  ReadingSource source;
  uint32_t epoch = 0;
  int64_t first_ms = 0;
  int64_t last_ms = 0;
  int64_t first_ml = 0;
  int64_t last_ml = 0;
  int64_t initial_max_ml = INT64_MIN;  // The highest reading within kMaxClockOffsetMs of `first_ms`.
  std::vector<int64_t> fall_times_ms;  // Of each reading below the totaliser's previous one.

  MeterLedger ledger;  // The totaliser's, after the last reading.

  void extend_to(const MeterLedger& next) {
    last_ms = std::max(last_ms, next.time_ms);
    if (next.time_ms - first_ms <= kMaxClockOffsetMs) {
      initial_max_ml = std::max(initial_max_ml, next.reading_ml);
    }
    if (next.reading_ml < last_ml) {
      fall_times_ms.push_back(next.time_ms);
    }
    last_ml = next.reading_ml;
    ledger = next;
  }
  // One site's boots have an order, whatever its clock did.
  bool starts_before(const ReadingSpan& other) const {
    return source.site == other.source.site
               ? epoch < other.epoch
               : std::pair(first_ms, source.site) < std::pair(other.first_ms, other.source.site);
  }
};

// As MeterLedger::add_record for a record of `source`, but books nothing that another source of `spans`
// books. With `has_offset`, a meter's first reading may differ from 0 without any water.
int64_t add_shared_record(const ReadingSource& source, const Record& record, bool has_offset,
                          std::span<const ReadingSpan> spans, MeterLedger& ledger);

}  // namespace stormmesh
