// The rain, runoff and inflows of a Model. city/model.h states the conventions.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "model/city/expression.h"
#include "model/city/model_tables.h"

namespace stormmesh {

struct RainGauge {
  std::string name;
  uint32_t line_number = 0;
  // Time in s to intensity in m/s. Each value holds until the next point; there is no rain before the
  // first, and the last value is 0. Empty for no rain.
  std::vector<CurvePoint> intensities;
  double snow_factor = 1;
  std::optional<MapPoint> position;
};

enum class InfiltrationKind : uint8_t {
  kHorton,
  kModifiedHorton,
  kGreenAmpt,
  kModifiedGreenAmpt,
  kCurveNumber
};

struct Infiltration {
  InfiltrationKind kind = InfiltrationKind::kHorton;
  double max_rate_mps = 0;  // Horton.
  double min_rate_mps = 0;
  double decay_per_s = 0;
  double max_volume_m = 0;   // Horton; 0 for no limit.
  double drying_time_s = 0;  // Horton and curve number.
  GreenAmptSoil soil;
  double curve_number = 0;
};

enum class SubareaRouting : uint8_t { kToOutlet, kPerviousToImpervious, kImperviousToPervious };

struct Subcatchment {
  std::string name;
  uint32_t line_number = 0;
  uint32_t gauge = kNoIndex;
  uint32_t outlet_node = kNoIndex;  // At most one outlet is set. With none, the runoff leaves the model.
  uint32_t outlet_subcatchment = kNoIndex;
  double area_m2 = 0;
  double impervious_fraction = 0;
  double width_m = 0;
  double slope = 0;
  double impervious_roughness = 0;
  double pervious_roughness = 0;
  double impervious_storage_m = 0;
  double pervious_storage_m = 0;
  double zero_storage_fraction = 0;  // Of the impervious area.
  SubareaRouting routing = SubareaRouting::kToOutlet;
  double routed_fraction = 1;
  Infiltration infiltration;
  double lid_area_m2 = 0;  // Part of area_m2; impervious_fraction applies to the rest.
  uint32_t snow_pack = kNoIndex;
  uint32_t pervious_roughness_pattern = kNoIndex;  // These three are monthly factors.
  uint32_t pervious_storage_pattern = kNoIndex;
  uint32_t conductivity_pattern = kNoIndex;

  double get_pervious_area_m2() const { return (area_m2 - lid_area_m2) * (1 - impervious_fraction); }
};

// Flow = series * series_scale + baseline * pattern. The series is linear between its points and 0 outside
// them.
struct ExternalInflow {
  uint32_t node = kNoIndex;
  uint32_t series = kNoIndex;  // In m3/s.
  double series_scale = 1;
  double baseline_m3s = 0;
  uint32_t baseline_pattern = kNoIndex;
  bool is_from_interface_file = false;
};

// Flow = average * the patterns' factors. At weekends a weekend pattern replaces the hourly one.
struct DryWeatherInflow {
  uint32_t node = kNoIndex;
  double average_m3s = 0;
  std::array<uint32_t, 4> patterns{kNoIndex, kNoIndex, kNoIndex, kNoIndex};  // Indexed by PatternKind.
};

// The part of a rain that reaches the sewer as one triangular hydrograph.
struct RainResponse {
  double fraction = 0;
  double peak_time_s = 0;
  double base_time_s = 0;
  double max_abstraction_m = 0;  // The rain that is lost before the response begins.
  double abstraction_recovery_mps = 0;
  double initial_abstraction_m = 0;  // Already used at the start.
};

// Rainfall-dependent infiltration and inflow (RDII).
struct UnitHydrograph {
  std::string name;
  uint32_t line_number = 0;
  uint32_t gauge = kNoIndex;
  std::array<std::array<RainResponse, 12>, 3> responses;  // Short, medium and long; each by month.
};

struct RdiiInflow {
  uint32_t node = kNoIndex;
  uint32_t hydrograph = kNoIndex;
  double area_m2 = 0;
};

struct Evaporation {
  std::array<double, 12> monthly_mps{};  // A constant rate fills all twelve.
  uint32_t series = kNoIndex;            // In m/s, each value holding until the next; replaces monthly_mps.
  uint32_t recovery_pattern = kNoIndex;  // Monthly factors on the soil's recovery rate.
  bool is_dry_only = false;
};

// The weather besides rain and evaporation. Monthly values start with January.
struct Climate {
  std::array<double, 12> rain_factors{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1};
  std::array<double, 12> conductivity_factors = rain_factors;

