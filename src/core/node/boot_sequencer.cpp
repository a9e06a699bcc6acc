#include "core/node/boot_sequencer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/protocol/clock_epochs.h"
#include "core/protocol/planted_bug.h"

namespace stormmesh {
namespace {

// How long a site with a count waits for the historian.
constexpr Duration kAnswerTimeout{10'000};
constexpr Duration kRequestPeriod{1000};
constexpr Duration kAnnouncementPeriod{25'000};

// The file starts with the bare count of its first format, which stands until the checked one is written.
using CheckedCount = std::array<uint32_t, 2>;  // The count and its complement.
constexpr uint64_t kCheckedCountOffset = sizeof(uint32_t);
// The file holds all that twice, in different pages.
constexpr std::array<uint64_t, 2> kCopyOffsets{0, kDiskPageSize};

}  // namespace

BootSequencer::BootSequencer(Disk& counter_disk, uint64_t seed, Duration min_answer_timeout)
    : disk_(counter_disk), min_answer_timeout_(min_answer_timeout), boot_id_(seed) {
  read_count();
}

bool BootSequencer::read_count() {
  if (is_count_read_) {
    return true;
  }
  bool has_failed_read = false;
  for (const uint64_t offset : kCopyOffsets) {
    std::array<uint8_t, kCheckedCountOffset + sizeof(CheckedCount)> bytes{};
    if (!read_with_retries(disk_, offset, bytes)) {
      has_failed_read = true;
      continue;
    }
    const auto [bare_count, count, complement] = std::bit_cast<std::array<uint32_t, 3>>(bytes);
    const bool is_checked = complement == ~count;
    if (is_checked || (offset == 0 && count == 0 && complement == 0 && bare_count > 0)) {
      count_ = std::max(count_, is_checked ? count : bare_count);
      has_count_ = is_count_read_ = true;
      is_count_from_operator_ = false;
    }
  }
  is_count_read_ = is_count_read_ || !has_failed_read;
  return is_count_read_;
}

bool BootSequencer::raise_count(uint32_t epoch) {
  count_ = std::max(count_, epoch);
  has_count_ = true;
  const auto write_copy = [&](uint64_t offset) {
    return disk_.write(offset + kCheckedCountOffset, std::bit_cast<std::array<uint8_t, sizeof(CheckedCount)>>(
                                                         CheckedCount{count_, ~count_}));
  };
  return read_count() && std::ranges::count_if(kCopyOffsets, write_copy) > 0 && disk_.sync();
}

void BootSequencer::set_last_epoch(uint32_t epoch) {
  is_count_from_operator_ = !has_count_;
  raise_count(epoch);
}

std::optional<BootState> BootSequencer::try_boot(Duration uptime, int64_t wall_ms, BootCounter& io_module) {
  if (phase_ == Phase::kRunning) {
    phase_ = Phase::kReadingCounter;
  }
  if (uptime < next_attempt_) {
    return std::nullopt;
  }
  if (phase_ == Phase::kReadingCounter) {
    ++boot_id_;
    if (!read_count() && !io_module.is_counter_permanent()) {
      return delay_attempt(uptime, Blocker::kCounterDisk);
    }
    if (!compare_counts(uptime, io_module)) {
      return delay_attempt(uptime, Blocker::kIoModule);
    }
  }
  if (phase_ == Phase::kAwaitingAnswer) {
    const bool trusts_any_count = is_bug_planted("boot_without_epoch_answer");
    // Without a count, a clock that is set back would give two new disks the same epoch.
    if (uptime < answer_deadline_ || (!has_count_ && !trusts_any_count)) {
      blocker_ = Blocker::kHistorian;
      return std::nullopt;
    }
    count_ = trusts_any_count ? count_ : choose_clock_epoch(wall_ms, count_) - 1;
    phase_ = Phase::kWritingCounter;
  }
  return write_counts(uptime, io_module);
}

// Returns false if the I/O module does not answer.
bool BootSequencer::compare_counts(Duration uptime, BootCounter& io_module) {
  const std::optional<uint32_t> module_count = io_module.read_last_epoch();
  if (!module_count) {
    return false;
  }
  is_counter_permanent_ = io_module.is_counter_permanent();
  const bool is_confirmed = std::exchange(is_count_from_operator_, false) || is_counter_permanent_ ||
                            (has_count_ && *module_count == count_ && count_ > 0);
  phase_ = is_confirmed ? Phase::kWritingCounter : Phase::kAwaitingAnswer;
  count_ = std::max(count_, *module_count);
  has_count_ = has_count_ || count_ > 0;
  answer_deadline_ = uptime + std::max(kAnswerTimeout, min_answer_timeout_);
  next_request_ = uptime;
  return true;
}

std::optional<BootState> BootSequencer::write_counts(Duration uptime, BootCounter& io_module) {
  const bool has_hardware_counter = io_module.has_boot_counter();
  // The disk is tried first, so that a failing one does not use up an epoch with each attempt.
  if (!has_hardware_counter && !raise_count(count_)) {
    return delay_attempt(uptime, Blocker::kCounterDisk);
  }
  const std::optional<BootState> state = io_module.start_boot(count_);
  if (!state) {
    return delay_attempt(uptime, Blocker::kIoModule);
  }
  if (!raise_count(state->epoch) && !has_hardware_counter) {
    return delay_attempt(uptime, Blocker::kCounterDisk);
  }
  phase_ = Phase::kRunning;
  blocker_ = Blocker::kNone;
  answer_deadline_ = uptime + kAnswerTimeout;
  next_request_ = uptime;
  return state;
}

std::nullopt_t BootSequencer::delay_attempt(Duration uptime, Blocker blocker) {
  blocker_ = blocker;
  next_attempt_ = uptime + kSamplePeriod;
  return std::nullopt;
}

std::optional<EpochRequest> BootSequencer::take_request(Duration uptime) {
  if (!has_requests() || uptime < next_request_) {
    return std::nullopt;
  }
  next_request_ =
      uptime + (uptime < answer_deadline_ || needs_epoch() ? kRequestPeriod : kAnnouncementPeriod);
  return EpochRequest{needs_epoch(), phase_ == Phase::kRunning ? count_ : 0, static_cast<int64_t>(boot_id_)};
}

bool BootSequencer::handle_answer(const EpochAnswer& answer) {
  if (phase_ == Phase::kAwaitingAnswer) {
    count_ = std::max(count_, answer.highest_epoch);
    phase_ = Phase::kWritingCounter;
    return false;
  }
  // An upper bound answers a request from before this boot.
  if (!has_requests() || answer.is_upper_bound || answer.highest_epoch < count_) {
    return false;
  }
  answer_deadline_ = {};
  if (answer.highest_epoch == count_) {
    return false;
  }
  raise_count(answer.highest_epoch);
  phase_ = Phase::kReadingCounter;
  return true;
}

Duration BootSequencer::get_timeout(Duration uptime, bool is_running) const {
  return std::min(is_running ? Duration::max() : kRequestPeriod,
                  has_requests() ? next_request_ - uptime : Duration::max());
}

}  // namespace stormmesh
