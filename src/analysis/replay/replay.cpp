#include "analysis/replay/replay.h"

#include <fmt/format.h>

#include <fstream>

#include "analysis/replay/replay_answers.h"
#include "platform/support/input_error.h"
#include "platform/support/output_directory.h"
#include "platform/support/process_jobs.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

constexpr const char* kReplayJsonName = "replay.json";
constexpr const char* kReplayPageName = "replay.html";

// replay.json is written first, so it marks the page as a replay's.
void refuse_earlier_files(const ReplayOptions& options) {
  const std::filesystem::path& directory = options.output_directory;
  if (nlohmann::json::parse(std::ifstream(directory / kReplayJsonName), nullptr, false)
          .contains("qualifications")) {
    if (!options.replaces_output) {
      throw InputError(
          fmt::format("{} holds another replay; pass --force to replace it", directory.string()));
    }
    return;
  }
  for (const char* name : {kReplayJsonName, kReplayPageName}) {
    if (exists(directory / name)) {
      throw InputError(
          fmt::format("{}: a replay writes a file of this name, but none created it; choose another --out",
                      (directory / name).string()));
    }
  }
}

FrameGrid make_frame_grid(int64_t duration_ms, size_t site_count) {
  constexpr int64_t kMinuteMs = 60'000;
  constexpr int64_t kMaxValueCount = 1'000'000;  // Of each series on the page.
  const int64_t max_frame_count =
      std::clamp<int64_t>(kMaxValueCount / static_cast<int64_t>(site_count), 100, 1000);
  const int64_t frame_ms = ((duration_ms - 1) / (max_frame_count * kMinuteMs) + 1) * kMinuteMs;
  return {frame_ms, (duration_ms - 1) / frame_ms + 1};
}

std::shared_ptr<const Commissioning> commission_in_modes(const City& scenario_city,
                                                         std::span<const SiteMode> modes,
                                                         size_t thread_count) {
  City city = scenario_city.commissioning_city ? *scenario_city.commissioning_city : scenario_city;
  for (size_t site = 0; site < modes.size(); ++site) {
    city.sites[site].mode = modes[site];
  }
  return std::make_shared<Commissioning>(commission_city(city, SiteMode::kMesh, thread_count));
}

size_t count_controlled_sites(const Commissioning& commissioning) {
  return std::ranges::count_if(commissioning.sites, [](const SiteConfig& site) {
    return site.mode == SiteMode::kMesh &&
           !std::ranges::all_of(site.actuators, &ActuatorConfig::is_left_to_model);
  });
}

// Simulates each distinct case once.
class CaseRunner {
 public:
  CaseRunner(const ReplayOptions& options, const ReplayModel& model, FrameGrid grid)
      : options_(options), model_(model), outcomes_{.grid = grid} {}

  ReplayOutcomes run_cases() {
    std::vector<SiteMode> operated_modes;
    std::vector<SiteMode> mesh_modes;
    for (size_t index = 0; const Site& site : model_.city.sites) {
      const std::optional<SiteMode> mode = model_.modes[index++].mode;
      // A site that is local by choice would stay so.
      mesh_modes.push_back(site.mode == SiteMode::kLocal && mode != SiteMode::kMesh ? SiteMode::kLocal
                                                                                    : SiteMode::kMesh);
      // Only a site with actuators logs its mode. If it has logged none, it has moved nothing.
      operated_modes.push_back(mode.value_or(site.actuators.empty() ? mesh_modes.back() : SiteMode::kShadow));
    }
    const auto mesh = commission_in_modes(model_.scenario_city, mesh_modes, options_.job_count);
    const auto operated = operated_modes == mesh_modes
                              ? mesh
                              : commission_in_modes(model_.scenario_city, operated_modes, options_.job_count);
    outcomes_.commandable_site_count = count_controlled_sites(*mesh);
    outcomes_.controlled_site_count = count_controlled_sites(*operated);
    const bool is_passive = outcomes_.controlled_site_count == 0;
    add_jobs("mesh", mesh, operated == mesh, outcomes_.mesh);
    if (!is_passive && operated != mesh) {
      add_jobs("operated", operated, true, outcomes_.operated);
    }
    add_jobs("passive", nullptr, is_passive, outcomes_.passive);
    for (size_t index = 0; const nlohmann::json& result :
                           run_process_jobs(jobs_, options_.job_count, options_.shows_progress)) {
      destinations_[index++]->push_back(result);
    }
    if (outcomes_.operated.empty()) {
      outcomes_.operated = is_passive ? outcomes_.passive : outcomes_.mesh;
    }
    return std::move(outcomes_);
  }

 private:
  void add_jobs(const char* name, const std::shared_ptr<const Commissioning>& commissioning, bool is_fitted,
                std::vector<ReplayOutcome>& destination) {
    for (uint32_t index = 0; index < (commissioning ? options_.seed_count : 1); ++index) {
      const auto compute_result = [=, this] {
        City city = model_.city;
        city.scenario.seed += index;
        return nlohmann::json(
            simulate_period(city, commissioning, index == 0 ? outcomes_.grid : FrameGrid(),
                            index == 0 && is_fitted ? model_.levels : std::span<const LevelSample>()));
      };
      jobs_.push_back({fmt::format("{}.{}", name, model_.city.scenario.seed + index), compute_result});
      destinations_.push_back(&destination);
    }
  }

  const ReplayOptions& options_;
  const ReplayModel& model_;
  ReplayOutcomes outcomes_;
  std::vector<ProcessJob> jobs_;
  std::vector<std::vector<ReplayOutcome>*> destinations_;  // By job.
};

}  // namespace

PageJson replay_period(const ReplayOptions& options) {
  const Deployment deployment(options.deployment_directory);
  RecordedPeriod period = read_recorded_period(deployment, options.period);
  const ReplayModel model = make_replay_model(deployment, options.scenario_path, period);
  const FileDescriptor lock = lock_output_directory(options.output_directory);
  refuse_earlier_files(options);
  const ReplayOutcomes outcomes =
      CaseRunner(options, model, make_frame_grid(period.duration_ms, model.city.sites.size())).run_cases();
  PageJson replay = describe_replay(period, model, outcomes);
  write_text_file(options.output_directory / kReplayJsonName,
                  replay.dump(2, ' ', false, PageJson::error_handler_t::replace) + "\n");
  PageJson page = replay;
  page["series"] = describe_replay_series(model, outcomes);
  write_text_file(options.output_directory / kReplayPageName, format_page("replay", page));
  return replay;
}

}  // namespace stormmesh
