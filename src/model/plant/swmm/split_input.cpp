#include "model/plant/swmm/split_input.h"

#include <algorithm>

#include "model/plant/conduit_splits.h"

namespace stormmesh::swmm {
namespace {

// Calls edit(split, row, piece index, fields) for each piece of each row that names a split conduit. The
// first piece replaces the row, and the others are appended.
void split_rows(const char* section, const std::vector<ConduitSplit>& splits, const Model& model,
                InputEditor& editor, const auto& edit) {
  NameIndex names;
  for (size_t index = 0; index < splits.size(); ++index) {
    names.insert_name(model.links[splits[index].link].name, index);
  }
  editor.append_line("[{}]", section);
  constexpr size_t kPrefixSize = 4;
  editor.edit_rows(std::string_view(section).substr(0, kPrefixSize),
                   [&](const inp::Row& row, Fields& fields) {
                     if (const std::optional<uint32_t> index = names.find_index(fields[0])) {
                       const ConduitSplit& split = splits[*index];
                       for (size_t piece = 1; piece <= split.joints.size(); ++piece) {
                         Fields piece_fields = fields;
                         piece_fields[0] = split.joints[piece - 1].name;
                         edit(split, row, piece, piece_fields);
                         editor.append_row(piece_fields);
                       }
                       edit(split, row, 0, fields);
                     }
                   });
}

}  // namespace

size_t split_steep_conduits(const City& city, InputEditor& editor) {
  const Model& model = city.model;
  // The other methods of routing have no pools.
  const std::vector<ConduitSplit> splits = model.options.routing == FlowRouting::kDynamicWave
                                               ? list_conduit_splits(city)
                                               : std::vector<ConduitSplit>();
  if (splits.empty()) {
    return 0;
  }
  const double unit_m = get_unit_scales(model.options.flow_units).length_m;
  size_t joint_count = 0;
  editor.append_line("[JUNCTIONS]");
  for (const ConduitSplit& split : splits) {
    for (const Node& joint : split.joints) {
      editor.append_line("{} {} {} {} {}", joint.name, joint.invert_m / unit_m, joint.max_depth_m / unit_m,
                         joint.initial_depth_m / unit_m, joint.surcharge_depth_m / unit_m);
      ++joint_count;
    }
  }
  const char* invert_offset = "0";
  editor.edit_rows("OPTION", [&](const inp::Row& row, Fields&) {
    if (row.has_keyword(0, "LINK_OFFSETS")) {
      invert_offset = row.has_keyword(1, "ELEVATION") ? "*" : "0";
    }
  });
  split_rows("CONDUITS", splits, model, editor,
             [&](const ConduitSplit& split, const inp::Row& row, size_t piece, Fields& fields) {
               fields[3] = fmt::to_string(row.get_number(3, "length") / (split.joints.size() + 1));
               if (piece > 0) {
                 fields[1] = split.joints[piece - 1].name;
                 fields.at(5) = invert_offset;
               }
               if (piece < split.joints.size()) {
                 fields[2] = split.joints[piece].name;
                 fields.at(6) = invert_offset;
               }
             });
  split_rows("XSECTIONS", splits, model, editor,
             [](const ConduitSplit&, const inp::Row&, size_t piece, Fields& fields) {
               constexpr size_t kCulvertCodeField = 7;
               fields.resize(piece > 0 ? std::min(fields.size(), kCulvertCodeField) : fields.size());
             });
  split_rows("LOSSES", splits, model, editor,
             [](const ConduitSplit& split, const inp::Row& row, size_t piece, Fields& fields) {
               fields.at(3) = fmt::to_string(row.get_number(3, "average loss") / (split.joints.size() + 1));
               fields[1] = piece > 0 ? "0" : fields[1];
               fields[2] = piece < split.joints.size() ? "0" : fields[2];
             });
  return joint_count;
}

}  // namespace stormmesh::swmm
