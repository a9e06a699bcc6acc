// `stormmesh report`: report.html and spills.csv for a finished run.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace stormmesh {

struct ReportOptions {
  std::filesystem::path run_directory;
  std::filesystem::path scenario_path;  // Empty for the path in run.json.
  std::optional<double> events_from_h;  // Empty for the hours around the most spill.
  bool runs_baselines = true;
  bool shows_progress = false;
};

// Writes both files into the run's directory. Returns a sentence for each part that they lack, which the
// page shows too. The caller must have no other threads. Throws InputError unless the run has finished.
std::vector<std::string> write_report(const ReportOptions& options);

}  // namespace stormmesh
