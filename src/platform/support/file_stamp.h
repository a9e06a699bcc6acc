#pragma once

#include <fmt/format.h>
#include <sys/stat.h>

#include <cerrno>
#include <filesystem>
#include <string>

namespace stormmesh {

// Changes whenever the file does. Empty if there is no file.
inline std::string read_file_stamp(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) < 0 && errno == ENOENT && !is_symlink(path)) {
    return {};
  }
  return fmt::format("{} {} {} {}", status.st_ino, status.st_size, status.st_ctim.tv_sec,
                     status.st_ctim.tv_nsec);
}

}  // namespace stormmesh
