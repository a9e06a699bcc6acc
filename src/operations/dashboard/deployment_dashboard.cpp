#include "operations/dashboard/deployment_dashboard.h"

namespace stormmesh {

DeploymentDashboard::DeploymentDashboard(std::filesystem::path directory)
    : monitor_(std::move(directory), [this](std::unique_ptr<WatchSource> source) {
        dashboard_ = std::make_shared<Dashboard>(std::move(source));
      }) {}

HttpResponse DeploymentDashboard::handle_request(const HttpRequest& request, const Login& login) {
  return obtain_dashboard()->handle_request(request, login);
}

std::shared_ptr<Dashboard> DeploymentDashboard::obtain_dashboard() {
  const std::lock_guard lock(mutex_);
  monitor_.check_directory();
  return dashboard_;
}

}  // namespace stormmesh
