#include "operations/deployment/rollout.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "platform/support/file.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

// Well above the longest period for which a lease of an earlier boot can last.
constexpr Duration kMaxSettlingTime = std::chrono::minutes(30);

constexpr int64_t kAddressTurnUs = 1'000'000;
// Programs that need no change get this long to show what they run.
constexpr int64_t kSurveyTimeoutUs = 1'000'000;
// Ends ProgramStatus::plc_defect if the PLC or a historian retains a later version than the site runs.
constexpr std::string_view kWithdrawnDefectSuffix = "is withdrawn; run `stormmesh apply`";

int64_t get_silence_timeout_us(const RolloutOptions& options) { return std::llround(options.wait_s * 1e6); }

int64_t get_settling_timeout_us(const Calendar& calendar, const RolloutOptions& options) {
  return std::max(get_silence_timeout_us(options), calendar.convert_to_real_us(kMaxSettlingTime));
}

ManagementClient make_client(std::span<const RolloutTask> tasks, const Calendar& calendar) {
  std::vector<LinkPeer> links;
  std::ranges::transform(tasks, std::back_inserter(links), &RolloutTask::link);
  return {links, calendar};
}

std::string describe_silence(const RolloutTask& task) {
  return fmt::format("{} does not answer at {}", task.name,
                     format_address(task.link.address.value_or(SocketAddress{})));
}

// A change by hand keeps the version, and an old disk has an earlier one.
bool is_outdated(const RolloutTask& task, const ProgramStatus& status) {
  return status.running_version > task.known_version && status.running_digest != task.digest;
}

std::string describe_outdated_file(const RolloutTask& task, const ProgramStatus& status) {
  return fmt::format(
      "{} runs version {}, but {} has version {}: this is an old copy of the deployment's directory",
      task.name, status.running_version, task.path.string(), task.known_version);
}

void save_confirmed_text(RolloutTask& task) {
  write_private_file(get_pending_path(task.path), task.text);
  rename(get_pending_path(task.path), task.path);
  sync_parent_directory(task.path);
  task.is_confirmed = true;
}

class Rollout {
 public:
  Rollout(std::span<RolloutTask> tasks, const Calendar& calendar, const RolloutOptions& options)
      : tasks_(tasks),
        options_(options),
        calendar_(calendar),
        client_(make_client(tasks, calendar)),
        silence_timeout_us_(get_silence_timeout_us(options)),
        settling_timeout_us_(get_settling_timeout_us(calendar, options)) {
    for (const RolloutTask& task : tasks) {
      task_by_id_[task.link.id] = &task;
    }
  }

  std::vector<std::string> run() {
    for (int64_t progress_us = read_monotonic_us(), timeout_us = 0; timeout_us >= 0;) {
      const bool has_progress = client_.receive_answers();
      progress_us = has_progress ? read_monotonic_us() : progress_us;
      timeout_us = -1;
      for (RolloutTask& task : tasks_) {
        advance_task(task);
        progress_us = is_delayed(task) ? read_monotonic_us() : progress_us;
        if (!task.is_confirmed && !refusals_.contains(task.link.id)) {
          timeout_us =
              std::max(timeout_us, awaits_settling(task) ? settling_timeout_us_ : silence_timeout_us_);
        } else if (task.is_confirmed && task.awaits_log) {
          timeout_us = std::max(timeout_us, is_settling(task) ? settling_timeout_us_ : silence_timeout_us_);
        } else if (client_.find_status(task.link.id) == nullptr) {
          timeout_us = std::max(timeout_us, kSurveyTimeoutUs);
        }
      }
      timeout_us -= read_monotonic_us() - progress_us;
    }
    std::vector<std::string> problems;
    for (const RolloutTask& task : tasks_) {
      if (!task.is_confirmed || task.awaits_log) {
        problems.push_back(describe_problem(task));
      }
    }
    return problems;
  }

 private:
  Milestone get_milestone(const RolloutTask& task) const {
    const ProgramStatus* status = client_.find_status(task.link.id);
    if (status == nullptr) {
      return task.is_confirmed ? Milestone::kInstalled : Milestone::kNone;
    }
    if (status->running_digest != task.digest) {
      return Milestone::kAnswering;
    }
    return status->readiness == Readiness::kSettled && !task.awaits_log ? Milestone::kSettled
                                                                        : Milestone::kInstalled;
  }

