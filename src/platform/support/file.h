// Files and descriptors. Every function throws std::system_error that names the path.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

namespace stormmesh {

// Returns `result`, or throws with errno and `context` if it is negative.
long check_system_call(long result, std::string_view context);

class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return value_; }

 private:
  int value_;
};

// `flags` are those of open(2). The descriptor is closed on exec.
FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode = 0644);
void write_all(const FileDescriptor& file, std::span<const std::byte> bytes,
               const std::filesystem::path& path);
std::vector<std::byte> read_file_bytes(const std::filesystem::path& path);

// The file that opening `path` uses or creates: `path` itself, unless it is a symbolic link. Unlike
// std::filesystem::weakly_canonical, it follows a dangling link too. Files beside it, and a file that
// replaces it, must be named from the result.
std::filesystem::path follow_links(std::filesystem::path path);

// Makes the entry of `path` in its directory durable, which fdatasync on a new file does not.
void sync_parent_directory(const std::filesystem::path& path);
// After a power loss, `path` holds either all of `bytes` or what it held before.
void replace_file_durably(const std::filesystem::path& path, std::span<const std::byte> bytes,
                          unsigned mode = 0644);
// Makes `directory`, its entry in its parent and everything below it durable.
void sync_directory_tree(const std::filesystem::path& directory);

// Maps the first `size` bytes of `path`, shared. A writable file is created or extended with zeros.
std::shared_ptr<void> map_file(const std::filesystem::path& path, size_t size, bool is_writable);

// A value in a file that several processes see and that outlives them. A const `Value` is read-only.
template <typename Value>
std::shared_ptr<Value> map_value(const std::filesystem::path& path) {
  return std::static_pointer_cast<Value>(map_file(path, sizeof(Value), !std::is_const_v<Value>));
}

}  // namespace stormmesh
