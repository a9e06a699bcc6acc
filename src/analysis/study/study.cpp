#include "analysis/study/study.h"

#include <fmt/format.h>

#include "analysis/harm/baseline_runs.h"
#include "analysis/study/hydrology_pass.h"
#include "analysis/study/rain_description.h"
#include "analysis/study/segment_scheduler.h"
#include "analysis/study/study_answers.h"
#include "model/commissioning/tuning_reader.h"
#include "model/plant/warnings.h"
#include "platform/support/progress_bar.h"
#include "platform/support/text_file.h"
#include "simulation/harness/run_directory.h"
#include "simulation/simulator/simulation.h"

namespace stormmesh {
namespace {

constexpr int kStudyFormatVersion = 1;

City load_checked_city(const StudyOptions& options) {
  City city = load_city(options.scenario_path, options.overrides);
  require_treatment(city);
  read_control_tuning(city.scenario);
  make_hydraulics(city, PlantBackend::kNative, PlantUse::kControlled);  // Throws if it cannot run the model.
  print_warnings(list_input_warnings(city, PlantBackend::kNative));
  resolve_record_weather(city);
  return city;
}

class Study {
 public:
  explicit Study(const StudyOptions& options)
      : options_(options),
        city_(load_checked_city(options)),
        wet_weather_(find_wet_weather(city_.model)),
        cut_times_ms_(list_cut_times_ms(city_, wet_weather_, options.segment_h)),
        directory_(options.output_directory, city_, options.replaces_output),
        results_(directory_.read_results()),
        hydrology_(city_, cut_times_ms_, directory_, options.job_count) {}

  PageJson run_to_end() {
    hydrology_.ensure_progress();
    const std::shared_ptr<const Commissioning> commissioning =
        commission_for_policy(city_, Policy::kMesh, options_.job_count);
    controlled_policy_ = can_command_actuator(city_, commissioning.get()) ? Policy::kMesh : Policy::kPassive;
    executor_ = options_.scheduler_address.empty()
                    ? make_local_executor(city_, commissioning, directory_, options_.job_count)
                    : make_dask_executor(city_, options_.overrides, directory_, options_.scheduler_address);
    if (!results_.empty() && options_.shows_progress) {
      fmt::print(stderr, "Resuming the study, with {} segments finished\n", results_.size());
    }
    run_segments([this] { return list_missing_segments(); });
    const std::vector<StormPeriod> periods = list_storm_periods(city_.model);
    const RecordTotals passive =
        join_segments(city_, periods, plan_policy(Policy::kPassive).segments, results_);
    const RecordTotals mesh =
        join_segments(city_, periods, plan_policy(controlled_policy_).segments, results_);
    PageJson study = describe_method();
    study["storm_count"] = periods.size() - (has_dry_start(city_.model) ? 1 : 0);
    HarmVerdict verdict = judge_record({mesh.summary, passive.summary});
    verdict.is_yearly = false;  // Its text would otherwise list every outfall of every year.
    study["harm"] = verdict;
    study.update(describe_study_answers(city_, passive, mesh));
    add_rain_description(city_, periods, study);
    write_files(study, passive, mesh);
    return study;
  }

 private:
  SegmentPlan plan_policy(Policy policy) const {
    return plan_segments(policy, cut_times_ms_, results_, {cut_tolerance_percent_ / 100, pump_phase_ml_});
  }

  std::vector<Segment> list_missing_segments() const {
    std::vector<Segment> segments = plan_policy(Policy::kPassive).missing_segments;
    if (controlled_policy_ == Policy::kMesh) {
      std::ranges::copy(plan_policy(Policy::kMesh).missing_segments, std::back_inserter(segments));
    }
    return segments;
  }

  void run_segments(const SegmentScheduler::SegmentLister& list_segments) {
    const CostEstimator estimator(wet_weather_);
    std::optional<ProgressBar> progress;
    SegmentScheduler(*executor_, hydrology_, estimator, directory_, results_)
        .run_segments(list_segments, [&](double finished_fraction) {
          const auto time_ms =
              static_cast<int64_t>(finished_fraction * static_cast<double>(cut_times_ms_.back()));
          if (!progress) {
            progress.emplace(cut_times_ms_.back(), options_.shows_progress, time_ms);
          }
          progress->update(time_ms);
        });
  }

