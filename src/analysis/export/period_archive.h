// Each export of a deployment replaces the files in DIR/export, and the store thins its levels. So a copy of
// each period's files stays in DIR/export/periods.
#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "operations/deployment/deployment.h"
#include "services/historian/store/time_range.h"

namespace stormmesh {

// Call before an export. Release c804446 kept no copies, so its files move to `periods/earlier`.
void archive_earlier_export(const Deployment& deployment);

// Copies the files at `paths` into the directory of `period`, and returns the copies. If that would lose
// lines of an earlier copy, it uses a numbered directory beside it. The whole history has no copy.
std::vector<std::filesystem::path> archive_export(const Deployment& deployment, TimeRange period,
                                                  std::span<const std::filesystem::path> paths);

}  // namespace stormmesh
