#include "model/plant/native/sections.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <tuple>

namespace stormmesh::native {
namespace {

// In a closed section the celerity grows without bound at the crown.
constexpr double kMaxCelerity = 3;

double compute_celerity(const SectionGeometry& geometry, double depth_m) {
  const double width_m = std::max(geometry.get_top_width_m(depth_m), 1e-12);
  return std::min(std::sqrt(geometry.get_area_m2(depth_m) / width_m / geometry.get_full_depth_m()),
                  kMaxCelerity);
}

double compute_radius_factor(const SectionGeometry& geometry, double depth_m) {
  const double ratio = geometry.get_hydraulic_radius_m(depth_m) / geometry.get_full_hydraulic_radius_m();
  return std::cbrt(ratio * ratio);
}

double compute_area_fraction(const SectionGeometry& geometry, double depth_m) {
  return geometry.get_area_m2(depth_m) / geometry.get_full_area_m2();
}

using SectionRows = std::array<SectionRow, kTableSize>;
using ShapeKey = std::vector<int>;

SectionRows tabulate_section(const SectionGeometry& geometry) {
  // The kernel divides by each entry.
  const auto make_entry = [](double value) { return static_cast<float>(std::max(value, 1e-3)); };
  SectionRows rows{};
  for (size_t index = 0; index < kTableSize; ++index) {
    const double root = static_cast<double>(index) / (kTableSize - 1);
    const double filling = std::max(root * root, 1e-6);
    const double depth_m = filling * geometry.get_full_depth_m();
    rows[index] = {.radius_factor = make_entry(compute_radius_factor(geometry, depth_m)),
                   .celerity = make_entry(compute_celerity(geometry, depth_m)),
                   .mean_width = make_entry(compute_area_fraction(geometry, depth_m) / filling)};
    if (index > 0) {
      rows[index - 1].next_mean_width = rows[index].mean_width;
    }
  }
  return rows;
}

// Shapes that agree to three decimals are one.
ShapeKey make_shape_key(const SectionRows& rows) {
  ShapeKey key;
  for (const SectionRow& row : rows) {
    for (const float entry : {row.mean_width, row.radius_factor, row.celerity}) {
      key.push_back(static_cast<int>(std::lround(entry * 1000)));
    }
  }
  return key;
}

}  // namespace

Sections::Sections(const Model& model) : geometry_by_link_(model.links.size(), kNoIndex) {
  using Key = std::tuple<SectionShape, double, double, std::array<double, 3>, uint32_t>;
  std::map<Key, uint32_t> geometry_by_key;
  std::map<ShapeKey, uint32_t> first_row_by_key;
  for (size_t index = 0; index < model.links.size(); ++index) {
    const Link& link = model.links[index];
    const CrossSection& section = link.section;
    if (section.shape == SectionShape::kDummy) {
      continue;
    }
    const Key key{section.shape, section.full_depth_m, section.max_width_m, section.parameters,
                  section.table};
    const auto [entry, is_new] = geometry_by_key.try_emplace(key, geometries_.size());
    if (is_new) {
      geometries_.emplace_back(section, model);
      first_row_by_geometry_.push_back(kNoIndex);
    }
    const uint32_t geometry = geometry_by_link_[index] = entry->second;
    if (link.kind == LinkKind::kConduit && first_row_by_geometry_[geometry] == kNoIndex) {
      const SectionRows rows = tabulate_section(geometries_[geometry]);
      const auto [shape, is_new_shape] =
          first_row_by_key.try_emplace(make_shape_key(rows), section_rows_.size());
      first_row_by_geometry_[geometry] = shape->second;
      if (is_new_shape) {
        section_rows_.insert(section_rows_.end(), rows.begin(), rows.end());
        append_depth_tables(geometries_[geometry]);
      }
    }
  }
}

Sections Sections::select_links(std::span<const uint32_t> links) const {
  Sections selection = *this;
  selection.geometry_by_link_.resize(links.size());
  std::ranges::transform(links, selection.geometry_by_link_.begin(),
                         [this](uint32_t link) { return geometry_by_link_[link]; });
  return selection;
}

void Sections::append_depth_tables(const SectionGeometry& geometry) {
  const double full_depth_m = geometry.get_full_depth_m();
  for (size_t index = 0; index < kTableSize; ++index) {
    const double flow_root = kMaxFlowRoot * static_cast<double>(index) / (kTableSize - 1);
    const double flow_ratio = flow_root * flow_root * flow_root * flow_root;
    const double critical_depth_m = bisect(full_depth_m, [&](double depth_m) {
      return compute_area_fraction(geometry, depth_m) * compute_celerity(geometry, depth_m) >= flow_ratio;
    });
    critical_depth_roots_.push_back(std::sqrt(critical_depth_m / full_depth_m));
    normal_depth_roots_.push_back(std::sqrt(compute_normal_depth_m(geometry, flow_ratio) / full_depth_m));
  }
}

double Sections::look_up_critical_depth_m(uint32_t link, double flow_m3s) const {
  const SectionGeometry& geometry = get_geometry(link);
  const double full_depth_m = geometry.get_full_depth_m();
  const double flow_ratio = flow_m3s / (geometry.get_full_area_m2() * std::sqrt(kGravityMps2 * full_depth_m));
  const double position = std::min(std::sqrt(std::sqrt(flow_ratio)) / kMaxFlowRoot, 1.0) * (kTableSize - 1);
  const size_t row = std::min(static_cast<size_t>(position), kTableSize - 2);
  const float* roots = &critical_depth_roots_[get_first_row(link) + row];
  const double root = std::lerp<double>(roots[0], roots[1], position - static_cast<double>(row));
  return root * root * full_depth_m;
}

double compute_critical_depth_m(const SectionGeometry& geometry, double flow_m3s) {
  return bisect(geometry.get_full_depth_m(), [&](double depth_m) {
    return kGravityMps2 * std::pow(geometry.get_area_m2(depth_m), 3) >=
           flow_m3s * flow_m3s * geometry.get_top_width_m(depth_m);
  });
}

double compute_normal_depth_m(const SectionGeometry& geometry, double flow_ratio) {
  return bisect(geometry.get_full_depth_m(), [&](double depth_m) {
    return compute_area_fraction(geometry, depth_m) * compute_radius_factor(geometry, depth_m) >= flow_ratio;
  });
}

}  // namespace stormmesh::native
