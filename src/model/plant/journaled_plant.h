// Makes a plant survive the death of its process or the power loss of its machine.
//
// The plant is a deterministic function of its inputs, so one file holds a checkpoint and the inputs
// since. Whatever a host reveals after commit() is reproduced by a resumed plant; inputs after the
// last commit() are lost like datagrams. A host therefore commits before it shows a total, an applied
// command or a boot count.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

#include "model/plant/journal_file.h"
#include "model/plant/plant.h"
#include "platform/support/serialiser.h"

namespace stormmesh {

class JournaledPlant {
 public:
  // Between a host's calls of write_checkpoint(). It bounds the journal that a restarted plant replays.
  static constexpr int64_t kCheckpointPeriodMs = 1'800'000;

  // `plant` is newly constructed and outlives this object. Resumes it from `file` if that exists, and
  // otherwise warms it up and creates the file. Throws std::runtime_error for a file that is damaged
  // before its last commit.
  JournaledPlant(Plant& plant, const std::filesystem::path& file, WorkerPool* pool = nullptr);

  // As in Plant, with the same rules for threads. Samples and evidence come from the plant itself.
  void record_heartbeat(SiteIndex site);
  CommandResult apply_command(SiteIndex site, const Command& command, int64_t now_ms);
  uint32_t increment_boot_count(SiteIndex site);
  void raise_boot_count(SiteIndex site, uint32_t boot_count);
  void record_synced_key(SiteIndex site, RecordKey key);
  void advance();

  // Makes every input so far durable with one write and one sync. Safe beside any other call.
  void commit();

  // Commits, and replaces the journal by the plant's state, which bounds the time to resume. Rows
  // already taken from the plant are not produced again, so the host syncs them first. On a back end
  // that cannot save its state, the journal keeps every input from time 0 instead.
  void write_checkpoint();

 private:
  template <typename... Fields>
  void append_input(const Fields&... fields);
  void replay_inputs(std::span<const std::byte> inputs);

  Plant& plant_;
  WorkerPool* pool_;
  std::mutex file_mutex_;
  JournalFile file_;
  std::mutex input_mutex_;
  BinaryWriter pending_inputs_;
};

}  // namespace stormmesh
