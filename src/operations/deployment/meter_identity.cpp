#include "operations/deployment/meter_identity.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>

namespace stormmesh {
namespace {

std::vector<MeterBinding> list_bindings(std::span<const ControllerConfig> configs, bool is_retired) {
  std::vector<MeterBinding> bindings;
  for (const ControllerConfig& config : configs) {
    if ((config.state == ServiceState::kRetired) != is_retired) {
      continue;
    }
    for (auto [node, point] : config.modbus.totalisers) {
      point.word_order = point.word_order.value_or(config.modbus.word_order);
      point.byte_order = point.byte_order.value_or(config.modbus.byte_order.value_or(Endianness::kHighFirst));
      const std::optional<size_t> index = find_totaliser_index(config.totaliser_names, node);
      const TotaliserMeter meter = index ? config.get_meter(*index) : TotaliserMeter{.name = node};
      bindings.push_back({meter.name, meter.revision, config.site.site, node, point,
                          config.modbus.get_connection().format_name(), meter.generation});
    }
  }
  return bindings;
}

// Appends those of `older` whose meter has no binding in `bindings`.
void add_missing_meters(std::span<const MeterBinding> older, std::vector<MeterBinding>& bindings) {
  std::set<std::string> meters;
  std::ranges::transform(bindings, std::inserter(meters, meters.end()), &MeterBinding::meter);
  std::ranges::copy_if(older, std::back_inserter(bindings),
                       [&](const MeterBinding& binding) { return !meters.contains(binding.meter); });
}

bool has_same_register(const MeterBinding& known, const MeterBinding& target) {
  return known.site == target.site && known.point.address == target.point.address &&
         known.point.table == target.point.table;
}

// What two bindings can have in common, the strongest evidence of one meter first. If that misleads, the
// readings differ, and the historian marks the step between them as unknown.
enum class Evidence : uint8_t { kNodeAndRegister, kRegisterAndOffset, kNode, kRegister, kOffset };

bool shares_evidence(Evidence evidence, const MeterBinding& known, const MeterBinding& target,
                     const NodePredicate& is_in_model) {
  const bool shares_register = has_same_register(known, target);
  const bool shares_offset = known.point.offset == target.point.offset;
  switch (evidence) {
    case Evidence::kNodeAndRegister:
      return shares_register && known.node == target.node;
    case Evidence::kRegisterAndOffset:
      return shares_register && shares_offset;
    case Evidence::kNode:
      return known.node == target.node;
    case Evidence::kRegister:
      return shares_register;
    case Evidence::kOffset:
      // Any new meter has an offset of 0.
      return shares_offset && (known.point.offset != 0 || !is_in_model(known.node));
  }
  return false;
}

// A meter that moves to another site has another register anyway.
bool has_same_decoding(const MeterBinding& known, const MeterBinding& target) {
  const auto get_decoding = [](const RegisterPoint& point) {
    return std::tie(point.type, point.word_order, point.byte_order, point.bit, point.scale, point.offset);
  };
  return get_decoding(known.point) == get_decoding(target.point) &&
         (known.site != target.site || (has_same_register(known, target) && known.plc == target.plc));
}

// Sets the meter of each of `bindings` that continues one of `known`, and clears that of the others.
void match_meters(std::span<const MeterBinding> known, const NodePredicate& is_in_model, uint32_t version,
                  std::span<MeterBinding> bindings) {
  std::ranges::for_each(bindings, [](MeterBinding& binding) {
    binding.meter.clear();
    binding.revision = 0;
    binding.generation.reset();
  });
  std::set<std::string> matched_meters;
  for (const Evidence evidence : {Evidence::kNodeAndRegister, Evidence::kRegisterAndOffset, Evidence::kNode,
                                  Evidence::kRegister, Evidence::kOffset}) {
    for (MeterBinding& binding : bindings) {
      for (auto other = known.begin(); other != known.end() && binding.meter.empty(); ++other) {
        if (shares_evidence(evidence, *other, binding, is_in_model) &&
            matched_meters.insert(other->meter).second) {
          binding.meter = other->meter;
          binding.revision = has_same_decoding(*other, binding) ? other->revision : version;
          const bool has_moved = other->site != binding.site || other->node != binding.node;
          binding.generation = has_moved ? version : other->generation;
        }
      }
    }
  }
}

// The name of the node, unless a meter that is now read under another node has it.
std::string make_meter_name(const std::string& node, std::span<const MeterBinding> known) {
  std::string meter = node;
  for (int number = 2; std::ranges::count(known, meter, &MeterBinding::meter) > 0; ++number) {
    meter = fmt::format("{} ({})", node, number);
  }
  return meter;
}

// Records name a totaliser by its index, so its node, its meter, its revision and its generation never
// change.
void add_totaliser(const MeterBinding& binding, ControllerConfig& config) {
  const std::optional<size_t> index = find_totaliser_index(config.totaliser_names, binding.node);
  if (index && config.get_meter(*index).name == binding.meter &&
      config.get_meter(*index).revision == binding.revision &&
      config.get_meter(*index).generation == binding.generation) {
    return;
  }
  if (binding.meter != binding.node || binding.revision != 0 || binding.generation) {
    config.totaliser_meters.push_back({static_cast<uint16_t>(config.totaliser_names.size()), binding.meter,
                                       binding.revision, binding.generation});
  }
  config.totaliser_names.push_back(binding.node);
}

}  // namespace

void assign_meters(std::span<const ControllerConfig> installed, const NodePredicate& is_in_model,
                   uint32_t version, std::span<ControllerConfig> targets,
                   std::vector<MeterBinding>& former_bindings) {
  std::vector<MeterBinding> known = list_bindings(installed, false);
  // A site without points keeps the standard map, whose registers follow from the indices.
  std::erase_if(known, [&](const MeterBinding& binding) {
    return targets[binding.site].state == ServiceState::kActive && !targets[binding.site].modbus.level;
  });
  const size_t installed_count = known.size();
  add_missing_meters(former_bindings, known);
  add_missing_meters(list_bindings(installed, true), known);

  std::vector<MeterBinding> bindings = list_bindings(targets, false);
  match_meters(known, is_in_model, version, bindings);
  const auto is_kept = [&](const MeterBinding& other) {
    return std::ranges::any_of(bindings, [&](const MeterBinding& binding) {
      return shares_evidence(Evidence::kNodeAndRegister, other, binding, is_in_model);
    });
  };
  for (MeterBinding& binding : bindings) {
    if (binding.meter.empty()) {
      binding.meter = make_meter_name(binding.node, known);
      // `binding` may be a moved meter that was matched wrongly or not at all, whose count is already booked.
      const bool can_be_moved_meter = std::ranges::any_of(known, [&](const MeterBinding& other) {
        return other.point.offset == binding.point.offset && !is_kept(other);
      });
      binding.revision = can_be_moved_meter ? version : 0;
      if (std::ranges::count(known, binding.node, &MeterBinding::node) > 0) {
        binding.generation = version;
      }
    }
    add_totaliser(binding, targets[binding.site]);
  }

  former_bindings.clear();
  for (size_t index = 0; index < known.size(); ++index) {
    if (index >= installed_count || !is_kept(known[index])) {
      former_bindings.push_back(known[index]);
    }
  }
}

}  // namespace stormmesh
