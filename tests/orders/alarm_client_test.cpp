// Alarm actions, sent to two historians that the test plays on loopback sockets.
#include "operations/deployment/alarm_client.h"

#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "platform/drivers/monotonic_time.h"
#include "services/historian/store/alarm_submission.h"

namespace stormmesh {
namespace {

constexpr SocketAddress kLoopback{0x7F000001, 0};

// Stores and answers a submission only after it has ignored `ignored_count` copies.
class TestAlarmServer {
 public:
  TestAlarmServer(size_t historian_index, int ignored_count)
      : id_(get_historian_id(historian_index)), port_(id_, kLoopback, read_monotonic_us) {
    port_.set_peers(std::array{LinkPeer{.id = kOperatorId, .key = {1}}});
    thread_ = std::jthread([this, ignored_count](const std::stop_token& stop) mutable {
      while (!stop.stop_requested()) {
        port_.exchange_datagrams(10'000, [&](const LinkMessage& message) {
          const std::optional<AlarmSubmission> submission = decode_message<AlarmSubmission>(message.payload);
          if (message.channel == Channel::kAlarmActions && submission && ignored_count-- <= 0) {
            has_stored = true;
            port_.reply(message, encode_message(AlarmAnswer{submission->nonce}));
          }
        });
      }
    });
  }

  LinkPeer get_peer() { return {id_, port_.get_socket().get_address(), {1}}; }

  std::atomic<bool> has_stored = false;

 private:
  EndpointId id_;
  LinkPort port_;
  std::jthread thread_;
};

void send_action(TestAlarmServer& first, TestAlarmServer& second, int64_t peer_timeout_us) {
  const std::array peers{first.get_peer(), second.get_peer()};
  LinkPort port(kOperatorId, kLoopback, read_monotonic_us);
  port.set_peers(peers);
  send_alarm_actions(port, peers, std::array{AlarmAction{.occurrence = {"spill", 0, 0}, .author = "alice"}},
                     peer_timeout_us);
}

TEST(AlarmClient, ReturnsOnlyOnceEachHistorianHasStoredTheAction) {
  TestAlarmServer first(0, 0);
  TestAlarmServer second(1, 3);
  send_action(first, second, 600'000'000);
  EXPECT_TRUE(first.has_stored && second.has_stored);
}

TEST(AlarmClient, ASilentHistorianDoesNotFailTheAction) {
  TestAlarmServer first(0, INT_MAX);
  TestAlarmServer second(1, 0);
  send_action(first, second, 100'000);
  EXPECT_TRUE(second.has_stored);
}

}  // namespace
}  // namespace stormmesh
