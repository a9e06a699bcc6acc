#pragma once

#include <filesystem>
#include <fstream>
#include <string>

namespace stormmesh {

// Empty if the kernel does not tell.
inline std::string read_kernel_boot_id(
    const std::filesystem::path& path = "/proc/sys/kernel/random/boot_id") {
  std::string id;
  std::ifstream(path) >> id;
  return id;
}

}  // namespace stormmesh
