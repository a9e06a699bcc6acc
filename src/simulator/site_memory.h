#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "controller/arena.h"
#include "simulator/sweep_plan.h"
#include "support/huge_pages.h"

namespace stormmesh {

// The memory of all simulated sites. A sample period reads the busy sites' hot state in the order of its
// addresses, and little else, which the processor's prefetcher and its TLB handle best.
class SiteMemory {
 public:
  explicit SiteMemory(const SweepPlan& plan)
      : hot_size_(compute_max_hot_size(plan)),
        cold_size_(plan.sites.size() * ControllerStorage::kColdSize),
        bytes_(allocate_huge_pages(2 * (hot_size_ + cold_size_))),
        busy_(make_memory(0)),
        quiet_(make_memory(hot_size_ + cold_size_)) {}

  ControllerMemory& get_memory(const SiteConfig& config) {
    return config.mesh.takes_leases || config.is_owner ? busy_ : quiet_;
  }

 private:
  // Only the bytes that are used take physical memory.
  static size_t compute_max_hot_size(const SweepPlan& plan) {
    constexpr size_t kMaxHostSize = sizeof(SiteHost) + 4096;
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
  ControllerMemory quiet_;  // Sites whose samples are mostly idle, and that send few frames.
};

}  // namespace stormmesh
