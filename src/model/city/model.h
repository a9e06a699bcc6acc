#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "model/city/model_hydrology.h"
#include "model/city/model_rules.h"
#include "model/city/model_tables.h"

// An EPA SWMM 5 model after reading. Every quantity is in SI units, every name is resolved to an
// index, every offset is a height above the node's invert, and `line_number` is the asset's row in
// the input file. Times are seconds from the model's start.
namespace stormmesh {

// ---- Nodes ----

enum class NodeKind : uint8_t { kJunction, kOutfall, kStorage, kDivider };
enum class OutfallKind : uint8_t { kFree, kNormal, kFixed, kTidal, kTimeSeries };

enum class StorageShape : uint8_t {
  kFunctional,  // area = a0 + a1 * depth^a2
  kQuadratic,   // area = a0 + a1 * depth + a2 * depth^2: cylinders, cones, paraboloids and pyramids
  kTabular,
};

struct StorageUnit {
  StorageShape shape = StorageShape::kFunctional;
  double a0 = 0;
  double a1 = 0;
  double a2 = 0;
  uint32_t curve = kNoIndex;  // Depth in m to area in m2.
  double evaporation_fraction = 0;
  GreenAmptSoil seepage;  // Zero conductivity means none.
};

struct Outfall {
  OutfallKind kind = OutfallKind::kFree;
  double fixed_stage_m = 0;
  // kTidal: index in Model::curves, time since the model's start modulo a day, in s, to elevation in m.
  // kTimeSeries: index in Model::series, elevation in m.
  uint32_t stage_table = kNoIndex;
  bool has_flap_gate = false;
  uint32_t route_to_subcatchment = kNoIndex;
};

// Applies only under kinematic or steady routing; otherwise a divider is a junction, as in SWMM.
struct Divider {
  uint32_t link = kNoIndex;
  uint32_t curve =
      kNoIndex;  // Inflow to the flow in `link`, in m3/s. Without one, `link` takes what the other cannot.
};

struct Node {
  std::string name;
  uint32_t line_number = 0;
  NodeKind kind = NodeKind::kJunction;
  double invert_m = 0;
  double max_depth_m = 0;  // To the rim; already raised to the highest crown where SWMM does so.
  double initial_depth_m = 0;
  double surcharge_depth_m = 0;  // Head above the rim that the node holds before it floods.
  double ponded_area_m2 = 0;     // Applies only with ModelOptions::allows_ponding.
  StorageUnit storage;           // Each of these three is set only for its kind.
  Outfall outfall;
  Divider divider;
  std::optional<MapPoint> position;
};

// ---- Links ----

enum class SectionShape : uint8_t {
  kDummy,
  kCircular,
  kForceMain,       // [0] Hazen-Williams C, or Darcy-Weisbach roughness in m
  kFilledCircular,  // [0] diameter, [1] sediment depth; the link's offsets include the sediment
  kRectClosed,
  kRectOpen,     // [0] number of side walls without friction
  kTrapezoidal,  // [0] bottom width, [1] and [2] side slopes as run over rise
  kTriangular,
  kHorizontalEllipse,  // These three, if given by a size code: [0] full area in m2, [1] full hydraulic radius
  kVerticalEllipse,
  kArch,
  kParabolic,
  kPower,            // [0] exponent
  kRectTriangular,   // [0] triangle height
  kRectRound,        // [0] bottom radius
  kModBasketHandle,  // [0] top radius
  kEgg,
  kHorseshoe,
  kGothic,
  kCatenary,
  kSemiElliptical,
  kBasketHandle,
  kSemiCircular,
  kCustom,     // `table` indexes Model::curves: depth to width, both as fractions of the full depth
  kIrregular,  // `table` indexes Model::transects
  kStreet,     // `table` indexes Model::transects
};

inline constexpr uint32_t kMaxCulvertCode = 57;

// One barrel. SectionGeometry in city/cross_section.h evaluates it.
struct CrossSection {
  SectionShape shape = SectionShape::kDummy;
  double full_depth_m = 0;
  double max_width_m = 0;
  std::array<double, 3> parameters{};  // See SectionShape; lengths in m.
  uint32_t table = kNoIndex;
  uint32_t barrel_count = 1;
  uint32_t culvert_code = 0;  // FHWA inlet geometry; 0 for none.
};

struct Gutter {
  double cross_slope = 0.01;
  double depression_m = 0;
  double width_m = 0;
  double crown_distance_m = 0;
  uint32_t side_count = 1;
};

struct Transect {
  std::string name;
  std::vector<CurvePoint> stations;  // Distance across the channel to height above its lowest point, in m.
  double left_bank_m = 0;            // Stations at which the overbanks end and begin.
  double right_bank_m = 0;
  double left_roughness = 0;
  double right_roughness = 0;
  double channel_roughness = 0;
  Gutter gutter;  // Streets only.
};

enum class LinkKind : uint8_t { kConduit, kPump, kOrifice, kWeir, kOutlet };

struct Conduit {
  double length_m = 0;   // A transect's meander factor is already in the length and the roughness.
  double roughness = 0;  // Manning's n; the channel's for a transect.
  double initial_flow_m3s = 0;
  double max_flow_m3s = 0;  // 0 for no limit.
  double entry_loss = 0;
  double exit_loss = 0;
  double average_loss = 0;
  double seepage_mps = 0;
};

enum class PumpKind : uint8_t {
  kIdeal,          // Delivers the inlet node's inflow; no curve.
  kVolumeSteps,    // Type 1: inlet volume in m3; the flow of the first point whose x exceeds it.
  kDepthSteps,     // Type 2: inlet depth in m, in steps as type 1.
  kHead,           // Type 3: head difference in m, interpolated.
  kDepth,          // Type 4: inlet depth in m, interpolated.
  kVariableSpeed,  // Type 5: type 3, shifted by the affinity laws with the setting as speed.
};

struct Pump {
  PumpKind kind = PumpKind::kIdeal;
  uint32_t curve = kNoIndex;  // y is the flow in m3/s.
  bool is_initially_on = true;
  double startup_depth_m = 0;  // 0 for none.
  double shutoff_depth_m = 0;  // 0 for none.
};

struct Orifice {
  bool is_bottom = false;
  double discharge_coefficient = 0;
  double stroke_s = 0;  // 0 where the model gives no time to open or close.
};

enum class WeirKind : uint8_t { kTransverse, kSideFlow, kVNotch, kTrapezoidal, kRoadway };

enum class RoadSurface : uint8_t { kPaved, kGravel };

// Coefficients give m3/s from metres: 1.84 is a sharp crest.
struct Weir {
  WeirKind kind = WeirKind::kTransverse;
  double discharge_coefficient = 0;
  double end_contraction_count = 0;
  double end_coefficient = 0;  // For the triangular ends of a trapezoidal weir.
  bool can_surcharge = true;
  uint32_t coefficient_curve = kNoIndex;  // Head in m to discharge coefficient.
  double road_width_m = 0;
  std::optional<RoadSurface> road_surface;  // With a width, it replaces the discharge coefficient.
};

// Flow in m3/s is coefficient * x^exponent, or `curve` at x, with x in m.
struct Outlet {
  bool uses_head_difference = false;  // Otherwise x is the depth above the offset.
  double coefficient = 0;
  double exponent = 0;
  uint32_t curve = kNoIndex;
};

struct Link {
  std::string name;
  uint32_t line_number = 0;
  LinkKind kind = LinkKind::kConduit;
  uint32_t from_node = kNoIndex;
  uint32_t to_node = kNoIndex;
  double from_offset_m = 0;  // The crest of an orifice, weir or outlet.
  double to_offset_m = 0;    // Conduits only.
  bool has_flap_gate = false;
  CrossSection section;  // Conduits, orifices and weirs.
  Conduit conduit;       // Each of these five is set only for its kind.
  Pump pump;
  Orifice orifice;
  Weir weir;
  Outlet outlet;
  std::vector<MapPoint> vertices;
};

// A storm drain inlet, by the US Federal Highway Administration's HEC-22. It has a grate, a curb opening,
// both, a slot or a curve; an absent part has no length.
struct InletDesign {
  bool is_drop = false;  // In the bed of a channel, and not in a street's gutter.
  double grate_length_m = 0;
  double grate_width_m = 0;
  double open_fraction = 0;
  double splash_velocity_mps = 0;
  double curb_length_m = 0;
  double curb_height_m = 0;
  double throat_centre_m = 0;  // Above the gutter.
  double slot_length_m = 0;
  double slot_width_m = 0;
  uint32_t curve = kNoIndex;       // To the captured flow in m3/s.
  bool is_rated_by_depth = false;  // Otherwise the curve's x is the approaching flow.
};

// Inlets that move water from the lower end of `link` to `node`.
struct StreetInlet {
  InletDesign design;
  uint32_t link = kNoIndex;
  uint32_t node = kNoIndex;
  uint32_t count = 1;  // On each side of the street.
  double unclogged_fraction = 1;
  double max_flow_m3s = 0;        // Of each; 0 for no limit.
  Gutter gutter;                  // With the inlet's own depression.
  std::optional<bool> is_in_sag;  // By default, where no link leaves the street's node.
};

// ---- The model ----

enum class FlowUnits : uint8_t { kCfs, kGpm, kMgd, kCms, kLps, kMld };
enum class FlowRouting : uint8_t { kSteady, kKinematicWave, kDynamicWave };
enum class InertialDamping : uint8_t { kNone, kPartial, kFull };
enum class NormalFlowLimit : uint8_t { kSlope, kFroude, kBoth, kNone };

// SI values of one of the input file's units.
struct UnitScales {
  double flow_m3s = 1;
  double length_m = 1;
  double rain_depth_m = 1e-3;
  double land_area_m2 = 1e4;
};

UnitScales get_unit_scales(FlowUnits units);

struct ModelOptions {
  FlowUnits flow_units = FlowUnits::kCfs;
  FlowRouting routing = FlowRouting::kDynamicWave;
  NormalFlowLimit normal_flow_limit = NormalFlowLimit::kBoth;
  InertialDamping inertial_damping = InertialDamping::kPartial;
  int64_t start_unix_s = 0;  // The model's calendar, taken as UTC.
  double duration_s = 0;
  bool allows_ponding = false;
  bool uses_slot = false;  // SURCHARGE_METHOD SLOT.
  bool uses_darcy_weisbach = false;
  bool ignores_rainfall = false;
  double min_surface_area_m2 = 1.167;  // SWMM's default: a manhole 4 ft across.
  double min_slope = 0;
  double routing_step_s = 20;
  double lengthening_step_s = 0;
  double rule_step_s = 0;
  double dry_step_s = 3600;  // Of SWMM's runoff.
};

struct ModelRemark {
  std::string description;
  uint32_t line_number = 0;
};

// A storm and the dry weather after it, until the next storm or the end of the run. Times are whole minutes.
struct StormPeriod {
  int64_t start_ms = 0;
  int64_t inflow_end_ms = 0;  // Later inflow is dry weather's, and not the storm's.

