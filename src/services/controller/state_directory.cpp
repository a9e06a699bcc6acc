#include "services/controller/state_directory.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "core/controller/disk_reads.h"
#include "core/controller/event_log/disk_layout.h"
#include "core/controller/uplink/spool.h"
#include "core/protocol/endpoint.h"
#include "core/protocol/replica_frame.h"
#include "platform/crypto/log_keys.h"
#include "platform/drivers/diagnostics.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

constexpr const char* kOwnerFileName = "owner";

// The checksum keeps a flipped bit from naming another owner.
std::string format_owner_file(const std::string& owner) {
  return fmt::format("{} {:016x}\n", owner,
                     compute_fingerprint({reinterpret_cast<const uint8_t*>(owner.data()), owner.size()}));
}

// Empty if the file is missing, as in release 262807e and before, damaged or unreadable.
std::string read_owner(const std::filesystem::path& directory) {
  if (!exists(directory / kOwnerFileName)) {
    return {};
  }
  std::string text;
  try {
    text = read_text_file(directory / kOwnerFileName, kMaxConfigBytes);
  } catch (const std::runtime_error& error) {
    log_line("warning: {}", error.what());
  }
  const std::string owner = text.substr(0, text.find(' '));
  return text == format_owner_file(owner) ? owner : "";
}

// The site's own items in the spool show whose keys tagged them. They show nothing once the keys have
// changed.
bool has_foreign_tags(const std::filesystem::path& log_path, const ControllerConfig& config) {
  if (!exists(log_path) || config.keys.current.generation != kFirstKeyGeneration) {
    return false;
  }
  FileDisk disk(log_path);
  bool has_own_item = false;
  for (uint32_t index = 0; index < count_spool_slots(config.site.log); ++index) {
    SpoolBuffer buffer;
    const std::span<const uint8_t> item = read_spool_slot(disk, index, buffer);
    if (WireReader reader(item); read_item_header(reader).origin == config.site.site && reader.is_valid()) {
      if (open_upload(config.keys, item, sizeof(LogTag))) {
        return false;
      }
      has_own_item = true;
    }
  }
  return has_own_item;
}

void move_state_files(const std::filesystem::path& source, const std::filesystem::path& destination) {
  create_directories(destination);
  sync_parent_directory(destination);
  for (const char* name : {kLogFileName, kSpoolFileName, kBootCountFileName}) {
    if (!exists(source / name)) {
      continue;
    }
    if (exists(destination / name)) {
      throw InputError(fmt::format("{} would replace {}; move one of them away", (source / name).string(),
                                   (destination / name).string()));
    }
    rename(source / name, destination / name);
    sync_parent_directory(destination / name);
    sync_parent_directory(source / name);
  }
}

// A replica's first block starts with its gateway and the index 0, and holds no slot of a ring.
bool is_first_replica_block(std::span<const uint8_t, kReplicaBlockSize> block, SiteIndex gateway) {
  WireReader reader(block);
  return reader.read<SiteIndex>() == gateway && reader.read<uint32_t>() == 0 && reader.read<uint8_t>() != 0 &&
         !decode_log_slot(block.first<kLogSlotSize>());
}

}  // namespace

// A start that follows an interrupted one repeats each step with the same result.
void claim_state_directory(const std::filesystem::path& directory, const ControllerConfig& config) {
  if (create_directories(directory)) {
    sync_parent_directory(directory);
  }
  const std::string owner =
      fmt::format("deployment-{}-site-{}", config.program.deployment_id, config.program.id);
  std::string previous_owner = read_owner(directory);
  if (previous_owner.empty() && has_foreign_tags(directory / kLogFileName, config)) {
    previous_owner = "deployment-unknown";
  }
  if (previous_owner != owner) {
    if (!previous_owner.empty()) {
      log_line("warning: {} holds the log of another deployment or site, which moves to {}",
               directory.string(), (directory / previous_owner).string());
      move_state_files(directory, directory / previous_owner);
    }
    try {
      write_private_file(directory / kOwnerFileName, format_owner_file(owner));
    } catch (const std::system_error& error) {
      // An upgraded site whose disk is full has its space reserved, and must go on.
      if (!previous_owner.empty()) {
        throw;
      }
      log_line("warning: {}", error.what());
    }
  }
  if (exists(directory / owner)) {
    move_state_files(directory / owner, directory);
  }
}

// The file ends with the replica of its last historian.
void move_replica_behind_ring(FileDisk& log_disk, const SiteConfig& site) {
  const int file = log_disk.get_file().get();
  const off_t file_size = lseek(file, 0, SEEK_END);
  const auto new_offset = static_cast<off_t>(get_replica_offset(site.log));
  std::array<off_t, kMaxHistorianCount> old_offsets{};  // Ascending, for each possible number of replicas.
  for (off_t index = std::ssize(old_offsets); off_t & offset : old_offsets) {
    offset = file_size - (--index * kReplicaStride + kReplicaBlockCount) * off_t{kReplicaBlockSize};
  }
  if (std::ranges::count(old_offsets, new_offset) > 0) {
    return;
  }
  // The larger ring would overwrite a replica that is left behind.
  const auto read_bytes = [&](off_t offset, size_t size) {
    std::vector<uint8_t> bytes(size);
    if (!read_with_retries(log_disk, offset, bytes)) {
      throw std::system_error(errno, std::generic_category(), "cannot read the replica in the log file");
    }
    return bytes;
  };
  const auto* old_offset = std::ranges::find_if(old_offsets, [&](off_t offset) {
    return offset > 0 && offset < new_offset &&
           is_first_replica_block(
               std::span<const uint8_t>(read_bytes(offset, kReplicaBlockSize)).first<kReplicaBlockSize>(),
               site.site);
  });
  if (old_offset == old_offsets.end()) {
    return;
  }
  const std::vector<uint8_t> replicas = read_bytes(*old_offset, file_size - *old_offset);
  if (ftruncate(file, *old_offset) != 0 || !log_disk.reserve(new_offset) ||
      !log_disk.write(new_offset, replicas) || !log_disk.sync()) {
    log_line("warning: the replica could not be moved behind the larger ring");
  }
}

void move_older_lap_to_end(const std::filesystem::path& log_path, const LogConfig& config) {
  using Slot = std::array<uint8_t, kLogSlotSize>;
  std::vector<Slot> slots(config.record_capacity);
  if (FileDisk disk(log_path);
      !read_with_retries(disk, get_log_offset(config),
                         {reinterpret_cast<uint8_t*>(slots.data()), slots.size() * kLogSlotSize}) ||
      slots.back() != Slot{}) {
    return;
  }
  const auto get_key = [](const Slot& slot) { return repair_log_slot(slot).value_or(LogSlot{}).record.key; };
  const auto lap_end = std::find_if(slots.rbegin(), slots.rend(), [&](const Slot& slot) {
                         return get_key(slot) != RecordKey{};
                       }).base();
  const auto lap_begin = std::next(std::ranges::max_element(slots, {}, get_key));
  if (lap_begin >= lap_end) {
    return;
  }
  std::rotate(lap_begin, lap_end, slots.end());
  try {
    std::vector<std::byte> bytes = read_file_bytes(log_path);
    bytes.resize(std::max(bytes.size(), get_disk_size(config)));
    std::ranges::copy(std::as_bytes(std::span(slots)), &bytes[get_log_offset(config)]);
    replace_file_durably(follow_links(log_path), bytes);
  } catch (const std::system_error& error) {
    log_line("warning: {}", error.what());
  }
}

}  // namespace stormmesh
