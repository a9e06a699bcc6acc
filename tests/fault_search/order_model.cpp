#include "fault_search/order_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh::test {
namespace {

using enum FaultKind;
using enum OperatorAction;

constexpr int64_t kPeriodMs = 5000;
// docs/orders.md: a running controller restores one lockout with each decision.
constexpr int64_t kMaxRestorationMs = 60'000;
// For a lockout that the site's log lacks: the historian catches up, hears of the loss and sends it again.
constexpr int64_t kMaxResendMs = 900'000;

bool is_at_site(const Fault& fault, SiteIndex site) {
  return !takes_sites(fault.kind) || std::ranges::count(fault.sites, site) > 0;
}

bool releases_order(const OperatorEvent& event, const OperatorEvent& target) {
  return event.action == kRelease && (event.owner.empty() ? event.by : event.owner) == target.by;
}

}  // namespace

int64_t find_first_fault_ms(const Scenario& scenario, FaultKind kind, SiteIndex site) {
  int64_t start_ms = INT64_MAX;
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == kind && is_at_site(fault, site)) {
      start_ms = std::min(start_ms, convert_to_ms(fault.start_s));
    }
  }
  return start_ms;
}

OrderModel::OrderModel(const City& city) : city_(city), are_site_dates_true_(true) {
  for (const Fault& fault : city.scenario.faults) {
    are_site_dates_true_ &= fault.kind != kClockJump || !models_field_devices(city.scenario);
  }
  for (const OperatorEvent& event : city.scenario.operator_events) {
    const auto id = static_cast<uint32_t>(orders_.size() + 1);
    orders_[id].event = event;
    actuators_[{event.site, event.actuator_index}].order_ids.push_back(id);
  }
  for (auto& [key, actuator] : actuators_) {
    actuator.key = key;
    std::ranges::stable_sort(actuator.order_ids, {}, [&](uint32_t id) { return orders_[id].event.time_s; });
  }
}

// The PLC executes an order at the start of a period. The faults and the expiry at its end follow.
void OrderModel::record_period(const Plant& plant) {
  const int64_t now_ms = plant.get_time_ms();
  for (auto& [key, actuator] : actuators_) {
    actuator.time_ms = now_ms;
    const Actuators& actuators = plant.get_actuators();
    const uint32_t index = actuators.get_site_actuators(key.first)[key.second];
    const OrderRegisters& registers = actuators.get_readings()[actuators.get_drives()[index].reading].orders;
    // The local latch adds 1 to the version, and a new PLC has had no order.
    if (registers.version - std::exchange(actuator.observed_version, registers.version) > 1 &&
        registers.last_order_id != 0) {
      execute_order(actuator, registers, now_ms - kPeriodMs);
    }
    if (!actuator.is_latched_locally && actuator.lockouts.empty()) {
      actuator.locked_times_ms.erase(now_ms - kPeriodMs);
    }
    apply_faults(actuator, now_ms);
    if (now_ms >= actuator.override_end_ms) {
      end_order(actuator, actuator.override_id, {OrderOutcome::kExpired, 0, now_ms});
    }
    compare_registers(actuator, registers, now_ms);
    check_restorations(actuator, now_ms);
    if (actuator.is_latched_locally || !actuator.lockouts.empty()) {
      actuator.locked_times_ms.insert(now_ms);
    }
  }
}