  const RolloutTask* find_blocker(const RolloutTask& task) const {
    for (const Prerequisite& prerequisite : task.prerequisites) {
      const auto other = task_by_id_.find(prerequisite.program);
      if (other != task_by_id_.end() && get_milestone(*other->second) < prerequisite.milestone) {
        return other->second;
      }
    }
    return nullptr;
  }

  bool is_settling(const RolloutTask& task) const {
    const ProgramStatus* status = client_.find_status(task.link.id);
    return task.is_confirmed && status != nullptr && status->readiness == Readiness::kWorking;
  }

  bool awaits_settling(const RolloutTask& task) const {
    const RolloutTask* blocker = find_blocker(task);
    return blocker != nullptr && is_settling(*blocker);
  }

  void advance_task(RolloutTask& task) {
    const EndpointId id = task.link.id;
    const ProgramStatus* status = client_.find_status(id);
    // A machine may have moved before or after its address is changed here, so requests alternate between
    // both.
    if (task.link.address != task.new_address) {
      const bool is_new_turn = read_monotonic_us() / kAddressTurnUs % 2 == 0;
      client_.set_address(id, is_new_turn ? task.new_address : task.link.address.value_or(task.new_address));
    }
    if (status == nullptr) {
      client_.send_request(id);
    } else if (status->running_digest == task.digest) {
      confirm_task(task);
      confirm_delivery(task, *status);
    } else if (is_outdated(task, *status)) {
      throw std::runtime_error(describe_outdated_file(task, *status));
    } else if (task.is_confirmed) {
      task.is_confirmed = false;
      options_.report_progress(fmt::format("{} does not run what {} holds", task.name, task.path.string()));
    } else if (!status->refusal.empty()) {
      refusals_[id] = status->refusal;
      if (status->running_digest == task.installed_digest) {
        remove(get_pending_path(task.path));
      }
    } else if (const RolloutTask* blocker = find_blocker(task)) {
      // An unconfirmed one has requests of its own, which these would crowd out.
      if (blocker->is_confirmed) {
        client_.send_request(blocker->link.id);
      }
      if (awaits_settling(task) && announced_waits_.insert(blocker->link.id).second) {
        options_.report_progress(fmt::format("{} waits for {} to settle", task.name, blocker->name));
      }
    } else {
      start_delay(task);
      if (!is_delayed(task)) {
        send_chunk(task, *status);
      }
    }
  }

  void start_delay(const RolloutTask& task) {
    const int64_t end_us = read_monotonic_us() + calendar_.convert_to_real_us(task.delay);
    if (task.delay > Duration(0) && delay_ends_us_.try_emplace(task.link.id, end_us).second) {
      options_.report_progress(
          fmt::format("{} waits {} s for its branches' loans to end", task.name, task.delay.count() / 1000));
    }
  }

  bool is_delayed(const RolloutTask& task) const {
    const auto end = delay_ends_us_.find(task.link.id);
    return end != delay_ends_us_.end() && read_monotonic_us() < end->second;
  }

  void send_chunk(const RolloutTask& task, const ProgramStatus& status) {
    if (started_ids_.insert(task.link.id).second) {
      write_private_file(get_pending_path(task.path), task.text);
    }
    const size_t offset =
        status.received_digest == task.digest ? std::min(status.received_size, task.text.size()) : 0;
    client_.send_request(task.link.id,
                         {.kind = ManagementRequest::Kind::kInstall,
                          .new_digest = task.digest,
                          .total_size = task.text.size(),
                          .offset = offset,
                          .chunk = task.text.substr(offset, ManagementRequest::kMaxChunkBytes)});
  }

  void confirm_task(RolloutTask& task) const {
    if (!task.is_confirmed) {
      save_confirmed_text(task);
      options_.report_progress(task.name + " updated");
    }
  }

  // The file precedes any change of the site's neighbours, after which it could show its delivery no more.
  void confirm_delivery(RolloutTask& task, const ProgramStatus& status) {
    if (task.awaits_log && status.readiness == Readiness::kSettled) {
      write_private_file(get_delivered_path(task.path), "");
      task.awaits_log = false;
      options_.report_progress(task.name + " has delivered its log");
    } else if (task.awaits_log) {
      client_.send_request(task.link.id);
    }
  }

