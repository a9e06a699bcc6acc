#include "core/plc/meter_points.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace stormmesh {
namespace {

// A range above this is never reached, and would not fit the readings.
constexpr double kMaxRangeM3 = 1e9;
// `--check` prints a total to the litre, so an offset that is copied from it is this exact.
constexpr int64_t kOffsetRoundingMl = 500;

// All ones, and the two ends of a signed integer.
std::array<int64_t, 3> list_sentinels_ml(const RegisterPoint& point, double type_range, bool is_signed) {
  const auto convert_to_ml = [&](double raw) {
    const double total_m3 = raw * point.scale + point.offset.value_or(0);
    return std::fabs(total_m3) <= 1e3 * kMaxRangeM3 ? std::llround(total_m3 * 1e6) : INT64_MAX;
  };
  return {convert_to_ml(is_signed ? -1 : type_range - 1), convert_to_ml(type_range / 2 - 1),
          convert_to_ml(type_range / (is_signed ? -2 : 2))};
}

}  // namespace

MeterConfig make_meter_config(const RegisterPoint& point, uint16_t index) {
  const double offset_m3 = point.offset.value_or(0);
  const bool is_float = point.type == RegisterType::kFloat32 || point.type == RegisterType::kFloat64;
  const bool is_signed = point.type == RegisterType::kInt16 || point.type == RegisterType::kInt32;
  // A float's last digit grows with the count, which was minus the offset at commissioning.
  const double epsilon =
      point.type == RegisterType::kFloat32 ? static_cast<double>(std::numeric_limits<float>::epsilon()) : 0;
  const double resolution_m3 =
      std::fmin(std::fabs(is_float ? offset_m3 * epsilon : point.scale), kMaxRangeM3);
  MeterConfig meter{
      .totaliser_index = index,
      .has_reset_counter = point.reset_counter.has_value(),
      .max_flow_m3s = static_cast<float>(point.max_flow_m3s.value_or(static_cast<double>(kUnboundedFlowM3s))),
      .refresh = point.refresh_s ? ShortDuration(*point.refresh_s * 1000) : kDefaultMeterRefresh,
      .confirmation = kMeterConfirmation,
      .resolution_ml = std::llround(std::ceil(resolution_m3 * 1e6)),
      .zero_ml = std::llround(offset_m3 * 1e6)};
  const double type_range = is_float ? 0 : std::ldexp(1, static_cast<int>(16 * point.get_register_count()));
  if (!is_float) {
    meter.sentinels_ml = list_sentinels_ml(point, type_range, is_signed);
  }
  meter.offset_error_ml = offset_m3 == 0 ? 0 : meter.resolution_ml / 2 + kOffsetRoundingMl;
  if (point.starts_at_first_reading.value_or(false)) {
    meter.offset_error_ml = INT64_MAX;
  }
  const double range = point.rollover.value_or(type_range);
  if (const double range_m3 = range * point.scale; range_m3 > 0 && range_m3 <= kMaxRangeM3) {
    const double min_raw = is_signed && !point.rollover ? -range / 2 : 0;
    meter.min_ml = std::llround((min_raw * point.scale + offset_m3) * 1e6);
    meter.range_ml = std::llround(range_m3 * 1e6);
  }
  return meter;
}

}  // namespace stormmesh
