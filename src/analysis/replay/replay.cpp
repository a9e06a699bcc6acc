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

// With every site in control. A site that is local by choice would stay so.
std::shared_ptr<const Commissioning> commission_all_sites(const ReplayModel& model, size_t thread_count) {
  City city =
      model.scenario_city.commissioning_city ? *model.scenario_city.commissioning_city : model.scenario_city;
  for (size_t site = 0; site < model.modes.size(); ++site) {
    const bool is_local =
        model.city.sites[site].mode == SiteMode::kLocal && model.modes[site].mode != SiteMode::kMesh;
    city.sites[site].mode = is_local ? SiteMode::kLocal : SiteMode::kMesh;
  }
  return std::make_shared<Commissioning>(commission_city(city, SiteMode::kMesh, thread_count));
}

ReplayOutcomes run_cases(const ReplayOptions& options, const ReplayModel& model, FrameGrid grid) {
  const std::shared_ptr<const Commissioning> commissioning = commission_all_sites(model, options.job_count);
  ReplayOutcomes outcomes{.grid = grid};
  for (size_t index = 0; const SiteConfig& site : commissioning->sites) {
    const bool is_commandable = site.mode == SiteMode::kMesh &&
                                !std::ranges::all_of(site.actuators, &ActuatorConfig::is_left_to_model);
    outcomes.commandable_site_count += is_commandable ? 1 : 0;
    outcomes.controlled_site_count += model.modes[index++].mode == SiteMode::kMesh && is_commandable ? 1 : 0;
  }
  std::vector<ProcessJob> jobs;
  for (uint32_t index = 0; index < options.seed_count; ++index) {
    const auto compute_result = [&, index] {
      City city = model.city;
      city.scenario.seed += index;
      return nlohmann::json(simulate_controllers(std::move(city), commissioning, model.passive_settings,
                                                 index == 0 ? grid : FrameGrid()));
    };
    jobs.push_back({fmt::format("mesh.{}", model.city.scenario.seed + index), compute_result});
  }
  jobs.push_back({"operated", [&] {
                    return nlohmann::json(
                        simulate_settings(model.city, model.operated_settings, grid, model.levels));
                  }});
  jobs.push_back({"passive", [&] {
                    return nlohmann::json(simulate_settings(model.city, model.passive_settings, grid, {}));
                  }});
  const std::vector<nlohmann::json> results =
      run_process_jobs(jobs, options.job_count, options.shows_progress);
  std::transform(results.begin(), results.end() - 2, std::back_inserter(outcomes.mesh),
                 [](const nlohmann::json& result) { return result.get<ReplayOutcome>(); });
  outcomes.operated = {results.rbegin()[1].get<ReplayOutcome>()};
  outcomes.passive = {results.back().get<ReplayOutcome>()};
  return outcomes;
}

}  // namespace

PageJson replay_period(const ReplayOptions& options) {
  const Deployment deployment(options.deployment_directory);
  RecordedPeriod period = read_recorded_period(deployment, options.period);
  const ReplayModel model = make_replay_model(deployment, options.scenario_path, period);
  const FileDescriptor lock = lock_output_directory(options.output_directory);
  refuse_earlier_files(options);
  const ReplayOutcomes outcomes =
      run_cases(options, model, make_frame_grid(period.duration_ms, model.city.sites.size()));
  PageJson replay = describe_replay(period, model, outcomes);
  write_text_file(options.output_directory / kReplayJsonName,
                  replay.dump(2, ' ', false, PageJson::error_handler_t::replace) + "\n");
  PageJson page = replay;
  page["series"] = describe_replay_series(model, outcomes);
  write_text_file(options.output_directory / kReplayPageName, format_page("replay", page));
  return replay;
}

}  // namespace stormmesh