void OrderModel::execute_order(Actuator& actuator, const OrderRegisters& registers, int64_t time_ms) {
  const uint32_t id = registers.last_order_id;
  const uint32_t ended_id = registers.ended_order_id;
  if (!orders_.contains(id)) {
    // A release of several orders has a further id for each but the last.
    const auto is_its_release = [&](const ModelledOrder* later) {
      return releases_order(later->event, orders_.at(ended_id).event);
    };
    if (ended_id != 0 &&
        std::ranges::none_of(list_later_orders(actuator, ended_id, time_ms), is_its_release)) {
      add_violation(actuator, time_ms, ended_id, "was released without a release by its owner");
    }
    end_order(actuator, ended_id, {OrderOutcome::kReleased, id, time_ms});
    return;
  }
  ModelledOrder& order = orders_.at(id);
  if (time_ms < convert_to_ms(order.event.time_s) || std::ranges::count(actuator.order_ids, id) == 0) {
    add_violation(actuator, time_ms, id, "was executed, but had not been given");
  }
  if (order.final_state.value_or(OrderState::kAcknowledged) != OrderState::kAcknowledged) {
    add_violation(actuator, time_ms, id, "was executed after a final state that denies it");
  }
  if (order.event.action == kLockout) {
    execute_lockout(actuator, id, ended_id, time_ms);
  } else if (order.event.action == kOverride) {
    execute_override(actuator, id, registers.override_end_ms, time_ms);
  } else {
    execute_release(actuator, id, time_ms);
  }
  order.executed_ms = std::min(order.executed_ms, time_ms);
}

// A lockout may take the slot of another of its author's, which keeps that crew protected.
void OrderModel::execute_lockout(Actuator& actuator, uint32_t id, uint32_t replaced_id, int64_t time_ms) {
  const OperatorEvent& event = orders_.at(id).event;
  for (const ModelledOrder* later : list_later_orders(actuator, id, time_ms)) {
    // A site cannot tell that the log from which it restores a new PLC is outdated.
    if (later->executed_ms < time_ms && releases_order(later->event, event) &&
        !(actuator.replacement_ms > orders_.at(id).executed_ms &&
          may_lack_report(actuator, later->executed_ms))) {
      add_violation(actuator, time_ms, id, "was latched after its release");
    }
  }
  end_order(actuator, actuator.override_id, {OrderOutcome::kReplaced, id, time_ms});
  if (actuator.lockouts.contains(replaced_id) && orders_.at(replaced_id).event.by == event.by &&
      orders_.at(replaced_id).event.time_s <= event.time_s) {
    end_order(actuator, replaced_id, {OrderOutcome::kReplaced, id, time_ms});
  }
  actuator.lockouts.insert(id);
  std::erase_if(actuator.lost_lockouts, [&](uint32_t lost) { return orders_.at(lost).event.by == event.by; });
}

void OrderModel::execute_override(Actuator& actuator, uint32_t id, int64_t end_ms, int64_t time_ms) {
  const ModelledOrder& order = orders_.at(id);
  if (order.executed_ms != INT64_MAX) {
    add_violation(actuator, time_ms, id, "was executed twice");
  } else if (!actuator.lockouts.empty() || actuator.is_latched_locally) {
    add_violation(actuator, time_ms, id, "was executed under a lockout");
  } else if (order.confirmed_ms <= actuator.last_latch_ms) {
    add_violation(actuator, time_ms, id, "was executed although a local latch had followed it");
  } else if (end_ms > time_ms + convert_to_ms(order.event.for_s)) {
    add_violation(actuator, time_ms, id, "runs for longer than its duration");
  }
  for (const ModelledOrder* later : list_later_orders(actuator, id, time_ms)) {
    if (later->executed_ms < time_ms &&
        (later->event.action != kRelease || releases_order(later->event, order.event))) {
      add_violation(actuator, time_ms, id, "was executed after a later order that ends it");
    }
  }
  end_order(actuator, actuator.override_id, {OrderOutcome::kReplaced, id, time_ms});
  actuator.override_id = id;
  actuator.override_end_ms = end_ms;
}

// It ends what its owner gave before it, and nothing else.
void OrderModel::execute_release(Actuator& actuator, uint32_t id, int64_t time_ms) {
  for (const uint32_t earlier_id :
       std::span(actuator.order_ids.begin(), std::ranges::find(actuator.order_ids, id))) {
    if (releases_order(orders_.at(id).event, orders_.at(earlier_id).event)) {
      end_order(actuator, earlier_id, {OrderOutcome::kReleased, id, time_ms});
      actuator.lost_lockouts.erase(earlier_id);
    }
  }
}

// It ignores an order that is not in force.
void OrderModel::end_order(Actuator& actuator, uint32_t id, const OrderEnd& end) {
  const bool is_override = id != 0 && id == actuator.override_id;
  actuator.override_id = is_override ? 0 : actuator.override_id;
  if ((is_override || actuator.lockouts.erase(id) > 0) && !orders_.at(id).end) {
    orders_.at(id).end = end;
  }
}

