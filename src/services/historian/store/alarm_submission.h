// What passes between `watch` and a historian for alarm actions, on Channel::kAlarmActions.
#pragma once

#include <cstdint>
#include <vector>

#include "platform/support/serialiser.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

// One action on several occurrences. Its sender repeats it until it has an answer.
struct AlarmSubmission {
  // So that it fits into a datagram.
  static constexpr size_t kMaxOccurrenceCount = 24;

  uint64_t nonce = 0;
  AlarmActionKind kind = AlarmActionKind::kAcknowledge;
  std::string author;
  int64_t time_ms = 0;
  int64_t until_ms = 0;
  std::vector<AlarmOccurrence> occurrences;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nonce, self.kind, self.author, self.time_ms, self.until_ms,
                    self.occurrences);
  }
};

// The submission with this nonce is durable.
struct AlarmAnswer {
  uint64_t nonce = 0;
};

}  // namespace stormmesh
