// How well a site's modelled level follows its measured one.
#pragma once

#include <cstdint>
#include <optional>

namespace stormmesh {

class LevelFit {
 public:
  void add_sample(double measured_m, double modelled_m);

  int64_t get_sample_count() const { return count_; }
  // The others need a sample. An error is the model's level less the measured one.
  double compute_rms_error_m() const;
  double compute_mean_error_m() const;
  double compute_peak_error_m() const { return modelled_peak_m_ - measured_peak_m_; }
  // Nash and Sutcliffe's: 1 is exact, and 0 is no better than the mean. Empty if the measured level is
  // constant.
  std::optional<double> compute_efficiency() const;
  bool is_poor() const;

 private:
  int64_t count_ = 0;
  double mean_measured_m_ = 0;
  double squared_deviation_sum_m2_ = 0;  // Of the measured levels from their mean.
  double error_sum_m_ = 0;
  double squared_error_sum_m2_ = 0;
  double measured_peak_m_ = 0;
  double modelled_peak_m_ = 0;
};

}  // namespace stormmesh
