#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/cross_section.h"
#include "model/city/model.h"
#include "model/plant/native/kernels/blocks.h"

namespace stormmesh::native {

// A dummy conduit has no section, and passes on whatever reaches it.
inline bool is_true_conduit(const Link& link) {
  return link.kind == LinkKind::kConduit && link.section.shape != SectionShape::kDummy;
}

// The geometry of every link that has a section, built once for each distinct one.
class Sections {
 public:
  explicit Sections(const Model& model);

  // The sections of a model that has only `links` of this one, in that order. Built from that model, they
  // could differ, since the first of several similar shapes supplies the table.
  Sections select_links(std::span<const uint32_t> links) const;

  const SectionGeometry& get_geometry(uint32_t link) const { return geometries_[geometry_by_link_[link]]; }
  // Conduits whose sections differ only in size share their rows of the tables.
  uint32_t get_first_row(uint32_t link) const { return first_row_by_geometry_[geometry_by_link_[link]]; }
  ShapeTables get_tables() const {
    return {section_rows_.data(), critical_depth_roots_.data(), normal_depth_roots_.data()};
  }
  // Of `flow_m3s` in one barrel of a true conduit, from the table that the solver uses.
  double look_up_critical_depth_m(uint32_t link, double flow_m3s) const;

 private:
  void append_depth_tables(const SectionGeometry& geometry);

  std::vector<SectionGeometry> geometries_;
  std::vector<uint32_t> geometry_by_link_;
  std::vector<uint32_t> first_row_by_geometry_;
  std::vector<SectionRow> section_rows_;
  std::vector<float> critical_depth_roots_;
  std::vector<float> normal_depth_roots_;
};

// The least depth at which the section carries `flow_ratio` times its full flow, or else its full depth.
double compute_normal_depth_m(const SectionGeometry& geometry, double flow_ratio);
// Of `flow_m3s` in one barrel.
double compute_critical_depth_m(const SectionGeometry& geometry, double flow_m3s);

// The least x in [0, `limit`] at which `is_reached(x)` holds, or `limit`, for a condition that stays true.
template <typename Condition>
double bisect(double limit, Condition is_reached) {
  double low = 0;
  double high = limit;
  for (int iteration = 0; iteration < 24; ++iteration) {
    const double middle = (low + high) / 2;
    (is_reached(middle) ? high : low) = middle;
  }
  return high;
}

}  // namespace stormmesh::native
