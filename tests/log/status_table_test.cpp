// The order of statuses and the liveness of sites do not depend on any two clocks agreeing.
#include "services/historian/store/status_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "common/files.h"

namespace stormmesh::test {
namespace {

constexpr SiteIndex kGateway = 0;
constexpr SiteIndex kSite = 1;
constexpr int64_t kDayS = 86'400;
constexpr AlarmBits kHighLevel = get_alarm_bit(AlarmCode::kHighLevel);

// The parameter is a clock's error in seconds.
class StatusTableTest : public testing::TestWithParam<int64_t> {
 protected:
  StatusTableTest() {
    const Historian historian(path, catalogue, {});
    database.emplace(path, StoreAccess::kReadWrite);
    table.emplace(*database, catalogue);
  }

  // Arrives now, dated `offset_s` from now. With an `epoch` it has the progress.
  void add_status(SiteIndex site, int64_t offset_s, uint32_t depth_mm, uint32_t epoch = 0,
                  AlarmBits alarm_bits = 0) {
    Status status{depth_mm, {.alarm_bits = alarm_bits}};
    if (epoch > 0) {
      status.progress = {.last_key = {epoch, 1}, .next_hop = kGateway, .historian_boot = 1};
    }
    table->add_entry({1000 * now_s, {site, 1000 * (now_s + offset_s), status}});
  }

  void add_liveness_report(int64_t offset_s, uint32_t silence_s) {
    table->add_entry({1000 * now_s, {kGateway, 1000 * (now_s + offset_s), LivenessReport{kSite, silence_s}}});
  }

