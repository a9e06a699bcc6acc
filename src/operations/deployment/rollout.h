// Brings running programs to new configurations, each once its prerequisites hold.
//
// A program's file in the deployment is what it has confirmed. A text is saved beside that file before it is
// sent, so after any interruption the program runs one of the two.
#pragma once

#include <filesystem>
#include <functional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "operations/deployment/management_client.h"
#include "operations/deployment/rollout_order.h"

namespace stormmesh {

struct RolloutOptions {
  double wait_s = 30;       // Real seconds without progress before giving up on silent programs.
  bool is_offline = false;  // No program is running, so only the files change.
  std::function<void(const std::string& line)> report_progress;
};

struct RolloutTask {
  std::string name;
  std::filesystem::path path;
  LinkPeer link;  // By the installed configuration.
  SocketAddress new_address;
  std::string text;
  uint64_t digest = 0;
  uint64_t installed_digest = 0;
  uint32_t known_version = 0;  // The highest program.version of the file and the pending text.
  bool awaits_log = false;     // The site retires, and has yet to show that its log is delivered.
  bool is_confirmed = false;   // The file has this digest already, and no other text is pending.
  std::vector<Prerequisite> prerequisites;  // One for a program without a task holds.
  Duration delay{0};                        // From the time when all of them hold.
};

std::filesystem::path get_pending_path(const std::filesystem::path& path);
// This file exists once a retired site has nothing more to deliver.
std::filesystem::path get_delivered_path(const std::filesystem::path& path);

template <typename Config>
RolloutTask make_rollout_task(const std::string& name, const std::filesystem::path& path,
                              const Config& installed, const Config& target) {
  const std::vector<ConfigEntry> entries = target.list_entries();
  const std::vector<ConfigEntry> installed_entries = installed.list_entries();
  const bool has_pending_text = exists(get_pending_path(path));
  const uint32_t pending_version =
      has_pending_text ? load_config<Config>(get_pending_path(path)).program.version : 0;
  return {.name = name,
          .path = path,
          .link = make_client_link(kCommissionerId, installed.program, installed.links),
          .new_address = target.program.address,
          .text = format_entries(entries),
          .digest = compute_digest(entries),
          .installed_digest = compute_digest(installed_entries),
          .known_version = std::max(installed.program.version, pending_version),
          .is_confirmed = entries == installed_entries && !has_pending_text};
}

// Asks each program briefly, and changes nothing. Throws InputError if one runs a later version than its task
// knows. Returns the sites that run their task's file and report its version as withdrawn.
std::set<SiteIndex> refuse_outdated_files(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                          const RolloutOptions& options);

// Waits until the historian has all that the sites of `tasks` have logged so far. Returns a line for each
// site that does not get there.
std::vector<std::string> wait_for_uploads(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                          const RolloutOptions& options);

// Waits until each site of `tasks`, whose file has the mode `shadow`, drives no actuator. A silent one counts
// only if it is in `changed_sites`. Returns a line for each site that does not get there.
std::vector<std::string> wait_for_returns(std::span<const RolloutTask> tasks,
                                          const std::set<SiteIndex>& changed_sites, const Calendar& calendar,
                                          const RolloutOptions& options);

// Returns a line for each site of `tasks` that runs in shadow mode because of its PLC or a withdrawn file. It
// waits for the boot of those in `changed_sites`. One of those or of `driving_sites` that has not booted is
// reported as progress.
std::vector<std::string> list_plc_defects(std::span<const RolloutTask> tasks,
                                          const std::set<SiteIndex>& changed_sites,
                                          const std::set<SiteIndex>& driving_sites, const Calendar& calendar,
                                          const RolloutOptions& options);

// Asks briefly.
bool is_program_answering(const RolloutTask& task, const Calendar& calendar);

// Waits until each historian of `kept_tasks` has copied the whole store of the one of `removed_task` in that
// one's present boot. With `needs_replicas`, that one must have read its replicas. `is_long_wait` allows for
// a large copy. Returns the cause for each task that does not get there.
std::vector<std::pair<const RolloutTask*, std::string>> wait_for_peer_copies(
    std::span<const RolloutTask> kept_tasks, const RolloutTask& removed_task, bool needs_replicas,
    bool is_long_wait, const Calendar& calendar, const RolloutOptions& options);

// Returns whether the program runs the configuration of `task` and reaches Readiness::kSettled in time.
bool wait_until_settled(const RolloutTask& task, const Calendar& calendar, const RolloutOptions& options);

// Sets `is_confirmed` of each task that succeeds, and returns a line for each other one that says why.
std::vector<std::string> run_rollout(std::span<RolloutTask> tasks, const Calendar& calendar,
                                     const RolloutOptions& options);

// Restarts the programs of `tasks` one at a time. Skips a silent one, and stops at one that does not come
// back. Returns a line for each such program.
std::vector<std::string> run_rolling_restart(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                             const RolloutOptions& options);

}  // namespace stormmesh
