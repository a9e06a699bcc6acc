// One MQTT 3.1.1 connection with a clean session, through libmosquitto. It has no thread and never
// reconnects: each session needs a will of its own, and a process that hangs must miss its keep-alive.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "operations/scada/mqtt_message.h"
#include "operations/scada/scada_config.h"

struct mosquitto;

namespace stormmesh::scada {

// Ends a session. Every method below may throw it.
class MqttError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Its destruction without a call of disconnect makes the broker publish the will.
class MqttSession {
 public:
  // Opens the TCP connection. Throws InputError if libmosquitto is not installed.
  MqttSession(const ScadaConfig& config, const Broker& broker, const MqttMessage& will);
  MqttSession(const MqttSession&) = delete;
  MqttSession& operator=(const MqttSession&) = delete;

  // These three block until the broker has acknowledged.
  void complete_handshake();
  void subscribe(const std::string& topic);  // With QoS 1.
  void disconnect(const MqttMessage& last_message);

  // Queues without a bound; see has_queued_output.
  void publish(const MqttMessage& message);
  bool has_queued_output() const;
  // Reads and writes the socket, and waits up to `timeout` for it. Returns the messages that have arrived.
  std::vector<MqttMessage> exchange_messages(std::chrono::milliseconds timeout);

 private:
  void set_callbacks();
  void set_credentials(const ScadaConfig& config, const Broker& broker);
  void run_loop(std::chrono::milliseconds timeout);
  void wait_until(const std::function<bool()>& is_done, std::string_view packet_name);
  void check_result(int result) const;

  // The callbacks write these.
  std::string library_error_;
  bool is_connected_ = false;
  int acknowledged_id_ = 0;
  bool is_subscription_refused_ = false;
  std::vector<MqttMessage> received_;

  std::unique_ptr<mosquitto, void (*)(mosquitto*)> client_;
};

}  // namespace stormmesh::scada
