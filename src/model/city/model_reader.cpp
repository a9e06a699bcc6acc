#include "model/city/model_reader.h"

#include <algorithm>
#include <span>

#include "model/city/inp/reader.h"
#include "model/city/input_limits.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace inp {

Reader::Reader(const Sections& file_sections, Model& target)
    : sections(file_sections),
      model(target),
      options(read_options(sections, model)),
      units(get_unit_scales(model.options.flow_units)),
      tables(sections, model) {}

void Reader::add_unsupported_feature(const Row& row, std::string description) {
  model.unsupported_features.push_back({std::move(description), row.get_line_number()});
}

void Reader::add_swmm_difference(uint32_t line_number, std::string description) {
  model.swmm_differences.push_back({std::move(description), line_number});
}

void Reader::note_early_row(const Row& row, uint32_t definition_line_number) {
  if (row.get_line_number() < definition_line_number) {
    add_swmm_difference(row.get_line_number(),
                        "EPA SWMM misreads a row of [SUBAREAS] or [LOSSES] that precedes its asset's own "
                        "row; the native plant takes sections in any order");
  }
}

namespace {

// Gives every asset its index before any row is read, because rows refer to later sections.
template <typename Asset>
void declare_assets(const Reader& reader, std::span<const AssetSection> asset_sections,
                    std::vector<Asset>& assets, NameIndex& names) {
  size_t asset_count = 0;
  for (const AssetSection& section : asset_sections) {
    asset_count += reader.sections.count_rows(section.prefix);
    if (asset_count > kMaxAssetCount) {
      throw InputError(fmt::format("{}: the {} rows exceed the limit of {} assets",
                                   reader.model.path.string(), section.asset_kind, kMaxAssetCount));
    }
  }
  assets.reserve(asset_count);
  names.reserve_names(asset_count);
  for (const AssetSection& section : asset_sections) {
    reader.sections.visit_rows(section.prefix, section.asset_kind, [&](const Row& row) {
      const std::string_view name = row.get_text(0, "name");
      if (name.empty() || name.size() > kMaxNameBytes) {
        row.throw_error(fmt::format("the name has {} bytes; expected 1 to {}", name.size(), kMaxNameBytes));
      }
      if (const uint32_t index = names.insert_name(name, assets.size()); index != assets.size()) {
        row.throw_error(fmt::format("line {} already defines that name", assets[index].line_number));
      }
      assets.push_back({.name = std::string(name), .line_number = row.get_line_number()});
    });
  }
}

// The map moves no water, so rows that are malformed or name no asset are skipped.
template <typename Visitor>
void visit_map_points(const Reader& reader, std::string_view prefix, const NameIndex& names, Visitor visit) {
  reader.sections.visit_rows(prefix, "map point", [&](const Row& row) {
    if (row.get_field_count() < 3) {
      return;
    }
    const std::optional<uint32_t> index = names.find_index(row.get_text(0, "name"));
    const std::optional<double> x = parse_number(row.get_text(1, "x"));
    const std::optional<double> y = parse_number(row.get_text(2, "y"));
    if (index && x && y) {
      visit(*index, MapPoint{*x, *y});
    }
  });
}

void read_map(Reader& reader) {
  Model& model = reader.model;
  visit_map_points(reader, "COORDINATE", reader.node_names,
                   [&](uint32_t node, MapPoint point) { model.nodes[node].position = point; });
  visit_map_points(reader, "VERTICES", reader.link_names,
                   [&](uint32_t link, MapPoint point) { model.links[link].vertices.push_back(point); });
  visit_map_points(reader, "SYMBOL", reader.gauge_names,
                   [&](uint32_t gauge, MapPoint point) { model.gauges[gauge].position = point; });
}

void list_unsupported_sections(Reader& reader) {
  // One entry for each section, at its first row that moves water.
  const auto list_section = [&](std::string_view prefix, std::string_view description, auto moves_water) {
    bool is_listed = false;
    reader.sections.visit_rows(prefix, "row", [&](const Row& row) {
      if (!is_listed && moves_water(row)) {
        reader.add_unsupported_feature(row,
                                       fmt::format("{} ('{:.255}')", description, row.get_text(0, "name")));
        is_listed = true;
      }
    });
  };
  list_section("EVENT", "routing events", [](const Row&) { return true; });
  list_section("FILE", "interface and hot start files", [](const Row& row) {
    return row.has_keyword(0, "USE") && !row.find_keyword(1, {"INFLOWS", "RAINFALL"}) && row.has_value(2);
  });
  std::ranges::stable_sort(reader.model.unsupported_features, {}, &ModelRemark::line_number);
}

void read_sections(const Sections& sections, Model& model, const ModelRain& rain) {
  Reader reader(sections, model);
  declare_assets(reader, kNodeSections, model.nodes, reader.node_names);
  declare_assets(reader, kLinkSections, model.links, reader.link_names);
  declare_assets(reader, {&kGaugeSection, 1}, model.gauges, reader.gauge_names);
  declare_assets(reader, {&kSubcatchmentSection, 1}, model.subcatchments, reader.subcatchment_names);
  check_sections(reader);
  if (model.nodes.empty()) {
    throw InputError(model.path, 1, "the file defines no nodes; expected an EPA SWMM 5 input file");
  }
  read_nodes(reader);
  read_links(reader);
  read_cross_sections(reader);
  finish_links(reader);
  check_layout(reader);
  read_inlets(reader);
  read_subcatchments(reader);
  read_inflows(reader);
  check_series_flags(reader, rain.duration_s.value_or(model.options.duration_s));
  read_gauges(reader, rain);
  read_climate(reader);
  read_lids(reader);
  read_aquifers(reader);
  read_rules(reader);
  reader.tables.check_unused_tables();
  read_map(reader);
  list_unsupported_sections(reader);
  sections.visit_lines("TITLE", [&](const Line& line) {
    if (model.title.empty()) {
      model.title = line.text;
    }
  });
}

}  // namespace
}  // namespace inp

Model parse_model(std::string text, const std::filesystem::path& path, const ModelRain& rain) {
  Model model{.path = path, .source_text = convert_to_utf8(std::move(text))};
  inp::read_sections(inp::Sections(model.source_text, path), model, rain);
  return model;
}

Model read_model(const std::filesystem::path& path, const ModelRain& rain) {
  return parse_model(read_text_file(path, kMaxDataFileBytes), path, rain);
}

}  // namespace stormmesh
