#include "operations/scada/scada_config.h"

#include <regex>

#include "operations/scada/sparkplug_payload.h"
#include "platform/support/toml_reader.h"

namespace stormmesh::scada {
namespace {

constexpr size_t kMaxFileBytes = 1 << 20;
constexpr size_t kMaxTextBytes = 255;
// IANA's assignments.
constexpr int kMqttPort = 1883;
constexpr int kMqttTlsPort = 8883;

Broker parse_broker(const TomlValue& value) {
  static const std::regex kUrlPattern(R"(mqtt(s?)://(?:([\w.-]+)|\[([\da-f:.]+)\])(?::(\d{1,5}))?/?)",
                                      std::regex::icase);
  Broker broker{.url = value.convert_to_text()};
  std::smatch match;
  if (broker.url.size() > kMaxTextBytes || !std::regex_match(broker.url, match, kUrlPattern)) {
    // The text is left out, since it may hold a password.
    value.throw_error("must each be mqtts://HOST[:PORT], or mqtt://HOST[:PORT] for no TLS");
  }
  broker.uses_tls = match[1].length() > 0;
  broker.host = match[2].matched ? match[2] : match[3];
  const int port = match[4].matched ? std::stoi(match[4]) : (broker.uses_tls ? kMqttTlsPort : kMqttPort);
  if (port < 1 || port > UINT16_MAX) {
    value.throw_error(fmt::format("has the port {}; expected 1 to {}", port, UINT16_MAX));
  }
  broker.port = port;
  return broker;
}

std::vector<Broker> read_brokers(TomlTableReader& reader) {
  reader.require_key("brokers");
  const TomlValue list = *reader.find_value("brokers");
  std::vector<Broker> brokers;
  for (const toml::node& node : list.get_array(R"(a list, such as ["mqtts://broker.example"])")) {
    brokers.push_back(parse_broker({node, list.get_name(), list.get_path()}));
    if (brokers.back().uses_tls != brokers.front().uses_tls) {
      list.throw_error("mixes mqtts:// and mqtt://, so a failover would end the encryption");
    }
  }
  if (brokers.empty()) {
    list.throw_error("is empty; expected at least one broker");
  }
  return brokers;
}

// An id must match the host's configuration, so it is refused and not escaped.
void read_id(TomlTableReader& reader, std::string_view key, std::string& id) {
  reader.read_text(key, id);
  if (id.size() > kMaxTextBytes || escape_name(id) != id) {
    reader.find_value(key)->throw_error(
        fmt::format("must have at most {} bytes, and none of + / # % or a control character", kMaxTextBytes));
  }
}

void read_tls_path(TomlTableReader& reader, std::string_view key, bool uses_tls,
                   std::filesystem::path& path) {
  reader.read_path(key, path);
  if (path.empty()) {
    return;
  }
  const TomlValue value = *reader.find_value(key);
  if (!uses_tls) {
    value.throw_error("has no effect with mqtt://; use mqtts:// in brokers");
  }
  try {
    read_text_file(path, kMaxFileBytes);
  } catch (const InputError& error) {
    value.throw_error(fmt::format("cannot be read: {}", error.what()));
  }
}

}  // namespace

ScadaConfig load_scada_config(const std::filesystem::path& path) {
  const toml::table table = parse_toml(read_text_file(path, kMaxFileBytes), path);
  TomlTableReader reader(TomlValue(table, "", path));
  ScadaConfig config{.brokers = read_brokers(reader), .sequence_path = path.string() + ".bdseq"};
  reader.require_key("group");
  read_id(reader, "group", config.group_id);
  read_id(reader, "node", config.node_id);
  read_id(reader, "primary_host", config.primary_host_id);
  const bool uses_tls = config.brokers.front().uses_tls;
  read_tls_path(reader, "ca_file", uses_tls, config.ca_path);
  read_tls_path(reader, "certificate_file", uses_tls, config.certificate_path);
  read_tls_path(reader, "key_file", uses_tls, config.key_path);
  reader.read_text("username", config.username);
  reader.read_text("password", config.password);
  // libmosquitto refuses less than 5 s.
  reader.read_number("keep_alive_s", {5, 3600}, config.keep_alive_s);
  reader.refuse_unknown_keys();
  if (config.certificate_path.empty() != config.key_path.empty()) {
    reader.require_key("certificate_file");
    reader.require_key("key_file");
  }
  if (!config.password.empty()) {
    reader.require_key("username");
  }
  return config;
}

}  // namespace stormmesh::scada
