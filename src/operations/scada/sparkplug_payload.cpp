#include "operations/scada/sparkplug_payload.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <array>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace stormmesh::scada {
namespace {

using protozero::pbf_wire_type;
using protozero::pbf_writer;
using protozero::tag_and_type;

// The field numbers of the specification's messages Payload, Metric, PropertySet and PropertyValue.
enum PayloadField : uint8_t { kPayloadTimestamp = 1, kPayloadMetrics = 2, kPayloadSequence = 3 };
enum MetricField : uint8_t {
  kMetricName = 1,
  kMetricTimestamp = 3,
  kMetricDataType = 4,
  kMetricIsNull = 7,
  kMetricProperties = 9,
  kMetricLong = 11,
  kMetricDouble = 13,
  kMetricBoolean = 14,
  kMetricString = 15,
};
enum PropertySetField : uint8_t { kPropertyKeys = 1, kPropertyValues = 2 };
enum PropertyField : uint8_t { kPropertyType = 1, kPropertyInt = 3, kPropertyString = 8 };

enum DataType : uint8_t { kInt32 = 3, kInt64 = 4, kDouble = 10, kBoolean = 11, kString = 12, kDateTime = 13 };
constexpr std::array kDataTypes{kBoolean, kInt64, kDouble, kString, kDateTime};  // By MetricValue::index().

void write_value(pbf_writer& writer, bool value) { writer.add_bool(kMetricBoolean, value); }
void write_value(pbf_writer& writer, int64_t value) { writer.add_int64(kMetricLong, value); }
void write_value(pbf_writer& writer, double value) { writer.add_double(kMetricDouble, value); }
void write_value(pbf_writer& writer, const std::string& value) { writer.add_string(kMetricString, value); }
void write_value(pbf_writer& writer, DateTime value) { write_value(writer, value.unix_ms); }

void write_text_property(pbf_writer& properties, const char* key, std::string_view text) {
  if (!text.empty()) {
    properties.add_string(kPropertyKeys, key);
    pbf_writer value(properties, kPropertyValues);
    value.add_uint32(kPropertyType, kString);
    value.add_string(kPropertyString, text.data(), text.size());
  }
}

// A good quality is written too, for a host that keeps a property until it is sent again.
void write_properties(pbf_writer& writer, const Metric& metric, bool is_birth) {
  pbf_writer properties(writer, kMetricProperties);
  if (is_birth) {
    write_text_property(properties, "engUnit", metric.unit);
    write_text_property(properties, "priority", metric.priority);
  }
  properties.add_string(kPropertyKeys, "Quality");
  pbf_writer value(properties, kPropertyValues);
  value.add_uint32(kPropertyType, kInt32);
  value.add_uint32(kPropertyInt, static_cast<uint32_t>(metric.quality));
}

void write_metric(pbf_writer& payload, const Metric& metric, bool is_birth) {
  pbf_writer writer(payload, kPayloadMetrics);
  writer.add_string(kMetricName, metric.name);
  writer.add_int64(kMetricTimestamp, metric.unix_ms);
  // Only a birth requires the type, but Eclipse Tahu's JavaScript decoder returns no value without it.
  writer.add_uint32(kMetricDataType, kDataTypes.at(metric.value.index()));
  write_properties(writer, metric, is_birth);
  if (metric.is_null) {
    writer.add_bool(kMetricIsNull, true);
  } else {
    std::visit([&](const auto& value) { write_value(writer, value); }, metric.value);
  }
}

bool is_rebirth_metric(protozero::pbf_reader reader) {
  std::string name;
  bool value = false;
  while (reader.next()) {
    if (reader.tag_and_type() == tag_and_type(kMetricName, pbf_wire_type::length_delimited)) {
      name = reader.get_string();
    } else if (reader.tag_and_type() == tag_and_type(kMetricBoolean, pbf_wire_type::varint)) {
      value = reader.get_uint64() != 0;  // get_bool reads a byte before it checks the length.
    } else {
      reader.skip();
    }
  }
  return value && name == kRebirthMetricName;
}

// MQTT 3.1.1, section 1.5.3, lets a broker close the connection for a control character or a noncharacter.
bool needs_escape(int32_t code_point) {
  const bool is_control = code_point < 0x20 || (code_point >= 0x7F && code_point <= 0x9F);
  const bool is_noncharacter =
      (code_point >= 0xFDD0 && code_point <= 0xFDEF) || (code_point & 0xFFFE) == 0xFFFE;
  return is_control || is_noncharacter || code_point == '+' || code_point == '/' || code_point == '#' ||
         code_point == '%';
}

}  // namespace

std::string encode_payload(const Payload& payload) {
  std::string bytes;
  pbf_writer writer(bytes);
  writer.add_int64(kPayloadTimestamp, payload.unix_ms);
  for (const Metric* metric : payload.metrics) {
    write_metric(writer, *metric, payload.is_birth);
  }
  if (payload.sequence) {
    writer.add_uint64(kPayloadSequence, *payload.sequence);
  }
  return bytes;
}

bool is_rebirth_request(std::string_view payload) {
  try {
    bool has_request = false;
    for (protozero::pbf_reader reader(payload.data(), payload.size());
         reader.next(kPayloadMetrics, pbf_wire_type::length_delimited);) {
      has_request |= is_rebirth_metric(reader.get_message());
    }
    return has_request;
  } catch (const protozero::exception&) {
    return false;
  }
}

std::string escape_name(std::string_view name) {
  std::string escaped;
  while (!name.empty()) {
    int32_t code_point = 0;
    const auto size =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(name.data()), name.size(), &code_point);
    // The other bytes of an escaped character are not UTF-8 by themselves, so they are escaped next.
    const bool is_escaped = size < 0 || needs_escape(code_point);
    escaped += is_escaped ? fmt::format("%{:02X}", static_cast<uint8_t>(name[0]))
                          : std::string(name.substr(0, size));
    name.remove_prefix(is_escaped ? 1 : size);
  }
  return escaped;
}

}  // namespace stormmesh::scada
