// P3: logs cumulative totaliser readings. The historian derives volumes from them, so a lost record delays
// a volume but neither loses nor doubles it. Nothing here outlasts a boot.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "core/controller/event_log/level_logger.h"
#include "core/controller/event_log/meter_logger.h"
#include "core/protocol/site_config.h"
#include "core/protocol/site_io.h"
#include "core/protocol/status_entry.h"

namespace stormmesh {

class SpillLogger {
 public:
  SpillLogger(const SiteConfig& config, Arena& arena);

  // Appends the readings that are due. The caller commits. Returns whether one is the first of a spill that
  // has waited for its confirmation, or puts an outfall in doubt, and so should not wait for a batch too.
  bool observe(const Sample& sample, EventLog& log) {
    // A totaliser that can fall is scanned at every sample, so an unchanged sum means that none has moved.
    const auto sum_ml = static_cast<uint32_t>(sum_totalisers_ml(sample));
    if (sum_ml != sum_ml_ || sample.time_ms >= next_scan_ms_) {
      sum_ml_ = sum_ml;
      return scan_totalisers(sample, log);
    }
    return false;
  }

  // For each attempt that a failed PLC leaves without a sample. The caller commits.
  void add_missing_sample(int64_t time_ms, EventLog& log) {
    for (MeterLogger& meter : state_.meters) {
      meter.add_missing_sample(time_ms, log);
    }
  }

  // The site's calibrated level, for the next call of observe(); NaN if the reading is implausible.
  void set_depth(float depth_m) { depth_m_ = depth_m; }

  // Replaces observe() at a decommissioned site. Appends each totaliser's last reading and then the kFinal
  // record, once, over as many calls as their confirmation and the log's free space require.
  void log_final_readings(const Sample& sample, EventLog& log);

  // Until then, observe() does nothing unless a totaliser moves.
  int64_t get_next_scan_ms() const { return next_scan_ms_; }
  // Those of AlarmCode::kSpill, kFlood and kMeterFault.
  AlarmBits get_alarm_bits() const { return alarm_bits_; }
  SpillDoubts get_doubts() const { return doubts_; }

 private:
  // All that a site can afford for each of kMaxTotalisers.
  struct Totaliser {
    uint32_t previous_ml : 30 = 0;  // The low bits of the previous reading, which suffice to see a change.
    uint32_t is_spilling : 1 = 0;
    uint32_t has_meter_logger : 1 = 0;  // Which then does all the logging.
  };

  // What only a scan touches.
  struct ScanState {
    const SiteConfig& config;
    std::span<Totaliser> totalisers;
    std::span<MeterLogger> meters;
    int64_t previous_scan_ms = kNeverMs;
    CrestMonitor* crest = nullptr;     // Only at a site with real meters, or without one for its outfall.
    LevelLogger* level = nullptr;      // Only at the latter.
    int64_t final_ms = INT64_MAX;      // Of the first sample after the decommissioning.
    uint16_t final_count = 0;          // Totalisers finished; one more than all after the kFinal record.
    bool has_raised_spill = false;     // In this boot.
    bool has_unresolved_level = true;  // As MeterLogger::has_unresolved_spill, for `level`.
  };

  bool scan_totalisers(const Sample& sample, EventLog& log);
  void scan_totaliser(const Sample& sample, uint16_t index, EventLog& log);
  void update_doubts();
  void raise_spill_alarm(uint16_t index);

  ScanState& state_;
  int64_t next_scan_ms_ = 0;
  uint32_t sum_ml_ = 0;  // The low bits, as in Totaliser.
  float depth_m_ = NAN;
  AlarmBits alarm_bits_ = 0;
  SpillDoubts doubts_;
};

}  // namespace stormmesh
