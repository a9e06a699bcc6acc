// One scripted meter, its site's logger, the historian's ledger and the table of spills.
#pragma once

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <map>
#include <random>

#include "analysis/report/spills.h"
#include "common/fall_list.h"
#include "core/controller/event_log/spill_logger.h"
#include "core/plc/meter_points.h"
#include "core/plc/stop_detector.h"
#include "log/test_disk.h"
#include "log/test_records.h"
#include "services/historian/meters/meter_replay.h"

namespace stormmesh::test {

inline constexpr double kInitialLitres = 5e6;
inline constexpr float kSensorNoiseM = 0.01F;
inline constexpr double kAllOnes = UINT32_MAX;

// The raw count after so many seconds.
using Script = std::function<double(double)>;

// Each value holds from its time on.
inline Script make_steps(std::map<double, double> steps) {
  return [steps = std::move(steps)](double time_s) { return std::prev(steps.upper_bound(time_s))->second; };
}

inline double count_spill_seconds(double time_s) { return std::clamp(time_s - 600, 0.0, 1800.0); }

inline void replay_records(MeterLedger& ledger, std::vector<LoggedMeterRecord>& records) {
  TotaliserLog log{.records = std::move(records), .ledger = ledger};
  replay_meter({&log, 1});
  ledger = log.ledger;
  records = std::move(log.records);
}

// As the historian does. `records` has the meter's records so far.
inline void book_record(const Record& record, MeterLedger& ledger, std::vector<LoggedMeterRecord>& records) {
  const auto [stored_ml, needs_replay] = ledger.add_record({record});
  records.push_back({.entry = {record}, .stored_ml = stored_ml});
  if (needs_replay) {
    replay_records(ledger, records);
  }
}

inline std::vector<StoredRecord> list_readings(std::span<const LoggedMeterRecord> records) {
  std::vector<StoredRecord> readings;
  for (const LoggedMeterRecord& logged : records) {
    if (logged.entry.record.kind == RecordKind::kOverflow) {
      readings.push_back({0, logged.entry.record, logged.stored_ml});
    }
  }
  return readings;
}

class Metering : public testing::Test {
 protected:
  // One boot on a new disk, until `end_s`. The site's clock is ahead by `clock_error_s`.
  void run_boot(const Script& script, int64_t end_s, int64_t clock_error_s = 0) {
    MeterConfig meter = make_meter_config(point, 0);
    meter.id = meter_id;
    SiteConfig config{.totaliser_count = 1,
                      .sensor_noise_m = kSensorNoiseM,
                      .meters = {&meter, crest.has_meter ? 1U : 0U},
                      .overflow_crest = crest};
    config.log.is_river_totaliser[0] = is_river && crest.has_meter;
    TestDisk disk;
    ControllerStorage storage;
    Arena& arena = storage.reset();
    EventLog log(config, arena, disk, ++epoch);
    SpillLogger logger(config, arena);
    StopDetector stop_detector;
    for (; now_s < end_s; now_s += 5) {
      const bool is_stopped = stop_script(static_cast<double>(now_s)) != 0;
      const bool is_link_down = link_outage_script(static_cast<double>(now_s)) != 0;
      const std::optional<PlcFault> fault = is_stopped     ? std::optional(PlcFault{PlcError::kStoppedClock})
                                            : is_link_down ? std::optional(PlcFault{})
                                                           : std::nullopt;
      const bool may_follow_stop = stop_detector.add_sample(now_s * 1000, fault, now_s * 1000);
      if (fault) {
        const Sample missing{.time_ms = (now_s + clock_error_s) * 1000, .has_readings = false};
        log.handle_sample(missing);
        logger.add_missing_sample(missing.time_ms, log);
        log.commit();
        continue;
      }
      const double total_m3 = script(static_cast<double>(now_s)) * point.scale + point.offset.value_or(0);
      const int64_t total_ml = std::isnan(total_m3) ? kNoReadingMl : std::llround(total_m3 * 1e6);
      const MeterQuality quality{static_cast<uint16_t>(reset_script(static_cast<double>(now_s))),
                                 fault_script(static_cast<double>(now_s)) != 0};
      const Sample sample{.time_ms = (now_s + clock_error_s) * 1000,
                          .totalisers_ml = {&total_ml, 1},
                          .meter_qualities = &quality,
                          .may_follow_stop = may_follow_stop};
      log.handle_sample(sample);
      logger.observe(sample, log);
      logger.set_depth(static_cast<float>(depth_script(static_cast<double>(now_s))));
      log.commit();
      conditions[now_s] = {.alarm_bits = logger.get_alarm_bits(), .spill_doubts = logger.get_doubts()};
      spill_alarm_s += (logger.get_alarm_bits() & get_alarm_bit(AlarmCode::kSpill)) != 0 ? 5 : 0;
    }
    const std::vector<Record> boot_records = read_log(log);
    EXPECT_TRUE(std::ranges::is_sorted(boot_records, {}, &Record::time_ms));
    for (const Record& record : boot_records) {
      has_alarm |= record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kMeterFault;
      if (is_meter_record(record)) {
        book_record(record, ledger, records);
      }
    }
    readings = list_readings(records);
  }

