#include "simulator/simulator.h"

#include <chrono>
#include <optional>
#include <utility>

#include "audit/evidence_seal.h"
#include "audit/manifest.h"
#include "baselines/equal_filling.h"
#include "harness/run_directory.h"
#include "harness/trace_export.h"
#include "simulator/simulated_mesh.h"
#include "support/progress_bar.h"
#include "support/text_file.h"
#include "support/worker_pool.h"

namespace stormmesh {
namespace {

// The plant under a yardstick policy: no controllers, and so no faults but those of its devices.
RunSummary run_yardstick(const City& city, const RunOptions& options, Plant& plant,
                         EqualFilling* equal_filling, WorkerPool& pool, ProgressBar& progress) {
  PlantRecorder recorder(options.output_directory, city);
  plant.warm_up(&pool);
  recorder.record(plant);
  while (!plant.is_finished()) {
    if (equal_filling != nullptr) {
      equal_filling->issue_commands(plant);
    }
    plant.advance(&pool);
    recorder.record(plant);
    progress.update(plant.get_time_ms());
  }
  recorder.flush();
  RunSummary summary = summarise_plant(city, options, plant);
  summary.sites.decision_count = equal_filling != nullptr ? equal_filling->get_decision_count() : 0;
  return summary;
}

RunSummary run_closed_loop(const City& city, const RunOptions& options, std::unique_ptr<Plant> new_plant,
                           const Commissioning& commissioning, WorkerPool& pool, ProgressBar& progress) {
  const FaultSchedule schedule(city.scenario.faults);
  SimulatedPlant plant(std::move(new_plant), city, options, schedule, pool);
  SimulatedMesh mesh(city, commissioning, schedule, options.output_directory, plant, pool);
  const auto run_period = [&] {
    mesh.run_period();
    plant.advance(pool);
    if (options.observe_period) {
      options.observe_period(plant.get_time_ms());
    }
    progress.update(plant.get_time_ms());
  };

  plant.record({.site_activities = std::vector(city.sites.size(), SiteActivity::kLocal)});
  while (!plant.is_finished()) {
    run_period();
    plant.record(plant.is_frame_due() ? mesh.take_snapshot() : MeshSnapshot{});
  }
  RunSummary summary = summarise_plant(city, options, plant.get_plant());
  summary.fallback_sites = mesh.list_fallback_sites();

  const int64_t storm_end_ms = plant.get_time_ms();
  while (!mesh.is_drained() &&
         plant.get_time_ms() <
             schedule.find_recovery_ms(storm_end_ms, plant.get_time_ms()) + kDrainTimeoutMs) {
    run_period();
  }
  summary.drain_s = static_cast<double>(plant.get_time_ms() - storm_end_ms) / 1000;
  mesh.finish(summary);
  return summary;
}

// Everything that can reject the input comes before the output directory is touched.
struct PreparedRun {
  std::optional<Commissioning> commissioning;
  std::optional<EqualFilling> equal_filling;
  std::unique_ptr<Plant> plant;
  AuditManifest manifest;

  PreparedRun(const City& city, const RunOptions& options) {
    if (has_controllers(options.policy)) {
      commissioning.emplace(
          commission_city(city, options.policy == Policy::kMesh ? SiteMode::kMesh : SiteMode::kLocal));
    } else if (options.policy == Policy::kEqualFilling) {
      equal_filling.emplace(city);
    }
    plant = make_plant(city, options,
                       commissioning ? order_depth_first(commissioning->topology) : std::vector<SiteIndex>());
    manifest = make_audit_manifest(city, commissioning ? commissioning->sites : std::span<const SiteConfig>(),
                                   options.plant == PlantBackend::kNative);
    manifest.has_real_disks = false;
  }
};

RunSummary run_storm(const City& city, const RunOptions& options, PreparedRun& run) {
  WorkerPool pool(options.thread_count);
  ProgressBar progress(convert_to_ms(city.model.options.duration_s), options.shows_progress);
  if (run.commissioning) {
    return run_closed_loop(city, options, std::move(run.plant), *run.commissioning, pool, progress);
  }
  return run_yardstick(city, options, *run.plant, run.equal_filling ? &*run.equal_filling : nullptr, pool,
                       progress);
}

}  // namespace

RunSummary simulate(const City& city, const RunOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::filesystem::path& directory = options.output_directory;
  PreparedRun run(city, options);
  const RunDirectory claim(directory, describe_run("run", city, options), options.replaces_output);
  write_audit_manifest(directory, run.manifest);

  RunSummary summary = run_storm(city, options, run);

  seal_evidence(directory);
  if (options.writes_trace) {
    export_trace(directory, city);
  }
  summary.audit = audit_run(std::span(&directory, 1), options.thread_count);
  summary.wall_s = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  write_text_file(directory / kSummaryFileName, format_summary_json(summary));
  return summary;
}

}  // namespace stormmesh
