#include "simulation/harness/result_tables.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "model/city/csv_reader.h"
#include "model/plant/plant.h"
#include "platform/support/csv_field.h"
#include "platform/support/text_file.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMaxCellValue = 1e18;

template <typename Row>
void write_table(const fs::path& path, const std::vector<Row>& rows) {
  write_text_file(path, std::string(Row::kHeader) + format_rows(rows));
}

template <typename Row>
std::vector<Row> read_table(const fs::path& path, std::string_view key_column,
                            Row (*read_row)(const CsvReader&)) {
  const std::string text = read_text_file(path, SIZE_MAX);
  std::vector<Row> rows;
  for (CsvReader table(text, path, key_column); table.read_row();) {
    rows.push_back(read_row(table));
  }
  return rows;
}

double get_amount(const CsvReader& table, size_t column) {
  return table.get_number(column, 0, kMaxCellValue);
}

std::string format_rain_rows(const std::vector<RainInterval>& intervals, std::string_view row_suffix) {
  std::string text;
  for (const RainInterval& interval : intervals) {
    text += fmt::format("{},{},{:.6g}{}\n", interval.start_ms, interval.end_ms, interval.intensity_mm_per_h,
                        row_suffix);
  }
  return text;
}

void write_rain_record(const fs::path& run_directory, const RainRecord& rain) {
  const std::string header = "start_ms,end_ms,intensity_mm_per_h";
  write_text_file(run_directory / kRainRecordFileName, header + "\n" + format_rain_rows(rain.intervals, ""));
  if (!rain.gauge_intervals.empty()) {
    std::string text = header + ",gauge_index\n";
    for (size_t gauge = 0; gauge < rain.gauge_intervals.size(); ++gauge) {
      text += format_rain_rows(rain.gauge_intervals[gauge], fmt::format(",{}", gauge));
    }
    write_text_file(run_directory / kGaugeRainFileName, text);
  }
}

RainInterval parse_rain_row(const CsvReader& table) {
  return {std::llround(get_amount(table, 0)), std::llround(get_amount(table, 1)), get_amount(table, 2)};
}

}  // namespace

std::vector<NodeResult> collect_node_results(const City& city, const Plant& plant) {
  const NodeHistory& history = plant.get_node_history();
  const std::span<const int64_t> outflows_ml = plant.get_hydraulics().get_node_outflows_ml();
  std::vector<NodeResult> rows(city.model.nodes.size());
  for (uint32_t node = 0; node < rows.size(); ++node) {
    rows[node] = {city.model.nodes[node].name, history.get_peak_depth_m(node), city.depth_limits_m[node],
                  history.get_over_limit_ms(node) / 1e3,
                  city.discharge_classes[node] == DischargeClass::kFlood ? outflows_ml[node] / 1e6 : 0};
  }
  return rows;
}

AnnualSpill convert_to_annual_spill(const City& city, const SpillMeter::OutfallYear& year) {
  return {year.year, city.model.nodes[year.node].name, year.volume_ml / 1e6, year.duration_ms / 3.6e6,
          static_cast<double>(year.count_12_24)};
}

std::vector<AnnualSpill> collect_annual_spills(const City& city, const Plant& plant) {
  std::vector<AnnualSpill> rows;
  for (const SpillMeter::OutfallYear& year : plant.get_spill_meter().get_outfall_years()) {
    rows.push_back(convert_to_annual_spill(city, year));
  }
  return rows;
}

std::string format_rows(std::span<const NodeResult> rows, std::string_view row_prefix) {
  std::string text;
  for (const NodeResult& row : rows) {
    text += fmt::format("{}{},{:.3f},{},{:.0f},{:.6f}\n", row_prefix, escape_csv_field(row.node),
                        row.peak_depth_m,
                        std::isfinite(row.limit_depth_m) ? fmt::format("{:.3f}", row.limit_depth_m) : "",
                        row.over_limit_s, row.flood_m3);
  }
  return text;
}

std::string format_rows(std::span<const AnnualSpill> rows, std::string_view row_prefix) {
  std::string text;
  for (const AnnualSpill& row : rows) {
    text += fmt::format("{}{},{},{:.6f},{:.4f},{:g}\n", row_prefix, row.year, escape_csv_field(row.outfall),
                        row.volume_m3, row.duration_h, row.count_12_24);
  }
  return text;
}

void write_result_tables(const fs::path& run_directory, const City& city, const Plant& plant) {
  write_table(run_directory / kNodesFileName, collect_node_results(city, plant));
  write_table(run_directory / kAnnualFileName, collect_annual_spills(city, plant));
  if (const std::optional<RainRecord> rain = make_rain_record_by_gauge(city.model)) {
    write_rain_record(run_directory, *rain);
  }
}

std::vector<NodeResult> read_node_results(const fs::path& run_directory) {
  return read_table<NodeResult>(run_directory / kNodesFileName, "node", [](const CsvReader& table) {
    return NodeResult{unescape_csv_cell(table.get_cell(0)), get_amount(table, 1),
                      table.find_number(2).value_or(kInfinity), get_amount(table, 3), get_amount(table, 4)};
  });
}

std::vector<AnnualSpill> read_annual_spills(const fs::path& run_directory) {
  return read_table<AnnualSpill>(run_directory / kAnnualFileName, "year", [](const CsvReader& table) {
    return AnnualSpill{static_cast<int>(table.get_number(0, 0, INT16_MAX)),
                       unescape_csv_cell(table.get_cell(1)), get_amount(table, 2), get_amount(table, 3),
                       get_amount(table, 4)};
  });
}

std::optional<RainRecord> read_rain_record(const fs::path& run_directory) {
  const fs::path path = run_directory / kRainRecordFileName;
  if (!exists(path)) {
    return std::nullopt;
  }
  RainRecord rain{read_table<RainInterval>(path, "start_ms", parse_rain_row)};
  if (const fs::path gauge_path = run_directory / kGaugeRainFileName; exists(gauge_path)) {
    using Row = std::pair<double, RainInterval>;
    double previous_gauge = -1;
    for (const auto& [gauge, interval] : read_table<Row>(gauge_path, "start_ms", [](const CsvReader& table) {
           return Row{get_amount(table, 3), parse_rain_row(table)};
         })) {
      if (gauge != std::exchange(previous_gauge, gauge)) {
        rain.gauge_intervals.emplace_back();
      }
      rain.gauge_intervals.back().push_back(interval);
    }
  }
  return rain;
}

}  // namespace stormmesh
