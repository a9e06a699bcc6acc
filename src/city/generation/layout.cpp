#include "city/generation/layout.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "support/random.h"

namespace stormmesh::generation {
namespace {

constexpr double kGravityMps2 = 9.81;
constexpr double kHectareM2 = 1e4;
constexpr double kMinPipeLengthM = 60;
constexpr double kOverflowHeadM = 0.8;  // Over a weir's crest at the design flow.
constexpr double kGateDropM = 0.1;      // From a gate's sill to the pipe behind it.

// What differs from one city to the next. The ranges span flat to hilly European combined sewers.
struct Style {
  explicit Style(Random& random)
      : district_site_count(random.draw_between(60, 220)),
        catchment_ha(random.draw_between(1.1, 1.8)),
        impervious_fraction(random.draw_between(0.34, 0.5)),
        sewer_slope(random.draw_between(0.0025, 0.006)),
        design_rain_mm_per_hour(random.draw_between(32, 45)),
        plant_mm_per_hour(random.draw_between(1.1, 2.0)),
        plant_to_dry_flow_ratio(random.draw_between(3.8, 5.5)),
        gate_probability(random.draw_between(0.45, 0.8)),
        pump_probability(random.draw_between(0.03, 0.15)),
        crown_alignment(random.draw_unit()),
        allowed_surcharge_m(random.draw_between(0.6, 1.3)),
        gate_stroke_s(30 * (2 + random.draw_index(5))) {}

  double district_site_count;
  double catchment_ha;  // For each manhole.
  double impervious_fraction;
  double sewer_slope;  // Of a pipe that carries 100 L/s.
  double design_rain_mm_per_hour;
  double plant_mm_per_hour;  // The plant's capacity, as rain on the impervious area.
  double plant_to_dry_flow_ratio;
  double gate_probability;
  double pump_probability;
  double crown_alignment;  // 0 where joining pipes share an invert, 1 where they share a crown.
  double allowed_surcharge_m;
  double gate_stroke_s;
};

struct Plot {
  MapPoint corner;
  MapPoint size;
};

double get_pipe_length_m(MapPoint from, MapPoint to) {
  constexpr double kDetourFactor = 1.15;  // Pipes follow streets.
  return std::round(std::max(kMinPipeLengthM, kDetourFactor * std::hypot(from.x - to.x, from.y - to.y)));
}

// The smallest commercial pipe that carries the design flow when full, in as few barrels as possible.
void size_pipe(Drain& drain) {
  constexpr double kMaxDiameterM = 3.6;
  const auto get_capacity_m3s = [&](double diameter_m) {
    return std::numbers::pi / 4 * diameter_m * diameter_m * std::pow(diameter_m / 4, 2.0 / 3) *
           std::sqrt(drain.slope) / kRoughness;
  };
  drain.barrel_count = static_cast<uint32_t>(std::ceil(drain.flow_m3s / get_capacity_m3s(kMaxDiameterM)));
  drain.diameter_m = 0.3;
  while (drain.barrel_count * get_capacity_m3s(drain.diameter_m) < drain.flow_m3s) {
    drain.diameter_m += drain.diameter_m < 0.59 ? 0.075 : drain.diameter_m < 1.49 ? 0.15 : 0.3;
  }
}

class Designer {
 public:
  explicit Designer(const GeneratorOptions& options)
      : options_(options), random_(options.seed), style_(random_) {}

  Layout design_city() && {
    layout_.design_rain_mm_per_hour = style_.design_rain_mm_per_hour;
    layout_.dry_flow_m3s_per_ha = get_flow_m3s(1, style_.plant_mm_per_hour) / style_.plant_to_dry_flow_ratio;
    layout_.gate_stroke_s = style_.gate_stroke_s;
    layout_.has_daily_pattern = options_.has_irregularities;
    place_manholes();
    for (size_t index = manholes_.size(); index-- > 0;) {
      size_manhole(manholes_[index]);
    }
    for (Manhole& manhole : manholes_) {
      set_levels(manhole);
    }
    if (options_.has_irregularities) {
      add_second_drains();
    }
    return std::move(layout_);
  }

 private:
  static double get_flow_m3s(double impervious_ha, double rain_mm_per_hour) {
    return impervious_ha * kHectareM2 * rain_mm_per_hour * kMillimetresPerHourMps;
  }

  uint32_t add_manhole(ManholeRole role, MapPoint position, uint32_t target) {
    const double length_m =
        target == kNoIndex ? 100 : get_pipe_length_m(position, manholes_[target].position);
    manholes_.push_back(
        {.role = role, .position = position, .drain = {.target = target, .length_m = length_m}});
    return manholes_.size() - 1;
  }

