#include "simulation/audit/operator_spans.h"

#include <algorithm>
#include <map>
#include <utility>

namespace stormmesh::audit {
namespace {

// A command outlives its sample by 10 s, and the decision that follows an expiry takes as long again.
constexpr int64_t kExpiryToleranceMs = 20'000;

using ActuatorId = std::pair<SiteIndex, uint8_t>;

// Until when `orders` back the command, or nothing if none does. A second override with the same setting
// prolongs the first without a command. A command with Reason::kSafety suspends an override of any setting.
std::optional<int64_t> find_expiry_ms(std::span<const StoredOrder> orders, const ActuationRow& row) {
  std::optional<int64_t> expiry_ms;
  for (const StoredOrder& order : orders) {
    if (row.kind == CommandKind::kLockout && order.action == OrderAction::kLockout) {
      return INT64_MAX;
    }
    if (row.kind == CommandKind::kSet && order.action == OrderAction::kOverride &&
        (order.setting == row.value || row.reason == Reason::kSafety) &&
        order.submitted_ms <= expiry_ms.value_or(row.not_after_ms) &&
        row.time_ms <= order.expires_at_ms + kExpiryToleranceMs) {
      expiry_ms = std::max(expiry_ms.value_or(0), order.expires_at_ms + kExpiryToleranceMs);
    }
  }
  return expiry_ms;
}

// Follows the applied commands of one actuator.
struct OverrideState {
  bool has_stored_override = false;  // The plant's ReleaseRow tells whether the I/O module still holds it.
  Reason reason = Reason::kHardware;

  void apply_command(const ActuationRow& row) {
    if (row.kind == CommandKind::kOverride) {
      has_stored_override |= row.reason == Reason::kOverride;
    } else {
      reason = row.reason;
    }
  }
  bool is_suspended() const { return has_stored_override && reason == Reason::kSafety; }
};

}  // namespace

std::vector<std::vector<TimeSpan>> find_operator_spans(const AuditInput& input,
                                                       const std::optional<KnownOrders>& orders,
                                                       Findings& findings) {
  std::map<ActuatorId, std::vector<StoredOrder>> actuator_orders;
  for (const StoredOrder& order : orders ? std::span(orders->orders) : std::span<const StoredOrder>()) {
    StoredOrder& entry = actuator_orders[{order.site, order.actuator_index}].emplace_back(order);
    // An order that was restored from its site's log has that site's dates, even once it has a copy again.
    const bool has_own_dates = order.has_copy && order.start_key != RecordKey{};
    const ClockSteps steps = has_own_dates ? ClockSteps{} : input.manifest.get_site(order.site).clock_steps;
    entry.submitted_ms =
        steps.compute_min_true_ms(entry.submitted_ms) - input.manifest.historian_clock_error_ms;
    entry.expires_at_ms += steps.lag_ms + input.manifest.historian_clock_error_ms;
  }
  std::vector<std::vector<TimeSpan>> spans(input.manifest.sites.size());
  std::map<ActuatorId, size_t> open_span_indices;
  std::map<ActuatorId, OverrideState> override_states;
  EvidenceRows<ActuationRow>(input.directories).scan_rows([&](ActuationRow row) {
    const AuditedActuator& actuator = input.manifest.get_actuator(row.site, row.actuator_index);
    const ActuatorId id{row.site, row.actuator_index};
    OverrideState& state = override_states[id];
    state.apply_command(row);
    const bool is_suspended = !actuator.is_pump && state.is_suspended();
    if (is_suspended) {
      // An override that arrives at the flood level is stored without a new setting.
      row.kind = CommandKind::kSet;
      row.reason = Reason::kSafety;
    }
    const bool is_release = row.kind == CommandKind::kRelease ||
                            (row.kind == CommandKind::kOverride && row.reason != Reason::kOverride);
    if (row.kind != CommandKind::kSet && row.kind != CommandKind::kLockout && !is_release) {
      return;
    }
    if (const auto open_span = open_span_indices.extract(id)) {
      int64_t& end_ms = spans[row.site][open_span.mapped()].end_ms;
      end_ms = std::min(end_ms, row.time_ms);
    }
    if (is_release || (row.kind == CommandKind::kSet && row.reason != Reason::kOverride && !is_suspended)) {
      return;
    }
    const std::optional<int64_t> expiry_ms = find_expiry_ms(actuator_orders[id], row);
    findings.count_checks();
    if (expiry_ms || !orders || std::ranges::binary_search(orders->sites_with_losses, row.site)) {
      open_span_indices[id] = spans[row.site].size();
      spans[row.site].push_back({row.time_ms, expiry_ms.value_or(INT64_MAX)});
    } else if (!is_suspended) {
      findings.add_violation(
          {ViolationKind::kUnknownOrder, input.manifest.get_site(row.site).name, row.time_ms},
          "command {}.{} claims an operator's order for {}, but the historian has no such order in force",
          row.key.epoch, row.key.sequence, actuator.name);
    }
  });
  return spans;
}

}  // namespace stormmesh::audit
