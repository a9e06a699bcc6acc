#include "operations/deployment/store_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "operations/deployment/management_client.h"
#include "operations/deployment/rollout.h"
#include "operations/deployment/store_selector.h"
#include "platform/support/input_error.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

// A historian that has not answered by then is taken to be stopped.
constexpr int64_t kAnswerTimeoutUs = 2'000'000;
// A historian commits every second, in the loop that also answers.
constexpr int64_t kCommitTimeoutUs = 3'000'000;

// Whether one process of the historian has a store open for kCommitTimeoutUs, while `store` does not change.
bool is_historian_on_other_store(const HistorianConfig& config, Database& store) {
  const auto read_commit_count = [&] { return query_integer(store, "SELECT commit_count FROM store_state"); };
  const int64_t commit_count = read_commit_count();
  ManagementClient client(std::array{make_client_link(kCommissionerId, config.program, config.links)},
                          config.program.calendar);
  ProgramStatus last_status;
  int64_t last_answer_us = read_monotonic_us();
  int64_t first_answer_us = last_answer_us;
  while (read_commit_count() == commit_count && read_monotonic_us() < last_answer_us + kAnswerTimeoutUs) {
    if (last_answer_us >= first_answer_us + kCommitTimeoutUs) {
      return true;
    }
    client.send_request(config.program.id);
    client.receive_answers();
    const ProgramStatus* status = client.find_status(config.program.id);
    if (status == nullptr || status->answer_count == last_status.answer_count) {
      continue;
    }
    if (status->readiness == Readiness::kStarting) {
      return false;
    }
    last_answer_us = read_monotonic_us();
    if (status->process_nonce != last_status.process_nonce) {
      first_answer_us = last_answer_us;
    }
    last_status = *status;
  }
  return false;
}

}  // namespace

StoreLocation load_checked_store_location(const Deployment& deployment) {
  // A large city's file takes long to parse, so each is loaded once.
  std::map<size_t, HistorianConfig> configs;
  for (const size_t index : deployment.list_historian_indices()) {
    configs.emplace(index, deployment.load_historian(index));
  }
  const auto get_location = [&](const HistorianConfig& config) {
    return parse_store_location(config.store, deployment.get_directory());
  };
  const size_t index = configs.size() > 1 ? StoreSelector(deployment).select_historian_index() : 0;
  if (const std::filesystem::path path = get_pending_path(deployment.get_historian_path(index));
      exists(path) && load_config<HistorianConfig>(path).store != configs.at(index).store) {
    throw InputError(fmt::format(
        "{}: the historian may have moved to another store; repeat `stormmesh apply` to finish the change",
        path.string()));
  }
  StoreLocation location = get_location(configs.at(index));
  Database store = open_input_store(location, StoreAccess::kReadOnly);
  check_deployment_id(store, deployment.get_record().deployment_id);
  // Several machines may have a store at this path, and any one of their historians may be this machine's.
  const auto is_excluded = [&](const auto& entry) {
    return get_location(entry.second) != location || is_historian_on_other_store(entry.second, store);
  };
  if (std::holds_alternative<std::filesystem::path>(location) &&
      !store.get_connection().is_temporary_copy() && std::ranges::all_of(configs, is_excluded)) {
    throw InputError(fmt::format(
        "{}: the running historian commits to another file; set `store` in field.toml to that file's "
        "absolute path, run `stormmesh apply`, and run this command on the historian's machine",
        store.get_connection().get_name()));
  }
  return location;
}

}  // namespace stormmesh
