#include "model/plant/native/losses.h"

#include <algorithm>

namespace stormmesh::native {

Losses::Losses(const Model& model, const Sections& sections, const Layout& layout, const Stores& stores)
    : model_(model), layout_(layout), stores_(stores) {
  for (uint32_t index = 0; index < model.nodes.size(); ++index) {
    const StorageUnit& storage = model.nodes[index].storage;
    if (storage.evaporation_fraction > 0 || storage.seepage.conductivity_mps > 0) {
      basin_nodes_.push_back(index);
      soils_.push_back(make_soil({.kind = InfiltrationKind::kModifiedGreenAmpt, .soil = storage.seepage}));
    }
  }
  for (uint32_t index = 0; index < model.links.size(); ++index) {
    const Link& link = model.links[index];
    if (!is_true_conduit(link) ||
        (sections.get_geometry(index).is_closed() && link.conduit.seepage_mps == 0)) {
      continue;
    }
    for (const auto& [node, offset_m] :
         {std::pair(link.from_node, link.from_offset_m), std::pair(link.to_node, link.to_offset_m)}) {
      conduit_halves_.push_back({layout.store_by_node[node], &sections.get_geometry(index), offset_m,
                                 link.conduit.length_m * link.section.barrel_count / 2,
                                 link.conduit.seepage_mps});
    }
  }
}

void Losses::begin_interval(const Weather& weather, Intakes& intakes) {
  const auto withdraw = [&](uint32_t store, double flow_m3s) {
    if (flow_m3s > 0 && !stores_.is_outfall(store)) {
      intakes.add_withdrawal(store, flow_m3s);
    }
  };
  for (size_t index = 0; index < basin_nodes_.size(); ++index) {
    const Node& node = model_.nodes[basin_nodes_[index]];
    const uint32_t store = layout_.store_by_node[basin_nodes_[index]];
    const float depth_m = stores_.get_depth_m(store);
    const float seepage_m = infiltrate(soils_[index], {.ponded_m = depth_m}, weather.soil_recovery_factor);
    const double rate_mps =
        weather.evaporation_mps * node.storage.evaporation_fraction + seepage_m / kForcingIntervalS;
    withdraw(store,
             rate_mps * get_storage_area_m2(model_, node, std::min<double>(depth_m, node.max_depth_m)));
  }
  for (const ConduitHalf& half : conduit_halves_) {
    const SectionGeometry& geometry = *half.geometry;
    const double depth_m = stores_.get_depth_m(half.store) - half.offset_m;
    if (depth_m <= 0) {
      continue;
    }
    // Water seeps through the wetted plan area, which does not narrow toward the crown.
    const double width_m =
        std::max(geometry.get_top_width_m(depth_m),
                 geometry.get_top_width_m(std::min(depth_m, geometry.get_full_depth_m() / 2)));
    withdraw(half.store, width_m * half.length_m *
                             (half.seepage_mps + (geometry.is_closed() ? 0 : weather.evaporation_mps)));
  }
}

void Losses::append_soil_volumes(std::vector<double>& volumes_m3) const {
  for (size_t index = 0; index < basin_nodes_.size(); ++index) {
    if (const auto& soil = std::get<GreenAmptFront>(soils_[index]); soil.max_deficit > 0) {
      const Node& node = model_.nodes[basin_nodes_[index]];
      const double area_m2 = get_storage_area_m2(model_, node, node.max_depth_m);
      for (const float depth_m : {soil.event_m, soil.upper_water_m, soil.deficit * soil.upper_zone_m}) {
        volumes_m3.push_back(area_m2 * depth_m);
      }
    }
  }
}

}  // namespace stormmesh::native
