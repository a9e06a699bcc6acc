#pragma once

#include <string>

#include "model/city/inp/row.h"
#include "model/city/inp/tables.h"
#include "model/city/model_reader.h"

// The steps of parse_model, one file for each group of sections.
namespace stormmesh::inp {

// The options that only change how the file is read.
struct ReadingOptions {
  InfiltrationKind infiltration = InfiltrationKind::kHorton;
  double wet_step_s = 300;
  bool has_elevation_offsets = false;
  bool ignores_groundwater = false;
  bool ignores_rdii = false;
  bool ignores_routing = false;
  bool ignores_snowmelt = false;
};

ReadingOptions read_options(const Sections& sections, Model& model);
std::optional<InfiltrationKind> find_infiltration_kind(const Row& row, size_t field);

// What the steps share.
struct Reader {
  Reader(const Sections& file_sections, Model& target);

  double get_rain_rate_scale() const { return units.rain_depth_m / kSecondsPerHour; }
  void add_unsupported_feature(const Row& row, std::string description);

  void add_swmm_difference(uint32_t line_number, std::string description);
  // SWMM reads in one pass, so a row that precedes its asset's definition loses its effect there.
  void note_early_row(const Row& row, uint32_t definition_line_number);

  const Sections& sections;
  Model& model;
  ReadingOptions options;
  UnitScales units;
  Tables tables;
  NameIndex node_names;
  NameIndex link_names;
  NameIndex gauge_names;
  NameIndex subcatchment_names;
};

// The item that the row's first field names, in a section that has several rows for each.
template <typename Item>
Item& find_or_add_item(const Row& row, NameIndex& names, std::vector<Item>& items) {
  const uint32_t index = names.insert_name(row.get_text(0, "name"), items.size());
  return index < items.size() ? items[index] : items.emplace_back();
}

// A section whose rows each define an asset.
struct AssetSection {
  std::string_view prefix;
  std::string_view asset_kind;
};

// In the order of NodeKind and of LinkKind.
inline constexpr std::array<AssetSection, 4> kNodeSections = {
    {{"JUNC", "junction"}, {"OUTFALL", "outfall"}, {"STORAGE", "storage node"}, {"DIVIDER", "divider"}}};
inline constexpr std::array<AssetSection, 5> kLinkSections = {{{"CONDUIT", "conduit"},
                                                               {"PUMP", "pump"},
                                                               {"ORIFICE", "orifice"},
                                                               {"WEIR", "weir"},
                                                               {"OUTLET", "outlet"}}};
inline constexpr AssetSection kGaugeSection = {"RAINGAGE", "rain gauge"};
inline constexpr AssetSection kSubcatchmentSection = {"SUBCATCHMENT", "subcatchment"};

// Each step needs every asset to have been declared, and the steps above it to have run.
void check_sections(Reader& reader);
void read_nodes(Reader& reader);
void read_links(Reader& reader);
void read_cross_sections(Reader& reader);
void finish_links(Reader& reader);
void check_layout(Reader& reader);
void read_inlets(Reader& reader);
void read_subcatchments(Reader& reader);
void read_inflows(Reader& reader);
void check_series_flags(const Reader& reader, double duration_s);
void read_gauges(Reader& reader, const ModelRain& rain);
void read_climate(Reader& reader);
void read_lids(Reader& reader);
void read_aquifers(Reader& reader);
void read_rules(Reader& reader);

}  // namespace stormmesh::inp
