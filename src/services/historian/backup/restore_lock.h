// Tells other writers that a restore is replacing the store, so that their commits may be lost.
#pragma once

#include "platform/support/file.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// For an SQLite store. It locks a file of its own, because the store's lock does not tell a restore from a
// historian.
class RestoreLock {
 public:
  explicit RestoreLock(const std::filesystem::path& store_path);
  ~RestoreLock();

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
};

// For a PostgreSQL store, until `database` is closed.
void take_restore_lock(Database& database);
// Throws InputError while either lock is held.
void refuse_write_during_restore(Database& database);

}  // namespace stormmesh
