// Turns a site's lease snapshots into the change rows that the P4 audit reads. It belongs to the host
// and outlives the site's boots, so the schedules of a dead or paused site still expire on time.
#pragma once

#include <algorithm>
#include <cstdint>

#include "controller/mesh/flow_schedule.h"
#include "protocol/evidence.h"
#include "protocol/site_config.h"

namespace stormmesh {

// Trivially copyable. Calls come in order of `now_ms`. A Sink is callable with an OfferRow and with a
// HoldingRow, and receives each kind in order of time.
class LeaseTracer {
 public:
  LeaseTracer() = default;
  explicit LeaseTracer(const SiteConfig& config)
      : site_(config.site),
        parent_(config.parent_index == kNoNeighbour ? kNoSite : config.neighbours[config.parent_index].site),
        has_branches_(std::ranges::any_of(config.neighbours, &NeighbourConfig::is_child)) {}

  // Call it after each boot, and whenever Mesh::get_lease_version has changed. `convert_to_ms` maps
  // an Instant of that boot's clock to the I/O clock, with the clock's drift.
  template <typename Clock, typename Sink>
  void record(int64_t now_ms, uint32_t epoch, const LeaseSnapshot& snapshot, Clock convert_to_ms,
              Sink&& sink) {
    advance(now_ms - 1, sink);
    const bool is_new_boot = epoch != epoch_;
    epoch_ = epoch;
    holding_.update(now_ms, is_new_boot, convert(snapshot.holding, convert_to_ms), snapshot.inherits_holding);
    offer_.update(now_ms, is_new_boot, convert(snapshot.offer, convert_to_ms), snapshot.inherits_offer);
    emit_rows(now_ms, sink);
  }

  // Emits the expiries up to and including `now_ms`. On a copy, INT64_MAX - 1 gives all future rows.
  template <typename Sink>
  void advance(int64_t now_ms, Sink&& sink) {
    while (next_expiry_ms_ <= now_ms) {
      emit_rows(next_expiry_ms_, sink);
    }
  }

  // INT64_MAX if nothing will expire.
  int64_t get_next_expiry_ms() const { return next_expiry_ms_; }

 private:
  static constexpr Instant make_instant(int64_t time_ms) { return Instant(Duration(time_ms)); }

  // One traced quantity. Its schedules are on the I/O clock.
  struct Track {
    FlowSchedule current;
    FlowSchedule inherited;  // Of earlier boots; all zero once the site has superseded it.
    uint32_t emitted_mlps = UINT32_MAX;

    void update(int64_t now_ms, bool is_new_boot, const FlowSchedule& schedule, bool inherits) {
      if (!inherits) {
        inherited = {};
      } else if (is_new_boot && inherited == FlowSchedule{}) {
        inherited = current;
      } else if (is_new_boot) {
        inherited.cover_grant(make_instant(now_ms), current.get_flow_at(make_instant(now_ms)), current.until);
      }
      current = schedule;
    }

    // Returns whether the flow differs from the last row's.
    bool evaluate(Instant time) {
      const uint32_t flow_mlps = std::max(current.get_flow_at(time), inherited.get_flow_at(time));
      const bool has_changed = flow_mlps != emitted_mlps;
      emitted_mlps = flow_mlps;
      return has_changed;
    }
  };

  template <typename Clock>
  static FlowSchedule convert(FlowSchedule schedule, Clock convert_to_ms) {
    schedule.until = schedule.flow_mlps == schedule.share_mlps ? Instant::min()
                                                               : make_instant(convert_to_ms(schedule.until));
    return schedule;
  }

  template <typename Sink>
  void emit_rows(int64_t time_ms, Sink& sink) {
    const Instant time = make_instant(time_ms);
    if (parent_ != kNoSite && holding_.evaluate(time)) {
      sink(HoldingRow{time_ms, holding_.emitted_mlps, parent_, site_});
    }
    if (has_branches_ && offer_.evaluate(time)) {
      sink(OfferRow{time_ms, offer_.emitted_mlps, site_});
    }
    next_expiry_ms_ = INT64_MAX;
    for (const Instant until :
         {holding_.current.until, holding_.inherited.until, offer_.current.until, offer_.inherited.until}) {
      if (until > time) {
        next_expiry_ms_ = std::min(next_expiry_ms_, until.time_since_epoch().count());
      }
    }
  }

  int64_t next_expiry_ms_ = INT64_MAX;
  Track holding_;
  Track offer_;
  uint32_t epoch_ = 0;
  SiteIndex site_ = kNoSite;
  SiteIndex parent_ = kNoSite;
  bool has_branches_ = false;
};

}  // namespace stormmesh
