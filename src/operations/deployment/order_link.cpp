#include "operations/deployment/order_link.h"

#include <algorithm>
#include <vector>

#include "operations/deployment/alarm_client.h"
#include "operations/deployment/historian_rotation.h"
#include "operations/deployment/management_client.h"
#include "operations/deployment/operator_links.h"
#include "platform/drivers/monotonic_time.h"

namespace stormmesh {
namespace {

class DeploymentOrderLink final : public OrderLink {
 public:
  DeploymentOrderLink(std::vector<LinkPeer> historians, double clock_speed, const Calendar& link_calendar,
                      std::shared_ptr<OperatorLinks> links = nullptr)
      : links_(std::move(links)),
        historians_(std::move(historians)),
        port_(open_client_port(kOperatorId, historians_, link_calendar)),
        clock_speed_(clock_speed),
        rotation_(historians_.size(), clock_speed) {}

  double get_clock_speed() const override { return clock_speed_; }
  size_t get_historian_count() const override { return historians_.size(); }

  void send_submission(const OrderSubmission& submission) override {
    renew_keys();
    port_.send(historians_[rotation_.select_historian(read_monotonic_us() / 1000)].id, Channel::kOrders,
               encode_message(submission));
  }

  void receive_answers(int64_t timeout_us, const std::function<void(OrderAnswer)>& handle_answer) override {
    port_.exchange_datagrams(timeout_us, [&](const LinkMessage& message) {
      const size_t index = std::ranges::find(historians_, message.peer, &LinkPeer::id) - historians_.begin();
      if (std::optional<OrderAnswer> answer = decode_message<OrderAnswer>(message.payload);
          answer && message.channel == Channel::kOrders &&
          rotation_.accept_answer(read_monotonic_us() / 1000, index, *answer)) {
        handle_answer(std::move(*answer));
      }
    });
  }

  void store_alarm_actions(std::span<const AlarmAction> actions) override {
    send_alarm_actions(port_, historians_, actions);
  }

 private:
  // An order may wait throughout a rotation.
  void renew_keys() {
    for (const LinkPeer& link : links_ ? links_->read_links().links : std::vector<LinkPeer>()) {
      if (const auto known = std::ranges::find(historians_, link.id, &LinkPeer::id);
          known != historians_.end()) {
        *known = link;
      }
    }
    port_.set_peers(historians_);
  }

  std::shared_ptr<OperatorLinks> links_;  // Null in a cluster.
  std::vector<LinkPeer> historians_;
  LinkPort port_;
  double clock_speed_;
  HistorianRotation rotation_;
};

}  // namespace

std::unique_ptr<OrderLink> open_order_link(const LinkPeer& historian, double clock_speed,
                                           const Calendar& link_calendar) {
  return std::make_unique<DeploymentOrderLink>(std::vector{historian}, clock_speed, link_calendar);
}

std::unique_ptr<OrderLink> open_order_link(std::shared_ptr<OperatorLinks> links) {
  const OperatorLinks::Snapshot snapshot = links->read_links();
  return std::make_unique<DeploymentOrderLink>(snapshot.links, snapshot.calendar.clock_speed,
                                               snapshot.calendar, std::move(links));
}

std::unique_ptr<OrderLink> open_deployment_order_link(const std::filesystem::path& directory) {
  return open_order_link(std::make_shared<OperatorLinks>(directory));
}

}  // namespace stormmesh
