#include "fault_search/order_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <optional>
#include <set>

#include "fault_search/recovery.h"
#include "services/historian/orders/order_admission.h"
#include "simulation/audit/evidence_rows.h"
#include "simulation/harness/historian_clock.h"
#include "simulation/harness/historian_faults.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kMinuteMs = 60'000;

// What a prefix of a sequence leads to.
struct OrderedState {
  int64_t sent_ms = 0;
  int64_t replaced_ms = INT64_MAX;  // When a later order was first acknowledged.
  bool is_locked_out = false;
  float setting = 0;
  int64_t earliest_expiry_ms = 0;  // Of the override; 0 without one.
  int64_t latest_expiry_ms = -1;
};

class OrderSequence {
 public:
  void add_state(const OrderedState& state, int64_t acknowledged_ms) {
    replace_states(states_.size(), acknowledged_ms);
    states_.push_back(state);
  }
  void replace_states(size_t count, int64_t acknowledged_ms) {
    for (OrderedState& state : std::span(states_).first(count)) {
      state.replaced_ms = std::min(state.replaced_ms, acknowledged_ms);
    }
  }
  bool allows_state(int64_t start_ms, int64_t end_ms, const auto& predicate) const {
    return std::ranges::any_of(states_, [&](const OrderedState& state) {
      return state.sent_ms <= end_ms && start_ms < state.replaced_ms && predicate(state);
    });
  }
  const std::vector<OrderedState>& get_states() const { return states_; }

 private:
  std::vector<OrderedState> states_{{}};
};

bool is_fault_between(const Fault& fault, int64_t start_ms, int64_t end_ms) {
  return convert_to_ms(fault.start_s) <= end_ms &&
         convert_to_ms(fault.start_s + fault.duration_s) >= start_ms;
}

OrderedState make_override_state(const Scenario& scenario, const OperatorEvent& event,
                                 const OrderHistory& history) {
  const int64_t sent_ms = convert_to_ms(event.time_s);
  const int64_t duration_ms = convert_to_ms(event.for_s);
  OrderedState state{.sent_ms = sent_ms, .setting = static_cast<float>(event.setting)};
  if (std::ranges::none_of(scenario.faults, sets_historian_clock, &Fault::kind)) {
    state.earliest_expiry_ms = std::min(history.earliest_expiry_ms, sent_ms + duration_ms);
    state.latest_expiry_ms = std::max(history.latest_expiry_ms, state.earliest_expiry_ms);
    return state;
  }
  // The historian's dates mean nothing then. A slew shortens the wait of a pending override by up to a tenth,
  // and a step forward that the historian has missed looks like more downtime.
  const int64_t started_ms =
      history.acknowledged_ms != INT64_MAX ? history.acknowledged_ms : history.last_pending_ms + kMinuteMs;
  const bool has_restarted = std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
    return kills_historian(fault.kind) && is_fault_between(fault, sent_ms, started_ms);
  });
  state.earliest_expiry_ms =
      has_restarted ? 0 : sent_ms + duration_ms - std::min(duration_ms, started_ms - sent_ms) / 10;
  state.latest_expiry_ms = started_ms + duration_ms;
  return state;
}

// Only for an override that was running when its PLC restarted, was replaced or was latched at the site.
OrderedState end_at_plc_fault(const OrderModel::ModelledOrder& order, OrderedState state) {
  if (order.end && order.end->outcome >= OrderOutcome::kEndedByLocalLatch) {
    state.earliest_expiry_ms = std::min(state.earliest_expiry_ms, order.end->time_ms);
    state.latest_expiry_ms = std::min(state.latest_expiry_ms, order.end->time_ms);
  }
  return state;
}

