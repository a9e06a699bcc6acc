#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "platform/support/worker_pool.h"

namespace stormmesh {

// Calls run_round(index) `round_count` times for each index of `neighbours`, on the threads of `pool`. A
// round of an index starts once it and its neighbours have finished the previous one, so no barrier holds up
// the rest. An index stays on one thread unless that thread is slow to take it. Rethrows the first exception.
// With one index, `pool` stays free for `run_round` to use.
void run_stencil(WorkerPool& pool, std::span<const std::vector<uint32_t>> neighbours, uint32_t round_count,
                 const std::function<void(size_t)>& run_round);

}  // namespace stormmesh
