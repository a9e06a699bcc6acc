// P3: keeps the PLC's count of program starts across boots. A PLC that has started again while its controller
// was down may have had no power, and then its meters have counted nothing.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "core/controller/safety/verdict_store.h"

namespace stormmesh {

class PlcStartStore {
 public:
  // For each sample with readings. True only for the first; StopDetector judges the later ones.
  bool detect_restart(Disk& disk, std::optional<uint32_t> start_count) {
    if (std::exchange(has_read_, true)) {
      return false;
    }
    const uint32_t stored_count = store_.read_verdict(disk).start_count;
    return stored_count != 0 && start_count.value_or(stored_count) != stored_count;
  }

  // Once the log holds the doubt that detect_restart has raised. Syncs `disk` if the count has changed.
  void store_count(Disk& disk, uint32_t start_count) { store_.store_verdict(disk, {start_count}); }

 private:
  struct Entry {
    uint32_t start_count = 0;

    bool operator==(const Entry&) const = default;
  };

  VerdictStore<Entry, kPlcStartCountOffset, 0x50534301> store_;  // "PSC", version 1.
  bool has_read_ = false;
};

}  // namespace stormmesh
