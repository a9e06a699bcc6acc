#include "operations/dashboard/deployment_dashboard.h"

namespace stormmesh {
namespace {

constexpr std::chrono::milliseconds kCheckPeriod{500};
// The first request after a longer pause waits for its check. Frequent viewers never do.
constexpr std::chrono::seconds kIdleTimeout{3};

}  // namespace

DeploymentDashboard::DeploymentDashboard(std::filesystem::path directory)
    : monitor_(std::move(directory), [this](std::unique_ptr<WatchSource> source) {
        auto dashboard = std::make_shared<Dashboard>(std::move(source));
        const std::lock_guard lock(mutex_);
        dashboard_.swap(dashboard);
      }) {}

HttpResponse DeploymentDashboard::handle_request(const HttpRequest& request, const Login& login) {
  return obtain_dashboard()->handle_request(request, login);
}

std::shared_ptr<Dashboard> DeploymentDashboard::obtain_dashboard() {
  std::unique_lock lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  const bool was_idle = now >= std::exchange(request_time_, now) + kIdleTimeout;
  const bool is_checking =
      check_.valid() && check_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  if (!is_checking && now >= check_time_ + kCheckPeriod) {
    check_time_ = now;
    check_ = std::async(std::launch::async, [this] { monitor_.check_directory(); });
    if (was_idle) {
      const std::shared_future<void> check = check_;
      lock.unlock();
      check.wait();
      lock.lock();
    }
  }
  return dashboard_;
}

}  // namespace stormmesh
