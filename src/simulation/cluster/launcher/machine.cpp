#include "simulation/cluster/launcher/machine.h"

#include <unistd.h>

#include <algorithm>
#include <string>

#include "services/historian/historian_reader.h"
#include "services/historian/store/database.h"
#include "simulation/cluster/secret.h"
#include "simulation/harness/historian_faults.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::cluster {
namespace {

using State = Supervisor::State;

constexpr int kMaxFailureCount = 3;
// For a process that is in a sync on a slow disk, or closing a large database.
constexpr int64_t kExitTimeoutUs = 120'000'000;

// Children get the keys of their own links, never the secret.
std::vector<std::string> list_child_environment() {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(std::string(kSecretVariable) + "=")) {
      entries.emplace_back(*entry);
    }
  }
  return entries;
}

State get_site_state(std::span<const SiteFaultEvent> events, int64_t time_ms) {
  const auto next = std::ranges::upper_bound(events, time_ms, {}, &SiteFaultEvent::time_ms);
  const ControllerFaults faults = next == events.begin() ? ControllerFaults{} : std::prev(next)->faults_after;
  return faults.is_down ? State::kDown : faults.is_paused ? State::kPaused : State::kRunning;
}

}  // namespace

Machine::Machine(const RunPlan& plan, int64_t now_ms)
    : plan_(plan), pending_events_(plan.schedule.get_events()), supervisor_(list_child_environment()) {
  if (plan.has_plant()) {
    plant_ = add_program("plant");
    plant_status_ = map_value<PlantStatus>(plan.paths.get_plant_status());
    plant_status_->is_ready = false;
  }
  if (plan.has_historian()) {
    historian_ = add_field_program("historian", plan.paths.get_historian_config());
    historian_status_ = map_value<HistorianStatus>(plan.paths.get_historian_status());
    historian_status_->is_ready = false;
    historian_status_->is_complete = false;
  }
  const bool has_kept_files = has_kernel_kept_files(plan.paths);
  for (const SiteIndex site : plan.get_local_sites()) {
    sites_.push_back(
        {site, add_field_program("controller", plan.paths.get_site_config(site), {std::to_string(site)}),
         map_value<SiteStatusPage>(plan.paths.get_site_status(site)),
         plan.schedule.collect_site_events(site)});
    reset_site_status(*sites_.back().status, has_kept_files);
  }
  record_kernel_boot(plan.paths);
  while (get_next_fault_ms() <= now_ms) {
    pending_events_ = pending_events_.subspan(1);
  }
  set_program_states(now_ms);
}

Supervisor::ProgramId Machine::add_program(std::string_view role, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {get_program_name(role), plan_.paths.get_run_directory()});
  return supervisor_.add_program(plan_.options.program_directory / get_program_name(role),
                                 std::move(arguments));
}

// The device module takes the run's directory and `arguments`.
Supervisor::ProgramId Machine::add_field_program(std::string_view role,
                                                 const std::filesystem::path& config_path,
                                                 std::vector<std::string> arguments) {
  const std::string module_name = get_program_name(role) + "-devices.so";
  arguments.insert(arguments.end(), {"--config", config_path, "--quiet", "--devices",
                                     plan_.options.program_directory / module_name});
  return add_program(role, std::move(arguments));
}

bool Machine::poll(int64_t now_ms) {
  for (; get_next_fault_ms() <= now_ms; pending_events_ = pending_events_.subspan(1)) {
    apply_fault(pending_events_.front());
  }
  const bool has_more_work = supervisor_.poll();
  check_failures(now_ms >= 0);
  return has_more_work;
}

void Machine::set_program_states(int64_t time_ms) {
  const FaultSchedule& schedule = plan_.schedule;
  if (plant_) {
    supervisor_.set_state(*plant_, schedule.is_active(FaultKind::kPlantCrash, time_ms)   ? State::kDown
                                   : schedule.is_active(FaultKind::kPlantPause, time_ms) ? State::kPaused
                                                                                         : State::kRunning);
  }
  if (historian_) {
    supervisor_.set_state(*historian_, schedule.is_historian_down(time_ms) ? State::kDown : State::kRunning);
  }
  for (const LocalSite& site : sites_) {
    supervisor_.set_state(site.program, get_site_state(site.events, time_ms));
  }
}

