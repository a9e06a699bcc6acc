// P3: a rise that a site has observed may be suspect only because of a fall of the count: one rise for each
// fall, of at least its size, or of three quarters of it after the fall.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/protocol/reading_context.h"
#include "services/historian/meters/stored_volume.h"
#include "services/historian/store/record_row.h"

namespace stormmesh::test {

class FallList {
 public:
  // `readings` are those of one meter, in order.
  explicit FallList(std::span<const StoredRecord> readings) {
    int64_t range_ml = 0;
    std::vector<int64_t> counts_ml{0};  // Since the last plausible step. Any of them may be the true one.
    size_t first_index = 0;             // In `falls_`, of those since then.
    for (const auto& [site, record, volume_ml] : readings) {
      const int64_t step_ml = record.amount - counts_ml.back();
      range_ml = SpillPhase{record.detail} == SpillPhase::kWrap ? -step_ml : range_ml;
      if (step_ml != 0 && volume_ml != kUnknownVolume) {
        counts_ml = {record.amount};
        first_index = falls_.size();
      } else if (step_ml != 0) {
        // A meter that has wrapped can fall by jumping up.
        if (step_ml < 0 || range_ml > 0) {
          falls_.push_back({get_reading_time_ms(record), INT64_MAX});
        }
        for (const int64_t count_ml : counts_ml) {
          const int64_t size_ml = count_ml - record.amount + (count_ml < record.amount ? range_ml : 0);
          for (Fall& fall : std::span(falls_).subspan(first_index)) {
            fall.min_size_ml = size_ml > 0 ? std::min(fall.min_size_ml, size_ml) : fall.min_size_ml;
          }
        }
        counts_ml.push_back(record.amount);
      }
    }
  }

  // Removes the largest fall that can have made this rise suspect. False if there is none.
  bool take_cause(int64_t time_ms, int64_t suspect_ml) {
    const auto get_rank = [&](const Fall& fall) {
      const int64_t min_rise_ml = fall.min_size_ml - (time_ms > fall.time_ms ? fall.min_size_ml / 4 : 0);
      return suspect_ml >= min_rise_ml ? fall.min_size_ml : 0;
    };
    const auto fall = std::ranges::max_element(falls_, {}, get_rank);
    if (fall == falls_.end() || get_rank(*fall) == 0) {
      return false;
    }
    falls_.erase(fall);
    return true;
  }

 private:
  struct Fall {
    int64_t time_ms = 0;
    int64_t min_size_ml = 0;
  };

  std::vector<Fall> falls_;
};

}  // namespace stormmesh::test
