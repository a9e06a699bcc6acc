// DIR/time_series.bin: the true state of the city at intervals, for the report.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <vector>

#include "model/city/city.h"
#include "model/plant/city_totals.h"
#include "model/plant/hydraulics.h"
#include "model/plant/outfall_depths.h"

namespace stormmesh {

enum class SiteActivity : uint8_t {
  kMesh,
  kLocal,  // By commissioning, or for lack of downstream state.
  kDown,   // Dead or paused.
  kResting,
};

// What only the simulator can see at one instant. Real processes leave it empty.
struct MeshSnapshot {
  std::vector<SiteActivity> site_activities;  // Empty under a policy without controllers.
  int64_t frame_count = 0;                    // These two are cumulative.
  int64_t collision_count = 0;
  float median_news_age_s = 0;  // From the plant inlet, over the actuator sites on the mesh.
  float max_news_age_s = 0;
};

struct NodeOutflow {
  int64_t node = 0;
  int64_t volume_ml = 0;  // Cumulative.
};

struct TimeSeriesFrame {
  static constexpr float kFullSetting = 255;

  int64_t time_ms = 0;
  float rain_mm_per_h = 0;  // The mean since the previous frame.
  WaterLedger ledger;
  std::vector<uint16_t> node_depths_mm;
  std::vector<uint8_t> actuator_settings;  // By site and then actuator, from 0 to kFullSetting.
  std::vector<NodeOutflow> outflows;       // Of the nodes where any water has left, ascending.
  MeshSnapshot mesh;
};

class TimeSeriesWriter {
 public:
  // Appends to an existing file, as a plant that resumes does.
  TimeSeriesWriter(const std::filesystem::path& run_directory, const City& city);

  // True every 2 minutes (less often in runs longer than a day), and at the end of the run.
  bool is_due(int64_t time_ms) const { return time_ms % interval_ms_ == 0 || time_ms >= duration_ms_; }
  void append(int64_t time_ms, const Hydraulics& hydraulics, MeshSnapshot mesh = {});

 private:
  void write_block(const std::vector<std::byte>& bytes);

  std::vector<uint32_t> actuator_links_;  // By site and then actuator.
  std::vector<OutfallConduit> outfall_conduits_;
  MeanRain mean_rain_;
  int64_t duration_ms_;
  int64_t interval_ms_;
  std::filesystem::path path_;
  std::ofstream file_;
};

// Ascending in time. Throws InputError if the file is missing or has another format version.
std::vector<TimeSeriesFrame> read_time_series(const std::filesystem::path& run_directory);
// Also throws if the run has finished and the frames end before it does, as when the file is damaged.
std::vector<TimeSeriesFrame> read_whole_time_series(const std::filesystem::path& run_directory);

}  // namespace stormmesh
