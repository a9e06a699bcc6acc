#include "simulator/faulty_link.h"

#include <algorithm>
#include <array>

namespace stormmesh {
namespace {

constexpr uint64_t kDatagramStream = 0x6461746167;  // "datag"
constexpr int64_t kMicrosecondsPerMs = 1000;
constexpr int64_t kBeforeRunUs = -1;

}  // namespace

FaultyLink::FaultyLink(SiteIndex sender, SiteIndex receiver, uint64_t seed)
    : sending_end_(derive_link_key({}, seed, sender, receiver), sender, receiver, kBeforeRunUs),
      receiving_end_(derive_link_key({}, seed, sender, receiver), receiver, sender, kBeforeRunUs),
      injector_(derive_seed(derive_seed(derive_seed(seed, kDatagramStream), sender), receiver)) {}

std::vector<Frame> FaultyLink::carry(const Frame& frame, const DatagramFaultRates& rates) {
  std::array<uint8_t, kMaxPayloadSize + kDatagramOverheadBytes> buffer{};
  const auto sealed = sending_end_.seal(frame.slot_ms * kMicrosecondsPerMs, frame.get_payload(), buffer);
  std::vector<Frame> accepted;
  for (const DatagramFaultInjector::Bytes& datagram : injector_.inject(sealed, rates)) {
    if (const std::optional<OpenedDatagram> opened = receiving_end_.open(datagram)) {
      accepted.push_back({.slot_ms = opened->stamp_us / kMicrosecondsPerMs,
                          .arrival_ms = frame.arrival_ms,
                          .size = static_cast<uint8_t>(opened->payload.size())});
      std::ranges::copy(opened->payload, accepted.back().bytes.begin());
    } else {
      ++rejected_count_;
    }
  }
  return accepted;
}

}  // namespace stormmesh
