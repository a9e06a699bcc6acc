#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "model/city/generation/layout.h"

namespace stormmesh::generation {
namespace {

constexpr std::string_view kOptions = R"([OPTIONS]
FLOW_UNITS CMS
INFILTRATION HORTON
FLOW_ROUTING DYNWAVE
LINK_OFFSETS DEPTH
ALLOW_PONDING NO
START_DATE 06/01/2026
START_TIME 00:00:00
REPORT_START_DATE 06/01/2026
REPORT_START_TIME 00:00:00
END_DATE 06/02/2026
END_TIME 00:00:00
REPORT_STEP 00:05:00
WET_STEP 00:01:00
DRY_STEP 00:05:00
ROUTING_STEP 0:00:02
INERTIAL_DAMPING PARTIAL
NORMAL_FLOW_LIMITED BOTH
SURCHARGE_METHOD SLOT
VARIABLE_STEP 0
)";

constexpr std::string_view kDailyPattern =
    "DAY HOURLY 0.7 0.6 0.5 0.5 0.5 0.7 1.0 1.3 1.4 1.3 1.2 1.2\n"
    "DAY 1.2 1.1 1.0 1.0 1.0 1.1 1.3 1.3 1.2 1.1 1.0 0.8";

enum Section : uint8_t {
  kGauges,
  kSubcatchments,
  kSubareas,
  kInfiltration,
  kJunctions,
  kOutfalls,
  kStorage,
  kConduits,
  kPumps,
  kOrifices,
  kWeirs,
  kOutlets,
  kCrossSections,
  kLosses,
  kControls,
  kInflows,
  kDryWeather,
  kCurves,
  kSeries,
  kPatterns,
  kCoordinates,
  kSymbols,
};
constexpr auto kSectionNames = std::to_array<std::string_view>(
    {"RAINGAGES",  "SUBCATCHMENTS", "SUBAREAS",    "INFILTRATION", "JUNCTIONS", "OUTFALLS",
     "STORAGE",    "CONDUITS",      "PUMPS",       "ORIFICES",     "WEIRS",     "OUTLETS",
     "XSECTIONS",  "LOSSES",        "CONTROLS",    "INFLOWS",      "DWF",       "CURVES",
     "TIMESERIES", "PATTERNS",      "COORDINATES", "SYMBOLS"});

std::string get_manhole_name(const Layout& layout, uint32_t index) {
  const ManholeRole role = layout.manholes[index].role;
  const char prefix = role == ManholeRole::kInterceptor ? 'I'
                      : role == ManholeRole::kRegulator ? 'R'
                      : role == ManholeRole::kTank      ? 'T'
                                                        : 'N';
  return role == ManholeRole::kPlantInlet ? "INLET" : fmt::format("{}{}", prefix, index);
}

std::string get_gauge_name(size_t gauge) { return fmt::format("RG{}", gauge + 1); }

// A manhole's drains, each with the name that its assets share.
std::vector<std::pair<std::string, const Drain*>> list_drains(const Manhole& manhole,
                                                              const std::string& name) {
  std::vector<std::pair<std::string, const Drain*>> drains = {{name, &manhole.drain}};
  if (manhole.second_drain.target != kNoIndex) {
    drains.emplace_back(name + "X", &manhole.second_drain);
  }
  return drains;
}

std::vector<std::string> list_actuator_names(const Drain& drain, std::string_view drain_name) {
  if (drain.equipment == Equipment::kConduitGate) {
    return {fmt::format("C_{}", drain_name)};
  }
  const bool is_pumped = drain.equipment == Equipment::kPumps;
  const uint32_t count = is_pumped                                  ? drain.pump_count
                         : drain.equipment == Equipment::kTwinGates ? 2
                                                                    : drain.equipment != Equipment::kNone;
  std::vector<std::string> names;
  names.reserve(count);
  for (uint32_t index = 0; index < count; ++index) {
    names.push_back(
        fmt::format("{}_{}{}", is_pumped ? 'P' : 'G', drain_name, std::string(count > 1, 'A' + index)));
  }
  return names;
}

// The plant's own rules then run its inlet, so no controller drives it.
bool has_plant_outage(const Layout& layout, const Drain& drain) {
  return drain.target == kNoIndex && layout.outage_end_hour > layout.outage_start_hour;
}

class ModelWriter {
 public:
  explicit ModelWriter(const Layout& layout) : layout_(layout), gauges_(layout.extent) {}

