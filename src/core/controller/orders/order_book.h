// Takes operators' orders from their arrival until the I/O module holds them, and logs what it holds.
//
// The I/O module keeps the orders in force, since the disk may be old or empty. The log serves only to
// restore the lockouts of a module that has lost them.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "core/controller/event_log/event_log.h"
#include "core/controller/orders/module_history.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/order_registers.h"
#include "core/protocol/status_entry.h"

namespace stormmesh {

class OrderBook {
 public:
  OrderBook(const SiteConfig& config, Arena& arena, uint32_t epoch);

  // Call it when `log` has been recovered, and again until it returns true, before check_registers.
  bool recall_reports(const EventLog& log, const Sample& sample);

  // For an authentic order of this site. An override's duration counts from `start_ms` on the I/O clock, when
  // the historian took it. The historian repeats an order that is dropped here.
  void accept(const Order& order, int64_t start_ms);
  // For an order of any site, of which the next log_orders logs a copy. Only the historian can verify it.
  void accept_copy(const SignedOrder& order);
  // Logs the accepted orders with their authors, the accepted copies, and each change of the I/O module's
  // registers, which is what acknowledges an order. Returns whether it logged anything.
  bool log_orders(const Sample& sample, EventLog& log);

  // For a historian that has restarted: the last logged report of the actuator, if it has had an order.
  std::optional<StatusEntry> find_report_entry(SiteIndex site, uint8_t actuator_index) const;

  // Returns whether log_orders must see `sample`, because its registers differ from the last report. Their
  // repair is due at once.
  bool check_registers(const Sample& sample);
  // Whether log_orders must see the next sample.
  bool has_work() const;
  // The logged order or the repair that the I/O module does not hold yet, or null.
  const ReceivedOrder* find_due_order(uint8_t actuator_index) const;

 private:
  // kRefused is for an override that a site's latch has superseded, until that is logged.
  enum class Stage : uint8_t { kNone, kRefused, kAccepted, kLogged, kRepair };

  struct Actuator {
    // For a historian that has not seen the present registers.
    void request_report();
    void handle_expiry(const Sample& sample);
    OrderSet read_reported_orders(const ActuatorReading& reading) const;
    // Whether `received` is neither applied nor outdated at a module with `version`.
    bool is_waiting(uint32_t version) const {
      return stage != Stage::kNone && received.order.base_version == version;
    }

    ModuleHistory history;
    ReceivedOrder received;
    Stage stage = Stage::kNone;
    bool is_report_requested = false;
    OrderSet reported;               // In the last kOrderState records of this boot.
    uint32_t reported_sequence = 0;  // Of the first of them. 0 until all are logged.
    int64_t reported_ms = kNeverMs;
    int64_t report_due_ms = INT64_MAX;  // When to repeat those records if nothing changes.
  };

  bool follow_counter(const Sample& sample);
  bool log_copies(int64_t time_ms, EventLog& log);
  bool advance_order(Actuator& actuator, const Sample& sample, EventLog& log);
  bool log_refusal(Actuator& actuator, int64_t time_ms, EventLog& log);
  // Returns whether the registers need one.
  bool schedule_repair(Actuator& actuator, uint8_t index, const Sample& sample, bool has_counter_restarted);
  bool is_reportable(const Actuator& actuator, const ActuatorReading& reading, int64_t time_ms) const;
  static bool report_state(Actuator& actuator, uint8_t index, const Sample& sample, EventLog& log);
  void plant_stored_overrides(const Sample& sample, const EventLog& log);

  uint32_t epoch_;
  uint32_t refused_id_ = 0;                    // Of the last override that a latch superseded.
  int64_t refused_ms_ = kNeverMs;              // When one was last logged.
  int64_t repair_start_ms_ = 0;                // Of the last repair of any actuator.
  std::optional<uint32_t> counter_offset_ms_;  // Of the last sample.
  bool is_shadow_;
  uint8_t copy_count_ = 0;
  uint8_t failed_scan_count_ = 0;
  std::span<Actuator> actuators_;
  std::span<SignedOrder> copies_;
};

}  // namespace stormmesh
