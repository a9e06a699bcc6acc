// Every promise but P3 is a statement about one site, so the checkers take the sites one at a time, and each
// thread takes a range of them. journal/audit-speed.md has the alternatives.
#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <numeric>
#include <span>
#include <vector>

#include "protocol/evidence.h"
#include "support/input_error.h"
#include "support/worker_pool.h"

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
  WorkerPool pool(std::clamp<size_t>(site_count / kMinRangeSize, 1, thread_count));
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
  // Keeps the rows of each site for which is_selected(site) is true. Throws InputError if any row's site is
  // `site_count` or more.
  template <typename Predicate>
  SiteRows(std::span<const Row> rows, size_t site_count, const Predicate& is_selected)
      : offsets_(site_count + 1) {
    for (const Row& row : rows) {
      if (row.*kSite >= site_count) {
        throw InputError(fmt::format("a row of the {} evidence has site index {}, but the run has {} sites",
                                     Row::kFileStem, row.*kSite, site_count));
      }
      if (is_selected(row.*kSite)) {
        ++offsets_[row.*kSite];
      }
    }
    std::exclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin(), size_t{0});
    if (offsets_.back() > 0) {
      copy_rows(rows, is_selected);
    }
  }

  SiteRows(std::span<const Row> rows, size_t site_count, SiteRange range)
      : SiteRows(rows, site_count, [range](SiteIndex site) { return range.contains(site); }) {}

  std::span<Row> get_rows(size_t site) const {
    return {reinterpret_cast<Row*>(memory_.get()) + offsets_[site], offsets_[site + 1] - offsets_[site]};
  }

 private:
  template <typename Predicate>
  void copy_rows(std::span<const Row> rows, const Predicate& is_selected) {
    memory_ = std::make_unique_for_overwrite<std::byte[]>(offsets_.back() * sizeof(Row));
    std::vector<size_t> next_offsets = offsets_;
    for (const Row& row : rows) {
      if (is_selected(row.*kSite)) {
        std::construct_at(reinterpret_cast<Row*>(memory_.get()) + next_offsets[row.*kSite]++, row);
      }
    }
    // Hosts write each site's rows in order, so this sorts only rows that came from several files.
    for (size_t site = 0; site + 1 < offsets_.size(); ++site) {
      if (!std::ranges::is_sorted(get_rows(site), {}, &Row::time_ms)) {
        std::ranges::stable_sort(get_rows(site), {}, &Row::time_ms);
      }
    }
  }

  std::vector<size_t> offsets_;
  std::unique_ptr<std::byte[]> memory_;  // Not a vector, which would write every row twice.
};

}  // namespace stormmesh::audit
