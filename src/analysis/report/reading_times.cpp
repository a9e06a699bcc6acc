#include "analysis/report/reading_times.h"

#include <algorithm>

namespace stormmesh {
namespace {

int64_t sum_duration_ms(std::span<const BootDates> boots) {
  int64_t sum_ms = 0;
  for (const BootDates& boot : boots) {
    sum_ms += boot.last_ms - boot.first_ms;
  }
  return sum_ms;
}

bool can_move(std::span<const BootDates> boots) {
  return !boots.empty() && std::ranges::none_of(boots, &BootDates::is_lead_known);
}

}  // namespace

// Where time goes back, the clock has gone forward by as much at another boot, before or after. That shows as
// a long gap. The one that is the fewest boots away is taken for it, and the boots between the two are moved.
void estimate_unknown_leads(std::span<BootDates> boots, int64_t now_ms) {
  const size_t count = boots.size();
  // Before the boot with that index.
  const auto get_gap_ms = [&](size_t index) {
    return index == 0
               ? INT64_MAX
               : (index == count ? now_ms : boots[index].get_start_ms()) - boots[index - 1].get_end_ms();
  };
  for (size_t index = 1; index <= count; ++index) {
    const int64_t overlap_ms = -get_gap_ms(index);
    if (overlap_ms <= 0) {
      continue;
    }
    size_t first = index;
    size_t end = index;
    while (get_gap_ms(first) < overlap_ms) {
      --first;
    }
    while (end <= count && get_gap_ms(end) < overlap_ms) {
      ++end;
    }
    const std::span earlier = boots.subspan(first, index - first);
    const std::span later = boots.subspan(index, end <= count ? end - index : 0);
    // The time before the first boot is no evidence, so it loses a tie, and against boots that ran less long.
    const bool is_later_likelier =
        later.size() < earlier.size() + (first == 0 && end < count ? 1 : 0) ||
        (first == 0 && end < count && sum_duration_ms(later) < sum_duration_ms(earlier));
    const bool was_behind = can_move(later) && (is_later_likelier || !can_move(earlier));
    if (was_behind || can_move(earlier)) {
      for (BootDates& boot : was_behind ? later : earlier) {
        boot.lead_ms += was_behind ? -overlap_ms : overlap_ms;
      }
    }
  }
}

}  // namespace stormmesh
