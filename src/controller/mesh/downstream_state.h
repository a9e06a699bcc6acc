// The pressures that a site has from its parent, each with the age of its own sample (P1).
#pragma once

#include <array>
#include <optional>

#include "controller/mesh/timing.h"
#include "protocol/control_frame.h"
#include "protocol/fields.h"
#include "protocol/planted_bug.h"

namespace stormmesh {

class DownstreamState {
 public:
  // Overwrites every field, unless a newer frame has been taken already.
  bool accept(Instant now, Instant built_at, const ControlFrameReader& frame) {
    if (!filter_.accept(now, frame.read_header())) {
      return false;
    }
    built_at_ = built_at;
    frame.read_pressures(fields_);
    return true;
  }

  // Copies the fresh pressures, and moves `oldest` back to the oldest sample behind them.
  void read_fresh(Instant now, std::array<Pressure, kPressureSlotCount>& pressures, Origin& oldest) const {
    const int64_t age_limit_ms = (kUsableDownstreamStateAge - (now - built_at_)).count();
    // An age above its tag, so that the maximum finds the oldest field without a branch.
    int64_t oldest_key = -1;
    for (size_t slot = 0; slot < fields_.size(); ++slot) {
      const FramePressure& field = fields_[slot];
      const bool is_usable = field.age_ms < age_limit_ms;
      pressures[slot] = is_usable ? field.pressure : 0;
      oldest_key = std::max(oldest_key, is_usable ? int64_t{field.age_ms} << kTagBitCount | field.tag : -1);
    }
    const Instant sampled_at = built_at_ - Duration(oldest_key >> kTagBitCount);
    if (oldest_key >= 0 && sampled_at < oldest.sampled_at) {
      oldest = {sampled_at, static_cast<SampleTag>(oldest_key)};
    }
  }

  // The fields for the site's children. One that has expired goes on with its age, and is not used.
  FramePressures make_outgoing(Instant now, SiteRole role, Origin own_origin, Pressure own_pressure) const {
    // A received age already has the margin for the clocks before this one.
    const uint32_t held_ms = is_bug_planted("reset_age_at_relay") ? 0 : encode_age(built_at_, now);
    std::array<Field, kPressureSlotCount> fields;
    for (size_t slot = 0; slot < fields.size(); ++slot) {
      const FramePressure& field = fields_[slot];
      // The maximum keeps kUnknownAge.
      const FrameAge age_ms =
          std::max<uint32_t>(field.age_ms, std::min<uint32_t>(field.age_ms + held_ms, kSaturatedAge));
      fields[slot] = {age_ms, field.tag, field.pressure, age_ms < kUsableDownstreamStateAge.count()};
    }
    add_own_pressure(role, Field{encode_age(own_origin.sampled_at, now), own_origin.tag, own_pressure, true},
                     fields);
    FramePressures outgoing;
    for (size_t slot = 0; slot < fields.size(); ++slot) {
      outgoing[slot] = {fields[slot].age_ms, fields[slot].tag, fields[slot].pressure};
    }
    return outgoing;
  }

  std::optional<SampleTag> get_inlet_tag() const {
    const FramePressure& inlet = fields_[kInletPressure];
    return inlet.age_ms == kUnknownAge ? std::nullopt : std::optional(SampleTag{inlet.tag});
  }

 private:
  static constexpr int kTagBitCount = 8 * sizeof(SampleTag);

  struct Field {
    FrameAge age_ms;
    SampleTag tag;
    Pressure pressure;
    bool is_known;
  };

  Instant built_at_ = kDistantPast;  // The ages count up to this time.
  SequenceFilter filter_;
  FramePressures fields_{};
};

}  // namespace stormmesh
