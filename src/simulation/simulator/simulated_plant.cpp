#include "simulation/simulator/simulated_plant.h"

#include <algorithm>
#include <utility>

#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

std::filesystem::path get_journal_path(const RunOptions& options) {
  return options.output_directory / kStateDirectoryName / "plant.journal";
}

}  // namespace

SimulatedPlant::SimulatedPlant(std::unique_ptr<Plant> plant, const City& city, const RunOptions& options,
                               const FaultSchedule& schedule, WorkerPool& pool)
    : city_(city),
      options_(options),
      schedule_(schedule),
      plant_(std::move(plant)),
      recorder_(options.output_directory, city),
      pending_events_(schedule.get_events()) {
  if (std::ranges::count(pending_events_, FaultKind::kPlantCrash, &FaultEvent::kind) > 0) {
    create_directories(get_journal_path(options).parent_path());
    journal_.emplace(*plant_, get_journal_path(options));
  } else if (time_ms_ == 0) {
    plant_->warm_up(&pool);
  }
  apply_faults();
}

void SimulatedPlant::apply_command(SiteIndex site, const Command& command, int64_t now_ms) {
  if (is_reachable_) {
    journal_ ? journal_->apply_command(site, command, now_ms) : plant_->apply_command(site, command, now_ms);
  }
}

uint32_t SimulatedPlant::increment_boot_count(SiteIndex site) {
  return journal_ ? journal_->increment_boot_count(site) : plant_->increment_boot_count(site);
}

void SimulatedPlant::record_synced_key(SiteIndex site, RecordKey key) {
  journal_ ? journal_->record_synced_key(site, key) : plant_->record_synced_key(site, key);
}

void SimulatedPlant::move_water(WorkerPool& pool) {
  if (!is_finished()) {
    journal_ ? journal_->advance() : plant_->advance(&pool);
  }
}

void SimulatedPlant::start_next_period() {
  time_ms_ += kSamplePeriod.count();
  apply_faults();
}

void SimulatedPlant::record(MeshSnapshot mesh) {
  recorder_.record(*plant_, std::move(mesh));
  if (is_finished()) {
    recorder_.flush();
  } else if (journal_ && time_ms_ % JournaledPlant::kCheckpointPeriodMs == 0) {
    journal_->write_checkpoint();
  }
}

void SimulatedPlant::apply_faults() {
  for (; !pending_events_.empty() && pending_events_.front().time_ms <= time_ms_;
       pending_events_ = pending_events_.subspan(1)) {
    const FaultEvent& event = pending_events_.front();
    is_reachable_ = !schedule_.is_plant_down(time_ms_);
    if (event.kind == FaultKind::kPlantCrash && event.phase == FaultPhase::kStart) {
      // A real process commits after every advance; only the last of those commits matters here.
      journal_->commit();
      journal_.reset();
      const std::vector site_order(plant_->get_site_order().begin(), plant_->get_site_order().end());
      plant_.reset();  // EPA SWMM holds one model at a time.
      plant_ = make_plant(city_, options_, site_order);
      journal_.emplace(*plant_, get_journal_path(options_));
    }
  }
}

}  // namespace stormmesh
