// Every promise but P3 is a statement about one site, so the checkers take the sites one at a time, and each
// thread takes a range of them. journal/audit-speed.md has the alternatives.
#pragma once

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <span>
#include <vector>

#include "core/protocol/evidence.h"
#include "platform/support/input_error.h"
#include "platform/support/worker_pool.h"

namespace stormmesh::audit {

// The site indices from `begin` up to but excluding `end`.
struct SiteRange {
  size_t begin = 0;
  size_t end = 0;

  bool contains(size_t site) const { return site - begin < end - begin; }
};

// Calls check_range(SiteRange) on up to `thread_count` threads, and returns the results in order of site.
template <typename CheckRange>
auto check_site_ranges(size_t site_count, size_t thread_count, const CheckRange& check_range) {
  constexpr size_t kMinRangeSize = 32;
  // Each thread reads all rows to find its own, so more threads only compete for the memory.
  constexpr size_t kMaxRangeCount = 16;
  WorkerPool pool(std::clamp<size_t>(site_count / kMinRangeSize, 1, std::min(thread_count, kMaxRangeCount)));
  const size_t range_count = pool.get_thread_count();
  std::vector<std::invoke_result_t<CheckRange, SiteRange>> results(range_count);
  pool.run_on_each_thread([&](size_t index) {
    results[index] = check_range({site_count * index / range_count, site_count * (index + 1) / range_count});
  });
  return results;
}

// A copy of some sites' rows, by site and then by time. Rows with equal times keep their order.
template <typename Row, SiteIndex Row::*kSite = &Row::site>
class SiteRows {
 public:
  // Replaces the content with the rows of each site for which is_selected(site) is true. Throws InputError if
  // any row's site is `site_count` or more.
  void group_rows(std::span<const Row> rows, size_t site_count, const auto& is_selected) {
    offsets_.assign(site_count + 1, 0);
    for (const Row& row : rows) {
      if (row.*kSite >= site_count) {
        throw InputError(fmt::format("a row of the {} evidence has site index {}, but the run has {} sites",
                                     Row::kFileStem, row.*kSite, site_count));
      }
      offsets_[row.*kSite] += is_selected(row.*kSite) ? 1 : 0;
    }
    std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
    rows_.resize(offsets_.back());
    for (auto row = rows.rbegin(); row != rows.rend(); ++row) {
      if (is_selected(*row.*kSite)) {
        rows_[--offsets_[*row.*kSite]] = *row;
      }
    }
    // Hosts write each site's rows in order, so this sorts only rows that came from several files.
    for (size_t site = 0; site < site_count; ++site) {
      if (!std::ranges::is_sorted(get_rows(site), {}, &Row::time_ms)) {
        std::ranges::stable_sort(rows_.data() + offsets_[site], rows_.data() + offsets_[site + 1], {},
                                 &Row::time_ms);
      }
    }
  }

  void group_rows(std::span<const Row> rows, size_t site_count, SiteRange range) {
    group_rows(rows, site_count, [range](SiteIndex site) { return range.contains(site); });
  }

  std::span<const Row> get_rows(size_t site) const {
    return {rows_.data() + offsets_[site], rows_.data() + offsets_[site + 1]};
  }

 private:
  std::vector<size_t> offsets_;
  std::vector<Row> rows_;
};

}  // namespace stormmesh::audit
