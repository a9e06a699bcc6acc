// One directed radio link under datagram faults. Simulated frames normally travel without a message
// integrity code, since nothing can alter them; on this link they are sealed, attacked and opened by
// the code that real processes use.
#pragma once

#include <cstdint>
#include <vector>

#include "runtime/datagram.h"
#include "runtime/datagram_faults.h"
#include "runtime/frame_inbox.h"

namespace stormmesh {

class FaultyLink {
 public:
  FaultyLink(SiteIndex sender, SiteIndex receiver, uint64_t seed);

  // Returns the frames that the receiver accepts. None arrives earlier than `frame`.
  std::vector<Frame> carry(const Frame& frame, const DatagramFaultRates& rates);
  int64_t get_rejected_count() const { return rejected_count_; }

 private:
  SecureLink sending_end_;
  SecureLink receiving_end_;
  DatagramFaultInjector injector_;
  int64_t rejected_count_ = 0;
};

}  // namespace stormmesh
