// A status has its true age whatever its site's clock says, and never seems newer than it is.
#include "core/protocol/status_stamp.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "core/protocol/status_frame.h"
#include "log/test_network.h"
#include "services/historian/ingest/status_collector.h"
#include "services/historian/store/clock_step_table.h"
#include "services/historian/store/level_table.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kDayMs = 86'400'000;

// Each site's level in mm is the true time in seconds, so that a status shows when it was sampled.
class StatusStampTest : public testing::Test {
 protected:
  void run_for(int64_t duration_s) {
    for (; duration_s > 0; duration_s -= 5) {
      for (TestSite& site : network_.sites) {
        site.depth_m = static_cast<float>(network_.now_ms) / 1e6F;
      }
      network_.run_for(5);
    }
  }

  void reboot_with_lag(SiteIndex site, int64_t lag_ms) {
    network_.sites[site].stop();
    run_for(600);
    network_.sites[site].clock_lag_ms = lag_ms;
    network_.sites[site].boot();
  }

  // The date of the site's newest status, less the true time of its sample.
  double read_date_error_s(SiteIndex site) {
    network_.historian->commit(network_.get_historian_ms());
    const SiteStatus status = HistorianReader(network_.get_database_path()).read_statuses().at(site);
    return static_cast<double>(status.time_ms.value_or(0) - network_.historian_offset_ms) / 1000 -
           1000 * status.depth_m;
  }

  TestNetwork network_{make_chain_plan(6)};
};