void Machine::apply_fault(const FaultEvent& event) {
  const bool is_start = event.phase == FaultPhase::kStart;
  const bool kills_sites = is_start && kills_controller(event.kind);
  std::vector<const LocalSite*> listed_sites;
  for (const LocalSite& site : sites_) {
    if (std::ranges::binary_search(plan_.schedule.get_fault(event).sites, site.site)) {
      listed_sites.push_back(&site);
      if (kills_sites) {
        supervisor_.set_state(site.program, State::kDown);
      }
    }
  }
  if (event.phase == FaultPhase::kSnapshot || (is_start && damages_disk(event.kind))) {
    for (const LocalSite* site : listed_sites) {
      supervisor_.wait_for_exit(site->program, kills_sites ? kExitTimeoutUs : 0);
      FileMedium medium(plan_.paths.get_site_disk(site->site));
      apply_disk_fault(medium, event, site->site, plan_.city.scenario.seed);
    }
  }
  if (is_start && plant_ && event.kind == FaultKind::kPlantCrash) {
    supervisor_.set_state(*plant_, State::kDown);
  }
  if (is_start && historian_ && kills_historian(event.kind)) {
    supervisor_.set_state(*historian_, State::kDown);
    supervisor_.wait_for_exit(*historian_, kExitTimeoutUs);
    historian_status_->is_complete = false;
    damage_historian_disk(plan_.paths.get_run_directory(), event);
  }
  set_program_states(event.time_ms);
}

void Machine::check_failures(bool has_started) const {
  const auto check_program = [&](Supervisor::ProgramId program, std::string_view role) {
    if (supervisor_.get_failure_count(program) >= kMaxFailureCount) {
      throw std::runtime_error(
          fmt::format("{} failed {} times in a row", get_program_name(role), kMaxFailureCount));
    }
  };
  if (plant_) {
    check_program(*plant_, "plant");
  }
  if (has_started) {
    return;
  }
  if (historian_) {
    check_program(*historian_, "historian");
  }
  for (const LocalSite& site : sites_) {
    check_program(site.program, "controller");
  }
}

MachineProgress Machine::read_progress() const {
  const auto is_ready = [](const LocalSite& site) { return site.status->is_ready.load(); };
  return {.is_ready = (!plant_ || plant_status_->is_ready) && (!historian_ || historian_status_->is_ready) &&
                      std::ranges::all_of(sites_, is_ready),
          .is_historian_complete = historian_ && historian_status_->is_complete,
          .acknowledgements = historian_ ? AcknowledgementProgress{historian_status_->start_ms,
                                                                   historian_status_->initial_row_count,
                                                                   historian_status_->row_count}
                                         : AcknowledgementProgress{}};
}

MachineTotals Machine::read_totals() const {
  MachineTotals totals{.plant_cpu_s = plant_ ? supervisor_.get_cpu_s(*plant_) : 0,
                       .historian_cpu_s = historian_ ? supervisor_.get_cpu_s(*historian_) : 0};
  for (const LocalSite& site : sites_) {
    const SiteProgress& progress = site.status->get_progress();
    totals.merge({.sites = progress.statistics,
                  .deadline_count = progress.deadline_count,
                  .wake_count = progress.wake_count,
                  .late_frame_count = progress.late_frame_count,
                  .controller_cpu_s = supervisor_.get_cpu_s(site.program)});
  }
  return totals;
}

SiteTiming Machine::read_site_timing() const {
  SiteTiming timing;
  for (const LocalSite& site : sites_) {
    timing.merge(site.status->timing);
  }
  return timing;
}

MachineResult Machine::stop() {
  for (const LocalSite& site : sites_) {
    supervisor_.set_state(site.program, State::kDown);
  }
  for (const std::optional<Supervisor::ProgramId>& service : {plant_, historian_}) {
    if (service) {
      supervisor_.set_state(*service, State::kRunning);
      supervisor_.wait_for_exit(*service, kExitTimeoutUs);
    }
  }
  MachineResult result;
  for (const LocalSite& site : sites_) {
    supervisor_.wait_for_exit(site.program, kExitTimeoutUs);
    const bool was_down = get_site_state(site.events, plan_.get_duration_ms() - 1) != State::kRunning;
    if ((was_down || site.status->get_progress().is_in_fallback) &&
        result.fallback_sites.size() < MachineResult::kMaxListedSiteCount) {
      result.fallback_sites.push_back(site.site);
    }
  }
  result.totals = read_totals();
  const std::filesystem::path database_path = plan_.paths.get_run_directory() / kHistorianFileName;
  if (historian_ && exists(database_path)) {
    leave_wal_mode(database_path);
    const HistorianReader reader(database_path);
    result.totals.has_historian = true;
    result.totals.record_count = reader.count_records();
    const std::vector<SiteStatus> statuses = reader.read_statuses();
    for (size_t site = 0; site < statuses.size(); ++site) {
      if (!statuses[site].is_complete && result.undrained_sites.size() < MachineResult::kMaxListedSiteCount) {
        result.undrained_sites.push_back(site);
      }
    }
  }
  return result;
}

}  // namespace stormmesh::cluster
