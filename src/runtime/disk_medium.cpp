#include "runtime/disk_medium.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace stormmesh {

bool MemoryMedium::read(uint64_t offset, std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    const size_t count = std::min<uint64_t>(bytes.size(), kPageSize - offset % kPageSize);
    if (has_page(offset / kPageSize)) {
      std::copy_n(content_.pages[offset / kPageSize].begin() + offset % kPageSize, count, bytes.begin());
    } else {
      std::fill_n(bytes.begin(), count, 0);
    }
    offset += count;
    bytes = bytes.subspan(count);
  }
  return true;
}

bool MemoryMedium::write(uint64_t offset, std::span<const uint8_t> bytes) {
  content_.size = std::max<uint64_t>(content_.size, offset + bytes.size());
  while (!bytes.empty()) {
    const auto part = bytes.first(std::min<uint64_t>(bytes.size(), kPageSize - offset % kPageSize));
    const uint64_t index = offset / kPageSize;
    if (!has_page(index) && std::ranges::any_of(part, [](uint8_t byte) { return byte != 0; })) {
      content_.pages.resize(std::max<size_t>(content_.pages.size(), index + 1));
      content_.pages[index].resize(kPageSize);
    }
    if (has_page(index)) {
      std::ranges::copy(part, content_.pages[index].begin() + offset % kPageSize);
    }
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
  return true;
}

bool MemoryMedium::reserve(uint64_t size) {
  content_.size = std::max(content_.size, size);
  return true;
}

void MemoryMedium::restore_snapshot(uint32_t snapshot_id) {
  content_ = std::exchange(snapshots_[snapshot_id], {});
}

FileMedium::FileMedium(std::filesystem::path path)
    : path_(std::move(path)), file_(open_file(path_, O_RDWR | O_CREAT)) {
  if (FileMedium::get_size() == 0) {
    sync_parent_directory(path_);
  }
}

bool FileMedium::read(uint64_t offset, std::span<uint8_t> bytes) {
  // A regular file gives a short read only at its end.
  const ssize_t count = pread(file_.get(), bytes.data(), bytes.size(), offset);
  if (count < 0) {
    return false;
  }
  std::ranges::fill(bytes.subspan(count), 0);
  return true;
}

bool FileMedium::write(uint64_t offset, std::span<const uint8_t> bytes) {
  return std::cmp_equal(pwrite(file_.get(), bytes.data(), bytes.size(), offset), bytes.size());
}

bool FileMedium::sync() { return fdatasync(file_.get()) == 0; }

// Blocks from fallocate would need a metadata update in the sync after the first write to each.
bool FileMedium::reserve(uint64_t size) {
  const uint64_t old_size = get_size();
  return size <= old_size || write(old_size, std::vector<uint8_t>(size - old_size));
}

uint64_t FileMedium::get_size() const {
  struct stat status {};
  check_system_call(fstat(file_.get(), &status), path_.native());
  return status.st_size;
}

void FileMedium::erase() { check_system_call(ftruncate(file_.get(), 0), path_.native()); }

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
