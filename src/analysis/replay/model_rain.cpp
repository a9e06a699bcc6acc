#include "analysis/replay/model_rain.h"

#include <algorithm>
#include <cmath>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh {
namespace {

constexpr int64_t kMinuteMs = 60'000;
constexpr double kMmPerMinutePerMps = 60'000;
constexpr int64_t kHistoryMinuteCount = kRainHistoryMs / kMinuteMs;

struct RecordedMinute {
  float depth_mm = 0;
  int32_t complete_ms = 0;
};

// Calls visit(minute, overlap_ms) for each of `minutes` that overlaps the two times, which count from the
// period.
void visit_minutes(std::vector<RecordedMinute>& minutes, int64_t start_ms, int64_t end_ms,
                   const auto& visit) {
  start_ms = std::max<int64_t>(start_ms + kRainHistoryMs, 0);
  end_ms = std::min(end_ms + kRainHistoryMs, std::ssize(minutes) * kMinuteMs);
  for (int64_t index = start_ms / kMinuteMs; index * kMinuteMs < end_ms; ++index) {
    visit(minutes[index], std::min(end_ms, (index + 1) * kMinuteMs) - std::max(start_ms, index * kMinuteMs));
  }
}

std::vector<RecordedMinute> resample_record(std::span<const GaugeInterval> intervals, int64_t minute_count) {
  std::vector<RecordedMinute> minutes(minute_count);
  for (const GaugeInterval& interval : intervals) {
    const int64_t wet_ms = std::max<int64_t>(interval.end_ms - interval.start_ms, 1);
    visit_minutes(
        minutes, interval.end_ms - wet_ms, interval.end_ms, [&](RecordedMinute& minute, int64_t overlap_ms) {
          minute.depth_mm += static_cast<float>(interval.depth_mm * static_cast<double>(overlap_ms) /
                                                static_cast<double>(wet_ms));
        });
    if (interval.is_complete) {
      visit_minutes(minutes, interval.start_ms, interval.end_ms,
                    [](RecordedMinute& minute, int64_t overlap_ms) {
                      minute.complete_ms += static_cast<int32_t>(overlap_ms);
                    });
    }
  }
  return minutes;
}

// Whole tips turn steady rain into bursts of a minute, which would revoke the permits of a simulated mesh.
// This straightens the cumulative depth, and moves it by at most half a tip, so a real burst stays.
void smooth_tips(float tip_mm, std::vector<RecordedMinute>& minutes) {
  constexpr int kPassCount = 16;
  std::vector<float> shifts_mm(minutes.size());  // Of the cumulative depth at the end of each minute.
  for (int pass = 0; pass < kPassCount; ++pass) {
    // Alternate minutes, so that the rain moves in neither direction.
    for (size_t index = pass % 2; index + 1 < minutes.size(); index += 2) {
      const float step_mm = std::clamp((minutes[index + 1].depth_mm - minutes[index].depth_mm) / 2,
                                       -tip_mm / 2 - shifts_mm[index], tip_mm / 2 - shifts_mm[index]);
      shifts_mm[index] += step_mm;
      minutes[index].depth_mm += step_mm;
      minutes[index + 1].depth_mm -= step_mm;
    }
  }
}

// By record. A gauge's own records outweigh all others.
std::vector<double> list_weights(const Model& model, uint32_t gauge, std::span<const GaugeRecord> records) {
  constexpr double kOwnWeight = 1e100;
  constexpr double kMinDistance = 1e-6;  // In the map's units, which may be degrees.
  const bool has_positions =
      model.gauges[gauge].position && std::ranges::all_of(records, [&](const GaugeRecord& record) {
        return model.gauges[record.gauge].position.has_value();
      });
  std::vector<double> weights;
  for (const GaugeRecord& record : records) {
    const MapPoint own = model.gauges[gauge].position.value_or(MapPoint{});
    const MapPoint other = model.gauges[record.gauge].position.value_or(MapPoint{});
    const double distance =
        has_positions ? std::max(std::hypot(own.x - other.x, own.y - other.y), kMinDistance) : 1;
    weights.push_back(record.gauge == gauge ? kOwnWeight : 1 / (distance * distance));
  }
  return weights;
}

// From the records that are complete in this minute, or else from the lower bounds of all.
double interpolate_depth_mm(std::span<const std::vector<RecordedMinute>> records,
                            std::span<const double> weights, size_t index) {
  const auto is_complete = [&](const std::vector<RecordedMinute>& minutes) {
    return minutes[index].complete_ms >= kMinuteMs;
  };
  const bool has_complete_record = std::ranges::any_of(records, is_complete);
  double weighted_mm = 0;
  double weight_sum = 0;
  for (size_t record = 0; record < records.size(); ++record) {
    if (!has_complete_record || is_complete(records[record])) {
      weighted_mm += weights[record] * records[record][index].depth_mm;
      weight_sum += weights[record];
    }
  }
  return weighted_mm / weight_sum;
}

}  // namespace

RainTransfer transfer_recorded_rain(std::span<const GaugeRecord> records, double tip_mm, Model& model) {
  const int64_t duration_ms = convert_to_ms(model.options.duration_s);
  const int64_t minute_count = (duration_ms + kMinuteMs - 1) / kMinuteMs;
  RainTransfer transfer;
  std::vector<std::vector<RecordedMinute>> resampled;
  std::vector<bool> is_wet(minute_count);
  for (const GaugeRecord& record : records) {
    std::vector<RecordedMinute>& minutes =
        resampled.emplace_back(resample_record(record.intervals, minute_count));
    double& depth_mm = transfer.depths_mm.emplace_back();
    int64_t& gap_ms = transfer.gap_durations_ms.emplace_back();
    for (int64_t index = kHistoryMinuteCount; index < minute_count; ++index) {
      depth_mm += minutes[index].depth_mm;
      gap_ms += std::max<int64_t>(
          std::min(kMinuteMs, duration_ms - index * kMinuteMs) - minutes[index].complete_ms, 0);
    }
    smooth_tips(static_cast<float>(tip_mm), minutes);
    for (int64_t index = 0; index < minute_count; ++index) {
      is_wet[index] = is_wet[index] || minutes[index].depth_mm > 0;
    }
  }
  const std::vector<std::string> users = list_gauge_users(model);
  for (uint32_t gauge = 0; gauge < model.gauges.size(); ++gauge) {
    if (!users[gauge].empty() && std::ranges::count(records, gauge, &GaugeRecord::gauge) == 0) {
      transfer.unmeasured_gauges.push_back(model.gauges[gauge].name);
    }
    const std::vector<double> weights = list_weights(model, gauge, records);
    std::vector<CurvePoint>& points = model.gauges[gauge].intensities = {{0, 0}};
    for (int64_t index = 1; index <= minute_count; ++index) {
      const double intensity_mps =
          index < minute_count && is_wet[index]
              ? static_cast<float>(interpolate_depth_mm(resampled, weights, index)) / kMmPerMinutePerMps
              : 0;
      if (intensity_mps != points.back().y) {
        points.push_back({60 * static_cast<double>(index), intensity_mps});
      }
    }
  }
  // These would scale rain that has been measured.
  model.climate.rain_factors = Climate().rain_factors;
  model.options.ignores_rainfall = false;
  return transfer;
}

}  // namespace stormmesh
