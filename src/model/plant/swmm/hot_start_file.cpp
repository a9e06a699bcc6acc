#include "model/plant/swmm/hot_start_file.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <optional>
#include <ranges>
#include <set>
#include <span>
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

// Returns the indices of `line_numbers` in their order, which is that of SWMM's records.
std::vector<uint32_t> sort_by_line(const std::vector<uint32_t>& line_numbers) {
  std::vector<uint32_t> indices(line_numbers.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::ranges::sort(indices, {}, [&](uint32_t index) { return line_numbers[index]; });
  return indices;
}

// The records of the nodes or of the links, by their index in the model.
struct Records {
  void add_asset(uint32_t line_number, size_t size) {
    values.emplace_back(size / sizeof(float));
    line_numbers.push_back(line_number);
  }

  // Moves them from the end of `content`. False if it is too short.
  bool take_from(std::string& content) {
    const std::vector<uint32_t> indices = sort_by_line(line_numbers);
    for (const uint32_t index : indices | std::views::reverse) {
      const std::span bytes = std::as_writable_bytes(std::span(values[index]));
      if (content.size() < kStampSize + sizeof(Header) + bytes.size()) {
        return false;
      }
      std::ranges::copy(std::as_bytes(std::span(content).last(bytes.size())), bytes.begin());
      content.resize(content.size() - bytes.size());
    }
    return true;
  }

  void append_to(std::string& content) const {
    for (const uint32_t index : sort_by_line(line_numbers)) {
      content.append(reinterpret_cast<const char*>(values[index].data()),
                     values[index].size() * sizeof(float));
    }
  }

  std::vector<std::vector<float>> values;
  std::vector<uint32_t> line_numbers;
};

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
  std::optional<Header> header = read_header(content);
  if (gates.empty() || !header || header->node_count + gates.size() != model.nodes.size() ||
      header->link_count + gates.size() != model.links.size()) {
    return content;
  }
  // From version 4, a storage node has one more value before those of the pollutants.
  const size_t storage_value_count = content.starts_with("SWMM5-HOTSTART4") ? 1 : 0;
  Records nodes;
  Records links;
  for (const Node& node : model.nodes) {
    nodes.add_asset(node.line_number,
                    header->get_node_size() +
                        (node.kind == NodeKind::kStorage ? storage_value_count * sizeof(float) : 0));
  }
  for (const Link& link : model.links) {
    links.add_asset(link.line_number, header->get_link_size());
  }
  std::set<uint32_t> chambers;
  for (const ConduitGate& gate : gates) {
    const Link& orifice = model.links[gate.orifice];
    links.values[gate.orifice].clear();
    nodes.values[orifice.to_node].clear();
    if (const auto line_number = find_replaced_junction_line(model, model.nodes[orifice.from_node])) {
      chambers.insert(orifice.from_node);
      nodes.line_numbers[orifice.from_node] = *line_number;
      nodes.values[orifice.from_node].resize(header->get_node_size() / sizeof(float));
    }
  }
  std::string result = content;
  if (!links.take_from(result) || !nodes.take_from(result)) {
    return content;
  }
  for (const uint32_t node : chambers) {
    nodes.line_numbers[node] = model.nodes[node].line_number;
    nodes.values[node].insert(nodes.values[node].begin() + kNodeValueCount, storage_value_count, 0);
  }
  const double foot_m = get_unit_scales(FlowUnits::kCfs).length_m;
  for (const ConduitGate& gate : gates) {
    const Link& orifice = model.links[gate.orifice];
    const double rise_m = model.nodes[orifice.to_node].invert_m - model.nodes[orifice.from_node].invert_m;
    std::vector<float>& junction = nodes.values[orifice.to_node];
    junction.resize(header->get_node_size() / sizeof(float));
    junction[0] = std::max(0.0, nodes.values[orifice.from_node][0] - rise_m / foot_m);

    const float flow_cfs = links.values[gate.pipe][0];
    links.values[gate.orifice] = {model.links[gate.pipe].from_node == orifice.to_node ? flow_cfs : -flow_cfs,
                                  0, 1};
    links.values[gate.orifice].resize(header->get_link_size() / sizeof(float));
  }
  nodes.append_to(result);
  links.append_to(result);
  header->node_count += gates.size();
  header->link_count += gates.size();
  std::memcpy(&result[kStampSize], &*header, sizeof(Header));
  return result;
}

}  // namespace stormmesh::swmm
