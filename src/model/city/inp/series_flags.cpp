// Refuses flags for missing data, such as -9999, in the time series of inflows and of outfalls' stages.
#include <algorithm>
#include <cmath>

#include "model/city/inp/reader.h"
#include "model/city/rain_checks.h"
#include "platform/support/input_error.h"

namespace stormmesh::inp {
namespace {

// In the file's unit. A smaller value with a flag's digits is too often a reading.
constexpr double kMinNegativeFlag = 9;
constexpr double kMinPositiveFlag = 999;
// A flag is this many times further from the readings beside it than any two readings are from each other.
constexpr double kMinJumpMultiple = 5;

bool may_be_flag(double value) {
  constexpr double kTolerance = 1e-6;
  // has_flag_digits allows for single precision, in which 1000 is 999.9999.
  if (std::abs(std::remainder(value, 10)) < kTolerance) {
    return false;
  }
  return std::abs(value + 99) < kTolerance ||
         ((value < -kMinNegativeFlag || value > kMinPositiveFlag - kTolerance) &&
          has_flag_digits(std::abs(value)));
}

// Returns the first flag that changes the series between 0 and `duration_s`. `unit` is the file's, in SI.
const CurvePoint* find_flag(const std::vector<CurvePoint>& points, double unit, double duration_s) {
  double max_step = 0;
  bool has_negative_reading = false;
  std::optional<double> previous;
  for (const CurvePoint& point : points) {
    if (!may_be_flag(point.y / unit)) {
      max_step = std::max(max_step, std::abs(point.y - previous.value_or(point.y)));
      has_negative_reading |= point.y < 0;
      previous = point.y;
    }
  }
  for (size_t start = 0, end = 0; start < points.size(); start = end) {
    const double value = points[start].y;
    do {
      ++end;
    } while (end < points.size() && points[end].y == value);
    const CurvePoint* before = start > 0 ? &points[start - 1] : nullptr;
    const CurvePoint* after = end < points.size() ? &points[end] : nullptr;
    const auto is_far = [&](const CurvePoint* point) {
      return point == nullptr || std::abs(point->y - value) > kMinJumpMultiple * max_step;
    };
    const bool is_outlier =
        (value < 0 && !has_negative_reading) || (previous && is_far(before) && is_far(after));
    if (may_be_flag(value / unit) && is_outlier && (before == nullptr || before->x < duration_s) &&
        (after == nullptr || after->x > 0)) {
      return &points[start];
    }
  }
  return nullptr;
}

}  // namespace

void check_series_flags(const Reader& reader, double duration_s) {
  const Model& model = reader.model;
  std::vector<bool> is_checked(model.series.size());
  const auto check_series = [&](uint32_t index, double unit, const Node& node, std::string_view use) {
    const Curve& series = model.series[index];
    if (const CurvePoint* flag = is_checked[index] ? nullptr : find_flag(series.points, unit, duration_s)) {
      throw InputError(
          model.path, reader.tables.find_series_line_number(series.name),
          fmt::format("time series '{}', the {} of '{}', is {:g} at {}, which looks like a flag for "
                      "missing data; delete that point or replace it with an estimate. If it is a "
                      "reading, change its last digit",
                      series.name, use, node.name, flag->y / unit,
                      format_model_time(model.options, flag->x)));
    }
    is_checked[index] = true;
  };
  for (const ExternalInflow& inflow : model.external_inflows) {
    if (inflow.series != kNoIndex && !inflow.is_from_interface_file) {
      check_series(inflow.series, reader.units.flow_m3s, model.nodes[inflow.node], "inflow");
    }
  }
  for (const Node& node : model.nodes) {
    if (node.kind == NodeKind::kOutfall && node.outfall.kind == OutfallKind::kTimeSeries) {
      check_series(node.outfall.stage_table, reader.units.length_m, node, "stage");
    }
  }
}

}  // namespace stormmesh::inp
