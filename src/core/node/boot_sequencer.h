// P2: gives each boot an epoch that the site has never used.
//
// The disk and the PLC each keep a count, and either may be new or old. So a boot takes the next epoch only
// if the two agree, or once the historian has said which epochs it knows. If no answer comes, it skips ahead
// of its counts, and the clock can only raise that epoch. With no count at all it waits for the historian. A
// running boot keeps announcing its epoch, and is replaced if the historian knows another boot with that
// epoch or a higher one.
#pragma once

#include <cstdint>
#include <optional>

#include "core/node/devices.h"

namespace stormmesh {

struct EpochRequest {
  bool needs_epoch = false;    // Neither the disk nor the I/O module has a count.
  uint32_t running_epoch = 0;  // 0 before the boot.
  int64_t boot_id = 0;         // Random, to tell two boots apart. 0 from the first release.
  // P1: a disk that comes back with an earlier file must not control. The host sets these two.
  uint32_t config_version = 0;
  bool is_config_installed = false;  // By an operator, during this process. It replaces even a later version.

  static void transfer_fields(auto& archive, auto& self) {
    archive.transfer(self.needs_epoch);
    archive.transfer(self.running_epoch);
    archive.transfer(self.boot_id);
    archive.transfer(self.config_version);
    archive.transfer(self.is_config_installed);
  }
};

struct EpochAnswer {
  uint32_t highest_epoch = 0;
  bool is_upper_bound = false;  // It answers `needs_epoch`, and no boot need have used `highest_epoch`.
  uint32_t config_version = 0;  // The latest that the site has announced. 0 if unknown.

  static void transfer_fields(auto& archive, auto& self) {
    archive.transfer(self.highest_epoch);
    archive.transfer(self.is_upper_bound);
    archive.transfer(self.config_version);
  }
};

// One for each process or power cycle. Every `uptime` counts from the construction.
class BootSequencer {
 public:
  enum class Blocker : uint8_t { kNone, kHistorian, kCounterDisk, kIoModule };

  // `counter_disk` is overwritten in place, so a full disk allows a boot. `seed` is random, and never from a
  // clock. `min_answer_timeout` is for a host whose clock runs faster than the historian can start.
  BootSequencer(Disk& counter_disk, uint64_t seed, Duration min_answer_timeout = {});

  // The operator's word that the site has used no epoch above `epoch`. With an empty disk, the next boot does
  // not wait for the historian.
  void set_last_epoch(uint32_t epoch);

  // Call it until it returns a state, and again for each reboot. `wall_ms` counts from the deployment's
  // start.
  std::optional<BootState> try_boot(Duration uptime, int64_t wall_ms, BootCounter& io_module);
  // Why the last attempt failed.
  Blocker get_blocker() const { return blocker_; }

  // What to send to the historian now, if anything.
  std::optional<EpochRequest> take_request(Duration uptime);
  // Whether only the historian or set_last_epoch can let the site boot.
  bool needs_epoch() const { return !has_count_ && phase_ == Phase::kAwaitingAnswer; }
  // Returns whether the running boot must be replaced.
  bool handle_answer(const EpochAnswer& answer);
  // The longest time until the next call of take_request() and, without a running boot, try_boot().
  Duration get_timeout(Duration uptime, bool is_running) const;

 private:
  enum class Phase : uint8_t { kReadingCounter, kAwaitingAnswer, kWritingCounter, kRunning };

  // Returns whether the disk has been read, by this call or an earlier one.
  bool read_count();
  bool compare_counts(Duration uptime, BootCounter& io_module);
  std::optional<BootState> write_counts(Duration uptime, BootCounter& io_module);
  std::nullopt_t delay_attempt(Duration uptime, Blocker blocker);
  bool has_requests() const {
    return phase_ == Phase::kAwaitingAnswer || (phase_ == Phase::kRunning && !is_counter_permanent_);
  }
  // Returns whether the count is durable.
  bool raise_count(uint32_t epoch);

  Disk& disk_;
  Duration min_answer_timeout_;
  uint32_t count_ = 0;  // The highest epoch that may have been used.
  bool has_count_ = false;
  bool is_count_read_ = false;
  bool is_count_from_operator_ = false;
  bool is_counter_permanent_ = false;
  Phase phase_ = Phase::kReadingCounter;
  Blocker blocker_ = Blocker::kNone;
  uint64_t boot_id_;
  Duration answer_deadline_{0};  // Requests are frequent until then.
  Duration next_request_{0};
  Duration next_attempt_{0};
};

}  // namespace stormmesh
