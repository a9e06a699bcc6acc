// field.toml: what the model does not know about each site. People write it.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "platform/configuration/config_entry.h"
#include "platform/configuration/plc_settings.h"

namespace stormmesh {

// Without settings, every program listens on loopback: the historian here, and each site on the next ports.
inline constexpr uint16_t kDefaultHistorianPort = 7400;
inline constexpr uint16_t kFirstDefaultPlcPort = 12'000;

struct HistorianSettings {
  SocketAddress address{INADDR_LOOPBACK, kDefaultHistorianPort};
  std::string store = "historian.sqlite";
};

// Of the second or the third historian.
struct PeerSettings {
  SocketAddress address;
  std::optional<std::string> store;
};

struct SiteSettings {
  std::optional<SocketAddress> address;
  std::optional<PlcSettings> modbus;  // Without any point, the site has the standard map.
};

struct FieldSettings {
  HistorianSettings historian;
  std::optional<PeerSettings> historian_2;
  std::optional<PeerSettings> historian_3;
  std::map<std::string, SiteSettings> sites;  // By node, in any letter case.

  // By index, with the default stores filled in.
  std::map<size_t, HistorianSettings> list_historians() const;

  // Throws InputError with the file, line and key.
  static FieldSettings parse_text(std::string_view text, const std::filesystem::path& path);
  std::vector<ConfigEntry> list_entries() const;
};

// Its table in field.toml.
std::string get_historian_name(size_t historian_index);
// Of its configuration and its default store.
std::string get_historian_file_stem(size_t historian_index);

}  // namespace stormmesh