void OrderModel::apply_faults(Actuator& actuator, int64_t time_ms) {
  actuator.is_latched_locally = false;
  std::set<FaultKind> starting_kinds;
  for (const Fault& fault : city_.scenario.faults) {
    const int64_t elapsed_ms = time_ms - convert_to_ms(fault.start_s);
    if (elapsed_ms >= 0 && is_at_site(fault, actuator.key.first)) {
      actuator.is_latched_locally |=
          fault.kind == kLocalLatch && elapsed_ms < convert_to_ms(fault.duration_s);
      if (elapsed_ms < kPeriodMs) {
        starting_kinds.insert(fault.kind);
      }
    }
  }
  if (starting_kinds.contains(kPlcReplacement)) {
    end_order(actuator, actuator.override_id, {OrderOutcome::kEndedUnknown, 0, time_ms});
    actuator.lost_lockouts.merge(std::exchange(actuator.lockouts, {}));
    actuator.replacement_ms = time_ms;
  }
  if (starting_kinds.contains(kPlcRestart)) {
    end_order(actuator, actuator.override_id, {OrderOutcome::kEndedByPlcRestart, 0, time_ms});
  }
  if (actuator.is_latched_locally) {
    end_order(actuator, actuator.override_id, {OrderOutcome::kEndedByLocalLatch, 0, time_ms});
    actuator.last_latch_ms = time_ms;
  }
}

void OrderModel::compare_registers(Actuator& actuator, const OrderRegisters& registers, int64_t time_ms) {
  std::set<uint32_t> lockouts(registers.lockout_ids.begin(), registers.lockout_ids.end());
  lockouts.erase(0);
  const uint32_t override_id =
      registers.override_state == OverrideState::kRunning ? registers.override_id : 0;
  if (lockouts != actuator.lockouts || override_id != actuator.override_id ||
      registers.is_latched_locally != actuator.is_latched_locally) {
    add_violation(
        actuator, time_ms, registers.last_order_id,
        fmt::format("left the PLC with the lockouts [{}], override {} and local latch {}; expected "
                    "[{}], {} and {}",
                    fmt::join(lockouts, " "), override_id, registers.is_latched_locally,
                    fmt::join(actuator.lockouts, " "), actuator.override_id, actuator.is_latched_locally));
  }
}

// The site has not seen what the old PLC executed just before its replacement or before the site stopped.
bool OrderModel::may_lack_report(const Actuator& actuator, int64_t executed_ms) const {
  const SiteIndex site = actuator.key.first;
  return executed_ms >= actuator.replacement_ms - 2 * kPeriodMs ||
         has_fault({kDiskLoss, kDiskRollback, kLogBitFlip}, site, executed_ms, actuator.time_ms) ||
         is_site_disturbed(site, executed_ms, executed_ms + 2 * kPeriodMs);
}

bool OrderModel::is_site_disturbed(SiteIndex site, int64_t start_ms, int64_t end_ms) const {
  return has_fault({kCrash, kPause, kPowerLoss, kCrashAtStep, kDiskLoss, kDiskRollback, kDiskFull, kClockJump,
                    kPlcOutage, kPlcBadResponse, kPlcLostCommands},
                   site, start_ms, end_ms);
}

void OrderModel::check_restorations(Actuator& actuator, int64_t time_ms) {
  for (const uint32_t id : actuator.lost_lockouts) {
    const ModelledOrder& order = orders_.at(id);
    const int64_t elapsed_ms = time_ms - actuator.replacement_ms;
    if (elapsed_ms >= kMaxRestorationMs && !may_lack_report(actuator, order.executed_ms) &&
        !is_site_disturbed(actuator.key.first, time_ms - 2 * kMaxRestorationMs, time_ms)) {
      add_violation(actuator, time_ms, id, "was not restored to the new PLC");
    }
    const auto is_recent = [&](const Fault& fault) {
      return convert_to_ms(fault.start_s) <= time_ms &&
             convert_to_ms(fault.start_s + fault.duration_s) >= time_ms - kMaxResendMs;
    };
    const auto is_its_release = [&](const ModelledOrder* later) {
      return releases_order(later->event, order.event);
    };
    if (order.confirmed_ms < actuator.replacement_ms &&
        std::ranges::none_of(city_.scenario.faults, is_recent) &&
        std::ranges::none_of(list_later_orders(actuator, id, time_ms), is_its_release)) {
      add_violation(actuator, time_ms, id, "was not sent again to the new PLC");
    }
  }
}