  // Interceptors run in rows, east and west from a spine, with a district north and south of each node.
  void place_manholes() {
    const auto district_count =
        std::max<uint32_t>(2, std::lround(options_.site_count / style_.district_site_count));
    const uint32_t node_count = (district_count + 1) / 2;
    const auto row_length = 2 * static_cast<uint32_t>(std::ceil(std::sqrt(node_count / 2.0)));
    const uint32_t sewer_count = options_.site_count - 1 - node_count - district_count;
    // A small city is a skeleton of a town, so that its flows stay large enough to meter.
    style_.catchment_ha *= std::max(1.0, 40.0 * district_count / sewer_count);
    const double side_m = std::sqrt(style_.catchment_ha * kHectareM2 * sewer_count / district_count);
    const double spine_m = side_m * std::min(row_length, node_count + 1) / 2;
    layout_.extent = {std::min(row_length, node_count + 1) * side_m,
                      2 * side_m * std::ceil(static_cast<double>(node_count) / row_length)};
    add_manhole(ManholeRole::kPlantInlet, {spine_m, side_m}, kNoIndex);
    for (uint32_t node = 0; node < node_count; ++node) {
      const uint32_t row = node / row_length;
      const uint32_t rank = node % row_length / 2;
      const MapPoint position{spine_m + (node % 2 == 0 ? -side_m : side_m) * (rank + 0.5),
                              side_m * (2 * row + 1)};
      add_manhole(ManholeRole::kInterceptor, position,
                  rank > 0  ? node - 1
                  : row > 0 ? node + 1 - row_length
                            : 0);
    }
    uint32_t remaining_count = sewer_count;
    for (uint32_t district = 0; district < district_count; ++district) {
      const uint32_t later_count = district_count - district - 1;
      const double mean_count = static_cast<double>(remaining_count) / (later_count + 1);
      const auto site_count =
          static_cast<uint32_t>(mean_count * (later_count > 0 ? random_.draw_between(0.7, 1.3) : 1));
      remaining_count -= site_count;
      place_district(1 + district / 2, district % 2 == 0, side_m, site_count);
    }
  }

  void place_district(uint32_t interceptor, bool is_north, double side_m, uint32_t site_count) {
    const MapPoint origin = manholes_[interceptor].position;
    const uint32_t regulator = add_manhole(
        ManholeRole::kRegulator, {origin.x, origin.y + (is_north ? 0.1 : -0.1) * side_m}, interceptor);
    const double impervious_fraction = style_.impervious_fraction * random_.draw_between(0.8, 1.2);
    place_sewers({{origin.x - side_m / 2, is_north ? origin.y : origin.y - side_m}, {side_m, side_m}},
                 regulator, site_count, impervious_fraction);
  }

  // Drains `plot` through one manhole, and divides the other sites between its two parts.
  void place_sewers(const Plot& plot, uint32_t target, uint32_t site_count, double impervious_fraction) {
    if (site_count == 0) {
      return;
    }
    const MapPoint toward = manholes_[target].position;
    const auto draw_coordinate = [&](double corner, double size, double target_coordinate) {
      return std::lerp(corner + size * random_.draw_between(0.35, 0.65),
                       std::clamp(target_coordinate, corner, corner + size), 0.35);
    };
    const uint32_t index = add_manhole(ManholeRole::kSewer,
                                       {draw_coordinate(plot.corner.x, plot.size.x, toward.x),
                                        draw_coordinate(plot.corner.y, plot.size.y, toward.y)},
                                       target);
    Manhole& manhole = manholes_[index];
    manhole.has_site = !options_.has_irregularities || manholes_[target].role != ManholeRole::kSewer ||
                       !manholes_[target].has_site || random_.draw_bool(0.85);
    manhole.catchment_ha = style_.catchment_ha * random_.draw_between(0.5, 1.5);
    manhole.impervious_fraction = impervious_fraction * random_.draw_between(0.7, 1.3);
    manhole.ground_slope = random_.draw_between(0.005, 0.025);
    site_count -= manhole.has_site ? 1 : 0;
    const double fraction = random_.draw_between(0.2, 0.8);
    const auto first_count = static_cast<uint32_t>(std::lround(fraction * site_count));
    double MapPoint::*const axis = plot.size.x > plot.size.y ? &MapPoint::x : &MapPoint::y;
    Plot first = plot;
    Plot second = plot;
    first.size.*axis *= fraction;
    second.size.*axis -= first.size.*axis;
    second.corner.*axis += first.size.*axis;
    place_sewers(first, index, first_count, impervious_fraction);
    place_sewers(second, index, site_count - first_count, impervious_fraction);
  }

