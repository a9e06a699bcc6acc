#include "simulation/harness/swmm_output.h"

#include <fcntl.h>

#include <cmath>
#include <utility>

#include "model/city/unit_conversions.h"
#include "model/plant/plant.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr int32_t kMagicNumber = 516114522;
constexpr int32_t kSwmmVersion = 52004;
constexpr size_t kSubcatchmentVariableCount = 8;
constexpr double kUnixEpochDays = 25569;  // SWMM counts days from 30 December 1899.

// The codes of the properties in the header.
constexpr int32_t kTypeCode = 0;
constexpr int32_t kAreaCode = 1;
constexpr int32_t kInvertCode = 2;
constexpr int32_t kMaxDepthCode = 3;
constexpr int32_t kOffsetCode = 4;
constexpr int32_t kLengthCode = 5;

struct Opening {
  int32_t magic_number = kMagicNumber;
  int32_t version = kSwmmVersion;
  uint32_t flow_units = 0;
  uint32_t subcatchment_count = 0;
  uint32_t node_count = 0;
  uint32_t link_count = 0;
  uint32_t pollutant_count = 0;
};

struct Closing {
  std::array<int32_t, 3> section_offsets{};
  int32_t period_count = 0;
  int32_t error_code = 0;
  int32_t magic_number = kMagicNumber;
};

template <typename Value>
void append_values(std::vector<std::byte>& bytes, auto... values) {
  const std::array<Value, sizeof...(values)> converted{static_cast<Value>(values)...};
  const auto converted_bytes = std::as_bytes(std::span(converted));
  bytes.insert(bytes.end(), converted_bytes.begin(), converted_bytes.end());
}

void append_names(std::vector<std::byte>& bytes, const auto& assets) {
  for (const auto& asset : assets) {
    append_values<int32_t>(bytes, asset.name.size());
    std::ranges::copy(std::as_bytes(std::span(asset.name)), std::back_inserter(bytes));
  }
}

// The kinds of nodes and links are numbered as in SWMM.
void append_properties(std::vector<std::byte>& bytes, const Model& model) {
  const double unit_m = get_unit_scales(model.options.flow_units).length_m;
  append_values<int32_t>(bytes, 1, kAreaCode, 3, kTypeCode, kInvertCode, kMaxDepthCode);
  for (const Node& node : model.nodes) {
    append_values<int32_t>(bytes, node.kind);
    append_values<float>(bytes, node.invert_m / unit_m, node.max_depth_m / unit_m);
  }
  append_values<int32_t>(bytes, 5, kTypeCode, kOffsetCode, kOffsetCode, kMaxDepthCode, kLengthCode);
  for (const Link& link : model.links) {
    append_values<int32_t>(bytes, link.kind);
    // A regulator's crest stands for both offsets.
    const double to_offset_m = link.kind == LinkKind::kConduit ? link.to_offset_m : link.from_offset_m;
    append_values<float>(bytes, link.from_offset_m / unit_m, to_offset_m / unit_m,
                         link.section.full_depth_m / unit_m, link.conduit.length_m / unit_m);
  }
}

double convert_to_swmm_date(const Model& model, int64_t time_ms) {
  return kUnixEpochDays + (model.options.start_unix_s + time_ms / 1e3) / kSecondsPerDay;
}

std::vector<double> sum_node_inflows_m3s(const Model& model, const NetworkState& state) {
  std::vector<double> inflows_m3s(model.nodes.size());
  std::ranges::transform(state.nodes, inflows_m3s.begin(),
                         [](const NodeState& node) { return std::max(node.lateral_inflow_m3s, 0.0); });
  for (size_t index = 0; index < model.links.size(); ++index) {
    const double flow_m3s = state.links[index].flow_m3s;
    inflows_m3s[flow_m3s > 0 ? model.links[index].to_node : model.links[index].from_node] +=
        std::abs(flow_m3s);
  }
  return inflows_m3s;
}

}  // namespace

