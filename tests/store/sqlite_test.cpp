#include <gmock/gmock.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <set>

#include "common/files.h"
#include "common/reported_backup.h"
#include "platform/support/input_error.h"
#include "services/historian/backup/restore.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;

class SqliteFile : public testing::Test {
 protected:
  // As a user who may not write to the directory. Root may, whatever its mode.
  size_t count_records_without_write_access() const {
    constexpr uid_t kNobody = 65'534;
    const uid_t user = geteuid();
    fs::permissions(directory.get_path(), fs::perms{0555});
    EXPECT_EQ(seteuid(user == 0 ? kNobody : user), 0);
    size_t count = 0;
    EXPECT_NO_THROW(count = read_all_records(path).size());
    EXPECT_EQ(seteuid(user), 0);
    fs::permissions(directory.get_path(), fs::perms::owner_all);
    return count;
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "100% ?#.sqlite";
  TestHistorian store{path};
};

TEST_F(SqliteFile, ItOpensWithoutWriteAccessAfterAnIdleReaderKeptItInWalMode) {
  for (uint32_t sequence = 0; const StoreAccess access : {StoreAccess::kReadOnly, StoreAccess::kReadWrite}) {
    store.restart();
    {
      const Database idle_reader(path, access);
      store.commit_reading(++sequence);
      store.historian.reset();
    }
    EXPECT_EQ(count_records_without_write_access(), sequence);
    // As when only the database itself is copied.
    fs::remove(path.string() + "-wal");
    fs::remove(path.string() + "-shm");
    EXPECT_EQ(count_records_without_write_access(), sequence);
  }
}

TEST_F(SqliteFile, P2NothingIsAcknowledgedOnceItHasBeenDeleted) {
  store.commit_reading(1);
  remove_database(path);
  EXPECT_THROW(store.commit_reading(2), std::runtime_error);
  EXPECT_EQ(store.acknowledged_item_count, 1);
}

TEST_F(SqliteFile, AnOpenQueryDoesNotBlockTheHistoriansStart) {
  store.commit_readings(1, 2);
  store.historian.reset();
  Database reader(path, StoreAccess::kReadOnly);
  Statement query(reader, "SELECT * FROM records");
  ASSERT_TRUE(query.step());
  store.restart();
  store.commit_reading(3);
  EXPECT_EQ(read_all_records(path).size(), 3);
}

TEST_F(SqliteFile, TheEmptyLogOfAnotherUsersReaderDoesNotStopTheHistorian) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "only root can act as two users";
  }
  constexpr uid_t kHistorianUser = 61'234;
  store.historian.reset();
  fs::permissions(directory.get_path(), fs::perms::all);
  ASSERT_EQ(chown(path.c_str(), kHistorianUser, 0), 0);
  for (const char* suffix : {"-wal", "-shm"}) {
    fs::permissions(directory.write_file(path.filename().string() + suffix, ""), fs::perms{0644});
  }
  ASSERT_EQ(seteuid(kHistorianUser), 0);
  EXPECT_NO_THROW({
    store.restart();
    store.commit_reading(1);
  });
  ASSERT_EQ(seteuid(0), 0);
}

TEST_F(SqliteFile, ASecondHistorianIsRefused) { EXPECT_THROW(TestHistorian{path}, InputError); }

// A historian that is killed leaves its last commits in the -wal file.
class SqliteFileWithLog : public SqliteFile {
 protected:
  void SetUp() override {
    store.commit_readings(1, 3000);
    back_up_and_report(path, backup_path);
    store.restart();
    store.commit_readings(3001, 6000);
    for (const char* suffix : {"", "-wal"}) {
      fs::copy_file(path.string() + suffix, crashed_path.string() + suffix);
    }
  }

  RestoreResult restore_crashed_store() const {
    return restore_store({crashed_path, store.catalogue, derive_historian_keys({}, 2), backup_path});
  }

  fs::path backup_path = directory.get_path() / "backup";
  fs::path crashed_path = directory.get_path() / "crashed.sqlite";
};

TEST_F(SqliteFileWithLog, P2ABackupCopiedOverItIsNotMixedWithItsLog) {
  fs::copy_file(backup_path, crashed_path, fs::copy_options::overwrite_existing);
  EXPECT_THROW(read_all_records(crashed_path), InputError);
  TestHistorian restored(crashed_path);
  restored.commit_reading(3001);
  EXPECT_EQ(read_all_records(crashed_path).size(), 3001);
  EXPECT_TRUE(fs::exists(crashed_path.string() + ".stale-1-wal"));
}

TEST_F(SqliteFileWithLog, P2ABackupCopiedOverItUnderTheHistorianStaysWhole) {
  fs::copy_file(backup_path, path, fs::copy_options::overwrite_existing);
  EXPECT_THROW(store.commit_reading(6001), std::runtime_error);
  EXPECT_EQ(store.acknowledged_item_count, 3000);
  store.restart();
  EXPECT_EQ(read_all_records(path), read_all_records(backup_path));
}

