#include "operations/deployment/historian_removal.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "operations/deployment/field_settings.h"
#include "services/historian/backup/history_merge.h"
#include "services/historian/ingest/catch_up.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

bool is_local_address(const SocketAddress& address) {
  try {
    const UdpSocket socket(SocketAddress{address.ipv4, 0});
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

class HistorianRemoval {
 public:
  HistorianRemoval(const Deployment& deployment, size_t removed_index, std::span<const size_t> kept_indices,
                   const RolloutOptions& options)
      : deployment_(deployment),
        options_(options),
        calendar_(deployment.get_record().calendar),
        removed_task_(make_task(removed_index, deployment.load_historian(removed_index))) {
    for (const size_t index : kept_indices) {
      if (const HistorianConfig config = deployment.load_historian(index);
          std::ranges::count(config.links, removed_task_.link.id, &LinkPeer::id) > 0) {
        kept_tasks_.push_back(make_task(index, config));
      }
    }
  }

  std::vector<std::string> check_copies(RemovalStage stage, bool has_replicas) const {
    // A running historian may be about to commit the last of what the stopped one has.
    const int64_t end_us = read_monotonic_us() + std::llround(options_.wait_s * 1e6);
    std::vector<std::string> problems;
    while (!kept_tasks_.empty()) {
      if (!options_.is_offline && is_program_answering(removed_task_, calendar_)) {
        return check_running_historian(stage, has_replicas);
      }
      problems = compare_stores();
      if (problems.empty() || options_.is_offline || read_monotonic_us() >= end_us) {
        break;
      }
    }
    return problems;
  }

 private:
  RolloutTask make_task(size_t index, const HistorianConfig& config) const {
    return make_rollout_task(get_historian_name(index), deployment_.get_historian_path(index), config,
                             config);
  }

  std::string describe_problem(const RolloutTask& kept_task, std::string_view cause) const {
    return fmt::format(
        "{0} may lack history that only {1} or its replicas have: {2}. Run both, {1} with an empty disk if "
        "its own is lost, and repeat `apply` without --offline; --abandon-history gives that history up",
        kept_task.name, removed_task_.name, cause);
  }

  std::vector<std::string> check_running_historian(RemovalStage stage, bool has_replicas) const {
    const bool is_final = stage == RemovalStage::kAfterSites;
    std::vector<std::string> problems;
    if (is_final) {
      problems = run_rolling_restart({&removed_task_, 1}, calendar_, options_);
      if (!problems.empty()) {
        return problems;
      }
      options_.report_progress(fmt::format("the other historians copy the store of {}", removed_task_.name));
    }
    for (const auto& [task, cause] :
         wait_for_peer_copies(kept_tasks_, removed_task_, has_replicas, is_final, calendar_, options_)) {
      problems.push_back(describe_problem(*task, cause));
    }
    return problems;
  }

  // Throws for a file on another machine. This one may have a different store at the same path.
  StoreLocation locate_store(const RolloutTask& task) const {
    const auto config = load_config<HistorianConfig>(task.path);
    StoreLocation location = parse_store_location(config.store, deployment_.get_directory());
    if (std::holds_alternative<std::filesystem::path>(location) &&
        !is_local_address(config.program.address)) {
      throw std::runtime_error(fmt::format("the store of {} is on another machine", task.name));
    }
    return location;
  }

  // Empty for a file that does not exist.
  std::optional<Database> open_store(const StoreLocation& location) const {
    if (const auto* path = std::get_if<std::filesystem::path>(&location); path != nullptr && !exists(*path)) {
      return std::nullopt;
    }
    std::optional<Database> store(std::in_place, location, StoreAccess::kReadOnly);
    check_deployment_id(*store, deployment_.get_record().deployment_id);
    return store;
  }

  // Throws std::runtime_error with the cause unless the kept store has all history of the removed one.
  void compare_store(const RolloutTask& kept_task) const {
    const StoreLocation removed_location = locate_store(removed_task_);
    const StoreLocation kept_location = locate_store(kept_task);
    std::optional<Database> removed_store = open_store(removed_location);
    std::optional<Database> kept_store = open_store(kept_location);
    if (!removed_store && !kept_store && options_.is_offline) {
      return;  // Neither has ever run.
    }
    if (!removed_store || !kept_store || is_same_store(removed_location, kept_location)) {
      throw std::runtime_error(
          fmt::format("the store of {} is not found", kept_store ? removed_task_.name : kept_task.name));
    }
    // The replicas may then hold records that neither store has.
    if (read_stored_completeness(*removed_store).is_catching_up ||
        read_stored_completeness(*kept_store).is_catching_up) {
      throw std::runtime_error("one of them is catching up");
    }
    if (const std::optional<std::string_view> table = find_uncopied_table(*removed_store, *kept_store)) {
      throw std::runtime_error(fmt::format("it lacks rows of `{}`", *table));
    }
  }

  std::vector<std::string> compare_stores() const {
    std::vector<std::string> problems;
    for (const RolloutTask& task : kept_tasks_) {
      try {
        compare_store(task);
      } catch (const std::runtime_error& error) {
        problems.push_back(describe_problem(
            task, options_.is_offline
                      ? error.what()
                      : fmt::format("{} does not answer, and {}", removed_task_.name, error.what())));
      }
    }
    return problems;
  }

  const Deployment& deployment_;
  const RolloutOptions& options_;
  const Calendar& calendar_;
  RolloutTask removed_task_;
  std::vector<RolloutTask> kept_tasks_;
};

}  // namespace

std::vector<std::string> check_historian_removal(const Deployment& deployment, size_t removed_index,
                                                 std::span<const size_t> kept_indices, RemovalStage stage,
                                                 bool has_replicas, const RolloutOptions& options) {
  return HistorianRemoval(deployment, removed_index, kept_indices, options).check_copies(stage, has_replicas);
}

}  // namespace stormmesh
