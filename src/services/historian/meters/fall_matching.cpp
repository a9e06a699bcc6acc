#include "services/historian/meters/fall_matching.h"

#include <algorithm>
#include <cstdlib>
#include <optional>
#include <utility>
#include <vector>

#include "services/historian/meters/stored_volume.h"

namespace stormmesh {
namespace {

// The smallest rise that can end a fall. A PLC that showed 0 may return to a saved count, which lacks up to a
// quarter.
constexpr int64_t get_min_return_ml(int64_t fall_ml) { return fall_ml - fall_ml / 4; }

class FallMatcher {
 public:
  FallMatcher(std::span<MeterInterval> intervals, RiseRange open_range)
      : intervals_(intervals),
        open_range_(open_range),
        steps_ml_(intervals.size()),
        matched_ml_(intervals.size()) {}

  RiseRange match_all() {
    for (size_t index = 0; index < intervals_.size(); ++index) {
      add_interval(index);
    }
    match_jump();
    for (size_t index = 0; index < intervals_.size(); ++index) {
      if (const int64_t booked_ml = get_booked_volume_ml(intervals_[index].stored_ml);
          booked_ml > 0 &&
          (matched_ml_[index] > 0 || std::ranges::binary_search(placeholder_indices_, index))) {
        intervals_[index].stored_ml = encode_suspect(booked_ml);
      }
    }
    for (const Fall& fall : open_falls_) {
      const int64_t min_ml = has_suspect_rise(fall) ? fall.size_ml : get_min_return_ml(fall.size_ml);
      const int64_t max_ml = fall.rise_index ? steps_ml_[*fall.rise_index] : kMaxReadingMl;
      // One rise may end several falls.
      open_range_ = {open_range_.max_ml > 0 ? std::min(open_range_.min_ml, min_ml) : min_ml,
                     std::min(open_range_.max_ml + max_ml, 2 * kMaxReadingMl)};
    }
    return open_range_;
  }

 private:
  // One that no later rise has reversed.
  struct Fall {
    size_t index = 0;
    int64_t size_ml = 0;
    std::optional<size_t> rise_index;  // Of the earlier rise that it is matched with.
    bool has_later_rise = false;
  };

  bool is_recent(size_t earlier_index, size_t index) const {
    return intervals_[index].end_ms - intervals_[earlier_index].end_ms <= kMaxErrorDurationMs;
  }

  // Without that earlier rise, the total is a lower bound whatever count the meter returns to.
  bool has_suspect_rise(const Fall& fall) const {
    return fall.rise_index && get_booked_volume_ml(intervals_[*fall.rise_index].stored_ml) > 0;
  }

  void add_interval(size_t index) {
    const MeterInterval& interval = intervals_[index];
    range_ml_ = interval.wrap_ml > 0 ? interval.wrap_ml : range_ml_;
    if (interval.step_ml == 0) {
      is_on_placeholder_ |= interval.ends_on_placeholder;
      return;
    }
    // Only a measured step from a placeholder shows that the meter had counted up to it.
    if (is_on_placeholder_ && change_index_ && is_lower_bound(interval.stored_ml) &&
        is_recent(*change_index_, index)) {
      placeholder_indices_.push_back(*change_index_);
    }
    change_index_ = index;
    is_on_placeholder_ = interval.ends_on_placeholder;
    const bool is_jump = interval.stored_ml == kUnknownVolume;
    if (jump_index_ && !(is_jump && is_recent(*jump_index_, index))) {
      match_jump();
    }
    if (is_jump) {
      jump_index_ = jump_index_.value_or(index);
      jump_readings_.push_back({steps_ml_[*jump_index_] += interval.step_ml, interval.ends_on_placeholder});
    } else {
      steps_ml_[index] = interval.step_ml;
      match_later_rise(index);
    }
  }

