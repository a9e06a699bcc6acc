#include "harness/disk_medium.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace stormmesh {

namespace {

// Extents grow in these steps. The first covers the header of a site's disk and the start of its spool.
constexpr uint64_t kGrowthSize = 2048;
constexpr size_t kLineSize = 64;

}  // namespace

void copy_overlap(uint64_t source_offset, std::span<const uint8_t> source, uint64_t target_offset,
                  std::span<uint8_t> target) {
  const uint64_t begin = std::max(source_offset, target_offset);
  const uint64_t end = std::min(source_offset + source.size(), target_offset + target.size());
  if (begin < end) {
    std::ranges::copy(source.subspan(begin - source_offset, end - begin), &target[begin - target_offset]);
  }
}

inline uint8_t* MemoryMedium::find_bytes(uint64_t offset, size_t size) {
  for (Extent& extent : content_.extents) {
    if (extent.offset <= offset && offset + size <= extent.get_end()) {
      return extent.bytes.data() + (offset - extent.offset);
    }
  }
  return nullptr;
}

bool MemoryMedium::read(uint64_t offset, std::span<uint8_t> bytes) {
  if (const uint8_t* stored = find_bytes(offset, bytes.size())) {
    std::copy_n(stored, bytes.size(), bytes.begin());
    return true;
  }
  std::ranges::fill(bytes, 0);
  for (const Extent& extent : content_.extents) {
    copy_overlap(extent.offset, extent.bytes, offset, bytes);
  }
  return true;
}

bool MemoryMedium::write(uint64_t offset, std::span<const uint8_t> bytes) {
  const uint64_t end = offset + bytes.size();
  content_.size = std::max(content_.size, end);
  uint8_t* stored = find_bytes(offset, bytes.size());
  if (stored == nullptr) {
    allocate_range(offset / kGrowthSize * kGrowthSize, (end / kGrowthSize + 1) * kGrowthSize);
    stored = find_bytes(offset, bytes.size());
  }
  // Spools and rings are written in sequence, and have left the cache between two bursts.
  __builtin_prefetch(stored + bytes.size() + kLineSize, 1);
  __builtin_prefetch(stored + bytes.size() + 2 * kLineSize, 1);
  std::ranges::copy(bytes, stored);
  return true;
}

// Merges the range and the extents that touch it into one extent.
void MemoryMedium::allocate_range(uint64_t begin, uint64_t end) {
  auto& extents = content_.extents;
  auto merged = std::ranges::lower_bound(extents, begin, {}, &Extent::get_end);
  if (merged == extents.end() || merged->offset > begin) {
    merged = extents.insert(merged, Extent{begin});
  }
  const auto after = std::ranges::upper_bound(extents, end, {}, &Extent::offset);
  merged->bytes.resize(std::max(end, std::prev(after)->get_end()) - merged->offset);
  for (auto extent = std::next(merged); extent != after; ++extent) {
    copy_overlap(extent->offset, extent->bytes, merged->offset, merged->bytes);
  }
  extents.erase(std::next(merged), after);
}

bool MemoryMedium::reserve(uint64_t size) {
  content_.size = std::max(content_.size, size);
  return true;
}

void MemoryMedium::restore_snapshot(uint32_t snapshot_id) {
  content_ = std::exchange(snapshots_[snapshot_id], {});
}

uint64_t FileMedium::get_size() const {
  struct stat status {};
  check_system_call(fstat(disk_.get_file().get(), &status), path_.native());
  return status.st_size;
}

void FileMedium::erase() { check_system_call(ftruncate(disk_.get_file().get(), 0), path_.native()); }

void FileMedium::save_snapshot(uint32_t snapshot_id) {
  copy_file(path_, get_snapshot_path(snapshot_id), std::filesystem::copy_options::overwrite_existing);
}

void FileMedium::restore_snapshot(uint32_t snapshot_id) {
  const std::filesystem::path snapshot_path = get_snapshot_path(snapshot_id);
  if (!exists(snapshot_path)) {
    erase();
    return;
  }
  // The copy goes into the existing inode, so the descriptor stays valid.
  copy_file(snapshot_path, path_, std::filesystem::copy_options::overwrite_existing);
}

std::filesystem::path FileMedium::get_snapshot_path(uint32_t snapshot_id) const {
  return fmt::format("{}.snapshot-{}", path_.string(), snapshot_id);
}

}  // namespace stormmesh
