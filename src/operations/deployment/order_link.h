#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>

#include "platform/drivers/system_clock.h"
#include "platform/link/link_port.h"
#include "services/historian/orders/order_submission.h"
#include "services/historian/store/alarm_actions.h"

namespace stormmesh {

class OperatorLinks;

// An operator's way to the historians, for one order. Messages may be lost.
class OrderLink {
 public:
  virtual ~OrderLink() = default;

  // The rate of the historian's clock, as a multiple of real time.
  virtual double get_clock_speed() const = 0;
  virtual size_t get_historian_count() const { return 1; }
  virtual void send_submission(const OrderSubmission& submission) = 0;
  // Returns as soon as anything has arrived.
  virtual void receive_answers(int64_t timeout_us, const std::function<void(OrderAnswer)>& handle_answer) = 0;
  // See send_alarm_actions.
  virtual void store_alarm_actions(std::span<const AlarmAction> actions) = 0;
};

// The historian's clock runs at `clock_speed` times real time, and its link by `link_calendar`.
std::unique_ptr<OrderLink> open_order_link(const LinkPeer& historian, double clock_speed,
                                           const Calendar& link_calendar);

// To a deployment's historians, with the keys that `links` has at each repeat.
std::unique_ptr<OrderLink> open_order_link(std::shared_ptr<OperatorLinks> links);

// Needs the files of the deployment's historians, and not its root secret.
std::unique_ptr<OrderLink> open_deployment_order_link(const std::filesystem::path& directory);

}  // namespace stormmesh