  std::string format_model(const Storm& storm, std::string_view title) && {
    for (uint32_t index = 0; index < layout_.manholes.size(); ++index) {
      write_manhole(layout_.manholes[index], get_manhole_name(layout_, index));
    }
    write_gauges(storm);
    if (layout_.has_daily_pattern) {
      write_row(kPatterns, "{}", kDailyPattern);
    }
    std::string text = fmt::format("[TITLE]\n{}\n\n{}", title, kOptions);
    for (size_t section = 0; section < sections_.size(); ++section) {
      const bool is_optional = section == kOutlets || (section >= kLosses && section <= kInflows);
      if (is_optional && sections_[section].size() == 0) {
        continue;
      }
      text.append("\n[").append(kSectionNames[section]).append("]\n");
      text.append(sections_[section].data(), sections_[section].size());
    }
    return text;
  }

 private:
  struct PipeEnd {
    std::string node;
    double offset_m = 0;
  };

  template <typename... Values>
  void write_row(Section section, fmt::format_string<Values...> format, Values&&... values) {
    fmt::format_to(fmt::appender(sections_[section]), format, std::forward<Values>(values)...);
    sections_[section].push_back('\n');
  }

  // The shortest form of a rounded number is much faster to format than a fixed precision.
  static double round_to(double value, double scale = 1000) { return std::round(value * scale) / scale; }

  void write_position(Section section, std::string_view name, MapPoint position, MapPoint offset = {}) {
    write_row(section, "{} {} {}", name, std::lround(position.x + offset.x),
              std::lround(position.y + offset.y));
  }

  void write_node(std::string_view name, double invert_m, double rim_m, double area_m2) {
    if (area_m2 > 0) {
      write_row(kStorage, "{} {} {} 0 FUNCTIONAL 0 0 {} 0 0", name, round_to(invert_m),
                round_to(rim_m - invert_m), std::lround(area_m2));
    } else {
      write_row(kJunctions, "{} {} {} 0 0 0", name, round_to(invert_m), round_to(rim_m - invert_m));
    }
  }

  void write_outfall(std::string_view name, double invert_m, MapPoint position, MapPoint offset,
                     double high_tide_depth_m = 0) {
    write_position(kCoordinates, name, position, offset);
    if (high_tide_depth_m == 0) {
      write_row(kOutfalls, "{} {} FREE NO", name, round_to(invert_m));
      return;
    }
    // A semidiurnal tide behind a flap gate.
    write_row(kOutfalls, "{0} {1} TIDAL TIDE_{0} YES", name, round_to(invert_m));
    for (int hour = 0; hour <= 24; ++hour) {
      const double fraction = (1 + std::cos((hour - layout_.high_tide_hour) * std::numbers::pi / 6)) / 2;
      write_row(kCurves, "TIDE_{} {}{} {}", name, hour == 0 ? "Tidal " : "", hour,
                round_to(invert_m + fraction * high_tide_depth_m));
    }
  }

  void write_fixed_weir(std::string_view name, std::string_view from, std::string_view to,
                        double crest_depth_m, double length_m) {
    write_row(kWeirs, "{} {} {} TRANSVERSE {} {} NO 0 0 YES", name, from, to, round_to(crest_depth_m),
              kWeirCoefficient);
    write_row(kCrossSections, "{} RECT_OPEN 2 {} 0 0", name, round_to(length_m, 10));
  }

  void write_manhole(const Manhole& manhole, const std::string& name) {
    write_node(name, manhole.invert_m, manhole.rim_m, manhole.area_m2);
    write_position(kCoordinates, name, manhole.position);
    for (const auto& [drain_name, drain] : list_drains(manhole, name)) {
      write_drain(manhole, name, *drain, drain_name);
    }
    if (manhole.crest_depth_m > 0) {
      write_outfall("CSO_" + name, manhole.invert_m, manhole.position, {70, 50}, manhole.high_tide_depth_m);
      write_fixed_weir("W_" + name, name, "CSO_" + name, manhole.crest_depth_m, manhole.crest_length_m);
    }
    if (manhole.drain.bypass_depth_m > 0) {
      write_fixed_weir("B_" + name, name, name + "D", manhole.drain.bypass_depth_m,
                       3 * manhole.drain.diameter_m);
    }
    if (manhole.fill_source != kNoIndex) {
      const Manhole& source = layout_.manholes[manhole.fill_source];
      write_fixed_weir("F_" + name, get_manhole_name(layout_, manhole.fill_source), name,
                       0.75 * source.crest_depth_m, source.crest_length_m);
    }
    if (manhole.catchment_ha > 0) {
      write_catchment(manhole, name);
    }
  }

