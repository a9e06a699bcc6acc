#include "operations/dashboard/deployment_monitor.h"

#include "operations/deployment/deployment.h"
#include "operations/page/network_description.h"

namespace stormmesh {
namespace {

// A rollout changes files for minutes. Each check is followed by a pause of this many times its duration.
constexpr int kCheckPauseFactor = 10;

std::vector<std::filesystem::file_time_type> read_write_times(const Deployment& deployment) {
  std::error_code ignored;  // A missing file has the lowest time.
  std::vector times{last_write_time(deployment.get_network_path(), ignored),
                    last_write_time(deployment.get_historian_path(), ignored)};
  for (size_t site = 0; site < deployment.get_record().sites.size(); ++site) {
    times.push_back(last_write_time(deployment.get_site_path(site), ignored));
  }
  return times;
}

// Covers all that a Dashboard or the SCADA bridge uses of `city`.
size_t hash_city(const City& city) {
  PageJson description = describe_network(city);
  for (const Site& site : city.sites) {
    description["neighbours"].push_back(site.neighbours);
    description["totalisers"].push_back(site.totaliser_nodes);
    description["rain_gauges"].push_back(site.rain_gauge);
  }
  return std::hash<std::string>()(format_json(description));
}

}  // namespace

DeploymentMonitor::DeploymentMonitor(std::filesystem::path directory, SourceHandler replace_source)
    : directory_(std::move(directory)), replace_source_(std::move(replace_source)) {
  reload_changed_files();
}

void DeploymentMonitor::check_directory() {
  if (const auto start_time = std::chrono::steady_clock::now(); start_time >= next_check_time_) {
    try {
      reload_changed_files();
      reload_faults_.clear_fault();
    } catch (const std::runtime_error& error) {
      // The directory may be half copied. StoreReader still refuses a store that the old city does not match.
      reload_faults_.report_fault(error.what());
    }
    const auto end_time = std::chrono::steady_clock::now();
    next_check_time_ = end_time + kCheckPauseFactor * (end_time - start_time);
  }
}

void DeploymentMonitor::reload_changed_files() {
  // Before the files are read, so that the next check sees a change during that.
  auto write_times = read_write_times(Deployment(directory_));
  if (write_times == write_times_) {
    return;
  }
  std::unique_ptr<WatchSource> source = open_deployment_source(directory_);
  if (const size_t city_hash = hash_city(source->get_city()); city_hash != city_hash_) {
    replace_source_(std::move(source));
    city_hash_ = city_hash;
  }
  write_times_ = std::move(write_times);
}

}  // namespace stormmesh
