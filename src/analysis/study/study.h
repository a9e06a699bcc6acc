// `stormmesh study`: years of rain under `passive` and `mesh`, in parallel segments. See docs/study.md.
#pragma once

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>

#include "model/city/city.h"
#include "operations/page/page.h"

namespace stormmesh {

struct StudyOptions {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  CityOverrides overrides;
  std::optional<double> segment_h;
  std::optional<double> cut_tolerance_percent;  // By default, see choose_cut_tolerance_percent().
  size_t job_count = 1;
  std::string scheduler_address;  // Of Dask; empty for this machine.
  bool replaces_output = false;
  bool shows_progress = false;
};

// Runs or resumes the study, writes its files and returns the content of study.json. The caller must have no
// other threads. Throws InputError, before touching the directory, if the scenario is bad.
PageJson run_study(const StudyOptions& options);

bool has_broken_promise(const PageJson& study);

}  // namespace stormmesh
