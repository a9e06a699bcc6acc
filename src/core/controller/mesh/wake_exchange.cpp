#include "core/controller/mesh/wake_exchange.h"

#include <algorithm>
#include <bit>

#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// Two rest times within this count as the same, so the causes of one flood do not start one each.
constexpr Duration kTolerance{30'000};
// The first interval between repeats, which then doubles: to wake the mesh, and to keep it awake.
constexpr ShortDuration kFirstWakeRepeat{1'500};
constexpr ShortDuration kFirstRenewalRepeat{15'000};
constexpr ShortDuration kMaxRepeat{30'000};
// A renewal that has travelled for this part of the rest delay goes on as fast as a wake, so that it reaches
// the end of a deep sewer before that rests.
constexpr int kSlowRenewalDivisor = 6;

// Other sites only pass a cause of their own, or of their branches, on to the parent.
bool needs_rest_time(const SiteConfig& config) {
  return config.mesh.takes_leases || config.parent_index == kNoNeighbour || config.rain.zone ||
         std::ranges::any_of(config.neighbours, &NeighbourConfig::reports_rain);
}

}  // namespace

WakeExchange::WakeExchange(const SiteConfig& config, Instant now)
    : delay_(static_cast<int32_t>(1000 * config.tuning->rest_delay_s)), repeat_(kFirstRenewalRepeat) {
  for (size_t index = 0; index < config.neighbours.size() && config.mode != SiteMode::kLocal; ++index) {
    const NeighbourConfig& neighbour = config.neighbours[index];
    const bool is_peer = index == config.parent_index || neighbour.takes_leases || neighbour.reports_rain;
    peer_mask_ |= static_cast<uint32_t>(is_peer) << index;
  }
  if (delay_ == delay_.zero()) {
    rest_time_ = Instant::max();
  } else if (config.is_owner || needs_rest_time(config)) {
    rest_time_ = now + kTolerance;
    adopt_rest_time(now, now + get_max_wake_time(), peer_mask_);
  }
}

void WakeExchange::postpone_rest(Instant now) {
  if (rest_time_ < now + delay_) {
    adopt_rest_time(now, now + get_max_wake_time(), peer_mask_);
  }
}

void WakeExchange::adopt_rest_time(Instant now, Instant rest_time, uint32_t uninformed_mask) {
  const bool is_late = now + get_max_wake_time() - rest_time > delay_ / kSlowRenewalDivisor;
  repeat_ = rest_time_ <= now || is_late ? kFirstWakeRepeat : std::min(repeat_, kFirstRenewalRepeat);
  rest_time_ = rest_time;
  pending_mask_ = uninformed_mask;
  if (pending_mask_ != 0) {
    schedule_frame(now);
  }
}

void WakeExchange::handle_frame(const SiteConfig& config, Instant now, Instant built_at,
                                uint8_t neighbour_index, FrameWake wake) {
  const bool is_from_child =
      neighbour_index < config.neighbours.size() && config.neighbours[neighbour_index].is_child;
  if ((!is_from_child && neighbour_index != config.parent_index) || delay_ == delay_.zero() ||
      is_bug_planted("ignore_wake_frames")) {
    return;
  }
  const uint32_t bit = 1U << neighbour_index;
  const Instant rest_time =
      built_at + std::min<Duration>(std::chrono::seconds(wake.remaining_s), get_max_wake_time());
  if (rest_time > std::max(now, rest_time_) + kTolerance && (is_from_child || needs_rest_time(config))) {
    adopt_rest_time(now, rest_time, peer_mask_ & ~bit);
  } else if (rest_time + kTolerance >= rest_time_) {
    pending_mask_ &= ~bit;
  }
  if ((wake.requested_sites & get_address_bit(config.site)) != 0 && now < rest_time_) {
    schedule_frame(now);
    is_answer_due_ = true;
  } else if (pending_mask_ == 0 && !is_answer_due_) {
    due_ = Instant::max();
  }
}

std::optional<FrameWake> WakeExchange::take_frame_part(const SiteConfig& config, Instant now) {
  if (due_ > now + repeat_ / 3) {
    return std::nullopt;
  }
  pending_mask_ = now < rest_time_ ? pending_mask_ : 0;
  is_answer_due_ = false;
  due_ = pending_mask_ != 0 ? now + repeat_ : Instant::max();
  repeat_ = std::min(2 * repeat_, kMaxRepeat);
  const Duration remaining = std::max(Duration(0), rest_time_ - now);
  FrameWake wake{.remaining_s = static_cast<uint16_t>(remaining.count() / 1000)};
  for (uint32_t mask = pending_mask_; mask != 0; mask &= mask - 1) {
    wake.requested_sites |= get_address_bit(config.neighbours[std::countr_zero(mask)].site);
  }
  return wake;
}

}  // namespace stormmesh
