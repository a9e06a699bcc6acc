// The dashboard of a deployment. It follows the changes that `apply` makes to the deployment's directory.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "operations/dashboard/dashboard.h"
#include "platform/drivers/diagnostics.h"

namespace stormmesh {

class DeploymentDashboard {
 public:
  // Throws InputError unless `directory` holds a deployment.
  explicit DeploymentDashboard(std::filesystem::path directory);

  // As Dashboard::handle_request.
  HttpResponse handle_request(const HttpRequest& request);

 private:
  std::shared_ptr<Dashboard> obtain_dashboard();
  void reload_changed_files();

  std::filesystem::path directory_;
  std::mutex mutex_;  // Guards the rest.
  std::chrono::steady_clock::time_point next_check_time_;
  std::vector<std::filesystem::file_time_type> write_times_;
  size_t city_hash_ = 0;
  std::shared_ptr<Dashboard> dashboard_;
  FaultLog reload_faults_{"deployment directory"};
};

}  // namespace stormmesh