bool OrderModel::is_locked_throughout(SiteIndex site, uint8_t actuator_index, int64_t start_ms,
                                      int64_t end_ms) const {
  const std::set<int64_t>& times_ms = actuators_.at({site, actuator_index}).locked_times_ms;
  return std::distance(times_ms.lower_bound(start_ms), times_ms.upper_bound(end_ms)) ==
         (end_ms - start_ms) / kPeriodMs + 1;
}

void OrderModel::check_stored_orders(int64_t now_ms, std::span<const StoredOrder> stored_orders) {
  const bool has_lost_store = has_fault({kHistorianDiskLoss, kHistorianDiskRollback}, 0, 0, now_ms);
  for (const StoredOrder& stored : stored_orders) {
    if (!orders_.contains(stored.id)) {
      continue;
    }
    ModelledOrder& order = orders_.at(stored.id);
    Actuator& actuator = actuators_.at({order.event.site, order.event.actuator_index});
    const auto report = [&](std::string_view text) {
      add_violation(actuator, now_ms, stored.id,
                    fmt::format("is stored as {}, but {}", get_order_state_name(stored.state), text));
    };
    order.confirmed_ms = stored.has_copy ? std::min(order.confirmed_ms, now_ms) : order.confirmed_ms;
    const bool is_final = stored.state != OrderState::kPending && stored.state != OrderState::kUnknown;
    if (order.final_state && stored.state != order.final_state && (is_final || !has_lost_store)) {
      report(fmt::format("had the final state {}", get_order_state_name(*order.final_state)));
    }
    order.final_state = is_final ? stored.state : order.final_state;
    if (stored.state != OrderState::kAcknowledged) {
      if (is_final && order.executed_ms != INT64_MAX) {
        report("its PLC has executed it");
      }
    } else if (!stored.acknowledged_ms && order.event.action == kRelease) {
      if (actuator.lockouts.contains(stored.target_id) && actuator.replacement_ms < 0) {
        report("its target is latched");
      }
    } else if (order.executed_ms == INT64_MAX) {
      report("its PLC has not executed it");
    } else if (are_site_dates_true_ && stored.acknowledged_ms < order.executed_ms) {
      report(fmt::format("is dated before its execution at {} s", order.executed_ms / 1000));
    }
  }
}

// A site can log less than the truth only if it has lost records or its PLC.
void OrderModel::check_final_row(Actuator& actuator, const ModelledOrder& order, const StoredOrder& stored) {
  const SiteIndex site = order.event.site;
  const bool may_lack_records = has_fault({kDiskLoss, kDiskRollback, kLogBitFlip, kPlcReplacement}, site);
  const auto report = [&](std::string_view text) {
    add_violation(actuator, convert_to_ms(order.event.time_s), stored.id, text);
  };
  if (order.executed_ms != INT64_MAX && stored.state != OrderState::kAcknowledged && !may_lack_records) {
    report("was executed, but is not acknowledged at the end");
  }
  // A new historian cannot ask for the outcome, and a crash can separate a setting from its order.
  if (stored.state == OrderState::kUnknown && !may_lack_records &&
      !has_fault({kHistorianOutage, kHistorianDiskLoss, kHistorianDiskRollback, kHistorianClockJump, kCrash,
                  kPowerLoss, kCrashAtStep, kPause, kDiskFull, kPlcOutage, kPlcBadResponse, kPlcLostCommands,
                  kPlcRestart, kLocalLatch},
                 site)) {
    report("is unknown at the end, although no fault hides its outcome");
  }
  const OrderEnd stored_end = stored.end.value_or(OrderEnd{});
  // One that ends in the run's last minute may not be logged.
  if (!order.end || order.end->time_ms > convert_to_ms(city_.model.options.duration_s) - 60'000 ||
      (may_lack_records &&
       (stored_end.outcome == OrderOutcome::kEndedUnknown || actuator.replacement_ms >= 0))) {
    return;
  }
  if (stored_end.outcome != order.end->outcome || stored_end.cause_id != order.end->cause_id ||
      (are_site_dates_true_ && stored_end.time_ms < order.end->time_ms)) {
    const auto describe_end = [](const OrderEnd& end) {
      return fmt::format("{} by {} at {} s", kOrderOutcomeNames.at(static_cast<size_t>(end.outcome)),
                         end.cause_id, end.time_ms / 1000);
    };
    report(fmt::format("has the end {}; expected {}", describe_end(stored_end), describe_end(*order.end)));
  }
}

