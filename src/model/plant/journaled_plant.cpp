#include "model/plant/journaled_plant.h"

#include <stdexcept>

namespace stormmesh {
namespace {

// The first frame of the file is the plant's state, or empty to start from the warm-up. Each later
// frame is a series of inputs: a kind, a site, and the other arguments of the call.
enum class InputKind : uint8_t {
  kHeartbeat,
  kVersion1Command,
  kBoot,
  kAdvance,
  kSyncedKey,
  kCommand,
  kBootCount
};

}  // namespace

JournaledPlant::JournaledPlant(Plant& plant, const std::filesystem::path& file, WorkerPool* pool)
    : plant_(plant), pool_(pool), file_(file) {
  const std::vector<std::vector<std::byte>> frames = file_.recover_frames();
  if (frames.empty()) {
    file_.replace_frames({});
  }
  if (frames.empty() || frames.front().empty()) {
    plant_.warm_up(pool_);
  } else {
    plant_.restore_state(frames.front());
  }
  for (size_t index = 1; index < frames.size(); ++index) {
    replay_inputs(frames[index]);
  }
}

template <typename... Fields>
void JournaledPlant::append_input(const Fields&... fields) {
  const std::lock_guard lock(input_mutex_);
  (pending_inputs_.transfer(fields), ...);
}

void JournaledPlant::record_heartbeat(SiteIndex site) {
  if (!plant_.has_actuators(site)) {
    return;
  }
  plant_.record_heartbeat(site);
  append_input(InputKind::kHeartbeat, site);
}

CommandResult JournaledPlant::apply_command(SiteIndex site, const Command& command, int64_t now_ms) {
  append_input(InputKind::kCommand, site, command, now_ms);
  return plant_.apply_command(site, command, now_ms);
}

uint32_t JournaledPlant::increment_boot_count(SiteIndex site) {
  append_input(InputKind::kBoot, site);
  return plant_.increment_boot_count(site);
}

void JournaledPlant::raise_boot_count(SiteIndex site, uint32_t boot_count) {
  if (boot_count > plant_.get_boot_count(site)) {
    append_input(InputKind::kBootCount, site, boot_count);
    plant_.set_boot_count(site, boot_count);
  }
}

void JournaledPlant::record_synced_key(SiteIndex site, RecordKey key) {
  if (key > plant_.get_synced_key(site)) {
    plant_.record_synced_key(site, key);
    append_input(InputKind::kSyncedKey, site, key);
  }
}

void JournaledPlant::advance() {
  plant_.advance(pool_);
  append_input(InputKind::kAdvance, kNoSite);
}

void JournaledPlant::commit() {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock input_lock(input_mutex_);
  const std::vector<std::byte> inputs = pending_inputs_.take_bytes();
  input_lock.unlock();
  if (!inputs.empty()) {
    file_.append_frame(inputs);
  }
}

void JournaledPlant::write_checkpoint() {
  commit();
  const std::vector<std::byte> state = plant_.save_state();
  if (!state.empty()) {
    const std::lock_guard file_lock(file_mutex_);
    file_.replace_frames(state);
  }
}

void JournaledPlant::replay_inputs(std::span<const std::byte> inputs) {
  for (BinaryReader reader(inputs); !reader.is_at_end();) {
    InputKind kind{};
    SiteIndex site = kNoSite;
    reader.transfer(kind);
    reader.transfer(site);
    if (kind == InputKind::kAdvance) {
      plant_.advance(pool_);
    } else if (site >= plant_.get_site_count()) {
      throw std::runtime_error(fmt::format("the plant journal names site {}, but the city has {} sites", site,
                                           plant_.get_site_count()));
    } else if (kind == InputKind::kHeartbeat) {
      plant_.record_heartbeat(site);
    } else if (kind == InputKind::kBoot) {
      plant_.increment_boot_count(site);
    } else if (kind == InputKind::kBootCount) {
      uint32_t boot_count = 0;
      reader.transfer(boot_count);
      plant_.set_boot_count(site, boot_count);
    } else if (kind == InputKind::kSyncedKey) {
      RecordKey key;
      reader.transfer(key);
      plant_.record_synced_key(site, key);
    } else {
      Command command;
      int64_t now_ms = 0;
      reader.transfer(command);
      reader.transfer(now_ms);
      plant_.apply_command(site, command, now_ms,
                           kind == InputKind::kCommand ? OrderFormat::kVersion2 : OrderFormat::kVersion1);
    }
  }
}

}  // namespace stormmesh
