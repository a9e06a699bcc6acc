// The messages of one Sparkplug edge node during one MQTT session. It does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "operations/scada/mqtt_message.h"
#include "operations/scada/sparkplug_payload.h"

namespace stormmesh::scada {

struct Device {
  std::string id;  // One level of a topic.
  bool is_online = false;
  std::vector<Metric> metrics;
};

// Metric::unix_ms is the time of the sample, or 0 for the time of publication.
struct NodeState {
  std::vector<Metric> metrics;
  std::vector<Device> devices;
};

class EdgeNode {
 public:
  // `birth_death_sequence` is the session's bdSeq.
  EdgeNode(std::string group_id, std::string node_id, uint8_t birth_death_sequence);

  std::string get_command_topic() const { return format_topic("NCMD"); }
  // The NDEATH, which is also the session's will.
  MqttMessage make_death(int64_t unix_ms) const;

  // The next call of report_state starts with the births.
  void request_rebirth() { needs_birth_ = true; }

  // Returns what has changed since the last call. A change of the devices or of the metrics' names is a
  // rebirth.
  std::vector<MqttMessage> report_state(NodeState state, int64_t unix_ms);

 private:
  std::string format_topic(std::string_view type, std::string_view device_id = {}) const;
  Metric make_session_metric(int64_t unix_ms) const;
  void append_message(std::string_view type, std::string_view device_id, std::vector<const Metric*> metrics);
  void append_births(NodeState& state);
  void append_changes(NodeState& state);
  void append_data(std::string_view type, std::string_view device_id, const std::vector<Metric>& reported,
                   std::vector<Metric>& metrics);

  std::string group_id_;
  std::string node_id_;
  uint8_t birth_death_sequence_;
  uint8_t sequence_ = 0;
  bool needs_birth_ = true;
  NodeState reported_;  // Each Metric::unix_ms is the last one published.
  // These two are of the present call of report_state.
  int64_t unix_ms_ = 0;
  std::vector<MqttMessage> messages_;
};

}  // namespace stormmesh::scada
