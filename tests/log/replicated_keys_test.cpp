#include "services/historian/replication/replicated_keys.h"

#include <gtest/gtest.h>

#include "common/files.h"
#include "services/historian/store/catalogue_table.h"

namespace stormmesh::test {
namespace {

TEST(ReplicatedKeysTest, P2ARecordThatFillsAGapIsProvisionalUntilItsOwnCommitIsReplicated) {
  const TemporaryDirectory directory;
  Database database(directory.get_path() / "store.sqlite", StoreAccess::kHistorian);
  prepare_database(database, {{"A"}}, 0);
  const Transaction transaction(database);
  RecordStore store(database, 1);
  ReplicatedKeys keys(database, store, 1);
  const auto commit_record = [&](uint64_t commit, uint32_t sequence) {
    store.append({0, {{1, sequence}}});
    keys.add_stored_range({0, {{1, sequence}, {1, sequence}}});
    keys.finish_commit(commit);
  };
  const auto publish_sequence = [&](uint64_t replicated_commit) {
    keys.advance_keys([=](SiteIndex) { return replicated_commit; });
    keys.write_changed_keys();
    return read_replicated_keys(database, 1)[0].sequence;
  };
  commit_record(2, 5);
  commit_record(3, 6);
  EXPECT_EQ(publish_sequence(1), 0);
  EXPECT_EQ(publish_sequence(2), 5);
  commit_record(4, 3);
  EXPECT_EQ(publish_sequence(3), 2);
  EXPECT_EQ(publish_sequence(4), 6);
}

}  // namespace
}  // namespace stormmesh::test
