// A site's disk as its controller sees it: a volatile write cache in front of a DiskMedium.
// SIGKILL loses nothing that reached the kernel, so both hosts need this layer for power loss.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/controller/platform.h"
#include "platform/support/random.h"
#include "simulation/harness/disk_medium.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh {

class SiteDisk final : public Disk {
 public:
  // Without `has_write_cache`, writes go straight to the medium, and lose_power() must not be called.
  explicit SiteDisk(DiskMedium& medium, bool has_write_cache = true)
      : medium_(&medium), has_write_cache_(has_write_cache) {}

  bool read(uint64_t offset, std::span<uint8_t> bytes) override;
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override;
  bool sync() override;
  bool reserve(uint64_t size) override;

  // While full, writes and reservations beyond the present size fail.
  void set_full(bool is_full) { is_full_ = is_full; }
  // The site crashes on reaching `step`. Until lose_power(), every write and sync then fails, so
  // that the rest of the controller's call, which cannot be interrupted, has no effect.
  void set_crash_step(std::optional<CrashStep> step) { crash_step_ = step; }
  // Returns has_crashed().
  bool reach_step(CrashStep step) { return has_crashed_ |= step == crash_step_; }
  bool has_crashed() const { return has_crashed_; }
  // Passes the cached writes to the medium without syncing, as an operating system does after a crash.
  bool write_back();
  // Each cached write is lost, kept or torn at a random byte, independently of the others.
  void lose_power(Random& random);

  // Whether this object has written and then synced the log record with `key`.
  bool is_synced(RecordKey key) const { return key <= last_synced_key_; }
  RecordKey get_last_synced_key() const { return last_synced_key_; }
  DiskMedium& get_medium() const { return *medium_; }

 private:
  struct CachedWrite {
    uint64_t offset;
    uint32_t first_byte;  // Into cached_bytes_.
    uint32_t size;
  };

  std::span<const uint8_t> get_bytes(const CachedWrite& write) const;
  bool lacks_space(uint64_t size) const { return is_full_ && size > medium_->get_size(); }
  void clear_cache();

  DiskMedium* medium_;
  bool has_write_cache_;
  bool has_crashed_ = false;
  bool is_full_ = false;
  std::optional<CrashStep> crash_step_;
  RecordKey last_written_key_;
  RecordKey last_synced_key_;
  std::vector<CachedWrite> cached_writes_;
  std::vector<uint8_t> cached_bytes_;
};

// Flips one bit of a random nonzero byte, so that it hits a record and not preallocated space.
void flip_random_bit(DiskMedium& medium, Random& random);

}  // namespace stormmesh
