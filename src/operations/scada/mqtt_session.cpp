#include "operations/scada/mqtt_session.h"

#include <mosquitto.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/time.h>

#include <cerrno>
#include <csignal>
#include <utility>

#include "platform/support/shared_library.h"

// Debian has no static libmosquitto, and only the bridge's machine should need the shared one.
#define MOSQUITTO(function) \
  STORMMESH_LOAD_FUNCTION("libmosquitto.so.1", "libmosquitto1", mosquitto_##function)

namespace stormmesh::scada {
namespace {

constexpr std::chrono::seconds kConnectTimeout{5};  // For each address of the host.
constexpr std::chrono::seconds kReplyTimeout{10};
constexpr std::chrono::milliseconds kLoopTimeout{100};
constexpr int kMaxUnsentByteCount = 1024;
constexpr int kSubscriptionFailure = 0x80;  // MQTT 3.1.1, section 3.9.3.

// Interrupts blocking system calls while it exists. connect(2) would otherwise take two minutes to give up on
// a silent host, and libmosquitto's non-blocking connect tries only a host's first address.
class InterruptTimer {
 public:
  InterruptTimer() {
    struct sigaction action {};
    action.sa_handler = [](int) {};
    sigaction(SIGALRM, &action, nullptr);
    set_period(kConnectTimeout);
  }
  ~InterruptTimer() { set_period({}); }

 private:
  static void set_period(std::chrono::seconds period) {
    const itimerval timer{{period.count()}, {period.count()}};
    setitimer(ITIMER_REAL, &timer, nullptr);
  }
};

const char* get_text_or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

mosquitto* create_client(const ScadaConfig& config, void* session) {
  [[maybe_unused]] static const int kInitialisation = MOSQUITTO(lib_init)();
  // With a constant id, a broker ends the previous session before it accepts the next.
  const std::string client_id = fmt::format("{}/{}", config.group_id, config.node_id);
  mosquitto* const client = MOSQUITTO(new)(client_id.c_str(), true, session);
  return client != nullptr ? client : throw std::bad_alloc();
}

}  // namespace

MqttSession::MqttSession(const ScadaConfig& config, const Broker& broker, const MqttMessage& will)
    : client_(create_client(config, this), MOSQUITTO(destroy)) {
  set_callbacks();
  set_credentials(config, broker);
  check_result(MOSQUITTO(will_set)(client_.get(), will.topic.c_str(), will.payload.size(),
                                   will.payload.data(), will.qos, false));
  const InterruptTimer timer;
  const int result = MOSQUITTO(connect)(client_.get(), broker.host.c_str(), broker.port, config.keep_alive_s);
  if (result == MOSQ_ERR_ERRNO && errno == EINTR) {
    throw MqttError(fmt::format("no TCP connection within {} s", kConnectTimeout.count()));
  }
  check_result(result);
  // Otherwise the kernel takes megabytes, behind which a PINGREQ would wait.
  setsockopt(MOSQUITTO(socket)(client_.get()), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentByteCount,
             sizeof kMaxUnsentByteCount);
}

void MqttSession::set_callbacks() {
  static constexpr auto kGetSession = [](void* session) -> MqttSession& {
    return *static_cast<MqttSession*>(session);
  };
  MOSQUITTO(log_callback_set)
  (client_.get(), [](mosquitto*, void* session, int level, const char* text) {
    // The first error is the cause.
    if (std::string& error = kGetSession(session).library_error_; level == MOSQ_LOG_ERR && error.empty()) {
      error = text;
    }
  });
  MOSQUITTO(connect_callback_set)
  (client_.get(), [](mosquitto*, void* session, int code) {
    kGetSession(session).is_connected_ = code == 0;
    kGetSession(session).library_error_ = code == 0 ? "" : MOSQUITTO(connack_string)(code);
  });
  MOSQUITTO(subscribe_callback_set)
  (client_.get(), [](mosquitto*, void* session, int id, int count, const int* qos) {
    kGetSession(session).acknowledged_id_ = id;
    kGetSession(session).is_subscription_refused_ = count < 1 || qos[0] == kSubscriptionFailure;
  });
  MOSQUITTO(publish_callback_set)
  (client_.get(), [](mosquitto*, void* session, int id) { kGetSession(session).acknowledged_id_ = id; });
  MOSQUITTO(message_callback_set)
  (client_.get(), [](mosquitto*, void* session, const mosquitto_message* message) {
    const auto* const payload = static_cast<const char*>(message->payload);
    kGetSession(session).received_.push_back({message->topic, {payload, payload + message->payloadlen}});
  });
}

// libmosquitto verifies the broker's certificate and its host name by default, and requires TLS 1.2 or later.
void MqttSession::set_credentials(const ScadaConfig& config, const Broker& broker) {
  check_result(MOSQUITTO(username_pw_set)(client_.get(), get_text_or_null(config.username),
                                          get_text_or_null(config.password)));
  if (!broker.uses_tls) {
    return;
  }
  // Without this callback, OpenSSL would ask the terminal for the passphrase of an encrypted key.
  const auto refuse_passphrase = [](char*, int, int, void*) { return 0; };
  check_result(MOSQUITTO(tls_set)(client_.get(), get_text_or_null(config.ca_path.native()),
                                  config.ca_path.empty() ? "/etc/ssl/certs" : nullptr,
                                  get_text_or_null(config.certificate_path.native()),
                                  get_text_or_null(config.key_path.native()), refuse_passphrase));
}

void MqttSession::complete_handshake() {
  wait_until([this] { return is_connected_; }, "CONNACK");
}

void MqttSession::subscribe(const std::string& topic) {
  int id = 0;
  check_result(MOSQUITTO(subscribe)(client_.get(), &id, topic.c_str(), 1));
  wait_until([&] { return acknowledged_id_ == id; }, "SUBACK");
  if (is_subscription_refused_) {
    throw MqttError(fmt::format("the broker refuses the subscription to {}; check its access rules", topic));
  }
}

void MqttSession::disconnect(const MqttMessage& last_message) {
  int id = 0;
  check_result(MOSQUITTO(publish)(client_.get(), &id, last_message.topic.c_str(), last_message.payload.size(),
                                  last_message.payload.data(), last_message.qos, false));
  wait_until([&] { return acknowledged_id_ == id; }, "PUBACK");
  check_result(MOSQUITTO(disconnect)(client_.get()));
}

void MqttSession::publish(const MqttMessage& message) {
  check_result(MOSQUITTO(publish)(client_.get(), nullptr, message.topic.c_str(), message.payload.size(),
                                  message.payload.data(), message.qos, false));
}

bool MqttSession::has_queued_output() const { return MOSQUITTO(want_write)(client_.get()); }

std::vector<MqttMessage> MqttSession::exchange_messages(std::chrono::milliseconds timeout) {
  run_loop(received_.empty() ? timeout : std::chrono::milliseconds{});
  return std::exchange(received_, {});
}

void MqttSession::run_loop(std::chrono::milliseconds timeout) {
  check_result(MOSQUITTO(loop)(client_.get(), timeout.count(), 1));
}

void MqttSession::wait_until(const std::function<bool()>& is_done, std::string_view packet_name) {
  for (const auto deadline = std::chrono::steady_clock::now() + kReplyTimeout; !is_done();) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw MqttError(fmt::format("no {} within {} s", packet_name, kReplyTimeout.count()));
    }
    run_loop(kLoopTimeout);
  }
}

void MqttSession::check_result(int result) const {
  if (result != MOSQ_ERR_SUCCESS) {
    const std::string text =
        result == MOSQ_ERR_KEEPALIVE ? "no answer within keep_alive_s" : MOSQUITTO(strerror)(result);
    throw MqttError(library_error_.empty() ? text : library_error_);
  }
}

}  // namespace stormmesh::scada
