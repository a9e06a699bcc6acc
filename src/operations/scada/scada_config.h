// The bridge's configuration file. docs/scada.md lists its keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace stormmesh::scada {

struct Broker {
  std::string url;
  std::string host;
  uint16_t port = 0;
  bool uses_tls = true;
};

// An empty text or path is a key that the file omits.
struct ScadaConfig {
  std::vector<Broker> brokers;  // Never empty.
  std::string group_id;
  std::string node_id = "stormmesh";
  std::string primary_host_id;
  std::filesystem::path ca_path;
  std::filesystem::path certificate_path;
  std::filesystem::path key_path;
  std::string username;
  std::string password;
  int keep_alive_s = 20;
  std::filesystem::path sequence_path;  // Holds the last bdSeq.
};

// Throws InputError with the line and the key.
ScadaConfig load_scada_config(const std::filesystem::path& path);

}  // namespace stormmesh::scada
