#include "harness/run_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <nlohmann/json.hpp>
#include <utility>

#include "audit/evidence_file.h"
#include "protocol/checksum.h"
#include "support/input_error.h"
#include "support/text_file.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

constexpr int kRunFormatVersion = 1;

// run.json is last, so that an interrupted removal leaves a directory that still reads as a run.
std::vector<fs::path> list_existing_results(const fs::path& directory) {
  std::vector<fs::path> paths{get_evidence_directory(directory), directory / kStateDirectoryName};
  for (const char* name :
       {"actuations.csv", "offers.csv", "holdings.csv", "missing_leases.csv", "releases.csv"}) {
    paths.push_back(directory / kTraceDirectoryName / name);
  }
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    paths.push_back(directory / (std::string(kHistorianFileName) + suffix));
  }
  for (const char* name : {kReportFileName, kSpillsFileName, kBaselinesFileName, kTimeSeriesFileName,
                           kNodesFileName, kSummaryFileName, kRunFileName}) {
    paths.push_back(directory / name);
  }
  std::erase_if(paths, [](const fs::path& path) { return !exists(symlink_status(path)); });
  return paths;
}

void remove_results(const fs::path& directory, bool replaces_output) {
  const std::vector<fs::path> paths = list_existing_results(directory);
  for (const fs::path& path : paths) {
    if (is_directory(path) && !exists(directory / kRunFileName)) {
      throw InputError(fmt::format(
          "{}: a run writes this directory, but no run created it; choose another --out", path.string()));
    }
  }
  if (!paths.empty() && !replaces_output) {
    throw InputError(fmt::format("{} holds another run ({}); pass --force to replace it", directory.string(),
                                 paths.back().filename().string()));
  }
  for (const fs::path& path : paths) {
    remove_all(path);
  }
  rmdir((directory / kTraceDirectoryName).c_str());  // Fails, as intended, if other files are in it.
}

FileDescriptor lock_directory(const fs::path& path) {
  std::error_code error;
  if (create_directories(path, error); error) {
    throw InputError(fmt::format("--out {}: {}", path.string(), error.message()));
  }
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.get() < 0) {
    throw InputError(fmt::format("--out {}: {}", path.string(), std::strerror(errno)));
  }
  if (flock(directory.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK) {
    throw InputError(fmt::format("--out {}: another run is still writing to it", path.string()));
  }
  return directory;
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
                                    {"has_rain_gauges", description.has_rain_gauges}};
  return json.dump(2) + "\n";
}

}  // namespace

uint32_t compute_input_checksum(const Scenario& scenario) {
  uint32_t checksum = 0;
  for (const fs::path& path : {scenario.path, scenario.model_path, scenario.sites_path, scenario.rain_path,
                               scenario.node_limits_path}) {
    // A city that was parsed from memory has no files.
    if (is_regular_file(path)) {
      const std::string text = read_text_file(path, SIZE_MAX);
      checksum = compute_crc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()}, checksum);
    }
  }
  return checksum;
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
      .start_unix_s = city.model.options.start_unix_s,
      .has_rain_gauges = !city.model.gauges.empty()};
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
            .has_rain_gauges = json.at("has_rain_gauges")};
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

RunDirectory::RunDirectory(const fs::path& path, const RunDescription& description, bool replaces_output)
    : lock_(lock_directory(path)) {
  remove_results(path, replaces_output);
  write_text_file(path / kRunFileName, format_description(description));
}

RunDirectory::RunDirectory(const fs::path& path) : lock_(lock_directory(path)) {}

}  // namespace stormmesh