std::vector<std::string> OrderModel::finish_checks(std::span<const StoredOrder> stored_orders) {
  const int64_t end_ms = convert_to_ms(city_.model.options.duration_s);
  for (const StoredOrder& stored : stored_orders) {
    if (orders_.contains(stored.id)) {
      check_final_row(actuators_.at({stored.site, stored.actuator_index}), orders_.at(stored.id), stored);
    }
  }
  std::vector<std::string> violations;
  for (auto& [key, actuator] : actuators_) {
    // Each crew that holds the actuator has not released it since its last lockout, and the reverse.
    std::map<std::string, uint32_t> expected_lockouts;
    for (const uint32_t id : actuator.order_ids) {
      const OperatorEvent& event = orders_.at(id).event;
      if (event.action == kLockout && orders_.at(id).executed_ms != INT64_MAX) {
        expected_lockouts[event.by] = id;
      } else if (event.action == kRelease && orders_.at(id).final_state == OrderState::kAcknowledged) {
        expected_lockouts.erase(event.owner.empty() ? event.by : event.owner);
      }
    }
    for (const uint32_t id : actuator.lockouts) {
      if (!expected_lockouts.contains(orders_.at(id).event.by)) {
        add_violation(actuator, end_ms, id, "is latched at the end, after its release");
      }
    }
    for (const auto& [author, id] : expected_lockouts) {
      if (!actuator.lockouts.contains(id) && orders_.at(id).final_state) {
        add_violation(actuator, end_ms, id, "is not latched at the end");
      }
    }
    if (actuator.violation) {
      violations.push_back(*actuator.violation);
    }
  }
  return violations;
}

std::vector<const OrderModel::ModelledOrder*> OrderModel::list_later_orders(const Actuator& actuator,
                                                                            uint32_t id,
                                                                            int64_t time_ms) const {
  std::vector<const ModelledOrder*> orders;
  for (const uint32_t later_id :
       std::span(std::ranges::find(actuator.order_ids, id), actuator.order_ids.end())) {
    if (later_id != id && convert_to_ms(orders_.at(later_id).event.time_s) <= time_ms) {
      orders.push_back(&orders_.at(later_id));
    }
  }
  return orders;
}

bool OrderModel::has_fault(std::initializer_list<FaultKind> kinds, SiteIndex site, int64_t start_ms,
                           int64_t end_ms) const {
  return std::ranges::any_of(city_.scenario.faults, [&](const Fault& fault) {
    return std::ranges::count(kinds, fault.kind) > 0 && is_at_site(fault, site) &&
           convert_to_ms(fault.start_s) <= end_ms &&
           convert_to_ms(fault.start_s + fault.duration_s) >= start_ms;
  });
}

void OrderModel::add_violation(Actuator& actuator, int64_t time_ms, uint32_t id,
                               std::string_view text) const {
  if (!actuator.violation) {
    const Link& link = city_.model.links[city_.sites[actuator.key.first].actuators[actuator.key.second].link];
    actuator.violation = fmt::format("{} at {} s: order {} {}", link.name, time_ms / 1000, id, text);
  }
}

}  // namespace stormmesh::test
