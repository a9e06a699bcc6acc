// docs/swmm.md lists the edits that change the physics. These are the others:
// - The scenario's end time, and rain.csv as time series with the monthly factors applied. Rain that changes
//   more often than every 10 s becomes means over 10 s. USE RUNOFF and USE RDII are then dropped.
// - The model's own gauges as time series, if they have a rain file, a monthly factor or a removed flag. SWMM
//   would leave the first readings unscaled, drop rows that it cannot parse, and let flags fall as rain.
// - An empty unit hydrograph for a gauge that only a rule uses.
// - Copies of the hot start and RDII files with the assets that conduit gates, splits and stand-ins add.
// - Saved runoff and RDII end with the scenario in the longer runs of a verdict on harm, where a later storm
//   would count as stored water.
// - A warm-up is a first run, joined by a hot start file; see warm_up_input.h.
// - Drivable links lose their start and stop depths and rule actions, which would override every command.
// - Paths become absolute, THREADS is 1, and SAVE files, LID reports, map and vendor sections are dropped.
#include "model/plant/swmm/swmm_input.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <set>
#include <utility>

#include "model/city/conduit_gates.h"
#include "model/city/input_limits.h"
#include "model/plant/hydraulics.h"
#include "model/plant/native/weather.h"
#include "model/plant/swmm/hot_start_file.h"
#include "model/plant/swmm/input_editor.h"
#include "model/plant/swmm/rdii_file.h"
#include "model/plant/swmm/runoff_file.h"
#include "model/plant/swmm/split_input.h"
#include "model/plant/swmm/warm_up_input.h"
#include "platform/support/text_file.h"

namespace stormmesh::swmm {
namespace {

// SWMM reads a gauge this far ahead of its clock, and so skips rain that lasts no longer.
constexpr double kGaugeLookAheadS = 1;
constexpr int64_t kMinRainIntervalS = 10;

std::string format_duration(int64_t time_s) {
  return fmt::format("{}:{:02}:{:02}", time_s / 3600, time_s / 60 % 60, time_s % 60);
}

// A gauge holds each value for one fixed interval. The result divides every time of change, unless that takes
// less than kMinRainIntervalS.
int64_t compute_rain_interval_s(const Model& model) {
  // A monthly factor changes at midnight.
  int64_t interval_s =
      std::gcd<int64_t>(3600, model.climate.has_rain_factors() ? model.options.start_unix_s : 0);
  for (const RainGauge& gauge : model.gauges) {
    for (const CurvePoint& point : gauge.intensities) {
      interval_s = std::gcd(interval_s, std::llround(point.x));
    }
  }
  return std::max(interval_s, kMinRainIntervalS);
}

bool has_rain_that_swmm_skips(const Model& model) {
  const auto is_skipped = [](const CurvePoint& start, const CurvePoint& end) {
    return start.y > 0 && end.x - start.x <= kGaugeLookAheadS;
  };
  return std::ranges::any_of(model.gauges, [&](const RainGauge& gauge) {
    return std::ranges::adjacent_find(gauge.intensities, is_skipped) != gauge.intensities.end();
  });
}

// Under EXTRAN its inlet loses water at the short steps that StepLimiter chooses.
bool has_stepped_pump_at_junction(const Model& model) {
  return std::ranges::any_of(model.links, [&](const Link& link) {
    return link.kind == LinkKind::kPump && model.nodes[link.from_node].kind != NodeKind::kStorage &&
           (link.pump.kind == PumpKind::kVolumeSteps || link.pump.kind == PumpKind::kDepthSteps);
  });
}

// A routing interface file, which needs a row for every node at each time.
std::string format_interface_file(const Model& model, const std::map<uint32_t, uint32_t>& series_by_node) {
  std::string text =
      fmt::format("SWMM5 Interface File\nstormmesh\n1\n1\nFLOW CMS\n{}\n", series_by_node.size());
  std::set<int64_t> times_s;
  for (const auto& [node, series] : series_by_node) {
    text += model.nodes[node].name + "\n";
    for (const CurvePoint& point : model.series[series].points) {
      times_s.insert(std::llround(point.x));
    }
  }
  text += "Node Year Mon Day Hr Min Sec FLOW\n";
  for (const int64_t time_s : times_s) {
    for (const auto& [node, series] : series_by_node) {
      text += fmt::format("{} {:%Y %m %d %H %M %S} {:.9g}\n", model.nodes[node].name,
                          fmt::gmtime(model.options.start_unix_s + time_s),
                          model.series[series].interpolate(time_s));
    }
  }
  return text;
}

class InputRewriter {
 public:
  InputRewriter(const City& city, const std::vector<uint32_t>& drivable_links, RunPhase phase)
      : city_(city), model_(city.model), phase_(phase), editor_(model_) {
    for (const uint32_t link : drivable_links) {
      drivable_names_.insert_name(model_.links[link].name, link);
    }
  }

