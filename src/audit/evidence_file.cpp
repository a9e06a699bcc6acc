#include "audit/evidence_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <string>
#include <system_error>
#include <utility>

#include "support/input_error.h"

namespace stormmesh {
namespace {

struct FileHeader {
  uint64_t magic = 0x434E'4544'4956'4553;  // "SEVIDENC"
  uint32_t version = 1;
  uint32_t row_size = 0;

  bool operator==(const FileHeader&) const = default;
};

template <typename Result>
Result check_call(Result result, const std::filesystem::path& path) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  return result;
}

}  // namespace

std::filesystem::path get_evidence_directory(const std::filesystem::path& run_directory) {
  return run_directory / "evidence";
}

EvidenceFile::EvidenceFile(std::filesystem::path path, size_t row_size, Access access)
    : path_(std::move(path)), row_size_(row_size) {
  if (access == Access::kAppend) {
    std::filesystem::create_directories(path_.parent_path());
  }
  const int flags = access == Access::kAppend ? O_RDWR | O_CREAT | O_APPEND : O_RDONLY;
  descriptor_ = check_call(open(path_.c_str(), flags | O_CLOEXEC, 0644), path_);
  try {
    check_header(access);
  } catch (...) {
    close(descriptor_);
    throw;
  }
}

EvidenceFile::~EvidenceFile() { close(descriptor_); }

void EvidenceFile::check_header(Access access) {
  const FileHeader expected{.row_size = static_cast<uint32_t>(row_size_)};
  const size_t size = std::filesystem::file_size(path_);
  if (size < sizeof expected) {
    if (access == Access::kAppend) {
      check_call(ftruncate(descriptor_, 0), path_);
      check_call(write(descriptor_, &expected, sizeof expected), path_);
    }
    return;
  }
  FileHeader header;
  check_call(pread(descriptor_, &header, sizeof header, 0), path_);
  if (header != expected) {
    throw InputError(fmt::format("{}: not an evidence file of format version {} with rows of {} bytes",
                                 path_.string(), expected.version, row_size_));
  }
  row_count_ = (size - sizeof header) / row_size_;
  if (access == Access::kAppend) {
    truncate_rows(row_count_);
  }
}

void EvidenceFile::read_rows(std::span<std::byte> bytes) const {
  for (off_t offset = sizeof(FileHeader); !bytes.empty();) {
    const ssize_t count = check_call(pread(descriptor_, bytes.data(), bytes.size(), offset), path_);
    if (count == 0) {
      throw std::runtime_error(fmt::format("{}: truncated while being read", path_.string()));
    }
    bytes = bytes.subspan(count);
    offset += count;
  }
}

void EvidenceFile::append_rows(std::span<const std::byte> bytes) {
  row_count_ += bytes.size() / row_size_;
  while (!bytes.empty()) {
    bytes = bytes.subspan(check_call(write(descriptor_, bytes.data(), bytes.size()), path_));
  }
}

void EvidenceFile::truncate_rows(size_t row_count) {
  row_count_ = std::min(row_count_, row_count);
  check_call(ftruncate(descriptor_, sizeof(FileHeader) + row_count_ * row_size_), path_);
}

void EvidenceFile::sync() const { check_call(fdatasync(descriptor_), path_); }

std::filesystem::path EvidenceFile::make_path(const std::filesystem::path& run_directory,
                                              std::string_view stem, std::string_view writer_name) {
  return get_evidence_directory(run_directory) /
         fmt::format("{}{}{}.bin", stem, writer_name.empty() ? "" : ".", writer_name);
}

std::vector<std::filesystem::path> EvidenceFile::list_paths(
    std::span<const std::filesystem::path> run_directories, std::string_view stem) {
  const std::string prefix = fmt::format("{}.", stem);
  std::vector<std::filesystem::path> paths;
  for (const std::filesystem::path& run_directory : run_directories) {
    std::error_code absent;
    for (const auto& entry :
         std::filesystem::directory_iterator(get_evidence_directory(run_directory), absent)) {
      if (entry.path().extension() == ".bin" && entry.path().filename().string().starts_with(prefix)) {
        paths.push_back(entry.path());
      }
    }
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace stormmesh
