#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "controller/arena.h"
#include "simulator/sweep_plan.h"
#include "support/huge_pages.h"

namespace stormmesh {

// The memory of all simulated sites. What a sample period reads of one partition is one run of addresses.
class SiteMemory {
 public:
  // Space for a partition's own arrays, and for the frames in flight.
  static constexpr size_t get_table_size(size_t site_count) { return 2048 + 256 * site_count; }

  explicit SiteMemory(const SweepPlan& plan)
      : hot_size_(compute_max_hot_size(plan)),
        cold_size_(plan.sites.size() * (ControllerStorage::kColdSize + 2 * sizeof(MemoryMedium)) /
                   kArenaAlignment * kArenaAlignment),
        bytes_(allocate_huge_pages(2 * (hot_size_ + cold_size_))),
        busy_(make_memory(0)),
        quiet_(make_memory(hot_size_ + cold_size_)) {}

  Arena& get_partition_arena() { return busy_.hot; }
  ControllerMemory& get_site_memory(const SiteConfig& config) { return is_busy(config) ? busy_ : quiet_; }

 private:
  // Only the bytes that are used take physical memory.
  static size_t compute_max_hot_size(const SweepPlan& plan) {
    constexpr size_t kMaxHostSize = 4 * sizeof(SiteHost) + get_table_size(1);
    size_t size = 0;
    for (const SitePlan& site : plan.sites) {
      size += kMaxHostSize + ControllerStorage::kHotSize + site.radio.links.size() * kArenaAlignment;
    }
    return size / kArenaAlignment * kArenaAlignment;
  }

  ControllerMemory make_memory(size_t offset) const {
    std::byte* first = static_cast<std::byte*>(bytes_.get()) + offset;
    return {Arena({first, hot_size_}), Arena({first + hot_size_, cold_size_})};
  }

  size_t hot_size_;
  size_t cold_size_;
  std::unique_ptr<void, FreeDeleter> bytes_;
  ControllerMemory busy_;
  ControllerMemory quiet_;
};

}  // namespace stormmesh
