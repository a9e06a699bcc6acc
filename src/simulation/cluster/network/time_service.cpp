#include "simulation/cluster/network/time_service.h"

#include <algorithm>

#include "simulation/cluster/run_keys.h"
#include "simulation/cluster/serialisation.h"

namespace stormmesh::cluster {
namespace {

constexpr uint64_t kNoRunId = 0;

struct TimeRequest {
  int64_t sent_us = 0;  // On the client's monotonic clock. The answer echoes it.
  uint64_t run_id = kNoRunId;
  int64_t earliest_us = 0;  // The client's lower bound on the clock of that run.
};

struct TimeAnswer {
  int64_t request_sent_us = 0;
  RunIdentity identity;
  int64_t time_us = 0;
  int64_t start_us = 0;
};

// Its peers are the hosts from `first_host` up to `end_host`, excluded. These keys cannot depend on the run
// id, which the service distributes. They depend on the format version, so that a machine never parses a
// message of another one.
LinkPort open_time_port(const Layout& layout, const SecretKey& secret, size_t local_host, size_t first_host,
                        size_t end_host) {
  const EndpointId local = get_launcher_id(local_host);
  std::vector<LinkPeer> peers;
  for (size_t host = first_host; host < end_host; ++host) {
    peers.push_back(make_run_link({secret, uint64_t{kFormatVersion} << 1}, local, get_launcher_id(host),
                                  layout.get_time_address(host)));
  }
  LinkPort port(local, layout.get_bind_address(layout.get_time_address(local_host)), make_link_clock(1));
  port.set_peers(peers);
  return port;
}

}  // namespace

int64_t get_poll_period_us(size_t host_count) {
  return std::max<int64_t>(50'000, 1000 * static_cast<int64_t>(host_count));
}

TimeServer::TimeServer(const Layout& layout, const SecretKey& secret, const RunIdentity& identity,
                       std::shared_ptr<ClockPage> page)
    : identity_(identity),
      page_(std::move(page)),
      port_(open_time_port(layout, secret, layout.get_options().plant_host, 0, layout.get_host_count())),
      thread_(start_socket_thread(port_.get_socket(), [this] {
        port_.exchange_datagrams(kIdleTimeoutUs, std::bind_front(&TimeServer::answer_request, this));
      })) {}

void TimeServer::answer_request(const LinkMessage& message) {
  const std::optional<TimeRequest> request = decode_message<TimeRequest>(message.payload);
  if (!request || message.channel != Channel::kDevices) {
    return;
  }
  const RunClock clock(page_);
  if (request->run_id == identity_.run_id) {
    page_->offset_us += std::max<int64_t>(0, request->earliest_us - clock.read().time_us);
  }
  port_.reply(message,
              encode_message(TimeAnswer{request->sent_us, identity_, clock.read().time_us, page_->start_us}));
  port_.get_socket().flush();
}

TimeClient::TimeClient(const Layout& layout, size_t host_index, const SecretKey& secret,
                       uint64_t resumed_run_id, std::shared_ptr<ClockPage> page)
    : server_id_(get_launcher_id(layout.get_options().plant_host)),
      resumed_run_id_(resumed_run_id),
      resumed_us_(RunClock(page).read().time_us),
      page_(std::move(page)),
      port_(open_time_port(layout, secret, host_index, layout.get_options().plant_host,
                           layout.get_options().plant_host + 1)) {
  const int64_t period_us = get_poll_period_us(layout.get_host_count());
  thread_ =
      start_socket_thread(port_.get_socket(), [this, period_us, next_request_us = int64_t{0}]() mutable {
        if (read_monotonic_us() >= next_request_us) {
          send_request();
          next_request_us = read_monotonic_us() + period_us;
        }
        port_.exchange_datagrams(next_request_us - read_monotonic_us(),
                                 std::bind_front(&TimeClient::handle_answer, this));
      });
}

std::optional<RunIdentity> TimeClient::get_identity() const {
  const std::lock_guard lock(identity_mutex_);
  return identity_;
}

void TimeClient::send_request() {
  const std::optional<RunIdentity> identity = get_identity();
  const TimeRequest request{read_monotonic_us(), identity ? identity->run_id : resumed_run_id_,
                            identity ? RunClock(page_).read().get_earliest_us() : resumed_us_};
  port_.send(server_id_, Channel::kDevices, encode_message(request));
}

void TimeClient::handle_answer(const LinkMessage& message) {
  const TimeAnswer answer = decode_message<TimeAnswer>(message.payload).value_or(TimeAnswer{});
  if (message.channel != Channel::kDevices || answer.request_sent_us <= answered_request_us_) {
    return;
  }
  const std::lock_guard lock(identity_mutex_);
  // The processes of this machine must never see the clock of another run.
  if (!identity_ || *identity_ == answer.identity) {
    adjust_clock(*page_, answer.request_sent_us, answer.time_us, read_monotonic_us());
    page_->start_us = answer.start_us;
    answered_request_us_ = answer.request_sent_us;
  }
  is_superseded_ = identity_ && *identity_ != answer.identity;
  identity_ = identity_.value_or(answer.identity);
}

}  // namespace stormmesh::cluster
