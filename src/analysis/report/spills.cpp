#include "analysis/report/spills.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>

#include "controller/event_log/spill_logger.h"
#include "support/csv_field.h"

namespace stormmesh {
namespace {

constexpr int64_t kHourMs = 3'600'000;
// The blocks of England's 12/24 counting rule.
constexpr int64_t kFirstBlockMs = 12 * kHourMs;
constexpr int64_t kLaterBlockMs = 24 * kHourMs;
// A spill is in dry weather if no more rain than this fell during it and in the 24 hours before.
constexpr double kMaxDryRainMm = 0.25;
constexpr int64_t kRainLookbackMs = 24 * kHourMs;
// A reading may be this late, as when a controller misses a sample, and still count as on time.
constexpr int64_t kReadingSlackMs = 2 * kSamplePeriod.count();

bool is_spilling(const Record& reading) {
  return SpillPhase{reading.detail} == SpillPhase::kStart ||
         SpillPhase{reading.detail} == SpillPhase::kContinue;
}

// Whether the logger watched the totaliser all the way from `previous` to `reading`.
bool is_monitored(const Record& previous, const Record& reading) {
  const int64_t period_ms = is_spilling(previous) ? kSpillReadingPeriodMs : kIdleReadingPeriodMs;
  const int64_t due_ms = (previous.time_ms / period_ms + 1) * period_ms;
  return reading.key.epoch == previous.key.epoch && reading.time_ms <= due_ms + kReadingSlackMs;
}

// The time in which the totaliser moved between two readings. A logger sees a start or a stop within one
// sample; without that evidence, the whole interval counts.
Spill locate_discharge(const Record& previous, const Record& reading) {
  Spill spill{previous.time_ms, reading.time_ms, reading.amount - previous.amount};
  const bool is_exact =
      is_monitored(previous, reading) && spill.end_ms - spill.start_ms > kSamplePeriod.count();
  if (is_exact && SpillPhase{reading.detail} == SpillPhase::kStart) {
    spill.start_ms = spill.end_ms - kSamplePeriod.count();
  } else if (is_exact && SpillPhase{reading.detail} == SpillPhase::kStop) {
    spill.end_ms -= kSamplePeriod.count();
  }
  return spill;
}

void append_discharge(const Spill& discharge, std::vector<Spill>& spills) {
  if (spills.empty() || discharge.start_ms > spills.back().end_ms) {
    spills.push_back(discharge);
    return;
  }
  spills.back().end_ms = std::max(spills.back().end_ms, discharge.end_ms);
  spills.back().volume_ml += discharge.volume_ml;
}

// The first discharge opens a block of 12 hours, and blocks of 24 hours follow. Each block with a discharge
// counts once, and the first block without one ends the sequence.
void count_spills(std::vector<Spill>& spills) {
  std::optional<int64_t> counted_until_ms;
  for (Spill& spill : spills) {
    if (!counted_until_ms || spill.start_ms >= *counted_until_ms + kLaterBlockMs) {
      counted_until_ms = spill.start_ms + kFirstBlockMs;
      ++spill.count_12_24;
    }
    for (; spill.end_ms > *counted_until_ms; *counted_until_ms += kLaterBlockMs) {
      ++spill.count_12_24;
    }
  }
}

bool is_dry_weather(const Spill& spill, std::span<const RainSample> rain) {
  double depth_mm = 0;
  for (auto sample =
           std::ranges::upper_bound(rain, spill.start_ms - kRainLookbackMs, {}, &RainSample::time_ms);
       sample != rain.end() && sample->time_ms <= spill.end_ms; ++sample) {
    depth_mm += sample->depth_mm;
  }
  return depth_mm <= kMaxDryRainMm;
}

std::string format_interval(int64_t start_unix_s, int64_t start_ms, int64_t end_ms) {
  return fmt::format("{:%FT%TZ},{:%FT%TZ}", fmt::gmtime(start_unix_s + start_ms / 1000),
                     fmt::gmtime(start_unix_s + end_ms / 1000));
}

}  // namespace

OutfallSpills find_spills(const OutfallLog& log, std::span<const RainSample> rain, int64_t duration_ms) {
  OutfallSpills outfall{log.name};
  int64_t monitored_ms = 0;
  bool has_final_reading = false;
  // Totalisers start at 0, and no site has epoch 0.
  Record previous = make_overflow_record(0, 0, SpillPhase::kIdle, 0);
  for (Record reading : log.readings) {
    // The water stands still after the storm, while the final readings are taken.
    reading.time_ms = std::clamp(reading.time_ms, previous.time_ms, duration_ms);
    monitored_ms += is_monitored(previous, reading) ? reading.time_ms - previous.time_ms : 0;
    if (reading.amount != previous.amount) {
      append_discharge(locate_discharge(previous, reading), outfall.spills);
    }
    has_final_reading |= SpillPhase{reading.detail} == SpillPhase::kFinal;
    previous = reading;
  }
  count_spills(outfall.spills);
  for (Spill& spill : outfall.spills) {
    spill.is_dry_weather = rain.empty() ? std::nullopt : std::optional(is_dry_weather(spill, rain));
  }
  outfall.coverage_fraction = static_cast<double>(monitored_ms) / static_cast<double>(duration_ms);
  if (!has_final_reading) {
    outfall.unknown_from_ms = previous.time_ms;
  }
  return outfall;
}

std::string format_spills_csv(std::span<const OutfallSpills> outfalls, int64_t start_unix_s,
                              int64_t duration_ms) {
  std::string text =
      "outfall,start_utc,end_utc,duration_s,volume_m3,count_12_24,dry_weather,coverage_percent\n";
  for (const OutfallSpills& outfall : outfalls) {
    const std::string name = escape_csv_field(outfall.name);
    // Rounded down, so that 100.0 means no gap at all.
    const double coverage_percent = std::floor(1000 * outfall.coverage_fraction) / 10;
    for (const Spill& spill : outfall.spills) {
      text += fmt::format(
          "{},{},{},{:.6f},{},{},{:.1f}\n", name, format_interval(start_unix_s, spill.start_ms, spill.end_ms),
          (spill.end_ms - spill.start_ms) / 1000, spill.volume_ml / 1e6, spill.count_12_24,
          spill.is_dry_weather ? fmt::to_string(*spill.is_dry_weather) : "", coverage_percent);
    }
    if (outfall.unknown_from_ms) {
      text +=
          fmt::format("{},{},,,,,{:.1f}\n", name,
                      format_interval(start_unix_s, *outfall.unknown_from_ms, duration_ms), coverage_percent);
    }
  }
  return text;
}

}  // namespace stormmesh
