#include "operations/deployment/operations.h"

#include <ctime>

#include "operations/deployment/deployment_editor.h"
#include "operations/deployment/network_file.h"
#include "operations/deployment/planner.h"
#include "operations/deployment/scenario_file.h"
#include "operations/deployment/storage_file.h"
#include "operations/deployment/upload_routes.h"
#include "platform/drivers/entropy.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// In real time, periods such as the log's quarter-hours then fall on the clock's.
Calendar make_calendar(double clock_speed) {
  constexpr int64_t kDayS = 86'400;
  const int64_t now_s = std::time(nullptr);
  return {clock_speed == 1 ? now_s - now_s % kDayS : now_s, clock_speed};
}

// The defaults that were taken, as a file to edit.
std::string format_default_settings(std::span<const ControllerConfig> sites) {
  FieldSettings settings;
  for (const ControllerConfig& site : sites) {
    settings.sites[site.name] = {site.program.address, PlcSettings{.tcp = site.modbus.tcp}};
  }
  return "# Addresses and register maps. `stormmesh apply` rolls out changes; docs/plc.md lists the keys.\n" +
         format_entries(settings.list_entries());
}

std::vector<std::string> deliver_keys(const DeploymentEditor& editor, const RolloutOptions& options) {
  std::vector<RolloutTask> tasks = editor.make_key_tasks();
  editor.deployment.save_record();
  return run_rollout(tasks, editor.deployment.get_record().calendar, options);
}

// The historian would discard what is still in a spool with an old tag. A site without a route cannot be
// waited for, and sends those records again from its ring.
std::vector<std::string> drain_spools(const DeploymentEditor& editor, const RolloutOptions& options) {
  options.report_progress("Waiting for the records that were sent with the old keys");
  const auto routes = find_upload_routes(editor.deployment.load_sites(), editor.list_served_sites());
  std::vector<RolloutTask> tasks = editor.make_key_tasks();
  std::erase_if(tasks, [&](const RolloutTask& task) {
    return !find_historian_index(task.link.id) && routes[task.link.id].empty();
  });
  return wait_for_uploads(tasks, editor.deployment.get_record().calendar, options);
}

std::vector<size_t> count_hops_to_root(std::span<const ControllerConfig> sites) {
  std::vector<size_t> counts(sites.size());
  for (size_t site = 0; site < sites.size(); ++site) {
    for (SiteIndex next = sites[site].get_parent(); next != kNoSite && counts[site] < sites.size();
         next = sites[next].get_parent()) {
      ++counts[site];
    }
  }
  return counts;
}

}  // namespace

StoragePlan commission_deployment(const City& city, const std::filesystem::path& directory,
                                  const std::filesystem::path& settings_path, double clock_speed) {
  if (exists(directory) && !(is_directory(directory) && is_empty(directory))) {
    throw InputError(fmt::format("--out {} {}", directory.string(),
                                 Deployment::is_deployment(directory)
                                     ? "holds a deployment already; `stormmesh apply` changes it"
                                     : "is not an empty directory"));
  }
  Deployment deployment(directory, {.deployment_id = static_cast<uint32_t>(draw_nonce()),
                                    .calendar = make_calendar(clock_speed)});
  deployment.get_record().set_scenario(city);
  const std::string settings_text =
      settings_path.empty() ? "" : read_text_file(settings_path, kMaxConfigBytes);
  const FieldSettings settings = FieldSettings::parse_text(settings_text, settings_path);
  if (!settings_path.empty() && settings.sites.empty()) {
    throw InputError(settings_path, 1, "sites is missing");
  }
  StoragePlan storage_plan;
  std::vector<ControllerConfig> sites =
      plan_sites(city, settings, settings_path, {}, deployment.get_record(), &storage_plan);

  deployment.create_root_secret();
  const KeyIssuer issuer(deployment.load_root_secret(), deployment.get_record());
  for (ControllerConfig& site : sites) {
    issuer.issue_keys(site);
    write_private_file(deployment.get_site_path(site.site.site), format_entries(site.list_entries()));
  }
  for (const auto& [index, historian_settings] : settings.list_historians()) {
    HistorianConfig historian = plan_historian(deployment.get_record(), settings, index, sites, sites);
    issuer.issue_keys(historian);
    write_private_file(deployment.get_historian_path(index), format_entries(historian.list_entries()));
  }
  write_private_file(deployment.get_field_settings_path(),
                     settings_path.empty() ? format_default_settings(sites) : settings_text);
  save_network(deployment.get_network_path(), city);
  save_scenario_files(deployment, city);
  save_storage_plan(directory, storage_plan);
  sync_directory_tree(directory);
  deployment.save_record();
  return storage_plan;
}

std::vector<std::string> revoke_site(const std::filesystem::path& directory, const std::string& name,
                                     const RolloutOptions& options) {
  DeploymentEditor editor(directory, options);
  DeploymentRecord& record = editor.deployment.get_record();
  if (DeployedSite& site = record.sites[editor.get_site_index(name)]; !site.is_revoked) {
    site.is_revoked = true;
    ++site.revocation_count;
    ++record.version;
  }
  return deliver_keys(editor, options);
}

std::vector<std::string> rotate_keys(const std::filesystem::path& directory, const RolloutOptions& options) {
  DeploymentEditor editor(directory, options);
  DeploymentRecord& record = editor.deployment.get_record();
  uint16_t& current = record.key_generation;
  uint16_t& alternate = record.alternate_key_generation;
  // Every program finishes one step before any starts the next, so any two of them share a key.
  std::vector<std::string> problems = deliver_keys(editor, options);
  for (bool is_last_step = false; problems.empty() && !is_last_step;) {
    is_last_step = alternate < current;
    if (alternate == current) {
      options.report_progress(fmt::format("Step 1 of 3: accept generation {}", ++alternate));
    } else if (alternate > current) {
      std::swap(current, alternate);
      options.report_progress(fmt::format("Step 2 of 3: send with generation {}", current));
    } else {
      if (problems = drain_spools(editor, options); !problems.empty()) {
        break;
      }
      options.report_progress(
          fmt::format("Step 3 of 3: refuse generation {}", std::exchange(alternate, current)));
    }
    ++record.version;
    problems = deliver_keys(editor, options);
  }
  if (problems.empty()) {
    options.report_progress(
        "A `watch` that can read a historian's own file takes the new keys from it. The historians refuse "
        "every other copy of this directory until you replace it.");
  }
  return problems;
}

std::vector<std::string> restart_programs(const std::filesystem::path& directory,
                                          const RolloutOptions& options) {
  const DeploymentEditor editor(directory, options);
  // A site that has rebooted holds nothing until its parent grants again, which a parent that has just
  // rebooted cannot do. So branches go first; see journal/rollout.md.
  const std::vector<size_t> hop_counts = count_hops_to_root(editor.deployment.load_sites());
  std::vector<RolloutTask> tasks = editor.make_key_tasks();
  std::ranges::stable_sort(tasks, std::greater(), [&](const RolloutTask& task) {
    return find_historian_index(task.link.id) ? SIZE_MAX : hop_counts[task.link.id];
  });
  return run_rolling_restart(tasks, editor.deployment.get_record().calendar, options);
}

}  // namespace stormmesh