  // Makes the paths of input files absolute, and removes the model's own output files.
  void redirect_files(const std::filesystem::path& work_directory) {
    resolve_paths("RAINGAGE", 4, "FILE", 5);
    resolve_paths("TIMESERIES", 1, "FILE", 2);
    resolve_paths("TEMPERATURE", 0, "FILE", 1);
    resolve_paths("FILE", 0, "USE", 2);
    editor_.edit_rows("LID_USAGE", [](const inp::Row&, Fields& fields) {
      constexpr size_t kReportFileField = 8;
      if (fields.size() > kReportFileField) {
        fields[kReportFileField] = "*";
      }
    });
    // Without a name, SWMM creates these two scratch files in the current directory.
    std::map<std::string, bool> is_used{{"RAINFALL", false}, {"RDII", false}};
    editor_.edit_rows("FILE", [&](const inp::Row& row, Fields& fields) {
      // An interface file replays the storm that it was saved from.
      const bool is_other_storm = (phase_ == RunPhase::kWarmUp && !row.has_keyword(1, "HOTSTART")) ||
                                  (city_.has_replacement_rain && row.find_keyword(1, {"RUNOFF", "RDII"})) ||
                                  row.has_keyword(1, "RAINFALL");  // The gauges have its rain.
      if (!row.has_keyword(0, "USE") || is_other_storm) {
        return fields.clear();
      }
      for (auto& [type, is_type_used] : is_used) {
        is_type_used |= row.has_keyword(1, type);
      }
    });
    editor_.append_line("[FILES]");
    for (const auto& [type, is_type_used] : is_used) {
      if (!is_type_used) {
        editor_.append_line("SAVE {} \"{}\"", type, (work_directory / type).string());
      }
    }
    if (get_phase_duration_s(city_, RunPhase::kWarmUp) > 0) {
      editor_.append_line("{} HOTSTART \"{}\"", phase_ == RunPhase::kWarmUp ? "SAVE" : "USE",
                          (work_directory / "HOTSTART").string());
    }
  }

  // A later option replaces an earlier one.
  void set_options() {
    const int64_t duration_s = get_phase_duration_s(city_, phase_);
    const int64_t start_s = model_.options.start_unix_s - (phase_ == RunPhase::kWarmUp ? duration_s : 0);
    editor_.append_line("[OPTIONS]");
    for (const auto& [prefix, time_s] :
         {std::pair{"START", start_s}, {"REPORT_START", start_s}, {"END", start_s + duration_s}}) {
      editor_.append_line("{0}_DATE {1:%m/%d/%Y}\n{0}_TIME {1:%H:%M:%S}", prefix, fmt::gmtime(time_s));
    }
    // These options depend on the city and never on the policy, so that a comparison has one physics.
    const std::vector<uint32_t> links = list_controllable_links(city_);
    // Sensors need a new state in every sample period, and SWMM refuses a step longer than the run.
    const double max_step_s =
        std::min<double>(links.empty() ? INT32_MAX : Hydraulics::kStepMs / 1000, duration_s);
    if (model_.options.routing_step_s > max_step_s) {
      editor_.append_line("ROUTING_STEP {}", max_step_s);
    }
    // EXTRAN invents storage behind a shut gate at a storage node, which flatters control
    // (journal/swmm-plant.md).
    const bool has_gated_storage = std::ranges::any_of(links, [&](uint32_t index) {
      const Link& link = model_.links[index];
      return link.kind != LinkKind::kPump && model_.nodes[link.from_node].kind == NodeKind::kStorage;
    });
    if (has_gated_storage || (has_controllable_gate(city_) && has_stepped_pump_at_junction(model_))) {
      editor_.append_line("SURCHARGE_METHOD SLOT");
    }
    // A setting from outside does not end a steady state, so SWMM would go on skipping the routing.
    if (!links.empty()) {
      editor_.append_line("SKIP_STEADY_STATE NO");
    }
    editor_.append_line("THREADS 1");
  }

