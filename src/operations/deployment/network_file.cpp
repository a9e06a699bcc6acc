#include "operations/deployment/network_file.h"

#include "operations/deployment/applied_file.h"

namespace stormmesh {
namespace {

constexpr uint32_t kNetworkFormatVersion = 1;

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
  save_applied_file(path, kNetworkFormatVersion, network);
}

City load_network(const std::filesystem::path& path) {
  auto network = load_applied_file<SavedNetwork>(path, kNetworkFormatVersion);
  City city;
  city.treatment_nodes = network.treatment_nodes;
  for (const SavedNode& saved : network.nodes) {
    Node& node = city.model.nodes.emplace_back();
    node.name = saved.name;
    node.kind = saved.kind;
    node.position = saved.has_position ? std::optional(saved.position) : std::nullopt;
    city.discharge_classes.push_back(saved.discharge);
  }
  for (SavedLink& saved : network.links) {
    city.model.links.push_back(std::move(saved.link));
  }
  return city;
}

}  // namespace stormmesh
