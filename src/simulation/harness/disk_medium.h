// The durable bytes of one site's disk: in memory for the simulator, in a file for real processes.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "core/controller/platform.h"
#include "platform/drivers/file_disk.h"

namespace stormmesh {

// Copies the bytes that two ranges of a disk have in common.
void copy_overlap(uint64_t source_offset, std::span<const uint8_t> source, uint64_t target_offset,
                  std::span<uint8_t> target);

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

// Sparse, so that a preallocated ring costs only the part that holds records.
class MemoryMedium final : public DiskMedium {
 public:
  bool read(uint64_t offset, std::span<uint8_t> bytes) override;
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override;
  bool sync() override { return true; }
  bool reserve(uint64_t size) override;
  uint64_t get_size() const override { return content_.size; }
  void erase() override;
  void save_snapshot(uint32_t snapshot_id) override;
  void restore_snapshot(uint32_t snapshot_id) override;

  // Moves the bytes to the file `path`, which then backs this medium, so that a long run's memory holds only
  // recent writes. Bytes that the file already has become the medium's. Throws std::system_error.
  void page_out(const std::filesystem::path& path);
  // The bytes that page_out() would free.
  size_t get_resident_size() const;

 private:
  struct Extent {
    uint64_t offset = 0;
    std::vector<uint8_t> bytes;

    uint64_t get_end() const { return offset + bytes.size(); }
  };

  // A controller fills its spool and its ring from their starts, so two extents are the rule.
  struct Content {
    uint64_t size = 0;
    boost::container::small_vector<Extent, 2>
        extents;  // Ascending and disjoint. Other bytes are zero or paged out.
  };

  // The `size` bytes from `offset`, or null unless one extent holds them all.
  uint8_t* find_bytes(uint64_t offset, size_t size);
  void allocate_range(uint64_t begin, uint64_t end);

  // Makes `size` bytes from `offset` resident in one extent.
  uint8_t* page_in(uint64_t offset, size_t size);

  Content content_;
  std::filesystem::path page_path_;  // Empty until page_out().
  std::map<uint32_t, Content> snapshots_;
};

// Snapshots are sibling files, so they outlive the process. Functions that return nothing throw
// std::system_error on failure, as does the constructor.
class FileMedium : public DiskMedium {
 public:
  explicit FileMedium(std::filesystem::path path) : path_(std::move(path)), disk_(path_) {}

  bool read(uint64_t offset, std::span<uint8_t> bytes) override { return disk_.read(offset, bytes); }
  bool write(uint64_t offset, std::span<const uint8_t> bytes) override { return disk_.write(offset, bytes); }
  bool sync() override { return disk_.sync(); }
  bool reserve(uint64_t size) override { return disk_.reserve(size); }
  uint64_t get_size() const override;
  void erase() override;
  void save_snapshot(uint32_t snapshot_id) override;
  void restore_snapshot(uint32_t snapshot_id) override;

 private:
  std::filesystem::path get_snapshot_path(uint32_t snapshot_id) const;

  std::filesystem::path path_;
  FileDisk disk_;
};

}  // namespace stormmesh
