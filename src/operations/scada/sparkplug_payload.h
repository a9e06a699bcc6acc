// The payloads and names of Sparkplug B, version 3.0.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace stormmesh::scada {

inline constexpr std::string_view kRebirthMetricName = "Node Control/Rebirth";

// The specification's codes, of the property "Quality".
enum class Quality : uint16_t { kBad = 0, kGood = 192, kStale = 500 };

struct DateTime {
  int64_t unix_ms = 0;

  bool operator==(const DateTime&) const = default;
};

// The alternative is the metric's data type, also while it is null.
using MetricValue = std::variant<bool, int64_t, double, std::string, DateTime>;

struct Metric {
  std::string name;
  MetricValue value;
  bool is_null = false;
  Quality quality = Quality::kGood;
  int64_t unix_ms = 0;
  // These two are properties of a birth, unless empty. They refer to static strings.
  std::string_view unit;
  std::string_view priority;
};

struct Payload {
  int64_t unix_ms = 0;
  std::optional<uint8_t> sequence;
  std::vector<const Metric*> metrics;
  bool is_birth = false;
};

std::string encode_payload(const Payload& payload);

// Whether the payload of an NCMD sets kRebirthMetricName to true. False for a malformed one.
bool is_rebirth_request(std::string_view payload);

// Makes any `name` one level of a topic or of a metric's path, with different results for different names.
// `+`, `/`, `#`, `%`, what MQTT forbids in a string, and bytes that are not UTF-8 become %XX.
std::string escape_name(std::string_view name);

}  // namespace stormmesh::scada
