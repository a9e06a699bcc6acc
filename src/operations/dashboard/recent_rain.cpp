#include "operations/dashboard/recent_rain.h"

#include <array>

#include "core/protocol/rain_log.h"
#include "operations/page/site_mode.h"

namespace stormmesh {
namespace {

constexpr int64_t kWindowMs = 3'600'000;

// The site's rain records after `start_ms` on its own clock, and at least one before if there is any.
std::vector<StoredRecord> read_rain_records(const HistorianReader& reader, SiteIndex site, int64_t start_ms) {
  // An hour has 60 records, and one for each boot. In dry weather the first query is enough.
  constexpr size_t kMaxCount = 192;
  for (size_t count = 3;; count *= 4) {
    std::vector<StoredRecord> records =
        reader.read_newest_records(site, count, std::array{RecordKind::kRain});
    if (records.size() < count || records.front().record.time_ms <= start_ms || count >= kMaxCount) {
      return records;
    }
  }
}

const char* get_gauge_state_name(const SiteStatus& status) {
  if (!is_reporting(status) || has_alarm(status, AlarmCode::kPlcFailure)) {
    return "unknown";
  }
  return has_alarm(status, AlarmCode::kRainGaugeFault) ? "dead" : "counting";
}

}  // namespace

RecentRain read_recent_rain(const HistorianReader& reader, SiteIndex site, const SiteStatus& status,
                            int64_t now_ms) {
  const int64_t start_ms = now_ms + status.clock_lead_ms - kWindowMs;
  RecentRain rain{.site = site};
  std::optional<Record> previous;
  int64_t last_reading_ms = kNeverMs;
  for (const StoredRecord& stored : read_rain_records(reader, site, start_ms)) {
    const Record& record = stored.record;
    if (record.time_ms > start_ms) {
      const bool has_previous = previous && previous->key.epoch == record.key.epoch;
      const bool is_in_window = last_reading_ms >= start_ms || !is_rain_counted_late(record, last_reading_ms);
      rain.last_hour_um += has_previous && is_in_window ? record.amount - previous->amount : 0;
      rain.has_lost_tips |= !has_previous || RainCoverage{record.detail} != RainCoverage::kComplete;
    }
    rain.logged_ms = record.time_ms - status.clock_lead_ms;
    last_reading_ms =
        RainCoverage{record.detail} == RainCoverage::kNoReading ? last_reading_ms : record.time_ms;
    previous = record;
  }
  return rain;
}

PageJson describe_recent_rain(const RecentRain& rain, const SiteStatus& status) {
  const std::string_view state = get_gauge_state_name(status);
  PageJson json{{"site", rain.site}, {"state", state}};
  if (rain.logged_ms) {
    json["logged_s"] = *rain.logged_ms / 1000;
    json["last_hour_mm"] = static_cast<double>(rain.last_hour_um) / 1000;
    json["is_lower_bound"] =
        rain.has_lost_tips || state != "counting" || status.catch_up_stage != CatchUpStage::kComplete;
  }
  return json;
}

}  // namespace stormmesh
