#include "model/plant/swmm/hot_start_file.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>
#include <utility>

#include "model/city/conduit_gates.h"
#include "model/city/unit_conversions.h"

namespace stormmesh::swmm {
namespace {

constexpr size_t kStampSize = std::string_view("SWMM5-HOTSTART4").size();
// Each record also has one value for each pollutant.
constexpr size_t kNodeValueCount = 2;
constexpr size_t kLinkValueCount = 3;

// It follows the stamp. The nodes' records and then the links' end the file.
struct Header {
  uint32_t subcatchment_count;
  uint32_t land_use_count;
  uint32_t node_count;
  uint32_t link_count;
  uint32_t pollutant_count;

  size_t get_node_size() const { return sizeof(float) * (kNodeValueCount + pollutant_count); }
  size_t get_link_size() const { return sizeof(float) * (kLinkValueCount + pollutant_count); }
};

std::optional<Header> read_header(const std::string& content) {
  Header header{};
  if (!(content.starts_with("SWMM5-HOTSTART3") || content.starts_with("SWMM5-HOTSTART4")) ||
      content.size() < kStampSize + sizeof header) {
    return std::nullopt;
  }
  std::memcpy(&header, &content[kStampSize], sizeof header);
  if (header.link_count == 0 ||
      header.link_count > (content.size() - kStampSize - sizeof header) / header.get_link_size()) {
    return std::nullopt;
  }
  return header;
}

}  // namespace

std::string append_empty_assets(std::string content, size_t node_count, size_t link_count) {
  const std::optional<Header> original_header = read_header(content);
  if (!original_header) {
    return content;
  }
  Header header = *original_header;
  const size_t link_size = header.get_link_size();
  content.insert(content.size() - header.link_count * link_size, node_count * header.get_node_size(), '\0');
  content.append(link_count * link_size, '\0');
  header.node_count += node_count;
  header.link_count += link_count;
  std::memcpy(&content[kStampSize], &header, sizeof header);
  return content;
}

std::string append_conduit_gates(std::string content, const Model& model) {
  const std::vector<ConduitGate> gates = list_conduit_gates(model);
  const std::optional<Header> header = read_header(content);
  if (gates.empty() || !header || header->node_count + gates.size() != model.nodes.size() ||
      header->link_count + gates.size() != model.links.size()) {
    return content;
  }
  // SWMM orders the records by their assets' rows. From version 4, a storage node has one more value.
  const size_t node_size = header->get_node_size();
  const size_t link_size = header->get_link_size();
  const size_t storage_size = node_size + (content.starts_with("SWMM5-HOTSTART4") ? sizeof(float) : 0);
  const auto count_link_bytes_from = [&](uint32_t line_number) {
    return link_size * std::ranges::count_if(
                           model.links, [&](const Link& link) { return link.line_number >= line_number; });
  };
  const auto count_node_bytes_from = [&](uint32_t line_number) {
    size_t size = 0;
    for (const Node& node : model.nodes) {
      if (node.line_number >= line_number) {
        size += node.kind == NodeKind::kStorage ? storage_size : node_size;
      }
    }
    return size;
  };
  const Node& first_junction = model.nodes[model.links[gates.front().orifice].to_node];
  if (count_node_bytes_from(first_junction.line_number) != gates.size() * node_size ||
      count_node_bytes_from(0) + count_link_bytes_from(0) >
          content.size() + gates.size() * (node_size + link_size)) {
    return content;
  }
  content = append_empty_assets(std::move(content), gates.size(), gates.size());
  const auto find_link_record = [&](const Link& link) {
    return &content[content.size() - count_link_bytes_from(link.line_number)];
  };
  const auto find_node_record = [&](const Node& node) {
    return &content[content.size() - count_link_bytes_from(0) - count_node_bytes_from(node.line_number)];
  };
  const double foot_m = get_unit_scales(FlowUnits::kCfs).length_m;
  for (const ConduitGate& gate : gates) {
    const Link& orifice = model.links[gate.orifice];
    const Node& node = model.nodes[orifice.from_node];
    const Node& junction = model.nodes[orifice.to_node];
    float depth_ft = 0;
    std::memcpy(&depth_ft, find_node_record(node), sizeof depth_ft);
    depth_ft = std::max(0.0, depth_ft - (junction.invert_m - node.invert_m) / foot_m);
    std::memcpy(find_node_record(junction), &depth_ft, sizeof depth_ft);

    const Link& pipe = model.links[gate.pipe];
    float flow_cfs = 0;
    std::memcpy(&flow_cfs, find_link_record(pipe), sizeof flow_cfs);
    const float values[kLinkValueCount] = {pipe.from_node == orifice.to_node ? flow_cfs : -flow_cfs, 0, 1};
    std::memcpy(find_link_record(orifice), values, sizeof values);
  }
  return content;
}

}  // namespace stormmesh::swmm
