#include "fault_search/group_operators.h"

#include <algorithm>
#include <set>

#include "platform/support/random.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh::test {
namespace {

// The command exits 1 after this long, and its operator sends the order again.
constexpr int64_t kCommandTimeoutMs = 45'000;

}  // namespace

GroupOperators::GroupOperators(const City& city, size_t historian_count, double interruption_probability,
                               uint64_t seed)
    : city_(city) {
  for (const OperatorEvent& event : city.scenario.operator_events) {
    clients_.push_back({.event = &event,
                        .order_id = static_cast<uint32_t>(clients_.size() + 1),
                        .rotation = {historian_count, 1}});
  }
  std::ranges::stable_sort(clients_, {}, [](const Client& client) { return client.event->time_s; });
  Random random(seed);
  for (auto client = clients_.begin(); client != clients_.end(); ++client) {
    const OperatorEvent& event = *client->event;
    const auto next = std::find_if(std::next(client), clients_.end(), [&](const Client& other) {
      return other.event->site == event.site && other.event->actuator_index == event.actuator_index;
    });
    if (next != clients_.end() && event.action == OperatorAction::kLockout &&
        next->event->action == event.action && next->event->by == event.by &&
        random.draw_bool(interruption_probability)) {
      client->timeout_ms = kSamplePeriod.count() * (1 + random.draw_index(3));
    }
  }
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

// The real client repeats many times in a period, so no period passes without an answer that it awaits.
std::optional<OrderAnswer> GroupOperators::repeat_order(int64_t now_ms, Client& client,
                                                        const Sender& send_submission) {
  const size_t index = client.rotation.select_historian(now_ms);
  const int64_t age_ms = now_ms - client.exchange_ms;
  std::optional<OrderAnswer> answer;
  do {
    answer = send_submission(index, client.exchange->make_submission(age_ms));
  } while (answer && client.rotation.accept_answer(now_ms + kSamplePeriod.count(), index, *answer) &&
           client.exchange->handle_answer(age_ms, *answer));
  client.finished_ms = client.exchange->is_finished() ? std::optional(now_ms) : std::nullopt;
  return answer;
}

void GroupOperators::repeat_orders(int64_t now_ms, const Sender& send_submission) {
  std::set<std::pair<SiteIndex, uint8_t>> busy_actuators;
  for (Client& client : clients_) {
    if (client.settled_ms && !client.finished_ms && client.event->action == OperatorAction::kOverride) {
      repeat_order(now_ms, client, send_submission);
    }
    client.is_interrupted |=
        !client.settled_ms && now_ms - client.start_ms.value_or(now_ms) >= client.timeout_ms;
    if (client.settled_ms || client.is_interrupted || convert_to_ms(client.event->time_s) > now_ms ||
        !busy_actuators.emplace(client.event->site, client.event->actuator_index).second) {
      continue;
    }
    client.start_ms = client.start_ms.value_or(now_ms);
    if (!client.exchange || now_ms >= client.exchange_ms + kCommandTimeoutMs) {
      client.exchange.emplace(make_submission(client));
      client.exchange_ms = now_ms;
    }
    if (const std::optional<OrderAnswer> answer = repeat_order(now_ms, client, send_submission);
        answer && (answer->is_replicated || !answer->refusal.empty())) {
      client.settled_ms = now_ms;
      client.refusal = answer->refusal;
    }
  }
}

}  // namespace stormmesh::test
