#include "core/controller/uplink/downlink_relay.h"

#include <algorithm>

namespace stormmesh {
namespace {

struct Repetition {
  uint8_t count;
  uint32_t spacing_ms;  // Longer than a usual loss burst.
};

constexpr std::array kRepetitions{
    // Receipts. At 30% loss in bursts of 2 s, a hop fails once in 120 floods.
    Repetition{4, 5000},
    // An order's city-wide flood: once in 15,000.
    Repetition{8, 5000},
    // An order along its route: once in 50,000, or once in 1,500 if a full queue drops it after 8.
    Repetition{12, 2500}};
// Holds a site's broadcasts to 4% of the channel: a frame lasts 4 ms at 250 kbit/s.
constexpr Duration kFrameSpacing{100};

uint8_t get_repetition_index(const Downlink& downlink) {
  if (std::holds_alternative<Receipts>(downlink.body)) {
    return 0;
  }
  return downlink.order_relay_bits == kAllRelayBits ? 1 : 2;
}

uint32_t clamp_age_ms(Duration age) { return std::clamp<int64_t>(age.count(), 0, UINT32_MAX); }

}  // namespace

bool DownlinkRelay::accept(Instant now, const Downlink& downlink, Instant sent_at, SiteIndex site) {
  if (std::ranges::find(serials_, downlink.serial) != serials_.end()) {
    return false;
  }
  serials_[next_serial_index_] = downlink.serial;
  next_serial_index_ = (next_serial_index_ + 1) % kSerialCapacity;
  if ((downlink.get_relay_bits() & get_relay_bit(site)) == 0 || downlink.hop_limit == 0) {
    return true;
  }
  // A full queue drops the message that has been repeated for longest, which has most likely arrived.
  const auto compute_repeated_ms = [](const Entry& entry) {
    return entry.broadcast_count * kRepetitions[entry.repetition_index].spacing_ms;
  };
  Entry& entry = queued_count_ < kQueueCapacity ? queue_[queued_count_++]
                                                : *std::ranges::max_element(queue_, {}, compute_repeated_ms);
  entry = {.sent_at = sent_at,
           .due_age_ms = clamp_age_ms(now - sent_at),
           .repetition_index = get_repetition_index(downlink)};
  Downlink relayed = downlink;
  --relayed.hop_limit;
  entry.frame_size = encode_downlink(relayed, entry.frame);
  return true;
}

Instant DownlinkRelay::get_transmit_time() const {
  Instant time = Instant::max();
  for (const Entry& entry : std::span(queue_).first(queued_count_)) {
    time = std::min(time, entry.get_due_time());
  }
  return std::max(time, earliest_frame_time_);
}

size_t DownlinkRelay::build_frame(Instant now, std::span<uint8_t> payload) {
  Entry& entry = *std::ranges::min_element(std::span(queue_).first(queued_count_), {}, &Entry::get_due_time);
  const Repetition repetition = kRepetitions[entry.repetition_index];
  Downlink downlink = decode_downlink(std::span(entry.frame).first(entry.frame_size)).value_or(Downlink{});
  downlink.age_ms = clamp_age_ms(now - entry.sent_at);
  entry.due_age_ms = clamp_age_ms(now - entry.sent_at + Duration(repetition.spacing_ms));
  earliest_frame_time_ = now + kFrameSpacing;
  const size_t size = encode_downlink(downlink, payload);
  if (++entry.broadcast_count == repetition.count) {
    entry = queue_[--queued_count_];
  }
  return size;
}

}  // namespace stormmesh
