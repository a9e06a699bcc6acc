// P1: what a site remembers of one actuator's I/O module, to tell how its registers have changed without a
// command.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "core/protocol/order_registers.h"
#include "core/protocol/record.h"

namespace stormmesh {

class ModuleHistory {
 public:
  // For each kBoot record in the log and each other record of the actuator, oldest first.
  // `counter_offset_ms` is that of this boot's Sample.
  void recall_record(const Record& record, uint32_t counter_offset_ms);
  // In that order too, for each range of records that is lost.
  void recall_missing_records();
  // In its place for unreadable ones. They may hold a lockout, which a repair of the earlier words would hide
  // from a later boot that can read it.
  void recall_unreadable_records();
  // For a boot whose own kBoot record reports lost records, and may not be durable yet.
  void assume_lost_records() { may_have_missed_latch_ = true; }
  // Whether the log shows that the counter has not run with the site's clock since the words with `version`
  // were stored.
  bool may_counter_have_jumped(uint32_t version) const {
    return version == previous_.version && has_counter_offset_changed_;
  }
  // For the first sample of a boot.
  void recall_site_latch_end(const Sample& sample, uint8_t actuator_index);

  // Returns the repair that `sample` calls for; see find_repair. The end of a latch is returned only once.
  // `has_counter_restarted` since the previous sample, or since the previous boot.
  std::optional<ReceivedOrder> observe_sample(const Sample& sample, uint8_t actuator_index,
                                              bool has_counter_restarted);
  // These two are for what this boot has logged.
  void record_release(uint32_t base_version) { may_be_released_ |= base_version == previous_.version; }
  void record_report(const OrderSet& held) { is_latch_logged_ = held.is_locked_out; }

  // Returns once whether the latch that a repair ends is missing from the log.
  bool take_unreported_latch() { return std::exchange(has_unreported_latch_, false); }
  // Whether a latch that was set at the site may have held at or after `time_ms` on the I/O clock.
  bool was_latched_at_site_since(int64_t time_ms) const {
    return is_site_latch(previous_.ids[0]) || time_ms <= site_latch_end_ms_;
  }
  // Whether the module may have lost an override to a latch before this boot, with the override's reports
  // among lost records. It looks the same if it has had no order.
  bool may_have_missed_latch() const { return may_have_missed_latch_; }

 private:
  void recall_report(const Record& record, uint32_t counter_offset_ms);
  void store_orders(const OrderSet& held);

  OrderSet previous_;                     // With the lockouts that a repair has yet to restore.
  uint32_t unflagged_site_latch_id_ = 0;  // Of the last such latch in the log; 262807e set no kSiteLatchFlag.
  bool may_be_released_ : 1 = false;  // A release for `previous_` is logged, or may be among lost records.
  bool has_unreported_latch_ = false;
  bool is_latch_logged_ : 1 = false;
  bool is_loss_logged_ : 1 = false;  // An earlier boot has reported that the module lost `previous_`.
  bool is_site_latch_last_logged_ : 1 = false;  // The log has no later report of any order.
  bool may_have_missed_latch_ : 1 = false;
  bool has_boot_stored_words_ : 1 = false;  // By the replayed records of that boot so far.
  bool has_counter_offset_changed_ : 1 = false;
  bool has_counter_restarted_ : 1 = false;  // Since the words of `previous_` were stored.
  int64_t site_latch_end_ms_ = kNeverMs;
};

}  // namespace stormmesh
