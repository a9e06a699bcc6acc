#include "services/historian/sqlite/sqlite_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include "platform/support/input_error.h"

namespace stormmesh::sqlite {
namespace {

std::string find_unused_name(const std::filesystem::path& path, std::string_view label,
                             std::initializer_list<const char*> suffixes) {
  std::string new_path;
  const auto is_in_use = [&](const char* suffix) { return std::filesystem::exists(new_path + suffix); };
  for (int number = 1; new_path.empty() || std::ranges::any_of(suffixes, is_in_use); ++number) {
    new_path = fmt::format("{}.{}-{}", path.string(), label, number);
  }
  return new_path;
}

constexpr const char* kLockSuffix = "-lock";

void remove_partial_files(const std::string& path) {
  for (const char* suffix : {"", "-wal", "-shm", "-journal", kLockSuffix}) {
    std::error_code error;
    std::filesystem::remove(path + suffix, error);
  }
}

// A process id would not show whether the writer runs on another machine that has mounted `directory`.
void remove_abandoned_partial_files(const std::filesystem::path& directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    const std::string path = entry.path();
    if (fnmatch("*.partial-[0-9]*-lock", entry.path().filename().c_str(), 0) == 0) {
      const FileDescriptor lock(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
      if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
        remove_partial_files(path.substr(0, path.rfind(kLockSuffix)));
      }
    }
  }
}

}  // namespace

std::filesystem::path rename_database_files(const std::filesystem::path& path, std::string_view label,
                                            std::initializer_list<const char*> suffixes,
                                            const std::filesystem::path& base_path) {
  std::string new_path = find_unused_name(base_path.empty() ? path : base_path, label, suffixes);
  for (const char* suffix : suffixes) {
    if (std::filesystem::exists(path.string() + suffix)) {
      std::filesystem::rename(path.string() + suffix, new_path + suffix);
    }
  }
  return new_path;
}

bool has_nonempty_log(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::file_size(path.string() + "-wal", error) > 0 && !error;
}

void remove_unwritable_empty_log(const std::filesystem::path& path) {
  for (const char* suffix : {"-wal", "-shm"}) {
    const std::string name = path.string() + suffix;
    if (!has_nonempty_log(path) && euidaccess(name.c_str(), W_OK) < 0 && errno == EACCES) {
      std::filesystem::remove(name);
    }
  }
}

std::vector<std::filesystem::path> list_malformed_files(const std::filesystem::path& path) {
  const std::string prefix = path.filename().string() + ".malformed-";
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(absolute(path).parent_path())) {
    const std::string name = entry.path().filename();
    if (name.starts_with(prefix) &&
        name.find_first_not_of("0123456789", prefix.size()) == std::string::npos) {
      paths.push_back(entry.path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

FileDescriptor lock_database(const std::filesystem::path& path) {
  FileDescriptor file = open_file(path, O_RDONLY);
  if (flock(file.get(), LOCK_EX | LOCK_NB) < 0) {
    throw InputError(
        fmt::format("{}: a historian or `stormmesh restore` has it open; stop that first", path.string()));
  }
  return file;
}

// The name has the process id, so that two backups to one path do not write to the same file.
PartialDatabase::PartialDatabase(std::filesystem::path final_path)
    : final_path_(std::move(final_path)),
      path_(fmt::format("{}.partial-{}", final_path_.string(), getpid())) {
  remove_abandoned_partial_files(absolute(path_).parent_path());
  try {
    lock_ = open_file(path_.string() + kLockSuffix, O_RDWR | O_CREAT);
    // If the file system has no locks, nothing is taken for abandoned either.
    flock(lock_.get(), LOCK_SH);
    open_file(path_, O_WRONLY | O_CREAT);
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("{}: cannot be written: {}", final_path_.string(), error.code().message()));
  }
}

PartialDatabase::~PartialDatabase() { remove_partial_files(path_); }

void PartialDatabase::sync_contents() const {
  if (has_nonempty_log(path_)) {
    throw std::runtime_error(fmt::format("{}: it could not be written whole; the disk is full or has failed",
                                         final_path_.string()));
  }
  check_system_call(fsync(open_file(path_, O_RDONLY).get()), path_.string());
}

void PartialDatabase::install() const {
  sync_contents();
  rename(path_, final_path_);
  sync_parent_directory(final_path_);
}

// Whenever this is interrupted, the present store is whole under a name that the next restore merges.
std::filesystem::path PartialDatabase::install_and_keep_previous() const {
  const auto suffixes = {"", "-wal", "-shm", "-journal"};
  sync_contents();
  const std::string kept_path = find_unused_name(final_path_, "malformed", suffixes);
  for (const char* suffix : suffixes) {
    if (std::filesystem::exists(final_path_.string() + suffix)) {
      std::filesystem::create_hard_link(final_path_.string() + suffix, kept_path + suffix);
    }
  }
  for (const char* suffix : suffixes) {
    std::filesystem::remove(final_path_.string() + suffix);
  }
  try {
    rename(path_, final_path_);
  } catch (const std::filesystem::filesystem_error&) {
    for (const char* suffix : suffixes) {
      std::error_code absent;
      std::filesystem::rename(kept_path + suffix, final_path_.string() + suffix, absent);
    }
    throw;
  }
  sync_parent_directory(final_path_);
  return rename_database_files(kept_path, "replaced", suffixes, final_path_);
}

}  // namespace stormmesh::sqlite
