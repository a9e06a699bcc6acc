#include "platform/support/file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace stormmesh {
namespace {

void sync_path(const std::filesystem::path& path) {
  check_system_call(fsync(open_file(path, O_RDONLY).get()), path.native());
}

}  // namespace

long check_system_call(long result, std::string_view context) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), std::string(context));
  }
  return result;
}

FileDescriptor::~FileDescriptor() {
  if (value_ >= 0) {
    close(value_);
  }
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode) {
  return FileDescriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, mode), path.native()));
}

void write_all(const FileDescriptor& file, std::span<const std::byte> bytes,
               const std::filesystem::path& path) {
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_system_call(write(file.get(), bytes.data(), bytes.size()), path.native()));
  }
}

std::vector<std::byte> read_file_bytes(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::vector<std::byte> bytes(std::filesystem::file_size(path));
  size_t size = 0;
  while (const long count =
             check_system_call(read(file.get(), bytes.data() + size, bytes.size() - size), path.native())) {
    size += count;
  }
  bytes.resize(size);
  return bytes;
}

std::filesystem::path follow_links(std::filesystem::path path) {
  constexpr int kMaxLinkCount = 40;  // As in Linux; see path_resolution(7).
  std::error_code error;
  for (int count = 0; is_symlink(path, error); ++count) {
    if (count == kMaxLinkCount) {
      throw std::system_error(ELOOP, std::generic_category(), path.native());
    }
    path = path.parent_path() / read_symlink(path);
  }
  return path;
}

void sync_parent_directory(const std::filesystem::path& path) {
  sync_path(std::filesystem::absolute(path).parent_path());
}

void replace_file_durably(const std::filesystem::path& path, std::span<const std::byte> bytes,
                          unsigned mode) {
  const std::filesystem::path temporary_path = path.native() + ".new";
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode);
  write_all(file, bytes, temporary_path);
  check_system_call(fdatasync(file.get()), temporary_path.native());
  std::filesystem::rename(temporary_path, path);
  sync_parent_directory(path);
}

void sync_directory_tree(const std::filesystem::path& directory) {
  for (const std::filesystem::directory_entry& entry :
       std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_directory() || entry.is_regular_file()) {
      sync_path(entry.path());
    }
  }
  sync_path(directory);
  sync_path(directory / "..");
}

std::shared_ptr<void> map_file(const std::filesystem::path& path, size_t size, bool is_writable) {
  const FileDescriptor file = open_file(path, is_writable ? O_RDWR | O_CREAT : O_RDONLY);
  if (std::filesystem::file_size(path) < size) {
    // Allocating the blocks now keeps a full disk from raising SIGBUS later.
    errno = is_writable ? posix_fallocate(file.get(), 0, size) : ENODATA;
    check_system_call(-errno, path.native());
  }
  void* address = mmap(nullptr, size, PROT_READ | (is_writable ? PROT_WRITE : 0), MAP_SHARED, file.get(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, path.native());
  return {address, [size](void* mapping) { munmap(mapping, size); }};
}

}  // namespace stormmesh
