#include "operations/deployment/operator_links.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "operations/deployment/management_client.h"
#include "platform/drivers/diagnostics.h"
#include "platform/drivers/monotonic_time.h"
#include "platform/support/file_stamp.h"
#include "platform/support/input_error.h"
#include "services/historian/server/config_locator.h"

namespace stormmesh {
namespace {

constexpr const char* kLocationFileName = "historian.location";
constexpr int64_t kRetryPeriodUs = 50'000;
constexpr int64_t kAnswerTimeoutUs = 1'000'000;

// By directory, the paths that a full or read-only disk did not take. Like the file, they are shared by every
// OperatorLinks of the process.
std::mutex unsaved_paths_mutex;
std::map<std::filesystem::path, std::filesystem::path> unsaved_paths;

std::filesystem::path read_saved_path(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kLocationFileName;
  return access(path.c_str(), R_OK) == 0 && is_regular_file(path) ? read_text_file(path, kMaxConfigBytes)
                                                                  : "";
}

// Returns false if `path` is kept only in memory.
bool keep_path(const std::filesystem::path& directory, const std::filesystem::path& path) {
  std::error_code ignored;
  // A historian that runs from `directory` itself keeps it current.
  if (equivalent(directory, path.parent_path(), ignored)) {
    return true;
  }
  try {
    if (read_saved_path(directory) != path) {
      write_private_file(directory / kLocationFileName, path.native());
    }
    const std::lock_guard lock(unsaved_paths_mutex);
    unsaved_paths.erase(directory);
    return true;
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(unsaved_paths_mutex);
    if (std::exchange(unsaved_paths[directory], path) != path) {
      log_line("warning: {} is kept only in memory: {}", kLocationFileName, error.what());
    }
    return false;
  }
}

}  // namespace

std::filesystem::path read_kept_path(const std::filesystem::path& directory) {
  {
    const std::lock_guard lock(unsaved_paths_mutex);
    if (const auto entry = unsaved_paths.find(directory); entry != unsaved_paths.end()) {
      return entry->second;
    }
  }
  return read_saved_path(directory);
}

std::optional<HistorianConfig> find_rotated_config(const std::filesystem::path& directory,
                                                   const HistorianConfig& own) {
  try {
    auto config = load_config<HistorianConfig>(read_kept_path(directory));
    if (config.copy_key == own.copy_key && get_key_generations(config) > get_key_generations(own)) {
      return config;
    }
  } catch (const InputError&) {
    // There is no such file on this machine, or not for this user.
  }
  return std::nullopt;
}

OperatorLinks::Snapshot OperatorLinks::read_links() {
  const std::lock_guard lock(mutex_);
  try {
    reload_changed_files();
  } catch (const std::runtime_error&) {
    if (snapshot_.links.empty()) {
      throw;
    }
  }
  return snapshot_;
}

void OperatorLinks::reload_changed_files() {
  std::vector stamps{read_file_stamp(read_kept_path(directory_))};
  for (size_t index = 0; index < kMaxHistorianCount; ++index) {
    stamps.push_back(read_file_stamp(Deployment(directory_, {}).get_historian_path(index)));
  }
  if (stamps == file_stamps_) {
    return;
  }
  const Deployment deployment(directory_);
  Snapshot snapshot{.calendar = deployment.get_record().calendar};
  for (const size_t index : deployment.list_historian_indices()) {
    const HistorianConfig own = deployment.load_historian(index);
    const std::optional<HistorianConfig> rotated = find_rotated_config(directory_, own);
    const HistorianConfig& latest = rotated ? *rotated : own;
    snapshot.links.push_back(make_client_link(kOperatorId, own.program, latest.links));
    snapshot.locator_links.push_back(
        make_client_link(kLocatorId, own.program, std::array{make_locator_link(own)}));
    const auto [current, alternate] = get_key_generations(latest);
    snapshot.max_key_generation = std::max({snapshot.max_key_generation, current, alternate});
  }
  snapshot_ = std::move(snapshot);
  file_stamps_ = std::move(stamps);
}

OperatorLinks::Location OperatorLinks::locate_historian_file() {
  const Snapshot snapshot = read_links();
  LinkPort port = open_client_port(kLocatorId, snapshot.locator_links, snapshot.calendar);
  std::set<EndpointId> answered_ids;
  std::filesystem::path readable_path;
  uint32_t key_generation = 0;
  const int64_t deadline_us = read_monotonic_us() + kAnswerTimeoutUs;
  for (int64_t retry_us = 0; readable_path.empty() && answered_ids.size() < snapshot.links.size() &&
                             read_monotonic_us() < deadline_us;) {
    if (read_monotonic_us() >= retry_us) {
      retry_us = read_monotonic_us() + kRetryPeriodUs;
      for (const LinkPeer& link : snapshot.locator_links) {
        port.send(link.id, Channel::kManagement, {});
      }
    }
    port.exchange_datagrams(retry_us - read_monotonic_us(), [&](const LinkMessage& message) {
      if (const std::optional answer = decode_message<ConfigLocation>(message.payload)) {
        answered_ids.insert(message.peer);
        key_generation = std::max(key_generation, answer->key_generation);
        if (access(answer->path.c_str(), R_OK) == 0) {
          readable_path = answer->path;
        }
      }
    });
  }
  const bool is_kept = !readable_path.empty() && keep_path(directory_, readable_path);
  if (key_generation > read_links().max_key_generation) {
    return Location::kUnreadableWithLaterKeys;
  }
  return is_kept ? Location::kReadable : Location::kUnknown;
}

}  // namespace stormmesh
