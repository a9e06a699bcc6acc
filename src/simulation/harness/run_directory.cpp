#include "simulation/harness/run_directory.h"

#include <fnmatch.h>
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "core/protocol/checksum.h"
#include "operations/deployment/storage_file.h"
#include "platform/support/input_error.h"
#include "platform/support/output_directory.h"
#include "platform/support/text_file.h"
#include "simulation/harness/scenario_checksums.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

constexpr int kRunFormatVersion = 1;

struct FilePattern {
  std::string_view subdirectory;
  std::string_view name;       // An extended pattern of fnmatch(3).
  std::string_view signature;  // What the file starts with, unless it is empty.
};

// Every file that a run, its report or its export writes. run.json is last, so that an interrupted removal
// leaves a directory that still reads as a run.
constexpr FilePattern kRunFilePatterns[] = {
    {"evidence", "@(manifest.cbor|seal.json)"},
    {"evidence", "*.bin", "SEVIDENC"},
    {"state/sites", "+([0-9]).@(record|toml|status|disk|trace)?(.snapshot-+([0-9]))"},
    {"state/sites", "boot_id"},
    {"state", "@(run|clock|key|operator.record|plant.@(record|status|journal|result))"},
    {"state", "historian@(.record|.toml?(.last-store)|.status|.orders|-snapshot-+([0-9]).sqlite)"},
    {"state", "checkpoint?(-+([0-9]).@(sqlite?(-journal)|+([0-9]).disk))"},
    {kTraceDirectoryName, "@(actuations|offers|holdings|overflow_draws|missing_leases|releases).csv"},
    {kTraceDirectoryName, "@(release_states|depths|runoff|limits|acknowledgements).csv"},
    {kExportDirectoryName, "@(@(node|link|system)_series.csv|network.geojson)"},
    {"", "historian.sqlite?(-wal|-shm|-journal)"},
    {"", kTimelineFileName},
    {"", kReportFileName},
    {"", kSpillsFileName},
    {"", kBaselinesFileName},
    {"", kTimeSeriesFileName},
    {"", kSwmmOutputFileName},
    {"", kNodesFileName},
    {"", kAnnualFileName},
    {"", kRainRecordFileName},
    {"", kGaugeRainFileName},
    {"", kStorageFileName},
    {"", kSummaryFileName},
    {"", kRunFileName}};

bool has_signature(const fs::path& path, std::string_view signature) {
  std::string start(signature);
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  return start == signature;
}

// True for a run of any format version.
bool holds_run(const fs::path& directory) {
  const auto json = nlohmann::json::parse(std::ifstream(directory / kRunFileName), nullptr, false);
  return json.contains("format_version") && json.contains("input_checksum");
}

// A JSON string must be UTF-8, which a path or a name from a model need not be. Such a name is an array of
// bytes.
nlohmann::json encode_name(const std::string& name) {
  nlohmann::json text = name;
  try {
    text.dump();
    return text;
  } catch (const nlohmann::json::type_error&) {
    return std::vector<uint8_t>(name.begin(), name.end());
  }
}

std::string decode_name(const nlohmann::json& json) {
  if (!json.is_array()) {
    return json.get<std::string>();
  }
  const auto bytes = json.get<std::vector<uint8_t>>();
  return {bytes.begin(), bytes.end()};
}

std::string format_description(const RunDescription& description) {
  nlohmann::json treatment = nlohmann::json::array();
  for (const std::string& name : description.overrides.treatment) {
    treatment.push_back(encode_name(name));
  }
  const nlohmann::ordered_json json{{"format_version", kRunFormatVersion},
                                    {"command", description.command},
                                    {"scenario", encode_name(description.scenario_path.string())},
                                    {"policy", description.policy},
                                    {"plant", description.plant},
                                    {"seed", description.overrides.seed.value()},
                                    {"duration_h", description.overrides.duration_h.value()},
                                    {"treatment", treatment},
                                    {"input_checksum", description.input_checksum},
                                    {"start_unix_s", description.start_unix_s},
                                    {"has_rain_gauges", description.has_rain_gauges},
                                    {"series_step_s", description.series_step_s},
                                    {"forcing_checksum", description.forcing_checksum.value_or(0)}};
  return json.dump(2) + "\n";
}

}  // namespace

int64_t compute_utc_start_s(const City& city) {
  return city.model.options.start_unix_s - std::llround(3600 * city.scenario.utc_offset_h.value_or(0));
}

std::vector<fs::path> list_input_paths(const Scenario& scenario) {
  return {scenario.path,      scenario.model_path,       scenario.sites_path,
          scenario.rain_path, scenario.node_limits_path, scenario.commissioning_model_path};
}

uint32_t compute_input_checksum(const Scenario& scenario) {
  uint32_t checksum = 0;
  for (const fs::path& path : list_input_paths(scenario)) {
    // A city that was parsed from memory has no files.
    if (is_regular_file(path)) {
      const std::string text = read_text_file(path, SIZE_MAX);
      checksum = compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()}, checksum);
    }
  }
  return checksum;
}