// Whether the refusal names a gateway that has been unable to upload since the historian's last start. A city
// with three gateways needs two of those.
bool lacks_gateway_log(const City& city, const OrderHistory& history) {
  // The historian is read once a minute, and a gateway that returns uploads its log in three more.
  constexpr int64_t kUploadTimeMs = 4 * kMinuteMs;
  int64_t start_ms = -1;
  for (const Fault& fault : city.scenario.faults) {
    if (kills_historian(fault.kind) && convert_to_ms(fault.start_s) <= history.refused_ms) {
      start_ms = std::max(start_ms, convert_to_ms(fault.start_s + fault.duration_s));
    }
  }
  bool is_named = false;
  size_t unread_count = 0;
  for (size_t site = 0; site < city.sites.size() && start_ms >= 0; ++site) {
    const auto has_fault_in = [&](int64_t first_ms, int64_t last_ms) {
      return std::ranges::any_of(city.scenario.faults, [&](const Fault& fault) {
        // Without the plant's samples no simulated controller runs a cycle.
        const bool stops_plant = fault.kind == FaultKind::kPlantPause || fault.kind == FaultKind::kPlantCrash;
        return is_fault_between(fault, first_ms, last_ms) &&
               (stops_plant || std::ranges::count(fault.sites, site) > 0);
      });
    };
    bool is_unread = city.sites[site].is_gateway;
    for (int64_t time_ms = start_ms; time_ms + kUploadTimeMs <= history.refused_ms; time_ms += 5000) {
      is_unread = is_unread && has_fault_in(time_ms, time_ms + kUploadTimeMs);
    }
    unread_count += is_unread ? 1 : 0;
    is_named |= is_unread &&
                history.refusal.find(fmt::format("gateway '{}'", city.sites[site].name)) != std::string::npos;
  }
  return is_named && unread_count >= (std::ranges::count(city.sites, true, &Site::is_gateway) > 2 ? 2 : 1);
}

// Whether the refusal names a local latch, whose end the historian may not have heard of yet.
bool is_refused_for_local_latch(const City& city, SiteIndex site, const OrderHistory& history) {
  constexpr int64_t kMaxReportDelayMs = 15 * kMinuteMs;  // Several faults of the site may follow each other.
  return history.refusal.find("by 'unknown'") != std::string::npos &&
         std::ranges::any_of(city.scenario.faults, [&](const Fault& fault) {
           return fault.kind == FaultKind::kLocalLatch && std::ranges::count(fault.sites, site) > 0 &&
                  is_fault_between(fault, history.refused_ms - kMaxReportDelayMs, history.refused_ms);
         });
}

class ActuatorChecker {
 public:
  ActuatorChecker(const City& city, SiteIndex site, uint8_t actuator_index)
      : city_(city),
        link_(city.model.links[city.sites[site].actuators[actuator_index].link]),
        replacement_ms_(find_first_fault_ms(city.scenario, FaultKind::kPlcReplacement, site)),
        local_latch_ms_(find_first_fault_ms(city.scenario, FaultKind::kLocalLatch, site)),
        may_lose_orders_(std::ranges::any_of(list_sites_without_copies(city), [&](SiteIndex other) {
          return other == site || city.sites[other].is_gateway;
        })) {}

  // Orders come in the order in which they were sent. The authors of overrides lock nothing out.
  void add_order(const OrderModel::ModelledOrder& order, const OrderHistory& history) {
    const OperatorEvent& event = order.event;
    const std::string& owner = event.owner.empty() ? event.by : event.owner;
    if (event.action == OperatorAction::kOverride) {
      override_author_ = event.by;
      const bool has_cause = history.was_refused && (lacks_gateway_log(city_, history) ||
                                                     is_refused_for_local_latch(city_, event.site, history));
      if (check_answer(event, history, is_ordered_locked() || has_cause, is_ordered_locked())) {
        const OrderedState state = make_override_state(city_.scenario, event, history);
        overrides_.add_state(end_at_plc_fault(order, state), history.acknowledged_ms);
      }
    } else if (owner == override_author_) {
      // It is refused if the override has ended, and others hold the actuator.
      const bool may_have_ended =
          overrides_.get_states().back().earliest_expiry_ms <= history.last_pending_ms;
      if (check_answer(
              event, history,
              may_have_ended || !history.is_stored || is_refused_for_local_latch(city_, event.site, history),
              false)) {
        overrides_.add_state({convert_to_ms(event.time_s)}, history.acknowledged_ms);
      }
    } else {
      add_crew_order(order, history, crews_[owner]);
    }
  }

  void check_actuation(const ActuationRow& row) {
    commanded_minutes_.insert(row.time_ms / kMinuteMs);
    if (row.kind == CommandKind::kLockout || row.kind == CommandKind::kRelease) {
      check_latch_until(row.time_ms - 1);
      is_latched_ = row.kind == CommandKind::kLockout;
      latch_change_ms_ = row.time_ms;
    } else if (row.kind == CommandKind::kSet && row.reason == Reason::kOverride) {
      if (!overrides_.allows_state(row.time_ms, row.time_ms, [&](const OrderedState& state) {
            return row.time_ms <= state.latest_expiry_ms && row.value == state.setting;
          })) {
        add_violation(row.time_ms,
                      fmt::format("it obeyed an override to {} that was not in force", row.value));
      }
    } else if (row.kind == CommandKind::kSet && row.reason < Reason::kSafety &&
               is_overridden(row.time_ms, row.time_ms)) {
      add_violation(row.time_ms, fmt::format("the control law set it to {} against an override", row.value));
    }
  }

