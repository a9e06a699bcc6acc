// The commands that create and change a deployment. Each throws InputError before it has changed anything.
// Those that return lines say in them what is left undone, and continue from there when called again.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/commissioning/storage_classes.h"
#include "operations/deployment/rollout.h"

namespace stormmesh {

// `settings_path` may be empty. `directory` must not hold a deployment already.
StoragePlan commission_deployment(const City& city, const std::filesystem::path& directory,
                                  const std::filesystem::path& settings_path, double clock_speed);

struct ApplyOptions {
  bool is_dry_run = false;
  std::vector<std::string> reinstated_sites;  // Revoked ones that get a new controller.
  bool abandons_history = false;  // Removes a historian even if it may have the only copy of some history.
};

std::vector<std::string> apply_scenario(const std::filesystem::path& directory, const City& city,
                                        const ApplyOptions& apply, const RolloutOptions& options);
std::vector<std::string> revoke_site(const std::filesystem::path& directory, const std::string& name,
                                     const RolloutOptions& options);
std::vector<std::string> rotate_keys(const std::filesystem::path& directory, const RolloutOptions& options);
std::vector<std::string> restart_programs(const std::filesystem::path& directory,
                                          const RolloutOptions& options);

}  // namespace stormmesh