  std::string describe_problem(const RolloutTask& task) const {
    if (task.is_confirmed) {
      return fmt::format(
          "{} has not delivered its log: it is silent, has no PLC or does not reach the historian. `revoke` "
          "gives up the rest of that log",
          task.name);
    }
    if (const auto refusal = refusals_.find(task.link.id); refusal != refusals_.end()) {
      return fmt::format("{} refused its configuration: {}", task.name, refusal->second);
    }
    const RolloutTask* blocker = find_blocker(task);
    if (blocker == nullptr || client_.find_status(task.link.id) == nullptr) {
      return describe_silence(task);
    }
    return fmt::format("{} waits for {}{}", task.name, blocker->name,
                       blocker->is_confirmed ? ", which is silent, has no PLC or has not settled" : "");
  }

  std::span<RolloutTask> tasks_;
  const RolloutOptions& options_;
  const Calendar& calendar_;
  ManagementClient client_;
  int64_t silence_timeout_us_;
  int64_t settling_timeout_us_;
  std::map<EndpointId, const RolloutTask*> task_by_id_;
  std::map<EndpointId, std::string> refusals_;
  std::map<EndpointId, int64_t> delay_ends_us_;
  std::set<EndpointId> started_ids_;
  std::set<EndpointId> announced_waits_;
};

// Sends the requests of `make_request` until it returns none. Returns false after a timeout.
bool exchange_until_done(
    ManagementClient& client, EndpointId id, double timeout_s,
    const std::function<std::optional<ManagementRequest>(const ProgramStatus&)>& make_request) {
  const int64_t end_us = read_monotonic_us() + std::llround(timeout_s * 1e6);
  do {
    const ProgramStatus* status = client.find_status(id);
    const std::optional<ManagementRequest> request =
        status == nullptr ? ManagementRequest{} : make_request(*status);
    if (!request) {
      return true;
    }
    client.send_request(id, *request);
    client.receive_answers();
  } while (read_monotonic_us() < end_us);
  return false;
}

// Asks each program for its status until that satisfies `is_done`. Returns the tasks that remain after
// `timeout_us`.
std::vector<const RolloutTask*> poll_programs(
    ManagementClient& client, std::span<const RolloutTask> tasks, int64_t timeout_us,
    const std::function<bool(const RolloutTask&, const ProgramStatus&)>& is_done) {
  std::vector<const RolloutTask*> remaining;
  std::ranges::transform(tasks, std::back_inserter(remaining), [](const RolloutTask& task) { return &task; });
  for (const int64_t end_us = read_monotonic_us() + timeout_us;
       !remaining.empty() && read_monotonic_us() < end_us;) {
    for (const RolloutTask* task : remaining) {
      client.send_request(task->link.id);
    }
    client.receive_answers();
    std::erase_if(remaining, [&](const RolloutTask* task) {
      const ProgramStatus* status = client.find_status(task->link.id);
      return status != nullptr && is_done(*task, *status);
    });
  }
  return remaining;
}

}  // namespace

std::set<SiteIndex> refuse_outdated_files(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                          const RolloutOptions& options) {
  std::set<SiteIndex> withdrawn_sites;
  if (options.is_offline) {
    return withdrawn_sites;
  }
  ManagementClient client = make_client(tasks, calendar);
  const auto check_version = [&](const RolloutTask& task, const ProgramStatus& status) {
    if (is_outdated(task, status)) {
      throw InputError(describe_outdated_file(task, status));
    }
    if (status.running_digest == task.installed_digest &&
        status.plc_defect.ends_with(kWithdrawnDefectSuffix)) {
      withdrawn_sites.insert(task.link.id);
    }
    return true;
  };
  if (poll_programs(client, tasks, kSurveyTimeoutUs, check_version).size() == tasks.size()) {
    options.report_progress(
        "No program answers: they are stopped or out of reach, or their keys were rotated from another copy "
        "of this directory.");
  }
  return withdrawn_sites;
}