  // Rain that is set through the API can fall between two of SWMM's dry-weather runoff steps.
  void replace_rain() {
    const int64_t interval_s = compute_rain_interval_s(model_);
    const NameIndex gauge_names(model_.gauges);
    // SWMM scales a reading when it reads ahead, and the first ones not at all. The series has the factors.
    editor_.edit_rows("ADJUST", [](const inp::Row& row, Fields& fields) {
      if (row.has_keyword(0, "RAIN")) {
        fields.clear();
      }
    });
    editor_.append_line("[OPTIONS]\nIGNORE_RAINFALL NO\n[TIMESERIES]");
    editor_.edit_rows("RAINGAGE", [&](const inp::Row& row, Fields& fields) {
      const uint32_t gauge = row.get_reference(0, "gauge", gauge_names);
      const std::string series_name = fmt::format("stormmesh_rain_{}", gauge);
      const std::string snow_catch_factor(row.has_value(3) ? row.get_text(3, "snow catch factor") : "1");
      fields = {fields[0],         "INTENSITY",  format_duration(interval_s),
                snow_catch_factor, "TIMESERIES", series_name};
      append_rain_series(series_name, model_.gauges[gauge].intensities, interval_s);
    });
    // SWMM reads a gauge only for a subcatchment or a unit hydrograph, although a rule may use it too.
    const std::vector<std::string> users = list_gauge_users(model_);
    for (size_t gauge = 0; gauge < users.size(); ++gauge) {
      if (users[gauge].empty() && !model_.gauges[gauge].intensities.empty()) {
        editor_.append_line("[HYDROGRAPHS]");
        editor_.append_row({fmt::format("stormmesh_gauge_{}", gauge), model_.gauges[gauge].name});
      }
    }
  }

  void replace_inflows(const std::filesystem::path& work_directory) {
    const NameIndex node_names(model_.nodes);
    std::map<uint32_t, uint32_t> series_by_node;
    std::map<uint32_t, uint32_t> interface_series_by_node;
    for (const ExternalInflow& inflow : model_.external_inflows) {
      (inflow.is_from_interface_file ? interface_series_by_node : series_by_node)[inflow.node] =
          inflow.series;
    }
    editor_.edit_rows("FILE", [&](const inp::Row& row, Fields& fields) {
      if (row.has_keyword(0, "USE") && row.has_keyword(1, "INFLOWS") && row.has_value(2)) {
        fields[2] = work_directory / "INFLOWS";
        write_text_file(fields[2], format_interface_file(model_, interface_series_by_node));
      }
    });
    const double unit_m3s = get_unit_scales(model_.options.flow_units).flow_m3s;
    editor_.append_line("[TIMESERIES]");
    editor_.edit_rows("INFLOW", [&](const inp::Row& row, Fields& fields) {
      const auto entry = series_by_node.find(row.get_reference(0, "node", node_names));
      if (!row.has_keyword(1, "FLOW") || entry == series_by_node.end() || entry->second == kNoIndex) {
        return;
      }
      fields[2] = fmt::format("stormmesh_inflow_{}", row.get_line_number());
      int64_t time_s = INT64_MIN;
      for (const CurvePoint& point : model_.series[entry->second].points) {
        // SWMM needs increasing times.
        time_s = std::max<int64_t>(model_.options.start_unix_s + std::llround(point.x), time_s + 1);
        editor_.append_line("{} {:%m/%d/%Y %H:%M:%S} {:.9g}", fields[2], fmt::gmtime(time_s),
                            point.y / unit_m3s);
      }
    });
  }

  void replace_runoff(double end_s, const std::filesystem::path& work_directory) {
    editor_.edit_rows("FILE", [&](const inp::Row& row, Fields& fields) {
      if (row.has_keyword(0, "USE") && row.has_keyword(1, "RUNOFF") && fields.size() > 2) {
        const std::filesystem::path source_path = editor_.resolve_path(fields[2]);
        fields[2] = work_directory / "RUNOFF";
        copy_runoff_until(source_path, fields[2], end_s, get_phase_duration_s(city_, phase_));
      }
    });
  }

