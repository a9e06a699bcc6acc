#include "fault_search/group_operators.h"

#include <algorithm>
#include <set>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh::test {
namespace {

// The command exits 1 after this long, and its operator sends the order again.
constexpr int64_t kCommandTimeoutMs = 45'000;

}  // namespace

GroupOperators::GroupOperators(const City& city, size_t historian_count) : city_(city) {
  for (const OperatorEvent& event : city.scenario.operator_events) {
    clients_.push_back({.event = &event,
                        .order_id = static_cast<uint32_t>(clients_.size() + 1),
                        .rotation = {historian_count, 1}});
  }
  std::ranges::stable_sort(clients_, {}, [](const Client& client) { return client.event->time_s; });
}

OrderSubmission GroupOperators::make_submission(const Client& client) const {
  const OperatorEvent& event = *client.event;
  const OrderAction action =
      event.action == OperatorAction::kLockout ? OrderAction::kLockout : OrderAction::kRelease;
  return {.nonce = client.order_id - 1,
          .action = event.action == OperatorAction::kOverride ? OrderAction::kOverride : action,
          .setting = static_cast<float>(event.setting),
          .duration_ms = convert_to_ms(event.for_s),
          .asset = city_.model.links[city_.sites[event.site].actuators[event.actuator_index].link].name,
          .author = event.by,
          .owner = event.owner};
}

void GroupOperators::repeat_orders(int64_t now_ms, const Sender& send_submission) {
  std::set<std::pair<SiteIndex, uint8_t>> busy_actuators;
  for (Client& client : clients_) {
    if (client.settled_ms || convert_to_ms(client.event->time_s) > now_ms ||
        !busy_actuators.emplace(client.event->site, client.event->actuator_index).second) {
      continue;
    }
    client.start_ms = client.start_ms.value_or(now_ms);
    if (!client.exchange || now_ms >= client.exchange_ms + kCommandTimeoutMs) {
      client.exchange.emplace(make_submission(client));
      client.exchange_ms = now_ms;
    }
    // The real client repeats many times in a period, so no period passes without an answer that it awaits.
    const size_t index = client.rotation.select_historian(now_ms);
    const int64_t age_ms = now_ms - client.exchange_ms;
    std::optional<OrderAnswer> answer;
    do {
      answer = send_submission(index, client.exchange->make_submission(age_ms));
    } while (answer && client.rotation.accept_answer(now_ms + kSamplePeriod.count(), index, *answer) &&
             client.exchange->handle_answer(age_ms, *answer));
    if (answer && (answer->is_replicated || !answer->refusal.empty())) {
      client.settled_ms = now_ms;
      client.refusal = answer->refusal;
    }
  }
}

}  // namespace stormmesh::test
