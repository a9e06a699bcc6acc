#include "simulation/harness/disk_medium.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "platform/support/file.h"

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
  if (!page_path_.empty()) {
    check_system_call(pread(open_file(page_path_, O_RDONLY).get(), bytes.data(), bytes.size(), offset),
                      page_path_.native());
  }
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
    const uint64_t begin = offset / kGrowthSize * kGrowthSize;
    stored = page_in(begin, (end / kGrowthSize + 1) * kGrowthSize - begin) + (offset - begin);
  }
  // Spools and rings are written in sequence, and have left the cache between two bursts.
  __builtin_prefetch(stored + bytes.size() + kLineSize, 1);
  __builtin_prefetch(stored + bytes.size() + 2 * kLineSize, 1);
  std::ranges::copy(bytes, stored);
  return true;
}

uint8_t* MemoryMedium::page_in(uint64_t offset, size_t size) {
  std::vector<uint8_t> bytes(page_path_.empty() ? 0 : size);
  read(offset, bytes);
  allocate_range(offset, offset + size);
  uint8_t* stored = find_bytes(offset, size);
  std::ranges::copy(bytes, stored);
  return stored;
}

void MemoryMedium::page_out(const std::filesystem::path& path) {
  page_path_ = path;
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
  for (const Extent& extent : content_.extents) {
    check_system_call(lseek(file.get(), extent.offset, SEEK_SET), path.native());
    write_all(file, std::as_bytes(std::span(extent.bytes)), path);
  }
  content_.extents.clear();
  content_.size = std::max<uint64_t>(content_.size, file_size(path));
}

size_t MemoryMedium::get_resident_size() const {
  size_t size = 0;
  for (const Extent& extent : content_.extents) {
    size += extent.bytes.size();
  }
  return size;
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

void MemoryMedium::erase() {
  content_ = {};
  if (!page_path_.empty()) {
    std::filesystem::remove(std::exchange(page_path_, {}));
  }
}

void MemoryMedium::save_snapshot(uint32_t snapshot_id) {
  if (!page_path_.empty()) {
    page_in(0, file_size(page_path_) + 1);
  }
  snapshots_[snapshot_id] = content_;
}

void MemoryMedium::restore_snapshot(uint32_t snapshot_id) {
  erase();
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
