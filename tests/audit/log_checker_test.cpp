// P2: the checker catches each way in which a log can be wrong.

#include <gmock/gmock.h>

#include "audit/checkers.h"

namespace stormmesh::audit {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LogCheckerTest : public testing::Test {
 protected:
  std::vector<std::string> find_violations() const {
    const auto scan_records = [&](SiteRange, const RecordVisitor& visit) {
      for (const Record& record : records) {
        visit({.record = record});
      }
    };
    return check_log(manifest, {actuations, unsynced_commands, disk_damage, conflicts}, scan_records)
        .examples;
  }

  AuditManifest manifest{.sites = {{.name = "S"}}};
  std::vector<Record> records{{.key = {1, 1}, .kind = RecordKind::kBoot},
                              {.key = {1, 2}, .kind = RecordKind::kCommand, .value = 0.5F},
                              {.key = {1, 3}, .kind = RecordKind::kOutcome},
                              {.key = {2, 1}, .kind = RecordKind::kBoot},
                              {.key = {2, 2}, .kind = RecordKind::kFinal}};
  std::vector<ActuationRow> actuations{{.key = {1, 2}, .value = 0.5F, .reason = Reason::kMesh}};
  std::vector<UnsyncedCommandRow> unsynced_commands;
  std::vector<DiskDamageRow> disk_damage;
  std::vector<RecordConflict> conflicts;
};

TEST_F(LogCheckerTest, AcceptsACompleteLog) { EXPECT_THAT(find_violations(), IsEmpty()); }

TEST_F(LogCheckerTest, CatchesAHole) {
  records.erase(records.begin() + 1);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("1.3 of S follows record 1.1")));
  EXPECT_THAT(find_violations(), Contains(HasSubstr("no such command")));
}

TEST_F(LogCheckerTest, CatchesADuplicate) {
  records.insert(records.begin(), records.front());
  EXPECT_THAT(find_violations(), Contains(HasSubstr("1.1 of S follows record 1.1")));
}

TEST_F(LogCheckerTest, CatchesASilentlyLostEndOfAnEpoch) {
  records.erase(records.begin() + 1, records.begin() + 3);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("no such command")));
}

TEST_F(LogCheckerTest, CatchesAnUnfinishedUpload) {
  records.pop_back();
  EXPECT_THAT(find_violations(), Contains(HasSubstr("in full")));
}

TEST_F(LogCheckerTest, CatchesARecordThatDiffersFromTheCommand) {
  actuations[0].value = 0.6F;
  EXPECT_THAT(find_violations(), Contains(HasSubstr("no such command")));
}

TEST_F(LogCheckerTest, CatchesACommandAppliedTwice) {
  actuations.push_back(actuations[0]);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("twice")));
}

TEST_F(LogCheckerTest, ReportsUnsyncedCommandsAndConflicts) {
  unsynced_commands.push_back({});
  conflicts.push_back({});
  EXPECT_THAT(find_violations(), testing::ElementsAre(HasSubstr("durable"), HasSubstr("two different")));
}

TEST_F(LogCheckerTest, OnlyDiskDamageExcusesAGap) {
  records[1] = {.key = {1, 2}, .kind = RecordKind::kGap};
  records.erase(records.begin() + 2);
  EXPECT_THAT(find_violations(), Contains(HasSubstr("never damaged")));
  disk_damage.push_back({});
  EXPECT_THAT(find_violations(), IsEmpty());
}

}  // namespace
}  // namespace stormmesh::audit
