// One part of a long record under one policy: an ordinary audited run, of which only the totals are kept.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "analysis/study/cut_state.h"
#include "model/city/city.h"
#include "model/commissioning/commissioning.h"
#include "model/plant/spill_meter.h"
#include "simulation/harness/run_options.h"

namespace stormmesh {

struct Segment {
  Policy policy = Policy::kPassive;
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  bool has_extra_drain = false;  // It continues for kExtraDrainHours without rain.
  // The name of the segment whose final state it starts with, or empty to fill its pipes by a warm-up.
  std::string source_name;

  // As in "mesh-0-168", with the times in hours, and then a checksum of any `source_name`.
  std::string format_name() const;
  auto operator<=>(const Segment&) const = default;
};

// Times count from the start of the record, except in `summary`.
struct SegmentResult {
  nlohmann::json summary;  // The run's summary.json.
  CutState initial_state;
  CutState final_state;
  int64_t first_day_inflow_ml = 0;
  std::vector<SpillMeter::OutfallYear> outfall_years;
  // In both lists, an outfall's discharges of one year are joined across gaps below kSpillEventGapMs.
  std::vector<SpillMeter::Discharge> discharges;
  std::vector<SpillMeter::Discharge> counted_discharges;   // Those that the 12/24 count includes.
  std::vector<std::pair<uint32_t, int64_t>> start_counts;  // Each actuator's link, and its moves or starts.
  bool has_passed_audit = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Segment, policy, start_ms, end_ms, has_extra_drain, source_name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpillMeter::OutfallYear, year, node, volume_ml, duration_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SpillMeter::Discharge, year, node, start_ms, end_ms, volume_ml)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentResult, summary, initial_state, final_state, first_day_inflow_ml,
                                   outfall_years, discharges, counted_discharges, start_counts,
                                   has_passed_audit)

struct SegmentInputs {
  std::vector<std::byte> hydrology_state;  // From HydrologyPass. Empty for the record's first segment.
  std::vector<std::byte> water_state;      // The SegmentOutputs::water_state of Segment::source_name, if any.
};

struct SegmentOutputs {
  SegmentResult result;
  std::vector<std::byte> water_state;
};

// Sets Model::record_weather, which each segment of `record` then inherits.
void resolve_record_weather(City& record);

City make_segment_city(const City& record, const Segment& segment, SegmentInputs inputs);

// How many threads a segment may use now.
using ThreadCountGetter = std::function<size_t()>;

// `mesh_commissioning` is of the whole record. The run's files stay in `run_directory`. Without
// `get_thread_count`, the segment runs on one thread.
SegmentOutputs run_segment(const City& record, std::shared_ptr<const Commissioning> mesh_commissioning,
                           const Segment& segment, SegmentInputs inputs,
                           const std::filesystem::path& run_directory,
                           const ThreadCountGetter& get_thread_count = {});

}  // namespace stormmesh
