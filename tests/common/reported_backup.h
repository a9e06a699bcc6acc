// A backup whose report is stored as the historian would store it, for tests that have no sockets.
#pragma once

#include "services/historian/backup/backup.h"
#include "services/historian/ingest/catch_up.h"

namespace stormmesh::test {

inline BackupResult back_up_and_report(const StoreLocation& location, const std::filesystem::path& path,
                                       const SecretKey& copy_key = {}) {
  const auto store_report = [&](const BackupReport& report) {
    Database store(location, StoreAccess::kReadWrite);
    store_backup_report(store, read_stored_completeness(store).heartbeat_ms, report);
  };
  return back_up_store(location, path, {.send_report = store_report, .copy_key = copy_key});
}

}  // namespace stormmesh::test
