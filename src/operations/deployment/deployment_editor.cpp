#include "operations/deployment/deployment_editor.h"

#include "operations/deployment/field_settings.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

template <typename Config>
RolloutTask make_key_task(const DeploymentEditor& editor, const std::string& name,
                          const std::filesystem::path& path, const Config& installed) {
  const Config latest =
      exists(get_pending_path(path)) ? load_config<Config>(get_pending_path(path)) : installed;
  Config target = latest;
  finish_target(editor.issuer, latest, editor.deployment.get_record().version, target);
  return make_rollout_task(name, path, installed, target);
}

}  // namespace

DeploymentEditor::DeploymentEditor(const std::filesystem::path& directory, const RolloutOptions& options)
    : lock(lock_deployment(directory)),
      deployment(directory),
      issuer(deployment.load_root_secret(), deployment.get_record()) {
  // Keys from another secret would cut every updated program off from the rest.
  HistorianConfig historian = deployment.load_historian();
  const SecretKey installed_key = historian.copy_key;
  issuer.issue_keys(historian);
  if (historian.copy_key != installed_key) {
    throw InputError(fmt::format("{}: root.key is not the secret of this deployment", directory.string()));
  }
  for (const size_t index : deployment.list_historian_indices()) {
    update_record(deployment.get_record(), deployment.load_historian(index));
  }
  // A site's file that was copied into an old directory may be later than the record and the historians'
  // files.
  DeploymentRecord& record = deployment.get_record();
  const std::vector<RolloutTask> tasks = make_key_tasks();
  for (const RolloutTask& task : tasks) {
    record.version = std::max(record.version, task.known_version);
  }
  withdrawn_sites = refuse_outdated_files(tasks, record.calendar, options);
}

std::vector<bool> DeploymentEditor::list_served_sites() const {
  const HistorianConfig historian = deployment.load_historian();
  std::vector<bool> is_served(deployment.get_record().sites.size());
  for (size_t site = 0; site < std::min(is_served.size(), historian.sites.size()); ++site) {
    is_served[site] = !historian.sites[site].catalogue.is_retired && !is_revoked(site);
  }
  return is_served;
}

SiteIndex DeploymentEditor::get_site_index(const std::string& name) const {
  const std::optional<SiteIndex> site = deployment.find_site(name);
  if (!site) {
    throw InputError(fmt::format("{} has no site '{}'", deployment.get_directory().string(), name));
  }
  return *site;
}

std::vector<RolloutTask> DeploymentEditor::make_key_tasks() const {
  std::vector<RolloutTask> tasks;
  for (const size_t index : deployment.list_historian_indices()) {
    tasks.push_back(make_key_task(*this, get_historian_name(index), deployment.get_historian_path(index),
                                  deployment.load_historian(index)));
  }
  const std::vector<bool> is_served = list_served_sites();
  for (const ControllerConfig& config : deployment.load_sites()) {
    const SiteIndex site = config.site.site;
    if (config.state == ServiceState::kRetired ? is_served[site] && !has_delivered_log(site)
                                               : !is_revoked(site)) {
      tasks.push_back(make_key_task(*this, config.name, deployment.get_site_path(site), config));
    }
  }
  return tasks;
}

}  // namespace stormmesh
