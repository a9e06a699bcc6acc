// The CSV tables that the plant writes in every run. docs/results.md defines their columns.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/city/city.h"
#include "model/plant/rain_record.h"
#include "model/plant/spill_meter.h"

namespace stormmesh {

class Plant;

// A row of nodes.csv.
struct NodeResult {
  static constexpr std::string_view kHeader = "node,peak_depth_m,limit_depth_m,over_limit_s,flood_m3\n";

  std::string node;
  double peak_depth_m = 0;
  double limit_depth_m = 0;  // Infinite for none.
  double over_limit_s = 0;
  double flood_m3 = 0;  // 0 at outfalls and permitted overflows.
};

// A row of annual.csv.
struct AnnualSpill {
  static constexpr std::string_view kHeader = "year,outfall,volume_m3,duration_h,count_12_24\n";

  int year = 0;
  std::string outfall;
  double volume_m3 = 0;
  double duration_h = 0;
  double count_12_24 = 0;  // Fractional only as a mean over seeds.
};

// In the model's order.
std::vector<NodeResult> collect_node_results(const City& city, const Plant& plant);
AnnualSpill convert_to_annual_spill(const City& city, const SpillMeter::OutfallYear& year);
// By year, and then in the model's order.
std::vector<AnnualSpill> collect_annual_spills(const City& city, const Plant& plant);

// Without the header. Each row starts with `row_prefix`.
std::string format_rows(std::span<const NodeResult> rows, std::string_view row_prefix = {});
std::string format_rows(std::span<const AnnualSpill> rows, std::string_view row_prefix = {});

// Writes nodes.csv, annual.csv and rain_record.csv for a finished `plant`.
void write_result_tables(const std::filesystem::path& run_directory, const City& city, const Plant& plant);

// These throw InputError if the table is missing or damaged.
std::vector<NodeResult> read_node_results(const std::filesystem::path& run_directory);
std::vector<AnnualSpill> read_annual_spills(const std::filesystem::path& run_directory);
// Returns nothing if the run has no record of its rain.
std::optional<RainRecord> read_rain_record(const std::filesystem::path& run_directory);

}  // namespace stormmesh
