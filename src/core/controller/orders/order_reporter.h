// P1, P2: keeps the log in step with one actuator's order registers. Each change is logged as the outcomes
// that the registers prove, and then as a report of the orders in force.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/event_log/event_log.h"
#include "core/protocol/order_registers.h"
#include "core/protocol/status_entry.h"

namespace stormmesh {

class OrderReporter {
 public:
  // For a boot other than the first: its predecessor may have changed the registers without logging it.
  void schedule_first_report() { report_due_ms_ = 0; }
  // For each record with the actuator's index, oldest first.
  void replay_record(const Record& record);
  // In that order too, for each range of records that is lost or unreadable.
  void replay_missing_records() { may_lack_records_ = true; }

  // Before the first sample after a gap in which the PLC may have executed an override, and been replaced.
  void record_unseen_override() { has_unseen_override_ = true; }
  bool has_unseen_override() const { return has_unseen_override_; }
  void clear_unseen_override() { has_unseen_override_ = false; }
  // For each sample.
  void observe_local_latch(const ActuatorReading& reading, int64_t time_ms) {
    // A new PLC does not know when the old one's latch was cleared. It also starts from version 0 again, for
    // which a copy of the old one's first override may be in transit.
    const bool is_plc_new = reading.has_control_block &&
                            (reading.orders.local_latch_count < local_latch_count_ ||
                             (reading.orders.version == 0 && (logged_.version != 0 || has_unseen_override_)));
    has_unseen_override_ = has_unseen_override_ && !reading.has_control_block;
    local_latch_change_ms_ =
        std::max(is_plc_new ? time_ms : local_latch_change_ms_, reading.orders.local_latch_change_ms);
  }
  // For an override that was given at `time_ms` on the I/O clock.
  bool may_precede_local_latch(int64_t time_ms) const { return time_ms <= local_latch_change_ms_; }

  // After the replay: adds those lockouts of a stored report's `ids` that both the log and the PLC lack.
  void recall_lockouts(std::span<const uint32_t> ids, const OrderRegisters& registers);
  const OrderSet& get_logged_set() const { return logged_; }
  // Returns a logged lockout that has left the PLC without an order and has a free slot, or 0.
  uint32_t find_lost_lockout(const OrderRegisters& registers);
  bool has_logged(const OrderSet& held) const { return held == logged_; }
  // Whether the last report shows no order and no local latch, past or present.
  bool is_blank() const { return has_logged({}) && local_latch_count_ == 0; }
  // The version for which the historian can have signed an order.
  uint32_t get_version() const { return logged_.version; }

  // For an order that is about to be commanded. It gets an outcome even if it was the PLC's last order too.
  void expect_order(uint32_t id) { last_order_id_ = last_order_id_ != id ? last_order_id_ : 0; }

  // For a historian that has not seen the present registers.
  void request_report();
  bool is_report_requested() const { return is_report_requested_; }
  // While `is_restoring`, it reports an empty PLC. Returns whether it appended a record.
  bool log_changes(const Sample& sample, uint8_t actuator_index, bool is_restoring, EventLog& log);

  std::optional<StatusEntry> find_report_entry(SiteIndex site, uint8_t actuator_index, uint32_t epoch) const;

 private:
  void replay_report(const Record& record);
  void log_outcomes(const Sample& sample, uint8_t actuator_index, EventLog& log) const;

  int64_t local_latch_change_ms_ = kNeverMs;
  int64_t reported_ms_ = kNeverMs;
  int64_t report_due_ms_ = INT64_MAX;  // When to repeat the report if nothing changes.
  OrderSet logged_;                    // The last report other than that of a restoration.
  uint32_t report_sequence_ = 0;       // Of its first record, if this boot has logged it and nothing since.
  uint32_t last_order_id_ = 0;         // These two are the registers' at that report.
  uint16_t local_latch_count_ = 0;
  uint8_t lost_bits_ = 0;  // By the index in `logged_.ids`.
  bool is_loss_reported_ : 1 = false;
  bool is_report_requested_ : 1 = false;
  bool has_unseen_override_ : 1 = false;
  bool may_lack_records_ : 1 = false;  // After the report of `logged_`.
};

}  // namespace stormmesh
