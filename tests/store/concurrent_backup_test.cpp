// A backup compares the store with the file that it replaces, also if another backup has just written that.
#include <gmock/gmock.h>

#include <future>

#include "common/postgres_server.h"
#include "common/reported_backup.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

TEST(ConcurrentBackup, ASlowOneDoesNotReplaceAFileWithMoreHistory) {
  const TemporaryDirectory directory;
  const PostgresServer server;
  TestHistorian store{server.get_uri()};
  store.commit_readings(1, 5);
  const std::filesystem::path path = directory.get_path() / "backup";
  const std::filesystem::path newer_path = directory.get_path() / "newer";
  back_up_and_report(store.location, path);
  run_sql(store.location, "INSERT INTO level_rows VALUES(0, 1000, -1, 300, NULL, 0)");
  back_up_and_report(store.location, newer_path);
  run_sql(store.location, "DELETE FROM level_rows");

  std::future<BackupResult> slow_backup;
  {
    Database database(store.location, StoreAccess::kReadWrite);
    Transaction transaction(database);
    database.execute("LOCK TABLE conflicts");
    slow_backup = std::async(std::launch::async, [&] { return back_up_and_report(store.location, path); });
    while (query_integer(database, "SELECT count(*) FROM pg_locks WHERE NOT granted") == 0 &&
           slow_backup.wait_for(std::chrono::milliseconds(10)) == std::future_status::timeout) {
    }
    rename(newer_path, path);
    transaction.commit();
  }
  try {
    slow_backup.get();
    ADD_FAILURE() << "the backup has replaced the newer file";
  } catch (const std::runtime_error& error) {
    EXPECT_THAT(error.what(), testing::HasSubstr("`levels`"));
  }
}

}  // namespace
}  // namespace stormmesh::test
