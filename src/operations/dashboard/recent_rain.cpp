#include "operations/dashboard/recent_rain.h"

#include <algorithm>
#include <array>
#include <map>

#include "core/protocol/rain_log.h"
#include "operations/page/site_mode.h"
#include "services/historian/store/clock_step_table.h"

namespace stormmesh {
namespace {

constexpr int64_t kWindowMs = 3'600'000;

// Dates `records` by the lead of their own boot. Removes those up to the last one that is then later than a
// record of the next boot, since its boot's clock was ahead by an unknown amount.
void correct_dates(const HistorianReader& reader, const SiteStatus& status,
                   std::vector<StoredRecord>& records) {
  std::map<uint32_t, int64_t> leads_ms{{status.epoch, status.clock_lead_ms}};
  for (auto& [site, record, volume_ml] : records) {
    if (!leads_ms.contains(record.key.epoch)) {
      const int64_t default_ms = record.key.epoch > status.epoch ? status.clock_lead_ms : 0;
      leads_ms[record.key.epoch] =
          read_clock_lead_ms(reader.get_database(), site, record.key.epoch).value_or(default_ms);
    }
    record.time_ms -= leads_ms[record.key.epoch];
  }
  const auto last_misdated =
      std::adjacent_find(records.rbegin(), records.rend(), [](const auto& later, const auto& earlier) {
        return earlier.record.time_ms > later.record.time_ms + kMinClockStepMs;
      });
  if (last_misdated != records.rend()) {
    records.erase(records.begin(), std::next(last_misdated).base());
  }
}

// The site's rain records after `start_ms`, and at least one before if there is any, with their true dates.
std::vector<StoredRecord> read_rain_records(const HistorianReader& reader, SiteIndex site,
                                            const SiteStatus& status, int64_t start_ms) {
  // An hour has 60 records, and one for each boot. In dry weather the first query is enough.
  constexpr size_t kMaxCount = 192;
  for (size_t count = 3;; count *= 4) {
    std::vector<StoredRecord> records =
        reader.read_newest_records(site, count, std::array{RecordKind::kRain});
    correct_dates(reader, status, records);
    if (records.size() < count || records.front().record.time_ms <= start_ms || count >= kMaxCount) {
      return records;
    }
  }
}

const char* get_gauge_state_name(const SiteStatus& status) {
  if (!is_reporting(status) || has_alarm(status, AlarmCode::kPlcFailure) ||
      has_alarm(status, AlarmCode::kLogFailure)) {
    return "unknown";
  }
  return has_alarm(status, AlarmCode::kRainGaugeFault) ? "dead" : "counting";
}

}  // namespace

RecentRain read_recent_rain(const HistorianReader& reader, SiteIndex site, const SiteStatus& status,
                            int64_t now_ms) {
  const int64_t start_ms = now_ms - kWindowMs;
  RecentRain rain{.site = site};
  std::optional<Record> previous;
  int64_t last_reading_ms = kNeverMs;
  for (const StoredRecord& stored : read_rain_records(reader, site, status, start_ms)) {
    const Record& record = stored.record;
    if (record.time_ms > start_ms) {
      const bool has_previous = previous && previous->key.epoch == record.key.epoch;
      const bool is_in_window = last_reading_ms >= start_ms || !is_rain_counted_late(record, last_reading_ms);
      rain.last_hour_um += has_previous && is_in_window ? record.amount - previous->amount : 0;
      rain.has_lost_tips |= !has_previous || RainCoverage{record.detail} != RainCoverage::kComplete;
    }
    rain.logged_ms = record.time_ms;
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
    json["is_lower_bound"] = rain.has_lost_tips || state != "counting" ||
                             status.catch_up_stage != CatchUpStage::kComplete ||
                             status.backlog_since_ms.has_value();
  }
  return json;
}

}  // namespace stormmesh