  SpillFinder make_finder() const {
    SpillFinder finder("CSO", now_s * 1000);
    for (const StoredRecord& reading : readings) {
      finder.add_reading(reading);
    }
    for (const Record& shutdown : shutdowns) {
      finder.add_shutdown({0, shutdown});
    }
    for (const ClockStep& step : clock_steps) {
      finder.add_clock_step(step);
    }
    return finder;
  }

  OutfallSpills find_spills() const { return make_finder().finish({}); }

  void expect_result(double volume_m3, size_t unknown_count, bool expects_alarm) const {
    const OutfallSpills outfall = find_spills();
    int64_t table_ml = 0;
    for (const Spill& spill : outfall.spills) {
      table_ml += spill.volume_ml;
    }
    EXPECT_EQ(ledger.total_ml, std::llround(volume_m3 * 1e6));
    EXPECT_EQ(table_ml, ledger.total_ml);
    EXPECT_EQ(outfall.unknown_intervals.size(), unknown_count);
    EXPECT_EQ(has_alarm, expects_alarm);
  }

  void expect_suspect(double volume_m3) const {
    int64_t table_ml = 0;
    for (const UnknownInterval& interval : find_spills().unknown_intervals) {
      table_ml += interval.suspect_ml;
    }
    EXPECT_EQ(ledger.suspect_ml, std::llround(volume_m3 * 1e6));
    EXPECT_EQ(table_ml, ledger.suspect_ml);
  }

  void expect_one_spill(double start_s, double duration_s, double tolerance_s) const {
    const OutfallSpills outfall = find_spills();
    ASSERT_EQ(outfall.spills.size(), 1);
    EXPECT_NEAR(outfall.spills[0].start_ms / 1000.0, start_s, tolerance_s);
    EXPECT_NEAR((outfall.spills[0].end_ms - outfall.spills[0].start_ms) / 1000.0, duration_s, tolerance_s);
  }

  void expect_unknown(int64_t start_s, int64_t end_s) const {
    int64_t unknown_until_ms = start_s * 1000;
    for (const auto& [start_ms, end_ms, suspect_ml] : find_spills().unknown_intervals) {
      unknown_until_ms = start_ms <= unknown_until_ms ? std::max(unknown_until_ms, end_ms) : unknown_until_ms;
    }
    EXPECT_GE(unknown_until_ms, end_s * 1000);
  }

  RegisterPoint point{.type = RegisterType::kUint32, .scale = 0.001, .offset = -5000, .max_flow_m3s = 30};
  OverflowCrest crest{.depth_m = 2};
  Script depth_script = make_steps({{0, 0}});
  Script reset_script = make_steps({{0, 0}});
  Script fault_script = make_steps({{0, 0}});
  Script link_outage_script = make_steps({{0, 0}});  // The PLC's clock runs on.
  Script stop_script = make_steps({{0, 0}});         // Of the PLC.
  std::map<int64_t, SiteCondition> conditions;       // By the time of the sample, in s.
  uint32_t meter_id = 0;
  MeterLedger ledger;
  std::vector<LoggedMeterRecord> records;
  std::vector<StoredRecord> readings;
  std::vector<Record> shutdowns;
  std::vector<ClockStep> clock_steps;
  int64_t now_s = 0;
  int64_t spill_alarm_s = 0;
  uint32_t epoch = 0;
  bool is_river = true;
  bool has_alarm = false;
};

}  // namespace stormmesh::test
