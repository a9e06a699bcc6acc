#pragma once

#include <vector>

#include "model/city/model.h"

namespace stormmesh {

// The geometry of one barrel as a function of depth. Construction integrates the outline of any shape
// but a circle, and each query is a binary search: tabulate it for a hot loop. Depths are clamped to
// [0, full depth]. A dummy section returns 0 everywhere.
class SectionGeometry {
 public:
  // `model` supplies the tables of custom, irregular and street sections.
  SectionGeometry(const CrossSection& section, const Model& model);

  bool is_closed() const { return is_closed_; }
  double get_full_depth_m() const { return full_depth_m_; }
  double get_full_area_m2() const { return full_area_m2_; }
  // Includes the roof of a closed section.
  double get_full_hydraulic_radius_m() const { return get_hydraulic_radius_m(full_depth_m_); }

  double get_area_m2(double depth_m) const;
  double get_top_width_m(double depth_m) const;
  // For a transect, the radius that gives the whole section's conveyance with the channel's roughness.
  double get_hydraulic_radius_m(double depth_m) const;

 private:
  struct Level {
    double depth_m;
    double width_m;
    double area_m2;
    double perimeter_m;
  };

  SectionGeometry() = default;

  static const std::vector<Level>& get_unit_circle_levels();
  void integrate_outline(const CrossSection& section, const Model& model);
  void integrate_transect(const Transect& transect);
  static Level interpolate_levels(const std::vector<Level>& levels, double depth_m);
  Level get_level(double depth_m) const;

  std::vector<Level> levels_;  // Empty for a circle: most pipes are circles, and they share one table.
  double full_depth_m_ = 0;
  double full_area_m2_ = 0;
  double roof_width_m_ = 0;
  bool is_closed_ = false;
};

// A conduit's drop over its horizontal run, positive when it falls from `from_node` to `to_node`. As in SWMM,
// its magnitude is at least the model's minimum slope, and the drop at least 0.001 ft.
double get_conduit_slope(const Model& model, const Link& link);

// Manning's flow in all barrels of a full conduit at the magnitude of its slope.
double get_full_flow_m3s(const Model& model, const Link& link);

// The surface area and volume of a storage node. Both continue above its rim.
double get_storage_area_m2(const Model& model, const Node& node, double depth_m);
double get_storage_volume_m3(const Model& model, const Node& node, double depth_m);

}  // namespace stormmesh