  SiteStatus read_status() {
    Transaction transaction(*database);
    table->store_rows(*database, 1000 * now_s, {});
    transaction.commit();
    return HistorianReader(path).read_statuses()[kSite];
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "historian.sqlite";
  Catalogue catalogue{{.name = "gateway", .is_gateway = true}, {.name = "site"}};
  std::optional<Database> database;
  std::optional<StatusTable> table;
  int64_t now_s = 10 * kDayS;
};

INSTANTIATE_TEST_SUITE_P(ClockErrors, StatusTableTest, testing::Values(600, kDayS));

TEST_P(StatusTableTest, AResentStatusFromBeforeAClockWasSetBackFreezesNothing) {
  // First from a clock that is ahead to the right one, and then to one that is behind.
  for (uint32_t epoch = 1; const int64_t old_offset_s : {GetParam(), int64_t{0}}) {
    const int64_t new_offset_s = old_offset_s - GetParam();
    add_status(kSite, old_offset_s, 100, epoch);
    now_s += 200;
    add_status(kSite, new_offset_s, 200, ++epoch);
    now_s += 5;
    add_status(kSite, old_offset_s - 100, 100);
    add_status(kSite, old_offset_s - 50, 100, epoch - 1);
    EXPECT_EQ(read_status().depth_m, 0.2F);
    now_s += 80;
    add_status(kSite, new_offset_s, 2450, 0, kHighLevel);
    EXPECT_EQ(read_status().alarm_bits, kHighLevel);
    now_s += 3 * kDayS;
  }
}

TEST_P(StatusTableTest, NoAlarmEndsInTheFutureAfterTheHistoriansClockIsSetBack) {
  add_status(kSite, 0, 200, 1, kHighLevel);
  table->add_meter_step(1000 * now_s, kSite, 1000 * now_s);
  now_s += 1000;
  add_status(kSite, 0, 200, 1);
  now_s -= GetParam();
  table->follow_clock(1000 * now_s, -1000 * GetParam());
  EXPECT_THAT(read_status().cleared_alarms,
              testing::AllOf(testing::SizeIs(2), testing::Each(testing::Field(&ClearedAlarm::cleared_ms,
                                                                              testing::Le(1000 * now_s)))));
}

TEST_P(StatusTableTest, TheFirstStatusCorrectsTheAlarmsOfALogThatArrivedBeforeIt) {
  const auto add_alarm_record = [&](AlarmCode code, int64_t age_s, bool is_raised) {
    table->add_record(1000 * now_s, kSite,
                      {.time_ms = 1000 * (now_s - age_s + GetParam()),
                       .kind = RecordKind::kAlarm,
                       .detail = static_cast<uint8_t>(code),
                       .amount = is_raised ? 1 : 0});
  };
  add_alarm_record(AlarmCode::kSuspectSensor, 900, true);
  add_alarm_record(AlarmCode::kSuspectSensor, 800, false);
  add_alarm_record(AlarmCode::kHighLevel, 700, true);
  add_status(kSite, GetParam(), 200, 1, kHighLevel);
  const SiteStatus status = read_status();
  EXPECT_THAT(status.cleared_alarms, testing::ElementsAre(testing::FieldsAre(
                                         "suspect_sensor", 1000 * (now_s - 900), 1000 * (now_s - 800))));
  EXPECT_EQ(status.logged_start_ms[static_cast<size_t>(AlarmCode::kHighLevel)], 1000 * (now_s - 700));
}

// On a new disk. The rules of the pager take a start after the last scrape of the alarm for a missed one.
TEST_P(StatusTableTest, KnownBugAnUnreachableSitesFastClockMakesAnOldSpillPageAgain) {
  catalogue[kSite].totalisers = {{"CSO", true}};
  for (const auto& [age_s, phase] : {std::pair{900, SpillPhase::kStart}, {800, SpillPhase::kStop}}) {
    table->add_record(1000 * now_s, kSite,
                      make_overflow_record(1000 * (now_s - age_s + GetParam()), 0, phase, 0));
  }
  const ClearedAlarm spill = read_status().cleared_alarms.at(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(spill.raised_ms, 1000 * (now_s - 800)), "raised_ms");
}

TEST_P(StatusTableTest, AStatusOfAnUnseenEpochHoldsOnlyUntilTheNext) {
  add_status(kSite, 0, 200, 2);
  add_status(kSite, GetParam(), 100);
  now_s += 80;
  add_status(kSite, 0, 300);
  EXPECT_EQ(read_status().depth_m, 0.3F);
}

TEST_P(StatusTableTest, AStatusFromTheFutureDoesNotOutrankTheAnswerToABoot) {
  add_status(kSite, GetParam(), 100, 1);
  read_status();
  table.emplace(*database, catalogue);
  now_s += 80;
  add_status(kSite, 0, 300, 1);
  EXPECT_EQ(read_status().depth_m, 0.3F);
}

TEST_P(StatusTableTest, AClockThatIsSetBackMakesAStatusNoOlderThanTheOneBefore) {
  add_status(kSite, 0, 100, 1);
  now_s += 80;
  add_status(kSite, -GetParam(), 200, 2);
  now_s += 800;
  add_status(kSite, -GetParam(), 300);
  EXPECT_EQ(read_status().time_ms, 1000 * (now_s - 80));
  EXPECT_EQ(read_status().clock_lead_ms, 1000 * (80 - GetParam()));
}

TEST_P(StatusTableTest, AnAnswerFromAClockThatIsBehindIsNoOlderThanTheHistoriansBoot) {
  table->follow_clock(1000 * now_s, 0);
  now_s += 20;
  add_status(kSite, -GetParam(), 100, 1);
  EXPECT_EQ(read_status().time_ms, 1000 * (now_s - 20));
}

TEST_P(StatusTableTest, TheHistoryHasNoDepthOfASuspectSensor) {
  add_status(kSite, GetParam(), 2500, 1);
  now_s += 80;
  add_status(kSite, GetParam(), 0, 0, get_alarm_bit(AlarmCode::kSuspectSensor));
  read_status();
  const std::vector<StatusSample> samples = HistorianReader(path).read_status_history(kSite, 0);
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0].get_depth_mm(), 2500);
  EXPECT_EQ(samples[1].get_depth_mm(), std::nullopt);
}

TEST_P(StatusTableTest, AStatusWithoutAStampSeemsNoNewerThanItsDate) {
  add_status(kSite, -GetParam(), 100, 1);
  EXPECT_EQ(now_s - read_status().time_ms.value_or(0) / 1000, GetParam());
}

// The historian counts the silence of a gateway that it has not heard since its start from the time 0.
TEST_P(StatusTableTest, AnOutageStartsNoEarlierThanTheLastStatus) {
  add_status(kSite, GetParam(), 100, 1);
  read_status();
  const int64_t status_ms = 1000 * now_s;
  table.emplace(*database, catalogue);
  now_s += 500;
  add_liveness_report(0, now_s);
  EXPECT_EQ(read_status().unreachable_since_ms, status_ms);
}

TEST_P(StatusTableTest, AnAlarmThatReturnsSoonAfterABootOrAFreezeIsTheSameOccurrence) {
  const auto get_raised_ms = [&] {
    return read_status().alarm_raised_ms[static_cast<size_t>(AlarmCode::kHighLevel)];
  };
  const auto interrupt_alarm = [&](int64_t outage_s, uint32_t epoch, int64_t pause_s) {
    now_s += outage_s;
    add_status(kSite, GetParam(), 100, epoch);
    now_s += pause_s;
    add_status(kSite, GetParam(), 100, epoch, kHighLevel);
  };
  const int64_t raised_ms = 1000 * now_s;
  add_status(kSite, GetParam(), 100, 1, kHighLevel);
  interrupt_alarm(300, 1, 10);
  EXPECT_EQ(get_raised_ms(), raised_ms);
  interrupt_alarm(20, 2, 10);
  EXPECT_EQ(get_raised_ms(), raised_ms);
  EXPECT_THAT(read_status().cleared_alarms, testing::IsEmpty());
  interrupt_alarm(80, 2, 10);
  EXPECT_EQ(get_raised_ms(), 1000 * now_s) << "the site has observed this pause";
  interrupt_alarm(300, 3, 600);
  EXPECT_EQ(get_raised_ms(), 1000 * now_s) << "this pause is longer than a boot explains";
}

TEST_P(StatusTableTest, CorrectingAClockRepeatsNoMeterFault) {
  add_status(kSite, GetParam(), 100, 1);
  const int64_t step_ms = 1000 * now_s;
  now_s += 60;
  table->add_meter_step(1000 * now_s, kSite, step_ms + 1000 * GetParam());
  now_s += 1000;
  add_status(kSite, 0, 100, 2);
  EXPECT_THAT(read_status().cleared_alarms,
              testing::ElementsAre(testing::FieldsAre("meter_fault", step_ms, step_ms + 900'000)));
}

TEST_P(StatusTableTest, TheSitesOwnMeterFaultCoversItsSteps) {
  const int64_t raised_ms = 1000 * now_s;
  add_status(kSite, GetParam(), 100, 1, get_alarm_bit(AlarmCode::kMeterFault));
  table->add_meter_step(raised_ms, kSite, raised_ms + 1000 * GetParam());
  EXPECT_THAT(read_status().cleared_alarms, testing::IsEmpty());
  now_s += 950;
  add_status(kSite, GetParam(), 100);
  table->add_meter_step(1000 * now_s, kSite, raised_ms + 1000 * (GetParam() + 30));
  EXPECT_THAT(read_status().cleared_alarms,
              testing::ElementsAre(testing::FieldsAre("meter_fault", raised_ms, 1000 * now_s)));
}

TEST_P(StatusTableTest, ACrashShowsWhicheverClockIsWrong) {
  uint32_t epoch = 0;
  for (const auto& [site_sign, witness_sign] : {std::pair{1, 0}, {-1, 0}, {0, 1}, {0, -1}}) {
    SCOPED_TRACE(++epoch);
    const int64_t site_offset_s = site_sign * GetParam();
    const int64_t witness_offset_s = witness_sign * GetParam();
    add_status(kGateway, witness_offset_s, 0, epoch);
    add_status(kSite, site_offset_s, 0, epoch);
    const int64_t crash_ms = 1000 * now_s;
    now_s += 120;
    add_liveness_report(witness_offset_s, 120);
    EXPECT_EQ(read_status().reachability, Reachability::kDown);
    EXPECT_NEAR(read_status().unreachable_since_ms.value_or(0), crash_ms, 5000);
    EXPECT_LE(read_status().time_ms, crash_ms);
    EXPECT_EQ(read_status().clock_lead_ms, 1000 * std::max<int64_t>(site_offset_s, 0));
    now_s += 100;
    add_status(kSite, site_offset_s, 0);
    EXPECT_EQ(read_status().reachability, Reachability::kReachable);
    add_liveness_report(witness_offset_s - 20, 200);
    EXPECT_EQ(read_status().reachability, Reachability::kReachable);
    now_s += 3 * kDayS;
  }
}

TEST_P(StatusTableTest, TheLogAddsASecondOccurrenceAfterAStatusHasClearedTheFirst) {
  const auto add_alarm_record = [&](int64_t time_s, bool is_raised) {
    table->add_record(1000 * now_s, kSite,
                      make_alarm_record(1000 * (time_s + GetParam()), AlarmCode::kHighLevel, is_raised));
  };
  for (const bool restarts_historian : {false, true}) {
    const int64_t start_s = now_s;
    add_status(kSite, GetParam(), 2450, 1, kHighLevel);
    add_alarm_record(start_s, true);
    read_status();
    if (restarts_historian) {
      table.emplace(*database, catalogue);
    }
    now_s += 1800;
    add_status(kSite, GetParam(), 100, 1);
    add_alarm_record(start_s + 400, false);
    add_alarm_record(start_s + 1275, true);
    add_alarm_record(start_s + 1600, false);
    EXPECT_THAT(read_status().cleared_alarms,
                testing::ElementsAre(
                    testing::FieldsAre("high_level", 1000 * (start_s + 1275), 1000 * (start_s + 1600))));
    now_s += 600;
  }
}

}  // namespace
}  // namespace stormmesh::test
