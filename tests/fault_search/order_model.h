// A reference model of orders, written from docs/orders.md. It shares no logic with the historian, the
// controller or the PLC's program.
//
// It takes one fact from a run: when a PLC executed which order. It judges whether that was allowed, derives
// from the scenario what the actuator must then hold and how each order ends, and compares that with the
// PLC's registers in every period and with the historian's rows at every reading.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/plant/plant.h"
#include "services/historian/orders/stored_order.h"

namespace stormmesh::test {

// INT64_MAX if `site` has no fault of that `kind`.
int64_t find_first_fault_ms(const Scenario& scenario, FaultKind kind, SiteIndex site);

class OrderModel {
 public:
  struct ModelledOrder {
    OperatorEvent event;
    int64_t confirmed_ms = INT64_MAX;  // When a reader first saw that a second machine held it.
    int64_t executed_ms = INT64_MAX;   // For the first time.
    std::optional<OrderEnd> end;       // The first.
    std::optional<OrderState> final_state;
  };

  explicit OrderModel(const City& city);

  // After each step of the plant.
  void record_period(const Plant& plant);
  void check_stored_orders(int64_t now_ms, std::span<const StoredOrder> stored_orders);
  // Returns the first violation of each actuator. `stored_orders` are those after the logs have drained.
  std::vector<std::string> finish_checks(std::span<const StoredOrder> stored_orders);

  const City& get_city() const { return city_; }
  const ModelledOrder& get_order(uint32_t id) const { return orders_.at(id); }
  // Whether the actuator held a lockout or its local latch at both times, and in every period between them.
  bool is_locked_throughout(SiteIndex site, uint8_t actuator_index, int64_t start_ms, int64_t end_ms) const;

 private:
  using ActuatorKey = std::pair<SiteIndex, uint8_t>;

  // Lockouts and the override are order ids.
  struct Actuator {
    ActuatorKey key;
    std::vector<uint32_t> order_ids;  // In the order in which they are given.
    std::set<uint32_t> lockouts;
    std::set<uint32_t> lost_lockouts;  // By a replacement of the PLC.
    std::set<int64_t> locked_times_ms;
    int64_t time_ms = 0;  // Of the last period.
    uint32_t override_id = 0;
    int64_t override_end_ms = 0;
    bool is_latched_locally = false;
    int64_t last_latch_ms = -1;     // The last period with the local latch.
    int64_t replacement_ms = -1;    // Of the last one.
    uint32_t observed_version = 0;  // Only to notice that the PLC has executed an order.
    std::optional<std::string> violation;
  };

  void execute_order(Actuator& actuator, const OrderRegisters& registers, int64_t time_ms);
  void execute_lockout(Actuator& actuator, uint32_t id, uint32_t replaced_id, int64_t time_ms);
  void execute_override(Actuator& actuator, uint32_t id, int64_t end_ms, int64_t time_ms);
  void execute_release(Actuator& actuator, uint32_t id, int64_t time_ms);
  void end_order(Actuator& actuator, uint32_t id, const OrderEnd& end);
  void apply_faults(Actuator& actuator, int64_t time_ms);
  void compare_registers(Actuator& actuator, const OrderRegisters& registers, int64_t time_ms);
  void check_restorations(Actuator& actuator, int64_t time_ms);
  bool may_lack_report(const Actuator& actuator, int64_t executed_ms) const;
  bool is_site_disturbed(SiteIndex site, int64_t start_ms, int64_t end_ms) const;
  void check_final_row(Actuator& actuator, const ModelledOrder& order, const StoredOrder& stored);

  // The orders that are given after `id` by `time_ms`.
  std::vector<const ModelledOrder*> list_later_orders(const Actuator& actuator, uint32_t id,
                                                      int64_t time_ms) const;
  bool has_fault(std::initializer_list<FaultKind> kinds, SiteIndex site, int64_t start_ms = 0,
                 int64_t end_ms = INT64_MAX) const;
  void add_violation(Actuator& actuator, int64_t time_ms, uint32_t id, std::string_view text) const;

  const City& city_;
  bool are_site_dates_true_;
  std::map<uint32_t, ModelledOrder> orders_;
  std::map<ActuatorKey, Actuator> actuators_;
};

}  // namespace stormmesh::test