  // With several pollutants, SWMM 5.2.4 writes more values for a land use's buildup to a hot start file than
  // it reads, and so restores every later state from the wrong offset. No volume depends on water quality.
  // Other models keep their rows, because a hot start file of their own needs the same pollutants.
  void remove_unrestorable_quality() {
    const auto count_rows = [&](std::string_view section_prefix) {
      size_t row_count = 0;
      editor_.edit_rows(section_prefix, [&](const inp::Row&, Fields&) { ++row_count; });
      return row_count;
    };
    if (count_rows("POLLUT") < 2 || count_rows("LANDUSE") == 0) {
      return;
    }
    for (const char* prefix :
         {"POLLUT", "LANDUSE", "COVERAGE", "LOADING", "BUILDUP", "WASHOFF", "TREATMENT"}) {
      editor_.edit_rows(prefix, [](const inp::Row&, Fields& fields) { fields.clear(); });
    }
    for (const char* prefix : {"INFLOW", "DWF"}) {
      editor_.edit_rows(prefix, [](const inp::Row& row, Fields& fields) {
        if (!row.has_keyword(1, "FLOW")) {
          fields.clear();
        }
      });
    }
  }

  void remove_pump_depths() {
    editor_.edit_rows("PUMP", [&](const inp::Row&, Fields& fields) {
      constexpr size_t kStartupDepthField = 5;
      if (drivable_names_.find_index(fields[0]) && fields.size() > kStartupDepthField) {
        fields.resize(kStartupDepthField);
      }
    });
  }

  std::map<uint32_t, std::string> redirect_rule_actions() {
    std::map<uint32_t, std::string> stand_in_names;
    bool is_action = false;
    editor_.edit_rows("CONTROL", [&](const inp::Row& row, Fields& fields) {
      if (!row.has_keyword(0, "AND")) {
        is_action = row.find_keyword(0, {"THEN", "ELSE"}).has_value();
      }
      const std::optional<uint32_t> link =
          is_action && fields.size() > 2 ? drivable_names_.find_index(fields[2]) : std::nullopt;
      if (!link) {
        return;
      }
      fields[1] = "PUMP";
      fields[2] = stand_in_names[*link] = fmt::format("stormmesh_rule_{}", *link);
    });
    for (const auto& [link, name] : stand_in_names) {
      editor_.append_line(
          "[JUNCTIONS]\n{0}_in 0 1\n[OUTFALLS]\n{0}_out 0 FREE\n[PUMPS]\n{0} {0}_in {0}_out *", name);
    }
    return stand_in_names;
  }

  RewrittenInput finish(const std::filesystem::path& work_directory) {
    if (phase_ == RunPhase::kWarmUp) {
      edit_for_warm_up(model_, get_phase_duration_s(city_, phase_), editor_);
    } else if (const int64_t warm_up_s = get_phase_duration_s(city_, RunPhase::kWarmUp); warm_up_s > 0) {
      edit_after_warm_up(warm_up_s, editor_);
    }
    std::map<uint32_t, std::string> stand_in_names = redirect_rule_actions();
    const size_t joint_count = split_steep_conduits(city_, editor_);
    if (!stand_in_names.empty() || joint_count > 0 || !list_conduit_gates(model_).empty()) {
      extend_hot_start(2 * stand_in_names.size() + joint_count, stand_in_names.size() + joint_count,
                       work_directory / "EXTENDED_HOTSTART");
    }
    if (model_.options.routing != FlowRouting::kDynamicWave && !list_conduit_gates(model_).empty()) {
      replace_used_file("RDII", work_directory / "RENUMBERED_RDII",
                        [&](const std::string& content) { return renumber_rdii_nodes(content, model_); });
    }
    if (phase_ == RunPhase::kWarmUp || !stand_in_names.empty()) {
      // SWMM must have read the links and expressions that a rule names.
      editor_.append_line("[CONTROLS]");
      editor_.move_rows_to_end("CONTROL");
    }
    return {editor_.join_lines(), std::move(stand_in_names)};
  }

 private:
  // Makes SWMM use a copy of the interface file of `type`, at `path`, which holds convert(content).
  void replace_used_file(std::string_view type, const std::filesystem::path& path, const auto& convert) {
    editor_.edit_rows("FILE", [&](const inp::Row& row, Fields& fields) {
      if (row.has_keyword(0, "USE") && row.has_keyword(1, type) && fields.size() > 2) {
        write_text_file(path, convert(read_text_file(editor_.resolve_path(fields[2]), kMaxDataFileBytes)));
        fields[2] = path;
      }
    });
  }