  Equipment draw_equipment(const Manhole& manhole) {
    constexpr uint32_t kMaxPumpedManholeCount = 12;
    const bool is_trunk = manholes_[manhole.drain.target].role == ManholeRole::kRegulator;
    if (!manhole.has_site || manhole.upstream_count < 2) {
      return Equipment::kNone;
    }
    // A city of a few sites still gets every kind of equipment in some seeds.
    const double rarity = options_.site_count < 100 ? 2 : 1;
    if (manhole.upstream_count <= kMaxPumpedManholeCount &&
        random_.draw_bool(rarity * style_.pump_probability)) {
      return Equipment::kPumps;
    }
    if (!is_trunk && (manhole.upstream_count < 3 || !random_.draw_bool(style_.gate_probability))) {
      return Equipment::kNone;
    }
    if (options_.has_irregularities && random_.draw_bool(rarity * 0.15)) {
      return random_.draw_bool(0.5) ? Equipment::kTwinGates : Equipment::kWeirGate;
    }
    return Equipment::kGate;
  }

  void size_sewer(Manhole& manhole) {
    Drain& drain = manhole.drain;
    drain.equipment = draw_equipment(manhole);
    drain.flow_m3s = get_flow_m3s(manhole.upstream_impervious_ha, style_.design_rain_mm_per_hour);
    drain.slope = style_.sewer_slope * std::pow(drain.flow_m3s / 0.1, -0.2) * random_.draw_between(0.7, 1.4);
    size_pipe(drain);
    drain.gate_size_m = drain.diameter_m;
    if (drain.equipment == Equipment::kPumps) {
      constexpr double kWellAreaPerPumpFlowSpm = 360;  // Keeps a pump under 4 starts an hour.
      drain.pump_count = options_.has_irregularities ? 1 + random_.draw_index(3) : 2;
      manhole.area_m2 = std::max(12.0, kWellAreaPerPumpFlowSpm * drain.flow_m3s / drain.pump_count);
    } else if (drain.equipment != Equipment::kNone) {
      const bool is_tank = random_.draw_bool(0.04);
      manhole.area_m2 = std::max(8.0, 15 * drain.diameter_m) * (is_tank ? random_.draw_between(5, 15) : 1);
    }
  }

  static void add_overflow(Manhole& manhole, double crest_depth_m) {
    manhole.crest_depth_m = crest_depth_m;
    manhole.crest_length_m =
        std::max(1.0, manhole.inflow_m3s / (kWeirCoefficient * std::pow(kOverflowHeadM, 1.5)));
  }

  // Together the regulators pass about twice what the plant takes, so the interceptor overflows too.
  void size_regulator(Manhole& manhole) {
    Drain& drain = manhole.drain;
    add_overflow(manhole, manhole.largest_diameter_m + random_.draw_between(0.2, 0.6));
    drain.equipment = Equipment::kGate;
    drain.flow_m3s = get_flow_m3s(manhole.upstream_impervious_ha,
                                  style_.plant_mm_per_hour * random_.draw_between(1.6, 2.8));
    drain.gate_size_m =
        std::sqrt(drain.flow_m3s / (kGateCoefficient * std::sqrt(2 * kGravityMps2 * manhole.crest_depth_m)));
    drain.slope = 0.003;
    size_pipe(drain);
    manhole.area_m2 = std::max(20.0, 5 * manhole.crest_length_m);
  }

  // Below an overflow the interceptor is a bottleneck.
  void size_interceptor(Manhole& manhole) {
    Drain& drain = manhole.drain;
    const bool is_inlet = manhole.role == ManholeRole::kPlantInlet;
    const bool has_overflow = is_inlet || random_.draw_bool(0.35);
    const double plant_share_m3s = get_flow_m3s(manhole.upstream_impervious_ha, style_.plant_mm_per_hour);
    drain.flow_m3s = is_inlet ? plant_share_m3s
                     : has_overflow
                         ? std::min(manhole.inflow_m3s, plant_share_m3s * random_.draw_between(1.1, 1.6))
                         : manhole.inflow_m3s;
    drain.slope = is_inlet ? 0.002 : random_.draw_between(0.0006, 0.0012);
    size_pipe(drain);
    if (has_overflow) {
      add_overflow(manhole,
                   std::max(manhole.largest_diameter_m, drain.diameter_m) + random_.draw_between(0.4, 1.0));
    }
    manhole.area_m2 = is_inlet ? std::max(40.0, 100 * drain.flow_m3s) : std::max(20.0, 10 * drain.flow_m3s);
  }

