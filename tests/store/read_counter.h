// While it exists, counts the bytes that SQLite reads from any file.
#pragma once

#include <sqlite3.h>
#include <unistd.h>

#include <cstdint>

namespace stormmesh::test {

class ReadCounter {
 public:
  ReadCounter() {
    byte_count = 0;
    set_system_call(reinterpret_cast<sqlite3_syscall_ptr>(read_and_count));
  }
  ReadCounter(const ReadCounter&) = delete;
  ReadCounter& operator=(const ReadCounter&) = delete;
  ~ReadCounter() { set_system_call(nullptr); }

  static inline uint64_t byte_count = 0;

 private:
  static void set_system_call(sqlite3_syscall_ptr function) {
    sqlite3_vfs* vfs = sqlite3_vfs_find(nullptr);
    for (const char* name : {"pread", "pread64"}) {
      vfs->xSetSystemCall(vfs, name, function);
    }
  }

  static ssize_t read_and_count(int descriptor, void* buffer, size_t size, off_t offset) {
    byte_count += size;
    return pread(descriptor, buffer, size, offset);
  }
};

uint64_t count_read_bytes(const auto& action) {
  const ReadCounter counter;
  action();
  return ReadCounter::byte_count;
}

}  // namespace stormmesh::test
