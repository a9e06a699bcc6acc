#include "analysis/replay/level_fit.h"

#include <algorithm>
#include <cmath>

namespace stormmesh {
namespace {

constexpr double kMinGoodEfficiency = 0.5;
// A level that hardly moves has a low efficiency from its gauge's noise and offset alone.
constexpr double kMaxNegligibleErrorM = 0.05;

}  // namespace

void LevelFit::add_sample(double measured_m, double modelled_m) {
  const double deviation_m = measured_m - mean_measured_m_;
  mean_measured_m_ += deviation_m / static_cast<double>(++count_);
  squared_deviation_sum_m2_ += deviation_m * (measured_m - mean_measured_m_);
  error_sum_m_ += modelled_m - measured_m;
  squared_error_sum_m2_ += (modelled_m - measured_m) * (modelled_m - measured_m);
  measured_peak_m_ = std::max(measured_peak_m_, measured_m);
  modelled_peak_m_ = std::max(modelled_peak_m_, modelled_m);
}

double LevelFit::compute_rms_error_m() const {
  return std::sqrt(squared_error_sum_m2_ / static_cast<double>(count_));
}

double LevelFit::compute_mean_error_m() const { return error_sum_m_ / static_cast<double>(count_); }

std::optional<double> LevelFit::compute_efficiency() const {
  return squared_deviation_sum_m2_ > 0 ? std::optional(1 - squared_error_sum_m2_ / squared_deviation_sum_m2_)
                                       : std::nullopt;
}

bool LevelFit::is_poor() const {
  return compute_rms_error_m() > kMaxNegligibleErrorM &&
         compute_efficiency().value_or(0) < kMinGoodEfficiency;
}

}  // namespace stormmesh