  bool operator==(const StormPeriod&) const = default;
};

// What follows from a whole record, and cannot be derived from a segment of it.
struct RecordWeather {
  bool has_rain_record = false;  // See make_rain_record().
  std::vector<StormPeriod> storm_periods;
};

struct Model {
  std::filesystem::path path;  // For messages, and for the files that the model names.
  std::string source_text;     // The input file in UTF-8, to which line numbers refer.
  std::string title;
  ModelOptions options;
  std::vector<Node> nodes;
  std::vector<Link> links;
  std::vector<Transect> transects;
  std::vector<StreetInlet> inlets;
  std::vector<Curve> curves;
  std::vector<Curve> series;  // x is the time in s.
  std::vector<Pattern> patterns;
  std::vector<RainGauge> gauges;
  std::vector<Subcatchment> subcatchments;
  std::vector<ExternalInflow> external_inflows;
  std::vector<DryWeatherInflow> dry_weather_inflows;
  std::vector<UnitHydrograph> hydrographs;
  std::vector<RdiiInflow> rdii_inflows;
  Evaporation evaporation;
  Climate climate;
  std::vector<SnowPack> snow_packs;
  std::vector<LidDesign> lid_designs;
  std::vector<LidUnit> lid_units;
  std::vector<Aquifer> aquifers;
  std::vector<ControlRule> rules;
  std::vector<NamedVariable> rule_variables;
  std::vector<Expression> rule_expressions;  // Of rule_variables.
  // Features that move water and that Model cannot express. Only `--plant swmm` can run them.
  std::vector<ModelRemark> unsupported_features;
  std::vector<std::filesystem::path> unread_forcing_paths;  // Runoff and RDII that only SWMM reads.
  // The gauges' rain comes from a file, or has lost a flag, so SWMM must get it from `gauges`.
  bool has_converted_rain = false;
  std::vector<std::string> rain_warnings;
  std::optional<RecordWeather> record_weather;  // Only in a study.
  std::vector<ModelRemark> swmm_differences;    // Rows that SWMM refuses or reads otherwise.
  std::vector<ModelRemark> skipped_sections;    // Those of other programs, by their header.
  std::vector<uint32_t> ignored_line_numbers;   // All lines of those sections, which SWMM would refuse.
};

// By gauge, the name of a subcatchment or unit hydrograph that takes its rain; empty if none does.
std::vector<std::string> list_gauge_users(const Model& model);

// Throws InputError that names the first unsupported feature's line and points to `--plant swmm`.
void refuse_unsupported_features(const Model& model);

}  // namespace stormmesh