uint32_t compute_points_checksum(const Model& model) {
  uint32_t checksum = 0;
  const auto add_points = [&](std::span<const CurvePoint> points) {
    checksum =
        compute_crc32c({reinterpret_cast<const uint8_t*>(points.data()), points.size_bytes()}, checksum);
  };
  std::ranges::for_each(model.gauges, add_points, &RainGauge::intensities);
  std::ranges::for_each(model.series, add_points, &Curve::points);
  return checksum;
}

uint32_t compute_forcing_checksum(const Model& model) {
  return checksum_unread_forcing(model, compute_points_checksum(model));
}

RunDescription describe_run(std::string command, const City& city, const RunOptions& options) {
  RunDescription description{
      .command = std::move(command),
      .scenario_path =
          city.scenario.path.empty() ? fs::path() : absolute(city.scenario.path).lexically_normal(),
      .overrides = {.seed = city.scenario.seed, .duration_h = city.model.options.duration_s / 3600},
      .policy = std::string(get_policy_name(options.policy)),
      .plant = std::string(get_plant_name(options.plant)),
      .input_checksum = compute_input_checksum(city.scenario),
      .start_unix_s = compute_utc_start_s(city),
      .has_rain_gauges = !city.model.gauges.empty(),
      .series_step_s = options.series_step_s,
      .forcing_checksum = compute_forcing_checksum(city.model),
      .input_paths = list_input_paths(city.scenario)};
  for (const uint32_t node : city.treatment_nodes) {
    description.overrides.treatment.push_back(city.model.nodes[node].name);
  }
  return description;
}

RunDescription read_run_description(const fs::path& directory) {
  const fs::path path = directory / kRunFileName;
  std::ifstream file(path);
  if (!file) {
    throw InputError(fmt::format("{} holds no run: {} is missing", directory.string(), kRunFileName));
  }
  try {
    const nlohmann::json json = nlohmann::json::parse(file);
    if (json.at("format_version") != kRunFormatVersion) {
      throw InputError(fmt::format("{}: format_version is {}, expected {}", path.string(),
                                   json.at("format_version").dump(), kRunFormatVersion));
    }
    std::vector<std::string> treatment;
    for (const nlohmann::json& name : json.at("treatment")) {
      treatment.push_back(decode_name(name));
    }
    return {.command = json.at("command"),
            .scenario_path = decode_name(json.at("scenario")),
            .overrides = {.seed = json.at("seed").get<uint64_t>(),
                          .duration_h = json.at("duration_h").get<double>(),
                          .treatment = treatment},
            .policy = json.at("policy"),
            .plant = json.at("plant"),
            .input_checksum = json.at("input_checksum"),
            .start_unix_s = json.at("start_unix_s"),
            .has_rain_gauges = json.at("has_rain_gauges"),
            .forcing_checksum = json.contains("forcing_checksum")
                                    ? std::optional(json["forcing_checksum"].get<uint32_t>())
                                    : std::nullopt};
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::vector<fs::path> list_run_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const auto& [subdirectory, name_pattern, signature] : kRunFilePatterns) {
    const std::string pattern = fmt::format("{}?(.partial|.new)", name_pattern);
    std::error_code missing;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory / subdirectory, missing)) {
      if (fnmatch(pattern.c_str(), entry.path().filename().c_str(), FNM_EXTMATCH) == 0 &&
          has_signature(entry.path(), signature)) {
        paths.push_back(entry.path());
      }
    }
  }
  std::erase(paths, directory / "run.json.partial");  // All that a run killed at its start leaves.
  return paths;
}

void remove_run_files(const fs::path& directory, std::span<const fs::path> input_paths) {
  const std::vector<fs::path> paths = list_run_files(directory);
  for (const fs::path& path : paths) {
    refuse_input_as_output(path, input_paths);
  }
  if (!paths.empty() && !holds_run(directory)) {
    throw InputError(
        fmt::format("{}: a run writes a file of this name, but no run created it; choose another --out",
                    paths.back().string()));
  }
  for (const fs::path& path : paths) {
    fs::remove(path);
  }
  for (const FilePattern& pattern : kRunFilePatterns) {
    if (!pattern.subdirectory.empty()) {
      rmdir((directory / pattern.subdirectory).c_str());  // Fails, as intended, if other files are in it.
    }
  }
}

bool holds_interrupted_run(const fs::path& directory, const RunDescription& description) {
  return holds_run(directory) && !exists(directory / kSummaryFileName) &&
         read_text_file(directory / kRunFileName, SIZE_MAX) == format_description(description);
}

RunDirectory::RunDirectory(const fs::path& path, const RunDescription& description, bool replaces_output)
    : lock_(lock_output_directory(path)) {
  if (!replaces_output && holds_run(path)) {
    throw InputError(fmt::format("{} holds another run; pass --force to replace it", path.string()));
  }
  remove_run_files(path, description.input_paths);
  write_text_file(path / kRunFileName, format_description(description));
}

RunDirectory::RunDirectory(const fs::path& path) : lock_(lock_output_directory(path)) {}

}  // namespace stormmesh