  void write_catchment(const Manhole& manhole, std::string_view name) {
    const double width_m = 60 * std::sqrt(manhole.catchment_ha);
    write_row(kSubcatchments, "S_{0} {1} {0} {2} {3} {4} {5} 0", name,
              get_gauge_name(gauges_.find_gauge(manhole.position)), round_to(manhole.catchment_ha),
              round_to(100 * manhole.impervious_fraction, 10), std::lround(width_m),
              round_to(100 * manhole.ground_slope, 10));
    write_row(kSubareas, "S_{} 0.015 0.2 1 5 25 OUTLET", name);
    write_row(kInfiltration, "S_{} 75 {} 4 7 0", name, layout_.min_infiltration_mm_per_hour);
    const double dry_flow_m3s =
        manhole.catchment_ha * manhole.impervious_fraction * layout_.dry_flow_m3s_per_ha;
    write_row(kDryWeather, "{} FLOW {}{}", name,
              round_to((1 - layout_.groundwater_fraction) * dry_flow_m3s, 1e6),
              layout_.has_daily_pattern ? " DAY" : "");
    if (layout_.groundwater_fraction > 0) {
      write_row(kInflows, R"({} FLOW "" FLOW 1 1 {})", name,
                round_to(layout_.groundwater_fraction * dry_flow_m3s, 1e6));
    }
  }

  // Equipment discharges into a junction of its own, where the pipe starts, unless the drain is direct.
  void write_drain(const Manhole& manhole, const std::string& name, const Drain& drain,
                   const std::string& drain_name) {
    const bool has_equipment =
        drain.equipment != Equipment::kNone && drain.equipment != Equipment::kConduitGate;
    const bool is_to_plant = drain.target == kNoIndex;
    PipeEnd from{name, drain.from_invert_m - manhole.invert_m};
    PipeEnd to{"WWTP"};
    if (!is_to_plant) {
      to = {get_manhole_name(layout_, drain.target),
            drain.to_invert_m - layout_.manholes[drain.target].invert_m};
    }
    if (drain.is_direct) {
      write_equipment(manhole, name, to.node, drain, drain_name);
      return;
    }
    if (has_equipment) {
      from = {drain_name + "D"};
      write_node(from.node, drain.from_invert_m,
                 std::max(manhole.rim_m, drain.from_invert_m + drain.diameter_m + 2) + 0.5, 0);
      write_position(kCoordinates, from.node, manhole.position, {&drain == &manhole.drain ? 6.0 : -6.0, 6});
      write_equipment(manhole, name, from.node, drain, drain_name);
    }
    if (is_to_plant) {
      write_outfall("WWTP", drain.to_invert_m, manhole.position, {0, -90});
    }
    if (has_plant_outage(layout_, drain)) {
      write_plant_outage(name, drain);
      if (!has_equipment) {
        return;
      }
    }
    if (drain.siphon_depth_m > 0) {
      write_siphon(manhole, drain, drain_name, from, to);
      return;
    }
    if (drain.is_reversed && !is_to_plant) {
      std::swap(from, to);
    }
    write_pipe("C_" + drain_name, drain, from, to, drain.length_m,
               is_to_plant && !has_equipment ? drain.flow_m3s : 0);
  }

  void write_pipe(std::string_view name, const Drain& drain, const PipeEnd& from, const PipeEnd& to,
                  double length_m, double max_flow_m3s = 0) {
    write_row(kConduits, "{} {} {} {} {} {} {} 0 {}", name, from.node, to.node, length_m, kRoughness,
              round_to(from.offset_m), round_to(to.offset_m), round_to(max_flow_m3s));
    constexpr auto kShapeNames = std::to_array({"CIRCULAR", "RECT_CLOSED", "EGG"});
    write_row(kCrossSections, "{} {} {} {} 0 0 {}", name, kShapeNames[static_cast<size_t>(drain.shape)],
              round_to(drain.diameter_m),
              drain.shape == PipeShape::kBox ? round_to(kBoxWidthToHeightRatio * drain.diameter_m) : 0,
              drain.barrel_count);
  }

