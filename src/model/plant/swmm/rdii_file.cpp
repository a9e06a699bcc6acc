#include "model/plant/swmm/rdii_file.h"

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>
#include <vector>

#include "model/city/conduit_gates.h"

namespace stormmesh::swmm {
namespace {

// The time step, the number of nodes and each node's index follow it, as 32-bit integers.
constexpr std::string_view kStamp = "SWMM5-RDII";
constexpr size_t kNodeCountOffset = kStamp.size() + sizeof(uint32_t);
constexpr size_t kFirstIndexOffset = kNodeCountOffset + sizeof(uint32_t);

// By a node's index before the gates were inserted. SWMM numbers the nodes in the order of their rows.
std::vector<uint32_t> list_new_indices(const Model& model) {
  std::vector<std::pair<uint32_t, uint32_t>> line_numbers;  // Before and after.
  std::vector<uint32_t> new_line_numbers;
  for (const Node& node : model.nodes) {
    line_numbers.emplace_back(find_replaced_junction_line(model, node).value_or(node.line_number),
                              node.line_number);
    new_line_numbers.push_back(node.line_number);
  }
  std::ranges::sort(line_numbers);
  std::ranges::sort(new_line_numbers);
  std::vector<uint32_t> indices;
  indices.reserve(line_numbers.size());
  for (const auto& lines : line_numbers) {
    indices.push_back(std::ranges::lower_bound(new_line_numbers, lines.second) - new_line_numbers.begin());
  }
  return indices;
}

}  // namespace

std::string renumber_rdii_nodes(std::string content, const Model& model) {
  if (!content.starts_with(kStamp) || content.size() < kFirstIndexOffset) {
    return content;
  }
  uint32_t node_count = 0;
  std::memcpy(&node_count, &content[kNodeCountOffset], sizeof node_count);
  if (node_count > (content.size() - kFirstIndexOffset) / sizeof(uint32_t)) {
    return content;
  }
  const std::vector<uint32_t> new_indices = list_new_indices(model);
  for (size_t entry = 0; entry < node_count; ++entry) {
    char* const bytes = &content[kFirstIndexOffset + entry * sizeof(uint32_t)];
    uint32_t index = 0;
    std::memcpy(&index, bytes, sizeof index);
    if (index < new_indices.size()) {
      std::memcpy(bytes, &new_indices[index], sizeof index);
    }
  }
  return content;
}

}  // namespace stormmesh::swmm
