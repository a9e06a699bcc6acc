#include "operations/deployment/network_file.h"

#include "platform/configuration/config_entry.h"
#include "platform/crypto/keys.h"
#include "platform/support/input_error.h"
#include "platform/support/serialiser.h"

namespace stormmesh {
namespace {

constexpr uint32_t kNetworkFormatVersion = 1;
constexpr size_t kMaxNetworkBytes = size_t{1} << 30;

struct SavedNode {
  std::string name;
  NodeKind kind{};
  DischargeClass discharge{};
  bool has_position = false;
  MapPoint position;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.name, self.kind, self.discharge, self.has_position, self.position);
  }
};

struct SavedLink {
  Link link;

  static void transfer_fields(auto& archive, auto& self) {
    auto& link = self.link;
    transfer_values(archive, link.name, link.kind, link.from_node, link.to_node, link.from_offset_m,
                    link.to_offset_m, link.section.full_depth_m, link.vertices);
  }
};

struct SavedNetwork {
  std::vector<SavedNode> nodes;
  std::vector<SavedLink> links;
  std::vector<uint32_t> treatment_nodes;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.nodes, self.links, self.treatment_nodes);
  }
};

// Binary, because TOML cannot hold a name that is not UTF-8.
struct NetworkFile {
  uint32_t format_version = kNetworkFormatVersion;
  uint64_t checksum = 0;
  std::vector<uint8_t> payload;  // A SavedNetwork.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.format_version, self.checksum, self.payload);
  }
};

}  // namespace

void save_network(const std::filesystem::path& path, const City& city) {
  SavedNetwork network{.treatment_nodes = city.treatment_nodes};
  for (size_t index = 0; const Node& node : city.model.nodes) {
    network.nodes.push_back({node.name, node.kind, city.discharge_classes[index++], node.position.has_value(),
                             node.position.value_or(MapPoint{})});
  }
  for (const Link& link : city.model.links) {
    network.links.push_back({link});
  }
  NetworkFile file{.payload = encode_message(network)};
  file.checksum = compute_fingerprint(file.payload);
  const std::vector<uint8_t> bytes = encode_message(file);
  write_private_file(path, std::string(bytes.begin(), bytes.end()));
}

City load_network(const std::filesystem::path& path) {
  const std::string bytes = read_text_file(path, kMaxNetworkBytes);
  const auto file = decode_message<NetworkFile>(view_as_octets(std::as_bytes(std::span(bytes))));
  std::optional<SavedNetwork> network;
  if (file && file->format_version == kNetworkFormatVersion &&
      file->checksum == compute_fingerprint(file->payload)) {
    network = decode_message<SavedNetwork>(file->payload);
  }
  if (!network) {
    throw InputError(
        fmt::format("{}: the file is damaged, or its format version is not {}; `stormmesh apply` rewrites it",
                    path.string(), kNetworkFormatVersion));
  }
  City city;
  city.treatment_nodes = network->treatment_nodes;
  for (const SavedNode& saved : network->nodes) {
    Node& node = city.model.nodes.emplace_back();
    node.name = saved.name;
    node.kind = saved.kind;
    node.position = saved.has_position ? std::optional(saved.position) : std::nullopt;
    city.discharge_classes.push_back(saved.discharge);
  }
  for (SavedLink& saved : network->links) {
    city.model.links.push_back(std::move(saved.link));
  }
  return city;
}

}  // namespace stormmesh
