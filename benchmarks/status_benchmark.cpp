// How fresh and how complete the dashboard's statuses are, in simulated time. See docs/control-room.md.
//
// Usage: status_benchmark SCENARIO [SEED]
//
// The ages are sampled in the storm's third hour. Then the historian restarts, and an hour later
// 2% of the sites crash.
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "common/files.h"
#include "platform/support/random.h"
#include "services/historian/historian_reader.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {
namespace {

constexpr int64_t kFirstAgeS = 2 * 3600;
constexpr int64_t kFailureS = 3 * 3600;
constexpr int64_t kRestartS = kFailureS + 60;
constexpr int64_t kCrashS = 4 * 3600;
constexpr int64_t kEndS = kCrashS + 1800;
constexpr int64_t kCommitPeriodS = 10;
constexpr double kCrashFraction = 0.02;

void print_quantiles(std::string_view name, std::vector<int64_t> values_s) {
  std::ranges::sort(values_s);
  const auto format_quantile = [&](size_t percent) {
    const int64_t value_s = values_s.empty() ? INT64_MAX : values_s[(values_s.size() - 1) * percent / 100];
    return value_s == INT64_MAX ? "never" : fmt::format("{} s", value_s);
  };
  fmt::print("{}: median {}, p90 {}, p99 {}, worst {}; {} values\n", name, format_quantile(50),
             format_quantile(90), format_quantile(99), format_quantile(100), values_s.size());
}

class StatusObserver {
 public:
  // A site's crash is at a random phase of the status period.
  explicit StatusObserver(City& city)
      : answer_delays_s_(city.sites.size(), INT64_MAX), complete_delays_s_(answer_delays_s_) {
    city.scenario.faults = {
        {.kind = FaultKind::kHistorianOutage, .start_s = kFailureS, .duration_s = kRestartS - kFailureS}};
    Random random(city.scenario.seed);
    for (size_t site = 0; site < city.sites.size(); ++site) {
      if (random.draw_bool(kCrashFraction)) {
        const int64_t crash_s = crash_times_s_[site] = kCrashS + random.draw_index(80);
        city.scenario.faults.push_back(
            {.kind = FaultKind::kCrash, .start_s = static_cast<double>(crash_s), .duration_s = kEndS});
        city.scenario.faults.back().sites.push_back(site);
      }
    }
  }

  void observe_store(const HistorianReader& reader) {
    const int64_t now_s = reader.read_completeness().heartbeat_ms / 1000;
    const std::vector<SiteStatus> statuses = reader.read_statuses();
    for (size_t site = 0; site < statuses.size(); ++site) {
      const SiteStatus& status = statuses[site];
      if (now_s >= kCrashS) {
        observe_crash(now_s, site, status);
        continue;
      }
      if (status.reachability == Reachability::kSilent || status.reachability == Reachability::kDown) {
        (status.reachability == Reachability::kSilent ? silent_sites_ : down_sites_).insert(site);
      }
      if (now_s >= kFirstAgeS && now_s < kFailureS) {
        ages_s_.push_back(now_s - status.time_ms.value_or(0) / 1000);
      } else if (now_s >= kRestartS && status.catch_up_stage != CatchUpStage::kUnknown) {
        answer_delays_s_[site] = std::min(answer_delays_s_[site], now_s - kRestartS);
        if (status.catch_up_stage == CatchUpStage::kComplete) {
          complete_delays_s_[site] = std::min(complete_delays_s_[site], now_s - kRestartS);
        }
      }
    }
  }

  void print_results() const {
    fmt::print("mean age: {:.1f} s\n", std::accumulate(ages_s_.begin(), ages_s_.end(), 0.0) / ages_s_.size());
    print_quantiles("age of the newest status", ages_s_);
    print_quantiles("from the restart to the answer", answer_delays_s_);
    print_quantiles("from the restart to complete", complete_delays_s_);
    std::vector<int64_t> delays_s;
    delays_s.reserve(detection_delays_s_.size());
    for (const auto& [site, delay_s] : detection_delays_s_) {
      delays_s.push_back(delay_s);
    }
    print_quantiles("from a crash to `down`", delays_s);
    fmt::print("healthy sites shown as silent: {}, as down: {}\n", silent_sites_.size(), down_sites_.size());
  }

 private:
  // A crash behind another one is not counted, since its report has to find a detour first.
  void observe_crash(int64_t now_s, SiteIndex site, const SiteStatus& status) {
    if (status.reachability == Reachability::kCutOff && !detection_delays_s_.contains(site)) {
      crash_times_s_.erase(site);
    } else if (status.reachability == Reachability::kDown && crash_times_s_.contains(site)) {
      detection_delays_s_.try_emplace(site, now_s - crash_times_s_[site]);
    }
  }

  std::vector<int64_t> ages_s_;
  std::vector<int64_t> answer_delays_s_;    // By site.
  std::vector<int64_t> complete_delays_s_;  // By site.
  std::map<SiteIndex, int64_t> crash_times_s_;
  std::map<SiteIndex, int64_t> detection_delays_s_;
  std::set<SiteIndex> silent_sites_;
  std::set<SiteIndex> down_sites_;
};

void run_benchmark(City& city) {
  StatusObserver observer(city);
  const test::TemporaryDirectory directory;
  const std::filesystem::path output_directory = directory.get_path() / "run";
  Simulation simulation(city,
                        {.output_directory = output_directory, .commit_period_ms = 1000 * kCommitPeriodS});
  for (int64_t time_s = 0; time_s < kEndS; time_s += kCommitPeriodS) {
    for (int64_t elapsed_ms = 0; elapsed_ms < 1000 * kCommitPeriodS; elapsed_ms += kSamplePeriod.count()) {
      simulation.step();
    }
    if (time_s > 0 && (time_s < kFailureS - kCommitPeriodS || time_s > kRestartS)) {
      observer.observe_store(HistorianReader(output_directory / kHistorianFileName));
    }
  }
  observer.print_results();
}

}  // namespace
}  // namespace stormmesh

int main(int argument_count, char** arguments) {
  using namespace stormmesh;
  if (argument_count < 2) {
    fmt::print(stderr, "usage: status_benchmark SCENARIO [SEED]\n");
    return 2;
  }
  City city = load_city(arguments[1], {.seed = argument_count > 2 ? std::stoull(arguments[2]) : 1});
  run_benchmark(city);
}
