#include "model/plant/swmm/rdii_file.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <utility>
#include <vector>

#include "model/city/conduit_gates.h"
#include "model/city/inp/row.h"
#include "model/city/input_limits.h"
#include "platform/support/serialiser.h"
#include "platform/support/text_file.h"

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

// After the nodes' indices, each step has its date as a double and a float for each node.
void visit_binary_flows(std::string_view content, const auto& visit) {
  if (content.size() < kFirstIndexOffset) {
    return;
  }
  BinaryReader header(std::as_bytes(std::span(content)).subspan(kStamp.size()));
  const auto step_s = header.read_value<uint32_t>();
  const size_t node_count = header.read_value<uint32_t>();
  const size_t step_size = sizeof(double) + node_count * sizeof(float);
  // As in SWMM, a step that is cut short ends the file.
  for (size_t offset = kFirstIndexOffset + node_count * sizeof(uint32_t);
       offset + step_size <= content.size(); offset += step_size) {
    BinaryReader reader(std::as_bytes(std::span(content)).subspan(offset));
    const double unix_s = (reader.read_value<double>() - inp::kUnixEpochDay) * kSecondsPerDay;
    for (size_t node = 0; node < node_count; ++node) {
      visit(unix_s, step_s, reader.read_value<float>());
    }
  }
}

// The third line has the step. A row of data has a node, six fields of time and a flow.
void visit_text_flows(std::string_view content, const std::filesystem::path& path, const auto& visit) {
  constexpr uint32_t kStepLineNumber = 3;
  constexpr size_t kFlowField = 7;
  inp::Row row(path, "RDII row");
  double step_s = 0;
  for (const inp::Line& line : inp::split_lines(content, path)) {
    row.split_line(line);
    if (line.number == kStepLineNumber) {
      step_s = row.get_positive(0, "time step");
    } else if (step_s > 0 && row.get_field_count() > kFlowField && parse_number(row.get_text(1, "year"))) {
      visit(row.get_unix_time_s(1) + row.get_number(6, "second"), step_s, row.get_number(kFlowField, "flow"));
    }
  }
}

}  // namespace

std::vector<RainInterval> read_wet_rdii_steps(const std::filesystem::path& path,
                                              const ModelOptions& options) {
  std::vector<RainInterval> intervals;
  const auto add_flow = [&](double unix_s, double step_s, double flow) {
    const double start_s = std::round(unix_s) - options.start_unix_s;
    if (!(flow > 0) || std::isnan(start_s)) {
      return;
    }
    const RainInterval interval = make_wet_interval(start_s, start_s + step_s, options.duration_s);
    if (intervals.empty() || intervals.back() != interval) {
      intervals.push_back(interval);
    }
  };
  if (const std::string content = read_text_file(path, kMaxDataFileBytes); content.starts_with(kStamp)) {
    visit_binary_flows(content, add_flow);
  } else {
    visit_text_flows(content, path, add_flow);
  }
  return intervals;
}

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
