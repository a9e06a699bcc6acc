// The pressure that a site has from its parent, with the age of the sample behind it (P1).
#pragma once

#include <optional>

#include "core/controller/mesh/timing.h"
#include "core/protocol/control_frame.h"
#include "core/protocol/fields.h"

namespace stormmesh {

class DownstreamState {
 public:
  // Overwrites every field, unless a newer frame has been taken already.
  bool accept(Instant now, Instant built_at, FrameHeader header, const FrameDownstreamState& state) {
    if (!filter_.accept(now, header)) {
      return false;
    }
    origin_ = {decode_age(state.age_ms, built_at), state.tag};
    pressure_ = state.pressure;
    loan_s_ = state.loan_s;
    inlet_tag_ = state.inlet_tag ? state.inlet_tag : inlet_tag_;
    return true;
  }

  // A tag wraps, so one from before a rest would give a false age.
  void forget_inlet_tag() { inlet_tag_.reset(); }

  bool is_usable(Instant now) const { return is_fresh(origin_.sampled_at, now); }
  // A relay that has lost its own parent still sends frames, with the rain of the rest of its island.
  bool is_parent_live(Instant now) const { return is_fresh(filter_.get_accepted_at(), now); }
  Pressure get_pressure(Instant now) const { return is_usable(now) ? pressure_ : 0; }
  uint16_t get_loan_s(Instant now) const { return is_usable(now) ? loan_s_ : 0; }
  const Origin& get_origin() const { return origin_; }
  std::optional<SampleTag> get_inlet_tag() const { return inlet_tag_; }

 private:
  Origin origin_;
  SequenceFilter filter_;
  std::optional<SampleTag> inlet_tag_;
  uint16_t loan_s_ = 0;
  Pressure pressure_ = 0;
};

}  // namespace stormmesh
