#include "model/plant/native/area_profile.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "model/plant/native/conduit_properties.h"

namespace stormmesh::native {
namespace {

// A shaft 0.6 m across: no manhole is smaller, whatever the model's own minimum.
constexpr double kMinAreaM2 = 0.28;
// A sealed joint stores nothing, but an explicit step needs some surface. A conduit keeps its own inertia
// with this many times its section * step^2 / length, in m/s2, at each end.
constexpr double kSealedAreaScale = 25;
constexpr double kMinSealedAreaM2 = 0.002;
constexpr double kMinSegmentM = 0.002;

// Fractions of the full depth between which a width is close to linear.
constexpr std::array kCircleBreakpoints{0.03, 0.12, 0.3, 0.5, 0.7, 0.88, 0.97, 1.0};
constexpr std::array kSlotBreakpoints{1.25, 1.5, 1.78};
constexpr int kUniformSegmentCount = 16;

// SWMM gives a junction half the surface of a channel 200 ft long for each side orifice. The water is not in
// any drawing, but a model is calibrated with it (journal/plant-storage.md).
constexpr double kChamberLengthM = 30.48;

// A surcharged conduit stores water in a Preissmann slot of this fraction of its greatest width.
constexpr double kMinSlotFraction = 0.01;

// Under SURCHARGE_METHOD SLOT it starts wider, by Sjoberg's formula as SWMM's reference manual gives it.
double compute_sjoberg_slot_fraction(double filling) {
  return std::max(0.5423 * std::exp(-std::pow(filling, 2.4)), kMinSlotFraction);
}

}  // namespace

AreaProfile::AreaProfile(const City& city, const Sections& sections, uint32_t node, double step_s)
    : model_(city.model),
      node_(model_.nodes[node]),
      min_area_m2_(std::max(model_.options.min_surface_area_m2, kMinAreaM2)),
      top_depth_m_(std::max(node_.max_depth_m + (can_pond() ? 0 : node_.surcharge_depth_m), kMinSegmentM)) {
  const bool has_chambers = city.scenario.has_orifice_storage && node_.kind != NodeKind::kStorage;
  for (const uint32_t link_index : city.adjacency.get_links(node)) {
    const Link& link = model_.links[link_index];
    if (is_true_conduit(link)) {
      add_conduit(sections, link_index, node, step_s);
    } else if (has_chambers && link.kind == LinkKind::kOrifice && !link.orifice.is_bottom) {
      const double crest_m = model_.nodes[link.from_node].invert_m + link.from_offset_m - node_.invert_m;
      chambers_.push_back({crest_m, kChamberLengthM * link.section.max_width_m});
    } else if (link.kind == LinkKind::kOrifice || link.kind == LinkKind::kWeir) {
      // It has no inertia, so the joint needs the area whose time constant behind this opening is one step.
      sealed_area_m2_ +=
          link.section.max_width_m * std::sqrt(kGravityMps2 * link.section.full_depth_m) * step_s;
    }
  }
  if (node_.kind == NodeKind::kDivider && model_.options.routing != FlowRouting::kDynamicWave &&
      !conduit_ends_.empty()) {
    // What a branch cannot take floods here, as in SWMM. Backwater would throttle the other branch too.
    top_depth_m_ = find_highest_crown_m();
  }
  sealed_depth_m_ = find_sealed_depth_m();
}

double AreaProfile::find_highest_crown_m() const {
  double crown_m = kMinSegmentM;
  for (const ConduitEnd& end : conduit_ends_) {
    crown_m = std::max(crown_m, end.offset_m + end.section->full_depth_m);
  }
  return crown_m;
}

double AreaProfile::find_sealed_depth_m() const {
  if (model_.options.uses_slot || conduit_ends_.empty() || !chambers_.empty()) {
    return top_depth_m_;
  }
  for (const ConduitEnd& end : conduit_ends_) {
    if (end.section->shape != SectionShape::kForceMain || node_.kind == NodeKind::kStorage) {
      return node_.max_depth_m;
    }
  }
  return find_highest_crown_m();
}

void AreaProfile::add_conduit(const Sections& sections, uint32_t link_index, uint32_t node, double step_s) {
  const CrossSection& section = model_.links[link_index].section;
  const ConduitProperties conduit = compute_conduit_properties(model_, sections, link_index);
  const double length_m = conduit.get_effective_length_m(step_s);
  // A very short conduit joins chambers as wide as itself, not manholes. With less surface it would need so
  // much inertia that a change of flow raised metres of head.
  min_area_m2_ = std::max(min_area_m2_, conduit.full_area_m2 * (1 - conduit.model_length_m / length_m));
  sealed_area_m2_ += conduit.full_area_m2 * std::min(kSealedAreaScale * step_s * step_s / length_m, 1.0);
  conduit_ends_.push_back(
      {.geometry = &sections.get_geometry(link_index),
       .section = &section,
       .offset_m = conduit.from_node == node ? conduit.from_offset_m : conduit.to_offset_m,
       .length_m = section.barrel_count * (length_m - conduit.get_middle_length_m(step_s)) / 2,
       .surcharged_length_m = section.barrel_count * length_m / 2});
}

double AreaProfile::sum_areas_m2(double depth_m, double min_filling) const {
  double area_m2 = 0;
  if (node_.kind == NodeKind::kStorage && depth_m <= node_.max_depth_m) {
    area_m2 = get_storage_area_m2(model_, node_, depth_m);
  }
  for (const ConduitEnd& end : conduit_ends_) {
    const bool is_counted = depth_m >= end.offset_m + min_filling * end.geometry->get_full_depth_m();
    area_m2 += is_counted ? compute_end_area_m2(end, depth_m - end.offset_m) : 0;
  }
  for (const OrificeChamber& chamber : chambers_) {
    area_m2 += depth_m >= chamber.crest_m ? chamber.area_m2 : 0;
  }
  area_m2 = std::max(area_m2, min_area_m2_);
  return depth_m > sealed_depth_m_ ? std::clamp(sealed_area_m2_, kMinSealedAreaM2, area_m2) : area_m2;
}

double AreaProfile::compute_end_area_m2(const ConduitEnd& end, double depth_m) const {
  const double filling = depth_m / end.geometry->get_full_depth_m();
  if (filling < 1) {
    return end.length_m * end.geometry->get_top_width_m(depth_m);
  }
  double width_fraction = kMinSlotFraction;
  if (model_.options.uses_slot) {
    width_fraction = end.geometry->is_closed() ? compute_sjoberg_slot_fraction(filling) : 1;
  }
  return end.surcharged_length_m * end.section->max_width_m * width_fraction;
}

std::vector<double> AreaProfile::list_breakpoints() const {
  std::vector<double> depths_m{0, sealed_depth_m_};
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
  for (const ConduitEnd& end : conduit_ends_) {
    const double full_depth_m = end.geometry->get_full_depth_m();
    depths_m.push_back(end.offset_m);
    if (end.section->shape == SectionShape::kCircular) {
      add_fractions(end.offset_m, full_depth_m, kCircleBreakpoints);
    } else {
      add_uniform(end.offset_m, full_depth_m);
    }
    if (model_.options.uses_slot) {
      add_fractions(end.offset_m, full_depth_m, kSlotBreakpoints);
    }
  }
  for (const OrificeChamber& chamber : chambers_) {
    depths_m.push_back(chamber.crest_m);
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
    if (middle_m > sealed_depth_m_) {
      // Extrapolated on the sealed area, a drop of pressure would read as a dry node and stop every link.
      segments.back().min_predicted_depth_m = static_cast<float>(sealed_depth_m_);
    }
  }
  if (can_pond()) {
    segments.push_back({static_cast<float>(volume_m3), std::numeric_limits<float>::max(),
                        static_cast<float>(top_depth_m_),
                        static_cast<float>(std::max(node_.ponded_area_m2, min_area_m2_)), 0});
  }
  return segments;
}

}  // namespace stormmesh::native
