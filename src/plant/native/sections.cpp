#include "plant/native/sections.h"

#include <algorithm>
#include <bit>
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

ShapeTable tabulate_shape(const SectionGeometry& geometry) {
  // The kernels divide by the first three tables.
  constexpr double kMinEntry = 1e-3;
  const double full_depth_m = geometry.get_full_depth_m();
  ShapeTable shape{};
  for (size_t index = 0; index < kTableSize; ++index) {
    const double root = static_cast<double>(index) / (kTableSize - 1);
    const double filling = std::max(root * root, 1e-6);
    const double depth_m = filling * full_depth_m;
    shape.mean_width[index] = std::max(compute_area_fraction(geometry, depth_m) / filling, kMinEntry);
    shape.radius_factor[index] = std::max(compute_radius_factor(geometry, depth_m), kMinEntry);
    shape.celerity[index] = std::max(compute_celerity(geometry, depth_m), kMinEntry);

    const double flow_root = root * kMaxFlowRoot;
    const double flow_ratio = flow_root * flow_root * flow_root * flow_root;
    const double critical_depth_m = bisect(full_depth_m, [&](double trial_m) {
      return compute_area_fraction(geometry, trial_m) * compute_celerity(geometry, trial_m) >= flow_ratio;
    });
    shape.critical_depth_root[index] = std::sqrt(critical_depth_m / full_depth_m);
    shape.normal_depth_root[index] = std::sqrt(compute_normal_depth_m(geometry, flow_ratio) / full_depth_m);
  }
  return shape;
}

using ShapeKey = std::array<int16_t, sizeof(ShapeTable) / sizeof(float)>;

// Shapes that agree to three decimals are one.
ShapeKey make_shape_key(const ShapeTable& shape) {
  ShapeKey key{};
  std::ranges::transform(std::bit_cast<std::array<float, key.size()>>(shape), key.begin(),
                         [](float entry) { return static_cast<int16_t>(std::lround(entry * 1000)); });
  return key;
}

}  // namespace

Sections::Sections(const Model& model) : geometry_by_link_(model.links.size(), kNoIndex) {
  using Key = std::tuple<SectionShape, double, double, std::array<double, 3>, uint32_t>;
  std::map<Key, uint32_t> geometry_by_key;
  std::map<ShapeKey, uint32_t> shape_by_key;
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
      shape_by_geometry_.push_back(kNoIndex);
    }
    const uint32_t geometry = geometry_by_link_[index] = entry->second;
    if (link.kind == LinkKind::kConduit && shape_by_geometry_[geometry] == kNoIndex) {
      const ShapeTable shape = tabulate_shape(geometries_[geometry]);
      shape_by_geometry_[geometry] =
          shape_by_key.try_emplace(make_shape_key(shape), shapes_.size()).first->second;
      if (shape_by_key.size() > shapes_.size()) {
        shapes_.push_back(shape);
      }
    }
  }
}

double compute_normal_depth_m(const SectionGeometry& geometry, double flow_ratio) {
  return bisect(geometry.get_full_depth_m(), [&](double depth_m) {
    return compute_area_fraction(geometry, depth_m) * compute_radius_factor(geometry, depth_m) >= flow_ratio;
  });
}

}  // namespace stormmesh::native