std::vector<std::string> wait_for_uploads(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                          const RolloutOptions& options) {
  ManagementClient client = make_client(tasks, calendar);
  std::map<EndpointId, int64_t> last_keys;
  std::vector<SiteIndex> sites;
  const auto note_last_key = [&](const RolloutTask& task, const ProgramStatus& status) {
    last_keys[task.link.id] = status.last_key;
    if (!find_historian_index(task.link.id)) {
      sites.push_back(task.link.id);
    }
    return true;
  };
  // A site learns of a commit hop by hop, and each lost frame delays that by 15 minutes.
  const auto is_stored = [&](const RolloutTask& task, const ProgramStatus& /*status*/) {
    client.request_stored_keys(sites);
    return client.get_stored_key(task.link.id) >= last_keys[task.link.id];
  };
  std::vector<std::string> problems;
  for (const RolloutTask* task :
       poll_programs(client, tasks, get_silence_timeout_us(options), note_last_key)) {
    problems.push_back(describe_silence(*task));
  }
  if (!problems.empty()) {
    return problems;
  }
  for (const RolloutTask* task :
       poll_programs(client, tasks, get_settling_timeout_us(calendar, options), is_stored)) {
    problems.push_back(fmt::format("{} has records that have not reached the historian", task->name));
  }
  return problems;
}

std::vector<std::string> wait_for_returns(std::span<const RolloutTask> tasks,
                                          const std::set<SiteIndex>& changed_sites, const Calendar& calendar,
                                          const RolloutOptions& options) {
  if (tasks.empty()) {
    return {};
  }
  ManagementClient client = make_client(tasks, calendar);
  const auto has_returned = [](const RolloutTask& /*task*/, const ProgramStatus& status) {
    return status.readiness != Readiness::kWorking;
  };
  std::vector<RolloutTask> driving_tasks;
  for (const RolloutTask* task : poll_programs(client, tasks, kSurveyTimeoutUs, has_returned)) {
    if (changed_sites.contains(task->link.id) || client.find_status(task->link.id) != nullptr) {
      options.report_progress(task->name + " returns its actuators to the PLC");
      driving_tasks.push_back(*task);
    }
  }
  std::vector<std::string> problems;
  for (const RolloutTask* task :
       poll_programs(client, driving_tasks, get_settling_timeout_us(calendar, options), has_returned)) {
    problems.push_back(fmt::format("{} is silent or has not returned its actuators to the PLC", task->name));
  }
  return problems;
}

std::vector<std::string> list_plc_defects(std::span<const RolloutTask> tasks,
                                          const std::set<SiteIndex>& changed_sites,
                                          const std::set<SiteIndex>& driving_sites, const Calendar& calendar,
                                          const RolloutOptions& options) {
  if (tasks.empty()) {
    return {};
  }
  ManagementClient client = make_client(tasks, calendar);
  const auto has_booted = [](const RolloutTask& /*task*/, const ProgramStatus& status) {
    return status.readiness != Readiness::kStarting;
  };
  std::vector<RolloutTask> booting_tasks;
  for (const RolloutTask* task : poll_programs(client, tasks, kSurveyTimeoutUs, has_booted)) {
    if (changed_sites.contains(task->link.id)) {
      booting_tasks.push_back(*task);
    }
  }
  poll_programs(client, booting_tasks, get_silence_timeout_us(options), has_booted);
  std::vector<std::string> problems;
  for (const RolloutTask& task : tasks) {
    const ProgramStatus* status = client.find_status(task.link.id);
    if (status == nullptr || !has_booted(task, *status)) {
      if (driving_sites.contains(task.link.id) || changed_sites.contains(task.link.id)) {
        options.report_progress(
            fmt::format("warning: {} is silent or has not booted, so its PLC is unchecked", task.name));
      }
    } else if (!status->plc_defect.empty()) {
      problems.push_back(fmt::format("{} runs in shadow mode: {}", task.name, status->plc_defect));
    }
  }
  return problems;
}

bool is_program_answering(const RolloutTask& task, const Calendar& calendar) {
  ManagementClient client = make_client({&task, 1}, calendar);
  return poll_programs(client, {&task, 1}, kSurveyTimeoutUs,
                       [](const RolloutTask&, const ProgramStatus&) { return true; })
      .empty();
}

