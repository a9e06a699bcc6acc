// A deployment that one command has opened in order to change it.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "operations/deployment/key_issuer.h"
#include "operations/deployment/rollout.h"

namespace stormmesh {

struct DeploymentEditor {
  // Throws InputError if a running program shows that `directory` is an old copy.
  DeploymentEditor(const std::filesystem::path& directory, const RolloutOptions& options);

  // Throws InputError if there is none.
  SiteIndex get_site_index(const std::string& name) const;
  bool is_revoked(size_t site) const { return deployment.get_record().sites[site].is_revoked; }

  // By site: whether the historian serves it. That includes a retired site until its removal is complete.
  std::vector<bool> list_served_sites() const;
  bool has_delivered_log(size_t site) const {
    return exists(get_delivered_path(deployment.get_site_path(site)));
  }

  // A task for each historian and each site that is in service or has a log to deliver. It completes a
  // delivery that was interrupted, and changes nothing else but the keys, to those of the record.
  std::vector<RolloutTask> make_key_tasks() const;

  FileDescriptor lock;
  Deployment deployment;
  KeyIssuer issuer;
  std::set<SiteIndex> withdrawn_sites;  // See refuse_outdated_files.
};

// Gives `target` its keys, and the version of `installed` unless they differ in something else.
template <typename Config>
void finish_target(const KeyIssuer& issuer, const Config& installed, uint32_t new_version, Config& target) {
  issuer.issue_keys(target);
  target.program.version = installed.program.version;
  if (target.list_entries() != installed.list_entries()) {
    target.program.version = new_version;
  }
}

}  // namespace stormmesh