  // Everything upstream has been sized already.
  void size_manhole(Manhole& manhole) {
    manhole.upstream_impervious_ha += manhole.catchment_ha * manhole.impervious_fraction;
    if (manhole.role == ManholeRole::kSewer) {
      size_sewer(manhole);
    } else if (manhole.role == ManholeRole::kRegulator) {
      size_regulator(manhole);
    } else {
      size_interceptor(manhole);
    }
    const Drain& drain = manhole.drain;
    manhole.largest_diameter_m = std::max(manhole.largest_diameter_m, drain.diameter_m);
    if (drain.target != kNoIndex) {
      Manhole& target = manholes_[drain.target];
      target.upstream_count += manhole.upstream_count;
      target.upstream_impervious_ha += manhole.upstream_impervious_ha;
      target.inflow_m3s += drain.flow_m3s;
      target.largest_diameter_m = std::max(target.largest_diameter_m, drain.diameter_m);
    }
  }

  double get_entry_height_m(const Manhole& manhole, const Manhole& target) const {
    if (manhole.role == ManholeRole::kRegulator) {
      return target.largest_diameter_m;  // A drop shaft, so that a full interceptor does not drown the gate.
    }
    if (target.drain.equipment == Equipment::kPumps) {
      return 2;  // Above the highest startup depth.
    }
    return style_.crown_alignment * (target.largest_diameter_m - manhole.drain.diameter_m);
  }

  // The drain's target has its levels already. The ground rises upstream, except behind pumps, so that
  // water held up to a site's limit stays under every rim of its reach.
  void set_levels(Manhole& manhole) {
    constexpr double kPlantElevationM = 10;
    Drain& drain = manhole.drain;
    const bool is_pumped = drain.equipment == Equipment::kPumps;
    const Manhole* target = drain.target == kNoIndex ? nullptr : &manholes_[drain.target];
    drain.to_invert_m =
        target == nullptr ? kPlantElevationM : target->invert_m + get_entry_height_m(manhole, *target);
    drain.from_invert_m = drain.to_invert_m + drain.slope * drain.length_m;
    manhole.invert_m = drain.from_invert_m + (is_pumped                             ? -kPumpLiftM
                                              : drain.equipment == Equipment::kNone ? 0
                                                                                    : kGateDropM);
    manhole.max_depth_m = manhole.crest_depth_m > 0 ? manhole.crest_depth_m + kOverflowHeadM + 0.4
                          : manhole.role == ManholeRole::kInterceptor
                              ? manhole.largest_diameter_m + 2
                              : manhole.largest_diameter_m + style_.allowed_surcharge_m + (is_pumped ? 2 : 0);
    manhole.rim_m = std::max(manhole.invert_m + manhole.max_depth_m + random_.draw_between(1.2, 2.2),
                             target == nullptr ? 0 : target->rim_m + 0.05);
  }

  // Joins some sewers to a lower one nearby: at the invert for a flow split, or at the crown for a relief
  // loop.
  void add_second_drains() {
    constexpr size_t kSearchSpan = 6;               // Manholes close in index are close on the map.
    std::vector<uint32_t> zones(manholes_.size());  // The regulator or pump station that each drains to.
    for (size_t index = 1; index < manholes_.size(); ++index) {
      const Manhole& manhole = manholes_[index];
      const bool starts_zone =
          manhole.role != ManholeRole::kSewer || manhole.drain.equipment == Equipment::kPumps;
      zones[index] = starts_zone ? index : zones[manhole.drain.target];
    }
    for (size_t index = 1; index < manholes_.size(); ++index) {
      Manhole& manhole = manholes_[index];
      if (zones[index] == index || !random_.draw_bool(std::max(0.04, 3.0 / options_.site_count))) {
        continue;
      }
      for (size_t other = index - std::min(index, kSearchSpan);
           other < std::min(index + kSearchSpan, zones.size()); ++other) {
        if (zones[other] == zones[index] && other != manhole.drain.target &&
            manholes_[other].invert_m < manhole.invert_m - 2 * kGateDropM) {
          add_second_drain(manhole, other);
          break;
        }
      }
    }
  }

  void add_second_drain(Manhole& manhole, uint32_t target) {
    const bool is_split = random_.draw_bool(0.5);
    const bool is_gated = is_split && manhole.drain.equipment != Equipment::kNone;
    manhole.second_drain = {.target = target,
                            .equipment = is_gated ? Equipment::kGate : Equipment::kNone,
                            .length_m = get_pipe_length_m(manhole.position, manholes_[target].position),
                            .diameter_m = 0.3,
                            .gate_size_m = 0.3,
                            .from_invert_m = manhole.invert_m + (is_gated   ? -kGateDropM
                                                                 : is_split ? 0
                                                                            : manhole.drain.diameter_m),
                            .to_invert_m = manholes_[target].invert_m};
  }

  const GeneratorOptions& options_;
  Random random_;
  Style style_;
  Layout layout_;
  std::vector<Manhole>& manholes_ = layout_.manholes;
};

}  // namespace

Layout design_layout(const GeneratorOptions& options) { return Designer(options).design_city(); }

}  // namespace stormmesh::generation