// As when the disk is too full for the checkpoint at its closing.
TEST_F(SqliteFileWithLog, P2ADatabaseWithCommitsInItsLogIsNotInstalled) {
  const sqlite::PartialDatabase partial(backup_path);
  for (const char* suffix : {"", "-wal"}) {
    fs::rename(crashed_path.string() + suffix, partial.get_path().string() + suffix);
  }
  EXPECT_THROW(partial.install(), std::runtime_error);
  EXPECT_EQ(read_all_records(backup_path).size(), 3000);
}

TEST_F(SqliteFileWithLog, ABackupDeletesTheFilesOfAKilledOneAndKeepsThoseOfARunningOne) {
  const fs::path backup_directory = directory.get_path() / "backups";
  create_directory(backup_directory);
  const auto list_names = [&] {
    std::set<std::string> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(backup_directory)) {
      names.insert(entry.path().filename());
    }
    return names;
  };
  const sqlite::PartialDatabase running(backup_directory / "running");
  directory.write_file("backups/notes.partial-1", "");
  std::set<std::string> expected_names = list_names();
  expected_names.insert("tuesday");
  EXPECT_EXIT(
      {
        const sqlite::PartialDatabase killed(backup_directory / "monday");
        std::ofstream(killed.get_path().string() + "-journal") << "journal";
        raise(SIGKILL);
      },
      testing::KilledBySignal(SIGKILL), "");
  ASSERT_GT(list_names().size(), expected_names.size());
  back_up_and_report(path, backup_directory / "tuesday");
  EXPECT_EQ(list_names(), expected_names);
}

TEST_F(SqliteFileWithLog, AFailedWriteOfABackupNamesItsFileAndNotTheStore) {
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &limit), 0);
  const rlimit small_limit{65'536, limit.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  std::string message;
  setrlimit(RLIMIT_FSIZE, &small_limit);
  try {
    back_up_and_report(path, backup_path);
  } catch (const std::runtime_error& error) {
    message = error.what();
  }
  setrlimit(RLIMIT_FSIZE, &limit);
  std::signal(SIGXFSZ, handler);
  EXPECT_THAT(message, testing::StartsWith(backup_path.string()));
  EXPECT_EQ(read_all_records(backup_path).size(), 3000);
}

TEST_F(SqliteFileWithLog, P2ARestoreKeepsTheCommitsInItsLog) {
  EXPECT_EQ(restore_crashed_store().newer_record_count, 3000);
  EXPECT_FALSE(fs::exists(crashed_path.string() + "-wal"));
  EXPECT_EQ(read_all_records(crashed_path), read_all_records(path));
}

TEST_F(SqliteFileWithLog, P2ARestoreReplacesAMalformedOrAbsentFileAndItsLog) {
  fs::copy_file(crashed_path.string() + "-wal", directory.get_path() / "log");
  directory.write_file("crashed.sqlite", std::string(5000, 'x'));
  EXPECT_EQ(fs::file_size(restore_crashed_store().replaced_path), 5000);
  EXPECT_EQ(read_all_records(crashed_path), read_all_records(backup_path));
  fs::remove(crashed_path);
  fs::rename(directory.get_path() / "log", crashed_path.string() + "-wal");
  restore_crashed_store();
  EXPECT_EQ(read_all_records(crashed_path), read_all_records(backup_path));
}

TEST_F(SqliteFile, P2AMalformedOneIsKeptUnderAnotherNameAndTheHistorianStartsEmpty) {
  for (const char* suffix : {".malformed-1", ".malformed-2"}) {
    store.commit_reading(1);
    store.historian.reset();
    const uintmax_t size = fs::file_size(path) / 2;
    fs::resize_file(path, size);
    EXPECT_THROW(read_all_records(path), std::runtime_error);
    EXPECT_TRUE(fs::exists(path));
    EXPECT_THROW(store.restart(), std::runtime_error);
    EXPECT_EQ(fs::file_size(path.string() + suffix), size);
    store.restart();
    EXPECT_TRUE(read_all_records(path).empty());
  }
}

TEST_F(SqliteFile, P2DamageIsFoundInATableThatTheHistorianDoesNotRead) {
  store.historian.reset();
  int64_t offset = 0;
  {
    Database database(path, StoreAccess::kReadOnly);
    Statement query(database,
                    "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size WHERE name = "
                    "'alarm_actions'");
    ASSERT_TRUE(query.step());
    offset = query.get(0);
  }
  std::fstream(path).seekp(offset).put(0);
  EXPECT_THROW(store.restart(), std::runtime_error);
  EXPECT_TRUE(fs::exists(path.string() + ".malformed-1"));
  EXPECT_NO_THROW(store.restart());
}

}  // namespace
}  // namespace stormmesh::test
