#include "operations/scada/edge_node.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

namespace stormmesh::scada {
namespace {

bool has_same_names(const std::vector<Metric>& left, const std::vector<Metric>& right) {
  return std::ranges::equal(left, right, {}, &Metric::name, &Metric::name);
}

bool has_same_structure(const NodeState& left, const NodeState& right) {
  return has_same_names(left.metrics, right.metrics) &&
         std::ranges::equal(left.devices, right.devices, [](const Device& first, const Device& second) {
           return first.id == second.id && has_same_names(first.metrics, second.metrics);
         });
}

bool has_changed(const Metric& reported, const Metric& metric) {
  return reported.quality != metric.quality || reported.is_null != metric.is_null ||
         (!metric.is_null && reported.value != metric.value);
}

// A host dates a death by its own clock, and may ignore a value with an earlier timestamp. So a birth has the
// present time, however old its samples are.
std::vector<const Metric*> stamp_birth_metrics(std::vector<Metric>& metrics, int64_t unix_ms) {
  std::vector<const Metric*> pointers;
  for (Metric& metric : metrics) {
    metric.unix_ms = unix_ms;
    pointers.push_back(&metric);
  }
  return pointers;
}

}  // namespace

EdgeNode::EdgeNode(std::string group_id, std::string node_id, uint8_t birth_death_sequence)
    : group_id_(std::move(group_id)),
      node_id_(std::move(node_id)),
      birth_death_sequence_(birth_death_sequence) {}

std::string EdgeNode::format_topic(std::string_view type, std::string_view device_id) const {
  return fmt::format("spBv1.0/{}/{}/{}{}{}", group_id_, type, node_id_, device_id.empty() ? "" : "/",
                     device_id);
}

Metric EdgeNode::make_session_metric(int64_t unix_ms) const {
  return {.name = "bdSeq", .value = int64_t{birth_death_sequence_}, .unix_ms = unix_ms};
}

MqttMessage EdgeNode::make_death(int64_t unix_ms) const {
  const Metric metric = make_session_metric(unix_ms);
  return {format_topic("NDEATH"), encode_payload({.unix_ms = unix_ms, .metrics = {&metric}}), 1};
}

std::vector<MqttMessage> EdgeNode::report_state(NodeState state, int64_t unix_ms) {
  unix_ms_ = unix_ms;
  if (std::exchange(needs_birth_, false) || !has_same_structure(reported_, state)) {
    append_births(state);
  } else {
    append_changes(state);
  }
  reported_ = std::move(state);
  return std::exchange(messages_, {});
}

void EdgeNode::append_message(std::string_view type, std::string_view device_id,
                              std::vector<const Metric*> metrics) {
  messages_.push_back({format_topic(type, device_id),
                       encode_payload({unix_ms_, sequence_++, std::move(metrics), type.ends_with("BIRTH")})});
}

// A device that is offline has a birth too, so that a host can list its metrics.
void EdgeNode::append_births(NodeState& state) {
  std::set<std::string_view> device_ids;
  for (const Device& device : state.devices) {
    device_ids.insert(device.id);
  }
  for (const Device& device : reported_.devices) {
    if (device.is_online && !device_ids.contains(device.id)) {
      append_message("DDEATH", device.id, {});
    }
  }
  sequence_ = 0;
  const Metric session = make_session_metric(unix_ms_);
  const Metric rebirth{.name = std::string(kRebirthMetricName), .value = false, .unix_ms = unix_ms_};
  std::vector<const Metric*> metrics = stamp_birth_metrics(state.metrics, unix_ms_);
  metrics.insert(metrics.begin(), {&session, &rebirth});
  append_message("NBIRTH", {}, std::move(metrics));
  for (Device& device : state.devices) {
    append_message("DBIRTH", device.id, stamp_birth_metrics(device.metrics, unix_ms_));
  }
  for (const Device& device : state.devices) {
    if (!device.is_online) {
      append_message("DDEATH", device.id, {});
    }
  }
}

void EdgeNode::append_changes(NodeState& state) {
  append_data("NDATA", {}, reported_.metrics, state.metrics);
  for (size_t index = 0; Device & device : state.devices) {
    const Device& reported = reported_.devices[index++];
    if (reported.is_online) {
      // Also before a death, for the consumers that read only values and their qualities.
      append_data("DDATA", device.id, reported.metrics, device.metrics);
      if (!device.is_online) {
        append_message("DDEATH", device.id, {});
      }
    } else if (device.is_online) {
      append_message("DBIRTH", device.id, stamp_birth_metrics(device.metrics, unix_ms_));
    }
  }
}

void EdgeNode::append_data(std::string_view type, std::string_view device_id,
                           const std::vector<Metric>& reported, std::vector<Metric>& metrics) {
  std::vector<const Metric*> changed;
  for (size_t index = 0; Metric & metric : metrics) {
    const Metric& previous = reported[index++];
    if (!has_changed(previous, metric)) {
      metric.unix_ms = previous.unix_ms;
      continue;
    }
    // A sample may be older than the birth, and a host may ignore a timestamp that goes back.
    metric.unix_ms =
        metric.unix_ms == 0 ? unix_ms_ : std::min(std::max(metric.unix_ms, previous.unix_ms + 1), unix_ms_);
    changed.push_back(&metric);
  }
  if (!changed.empty()) {
    // The specification requires chronological order.
    std::ranges::stable_sort(changed, {}, &Metric::unix_ms);
    append_message(type, device_id, std::move(changed));
  }
}

}  // namespace stormmesh::scada