  // Implausible steps with no counting between them are one jump, in which a return cancels its fall.
  void match_jump() {
    if (!jump_index_) {
      return;
    }
    const size_t index = *std::exchange(jump_index_, std::nullopt);
    const int64_t step_ml = steps_ml_[index];
    if (step_ml > 0) {
      // A jump by most of the range is also a fall across its end.
      if (step_ml < range_ml_ && step_ml > range_ml_ / 2) {
        match_earlier_rise(index, range_ml_ - step_ml);
      }
      match_later_rise(index);
    }
    int64_t lowest_ml = 0;
    for (const auto& [offset_ml, is_placeholder] : std::exchange(jump_readings_, {})) {
      if (const int64_t fall_ml = lowest_ml - std::max(offset_ml, step_ml); fall_ml > 0) {
        open_falls_.push_back({index, fall_ml, match_earlier_rise(index, fall_ml)});
        lowest_ml -= fall_ml;
      } else if (step_ml >= 0 && offset_ml > step_ml && !is_placeholder) {
        open_falls_.push_back({index, offset_ml - step_ml});  // That may have been the true count.
      }
    }
  }

  std::optional<size_t> match_earlier_rise(size_t fall_index, int64_t fall_ml) {
    const auto get_unmatched_ml = [&](size_t index) { return steps_ml_[index] - matched_ml_[index]; };
    // A preset to any other count may be the correction of a wrong value.
    if (intervals_[fall_index].is_reset && intervals_[fall_index].ends_on_placeholder) {
      return std::nullopt;
    }
    std::optional<size_t> nearest;
    for (size_t index = fall_index; index-- > 0 && is_recent(index, fall_index);) {
      if (get_unmatched_ml(index) >= fall_ml &&
          (!nearest || get_unmatched_ml(index) < get_unmatched_ml(*nearest))) {
        nearest = index;
      }
    }
    if (nearest) {
      matched_ml_[*nearest] += fall_ml;
    }
    return nearest;
  }

  // Each fall competes for the first rise after it that is large enough, the newest fall first.
  void match_later_rise(size_t index) {
    int64_t rise_ml = steps_ml_[index];
    for (size_t fall_index = open_falls_.size(); fall_index-- > 0;) {
      Fall& fall = open_falls_[fall_index];
      const bool has_counted = std::exchange(fall.has_later_rise, true);
      const bool is_reversed =
          rise_ml >= (has_suspect_rise(fall) ? fall.size_ml : get_min_return_ml(fall.size_ml)) &&
          (!has_counted || is_recent(fall.index, index));
      if (is_reversed && (!fall.rise_index ||
                          std::abs(rise_ml - fall.size_ml) <= steps_ml_[*fall.rise_index] - fall.size_ml)) {
        if (has_suspect_rise(fall) && is_recent(*fall.rise_index, index)) {
          matched_ml_[*fall.rise_index] -= fall.size_ml;
        }
        matched_ml_[index] += fall.size_ml;
        rise_ml -= fall.size_ml;
      }
      if (is_reversed || !is_recent(fall.index, index)) {
        open_falls_.erase(open_falls_.begin() + static_cast<ptrdiff_t>(fall_index));
      }
    }
    matched_ml_[index] += std::exchange(open_range_, {}).contains(rise_ml) ? rise_ml : 0;
  }

  std::span<MeterInterval> intervals_;
  RiseRange open_range_;
  std::vector<int64_t> steps_ml_;    // For each interval. The first of a jump has the sum.
  std::vector<int64_t> matched_ml_;  // For each interval: the part of its rise that may be no water.
  std::vector<Fall> open_falls_;
  std::vector<size_t> placeholder_indices_;  // Of the steps onto a placeholder that may be no count.
  std::optional<size_t> change_index_;       // Of the last step other than 0.
  std::optional<size_t> jump_index_;         // Of the first step of a jump that may go on.
  // Its readings less the one before it, and whether each is a placeholder.
  std::vector<std::pair<int64_t, bool>> jump_readings_;
  bool is_on_placeholder_ = false;
  int64_t range_ml_ = 0;  // 0 before the first wrap.
};

}  // namespace

RiseRange match_falls(std::span<MeterInterval> intervals, RiseRange open_range) {
  return FallMatcher(intervals, open_range).match_all();
}

}  // namespace stormmesh