TEST_F(StatusStampTest, AStatusFromAClockThatIsBehindHasItsTrueAge) {
  run_for(1800);
  for (const SiteIndex site : {5, 0}) {
    reboot_with_lag(site, 900'000);
    run_for(400);
    EXPECT_NEAR(read_date_error_s(site), 0, 15) << site;
  }
  for (SiteIndex site = 1; site < 5; ++site) {
    EXPECT_NEAR(read_date_error_s(site), 0, 5) << site;
  }
}

TEST_F(StatusStampTest, ADelayedBackhaulMakesNoStatusSeemNewer) {
  network_.loss = 0;
  run_for(1800);
  reboot_with_lag(5, 900'000);
  std::vector<std::vector<uint8_t>> reports;
  network_.alter_packet = [&](SiteIndex sender, std::vector<uint8_t>& bytes) {
    if (sender == 0 && bytes[0] == kReportFrameTag) {
      reports.push_back(bytes);
    }
  };
  network_.site_without_backhaul = 0;
  run_for(200);
  const auto delayed_reports = reports;
  run_for(600);
  for (const std::vector<uint8_t>& report : delayed_reports) {
    network_.historian->handle_message(network_.get_historian_ms(), 0, report);
  }
  EXPECT_NEAR(read_date_error_s(5), 0, 15);
  EXPECT_GT(HistorianReader(network_.get_database_path()).read_statuses().at(5).depth_m, 2.39);
}

TEST(StatusStamp, ResolvesToTheNearestTimeAcrossAWrap) {
  constexpr int64_t kWrapMs = (kStampMask + 1) * kStampTickMs;
  for (const int64_t age_ms : {int64_t{-2000}, int64_t{5000}, 9 * kDayMs}) {
    const int64_t received_ms = 3 * kWrapMs + 1000;
    EXPECT_EQ(resolve_stamp_ms(convert_to_stamp(received_ms - age_ms), received_ms), received_ms - age_ms);
  }
  EXPECT_EQ(resolve_stamp_ms(kUnknownStamp, 1000), std::nullopt);
}

TEST(StatusStamp, TheLargestStatusHasSpaceForIt) {
  constexpr RecordKey kKey{UINT32_MAX, UINT32_MAX};
  const StatusEntry entry{
      1, kMaxRecordTimeMs - kMaxRecordTimeMs % kSamplePeriod.count(),
      Status{1'000'000, {}, kMaxActuators, {}, UploadProgress{kKey, kKey, UINT32_MAX, 1, 1, true, 1, true}},
      true};
  StatusEntryBuffer buffer{};
  const size_t size = encode_status_entry(entry, true, buffer);
  std::span<const uint8_t> bytes = buffer;
  EXPECT_EQ(remove_stamp(take_status_entry(bytes)).size(), size + kStatusTagSize);
  EXPECT_EQ(decode_status_entry(std::span(buffer).first(size)), entry);
}

TEST_F(StatusStampTest, P3AStepOfAClockWhileItsControllerIsDownIsMeasured) {
  run_for(1800);
  reboot_with_lag(4, 0);
  reboot_with_lag(3, -600'000);
  run_for(3600);
  reboot_with_lag(5, 900'000);
  run_for(4 * 3600);
  network_.sites[5].stop();
  network_.start_historian();
  reboot_with_lag(5, 0);
  run_for(3600);
  const auto is_near = [](int64_t step_ms) {
    return testing::AllOf(testing::Gt(step_ms - 30'000), testing::Lt(step_ms + 30'000));
  };
  Database database(network_.get_database_path(), StoreAccess::kReadOnly);
  const auto is_lead = [](SiteIndex site, uint32_t epoch, const testing::Matcher<int64_t>& lead_ms) {
    return testing::Matcher<ClockStep>(testing::FieldsAre(site, epoch, kHistorianClock, lead_ms));
  };
  EXPECT_THAT(read_clock_steps(database),
              testing::IsSupersetOf({is_lead(3, 1, 0), is_lead(3, 2, is_near(600'000)), is_lead(4, 2, 0),
                                     is_lead(5, 2, is_near(-900'000)), is_lead(5, 3, 0)}));
}

TEST_F(StatusStampTest, P3ALeadDoesNotDependOnTheTransitOfTheStatuses) {
  run_for(1800);
  reboot_with_lag(5, -600'000);
  run_for(3600);
  Database database(network_.get_database_path(), StoreAccess::kReadOnly);
  EXPECT_THAT(read_clock_steps(database),
              testing::Contains(testing::FieldsAre(
                  5, 2, kHistorianClock, testing::AllOf(testing::Ge(595'000), testing::Le(605'000)))));
}

TEST_F(StatusStampTest, P3AWrongClockOfTheHistorianLeavesNoLeadOnceItIsSet) {
  for (const int64_t offset_ms : {300'000, 600'000, 0}) {
    run_for(3600);
    network_.historian.reset();
    network_.historian_offset_ms = offset_ms;
    network_.historian_clock_id += 1;
    network_.start_historian();
    for (int boot_index = 0; boot_index < (offset_ms == 600'000 ? 2 : 0); ++boot_index) {
      reboot_with_lag(5, 0);
      run_for(1800);
    }
  }
  run_for(3600);
  Database database(network_.get_database_path(), StoreAccess::kReadOnly);
  const std::vector<ClockStep> steps = read_clock_steps(database);
  EXPECT_THAT(steps, testing::SizeIs(8));
  EXPECT_THAT(steps, testing::Each(testing::Field(&ClockStep::step_ms, 0)));
}

TEST_F(StatusStampTest, P3AStepOfTheHistoriansClockClearsTheFalseLeadOfAnEndedBoot) {
  run_for(3600);
  network_.start_historian(3'600'000);
  reboot_with_lag(4, 900'000);
  reboot_with_lag(5, 0);
  run_for(3600);
  network_.sites[5].stop();
  run_for(1800);  // No status of that boot may arrive after the step.
  const auto read_steps = [&] {
    Database database(network_.get_database_path(), StoreAccess::kReadOnly);
    return read_clock_steps(database);
  };
  ASSERT_THAT(read_steps(),
              testing::Contains(testing::FieldsAre(5, 2, kHistorianClock, testing::Lt(-3'500'000))));
  network_.start_historian(-3'600'000);
  reboot_with_lag(5, 0);
  run_for(3600);
  const std::vector<ClockStep> steps = read_steps();
  EXPECT_THAT(steps, testing::Contains(testing::FieldsAre(5, 2, kHistorianClock, 0)));
  EXPECT_THAT(steps, testing::Contains(testing::FieldsAre(4, 2, kHistorianClock, testing::Lt(-500'000))));
}

TEST_F(StatusStampTest, ALeadIsAtMostThatOfTheStamp) {
  network_.historian.reset();
  Database database(network_.get_database_path(), StoreAccess::kReadWrite);
  Transaction transaction(database);
  ClockStepTable table(1);
  table.add_lead(0, 0, 9, kDayMs, 3'600'000);
  table.write_changed_steps(database);
  transaction.commit();
  EXPECT_THAT(read_clock_steps(database),
              testing::Contains(testing::FieldsAre(0, 9, kHistorianClock, 3'600'000)));
}

TEST_F(StatusStampTest, P3AStampFromADelayedPollRaisesNoLead) {
  network_.historian.reset();
  Database database(network_.get_database_path(), StoreAccess::kReadWrite);
  Transaction transaction(database);
  ClockStepTable table(1);
  table.add_lead(0, 0, 9, 600'000, 600'000);
  table.add_lead(900'000, 0, 9, 600'000, 650'000);
  table.write_changed_steps(database);
  transaction.commit();
  EXPECT_THAT(read_clock_steps(database),
              testing::Contains(testing::FieldsAre(0, 9, kHistorianClock, 600'000)));
}

TEST(StatusStamp, AGatewayThatAnswersAgainGetsTheTime) {
  const Catalogue catalogue{{.name = "gateway", .is_gateway = true}};
  std::vector<uint8_t> message;
  const HistorianOptions options{.keys = derive_historian_keys({}, 1),
                                 .send_to_gateway = [&](SiteIndex, std::span<const uint8_t> bytes) {
                                   message = {bytes.begin(), bytes.end()};
                                 }};
  StatusCollector collector(catalogue, options);
  for (int64_t now_ms = 0; now_ms < 400'000; now_ms += 1000) {
    collector.handle_tick(now_ms);
  }
  collector.handle_report(400'000, 0,
                          std::bit_cast<std::array<uint8_t, sizeof(ReportHeader)>>(ReportHeader{}));
  EXPECT_EQ(WireReader(std::span(message).last(sizeof(ClockPoll))).read<ClockPoll>().stamp,
            convert_to_stamp(400'000));
}

// The historian's machine boots for the correction, so only the sites' clocks show the step.
class RebootedHistorianTest : public StatusStampTest {
 protected:
  void reboot_historian(int64_t offset_ms) {
    network_.historian.reset();
    network_.historian_offset_ms = offset_ms;
    network_.historian_clock_id += 1;
    network_.start_historian();
  }

  // Ends the second boot of site 5, corrects the historian, and returns that boot's lead.
  int64_t correct_historian() {
    run_for(3600);
    network_.sites[5].stop();
    run_for(1800);
    EXPECT_LT(read_lead_ms(5, 2), -3'500'000);
    reboot_historian(0);
    network_.sites[5].boot();
    run_for(3600);
    return read_lead_ms(5, 2);
  }

  int64_t read_lead_ms(SiteIndex site, uint32_t epoch) const {
    Database database(network_.get_database_path(), StoreAccess::kReadOnly);
    return query_integer(
        database,
        fmt::format("SELECT step_ms FROM clock_steps WHERE site_id = {} AND epoch = {}", site, epoch));
  }
};

TEST_F(RebootedHistorianTest, P3ARunningBootClearsTheFalseLeadOfAnEndedBoot) {
  run_for(3600);
  reboot_historian(3'600'000);
  reboot_with_lag(3, 0);
  reboot_with_lag(4, 900'000);
  reboot_with_lag(5, 0);
  EXPECT_EQ(correct_historian(), 0);
  EXPECT_LT(read_lead_ms(4, 2), -500'000);
}

TEST_F(RebootedHistorianTest, KnownBugALeadStaysIfNoBootThatWasMeasuredWithItStillRuns) {
  run_for(3600);
  reboot_historian(3'600'000);
  reboot_with_lag(5, 0);
  const int64_t lead_ms = correct_historian();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lead_ms, 0), "lead_ms");
}

TEST_F(StatusStampTest, ALevelHasItsTrueDateUnderAWrongClock) {
  run_for(7200);
  reboot_with_lag(3, -3'600'000);
  reboot_with_lag(5, 3'600'000);
  run_for(1800);
  const int64_t from_ms = network_.now_ms;
  run_for(3600);
  network_.historian->commit(network_.get_historian_ms());
  Database database(network_.get_database_path(), StoreAccess::kReadOnly);
  std::set<SiteIndex> sites;
  scan_levels(database, [&](const LevelRow& row) {
    if (const int64_t true_ms = 1000 * row.depth_mm.value_or(0); true_ms >= from_ms) {
      EXPECT_NEAR(row.time_ms, true_ms, 30'000) << row.site;
      sites.insert(row.site);
    }
  });
  EXPECT_THAT(sites, testing::IsSupersetOf({3, 5}));
}

}  // namespace
}  // namespace stormmesh::test