  // SWMM refuses a file that lacks the assets of a conduit gate, a split conduit or a stand-in.
  void extend_hot_start(size_t added_node_count, size_t added_link_count, const std::filesystem::path& path) {
    replace_used_file("HOTSTART", path, [&](const std::string& content) {
      return append_empty_assets(append_conduit_gates(content, model_), added_node_count, added_link_count);
    });
  }

  void resolve_paths(std::string_view section_prefix, size_t keyword_field, std::string_view keyword,
                     size_t path_field) {
    editor_.edit_rows(section_prefix, [&](const inp::Row& row, Fields& fields) {
      if (!row.has_keyword(keyword_field, keyword) || fields.size() <= path_field) {
        return;
      }
      fields[path_field] = editor_.resolve_path(fields[path_field]);
    });
  }

  // Writes the mean of each interval that has rain.
  void append_rain_series(const std::string& name, const std::vector<CurvePoint>& intensities,
                          int64_t interval_s) {
    const double units_per_mps = 3600 / get_unit_scales(model_.options.flow_units).rain_depth_m;
    const int64_t duration_s = get_phase_duration_s(city_, RunPhase::kStorm);
    int64_t time_s = 0;
    for (size_t index = 0; index + 1 < intensities.size(); ++index) {
      if (intensities[index].y <= 0) {
        continue;
      }
      const double end_s = std::min<double>(intensities[index + 1].x, duration_s);
      for (time_s = std::max(static_cast<int64_t>(intensities[index].x) / interval_s * interval_s, time_s);
           time_s < end_s; time_s += interval_s) {
        const double mean_mps =
            native::integrate_rain_m(intensities, time_s, time_s + interval_s) / interval_s;
        const double factor =
            model_.climate.rain_factors[native::get_calendar_time(model_, 1000 * time_s).month_index];
        editor_.append_line("{} {} {:.9g}", name, format_duration(time_s), factor * mean_mps * units_per_mps);
      }
    }
    editor_.append_line("{} {} 0", name, format_duration(time_s));
  }

  const City& city_;
  const Model& model_;
  RunPhase phase_;
  InputEditor editor_;
  NameIndex drivable_names_;
};

}  // namespace

std::vector<uint32_t> list_controllable_links(const City& city) {
  std::vector<uint32_t> links;
  if (city.treatment_nodes.empty()) {
    return links;
  }
  for (const Site& site : city.sites) {
    std::ranges::transform(site.actuators, std::back_inserter(links), &DrivenLink::link);
  }
  return links;
}

bool has_controllable_gate(const City& city) {
  return std::ranges::any_of(list_controllable_links(city),
                             [&](uint32_t link) { return city.model.links[link].kind != LinkKind::kPump; });
}

int64_t get_phase_duration_s(const City& city, RunPhase phase) {
  if (phase == RunPhase::kWarmUp) {
    return std::llround(city.scenario.warmup_h * 3600);
  }
  return std::max<int64_t>(std::llround(city.model.options.duration_s), 1);
}

RewrittenInput rewrite_input(const City& city, const std::vector<uint32_t>& drivable_links, RunPhase phase,
                             const std::filesystem::path& work_directory) {
  InputRewriter rewriter(city, drivable_links, phase);
  rewriter.redirect_files(work_directory);
  rewriter.set_options();
  const Model& model = city.model;
  const bool misreads_rain = has_rain_that_swmm_skips(model) ||
                             (model.climate.has_rain_factors() && !model.options.ignores_rainfall);
  if (city.has_replacement_rain || model.has_converted_rain || misreads_rain) {
    rewriter.replace_rain();
  }
  if (city.has_replacement_inflows && phase == RunPhase::kStorm) {
    rewriter.replace_inflows(work_directory);
  }
  if (city.unread_rain_end_s && phase == RunPhase::kStorm) {
    rewriter.replace_runoff(*city.unread_rain_end_s, work_directory);
  }
  if (get_phase_duration_s(city, RunPhase::kWarmUp) > 0) {
    rewriter.remove_unrestorable_quality();
  }
  rewriter.remove_pump_depths();
  return rewriter.finish(work_directory);
}

}  // namespace stormmesh::swmm
