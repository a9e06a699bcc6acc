// The files in which a controller in the field keeps its log and its boot count.
#pragma once

#include <filesystem>

#include "platform/configuration/controller_config.h"
#include "platform/drivers/file_disk.h"

namespace stormmesh {

inline constexpr const char* kLogFileName = "log";
inline constexpr const char* kSpoolFileName = "spool";  // See ExtendedDisk.
inline constexpr const char* kBootCountFileName = "boot_count";

// Creates `directory` if it is missing, and makes its files those of the deployment and site of `config`.
// Another owner's files go to a subdirectory, and come back when that owner claims the directory again.
void claim_state_directory(const std::filesystem::path& directory, const ControllerConfig& config);

// For a ring that has grown into the replica. A failure loses only the replica, which the historian writes
// again.
void move_replica_behind_ring(FileDisk& log_disk, const SiteConfig& site);

// A ring that grew after it had wrapped has its new slots between its two laps, where they would count as
// used. This moves the older lap to the ring's end, in a new file. A failure changes nothing.
void move_older_lap_to_end(const std::filesystem::path& log_path, const LogConfig& config);

}  // namespace stormmesh
