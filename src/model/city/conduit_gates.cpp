#include "model/city/conduit_gates.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "model/city/cross_section.h"
#include "model/city/gravity_directions.h"
#include "model/city/inp/row.h"

namespace stormmesh {
namespace {

constexpr std::string_view kPipeSuffix = "~pipe";
// The opening has the conduit's area, so an open gate loses one velocity head. A larger one would lose less,
// but makes SWMM unstable, as does a longer routing step (journal/conduit-gates.md).
constexpr double kDischargeCoefficient = 1;
constexpr double kMaxRoutingStepS = 1;
// Of the junction below a gate, so that the model floods only at its own nodes.
constexpr double kSealHeadM = 100;

std::string quote_name(std::string_view name) {
  return fmt::format("{0}{1}{0}", name.find_first_of(" \t") == std::string_view::npos ? "" : "\"", name);
}

// The line number of the junction that the chamber replaces follows it.
std::string format_chamber_comment(std::string_view name) {
  return fmt::format(";~junction \"{}\" of line ", name);
}

class GateInserter {
 public:
  explicit GateInserter(const Model& model) : model_(model), sections_(model.source_text, model.path) {
    sections_.visit_rows("OPTION", "option", [&](const inp::Row& row) {
      if (row.has_keyword(0, "LINK_OFFSETS")) {
        has_elevation_offsets_ = row.has_keyword(1, "ELEVATION");
      }
    });
  }

  void add_gate(const Link& conduit, uint32_t node_index, size_t gate_number) {
    const Node& node = model_.nodes[node_index];
    const Gate gate{conduit.from_node == node_index, fmt::format("~gate{}", gate_number), node_index};
    conduit_names_.insert_name(conduit.name, gates_.size());
    gates_.push_back(gate);

    const CrossSection& section = conduit.section;
    const double sediment_m = section.shape == SectionShape::kFilledCircular ? section.parameters[1] : 0;
    const double sill_m = get_end_offset_m(conduit, node_index);
    const double floor_m = sill_m - sediment_m;
    const double area_m2 = section.barrel_count * SectionGeometry(section, model_).get_full_area_m2();
    const std::string junction = quote_name(node.name + gate.node_suffix);
    appendix_ +=
        fmt::format("[JUNCTIONS]\n{} {} {} {} {}\n", junction, convert_length(node.invert_m + floor_m),
                    convert_length(std::max(node.max_depth_m - floor_m, 0.0)),
                    convert_length(std::max(node.initial_depth_m - floor_m, 0.0)),
                    convert_length(node.surcharge_depth_m + kSealHeadM));
    appendix_ += fmt::format(
        "[ORIFICES]\n{0} {1} {2} SIDE {3} {4}\n[XSECTIONS]\n{0} RECT_CLOSED {5} {6} 0 0\n",
        quote_name(conduit.name), quote_name(node.name), junction,
        convert_length(sill_m + (has_elevation_offsets_ ? node.invert_m : 0)), kDischargeCoefficient,
        convert_length(section.full_depth_m), convert_length(area_m2 / section.full_depth_m));
    if (node.position) {
      appendix_ += fmt::format("[COORDINATES]\n{} {} {}\n", junction, node.position->x, node.position->y);
    }
    // Without dynamic wave routing, SWMM allows an orifice only at a storage node.
    if (model_.options.routing != FlowRouting::kDynamicWave && node.kind == NodeKind::kJunction &&
        !chamber_names_.find_index(node.name)) {
      chamber_names_.insert_name(node.name, node_index);
      appendix_ += fmt::format("[STORAGE]\n{} {} {} {} FUNCTIONAL 0 0 {} {}{}\n", quote_name(node.name),
                               convert_length(node.invert_m),
                               convert_length(node.max_depth_m + node.surcharge_depth_m),
                               convert_length(node.initial_depth_m),
                               convert_length(convert_length(model_.options.min_surface_area_m2)),
                               format_chamber_comment(node.name), node.line_number);
    }
  }

  std::string format_model() && {
    edit_rows();
    appendix_ += fmt::format("[OPTIONS]\nROUTING_STEP {}\n",
                             std::min(model_.options.routing_step_s, kMaxRoutingStepS));
    std::string text;
    const char* position = model_.source_text.data();
    for (const auto& [start, edit] : edits_) {
      text.append(position, start).append(edit.replacement);
      position = start + edit.replaced_size;
    }
    return text.append(position, model_.source_text.data() + model_.source_text.size()) + "\n" + appendix_;
  }

 private:
  struct Gate {
    bool is_at_from_node;
    std::string node_suffix;
    uint32_t node;
  };

  struct Edit {
    size_t replaced_size;
    std::string replacement;
  };

  double convert_length(double length_m) const {
    return length_m / get_unit_scales(model_.options.flow_units).length_m;
  }

  // `original` is a view of the source text.
  void replace_text(std::string_view original, std::string_view replacement) {
    edits_[original.data()] = {original.size(), std::string(replacement)};
  }

  void append_suffix(std::string_view field, std::string_view suffix) {
    replace_text(field.substr(field.size()), suffix);
  }

