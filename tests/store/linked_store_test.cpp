// P2: a store or a backup behind a symbolic link behaves as the file that the link names.
#include <gmock/gmock.h>

#include "common/reported_backup.h"
#include "platform/support/input_error.h"
#include "services/historian/backup/restore.h"
#include "services/historian/backup/restore_lock.h"
#include "services/historian/backup/store_move.h"
#include "store/test_stores.h"

namespace stormmesh::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

struct LinkLayout {
  std::string name;
  std::vector<std::pair<const char*, const char*>> links;  // The link, and its target.
};

void PrintTo(const LinkLayout& layout, std::ostream* output) { *output << layout.name; }

class LinkedStore : public testing::TestWithParam<LinkLayout> {
 protected:
  // The links dangle until the historian starts. The backup then holds 5 records, and the store 20.
  LinkedStore() {
    create_directories(root / "data/deep");
    for (const auto& [link, target] : GetParam().links) {
      create_directories((root / link).parent_path());
      fs::create_symlink(target, root / link);
    }
    store.emplace(path).commit_readings(1, 5);
    store->restart();
    back_up_and_report(path, backup_path);
    store->commit_readings(6, 20);
    store->historian->submit_order(0, {1, 0, OrderAction::kLockout, 0, 0, "crew"});
  }

  // Leaves what follows the backup in the -wal alone.
  void kill_historian() {
    fs::copy(root / "data", root / "image");
    store->historian.reset();
    for (const fs::path& image_path : fs::directory_iterator(root / "image")) {
      rename(image_path, root / "data" / image_path.filename());
    }
    ASSERT_GT(fs::file_size(file_path.string() + "-wal"), 0);
  }

  RestoreResult restore_backup() const { return restore_store({path, store->catalogue, keys, backup_path}); }

  static void expect_whole_history(const fs::path& store_path) {
    EXPECT_EQ(read_all_records(store_path).size(), 20);
    EXPECT_EQ(HistorianReader(store_path).read_orders().size(), 1);
  }

  TemporaryDirectory directory;
  fs::path root = directory.get_path();
  fs::path path = root / "deployment/historian.sqlite";
  fs::path file_path = root / "data/store.db";
  fs::path backup_path = root / "backup.sqlite";
  HistorianKeys keys = derive_historian_keys({}, make_store_catalogue().size());
  std::optional<TestHistorian> store;
};

INSTANTIATE_TEST_SUITE_P(
    , LinkedStore,
    testing::Values(LinkLayout{"file", {{"deployment/historian.sqlite", "../data/store.db"}}},
                    LinkLayout{"chain",
                               {{"deployment/historian.sqlite", "../next"}, {"next", "data/store.db"}}},
                    LinkLayout{"directory",
                               {{"deployment", "data/deep"}, {"data/deep/historian.sqlite", "../store.db"}}}),
    testing::PrintToStringParamName());

TEST_P(LinkedStore, ARestoreOfADamagedStoreKeepsItsLogAndTheLink) {
  kill_historian();
  damage_root_page(path, "conflicts");
  EXPECT_TRUE(equivalent(restore_backup().replaced_path.parent_path(), root / "data"));
  EXPECT_TRUE(is_symlink(path));
  expect_whole_history(file_path);
}

TEST_P(LinkedStore, ARestoreCreatesTheTargetOfADanglingLink) {
  store->historian.reset();
  remove_database(file_path);
  restore_backup();
  EXPECT_EQ(read_all_records(file_path).size(), 5);
}

TEST_P(LinkedStore, AMalformedStoreIsSetAsideWithItsLogForAMoveAndARestore) {
  kill_historian();
  damage_root_page(path, "conflicts");
  EXPECT_THROW(store->restart(), std::runtime_error);
  store->restart();
  store->historian.reset();
  std::vector<std::string> warnings;
  EXPECT_TRUE(carry_over_history(path, root / "new.sqlite", store->catalogue, keys, warnings));
  expect_whole_history(root / "new.sqlite");
  restore_backup();
  expect_whole_history(file_path);
}

TEST_P(LinkedStore, ACopyOfAnotherTimeBesideTheLogIsRefused) {
  kill_historian();
  fs::copy_file(backup_path, path, fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { read_all_records(path); },
              ThrowsMessage<std::runtime_error>(HasSubstr("-wal belongs to")));
}

TEST_P(LinkedStore, NothingIsAcknowledgedOnceTheLinkHasBeenReplaced) {
  rename(backup_path, path);
  EXPECT_THAT([&] { store->commit_reading(21); }, ThrowsMessage<std::runtime_error>(HasSubstr("replaced")));
}

TEST_P(LinkedStore, ARestoreLocksEveryPathOfTheStore) {
  const RestoreLock lock(path);
  Database database(file_path, StoreAccess::kReadWrite);
  EXPECT_THROW(refuse_write_during_restore(database), InputError);
}

TEST_P(LinkedStore, ABackupWritesTheTargetOfALink) {
  fs::create_symlink("data/night.sqlite", root / "latest");
  for (const char* state : {"dangling", "existing"}) {
    back_up_and_report(path, root / "latest");
    EXPECT_TRUE(is_symlink(root / "latest")) << state;
    expect_whole_history(root / "data/night.sqlite");
  }
}

TEST_P(LinkedStore, ABackupReplacesNoFileOfTheStore) {
  store->restart();
  for (const char* suffix : {"", "-wal", "-shm", "-journal"}) {
    EXPECT_THROW(back_up_and_report(path, file_path.string() + suffix), InputError) << suffix;
  }
  expect_whole_history(path);
}

TEST(LinkLoop, ItIsAnErrorThatNamesThePath) {
  const TemporaryDirectory directory;
  fs::create_symlink("loop", directory.get_path() / "loop");
  EXPECT_THAT([&] { open_input_store(directory.get_path() / "loop", StoreAccess::kHistorian); },
              ThrowsMessage<InputError>(HasSubstr("loop: Too many levels")));
}

}  // namespace
}  // namespace stormmesh::test