  // An inverted siphon: a falling leg, a level one that is always full, and a rising leg.
  void write_siphon(const Manhole& manhole, const Drain& drain, const std::string& drain_name,
                    const PipeEnd& from, const PipeEnd& to) {
    const MapPoint end = layout_.manholes[drain.target].position;
    const std::array<PipeEnd, 4> ends{from, {drain_name + "S1"}, {drain_name + "S2"}, to};
    for (size_t leg = 0; leg < 3; ++leg) {
      write_pipe(fmt::format("C_{}L{}", drain_name, leg + 1), drain, ends[leg], ends[leg + 1],
                 std::round(drain.length_m / 3));
      if (leg > 0) {
        const double fraction = leg / 3.0;
        write_node(ends[leg].node, drain.to_invert_m - drain.siphon_depth_m - 0.02 * leg,
                   std::max(manhole.rim_m, drain.from_invert_m + drain.diameter_m + 2), 0);
        write_position(
            kCoordinates, ends[leg].node,
            {std::lerp(manhole.position.x, end.x, fraction), std::lerp(manhole.position.y, end.y, fraction)});
      }
    }
    write_row(kLosses, "C_{}L2 0.2 0.2 0 NO 0", drain_name);
  }

  // A pumped inlet loses its last pump. A gravity inlet is an outlet link whose rating is halved.
  void write_plant_outage(std::string_view inlet_name, const Drain& drain) {
    std::string action = "OUTLET WORKS SETTING = 0.5\nELSE OUTLET WORKS SETTING = 1";
    if (drain.equipment == Equipment::kPumps) {
      action = fmt::format("PUMP {} STATUS = OFF", list_actuator_names(drain, inlet_name).back());
    } else {
      write_row(kOutlets, "WORKS {} WWTP 0 TABULAR/DEPTH WORKS NO", inlet_name);
      write_row(kCurves, "WORKS Rating 0 0 0.6 {0} 20 {0}", round_to(drain.flow_m3s, 1e5));
    }
    write_row(kControls, "RULE OUTAGE\nIF SIMULATION TIME > {}\nAND SIMULATION TIME < {}\nTHEN {}",
              round_to(layout_.outage_start_hour, 100), round_to(layout_.outage_end_hour, 100), action);
  }

  void write_equipment(const Manhole& manhole, std::string_view from, std::string_view to, const Drain& drain,
                       std::string_view drain_name) {
    const std::vector<std::string> actuators = list_actuator_names(drain, drain_name);
    if (drain.equipment == Equipment::kPumps) {
      write_pumps(actuators, from, to, drain, drain_name);
      return;
    }
    const double height_m = round_to(drain.gate_size_m);
    const double width_m =
        drain.shape == PipeShape::kBox ? round_to(kBoxWidthToHeightRatio * height_m) : height_m;
    for (const std::string& actuator : actuators) {
      if (drain.equipment == Equipment::kWeirGate) {
        write_row(kWeirs, "{} {} {} TRANSVERSE 0 {} NO 0 0 YES", actuator, from, to, kWeirCoefficient);
        write_row(kCrossSections, "{} RECT_OPEN {} {} 0 0", actuator,
                  round_to(std::max(manhole.max_depth_m, manhole.largest_diameter_m)), width_m);
      } else {
        write_row(kOrifices, "{} {} {} SIDE 0 {} NO {}", actuator, from, to, kGateCoefficient,
                  round_to(layout_.gate_stroke_s / 3600, 1e6));
        write_row(kCrossSections, "{} RECT_CLOSED {} {} 0 0", actuator, height_m, width_m / actuators.size());
      }
    }
  }

