#include "simulation/harness/scenario_checksums.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <fstream>
#include <set>
#include <utility>

#include "core/protocol/checksum.h"
#include "model/city/city.h"
#include "model/city/inp/row.h"
#include "model/city/named_path.h"

namespace stormmesh {
namespace {

uint32_t checksum_bytes(const void* data, size_t size, uint32_t checksum) {
  return compute_crc32c({static_cast<const uint8_t*>(data), size}, checksum);
}

uint32_t checksum_lines(const std::set<std::string>& lines) {
  const std::string text = fmt::to_string(fmt::join(lines, "\n"));
  return checksum_bytes(text.data(), text.size(), 0);
}

// Adds the hot start file and the climate file to Model::unread_forcing_paths.
std::vector<std::filesystem::path> list_swmm_input_paths(const Model& model) {
  std::vector<std::filesystem::path> paths = model.unread_forcing_paths;
  if (model.unsupported_features.empty()) {
    return paths;
  }
  const inp::Sections sections(model.source_text, model.path);
  sections.visit_rows("FILE", "file row", [&](const inp::Row& row) {
    if (row.has_keyword(0, "USE") && row.has_keyword(1, "HOTSTART") && row.has_value(2)) {
      paths.push_back(resolve_named_path(model, row.get_text(2, "file name")));
    }
  });
  sections.visit_rows("TEMPERATURE", "temperature row", [&](const inp::Row& row) {
    if (row.has_keyword(0, "FILE") && row.has_value(1)) {
      paths.push_back(resolve_named_path(model, row.get_text(1, "file name")));
    }
  });
  return paths;
}

// With the levels of the outfalls. Nodes go by name, since a gate on a conduit changes their indices.
uint32_t checksum_inflows(const Model& model) {
  std::set<std::string> lines;
  for (const ExternalInflow& inflow : model.external_inflows) {
    lines.insert(
        fmt::format("{} {} {}", model.nodes[inflow.node].name, inflow.series_scale, inflow.baseline_m3s));
  }
  for (const DryWeatherInflow& flow : model.dry_weather_inflows) {
    lines.insert(fmt::format("{} {}", model.nodes[flow.node].name, flow.average_m3s));
  }
  for (const Node& node : model.nodes) {
    if (node.outfall.kind == OutfallKind::kFixed) {
      lines.insert(fmt::format("{} stage {}", node.name, node.outfall.fixed_stage_m));
    } else if (node.outfall.kind == OutfallKind::kTidal) {
      for (const CurvePoint& point : model.curves[node.outfall.stage_table].points) {
        lines.insert(fmt::format("{} tide {} {}", node.name, point.x, point.y));
      }
    }
  }
  return checksum_lines(lines);
}

// What turns rain and the calendar into inflow. Comments, spacing and the notation of numbers do not count.
uint32_t checksum_hydrology(const City& city, uint32_t checksum) {
  const Model& model = city.model;
  std::string text = fmt::format("{} {}", model.options.start_unix_s, city.scenario.warmup_h);
  const inp::Sections sections(model.source_text, model.path);
  const auto append_row = [&](const inp::Row& row) {
    for (size_t index = 0; index < row.get_field_count(); ++index) {
      const std::string_view field = row.has_value(index) ? row.get_text(index, "field") : "";
      const std::optional<double> number = parse_number(field);
      text += number ? fmt::format(" {}", *number) : fmt::format(" {}", field);
    }
  };
  for (const char* prefix : {"SUBCATCHMENT", "SUBAREA", "INFIL", "EVAP", "LID_", "AQUIFER", "GROUNDWATER",
                             "GWF", "SNOWPACK", "RDII", "HYDROGRAPH", "PATTERN", "DWF", "INFLOW", "ADJUST"}) {
    sections.visit_rows(prefix, "row", append_row);
  }
  sections.visit_rows("TEMPERATURE", "row", [&](const inp::Row& row) {
    if (!row.has_keyword(0, "FILE")) {
      append_row(row);
    }
  });
  sections.visit_rows("RAINGAGE", "gauge", [&](const inp::Row& row) {
    const std::string_view snow_catch_factor = row.has_value(3) ? row.get_text(3, "field") : "";
    text += fmt::format(" {}", parse_number(snow_catch_factor).value_or(1));
  });
  // A later option replaces an earlier one, and one that states its default changes nothing.
  std::array<bool, 4> is_ignored{};
  size_t infiltration_method = 0;
  sections.visit_rows("OPTION", "option", [&](const inp::Row& row) {
    if (const auto process = row.find_keyword(
            0, {"IGNORE_RAINFALL", "IGNORE_SNOWMELT", "IGNORE_GROUNDWATER", "IGNORE_RDII"})) {
      is_ignored.at(*process) = row.has_keyword(1, "YES");
    } else if (row.has_keyword(0, "INFILTRATION")) {
      infiltration_method = row.find_keyword(1, {"HORTON", "MODIFIED_HORTON", "GREEN_AMPT",
                                                 "MODIFIED_GREEN_AMPT", "CURVE_NUMBER"})
                                .value_or(0);
    }
  });
  text += fmt::format(" {} {}", fmt::join(is_ignored, " "), infiltration_method);
  return checksum_bytes(text.data(), text.size(), checksum);
}

uint32_t checksum_forcing(const City& city, double end_s) {
  const Model& model = city.model;
  uint32_t checksum = checksum_hydrology(city, checksum_inflows(model));
  for (size_t gauge = 0; gauge < model.gauges.size(); ++gauge) {
    checksum = checksum_bytes(&gauge, sizeof gauge, checksum);
    double intensity_mps = 0;
    for (const CurvePoint& point : model.gauges[gauge].intensities) {
      if (point.x < end_s && point.y != std::exchange(intensity_mps, point.y)) {
        checksum = checksum_bytes(&point, sizeof point, checksum);
      }
    }
  }
  for (const Curve& series : model.series) {
    for (const CurvePoint& point : series.points) {
      if (point.x < end_s) {
        checksum = checksum_bytes(&point, sizeof point, checksum);
      }
    }
  }
  return checksum_unread_forcing(model, checksum);
}

}  // namespace

uint32_t checksum_unread_forcing(const Model& model, uint32_t checksum) {
  if (const Climate& climate = model.climate; climate.has_rain_factors()) {
    checksum = checksum_bytes(climate.rain_factors.data(), sizeof climate.rain_factors, checksum);
  }
  std::string buffer(65'536, '\0');
  for (const std::filesystem::path& path : list_swmm_input_paths(model)) {
    // SWMM reports a file that it cannot open.
    if (std::error_code error; !is_regular_file(path, error)) {
      continue;
    }
    std::ifstream file(path, std::ios::binary);
    while (file.read(buffer.data(), std::ssize(buffer)).gcount() > 0) {
      checksum = checksum_bytes(buffer.data(), file.gcount(), checksum);
    }
  }
  return checksum;
}

ScenarioChecksums compute_scenario_checksums(const City& city, double end_s) {
  end_s = std::round(1000 * end_s) / 1000;  // Removes the rounding error of a duration in hours.
  std::set<std::string> stuck_actuators;
  std::set<std::string> events;
  for (const Fault& fault : city.scenario.faults) {
    if (fault.start_s >= end_s) {
      continue;
    }
    const std::string interval =
        fmt::format("{} {}", fault.start_s, std::min(fault.start_s + fault.duration_s, end_s));
    events.insert(fmt::format("{} {} {} {}", get_fault_kind_name(fault.kind), interval, fault.value,
                              fmt::join(fault.sites, " ")));
    if (!holds_actuators(fault.kind)) {
      continue;
    }
    for (const uint16_t site : fault.sites) {
      for (const DrivenLink& actuator : city.sites[site].actuators) {
        stuck_actuators.insert(fmt::format("{} {}", city.model.links[actuator.link].name, interval));
      }
    }
  }
  for (const OperatorEvent& event : city.scenario.operator_events) {
    if (event.time_s < end_s) {
      events.insert(fmt::format("{} {} {} {} {}", static_cast<int>(event.action), event.time_s,
                                std::min(event.time_s + event.for_s, end_s), event.asset, event.setting));
    }
  }
  return {checksum_forcing(city, end_s), checksum_lines(stuck_actuators), checksum_lines(events)};
}

}  // namespace stormmesh
