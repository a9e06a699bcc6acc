// The links of kOperatorId to a deployment's historians, as its files change.
//
// `rotate-keys` does not reach the copy of the directory from which an installed `watch` runs. That copy
// takes the new keys from the file of the historian on its machine, whose path it keeps in
// `historian.location`.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "operations/deployment/deployment.h"

namespace stormmesh {

// The path of the historian's file that OperatorLinks::locate_historian_file has kept, or an empty one.
std::filesystem::path read_kept_path(const std::filesystem::path& directory);

// The file at the kept path, if it is of this deployment and has later keys than `own`.
std::optional<HistorianConfig> find_rotated_config(const std::filesystem::path& directory,
                                                   const HistorianConfig& own);

// Thread-safe.
class OperatorLinks {
 public:
  struct Snapshot {
    std::vector<LinkPeer> links;  // One for each historian.
    std::vector<LinkPeer> locator_links;
    Calendar calendar;
    uint32_t max_key_generation = 0;  // That `links` accept.
  };

  enum class Location : uint8_t { kUnknown, kReadable, kUnreadableWithLaterKeys };

  explicit OperatorLinks(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Parses the files only after a change, which takes 0.2 s and 17 MB for 2,400 sites. Once it has succeeded,
  // it returns the last result while they are unreadable.
  Snapshot read_links();
  // Asks the historians for the paths of their files, and keeps one that is readable. Takes up to a second.
  Location locate_historian_file();

 private:
  void reload_changed_files();

  std::filesystem::path directory_;
  std::mutex mutex_;  // Guards the rest.
  std::vector<std::string> file_stamps_;
  Snapshot snapshot_;
};

}  // namespace stormmesh
