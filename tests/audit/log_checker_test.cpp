// P2: the checker catches each way in which a log can be wrong.

#include <gmock/gmock.h>

#include "audit/test_evidence.h"

namespace stormmesh::audit {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class LogCheckerTest : public testing::Test {
 protected:
  std::vector<std::string> find_violations() const { return check().examples; }

  PromiseReport check() const {
    const auto scan_records = [&](SiteRange, const RecordVisitor& visit) {
      for (const Record& record : records) {
        visit({.record = record});
      }
    };
    return check_log(
               test::TestEvidence(actuations, unsynced_commands, disk_damage, disk_keys, acknowledgements)
                   .make_input(manifest),
               conflicts, scan_records)
        .promise;
  }

  // Replaces records 1.2 and 1.3 with an open-ended gap.
  void lose_records() {
    records[1] = {.key = {1, 2}, .kind = RecordKind::kGap};
    records.erase(records.begin() + 2);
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
  std::vector<DiskKeyRow> disk_keys;
  std::vector<AcknowledgementRow> acknowledgements{{.first_key = {1, 1}, .last_sequence = 1, .site = 0}};
  std::vector<RecordConflict> conflicts;
};

TEST_F(LogCheckerTest, AcceptsACompleteLog) { EXPECT_THAT(find_violations(), IsEmpty()); }

TEST_F(LogCheckerTest, ARecordMayBeDatedAfterItsCommandOnlyByAStepThatIsInForce) {
  manifest.sites[0].clock_steps = {.lead_ms = 600'000, .start_ms = 1'000'000, .end_ms = 2'000'000};
  const auto is_accepted = [&](int64_t true_ms, int64_t record_ms) {
    actuations[0].time_ms = true_ms;
    records[1].time_ms = record_ms;
    return find_violations().empty();
  };
  EXPECT_TRUE(is_accepted(1'500'000, 2'100'000));
  EXPECT_FALSE(is_accepted(1'500'000, 2'105'000));
  EXPECT_FALSE(is_accepted(500'000, 505'000));
  EXPECT_FALSE(is_accepted(900'000, 1'500'000));
  EXPECT_FALSE(is_accepted(2'500'000, 3'100'000));
}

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
  EXPECT_THAT(find_violations(),
              testing::UnorderedElementsAre(HasSubstr("durable"), HasSubstr("two different")));
}

TEST_F(LogCheckerTest, AcceptsRecordsInAnyOrderOfArrival) {
  std::ranges::reverse(records);
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LogCheckerTest, OnlyLaterDiskDamageExcusesAGap) {
  lose_records();
  records[0].time_ms = 5000;
  EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
  disk_damage.push_back({.time_ms = 4999});
  EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
  disk_damage.push_back({.time_ms = 5000});
  EXPECT_THAT(find_violations(), IsEmpty());
  EXPECT_THAT(check().missing_evidence, IsEmpty());
}

TEST_F(LogCheckerTest, NothingExcusesTheLossOfAnAcknowledgedRecord) {
  lose_records();
  disk_damage.push_back({});
  acknowledgements.push_back({.first_key = {1, 2}, .last_sequence = 3, .site = 0});
  EXPECT_THAT(find_violations(),
              testing::ElementsAre(HasSubstr("records 1.2 to 1.3 of S were acknowledged")));
}

TEST_F(LogCheckerTest, AGapThatPredatesTheAcknowledgementsIsUndecided) {
  lose_records();
  disk_damage.push_back({});
  acknowledgements[0].time_ms = 1;
  EXPECT_THAT(check().missing_evidence, testing::ElementsAre(HasSubstr("1 gaps predate")));
}

TEST_F(LogCheckerTest, TheBootRecordShowsAnUnscheduledRollbackOfARealDisk) {
  records[3].detail = 1;
  records[3].amount = pack_key({1, 1});
  records.push_back({.key = {1, 4}, .kind = RecordKind::kGap});
  acknowledgements[0].last_sequence = 3;
  EXPECT_THAT(find_violations(), IsEmpty());
  manifest.has_real_disks = false;
  EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
}

TEST_F(LogCheckerTest, CatchesAnUploadBeforeItsSync) {
  records.push_back({.key = {1, 4}, .kind = RecordKind::kGap});
  records[3].amount = pack_key({1, 2});
  for (const bool has_real_disks : {true, false}) {
    manifest.has_real_disks = has_real_disks;
    EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
  }
}

// In the records alone, such a rollback is the same as an upload before its sync.
TEST_F(LogCheckerTest, TheSitesTraceShowsARollbackThatTheIoModuleMissed) {
  records.push_back({.key = {1, 4}, .kind = RecordKind::kGap});
  records[3].amount = pack_key({1, 3});
  EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
  records[3].amount = pack_key({1, 2});
  EXPECT_EQ(find_violations().size(), 1);
  disk_damage = {{.time_ms = records[3].time_ms}, {.time_ms = -1}};
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(LogCheckerTest, OnlyALaterBootWithoutAnUploadedRecordShowsARollbackOfTheTrace) {
  records.push_back({.key = {1, 4}, .kind = RecordKind::kGap});
  disk_keys = {{.epoch = 1}, {.key = {1, 3}, .epoch = 2}};
  EXPECT_THAT(find_violations(), Contains(HasSubstr("not damaged")));
  disk_keys[1].key = {1, 2};
  EXPECT_THAT(find_violations(), IsEmpty());
  unsynced_commands = {{.key = {1, 3}}};
  EXPECT_THAT(find_violations(), Contains(HasSubstr("uploaded before it was durable")));
}

TEST_F(LogCheckerTest, AGapThatPredatesARollbackOfTheAcknowledgementsIsUndecided) {
  lose_records();
  disk_damage.push_back({});
  acknowledgements.push_back({.time_ms = 1});
  EXPECT_THAT(check().missing_evidence, testing::ElementsAre(HasSubstr("1 gaps predate")));
}

TEST_F(LogCheckerTest, AnEmptyEpochCoversNoCommand) {
  records[2] = {
      .key = {1, 1}, .kind = RecordKind::kGap, .detail = static_cast<uint8_t>(GapCause::kEmptyEpoch)};
  records.erase(records.begin(), records.begin() + 2);
  disk_damage.push_back({});
  EXPECT_THAT(find_violations(), Contains(HasSubstr("no such command")));
}

TEST_F(LogCheckerTest, AnAppliedOutcomeNeedsARowOfThePlant) {
  actuations.clear();
  EXPECT_THAT(check().missing_evidence, testing::ElementsAre(HasSubstr("1 commands")));
}

}  // namespace
}  // namespace stormmesh::audit
