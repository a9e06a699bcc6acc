#include "apps/commands/run_source.h"

#include "analysis/report/run_city.h"
#include "platform/support/file.h"
#include "simulation/cluster/operator_link.h"
#include "simulation/cluster/run_clock.h"
#include "simulation/cluster/state_files.h"

namespace stormmesh {
namespace {

class RunSource final : public WatchSource {
 public:
  explicit RunSource(std::filesystem::path directory)
      : directory_(std::move(directory)), city_(load_run_city(read_run_description(directory_))) {}

  const City& get_city() const override { return city_; }
  std::filesystem::path get_directory() const override { return directory_; }
  PageJson describe_heading() const override {
    return describe_run_heading(read_run_description(directory_));
  }
  StoreLocation get_store_location() const override { return directory_ / kHistorianFileName; }

  std::optional<LiveClock> read_clock() const override {
    const std::filesystem::path path = cluster::StatePaths(directory_).get_clock();
    if (!exists(path) || file_size(path) < sizeof(cluster::ClockPage)) {
      return std::nullopt;
    }
    const auto page = map_value<const cluster::ClockPage>(path);
    const cluster::RunClock clock(page);
    if (clock.is_finished()) {
      return std::nullopt;
    }
    return clock.has_start() ? LiveClock{std::max<int64_t>(0, clock.read_simulated_ms()), clock.get_speed(),
                                         std::abs(clock.measure_launcher_silence_us()) / 1e6}
                             : LiveClock{.has_started = false};
  }

  std::unique_ptr<OrderLink> open_order_link() const override {
    return cluster::open_operator_link(directory_);
  }

 private:
  std::filesystem::path directory_;
  City city_;
};

}  // namespace

std::unique_ptr<WatchSource> open_run_source(const std::filesystem::path& directory) {
  return std::make_unique<RunSource>(directory);
}

}  // namespace stormmesh
