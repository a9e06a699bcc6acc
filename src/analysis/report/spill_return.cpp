#include "analysis/report/spill_return.h"

#include <fmt/chrono.h>

#include <cmath>
#include <map>

#include "analysis/report/spill_summary.h"
#include "platform/support/csv_field.h"

namespace stormmesh {
namespace {

constexpr size_t kMaxListedIntervalCount = 20;

// The parts of `period` that lie in one UTC day each.
std::vector<TimeRange> list_days(TimeRange period, int64_t start_unix_s) {
  std::vector<TimeRange> days;
  for (int64_t from_ms = period.from_ms; from_ms < period.to_ms; from_ms = days.back().to_ms) {
    const int64_t elapsed_ms = ((start_unix_s * 1000 + from_ms) % kDayLengthMs + kDayLengthMs) % kDayLengthMs;
    days.push_back({from_ms, std::min(from_ms - elapsed_ms + kDayLengthMs, period.to_ms)});
  }
  return days;
}

struct RainSummary {
  double depth_mm = 0;
  double max_depth_mm = 0;
  double coverage_fraction = 0;
};

// The gauges' means, and the wettest one's depth.
RainSummary summarise_rain(std::span<const GaugeRain> gauges, TimeRange period) {
  RainSummary summary;
  int64_t complete_ms = 0;
  for (const GaugeRain& gauge : gauges) {
    const RainTotal total = gauge.sum_rain(period);
    summary.depth_mm += total.depth_mm / static_cast<double>(gauges.size());
    summary.max_depth_mm = std::max(summary.max_depth_mm, total.depth_mm);
    complete_ms += total.complete_ms;
  }
  summary.coverage_fraction =
      gauges.empty() ? 0
                     : static_cast<double>(complete_ms) /
                           static_cast<double>((period.to_ms - period.from_ms) * std::ssize(gauges));
  return summary;
}

// Silence never reads as no rain.
bool is_rain_unknown(const RainSummary& rain) { return rain.depth_mm == 0 && rain.coverage_fraction == 0; }

std::string format_rain_fields(const RainSummary& rain) {
  return fmt::format("{},{}", is_rain_unknown(rain) ? "" : fmt::format("{:.2f}", rain.depth_mm),
                     format_coverage_percent(rain.coverage_fraction));
}

PageJson describe_rain_summary(const RainSummary& rain) {
  const auto describe_depth = [&](double depth_mm) {
    return is_rain_unknown(rain) ? PageJson() : PageJson(std::round(100 * depth_mm) / 100);
  };
  return {{"depth_mm", describe_depth(rain.depth_mm)},
          {"max_depth_mm", describe_depth(rain.max_depth_mm)},
          {"coverage_fraction", rain.coverage_fraction}};
}

// A site may have failed since its last reading, so a complete row cannot include that time.
bool ends_at_last_reading(const SpillReturn& spill_return, const OutfallSpills& outfall) {
  return spill_return.ends_at_present && outfall.unconfirmed_from_ms > 0 &&
         summarise_spills(outfall).is_complete;
}

}  // namespace

std::vector<OutfallSpills> SpillReturn::list_rows() const {
  std::vector<OutfallSpills> rows = outfalls;
  for (OutfallSpills& row : rows) {
    const int64_t row_duration_ms =
        row.named_duration_ms - (period.to_ms - period.from_ms - row.unconfirmed_from_ms.value_or(0));
    if (ends_at_last_reading(*this, row) && row_duration_ms > 0) {
      row.coverage_fraction =
          std::min(1.0, std::round(row.coverage_fraction * static_cast<double>(row.named_duration_ms)) /
                            static_cast<double>(row_duration_ms));
    }
  }
  return rows;
}

std::string SpillReturn::format_outfalls_csv() const {
  std::string text =
      "outfall,from_utc,to_utc,spill_count,duration_s,count_12_24,dry_weather_count,unknown_weather_count,"
      "volume_m3,suspect_volume_m3,coverage_percent,complete,provisional,rain_mm,rain_coverage_percent\n";
  const int64_t duration_ms = period.to_ms - period.from_ms;
  std::map<int64_t, std::string> rain_by_duration_ms;
  for (const OutfallSpills& outfall : list_rows()) {
    SpillSummary summary = summarise_spills(outfall);
    const bool is_shortened = ends_at_last_reading(*this, outfall);
    summary.is_complete &= is_shortened || !outfall.unconfirmed_from_ms;
    const int64_t row_duration_ms = is_shortened ? outfall.unconfirmed_from_ms.value_or(0) : duration_ms;
    const TimeRange row_period{period.from_ms, period.from_ms + row_duration_ms};
    std::string& rain = rain_by_duration_ms[row_duration_ms];
    if (rain.empty()) {
      rain = format_rain_fields(summarise_rain(gauges, row_period));
    }
    // Silence never reads as no spill.
    const bool is_unknown = outfall.spills.empty() && outfall.coverage_fraction == 0 && !summary.is_complete;
    const std::string counts =
        is_unknown
            ? ",,,,"
            : fmt::format("{},{},{},{},{}", summary.spill_count, summary.duration_ms / 1000,
                          summary.count_12_24, summary.dry_weather_count, summary.unknown_weather_count);
    text += fmt::format("{},{},{},{},{},{},{},{},{}\n", escape_csv_field(outfall.name),
                        format_utc_interval(start_unix_s, row_period.from_ms, row_period.to_ms), counts,
                        is_unknown || !summary.has_every_volume ? "" : format_spill_volume(summary.volume_ml),
                        format_spill_volume(summary.suspect_ml),
                        format_coverage_percent(outfall.coverage_fraction), summary.is_complete,
                        summary.is_provisional || outfall.unconfirmed_from_ms, rain);
  }
  return text;
}

std::string SpillReturn::format_rain_csv() const {
  std::string text = "site,from_utc,to_utc,rain_mm,coverage_percent\n";
  for (const GaugeRain& gauge : gauges) {
    for (const TimeRange day : list_days(period, start_unix_s)) {
      text += fmt::format("{},{},{}\n", escape_csv_field(catalogue.at(gauge.site).name),
                          format_utc_interval(start_unix_s, day.from_ms, day.to_ms),
                          format_rain_fields(summarise_rain({&gauge, 1}, day)));
    }
  }
  return text;
}

PageJson SpillReturn::describe_completeness() const {
  return describe_each(outfalls, [&](const OutfallSpills& outfall) -> PageJson {
    std::vector<UnknownInterval> intervals = outfall.unknown_intervals;
    if (outfall.unknown_from_ms) {
      intervals.push_back({*outfall.unknown_from_ms, period.to_ms - period.from_ms});
    }
    const auto describe_interval = [](const UnknownInterval& interval) {
      return PageJson::array({interval.start_ms / 1000, interval.end_ms / 1000});
    };
    return {{"name", outfall.name},
            {"unconfirmed_from_s",
             outfall.unconfirmed_from_ms ? PageJson(*outfall.unconfirmed_from_ms / 1000) : PageJson()},
            {"unknown_count", intervals.size()},
            {"unknown_intervals_s",
             describe_each(std::span(intervals).first(std::min(intervals.size(), kMaxListedIntervalCount)),
                           describe_interval)}};
  });
}

PageJson SpillReturn::describe_rain() const {
  const auto describe_gauge = [&](const GaugeRain& gauge) {
    PageJson json = describe_rain_summary(summarise_rain({&gauge, 1}, period));
    json["site"] = catalogue.at(gauge.site).name;
    return json;
  };
  const auto describe_day = [&](TimeRange day) {
    PageJson json = describe_rain_summary(summarise_rain(gauges, day));
    json["start_s"] = (day.from_ms - period.from_ms) / 1000;
    return json;
  };
  return {{"gauges", describe_each(gauges, describe_gauge)},
          {"days", describe_each(list_days(period, start_unix_s), describe_day)}};
}

}  // namespace stormmesh