  bool has_rain_factors() const { return rain_factors != Climate().rain_factors; }
  std::array<double, 12> added_evaporation_mps{};
  std::array<double, 12> added_temperature_k{};
  std::array<double, 12> wind_mps{};
  Curve temperature_c{.points = {{0, 21.1}}};
  double snowfall_temperature_c = 1.1;
  double temperature_weight = 0.5;  // Of the last six hours, in the temperature of a snow pack.
  double cooling_ratio = 0.6;  // The heat transfer of a pack that does not melt, over that of one that does.
  double elevation_m = 0;
  // Impervious and pervious: a pack's depth over its full_cover_m, to the fraction of the area that it
  // covers.
  std::array<Curve, 2> snow_covers{Curve{.points = {{0, 1}}}, Curve{.points = {{0, 1}}}};
};

// Depths are of the water in the snow.
struct SnowSurface {
  double winter_melt_mps_k = 0;
  double summer_melt_mps_k = 0;
  double melt_temperature_c = -17.8;  // Without a row, SWMM takes 0 degrees Fahrenheit.
  double free_water_fraction = 0;
  double initial_depth_m = 0;
  double initial_free_water_m = 0;
  double full_cover_m = 0;
};

struct SnowPack {
  std::array<SnowSurface, 3> surfaces;  // Ploughed, other impervious, and pervious.
  double ploughed_fraction = 0;         // Of the impervious area.
  double plough_depth_m = std::numeric_limits<double>::infinity();
  // Of the ploughed snow: out of the model, to the impervious area, to the pervious area, melted at once, and
  // to `plough_subcatchment`.
  std::array<double, 5> plough_fractions{};
  uint32_t plough_subcatchment = kNoIndex;
};

enum class LidKind : uint8_t {
  kBioCell,
  kRainGarden,
  kGreenRoof,
  kTrench,
  kPavement,
  kBarrel,
  kSwale,
  kRoof
};

// The pavement, soil or storage of a low-impact development (LID) control. It is absent if it has no
// thickness.
struct LidLayer {
  double thickness_m = 0;
  double porosity = 1;
  double conductivity_mps = 0;  // For the storage, that of the ground below.
  double clogging_factor = 0;   // The pore volumes of inflow that clog it; 0 for never.

  double get_capacity_m() const { return thickness_m * porosity; }
};

// Outflow in m/s = coefficient * (head - offset)^exponent * curve(head - offset).
struct LidDrain {
  double coefficient = 0;
  double exponent = 0;
  double offset_m = 0;
  double delay_s = 0;  // After rain, for a barrel.
  double opening_head_m = 0;
  double closing_head_m = 0;
  uint32_t curve = kNoIndex;
};

struct LidDesign {
  std::optional<LidKind> kind;  // Empty only while the file is being read.
  double berm_m = 0;
  double surface_porosity = 1;
  double roughness = 0;
  double slope = 0;
  double side_slope = 0;  // A swale's run over rise.
  LidLayer pavement;
  double cleaning_period_s = 0;  // Of the pavement.
  double cleaned_fraction = 0;
  LidLayer soil;
  double field_capacity = 0;
  double wilting_point = 0;
  double conductivity_slope = 0;
  double suction_head_m = 0;
  LidLayer storage;  // A green roof's drainage mat.
  double mat_roughness = 0;
  bool is_covered = false;
  LidDrain drain;

  bool is_pervious() const { return storage.thickness_m == 0 || storage.conductivity_mps > 0; }
};

struct LidUnit {
  uint32_t subcatchment = kNoIndex;
  uint32_t design = kNoIndex;
  double count = 1;
  double area_m2 = 0;  // Of one.
  double width_m = 0;
  double initial_saturation = 0;
  double impervious_capture = 0;  // The fractions of the subcatchment's runoff that it receives.
  double pervious_capture = 0;
  bool returns_to_pervious = false;
  uint32_t drain_node = kNoIndex;
  uint32_t drain_subcatchment = kNoIndex;
};

// The two-zone aquifer under a subcatchment. Heights are above its bottom.
struct Aquifer {
  uint32_t subcatchment = kNoIndex;
  uint32_t node = kNoIndex;
  double porosity = 0;
  double wilting_point = 0;
  double field_capacity = 0;
  double conductivity_mps = 0;
  double conductivity_slope = 0;
  double tension_slope_m = 0;
  double upper_evaporation_fraction = 0;
  uint32_t upper_evaporation_pattern = kNoIndex;
  double evaporation_depth_m = 0;
  double deep_loss_mps = 0;  // When saturated to the surface.
  double bottom_m = 0;       // An elevation.
  double initial_height_m = 0;
  double initial_moisture = 0;
  double surface_height_m = 0;
  double threshold_height_m = 0;
  double fixed_node_depth_m = 0;  // 0 for the node's own depth.
  // With heights in the file's unit, flow for each unit of land area = a1 (table - threshold)^b1 - a2 (node's
  // level - threshold)^b2 + a3 table * node's level.
  double a1 = 0;
  double b1 = 0;
  double a2 = 0;
  double b2 = 0;
  double a3 = 0;
  // Of HGW, HSW, HCB, HGS, KS, K, THETA, PHI, FI, FU and A, in that order and in the file's units.
  std::optional<Expression> added_flow;
  std::optional<Expression> deep_loss;
};

}  // namespace stormmesh