SwmmOutputWriter::SwmmOutputWriter(std::filesystem::path path, const City& city, int32_t step_s,
                                   const Plant& plant)
    : path_(std::move(path)),
      city_(city),
      step_ms_(step_s * int64_t{1000}),
      mean_rain_(city.model),
      outfall_conduits_(list_outfall_conduits(city)),
      file_(open_file(path_, O_WRONLY | O_CREAT | O_APPEND)) {
  for (const Link& link : city.model.links) {
    geometries_.emplace_back(link.kind == LinkKind::kConduit ? link.section : CrossSection(), city.model);
  }
  const std::span<const int64_t> outflows_ml = plant.get_hydraulics().get_node_outflows_ml();
  previous_outflows_ml_.assign(outflows_ml.begin(), outflows_ml.end());
  const std::vector<std::byte> header = encode_header();
  if (plant.get_time_ms() == 0) {
    write_all(file_, header, path_);
  }
}

std::vector<std::byte> SwmmOutputWriter::encode_header() {
  const Model& model = city_.model;
  std::vector<std::byte> bytes;
  append_values<Opening>(bytes, Opening{.flow_units = static_cast<uint32_t>(model.options.flow_units),
                                        .node_count = static_cast<uint32_t>(model.nodes.size()),
                                        .link_count = static_cast<uint32_t>(model.links.size())});
  section_offsets_[0] = static_cast<int32_t>(bytes.size());
  append_names(bytes, model.nodes);
  append_names(bytes, model.links);
  section_offsets_[1] = static_cast<int32_t>(bytes.size());
  append_properties(bytes, model);
  for (const size_t count :
       {kSubcatchmentVariableCount, sizeof(NodeVariables) / sizeof(float),
        sizeof(LinkVariables) / sizeof(float), sizeof(SystemVariables) / sizeof(float)}) {
    append_values<int32_t>(bytes, count);
    for (size_t code = 0; code < count; ++code) {
      append_values<int32_t>(bytes, code);
    }
  }
  append_values<double>(bytes, convert_to_swmm_date(model, 0));
  append_values<int32_t>(bytes, step_ms_ / 1000);
  section_offsets_[2] = static_cast<int32_t>(bytes.size());
  return bytes;
}

std::vector<std::byte> SwmmOutputWriter::encode_period(const Plant& plant) const {
  const Model& model = city_.model;
  const Hydraulics& hydraulics = plant.get_hydraulics();
  const NetworkState state = hydraulics.compute_network_state();
  const std::vector<float> depths_m = compute_reported_depths_m(hydraulics, outfall_conduits_);
  const std::vector<double> inflows_m3s = sum_node_inflows_m3s(model, state);
  const UnitScales units = get_unit_scales(model.options.flow_units);
  const double unit_m3 = std::pow(units.length_m, 3);
  const std::span<const int64_t> outflows_ml = hydraulics.get_node_outflows_ml();
  std::vector<std::byte> bytes;
  bytes.reserve(sizeof(double) + model.nodes.size() * sizeof(NodeVariables) +
                model.links.size() * sizeof(LinkVariables) + sizeof(SystemVariables));
  append_values<double>(bytes, convert_to_swmm_date(model, plant.get_time_ms()));
  SystemVariables system{.temperature = NAN, .evaporation = {NAN, NAN}};
  system.hydrology.fill(NAN);
  for (uint32_t index = 0; index < model.nodes.size(); ++index) {
    const bool is_outfall = model.nodes[index].kind == NodeKind::kOutfall;
    const double depth_m = depths_m[index];
    const double lateral_inflow = state.nodes[index].lateral_inflow_m3s / units.flow_m3s;
    const double outflow = static_cast<double>(outflows_ml[index] - previous_outflows_ml_[index]) /
                           (1e3 * Hydraulics::kStepMs * units.flow_m3s);
    append_values<float>(bytes, depth_m / units.length_m,
                         (model.nodes[index].invert_m + depth_m) / units.length_m,
                         state.nodes[index].volume_m3 / unit_m3, lateral_inflow,
                         inflows_m3s[index] / units.flow_m3s, is_outfall ? 0 : outflow);
    system.lateral_inflow += static_cast<float>(lateral_inflow);
    (is_outfall ? system.outflow : system.flooding) += static_cast<float>(outflow);
  }
  for (uint32_t index = 0; index < model.links.size(); ++index) {
    const Link& drawn = model.links[index];
    const LinkState& link = state.links[index];
    const double area_m2 = geometries_[index].get_area_m2(link.depth_m);
    const double full_fraction = area_m2 > 0 ? area_m2 / geometries_[index].get_full_area_m2() : 0;
    append_values<float>(
        bytes, link.flow_m3s / units.flow_m3s, link.depth_m / units.length_m,
        link.velocity_mps / units.length_m,
        area_m2 * drawn.conduit.length_m * drawn.section.barrel_count / unit_m3,
        drawn.kind == LinkKind::kConduit ? full_fraction : hydraulics.get_link_settings()[index]);
  }
  system.rainfall = static_cast<float>(
      mean_rain_.compute_mm_per_h((plant.get_time_ms() - step_ms_) / 1e3, plant.get_time_ms() / 1e3) / 1e3 /
      units.rain_depth_m);
  system.storage = static_cast<float>(hydraulics.compute_ledger().storage_ml / 1e6 / unit_m3);
  append_values<SystemVariables>(bytes, system);
  return bytes;
}

