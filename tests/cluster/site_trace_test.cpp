#include "simulation/cluster/site_trace.h"

#include <gmock/gmock.h>

#include "common/files.h"
#include "core/controller/event_log/disk_layout.h"
#include "simulation/audit/evidence_rows.h"

namespace stormmesh::cluster {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::Pair;

// P4: the audit gets either a site's true rows or a span that it must not check.
class SiteTraceTest : public testing::Test {
 protected:
  static constexpr SiteIndex kSite = 3;

  void SetUp() override { create_directories(paths.get_sites_directory()); }

  // Boots at `boot_ms`, and commits one offer then and another 100 s later.
  void run_process(int64_t boot_ms, uint32_t epoch) {
    SiteTraceWriter writer(paths, config);
    writer.begin_boot(boot_ms, epoch);
    for (const int64_t time_ms : {boot_ms, boot_ms + 100'000}) {
      writer.append(OfferRow{time_ms, epoch, kSite});
      writer.commit(time_ms);
    }
    writer.append(OfferRow{boot_ms + 100'001, 999, kSite});
  }

  void restart_launcher(bool has_kept_files = false) {
    reset_site_status(*map_value<SiteStatusPage>(paths.get_site_status(kSite)), has_kept_files);
  }

  template <typename Row>
  std::vector<Row> export_rows() {
    export_site_traces(paths, std::span(&kSite, 1));
    return read_evidence<Row>(directory.get_path());
  }

  std::vector<std::pair<int64_t, int64_t>> export_missing_spans() {
    std::vector<std::pair<int64_t, int64_t>> spans;
    for (const MissingLeasesRow& row : export_rows<MissingLeasesRow>()) {
      spans.emplace_back(row.time_ms, row.end_ms);
    }
    return spans;
  }

  test::TemporaryDirectory directory;
  StatePaths paths{directory.get_path()};
  SiteConfig config{.site = kSite};
};

auto match_time(int64_t time_ms) { return Field(&OfferRow::time_ms, time_ms); }

TEST_F(SiteTraceTest, KilledProcessLosesNoCommittedRowAndKeepsNoOther) {
  run_process(7000, 1);
  // As if it died between writing rows and publishing its tracer.
  std::ofstream(paths.get_site_trace(kSite), std::ios::app) << std::string(sizeof(TraceRow) + 5, '\1');
  run_process(200'000, 2);
  EXPECT_THAT(export_rows<OfferRow>(),
              ElementsAre(match_time(0), match_time(107'000), match_time(200'000), match_time(300'000)));
  EXPECT_THAT(export_missing_spans(), IsEmpty());
}

TEST_F(SiteTraceTest, ALaunchersRestartLosesNothingUnlessTheTraceIsShorterThanItsPageSays) {
  run_process(0, 1);
  restart_launcher(true);
  run_process(200'000, 2);
  EXPECT_THAT(export_missing_spans(), IsEmpty());
  resize_file(paths.get_site_trace(kSite), file_size(paths.get_site_trace(kSite)) - sizeof(TraceRow));
  restart_launcher(true);
  run_process(500'000, 3);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(200'000, 1'100'000)));
}

TEST_F(SiteTraceTest, OnlyTheKernelThatRanTheLastLauncherHasKeptTheFiles) {
  EXPECT_FALSE(has_kernel_kept_files(paths));
  record_kernel_boot(paths);
  EXPECT_TRUE(has_kernel_kept_files(paths));
  std::ofstream(paths.get_kernel_boot_id()) << "0";
  EXPECT_FALSE(has_kernel_kept_files(paths));
}

TEST_F(SiteTraceTest, ACopyThatIsPutBackIsNotWhatTheKernelHasKept) {
  record_kernel_boot(paths);
  run_process(0, 1);
  ASSERT_TRUE(has_kernel_kept_files(paths));
  const test::TemporaryDirectory other_directory;
  copy(directory.get_path(), other_directory.get_path(), std::filesystem::copy_options::recursive);
  EXPECT_FALSE(has_kernel_kept_files(StatePaths(other_directory.get_path())));
  // As `rsync --archive` leaves a file that it has rolled back.
  const std::filesystem::path trace_path = paths.get_site_trace(kSite);
  last_write_time(trace_path, last_write_time(trace_path) - std::chrono::seconds(1));
  EXPECT_FALSE(has_kernel_kept_files(paths));
}

TEST_F(SiteTraceTest, P2OnlyADiskThatLacksASyncedRecordCountsAsDamaged) {
  config.log.record_capacity = 2000;
  MemoryMedium disk;
  const auto write_record = [&](uint32_t sequence) {
    std::array<uint8_t, kLogSlotSize> slot{};
    encode_log_slot({{.key = {1, sequence}}}, slot);
    disk.write(get_log_offset(config.log) + sequence * kLogSlotSize, slot);
  };
  const auto boot_site = [&](int64_t boot_ms, RecordKey synced_key) {
    SiteTraceWriter writer(paths, config);
    writer.begin_boot(boot_ms, 2);
    writer.check_disk(boot_ms, disk);
    writer.record_sync(boot_ms, synced_key);
    writer.commit(boot_ms);
  };
  write_record(1500);
  disk.save_snapshot(1);
  write_record(1501);
  boot_site(1000, {1, 1501});
  boot_site(2000, {});
  EXPECT_THAT(export_rows<DiskDamageRow>(), IsEmpty());
  disk.restore_snapshot(1);
  boot_site(3000, {});
  boot_site(4000, {});
  EXPECT_THAT(export_rows<DiskDamageRow>(), ElementsAre(Field(&DiskDamageRow::time_ms, 3000)));
  // A snapshot of the file system rolls the trace back too.
  resize_file(paths.get_site_trace(kSite), 0);
  boot_site(5000, {});
  EXPECT_THAT(
      export_rows<DiskKeyRow>(),
      ElementsAre(testing::AllOf(Field(&DiskKeyRow::key, RecordKey{1, 1500}), Field(&DiskKeyRow::epoch, 2))));
}

TEST_F(SiteTraceTest, P2AnEpochKeepsAllItsBits) {
  constexpr uint32_t kEpoch = 1'000'001;
  config.log.record_capacity = 2000;
  MemoryMedium disk;
  std::array<uint8_t, kLogSlotSize> slot{};
  encode_log_slot({{.key = {kEpoch, 1}}}, slot);
  disk.write(get_log_offset(config.log), slot);
  {
    SiteTraceWriter writer(paths, config);
    writer.begin_boot(1000, kEpoch);
    writer.record_sync(1000, {kEpoch, 2});
    writer.append(UnsyncedCommandRow{1000, {kEpoch, 3}, kSite});
    writer.commit(1000);
  }
  SiteTraceWriter writer(paths, config);
  writer.check_disk(2000, disk);
  writer.commit(2000);
  EXPECT_THAT(export_rows<DiskDamageRow>(), ElementsAre(Field(&DiskDamageRow::time_ms, 2000)));
  EXPECT_THAT(export_rows<UnsyncedCommandRow>(),
              ElementsAre(Field(&UnsyncedCommandRow::key, RecordKey{kEpoch, 3})));
}

TEST_F(SiteTraceTest, P2ACopyOfTheDirectoryIsNoEvidenceOfDamage) {
  const auto boot_machine = [&](int64_t boot_ms) {
    restart_launcher();
    record_kernel_boot(paths);
    SiteTraceWriter writer(paths, config);
    MemoryMedium disk;
    writer.begin_boot(boot_ms, 2);
    writer.check_disk(boot_ms, disk);
    writer.commit(boot_ms);
  };
  boot_machine(1000);
  boot_machine(2000);
  last_write_time(paths.get_kernel_boot_id(), std::filesystem::file_time_type::clock::now());
  boot_machine(3000);
  EXPECT_THAT(export_rows<DiskDamageRow>(), IsEmpty());
}

TEST_F(SiteTraceTest, AHandoverKeepsBothOfItsAges) {
  SiteTraceWriter writer(paths, config);
  writer.begin_boot(1000, 2);
  writer.append(HandoverRow{1000, 700, PermitState::kDry, 0, kSite, 900});
  writer.commit(1000);
  EXPECT_THAT(export_rows<HandoverRow>(),
              ElementsAre(testing::FieldsAre(1000, 700, PermitState::kDry, 0, kSite, 900)));
}

TEST_F(SiteTraceTest, P2AnUploadBeforeItsSyncIsRecordedOnce) {
  SiteTraceWriter writer(paths, config);
  writer.begin_boot(1000, 2);
  writer.check_upload(1000, {1, 9});
  writer.record_sync(1000, {2, 1});
  for (const uint32_t sequence : {1, 2, 2}) {
    writer.check_upload(1000, {2, sequence});
  }
  writer.commit(1000);
  EXPECT_THAT(export_rows<UnsyncedCommandRow>(),
              ElementsAre(Field(&UnsyncedCommandRow::key, RecordKey{2, 2})));
}

TEST_F(SiteTraceTest, PowerLossIsMissingFromTheLastCompleteRowUntilOldLeasesHaveEnded) {
  run_process(0, 1);
  restart_launcher();
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(100'000, testing::Gt(1'000'000'000))));
  run_process(500'000, 2);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(100'000, 1'100'000)));
}

TEST_F(SiteTraceTest, PowerLossIsMissingForAsLongAsTheSiteInheritsLeases) {
  config.mesh.owner_reissue_count = 4;
  run_process(0, 1);
  restart_launcher();
  SiteTraceWriter writer(paths, config);
  writer.begin_boot(500'000, 2);
  const auto record_leases = [&](int64_t time_ms, bool inherits_offer) {
    writer.get_progress().history.leases.record(time_ms, 2, {.inherits_offer = inherits_offer}, {},
                                                [](const auto& /*row*/) {});
    writer.commit(time_ms);
  };
  record_leases(500'000, true);
  record_leases(1'200'000, true);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(100'000, testing::Gt(1'200'000))));
  record_leases(1'280'000, false);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(100'000, 1'280'000)));
}

TEST_F(SiteTraceTest, ASiteThatInheritsLeasesPastTheirPeriodIsAudited) {
  SiteTraceWriter writer(paths, config);
  writer.begin_boot(500'000, 2);
  writer.get_progress().history.leases.record(500'000, 2, {.inherits_offer = true}, {},
                                              [](const auto& /*row*/) {});
  writer.commit(920'000);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(0, 1'100'000)));
}

TEST_F(SiteTraceTest, ANewsAgeDoesNotCountFromTheStartOfTheRunAfterALostPage) {
  SiteTraceWriter writer(paths, config);
  writer.begin_boot(500'000, 2);
  EXPECT_EQ(writer.get_progress().history.inlet_sample_ms, 500'000);
}

TEST_F(SiteTraceTest, RowsAfterAPageThatAPowerLossZeroedDoNotCount) {
  run_process(0, 1);
  const std::vector<std::byte> rows = read_file_bytes(paths.get_site_trace(kSite));
  std::ofstream(paths.get_site_trace(kSite), std::ios::app)
      << std::string(4096, '\0') << std::string(reinterpret_cast<const char*>(rows.data()), rows.size());
  restart_launcher();
  run_process(500'000, 2);
  EXPECT_THAT(export_rows<OfferRow>(),
              ElementsAre(match_time(0), match_time(100'000), match_time(500'000), match_time(600'000)));
}

TEST_F(SiteTraceTest, ReplacedMachineIsMissingFromTheStart) {
  run_process(500'000, 2);
  EXPECT_THAT(export_missing_spans(), ElementsAre(Pair(0, 1'100'000)));
}

}  // namespace
}  // namespace stormmesh::cluster
