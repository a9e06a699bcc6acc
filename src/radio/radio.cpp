#include "radio/radio.h"

namespace stormmesh {
namespace {

// 2^macMinBE slots, with IEEE 802.15.4's default macMinBE of 3.
constexpr uint64_t kBackoffSlotCount = 8;
// How long past its hop delay a slot's occupancy is kept, for a host that delivers late.
constexpr int64_t kOccupancyRetentionMs = 20'000;

}  // namespace

Radio::Radio(const RadioConfig& config, std::span<const RadioLink> links)
    : can_collide_(config.can_collide),
      loss_seed_(mix_bits(config.seed)),
      random_(config.seed),
      config_(config) {
  links_.reserve(links.size());
  for (const RadioLink& link : links) {
    links_.emplace_back(link.mean_loss, config.burst_ms);
  }
}

// The backoff is a function of the time, so that asking twice gives the same slot.
int64_t Radio::get_backoff_slot_ms(int64_t from_ms) const {
  const int64_t first_slot = (from_ms + config_.slot_ms - 1) / config_.slot_ms;
  const auto backoff = static_cast<int64_t>(mix_bits(config_.seed + first_slot) % kBackoffSlotCount);
  return (first_slot + backoff) * config_.slot_ms;
}

void Radio::occupy_slot(int64_t slot_ms) {
  const int64_t oldest_ms = slot_ms - config_.max_hop_delay_ms - kOccupancyRetentionMs;
  occupied_slots_ms_.erase(occupied_slots_ms_.begin(),
                           std::ranges::lower_bound(occupied_slots_ms_, oldest_ms));
  occupied_slots_ms_.insert(std::ranges::upper_bound(occupied_slots_ms_, slot_ms), slot_ms);
}

size_t Radio::count_occupants(int64_t slot_ms) const {
  return std::ranges::equal_range(occupied_slots_ms_, slot_ms).size();
}

}  // namespace stormmesh
