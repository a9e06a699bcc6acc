#include "plant/native/area_profile.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

// A shaft 0.6 m across: no manhole is smaller, whatever the model's own minimum.
constexpr double kMinAreaM2 = 0.28;
constexpr double kMinSegmentM = 0.002;
constexpr double kUnbounded = std::numeric_limits<double>::infinity();

// Fractions of the full depth between which a width is close to linear.
constexpr std::array kCircleBreakpoints{0.03, 0.12, 0.3, 0.5, 0.7, 0.88, 0.97, 1.0};
constexpr std::array kSlotBreakpoints{1.25, 1.5, 1.78};
constexpr int kUniformSegmentCount = 16;

// Sjoberg's slot, as SWMM's reference manual gives it, over the section's greatest width.
double compute_slot_fraction(double filling) {
  return filling > 1.78 ? 0.01 : 0.5423 * std::exp(-std::pow(filling, 2.4));
}

}  // namespace

AreaProfile::AreaProfile(const City& city, const Sections& sections, uint32_t node, double step_s)
    : model_(city.model),
      node_(model_.nodes[node]),
      min_area_m2_(std::max(model_.options.min_surface_area_m2, kMinAreaM2)),
      top_depth_m_(std::max(node_.max_depth_m + (can_pond() ? 0 : node_.surcharge_depth_m), kMinSegmentM)) {
  for (const uint32_t link : city.adjacency.get_links(node)) {
    if (is_true_conduit(model_.links[link])) {
      add_conduit(sections, link, node, step_s);
    }
  }
}

void AreaProfile::add_conduit(const Sections& sections, uint32_t link_index, uint32_t node, double step_s) {
  const CrossSection& section = model_.links[link_index].section;
  const ConduitProperties conduit = compute_conduit_properties(model_, sections, link_index);
  const SectionGeometry& geometry = sections.get_geometry(link_index);
  const bool is_upper_end = conduit.from_node == node;
  ConduitPart half{.geometry = &geometry,
                   .slot_scale_m = model_.options.uses_slot && geometry.is_closed() ? section.max_width_m : 0,
                   .offset_m = is_upper_end ? conduit.from_offset_m : conduit.to_offset_m,
                   .length_m = conduit.get_effective_length_m(step_s) * section.barrel_count / 2,
                   .low_depth_m = 0,
                   .high_depth_m = kUnbounded,
                   .is_circular = section.shape == SectionShape::kCircular};
  // Water that falls freely from the lower end fills the whole conduit at the upper node's depth, so the
  // bottom of the lower half belongs to the upper node.
  const double falling_depth_m = std::min(conduit.to_offset_m, geometry.get_full_depth_m());
  if (!is_upper_end) {
    half.low_depth_m = falling_depth_m;
  }
  parts_.push_back(half);
  if (is_upper_end && falling_depth_m > 0) {
    half.high_depth_m = falling_depth_m;
    parts_.push_back(half);
  }
}

double AreaProfile::compute_area_m2(double depth_m) const {
  double area_m2 = 0;
  if (node_.kind == NodeKind::kStorage && depth_m <= node_.max_depth_m) {
    area_m2 = get_storage_area_m2(model_, node_, depth_m);
  }
  for (const ConduitPart& part : parts_) {
    const double part_depth_m = depth_m - part.offset_m;
    if (part_depth_m < part.low_depth_m || part_depth_m >= part.high_depth_m) {
      continue;
    }
    const double filling = part_depth_m / part.geometry->get_full_depth_m();
    if (filling < 1 || (model_.options.uses_slot && !part.geometry->is_closed())) {
      area_m2 += part.length_m * part.geometry->get_top_width_m(part_depth_m);
    } else if (part.slot_scale_m > 0) {
      area_m2 += part.length_m * part.slot_scale_m * compute_slot_fraction(filling);
    }
  }
  return std::max(area_m2, min_area_m2_);
}