  // Water that control holds when the record ends is judged after the last segments have drained.
  HarmVerdict judge_record(JudgedRuns runs) {
    if (HarmVerdict verdict = judge_harm(runs); !verdict.needs_longer_runs) {
      return verdict;
    }
    const auto get_last_segment = [&](Policy policy, bool has_extra_drain) {
      Segment segment = plan_policy(policy).segments.back();
      segment.has_extra_drain = has_extra_drain;
      return segment;
    };
    run_segments([&] {
      std::vector segments{get_last_segment(Policy::kMesh, true), get_last_segment(Policy::kPassive, true)};
      std::erase_if(segments, [&](const Segment& segment) { return results_.contains(segment); });
      return segments;
    });
    const auto extend_summary = [&](Policy policy, nlohmann::json summary) {
      for (const char* key : {"inflow_ml", "final_storage_ml"}) {
        const auto get_ml = [&](bool has_extra_drain) {
          return results_.at(get_last_segment(policy, has_extra_drain)).summary["water"][key].get<int64_t>();
        };
        summary["water"][key] = summary["water"][key].get<int64_t>() + get_ml(true) - get_ml(false);
      }
      return summary;
    };
    runs.longer_run = extend_summary(Policy::kMesh, runs.run);
    runs.longer_passive = extend_summary(Policy::kPassive, runs.passive);
    return judge_harm(runs);
  }

  PageJson describe_method() const {
    return {{"format_version", kStudyFormatVersion},
            {"scenario", options_.scenario_path.stem().string()},
            {"seed", city_.scenario.seed},
            {"start_unix_s", compute_utc_start_s(city_)},
            {"duration_s", city_.model.options.duration_s},
            {"has_control", controlled_policy_ == Policy::kMesh},
            {"has_coupled_hydrology", has_coupled_hydrology(city_.model)},
            {"min_counted_flow_lps", kMinCountedFlowLps},
            {"cut_tolerance_percent", cut_tolerance_percent_},
            {"pump_phase_ml", pump_phase_ml_}};
  }

  void write_files(const PageJson& study, const RecordTotals& passive, const RecordTotals& mesh) {
    const std::filesystem::path& path = directory_.get_path();
    write_text_file(path / kAnnualFileName, fmt::format("policy,{}{}{}", AnnualSpill::kHeader,
                                                        format_rows(passive.annual_spills, "passive,"),
                                                        format_rows(mesh.annual_spills, "mesh,")));
    write_text_file(path / kStudyJsonName,
                    study.dump(2, ' ', false, PageJson::error_handler_t::replace) + "\n");
    write_text_file(path / kStudyPageName, format_page("study", study));
    hydrology_.kill_process();
    directory_.remove_working_files();
  }

  const StudyOptions& options_;
  const City city_;
  const RainRecord wet_weather_;
  const std::vector<int64_t> cut_times_ms_;
  const double cut_tolerance_percent_ =
      options_.cut_tolerance_percent.value_or(choose_cut_tolerance_percent(city_));
  const double pump_phase_ml_ = compute_pump_phase_ml(city_.model);
  const StudyDirectory directory_;
  SegmentResults results_;
  HydrologyWorker hydrology_;
  std::unique_ptr<SegmentExecutor> executor_;
  Policy controlled_policy_ = Policy::kMesh;  // kPassive if no actuator is under control.
};

}  // namespace

PageJson run_study(const StudyOptions& options) { return Study(options).run_to_end(); }

bool has_broken_promise(const PageJson& study) {
  return std::ranges::any_of(study["policies"], [](const PageJson& policy) {
    return std::ranges::any_of(policy["promises"],
                               [](const PageJson& promise) { return promise["violation_count"] > 0; });
  });
}

}  // namespace stormmesh
