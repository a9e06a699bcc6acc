// P1: a second copy, in the superblock, of each actuator's last report with a lockout. It restores a lockout
// that the PLC has lost and whose only report is in an unreadable or damaged part of the ring.
#pragma once

#include <array>
#include <cstdint>

#include "core/controller/platform.h"
#include "core/protocol/order_registers.h"
#include "core/protocol/record.h"

namespace stormmesh {

struct LockoutCopy {
  // Zeros for an actuator that is not locked out.
  struct Report {
    uint32_t version = 0;
    std::array<uint32_t, kMaxLockoutCount> ids{};
  };

  RecordKey next_key;  // Records from this key on are newer than the copy.
  std::array<Report, kMaxActuators> reports{};

  // Whether `record` shows that the report of its actuator no longer holds, as after a failed write.
  bool is_outdated_by(const Record& record) const;
};

class LockoutStore {
 public:
  explicit LockoutStore(Disk& disk) : disk_(disk) {}

  // Zeros if the disk holds none.
  LockoutCopy read_copy();
  // Writes only a change, which the log's next commit syncs. After a failure the next call tries again.
  void write_copy(const LockoutCopy& copy);

 private:
  Disk& disk_;
  uint32_t stored_checksum_ = 0;  // Of the reports; 0 if they are zeros.
};

}  // namespace stormmesh