void SwmmOutputWriter::record_period(const Plant& plant) {
  const int64_t duration_ms = std::llround(city_.model.options.duration_s * 1000);
  if (plant.get_time_ms() % step_ms_ == 0 && plant.get_time_ms() <= duration_ms) {
    write_all(file_, encode_period(plant), path_);
  }
  if ((plant.get_time_ms() + Hydraulics::kStepMs) % step_ms_ == 0) {
    std::ranges::copy(plant.get_hydraulics().get_node_outflows_ml(), previous_outflows_ml_.begin());
  }
  if (plant.is_finished()) {
    const Closing closing{section_offsets_, static_cast<int32_t>(duration_ms / step_ms_)};
    write_all(file_, std::as_bytes(std::span(&closing, 1)), path_);
  }
}

SwmmOutputReader::SwmmOutputReader(std::filesystem::path path)
    : path_(std::move(path)), file_(path_, std::ios::binary) {
  Closing closing;
  file_.seekg(-std::streamoff{sizeof closing}, std::ios::end);
  read_bytes(&closing, sizeof closing);
  Opening opening;
  file_.seekg(0);
  read_bytes(&opening, sizeof opening);
  if (opening.magic_number != kMagicNumber || closing.magic_number != kMagicNumber ||
      opening.subcatchment_count != 0 || opening.pollutant_count != 0 ||
      opening.flow_units > static_cast<uint32_t>(FlowUnits::kMld)) {
    throw InputError(fmt::format("{}: not the series of a finished stormmesh run", path_.string()));
  }
  units = get_unit_scales(static_cast<FlowUnits>(opening.flow_units));
  for (size_t index = 0; index < size_t{opening.node_count} + opening.link_count; ++index) {
    uint32_t size = 0;
    read_bytes(&size, sizeof size);
    std::string& name = (index < opening.node_count ? node_names : link_names)
                            .emplace_back(std::min<size_t>(size, UINT16_MAX), '\0');
    read_bytes(name.data(), name.size());
  }
  nodes.resize(node_names.size());
  links.resize(link_names.size());
  remaining_period_count_ = closing.period_count;
  file_.seekg(closing.section_offsets[2]);
}

bool SwmmOutputReader::read_period() {
  if (remaining_period_count_ <= 0) {
    return false;
  }
  --remaining_period_count_;
  double date = 0;
  read_bytes(&date, sizeof date);
  unix_s = std::llround((date - kUnixEpochDays) * kSecondsPerDay);
  read_bytes(nodes.data(), std::span(nodes).size_bytes());
  read_bytes(links.data(), std::span(links).size_bytes());
  read_bytes(&system, sizeof system);
  return true;
}

void SwmmOutputReader::read_bytes(void* target, size_t size) {
  if (!file_.read(static_cast<char*>(target), static_cast<std::streamsize>(size))) {
    throw InputError(fmt::format("{}: the file is unreadable or ends early", path_.string()));
  }
}

}  // namespace stormmesh
