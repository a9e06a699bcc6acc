// The scenario's faults of a PLC's program, as opposed to those of its link and its meters.
#pragma once

#include <span>

#include "core/protocol/site_io.h"
#include "model/city/scenario.h"

namespace stormmesh {

class ProgramFaults {
 public:
  // `faults` are those of the PLC's site. They outlive this object.
  explicit ProgramFaults(std::span<const Fault* const> faults) : faults_(faults) {}

  // Call once in each period. Changes the plant's `sample` to what the PLC shows.
  void apply_faults(Sample& sample);

  bool drops_commands() const { return drops_commands_; }
  // In this period. The plant models what that does to the actuators.
  bool is_restarting() const { return is_restarting_; }

 private:
  std::span<const Fault* const> faults_;
  bool is_restarting_ = false;
  bool drops_commands_ = false;
};

}  // namespace stormmesh
