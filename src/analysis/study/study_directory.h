// The output directory of a study. docs/study.md describes its files.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <span>

#include "analysis/study/segment_plan.h"
#include "platform/support/file.h"

namespace stormmesh {

inline constexpr const char* kStudyJsonName = "study.json";
inline constexpr const char* kStudyPageName = "study.html";

// Identifies the contents of a city's files and its overrides, on any machine.
nlohmann::json describe_study_inputs(const City& city);

// Claims a directory for one study, until destruction. A kill or a power loss at any time loses only the
// segments that are running.
class StudyDirectory {
 public:
  // Resumes a study of the same `city` by the same program. Throws InputError if `path` holds another study
  // and `replaces_output` is false, or a file that a study would overwrite and did not write.
  StudyDirectory(const std::filesystem::path& path, const City& city, bool replaces_output);

  const std::filesystem::path& get_path() const { return path_; }
  // Leaves out the files that are damaged or lack their water, whose segments then run again.
  SegmentResults read_results() const;
  void write_result(const Segment& segment, const SegmentResult& result) const;

  // The file has `state` and then its checksum, which a reader of the state ignores.
  void write_hydrology(int64_t cut_ms, std::vector<std::byte> state) const;
  std::filesystem::path get_hydrology_path(int64_t cut_ms) const;
  // It is stored before the segment's result.
  std::filesystem::path get_water_path(const std::string& segment_name) const;
  // Returns an empty directory for the run of `segment`.
  std::filesystem::path prepare_run_directory(const Segment& segment) const;
  // Removes that directory, unless it is among the first few whose audit failed.
  void release_run_directory(const Segment& segment, bool has_passed_audit) const;
  // Once every segment has its result.
  void remove_working_files() const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace stormmesh
