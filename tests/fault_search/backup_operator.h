// Plays the operator of docs/historian.md: makes a backup whenever `backup_needed` asks for one, and restores
// the last when the historian's disk has been lost.
#pragma once

#include <filesystem>

#include "common/reported_backup.h"
#include "operations/deployment/city_catalogue.h"
#include "services/historian/backup/restore.h"
#include "services/historian/store/store_alarms.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh::test {

inline void follow_backup_procedure(const City& city, const std::filesystem::path& run_directory) {
  const std::filesystem::path store_path = run_directory / kHistorianFileName;
  const std::filesystem::path backup_path = run_directory / "backup.sqlite";
  if (exists(store_path)) {
    Database store(store_path, StoreAccess::kReadOnly);
    if (std::ranges::count(read_store_alarms(store), StoreAlarmKind::kBackupNeeded, &StoreAlarm::kind) > 0) {
      try {
        back_up_and_report(store_path, backup_path);
      } catch (const std::runtime_error& error) {
        // A store that was rolled back has its old alarm, and is refused until it has been refilled.
        if (std::string_view(error.what()).find("history that the store lacks") == std::string_view::npos) {
          throw;
        }
      }
    }
  } else if (exists(backup_path)) {
    // The keys serve only to merge the replaced store, and there is none.
    restore_store(
        {store_path, make_catalogue(city), derive_historian_keys({}, city.sites.size()), backup_path});
  }
}

}  // namespace stormmesh::test
