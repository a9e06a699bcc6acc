#include "operations/scada/scada_bridge.h"

#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "operations/scada/mqtt_session.h"
#include "platform/configuration/process_control.h"
#include "platform/support/text_file.h"

namespace stormmesh::scada {
namespace {

using Clock = std::chrono::steady_clock;

// The historian commits once a second. The period also bounds the rate of rebirths.
constexpr std::chrono::seconds kReadPeriod{1};
constexpr std::chrono::milliseconds kSocketTimeout{100};
constexpr std::chrono::seconds kReconnectDelay{1};
// A retained STATE arrives at once. Without one that says online, the next broker is tried after this time.
constexpr std::chrono::seconds kPrimaryHostTimeout{3};

// The STATE of the primary host on one broker.
struct HostState {
  bool is_online = false;
  int64_t unix_ms = -1;  // Of the host's session.
};

std::optional<HostState> parse_host_state(const std::string& payload) {
  try {
    const nlohmann::json json = nlohmann::json::parse(payload);
    return HostState{json.at("online").get<bool>(), json.at("timestamp").get<int64_t>()};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

class Bridge {
 public:
  Bridge(const ScadaConfig& config, NodeStateReader& reader) : config_(config), reader_(reader) {
    if (int last_sequence = 0; std::ifstream(config.sequence_path) >> last_sequence) {
      birth_death_sequence_ = static_cast<uint8_t>(last_sequence + 1U);
    }
    for (const Broker& broker : config.brokers) {
      broker_faults_.emplace_back(broker.url);
    }
  }

  void run_sessions() {
    for (size_t index = 0; keep_running(); index = (index + 1) % config_.brokers.size()) {
      try {
        run_session(config_.brokers[index], broker_faults_[index]);
      } catch (const MqttError& error) {
        broker_faults_[index].report_fault(error.what());
      }
      if (keep_running()) {
        std::this_thread::sleep_for(kReconnectDelay);
      }
    }
  }

 private:
  bool keep_running() {
    process_.feed_watchdog();
    return !ProcessControl::is_stop_requested();
  }

  // It outlives the process, so that no late will of an earlier one matches the next birth.
  void advance_birth_death_sequence() {
    const int used_sequence = birth_death_sequence_++;
    try {
      write_text_file(config_.sequence_path, fmt::format("{}\n", used_sequence));
      sequence_faults_.clear_fault();
    } catch (const std::runtime_error& error) {
      sequence_faults_.report_fault(error.what());
    }
  }

  void run_session(const Broker& broker, FaultLog& faults) {
    EdgeNode node(config_.group_id, config_.node_id, birth_death_sequence_);
    MqttSession session(config_, broker, node.make_death(read_unix_ms()));
    advance_birth_death_sequence();
    session.complete_handshake();
    session.subscribe(node.get_command_topic());
    host_ = {.is_online = config_.primary_host_id.empty()};
    if (!host_.is_online) {
      session.subscribe("spBv1.0/STATE/" + config_.primary_host_id);
      wait_for_primary_host(session, node, faults);
    }
    if (host_.is_online) {
      faults.clear_fault();
      log_line("publishing to {} as {}/{}", broker.url, config_.group_id, config_.node_id);
      publish_states(session, node);
    }
    session.disconnect(node.make_death(read_unix_ms()));
  }

  void wait_for_primary_host(MqttSession& session, EdgeNode& node, FaultLog& faults) {
    for (const auto deadline = Clock::now() + kPrimaryHostTimeout; !host_.is_online && keep_running();) {
      receive_messages(session, node);
      if (!host_.is_online && Clock::now() > deadline) {
        faults.report_fault(fmt::format("the primary host {} is not online", config_.primary_host_id));
        if (config_.brokers.size() > 1) {
          return;
        }
      }
    }
  }

  void publish_states(MqttSession& session, EdgeNode& node) {
    std::deque<MqttMessage> messages;
    for (Clock::time_point next_read_time; host_.is_online && keep_running();
         receive_messages(session, node)) {
      // Behind a slow broker, states are skipped and not queued.
      if (Clock::now() >= next_read_time && messages.empty() && !session.has_queued_output()) {
        next_read_time = Clock::now() + kReadPeriod;
        NodeState state = reader_.read_state();
        std::ranges::move(node.report_state(std::move(state), read_unix_ms()), std::back_inserter(messages));
      }
      // A PINGREQ follows all that the session has queued, and must be answered within keep_alive_s.
      for (; !messages.empty() && !session.has_queued_output(); messages.pop_front()) {
        session.publish(messages.front());
      }
    }
  }

  void receive_messages(MqttSession& session, EdgeNode& node) {
    for (const MqttMessage& message : session.exchange_messages(kSocketTimeout)) {
      if (message.topic == node.get_command_topic()) {
        if (is_rebirth_request(message.payload)) {
          node.request_rebirth();
        }
      } else if (const std::optional<HostState> host = parse_host_state(message.payload);
                 host && host->unix_ms >= host_.unix_ms) {
        // A host's new session has missed the births, even if no will has announced the end of the last.
        if (host->unix_ms > host_.unix_ms) {
          node.request_rebirth();
        }
        host_ = *host;
      }
    }
  }

  const ScadaConfig& config_;
  NodeStateReader& reader_;
  ProcessControl process_{nullptr};
  uint8_t birth_death_sequence_ = 0;  // Of the next session.
  HostState host_;                    // Online if the configuration names none.
  std::vector<FaultLog> broker_faults_;
  FaultLog sequence_faults_{"bdSeq"};
};

}  // namespace

void run_bridge(const ScadaConfig& config, NodeStateReader& reader) { Bridge(config, reader).run_sessions(); }

}  // namespace stormmesh::scada
