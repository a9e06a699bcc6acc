// The dashboard of a deployment. It follows the changes that `apply` makes to the deployment's directory.
#pragma once

#include <filesystem>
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

  std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<Dashboard> dashboard_;
  DeploymentMonitor monitor_;
};

}  // namespace stormmesh