std::vector<double> AreaProfile::list_breakpoints() const {
  std::vector<double> depths_m{0};
  const auto add_uniform = [&](double base_m, double height_m) {
    for (int index = 1; index <= kUniformSegmentCount; ++index) {
      depths_m.push_back(base_m + height_m * index / kUniformSegmentCount);
    }
  };
  const auto add_fractions = [&](double base_m, double height_m, std::span<const double> fractions) {
    for (const double fraction : fractions) {
      depths_m.push_back(base_m + height_m * fraction);
    }
  };
  for (const ConduitPart& part : parts_) {
    const double full_depth_m = part.geometry->get_full_depth_m();
    depths_m.insert(depths_m.end(), {part.offset_m + part.low_depth_m, part.offset_m + part.high_depth_m});
    if (part.is_circular) {
      add_fractions(part.offset_m, full_depth_m, kCircleBreakpoints);
    } else {
      add_uniform(part.offset_m, full_depth_m);
    }
    if (part.slot_scale_m > 0) {
      add_fractions(part.offset_m, full_depth_m, kSlotBreakpoints);
    }
  }
  if (node_.kind == NodeKind::kStorage) {
    depths_m.push_back(node_.max_depth_m);
    if (node_.storage.shape == StorageShape::kTabular) {
      for (const CurvePoint& point : model_.curves[node_.storage.curve].points) {
        depths_m.push_back(point.x);
      }
    } else if (node_.storage.a1 != 0 || node_.storage.a2 != 0) {
      add_uniform(0, node_.max_depth_m);
      add_uniform(0, node_.max_depth_m / 4);
    }
  }
  std::erase_if(depths_m,
                [&](double depth_m) { return depth_m < 0 || depth_m > top_depth_m_ - kMinSegmentM; });
  depths_m.push_back(top_depth_m_);
  std::ranges::sort(depths_m);
  const auto close = std::ranges::unique(
      depths_m, [](double low_m, double high_m) { return high_m - low_m < kMinSegmentM / 2; });
  depths_m.erase(close.begin(), close.end());
  return depths_m;
}

std::vector<AreaSegment> AreaProfile::fit_segments() const {
  const std::vector<double> depths_m = list_breakpoints();
  std::vector<AreaSegment> segments;
  double volume_m3 = 0;
  for (size_t index = 1; index < depths_m.size(); ++index) {
    // The line through the two Gauss points has the segment's volume, and ignores jumps at its ends.
    const double height_m = depths_m[index] - depths_m[index - 1];
    const double middle_m = depths_m[index] - height_m / 2;
    const double gauss_offset_m = height_m / 2 * std::numbers::inv_sqrt3;
    const double lower_m2 = compute_area_m2(middle_m - gauss_offset_m);
    const double upper_m2 = compute_area_m2(middle_m + gauss_offset_m);
    const double mean_m2 = (lower_m2 + upper_m2) / 2;
    const double max_change_m2 = std::max(mean_m2 - min_area_m2_, 0.0);
    const double half_change_m2 =
        std::clamp((upper_m2 - lower_m2) / 2 * std::numbers::sqrt3, -max_change_m2, max_change_m2);
    const auto low_volume_m3 = static_cast<float>(volume_m3);
    volume_m3 += mean_m2 * height_m;
    segments.push_back({low_volume_m3, static_cast<float>(volume_m3), static_cast<float>(depths_m[index - 1]),
                        static_cast<float>(mean_m2 - half_change_m2),
                        static_cast<float>(2 * half_change_m2 / height_m)});
  }
  if (can_pond()) {
    segments.push_back({static_cast<float>(volume_m3), std::numeric_limits<float>::max(),
                        static_cast<float>(top_depth_m_),
                        static_cast<float>(std::max(node_.ponded_area_m2, min_area_m2_)), 0});
  }
  return segments;
}

}  // namespace stormmesh::native