  // Only for a site's sole actuator, whose true position the rows show.
  void check_position(const ReleaseRow& row, const OrderModel& model) {
    const int64_t start_ms = row.time_ms - kMinuteMs;
    const bool is_pump = link_.kind == LinkKind::kPump;
    // The fault `actuator_stuck` keeps a pump running.
    const bool has_moved = is_pump ? row.flow_lps > 0 && row.reason != Reason::kHardware
                                   : row.gate_opening_percent != opening_percent_;
    if (has_moved && row.time_ms < replacement_ms_ && !allows_latch(start_ms, row.time_ms, false)) {
      add_violation(row.time_ms, "it moved under an acknowledged lockout");
    } else if (has_moved && model.is_locked_throughout(row.site, 0, start_ms, row.time_ms)) {
      add_violation(row.time_ms, "it moved while its PLC held a lockout or its local latch");
    }
    // The flood level and the hardware outrank an override, as do the limits of a pump.
    const bool is_outranked = is_pump || row.reason == Reason::kSafety || row.reason == Reason::kHardware;
    if (!is_outranked && !has_moved && !commanded_minutes_.contains(start_ms / kMinuteMs) &&
        !overrides_.allows_state(start_ms, row.time_ms, [&](const OrderedState& state) {
          return state.earliest_expiry_ms <= row.time_ms ||
                 std::abs(100.0 * state.setting - row.gate_opening_percent) <= 1;
        })) {
      add_violation(row.time_ms, fmt::format("it stands at {}% against an acknowledged override",
                                             row.gate_opening_percent));
    }
    opening_percent_ = row.gate_opening_percent;
  }

  // The set of allowed states shrinks only at acknowledgements.
  void check_latch_until(int64_t end_ms) {
    for (const auto& [name, crew] : crews_) {
      for (const OrderedState& replaced : crew.sequence.get_states()) {
        check_latch_at(replaced.replaced_ms, end_ms);
      }
    }
    check_latch_at(latch_change_ms_, end_ms);
  }

  std::optional<std::string> finish_checks(int64_t end_ms) {
    check_latch_until(end_ms);
    if (is_latch_checked(end_ms) && is_latched_ != is_ordered_locked()) {
      add_violation(end_ms, "its latch does not follow its last lockouts and releases");
    }
    return violation_;
  }

 private:
  struct Crew {
    bool is_locked_out() const { return sequence.get_states().back().is_locked_out; }

    OrderSequence sequence;
    bool has_lost_name = false;
    size_t ended_override_count = 0;  // The states of `overrides_` before its last lockout.
  };

  void add_crew_order(const OrderModel::ModelledOrder& order, const OrderHistory& history, Crew& crew) {
    const OperatorEvent& event = order.event;
    const bool is_lockout = event.action == OperatorAction::kLockout;
    // A lockout whose every record is lost has no owner, so it must hold against a release by name.
    const bool may_be_refused = !is_lockout && (!crew.is_locked_out() || crew.has_lost_name);
    if (!check_answer(event, history, may_be_refused, false)) {
      return;
    }
    const int64_t sent_ms = convert_to_ms(event.time_s);
    if (is_lockout) {
      crew.has_lost_name = may_lose_orders_ && history.was_anonymous;
      // A lockout that is released before it arrives ends no override in force.
      crew.ended_override_count =
          order.executed_ms != INT64_MAX ? overrides_.get_states().size() : crew.ended_override_count;
      overrides_.add_state({sent_ms}, history.acknowledged_ms);
    } else if (crew.is_locked_out()) {
      overrides_.replace_states(crew.ended_override_count, history.acknowledged_ms);
    }
    crew.sequence.add_state({.sent_ms = sent_ms, .is_locked_out = is_lockout}, history.acknowledged_ms);
  }

