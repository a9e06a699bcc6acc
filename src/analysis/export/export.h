// `stormmesh export`: a finished run or a deployment in the formats of other tools. docs/results.md describes
// the files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "operations/deployment/deployment.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Both write into the run's export directory and return the paths written. `city` is the run's.

// The series in SI units: from results.out, or else the depths and settings of time_series.bin.
std::vector<std::filesystem::path> export_csv(const std::filesystem::path& run_directory, const City& city);

// The network with its results. `crs` names the model's coordinate system, such as "EPSG:25832", or is empty.
std::vector<std::filesystem::path> export_geojson(const std::filesystem::path& run_directory,
                                                  const City& city, const std::string& crs);

// The same for a deployment, from its historian's `levels`: the depths and positions, and each site's peak
// depth. Both cover `period`.
std::vector<std::filesystem::path> export_deployment_csv(const Deployment& deployment, TimeRange period);
std::vector<std::filesystem::path> export_deployment_geojson(const Deployment& deployment,
                                                             const std::string& crs, TimeRange period);

// Part of a deployment's CSV export: how each epoch of each site's log has ended, and which rows had no
// checksum. `start_unix_s` is the origin of the store's times.
std::vector<std::filesystem::path> export_log_verification(const std::filesystem::path& directory,
                                                           Database& store, int64_t start_unix_s,
                                                           TimeRange period);

}  // namespace stormmesh