std::vector<std::pair<const RolloutTask*, std::string>> wait_for_peer_copies(
    std::span<const RolloutTask> kept_tasks, const RolloutTask& removed_task, bool needs_replicas,
    bool is_long_wait, const Calendar& calendar, const RolloutOptions& options) {
  std::vector<RolloutTask> tasks(kept_tasks.begin(), kept_tasks.end());
  tasks.push_back(removed_task);
  ManagementClient client = make_client(tasks, calendar);
  const EndpointId removed_id = removed_task.link.id;
  const auto has_read_replicas = [&](const ProgramStatus* removed) {
    return removed != nullptr && (!needs_replicas || removed->readiness == Readiness::kSettled);
  };
  const auto has_copy = [&](const RolloutTask& /*task*/, const ProgramStatus& status) {
    client.send_request(removed_id);
    const ProgramStatus* removed = client.find_status(removed_id);
    const size_t index = find_historian_index(removed_id).value();
    return has_read_replicas(removed) && removed->copied_boot_ids.at(index) != 0 &&
           status.copied_boot_ids.at(index) == removed->copied_boot_ids.at(index);
  };
  const int64_t timeout_us =
      is_long_wait ? get_settling_timeout_us(calendar, options) : get_silence_timeout_us(options);
  std::vector<std::pair<const RolloutTask*, std::string>> causes;
  for (const RolloutTask* task : poll_programs(client, kept_tasks, timeout_us, has_copy)) {
    if (client.find_status(task->link.id) == nullptr) {
      causes.emplace_back(task, describe_silence(*task));
    } else if (!has_read_replicas(client.find_status(removed_id))) {
      causes.emplace_back(task, fmt::format("{} is not in step with its replicas yet", removed_task.name));
    } else {
      causes.emplace_back(task, "it has not finished a copy of that store");
    }
  }
  return causes;
}

bool wait_until_settled(const RolloutTask& task, const Calendar& calendar, const RolloutOptions& options) {
  ManagementClient client = make_client({&task, 1}, calendar);
  const auto is_settled = [](const RolloutTask& polled, const ProgramStatus& status) {
    return status.running_digest == polled.digest && status.readiness == Readiness::kSettled;
  };
  return poll_programs(client, {&task, 1}, get_settling_timeout_us(calendar, options), is_settled).empty();
}

std::filesystem::path get_delivered_path(const std::filesystem::path& path) {
  return path.native() + ".delivered";
}

std::filesystem::path get_pending_path(const std::filesystem::path& path) {
  return path.native() + ".pending";
}

std::vector<std::string> run_rollout(std::span<RolloutTask> tasks, const Calendar& calendar,
                                     const RolloutOptions& options) {
  if (!options.is_offline && !tasks.empty()) {
    return Rollout(tasks, calendar, options).run();
  }
  for (RolloutTask& task : tasks) {
    if (!task.is_confirmed) {
      save_confirmed_text(task);
    }
  }
  return {};
}

std::vector<std::string> run_rolling_restart(std::span<const RolloutTask> tasks, const Calendar& calendar,
                                             const RolloutOptions& options) {
  ManagementClient client = make_client(tasks, calendar);
  std::vector<std::string> problems;
  for (const RolloutTask& task : tasks) {
    std::optional<ProgramStatus> before;
    const bool has_answer = exchange_until_done(
        client, task.link.id, options.wait_s,
        [&](const ProgramStatus& status) -> std::optional<ManagementRequest> {
          before = before.value_or(status);
          if (status.process_nonce == before->process_nonce) {
            return status.refusal.empty()
                       ? std::optional(ManagementRequest{.kind = ManagementRequest::Kind::kRestart})
                       : std::nullopt;
          }
          return status.readiness < std::min(before->readiness, Readiness::kWorking)
                     ? std::optional(ManagementRequest{})
                     : std::nullopt;
        });
    const ProgramStatus* after = client.find_status(task.link.id);
    if (after == nullptr) {
      problems.push_back(describe_silence(task));
    } else if (!after->refusal.empty()) {
      problems.push_back(fmt::format("{} refused to restart: {}", task.name, after->refusal));
    } else if (has_answer) {
      options.report_progress(
          fmt::format("{} restarted on stormmesh {}", task.name, after->software_version));
    } else {
      problems.push_back(fmt::format("{} was not back at work within {:g} s, so no later site was restarted",
                                     task.name, options.wait_s));
      break;
    }
  }
  return problems;
}

}  // namespace stormmesh