  // Returns whether the order was taken.
  bool check_answer(const OperatorEvent& event, const OrderHistory& history, bool may_be_refused,
                    bool must_be_refused) {
    const auto report = [&](std::string_view text) {
      add_violation(convert_to_ms(event.time_s),
                    fmt::format("the order on line {} {}", event.line_number, text));
    };
    if (must_be_refused && history.was_confirmed) {
      report("was wrongly taken");
    } else if (history.was_refused && !may_be_refused) {
      report("was wrongly refused");
    } else if (history.is_stored && history.state == OrderState::kPending) {
      report("is pending at the end");
    } else if (!history.is_stored && !may_lose_orders_ &&
               (history.was_confirmed || !(may_be_refused || event.action == OperatorAction::kOverride))) {
      report("is lost at the end");
    }
    return !must_be_refused && (history.was_confirmed || !may_be_refused);
  }

  bool is_ordered_locked() const {
    return std::ranges::any_of(crews_, [](const auto& entry) { return entry.second.is_locked_out(); });
  }

  bool allows_latch(int64_t start_ms, int64_t end_ms, bool is_latched) const {
    const auto allows = [&](const auto& entry) {
      return entry.second.sequence.allows_state(
          start_ms, end_ms, [&](const OrderedState& state) { return state.is_locked_out == is_latched; });
    };
    return is_latched ? std::ranges::any_of(crews_, allows) : std::ranges::all_of(crews_, allows);
  }

  // The reference model checks the rest: a new PLC's lockouts, and a latch that a crew may have set.
  bool is_latch_checked(int64_t time_ms) const {
    return time_ms < replacement_ms_ && (!is_latched_ || time_ms < local_latch_ms_);
  }

  void check_latch_at(int64_t time_ms, int64_t end_ms) {
    if (is_latch_checked(time_ms) && time_ms >= latch_change_ms_ && time_ms <= end_ms &&
        !allows_latch(time_ms, time_ms, is_latched_)) {
      add_violation(time_ms, is_latched_ ? "it is latched without a lockout"
                                         : "it is not latched under an acknowledged lockout");
    }
  }

  bool is_overridden(int64_t start_ms, int64_t end_ms) const {
    return !overrides_.allows_state(
        start_ms, end_ms, [&](const OrderedState& state) { return state.earliest_expiry_ms <= end_ms; });
  }

  void add_violation(int64_t time_ms, std::string_view text) {
    if (!violation_) {
      violation_ = fmt::format("{} at {} s: {}", link_.name, time_ms / 1000, text);
    }
  }

  const City& city_;
  const Link& link_;
  int64_t replacement_ms_;
  int64_t local_latch_ms_;
  bool may_lose_orders_;
  std::map<std::string, Crew> crews_;
  std::string override_author_;
  OrderSequence overrides_;
  std::set<int64_t> commanded_minutes_;
  bool is_latched_ = false;
  int64_t latch_change_ms_ = 0;
  uint8_t opening_percent_ = 0;
  std::optional<std::string> violation_;
};

}  // namespace

std::vector<std::string> list_order_violations(const City& city, const HistorianObserver& observer,
                                               const OrderModel& model,
                                               const std::filesystem::path& run_directory) {
  // A scheduled order's request id is its index in the scenario.
  const std::vector<OperatorEvent>& events = city.scenario.operator_events;
  std::vector<size_t> indices(events.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::stable_sort(indices, {}, [&](size_t index) { return events[index].time_s; });
  std::map<std::pair<SiteIndex, uint8_t>, ActuatorChecker> checkers;
  for (const size_t index : indices) {
    const OperatorEvent& event = events[index];
    const OrderHistory history = observer.get_order(derive_order_id(index));
    checkers.try_emplace({event.site, event.actuator_index}, city, event.site, event.actuator_index)
        .first->second.add_order(model.get_order(derive_order_id(index)), history);
  }
  scan_evidence<ActuationRow>(run_directory, [&](const ActuationRow& row) {
    if (const auto checker = checkers.find({row.site, row.actuator_index}); checker != checkers.end()) {
      checker->second.check_actuation(row);
    }
  });
  scan_evidence<ReleaseRow>(run_directory, [&](const ReleaseRow& row) {
    if (const auto checker = checkers.find({row.site, 0});
        checker != checkers.end() && city.sites[row.site].actuators.size() == 1) {
      checker->second.check_position(row, model);
    }
  });
  std::vector<std::string> violations;
  for (auto& [id, checker] : checkers) {
    if (std::optional<std::string> violation =
            checker.finish_checks(convert_to_ms(city.model.options.duration_s))) {
      violations.push_back(std::move(*violation));
    }
  }
  return violations;
}

}  // namespace stormmesh::test
