// Each site's mode at each frame of a report, and its exact time in each mode, from its log and the
// scenario's faults. A mode is an OperatingMode or a PermitState, or else the cause for which none applies.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/scenario.h"
#include "operations/page/page.h"
#include "services/historian/historian_reader.h"
#include "simulation/harness/time_series.h"

namespace stormmesh {

class ModeHistory {
 public:
  // `frames` and `faults`, which are resolved, must outlive this object. `kind` is kMode or kPermit.
  ModeHistory(RecordKind kind, std::span<const TimeSeriesFrame> frames, size_t site_count,
              std::span<const Fault> faults);

  // Each site's records must come in the order of its log.
  void add_record(const StoredRecord& stored);
  // The last mode of a complete log holds to the end. After any other log the mode is unknown.
  void close_log(SiteIndex site, bool is_complete);

  // `ModeColumns` in web/src/data.ts.
  PageJson describe_columns() const;

 private:
  // The codes of the records' details follow these.
  enum Code : uint8_t { kUnknown, kStarting, kDown, kPlcFailure, kFirstOperatingMode };

  struct SiteHistory {
    std::vector<const Fault*> outages;  // The faults that kill or pause it, or the plant.
    std::vector<int64_t> durations_ms;  // By code.
    int64_t time_ms = 0;                // The durations and the frames cover the time before this.
    size_t frame_index = 0;
    int32_t code = kStarting;
    bool has_booted = false;
    bool is_sensor_suspect = false;
    bool has_plc_failure = false;
  };

  // Extends the site's present mode to `end_ms`, except where it was down.
  void extend_mode(SiteIndex site, int64_t end_ms);

  RecordKind kind_;
  std::span<const TimeSeriesFrame> frames_;
  std::vector<const char*> names_{"unknown", "starting", "down", "plc_failure"};  // By code.
  std::vector<SiteHistory> sites_;
  std::vector<int32_t> codes_;  // By site and then frame.
};

}  // namespace stormmesh
