#include "platform/drivers/file_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace stormmesh {

FileDisk::FileDisk(const std::filesystem::path& path) : file_(open_file(path, O_RDWR | O_CREAT)) {
  if (lseek(file_.get(), 0, SEEK_END) == 0) {
    sync_parent_directory(path);
  }
}

bool FileDisk::read(uint64_t offset, std::span<uint8_t> bytes) {
  // A read is short at the end of the file, but also before a page that fails.
  while (!bytes.empty()) {
    const ssize_t count = pread(file_.get(), bytes.data(), bytes.size(), offset);
    if (count < 0) {
      return false;
    }
    if (count == 0) {
      break;
    }
    bytes = bytes.subspan(count);
    offset += count;
  }
  std::ranges::fill(bytes, 0);
  return true;
}

bool FileDisk::write(uint64_t offset, std::span<const uint8_t> bytes) {
  return std::cmp_equal(pwrite(file_.get(), bytes.data(), bytes.size(), offset), bytes.size());
}

bool FileDisk::sync() { return fdatasync(file_.get()) == 0; }

// Blocks from fallocate would need a metadata update in the sync after the first write to each.
bool FileDisk::reserve(uint64_t size) {
  const off_t old_size = lseek(file_.get(), 0, SEEK_END);
  return old_size >= 0 &&
         (std::cmp_less_equal(size, old_size) || write(old_size, std::vector<uint8_t>(size - old_size)));
}

}  // namespace stormmesh
