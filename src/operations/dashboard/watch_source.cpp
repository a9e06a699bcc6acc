#include "operations/dashboard/watch_source.h"

#include <mutex>

#include "operations/deployment/deployed_city.h"
#include "operations/deployment/operator_links.h"
#include "operations/deployment/store_selector.h"

namespace stormmesh {
namespace {

class DeploymentSource final : public WatchSource {
 public:
  explicit DeploymentSource(const std::filesystem::path& directory)
      : deployment_(directory),
        city_(load_deployed_city(deployment_)),
        config_times_(read_config_times()),
        selector_(std::make_unique<StoreSelector>(deployment_, StoreUse::kLiveState)) {}

  const City& get_city() const override { return city_; }
  std::filesystem::path get_directory() const override { return deployment_.get_directory(); }
  PageJson describe_heading() const override {
    return {{"deployment", canonical(deployment_.get_directory()).filename().string()},
            {"start_unix_s", get_calendar().start_unix_s}};
  }
  std::optional<uint64_t> find_deployment_id() const override {
    return deployment_.get_record().deployment_id;
  }
  StoreLocation get_store_location() const override {
    const std::lock_guard lock(store_mutex_);
    if (ConfigTimes times = read_config_times(); times != config_times_) {
      selector_ = std::make_unique<StoreSelector>(deployment_, StoreUse::kLiveState);
      config_times_ = std::move(times);
    }
    return selector_->select_location();
  }
  std::optional<LiveClock> read_clock() const override {
    return LiveClock{std::max<int64_t>(0, get_calendar().read_wall_ms()), get_calendar().clock_speed};
  }
  std::unique_ptr<OrderLink> open_order_link() const override { return stormmesh::open_order_link(links_); }

 private:
  using ConfigTimes = std::vector<std::filesystem::file_time_type>;

  ConfigTimes read_config_times() const {
    ConfigTimes times;
    for (const size_t index : deployment_.list_historian_indices()) {
      times.push_back(last_write_time(deployment_.get_historian_path(index)));
    }
    return times;
  }
  const Calendar& get_calendar() const { return deployment_.get_record().calendar; }

  Deployment deployment_;
  City city_;
  mutable std::mutex store_mutex_;  // Guards the next two.
  mutable ConfigTimes config_times_;
  mutable std::unique_ptr<StoreSelector> selector_;
  std::shared_ptr<OperatorLinks> links_ = std::make_shared<OperatorLinks>(deployment_.get_directory());
};

}  // namespace

std::unique_ptr<WatchSource> open_deployment_source(const std::filesystem::path& directory) {
  return std::make_unique<DeploymentSource>(directory);
}

}  // namespace stormmesh
