// The durable bytes of one site's disk: in memory for the simulator, in a file for real processes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "controller/platform.h"
#include "support/file.h"

namespace stormmesh {

class DiskMedium : public Disk {
 public:
  virtual ~DiskMedium() = default;

  // The end of the highest write or reservation. Writes beyond it need new space.
  virtual uint64_t get_size() const = 0;
  virtual void erase() = 0;
  virtual void save_snapshot(uint32_t snapshot_id) = 0;
  // Erases the medium if no snapshot has `snapshot_id`: it then predates the run.
  virtual void restore_snapshot(uint32_t snapshot_id) = 0;
};

// Sparse, so that a preallocated ring costs only the pages that hold records.
class MemoryMedium final : public DiskMedium {
 public:
  bool read(uint64_t offset, std::span<uint8_t> bytes) override;
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override;
  bool sync() override { return true; }
  bool reserve(uint64_t size) override;
  uint64_t get_size() const override { return content_.size; }
  void erase() override { content_ = {}; }
  void save_snapshot(uint32_t snapshot_id) override { snapshots_[snapshot_id] = content_; }
  void restore_snapshot(uint32_t snapshot_id) override;

 private:
  static constexpr uint64_t kPageSize = 1024;

  struct Content {
    std::vector<std::vector<uint8_t>> pages;  // By offset / kPageSize. Empty where all bytes are zero.
    uint64_t size = 0;
  };

  bool has_page(uint64_t index) const {
    return index < content_.pages.size() && !content_.pages[index].empty();
  }

  Content content_;
  std::map<uint32_t, Content> snapshots_;
};

// Snapshots are sibling files, so they outlive the process. Functions that return nothing throw
// std::system_error on failure, as does the constructor.
class FileMedium final : public DiskMedium {
 public:
  // Opens `path`, or creates it and syncs its directory.
  explicit FileMedium(std::filesystem::path path);

  bool read(uint64_t offset, std::span<uint8_t> bytes) override;
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override;
  bool sync() override;
  bool reserve(uint64_t size) override;
  uint64_t get_size() const override;
  void erase() override;
  void save_snapshot(uint32_t snapshot_id) override;
  void restore_snapshot(uint32_t snapshot_id) override;

 private:
  std::filesystem::path get_snapshot_path(uint32_t snapshot_id) const;

  std::filesystem::path path_;
  FileDescriptor file_;
};

}  // namespace stormmesh
