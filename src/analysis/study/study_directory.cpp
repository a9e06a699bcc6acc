#include "analysis/study/study_directory.h"

#include <fmt/format.h>

#include <fstream>

#include "analysis/study/record_cuts.h"
#include "core/protocol/checksum.h"
#include "platform/support/input_error.h"
#include "platform/support/output_directory.h"
#include "platform/support/serialiser.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr const char* kSegmentsName = "segments";
constexpr const char* kIdentityName = "segments/identity.json";
constexpr const char* kResultsName = "segments/results";
constexpr const char* kWorkName = "segments/work";
constexpr const char* kRunsName = "segments/work/runs";
constexpr const char* kFailedAuditsName = "segments/failed-audits";
constexpr const char* kOutputNames[] = {kAnnualFileName, kStudyJsonName, kStudyPageName,
                                        kResultsName,    kWorkName,      kFailedAuditsName};
// The evidence of a segment of a large city takes hundreds of MB.
constexpr ptrdiff_t kMaxFailedAuditCount = 4;

json read_json(const fs::path& path) { return json::parse(std::ifstream(path), nullptr, false); }

void write_json(const fs::path& path, const json& value) {
  const std::string text = value.dump();
  replace_file_durably(path, std::as_bytes(std::span(text)));
}

uint32_t compute_checksum(std::span<const std::byte> bytes) { return compute_crc32c(view_as_octets(bytes)); }

// `stored` has a segment and its result.
json compute_result_checksums(const json& stored, const fs::path& water_path) {
  const std::string text = stored.dump();
  return {compute_checksum(std::as_bytes(std::span(text))), compute_checksum(read_file_bytes(water_path))};
}

// The pass then computes them again.
void remove_damaged_hydrology(const fs::path& work_directory) {
  for (const fs::directory_entry& entry : fs::directory_iterator(work_directory)) {
    const std::vector<std::byte> bytes = read_file_bytes(entry.path());
    const std::span<const std::byte> view = bytes;
    if (view.size() < sizeof(uint32_t) || BinaryReader(view.last(sizeof(uint32_t))).read_value<uint32_t>() !=
                                              compute_checksum(view.first(view.size() - sizeof(uint32_t)))) {
      remove(entry.path());
    }
  }
}

void refuse_foreign_files(const fs::path& directory) {
  for (const char* name : kOutputNames) {
    if (exists(directory / name)) {
      throw InputError(
          fmt::format("{}: a study writes a file of this name, but none created it; choose another --out",
                      (directory / name).string()));
    }
  }
}

}  // namespace

json describe_study_inputs(const City& city) {
  return {{"input_checksum", compute_input_checksum(city.scenario)},
          {"forcing_checksum", compute_forcing_checksum(city.model)},
          {"seed", city.scenario.seed},
          {"duration_s", city.model.options.duration_s},
          {"treatment_nodes", city.treatment_nodes}};
}

StudyDirectory::StudyDirectory(const fs::path& path, const City& city, bool replaces_output)
    : path_(path), lock_(lock_output_directory(path)) {
  // Segments that different builds have controlled must not add up to one result.
  const json identity{{"study_inputs", describe_study_inputs(city)},
                      {"program_checksum", compute_checksum(read_file_bytes("/proc/self/exe"))}};
  const json earlier_identity = read_json(path / kIdentityName);
  if (!earlier_identity.contains("study_inputs")) {
    refuse_foreign_files(path);
  } else if (earlier_identity != identity && !replaces_output) {
    throw InputError(fmt::format("{} holds a study {}; pass --force to replace it", path.string(),
                                 earlier_identity["study_inputs"] == identity["study_inputs"]
                                     ? "by another build of stormmesh"
                                     : "of other inputs"));
  }
  for (const char* name : kOutputNames) {
    refuse_input_as_output(path / name, list_input_paths(city.scenario));
  }
  if (replaces_output) {
    for (const char* name : kOutputNames) {
      remove_all(path / name);
    }
  }
  create_directories(path / kSegmentsName);
  write_json(path / kIdentityName, identity);
  remove_all(path / kRunsName);
  create_directories(path / kWorkName);
  create_directories(path / kResultsName);
  remove_damaged_hydrology(path / kWorkName);
}

SegmentResults StudyDirectory::read_results() const {
  SegmentResults results;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_ / kResultsName)) {
    if (entry.path().extension() != ".json" || !exists(get_water_path(entry.path().stem()))) {
      continue;
    }
    json stored = read_json(entry.path());
    if (!stored.contains("checksums")) {
      continue;
    }
    const json checksums = stored["checksums"];
    stored.erase("checksums");
    if (checksums == compute_result_checksums(stored, get_water_path(entry.path().stem()))) {
      results.emplace(stored["segment"], stored["result"]);
    }
  }
  return results;
}

void StudyDirectory::write_result(const Segment& segment, const SegmentResult& result) const {
  json stored{{"segment", segment}, {"result", result}};
  const json checksums = compute_result_checksums(stored, get_water_path(segment.format_name()));
  stored["checksums"] = checksums;
  write_json(path_ / kResultsName / (segment.format_name() + ".json"), stored);
}

void StudyDirectory::write_hydrology(int64_t cut_ms, std::vector<std::byte> state) const {
  const uint32_t checksum = compute_checksum(state);
  std::ranges::copy(std::as_bytes(std::span(&checksum, 1)), std::back_inserter(state));
  replace_file_durably(get_hydrology_path(cut_ms), state);
}

fs::path StudyDirectory::get_hydrology_path(int64_t cut_ms) const {
  return path_ / kWorkName / fmt::format("hydrology-{}.bin", cut_ms / kSegmentHourMs);
}

fs::path StudyDirectory::get_water_path(const std::string& segment_name) const {
  return path_ / kResultsName / (segment_name + ".water");
}

fs::path StudyDirectory::prepare_run_directory(const Segment& segment) const {
  fs::path run_directory = path_ / kRunsName / segment.format_name();
  remove_all(run_directory);
  return run_directory;
}

void StudyDirectory::release_run_directory(const Segment& segment, bool has_passed_audit) const {
  const fs::path run_directory = path_ / kRunsName / segment.format_name();
  if (!has_passed_audit) {
    const fs::path failed_directory = path_ / kFailedAuditsName;
    create_directories(failed_directory);
    remove_all(failed_directory / segment.format_name());
    if (std::distance(fs::directory_iterator(failed_directory), {}) < kMaxFailedAuditCount) {
      rename(run_directory, failed_directory / segment.format_name());
    }
  }
  remove_all(run_directory);
}

void StudyDirectory::remove_working_files() const { remove_all(path_ / kWorkName); }

}  // namespace stormmesh
