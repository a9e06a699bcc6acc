// The usual central rule, with instant, exact and lossless knowledge of the whole city. It is a
// yardstick for the mesh: it has no controllers, radio, log or leases, but it drives the same
// actuators through the same I/O modules and keeps to the same equipment limits.
#pragma once

#include <cstdint>
#include <memory>

#include "city/city.h"
#include "plant/plant.h"

namespace stormmesh {

class EqualFilling {
 public:
  // `city` must outlive the policy. Throws InputError if it has no treatment outfall.
  explicit EqualFilling(const City& city);
  ~EqualFilling();

  // Call once before each Plant::advance(). Sends the heartbeats and the commands of that period.
  void issue_commands(Plant& plant);

  uint64_t get_decision_count() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace stormmesh
