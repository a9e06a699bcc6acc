#pragma once

#include <cstdint>

#include "services/historian/historian.h"
#include "simulation/simulator/backhaul_queue.h"

namespace stormmesh {

// The far end of the simulated backhaul: the run's own historian, or the several of a fault search.
class HistorianHost {
 public:
  virtual ~HistorianHost() = default;

  // Empties `messages`. They are lost if the historian is down.
  virtual void receive(int64_t now_ms, BackhaulQueue& messages) = 0;
  // Call once in each sample period. `is_final` shortens the commit period.
  virtual void advance(int64_t now_ms, bool is_final) = 0;
  virtual BackhaulQueue& get_replies() = 0;

  // The one whose store is the run's result. Null while it is down.
  virtual const Historian* find_historian() const = 0;
  // Boots that one if it is down, and commits, so that the database is whole for its readers.
  virtual const Historian& finish(int64_t now_ms) = 0;
};

}  // namespace stormmesh
