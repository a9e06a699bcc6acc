// The output directory of a run. docs/results.md describes its files.
#pragma once

#include <filesystem>
#include <string>

#include "model/city/city.h"
#include "platform/support/file.h"
#include "simulation/harness/run_options.h"

namespace stormmesh {

inline constexpr const char* kRunFileName = "run.json";
inline constexpr const char* kSummaryFileName = "summary.json";
inline constexpr const char* kNodesFileName = "nodes.csv";
inline constexpr const char* kAnnualFileName = "annual.csv";
inline constexpr const char* kRainRecordFileName = "rain_record.csv";
inline constexpr const char* kGaugeRainFileName = "rain_by_gauge.csv";
inline constexpr const char* kSwmmOutputFileName = "results.out";
inline constexpr const char* kTimeSeriesFileName = "time_series.bin";
inline constexpr const char* kHistorianFileName = "historian.sqlite";
inline constexpr const char* kTimelineFileName = "timeline.jsonl";
inline constexpr const char* kReportFileName = "report.html";
inline constexpr const char* kSpillsFileName = "spills.csv";
inline constexpr const char* kBaselinesFileName = "baselines.json";
inline constexpr const char* kExportDirectoryName = "export";
inline constexpr const char* kTraceDirectoryName = "trace";
// The working files of real processes: disks, checkpoints, commissioning records and logs.
inline constexpr const char* kStateDirectoryName = "state";

// The start of the run in UTC. ModelOptions::start_unix_s is on the model's own clock.
int64_t compute_utc_start_s(const City& city);

// The contents of run.json: what is needed to load the same city again.
struct RunDescription {
  std::string command;                  // "run" or "cluster"
  std::filesystem::path scenario_path;  // Absolute; it does not exist for a city parsed from memory.
  CityOverrides overrides;              // The seed, duration and treatment outfalls in force.
  std::string policy;
  std::string plant;
  uint32_t input_checksum = 0;  // See compute_input_checksum.
  int64_t start_unix_s = 0;     // With the next field, what spills.csv needs from the model.
  bool has_rain_gauges = false;
  int32_t series_step_s = 0;                 // Only identifies a run that may resume, and is not read back.
  std::optional<uint32_t> forcing_checksum;  // See compute_forcing_checksum. The first release has none.
  std::vector<std::filesystem::path> input_paths;  // Not in run.json.
};

// The scenario and the files that it names.
std::vector<std::filesystem::path> list_input_paths(const Scenario& scenario);

// Covers the contents of those files, and not their paths.
uint32_t compute_input_checksum(const Scenario& scenario);

// Covers the rain and the time series, which a model may keep in files of its own.
uint32_t compute_points_checksum(const Model& model);
// Also covers the files that only SWMM reads.
uint32_t compute_forcing_checksum(const Model& model);

RunDescription describe_run(std::string command, const City& city, const RunOptions& options);

// Throws InputError if `directory` holds no run, or one of another format version.
RunDescription read_run_description(const std::filesystem::path& directory);

// Whether a run with exactly this description was started in `directory`, and has not finished.
bool holds_interrupted_run(const std::filesystem::path& directory, const RunDescription& description);

// The files in `directory` that have the name of one that a run writes.
std::vector<std::filesystem::path> list_run_files(const std::filesystem::path& directory);

// Removes the files of the run in `directory`, and the subdirectories that this leaves empty. Throws
// InputError, and removes nothing, if one of them is in `input_paths` or if the directory has such files but
// holds no run.
void remove_run_files(const std::filesystem::path& directory,
                      std::span<const std::filesystem::path> input_paths);

// Claims a directory for one run, until destruction.
class RunDirectory {
 public:
  // Creates `path` and writes run.json. Throws InputError if a run is in progress there, or if it holds
  // results and `replaces_output` is false. Files that no run wrote are never removed.
  RunDirectory(const std::filesystem::path& path, const RunDescription& description, bool replaces_output);
  // Claims the directory of a run that this process resumes, and changes nothing in it.
  explicit RunDirectory(const std::filesystem::path& path);

 private:
  FileDescriptor lock_;
};

}  // namespace stormmesh
