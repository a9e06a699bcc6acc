// Takes operators' orders from their arrival until the PLC holds them, and logs what became of each.
//
// The PLC keeps the orders in force and records how each ended, since the disk may be old or empty. The log
// serves only to restore the lockouts of a PLC that has lost them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/event_log/event_log.h"
#include "core/controller/orders/lockout_store.h"
#include "core/controller/orders/order_reporter.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/order_log.h"
#include "core/protocol/order_registers.h"
#include "core/protocol/status_entry.h"

namespace stormmesh {

class OrderBook {
 public:
  OrderBook(const SiteConfig& config, Arena& arena, Disk& disk, uint32_t epoch);

  // Call it when `log` has been recovered, and again until it returns true, before check_registers.
  bool replay_reports(const EventLog& log);

  // For an authentic order of this site. An override's duration counts from `start_ms` on the I/O clock, when
  // the historian took it. The historian repeats an order that is dropped here.
  void accept(const Order& order, int64_t start_ms);
  // For an order of any site, of which the next log_orders logs a copy. Only the historian can verify it.
  void accept_copy(const SignedOrder& order);
  // Logs the accepted orders with their authors, the refusals, the accepted copies, and each change of the
  // PLC's registers. Returns whether it logged anything.
  bool log_orders(const Sample& sample, EventLog& log);

  // For a historian that has restarted: the last logged report of the actuator, if it has had an order.
  std::optional<StatusEntry> find_report_entry(SiteIndex site, uint8_t actuator_index) const {
    return actuators_[actuator_index].reporter.find_report_entry(site, actuator_index, epoch_);
  }

  // Returns whether log_orders must see `sample`, because its registers differ from the last report. A lost
  // lockout is due at once.
  bool check_registers(const Sample& sample, const EventLog& log);
  // Whether log_orders must see the next sample.
  bool has_work() const;
  // Whether check_registers would change nothing for registers that have never had an order or a latch.
  bool is_blank() const;
  // The logged order or the lost lockout that the PLC does not hold yet, or null.
  const ReceivedOrder* find_due_order(uint8_t actuator_index) const;

 private:
  enum class Stage : uint8_t { kNone, kAccepted, kLogged, kRestoring };

  struct Actuator {
    OrderReporter reporter;
    ReceivedOrder received;
    int64_t refusal_logged_ms = kNeverMs;  // As if the last burst had been spread over the time before it.
    RecordKey first_refusal_key;           // Of those in `refusal_count`.
    uint32_t refused_id = 0;               // The last refusal, which a copy that seems younger must get too.
    OrderOutcome refusal = OrderOutcome::kRefusedOutdated;
    uint8_t refusal_count = 0;  // Logged since the order version last changed. It saturates.
    Stage stage = Stage::kNone;
    // A sample has shown the setting of an override, which precedes its command. That is then due even after
    // the expiry.
    bool has_acted = false;

    void count_refusal(RecordKey key) {
      first_refusal_key = refusal_count == 0 ? key : first_refusal_key;
      refusal_count += refusal_count < UINT8_MAX ? 1 : 0;
    }
  };

  void recall_lockouts(const Sample& sample);
  void store_lockouts(const EventLog& log);
  bool log_copies(int64_t time_ms, EventLog& log);
  bool advance_order(Actuator& actuator, const Sample& sample, EventLog& log) const;
  std::optional<OrderOutcome> find_refusal(const Actuator& actuator, const Sample& sample) const;
  static void recall_refusal(Actuator& actuator, const EventLog& log);
  static bool log_refusal(Actuator& actuator, OrderOutcome refusal, int64_t time_ms, EventLog& log);
  void plant_stored_overrides(const Sample& sample, const EventLog& log);

  int64_t last_sample_ms_ = 0;
  uint32_t epoch_;
  bool is_shadow_ : 1;
  bool is_disk_new_ : 1 = false;  // The log has no earlier boot's record, until a sample has the registers.
  bool has_logged_sample_ = false;
  uint8_t copy_count_ = 0;
  uint8_t failed_scan_count_ = 0;
  std::span<Actuator> actuators_;
  std::span<SignedOrder> copies_;
  LockoutStore lockout_store_;
  ActuatorMask unrecalled_mask_ = 0;  // Those whose stored lockouts hold, until a sample shows the PLC's.
};

}  // namespace stormmesh
