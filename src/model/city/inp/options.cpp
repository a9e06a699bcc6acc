#include <cmath>

#include "model/city/inp/reader.h"

namespace stormmesh::inp {
namespace {

// SWMM's default start and end: 1 January 2004.
constexpr int64_t kDefaultDay = 12418;

struct Period {
  int64_t start_day = kDefaultDay;
  int64_t end_day = kDefaultDay;
  double start_time_s = 0;
  double end_time_s = 0;
};

void read_period_option(const Row& row, Period& period) {
  if (row.has_keyword(0, "START_DATE")) {
    period.start_day = row.get_day(1, "value");
  } else if (row.has_keyword(0, "END_DATE")) {
    period.end_day = row.get_day(1, "value");
  } else if (row.has_keyword(0, "START_TIME")) {
    period.start_time_s = std::round(row.get_time_s(1, "value"));
  } else if (row.has_keyword(0, "END_TIME")) {
    period.end_time_s = std::round(row.get_time_s(1, "value"));
  }
}

// For these two steps alone, a plain number is in seconds and not in hours.
double get_short_step_s(const Row& row) {
  return parse_number(row.get_text(1, "value")) ? std::max(row.get_number(1, "value"), 0.0)
                                                : row.get_time_s(1, "value");
}

void read_step_option(const Row& row, ModelOptions& options) {
  if (row.has_keyword(0, "ROUTING_STEP")) {
    options.routing_step_s = get_short_step_s(row);
    if (options.routing_step_s <= 0) {
      row.throw_unexpected(1, "value", "more than 0");
    }
  } else if (row.has_keyword(0, "LENGTHENING_STEP")) {
    options.lengthening_step_s = get_short_step_s(row);
  } else if (row.has_keyword(0, "RULE_STEP")) {
    options.rule_step_s = row.get_time_s(1, "value");
  } else if (row.has_keyword(0, "DRY_STEP")) {
    options.dry_step_s = row.get_time_s(1, "value");
  }
}

void read_routing_option(const Row& row, Model& model, ReadingOptions& reading_options) {
  ModelOptions& options = model.options;
  bool ignores_routing = false;
  if (row.has_keyword(0, "FLOW_ROUTING")) {
    // The second three are older spellings. SWMM routes the extended kinematic wave as the plain one.
    const size_t choice = row.get_choice(
        1, "value", {"STEADY", "KINWAVE", "DYNWAVE", "NF", "KW", "DW", "NONE", "XKINWAVE", "EKW"});
    const bool is_extended = row.find_keyword(1, {"XKINWAVE", "EKW"}).has_value();
    options.routing = is_extended ? FlowRouting::kKinematicWave : static_cast<FlowRouting>(choice % 3);
    ignores_routing = row.has_keyword(1, "NONE");
  } else if (row.has_keyword(0, "IGNORE_ROUTING")) {
    ignores_routing = row.get_flag(1, "value");
  } else if (row.has_keyword(0, "NORMAL_FLOW_LIMITED")) {
    options.normal_flow_limit =
        row.get_choice<NormalFlowLimit>(1, "value", {"SLOPE", "FROUDE", "BOTH", "NONE"});
  } else if (row.has_keyword(0, "INERTIAL_DAMPING")) {
    options.inertial_damping = row.get_choice<InertialDamping>(1, "value", {"NONE", "PARTIAL", "FULL"});
  } else if (row.has_keyword(0, "ALLOW_PONDING")) {
    options.allows_ponding = row.get_flag(1, "value");
  } else if (row.has_keyword(0, "SURCHARGE_METHOD")) {
    options.uses_slot = row.get_choice<bool>(1, "value", {"EXTRAN", "SLOT"});
  } else if (row.has_keyword(0, "FORCE_MAIN_EQUATION")) {
    options.uses_darcy_weisbach = row.get_choice<bool>(1, "value", {"H-W", "D-W"});
  } else if (row.has_keyword(0, "MIN_SLOPE")) {
    options.min_slope = row.get_non_negative(1, "value") / 100;
  }
  if (ignores_routing) {
    reading_options.ignores_routing = true;
    model.unsupported_features.push_back({"a model without flow routing", row.get_line_number()});
  }
}

void read_reading_option(const Row& row, ReadingOptions& options) {
  if (row.has_keyword(0, "INFILTRATION")) {
    const std::optional<InfiltrationKind> kind = find_infiltration_kind(row, 1);
    if (!kind) {
      row.throw_unexpected(1, "value", "an infiltration method, such as HORTON");
    }
    options.infiltration = *kind;
  } else if (row.has_keyword(0, "WET_STEP")) {
    options.wet_step_s = row.get_time_s(1, "value");
  } else if (row.has_keyword(0, "LINK_OFFSETS")) {
    options.has_elevation_offsets = row.get_choice<bool>(1, "value", {"DEPTH", "ELEVATION"});
  } else if (row.has_keyword(0, "IGNORE_GROUNDWATER")) {
    options.ignores_groundwater = row.get_flag(1, "value");
  } else if (row.has_keyword(0, "IGNORE_RDII")) {
    options.ignores_rdii = row.get_flag(1, "value");
  } else if (row.has_keyword(0, "IGNORE_SNOWMELT")) {
    options.ignores_snowmelt = row.get_flag(1, "value");
  }
}

// These have no effect on the native plant.
void check_unused_option(const Row& row) {
  if (row.find_keyword(0, {"WET_STEP", "DRY_STEP", "REPORT_STEP"}) && row.get_time_s(1, "value") < 0.5) {
    row.throw_unexpected(1, "value", "1 s or more");
  } else if (row.has_keyword(0, "REPORT_START_DATE")) {
    row.get_day(1, "value");
  } else if (row.has_keyword(0, "REPORT_START_TIME")) {
    row.get_time_s(1, "value");
  } else if (row.find_keyword(0, {"SLOPE_WEIGHTING", "SKIP_STEADY_STATE", "IGNORE_QUALITY"})) {
    row.get_flag(1, "value");
  } else if (row.find_keyword(
                 0, {"VARIABLE_STEP", "MINIMUM_STEP", "HEAD_TOLERANCE", "SYS_FLOW_TOL", "LAT_FLOW_TOL"})) {
    row.require_numbers(1, 1, "value");
  }
}

void check_option_name(const Row& row) {
  const std::initializer_list<std::string_view> names = {"FLOW_UNITS",
                                                         "INFILTRATION",
                                                         "FLOW_ROUTING",
                                                         "START_DATE",
                                                         "START_TIME",
                                                         "END_DATE",
                                                         "END_TIME",
                                                         "REPORT_START_DATE",
                                                         "REPORT_START_TIME",
                                                         "SWEEP_START",
                                                         "SWEEP_END",
                                                         "DRY_DAYS",
                                                         "WET_STEP",
                                                         "DRY_STEP",
                                                         "ROUTING_STEP",
                                                         "RULE_STEP",
                                                         "REPORT_STEP",
                                                         "ALLOW_PONDING",
                                                         "INERTIAL_DAMPING",
                                                         "SLOPE_WEIGHTING",
                                                         "VARIABLE_STEP",
                                                         "NORMAL_FLOW_LIMITED",
                                                         "LENGTHENING_STEP",
                                                         "MIN_SURFAREA",
                                                         "COMPATIBILITY",
                                                         "SKIP_STEADY_STATE",
                                                         "TEMPDIR",
                                                         "IGNORE_RAINFALL",
                                                         "FORCE_MAIN_EQUATION",
                                                         "LINK_OFFSETS",
                                                         "MIN_SLOPE",
                                                         "IGNORE_SNOWMELT",
                                                         "IGNORE_GROUNDWATER",
                                                         "IGNORE_ROUTING",
                                                         "IGNORE_QUALITY",
                                                         "MAX_TRIALS",
                                                         "HEAD_TOLERANCE",
                                                         "SYS_FLOW_TOL",
                                                         "LAT_FLOW_TOL",
                                                         "IGNORE_RDII",
                                                         "MINIMUM_STEP",
                                                         "THREADS",
                                                         "SURCHARGE_METHOD"};
  const std::optional<size_t> index = row.find_keyword(0, names);
  // SWMM skips any row of one field, but FLOW_UNITS=CMS or a stray CMS would leave a metric model in feet.
  const bool is_lost = index ? row.get_text(0, "name").size() > std::data(names)[*index].size()
                             : row.find_keyword(0, {"GPM", "MGD", "CMS", "LPS", "MLD"}).has_value();
  if (row.get_field_count() == 1 ? is_lost : !index) {
    row.throw_error("the option is unknown to EPA SWMM 5.2");
  }
}

}  // namespace

std::optional<InfiltrationKind> find_infiltration_kind(const Row& row, size_t field) {
  const std::optional<size_t> choice = row.find_keyword(
      field, {"HORTON", "MODIFIED_HORTON", "GREEN_AMPT", "MODIFIED_GREEN_AMPT", "CURVE_NUMBER"});
  return choice ? std::optional(static_cast<InfiltrationKind>(*choice)) : std::nullopt;
}

ReadingOptions read_options(const Sections& sections, Model& model) {
  ModelOptions& options = model.options;
  ReadingOptions reading_options;
  Period period;
  double min_surface_area = 0;
  sections.visit_rows("OPTION", "option", [&](const Row& row) {
    check_option_name(row);
    if (row.get_field_count() == 1) {
      return;  // SWMM keeps the default of an option that has no value.
    }
    if (row.has_keyword(0, "FLOW_UNITS")) {
      options.flow_units = row.get_choice<FlowUnits>(1, "value", {"CFS", "GPM", "MGD", "CMS", "LPS", "MLD"});
    } else if (row.has_keyword(0, "MIN_SURFAREA")) {
      min_surface_area = row.get_non_negative(1, "value");
    } else if (row.has_keyword(0, "IGNORE_RAINFALL")) {
      options.ignores_rainfall = row.get_flag(1, "value");
    }
    check_unused_option(row);
    read_period_option(row, period);
    read_step_option(row, options);
    read_routing_option(row, model, reading_options);
    read_reading_option(row, reading_options);
  });
  if (min_surface_area > 0) {
    options.min_surface_area_m2 =
        min_surface_area * std::pow(get_unit_scales(options.flow_units).length_m, 2);
  }
  options.start_unix_s = static_cast<int64_t>(period.start_day * kSecondsPerDay + period.start_time_s);
  options.duration_s = period.end_day * kSecondsPerDay + period.end_time_s - options.start_unix_s;
  return reading_options;
}

}  // namespace stormmesh::inp
