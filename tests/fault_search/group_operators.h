// The scenario's operators, each with the order client's own exchange and choice of historian.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "model/city/city.h"
#include "operations/deployment/historian_rotation.h"
#include "operations/order_client/order_exchange.h"

namespace stormmesh::test {

class GroupOperators {
 public:
  // Returns nullopt if the historian does not answer.
  using Sender = std::function<std::optional<OrderAnswer>(size_t historian_index, const OrderSubmission&)>;

  struct Client {
    const OperatorEvent* event = nullptr;
    uint32_t order_id = 0;
    std::optional<int64_t> start_ms;    // Once the earlier orders of its actuator were settled.
    std::optional<int64_t> settled_ms;  // When it was refused, or confirmed as stored.
    std::string refusal;
    std::optional<OrderExchange> exchange;
    int64_t exchange_ms = 0;
    HistorianRotation rotation;
    int64_t timeout_ms = INT64_MAX;  // After which its operator interrupts it, unless it is settled.
    bool is_interrupted = false;
    // An override's command waits for a state other than kPending.
    std::optional<int64_t> finished_ms;
  };

  // A lockout that its author repeats next is interrupted with `interruption_probability`.
  GroupOperators(const City& city, size_t historian_count, double interruption_probability, uint64_t seed);

  // Call in each sample period, before and after the gateways' messages.
  void repeat_orders(int64_t now_ms, const Sender& send_submission);
  // By the time of their orders.
  const std::vector<Client>& get_clients() const { return clients_; }

 private:
  OrderSubmission make_submission(const Client& client) const;
  static std::optional<OrderAnswer> repeat_order(int64_t now_ms, Client& client,
                                                 const Sender& send_submission);

  const City& city_;
  std::vector<Client> clients_;
};

}  // namespace stormmesh::test
