// The pressures that a site has from its parent, each with the age of its own sample (P1).
#pragma once

#include <array>
#include <optional>

#include "controller/mesh/timing.h"
#include "protocol/control_frame.h"
#include "protocol/figures.h"
#include "protocol/planted_bug.h"

namespace stormmesh {

class DownstreamNews {
 public:
  using FramePressures = std::array<FramePressure, kPressureSlotCount>;

  // Overwrites every figure, unless a newer frame has been taken already.
  bool accept(Instant now, Instant built_at, const ControlFrame& frame) {
    if (!filter_.accept(now, frame.epoch, frame.sequence)) {
      return false;
    }
    built_at_ = built_at;
    figures_ = frame.news.pressures;
    return true;
  }

  // Copies the fresh pressures, and moves `oldest` back to the oldest sample behind them.
  void read_fresh(Instant now, std::array<Pressure, kPressureSlotCount>& pressures, Origin& oldest) const {
    const int64_t age_limit_ms = (kUsableNewsAge - (now - built_at_)).count();
    const FramePressure* oldest_figure = nullptr;
    for (size_t slot = 0; slot < figures_.size(); ++slot) {
      const FramePressure& figure = figures_[slot];
      const bool is_usable = figure.age_ms < age_limit_ms;
      pressures[slot] = is_usable ? figure.pressure : 0;
      if (is_usable && (oldest_figure == nullptr || figure.age_ms > oldest_figure->age_ms)) {
        oldest_figure = &figure;
      }
    }
    if (oldest_figure != nullptr && decode_age(oldest_figure->age_ms, built_at_) < oldest.sampled_at) {
      oldest = {decode_age(oldest_figure->age_ms, built_at_), oldest_figure->tag};
    }
  }

  // The figures for the site's children. One that has expired goes on with its age, and is not used.
  FramePressures make_outgoing(Instant now, SiteRole role, Origin own_origin, Pressure own_pressure) const {
    const Instant counted_from = is_bug_planted("reset_age_at_relay") ? now : built_at_;
    std::array<Figure, kPressureSlotCount> figures;
    for (size_t slot = 0; slot < figures.size(); ++slot) {
      const FramePressure& figure = figures_[slot];
      const Instant sampled_at = decode_age(figure.age_ms, counted_from);
      figures[slot] = {encode_age(sampled_at, now), figure.tag, figure.pressure, is_fresh(sampled_at, now)};
    }
    add_own_pressure(role, Figure{encode_age(own_origin.sampled_at, now), own_origin.tag, own_pressure, true},
                     figures);
    FramePressures outgoing;
    for (size_t slot = 0; slot < figures.size(); ++slot) {
      outgoing[slot] = {figures[slot].age_ms, figures[slot].tag, figures[slot].pressure};
    }
    return outgoing;
  }

  std::optional<SampleTag> get_inlet_tag() const {
    const FramePressure& inlet = figures_[kInletPressure];
    return inlet.age_ms == kUnknownAge ? std::nullopt : std::optional(inlet.tag);
  }

 private:
  struct Figure {
    FrameAge age_ms;
    SampleTag tag;
    Pressure pressure;
    bool is_known;
  };

  Instant built_at_ = kDistantPast;  // The ages count up to this time.
  FramePressures figures_{};
  SequenceFilter filter_;
};

}  // namespace stormmesh
