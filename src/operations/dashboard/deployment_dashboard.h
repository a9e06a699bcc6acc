// The dashboard of a deployment. It follows the changes that `apply` makes to the deployment's directory.
#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <memory>
#include <mutex>

#include "operations/dashboard/dashboard.h"
#include "operations/dashboard/deployment_monitor.h"

namespace stormmesh {

class DeploymentDashboard {
 public:
  // Throws InputError unless `directory` holds a deployment.
  explicit DeploymentDashboard(std::filesystem::path directory);

  // As Dashboard::handle_request.
  HttpResponse handle_request(const HttpRequest& request, const Login& login);

 private:
  std::shared_ptr<Dashboard> obtain_dashboard();

  std::mutex mutex_;  // Guards the next three and `check_`.
  std::shared_ptr<Dashboard> dashboard_;
  std::chrono::steady_clock::time_point check_time_;    // When `check_` began.
  std::chrono::steady_clock::time_point request_time_;  // Of the last one.
  DeploymentMonitor monitor_;                           // Only `check_` uses it.
  std::shared_future<void> check_;  // Last, because its destructor waits for a thread that uses the others.
};

}  // namespace stormmesh