  void write_pumps(const std::vector<std::string>& names, std::string_view from, std::string_view to,
                   const Drain& drain, std::string_view drain_name) {
    constexpr double kDutyFlowFraction = 0.3;
    const bool is_continuous = drain.pump_curve == PumpCurve::kContinuous;
    const double stage_m = drain.has_assist_pump ? 0.5 : 0.3;
    for (size_t index = 0; index < names.size(); ++index) {
      const bool is_assist = drain.has_assist_pump && index > 0;
      const std::string curve = fmt::format("PC_{}{}", drain_name, is_assist ? "_ASSIST" : "");
      write_row(kPumps, "{} {} {} {} {}", names[index], from, to, curve,
                is_continuous
                    ? "ON 0 0"
                    : fmt::format("OFF {} {}", round_to(1.2 + stage_m * index), round_to(0.4 + 0.2 * index)));
      if (index == 0 || is_assist) {
        write_pump_curve(curve, drain.pump_curve,
                         !drain.has_assist_pump
                             ? drain.flow_m3s / drain.pump_count
                             : drain.flow_m3s * (is_assist ? 1 - kDutyFlowFraction : kDutyFlowFraction));
      }
    }
  }

  void write_pump_curve(std::string_view name, PumpCurve curve, double flow_m3s) {
    const auto scale_flow = [&](double ratio) { return round_to(ratio * flow_m3s, 1e5); };
    if (curve == PumpCurve::kFlowByDepth) {
      write_row(kCurves, "{} Pump4 0 {} 2 {}", name, scale_flow(0.3), scale_flow(1));
    } else if (curve == PumpCurve::kContinuous) {
      write_row(kCurves, "{0} Pump4 0 0 0.3 0 1.7 {1} 9 {1}", name, scale_flow(1));
    } else if (curve == PumpCurve::kStepped) {
      write_row(kCurves, "{} Pump2 1.5 {} 1.8 {} 9 {}", name, scale_flow(1.0 / 3), scale_flow(2.0 / 3),
                scale_flow(1));
    } else {
      write_row(kCurves, "{} Pump{} 0 {} {} {} {} 0", name, curve == PumpCurve::kFixedSpeed ? 3 : 5,
                scale_flow(1.22), kPumpLiftM, scale_flow(1), 3 * kPumpLiftM);
    }
  }

  void write_gauges(const Storm& storm) {
    for (uint32_t gauge = 0; gauge < gauges_.get_gauge_count(); ++gauge) {
      const std::string name = get_gauge_name(gauge);
      const MapPoint position = gauges_.get_relative_position(gauge);
      write_row(kGauges, "{0} INTENSITY 0:{1:02} 1 TIMESERIES {0}", name, kRainStepMinutes);
      write_position(kSymbols, name, {position.x * gauges_.extent.x, position.y * gauges_.extent.y});
      for (size_t step = 0; step < storm.intensities_mm_per_hour.size(); ++step) {
        const size_t minute = step * kRainStepMinutes;
        write_row(kSeries, "{} {}:{:02} {}", name, minute / 60, minute % 60,
                  storm.intensities_mm_per_hour[step][gauge]);
      }
    }
  }

  const Layout& layout_;
  GaugeGrid gauges_;
  std::array<fmt::memory_buffer, kSectionNames.size()> sections_;
};

}  // namespace

std::string format_model(const Layout& layout, const Storm& storm, std::string_view title) {
  return ModelWriter(layout).format_model(storm, title);
}

std::string format_sites(const Layout& layout) {
  std::string text = "node,actuators,max_depth_m,gateway\n";
  for (uint32_t index = 0; index < layout.manholes.size(); ++index) {
    const Manhole& manhole = layout.manholes[index];
    if (!manhole.has_site) {
      continue;
    }
    const std::string name = get_manhole_name(layout, index);
    std::vector<std::string> actuators;
    for (const auto& [drain_name, drain] : list_drains(manhole, name)) {
      if (!has_plant_outage(layout, *drain)) {
        std::ranges::move(list_actuator_names(*drain, drain_name), std::back_inserter(actuators));
      }
    }
    text += fmt::format("{},{},{:.2f},{}\n", name, fmt::join(actuators, " "), manhole.max_depth_m,
                        manhole.is_gateway);
  }
  return text;
}

std::string format_rain(const Storm& storm) {
  std::string text = "minute";
  for (size_t gauge = 0; gauge < storm.intensities_mm_per_hour.front().size(); ++gauge) {
    text += "," + get_gauge_name(gauge);
  }
  for (size_t step = 0; step < storm.intensities_mm_per_hour.size(); ++step) {
    text +=
        fmt::format("\n{},{}", step * kRainStepMinutes, fmt::join(storm.intensities_mm_per_hour[step], ","));
  }
  return text + "\n";
}

}  // namespace stormmesh::generation
