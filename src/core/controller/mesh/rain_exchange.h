// Carries the gauges' levels hop by hop. A site sends its parent the map of its own subtree, and its branches
// that map merged with its parent's. Nothing from a parent goes back to it, so a level ends with its gauge.
//
// P1: a site uses and passes on a neighbour's map only while that is under 60 s old.
#pragma once

#include <algorithm>
#include <bit>
#include <chrono>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/mesh/send_timer.h"
#include "core/controller/mesh/timing.h"
#include "core/protocol/planted_bug.h"
#include "core/protocol/rain_map.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

class RainExchange {
 public:
  RainExchange(const SiteConfig& config, Arena& arena)
      : zone_(config.rain.zone.value_or(0)),
        urgent_level_(config.rain.urgent_level),
        has_parent_(config.parent_index != kNoNeighbour) {
    for (size_t index = 0; index < config.neighbours.size(); ++index) {
      branch_mask_ |= config.neighbours[index].reports_rain ? 1U << index : 0;
    }
    branch_count_ = std::popcount(branch_mask_);
    branches_ = arena.create_array<Source>(get_source_count()).data();
  }

  // These three return whether the level of a zone has risen so far that the branches must know at once.
  bool set_own_level(Instant now, Instant sampled_at, RainLevel level) {
    RainMap map;
    map.raise_level(zone_, level);
    return accept_subtree_map(now, sampled_at, map, own_);
  }
  bool accept_branch_map(Instant now, Instant built_at, uint8_t neighbour_index, const RainMap& map) {
    const uint32_t bit = 1U << neighbour_index;
    if ((branch_mask_ & bit) == 0) {
      return false;
    }
    return branch_count_ > kMaxSourceCount
               ? merge_branch_map(now, built_at, map)
               : accept_subtree_map(now, built_at, map, branches_[std::popcount(branch_mask_ & (bit - 1))]);
  }
  bool accept_parent_map(Instant built_at, const RainMap& map) { return accept_map(built_at, map, parent_); }

  // Of every gauge that the site knows of.
  RainMap make_city_map(Instant now) const {
    RainMap map = make_subtree_map(now);
    parent_.merge_into(now, map);
    return map;
  }

  // When the parent is to get the next map of the subtree.
  Instant get_due() const { return timer_.get_due(); }
  RainMap take_subtree_map(Instant now) {
    const RainMap map = make_subtree_map(now);
    timer_.restart(now);
    empty_map_count_ = map.is_empty() ? empty_map_count_ + 1 : 0;
    if (empty_map_count_ >= kMaxEmptyMapCount) {
      empty_map_count_ = 0;
      timer_.stop();
    }
    return map;
  }

 private:
  // A rise or an end is repeated quickly, and a steady map often enough to outlast bursts of loss.
  static constexpr DownstreamStateIntervals kIntervals{.forward_gap = ShortDuration(1'000),
                                                       .first_repeat = ShortDuration(1'500),
                                                       .max_repeat = ShortDuration(10'000)};

  // The parent keeps the last levels for 58 s if all of these are lost. They end the repeats.
  static constexpr uint8_t kMaxEmptyMapCount = 5;

  // A site keeps each branch's last map. With more branches than this it keeps, for each period, the highest
  // levels of all of them. A level then takes up to a minute to fall.
  static constexpr int kMaxSourceCount = 4;
  static constexpr Duration kMergingPeriod = kMaxDownstreamStateAge / kMaxSourceCount;

  struct Source {
    Instant built_at = kDistantPast;
    RainMap map;

    void merge_into(Instant now, RainMap& sum) const {
      if (is_fresh(built_at, now)) {
        sum.merge(map);
      }
    }
  };

  // Frames overtake each other, so an older map replaces no newer one.
  bool accept_map(Instant built_at, const RainMap& map, Source& source) const {
    if (built_at < source.built_at + Duration(is_bug_planted("delay_rain_maps") ? 50'000 : 0)) {
      return false;
    }
    const bool has_risen = map != source.map && map.has_risen(source.map, urgent_level_);
    source.built_at = built_at;
    source.map = map;
    return has_risen;
  }

  bool accept_subtree_map(Instant now, Instant built_at, const RainMap& map, Source& source) {
    const RainMap previous = source.map;
    const bool has_risen = accept_map(built_at, map, source);
    // A gauge that has ended vouches for permits until its level has ended at every hop.
    const bool has_lost_zone =
        source.map != previous && (previous.find_known_zones() & ~source.map.find_known_zones()) != 0;
    schedule_subtree_map(now, map, has_risen || has_lost_zone);
    return has_risen;
  }

  // A merged map is as old as the start of its period.
  bool merge_branch_map(Instant now, Instant built_at, const RainMap& map) {
    using Periods = std::chrono::duration<int64_t, std::ratio<kMergingPeriod.count(), 1000>>;
    const auto start = std::chrono::floor<Periods>(built_at);
    Source& source = branches_[static_cast<uint64_t>(start.time_since_epoch().count()) % kMaxSourceCount];
    if (start < source.built_at) {
      return false;
    }
    const bool has_risen = map.has_risen(make_subtree_map(now), urgent_level_);
    if (start > source.built_at) {
      source = {start, {}};
    }
    source.map.merge(map);
    schedule_subtree_map(now, map, has_risen);
    return has_risen;
  }

  void schedule_subtree_map(Instant now, const RainMap& map, bool is_urgent) {
    if (has_parent_ && (is_urgent || (get_due() == Instant::max() && !map.is_empty()))) {
      timer_.start_wave(now);
    }
  }

  size_t get_source_count() const { return std::min<int>(branch_count_, kMaxSourceCount); }

  RainMap make_subtree_map(Instant now) const {
    RainMap map;
    own_.merge_into(now, map);
    for (const Source& branch : std::span(branches_, get_source_count())) {
      branch.merge_into(now, map);
    }
    return map;
  }

  DownstreamStateTimer timer_{kIntervals};
  Source parent_;
  Source own_;
  Source* branches_ = nullptr;
  uint32_t branch_mask_ = 0;  // A bit for the neighbour of each.
  uint8_t branch_count_ = 0;
  uint8_t empty_map_count_ = 0;  // Sent in a row.
  uint8_t zone_;
  RainLevel urgent_level_;
  bool has_parent_;
};

}  // namespace stormmesh
