// While it exists, each of SQLite's reads that covers one byte of one file fails with EIO.
#pragma once

#include <gtest/gtest.h>
#include <sqlite3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>

namespace stormmesh::test {

class ReadFault {
 public:
  ReadFault(const std::filesystem::path& path, int64_t offset) : offset_(offset) {
    EXPECT_EQ(stat(path.c_str(), &status_), 0);
    active_fault = this;
    set_system_call(reinterpret_cast<sqlite3_syscall_ptr>(read_or_fail));
  }
  ReadFault(const ReadFault&) = delete;
  ReadFault& operator=(const ReadFault&) = delete;
  ~ReadFault() { set_system_call(nullptr); }

 private:
  static void set_system_call(sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    for (const char* name : {"pread", "pread64"}) {
      vfs->xSetSystemCall(vfs, name, function);
    }
  }

  static ssize_t read_or_fail(int descriptor, void* buffer, size_t size, off_t offset) {
    struct stat status {};
    if (fstat(descriptor, &status) == 0 && status.st_ino == active_fault->status_.st_ino &&
        offset <= active_fault->offset_ && active_fault->offset_ < offset + static_cast<off_t>(size)) {
      errno = EIO;
      return -1;
    }
    return pread(descriptor, buffer, size, offset);
  }

  static inline const ReadFault* active_fault = nullptr;
  struct stat status_ {};
  int64_t offset_;
};

}  // namespace stormmesh::test
