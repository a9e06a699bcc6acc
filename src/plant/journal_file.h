#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <vector>

namespace stormmesh {

// A versioned, append-only file of checksummed frames. Each frame is synced before the next is
// written, so a crash or a power loss can tear only the last. Failures throw std::runtime_error.
class JournalFile {
 public:
  explicit JournalFile(std::filesystem::path path);
  JournalFile(const JournalFile&) = delete;
  JournalFile& operator=(const JournalFile&) = delete;
  ~JournalFile();

  // Opens the file for appending and returns its frames, or none if it does not exist. Cuts off a torn
  // last frame, and refuses any other damage.
  std::vector<std::vector<std::byte>> recover_frames();
  // Atomically replaces the file by one that holds only `frame`, and opens it for appending.
  void replace_frames(std::span<const std::byte> frame);
  void append_frame(std::span<const std::byte> frame);

 private:
  void open_file(const std::filesystem::path& path, int flags);
  void write_synced(std::span<const std::byte> bytes);
  void check_result(bool has_succeeded, const char* operation) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace stormmesh