  // Returns the gate of the conduit that the field names, if it has one.
  const Gate* rename_conduit(const inp::Row& row, size_t field) {
    const std::optional<uint32_t> gate =
        row.has_value(field) ? conduit_names_.find_index(row.get_text(field, "link")) : std::nullopt;
    if (!gate) {
      return nullptr;
    }
    append_suffix(row.get_text(field, "link"), kPipeSuffix);
    return &gates_[*gate];
  }

  void edit_rows() {
    sections_.visit_rows("CONDUIT", "conduit", [&](const inp::Row& row) {
      if (const Gate* gate = rename_conduit(row, 0)) {
        append_suffix(row.get_text(gate->is_at_from_node ? 1 : 2, "node"), gate->node_suffix);
        replace_text(row.get_text(gate->is_at_from_node ? 5 : 6, "offset"),
                     has_elevation_offsets_ ? "*" : "0");
      }
    });
    for (const std::string_view section : {"XSECT", "LOSS", "VERTICES", "INLET_USAGE"}) {
      sections_.visit_rows(section, "link", [&](const inp::Row& row) { rename_conduit(row, 0); });
    }
    // A divider at the conduit's other end keeps the pipe as its diverted link.
    sections_.visit_rows("DIVIDER", "divider", [&](const inp::Row& row) {
      const std::optional<uint32_t> gate =
          row.has_value(2) ? conduit_names_.find_index(row.get_text(2, "link")) : std::nullopt;
      if (gate && !equals_ignoring_case(row.get_text(0, "name"), model_.nodes[gates_[*gate].node].name)) {
        rename_conduit(row, 2);
      }
    });
    sections_.visit_rows("CONTROL", "rule", [&](const inp::Row& row) {
      for (size_t field = 1; field < row.get_field_count(); ++field) {
        if (row.find_keyword(field, {"LINK", "CONDUIT"})) {
          rename_conduit(row, ++field);
        }
      }
    });
    sections_.visit_rows("JUNC", "junction", [&](const inp::Row& row) {
      if (const std::string_view name = row.get_text(0, "name"); chamber_names_.find_index(name)) {
        const size_t line_start =
            model_.source_text.find_last_of("\r\n", name.data() - model_.source_text.data()) + 1;
        replace_text(std::string_view(model_.source_text).substr(line_start, 0), ";");
      }
    });
  }

  const Model& model_;
  inp::Sections sections_;
  bool has_elevation_offsets_ = false;
  std::vector<Gate> gates_;
  NameIndex conduit_names_;            // To the index in gates_.
  NameIndex chamber_names_;            // The junctions that become storage nodes.
  std::map<const char*, Edit> edits_;  // By position in the source text.
  std::string appendix_;
};

}  // namespace

std::string find_conduit_gate_problem(const Model& model, const Link& link, uint32_t node) {
  // A conduit that is drawn backwards does not fall towards its to_node.
  const bool is_upstream_end = link.from_node == node ||
                               (link.to_node == node && get_end_elevation_m(model, link, node) >=
                                                            get_end_elevation_m(model, link, link.from_node));
  if (!is_upstream_end) {
    return fmt::format("is a conduit whose upstream end is at node '{}'; its gate needs a site there",
                       model.nodes[link.from_node].name);
  }
  if (link.section.shape == SectionShape::kDummy) {
    return "is a dummy conduit, which has no cross-section for a gate";
  }
  if (model.options.routing != FlowRouting::kDynamicWave && model.nodes[node].kind == NodeKind::kDivider) {
    return "starts at a divider; a gate there needs FLOW_ROUTING DYNWAVE";
  }
  return {};
}

std::optional<std::string> insert_conduit_gates(const Model& model, std::span<const Site> sites) {
  std::optional<GateInserter> inserter;
  for (const Site& site : sites) {
    for (size_t index = 0; index < site.actuators.size(); ++index) {
      if (const Link& link = model.links[site.actuators[index].link]; link.kind == LinkKind::kConduit) {
        (inserter ? *inserter : inserter.emplace(model)).add_gate(link, site.node, index + 1);
      }
    }
  }
  return inserter ? std::optional(std::move(*inserter).format_model()) : std::nullopt;
}

std::optional<uint32_t> find_replaced_junction_line(const Model& model, const Node& node) {
  const std::string comment = format_chamber_comment(node.name);
  const size_t position = model.source_text.rfind(comment);
  if (position == std::string::npos) {
    return std::nullopt;
  }
  return std::strtoul(&model.source_text[position + comment.size()], nullptr, 10);
}

std::vector<ConduitGate> list_conduit_gates(const Model& model) {
  const NameIndex link_names(model.links);
  std::vector<ConduitGate> gates;
  for (uint32_t link = 0; link < model.links.size(); ++link) {
    if (model.links[link].kind != LinkKind::kOrifice) {
      continue;
    }
    if (const auto pipe = link_names.find_index(model.links[link].name + std::string(kPipeSuffix))) {
      gates.push_back({link, *pipe});
    }
  }
  return gates;
}

}  // namespace stormmesh
