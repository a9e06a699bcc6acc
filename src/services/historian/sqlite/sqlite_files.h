// The files of an SQLite store: the database, and its -wal, -shm and -journal. No database's path here may be
// a symbolic link; see follow_links.
#pragma once

#include <filesystem>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "platform/support/file.h"

namespace stormmesh::sqlite {

// Renames each PATH + SUFFIX that exists to PATH.LABEL-N + SUFFIX, with an N that is not in use. Returns
// PATH.LABEL-N. A `base_path` replaces PATH in the new names.
std::filesystem::path rename_database_files(const std::filesystem::path& path, std::string_view label,
                                            std::initializer_list<const char*> suffixes,
                                            const std::filesystem::path& base_path = {});

// Whether PATH-wal exists and has content. For a closed database, that means that its last checkpoint failed.
bool has_nonempty_log(const std::filesystem::path& path);

// A reader creates a missing -wal and -shm as its own user, and leaves them.
void remove_unwritable_empty_log(const std::filesystem::path& path);

// The files PATH.malformed-N.
std::vector<std::filesystem::path> list_malformed_files(const std::filesystem::path& path);

// Excludes other historians and `stormmesh restore`. Throws InputError if one holds it. Close it only after
// this process's connections to `path`, since closing any descriptor of a file drops their locks.
FileDescriptor lock_database(const std::filesystem::path& path);

// A database that is written beside `final_path`, and deleted on destruction unless it has been installed.
// It holds a lock on PATH-lock, so that the next one in that directory deletes it if its process was killed.
class PartialDatabase {
 public:
  // Throws InputError if it cannot be created.
  explicit PartialDatabase(std::filesystem::path final_path);
  PartialDatabase(const PartialDatabase&) = delete;
  PartialDatabase& operator=(const PartialDatabase&) = delete;
  ~PartialDatabase();

  const std::filesystem::path& get_path() const { return path_; }
  // Once it is closed. After a power loss, `final_path` is either the whole database or what it was before.
  void install() const;
  // As install, but keeps the present files as PATH.replaced-N, and returns that path.
  std::filesystem::path install_and_keep_previous() const;

 private:
  void sync_contents() const;

  std::filesystem::path final_path_;
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace stormmesh::sqlite
