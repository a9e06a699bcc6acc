#include "plant/native/inflows.h"

#include <algorithm>

#include "plant/native/calendar.h"

namespace stormmesh::native {
namespace {

double compute_dry_weather_flow_m3s(const Model& model, const DryWeatherInflow& inflow,
                                    const CalendarTime& time) {
  const auto get_pattern = [&](PatternKind kind) { return inflow.patterns[static_cast<size_t>(kind)]; };
  const bool uses_weekend = time.is_weekend() && get_pattern(PatternKind::kWeekend) != kNoIndex;
  double flow_m3s = inflow.average_m3s;
  for (const PatternKind kind : {PatternKind::kMonthly, PatternKind::kDaily,
                                 uses_weekend ? PatternKind::kWeekend : PatternKind::kHourly}) {
    flow_m3s *= get_pattern_factor(model, get_pattern(kind), time);
  }
  return flow_m3s;
}

}  // namespace

Inflows::Inflows(const Model& model, const Layout& layout, Stores& stores)
    : model_(model),
      layout_(layout),
      stores_(stores),
      patterned_rates_m3s_(stores.get_volumes_ml().size()),
      rates_m3s_(patterned_rates_m3s_.size()),
      remainders_ml_(rates_m3s_.size()),
      step_volumes_ml_(rates_m3s_.size()) {
  for (const ExternalInflow& inflow : model.external_inflows) {
    if (inflow.series != kNoIndex) {
      series_inflows_.push_back(
          {layout.store_by_node[inflow.node], &model.series[inflow.series], inflow.series_scale});
    }
  }
  series_flows_m3s_.resize(series_inflows_.size());
}

void Inflows::begin_interval(int64_t time_ms, Runoff& runoff) {
  update_patterned_rates(time_ms);
  rates_m3s_ = patterned_rates_m3s_;
  runoff.deliver(rates_m3s_);
  withdrawals_.clear();
  for (uint32_t store = 0; store < rates_m3s_.size(); ++store) {
    if (rates_m3s_[store] < 0) {
      add_withdrawal(store, -rates_m3s_[store]);
    }
  }
  rounding_ = {};
}

void Inflows::update_patterned_rates(int64_t time_ms) {
  const CalendarTime time = get_calendar_time(model_, time_ms);
  const int64_t hour = time.day_number * 24 + static_cast<int64_t>(time.second_of_day / 3600);
  if (hour == patterned_hour_) {
    return;
  }
  patterned_hour_ = hour;
  std::ranges::fill(patterned_rates_m3s_, 0);
  for (const DryWeatherInflow& inflow : model_.dry_weather_inflows) {
    patterned_rates_m3s_[layout_.store_by_node[inflow.node]] +=
        compute_dry_weather_flow_m3s(model_, inflow, time);
  }
  for (const ExternalInflow& inflow : model_.external_inflows) {
    patterned_rates_m3s_[layout_.store_by_node[inflow.node]] +=
        inflow.baseline_m3s * get_pattern_factor(model_, inflow.baseline_pattern, time);
  }
}

void Inflows::add_withdrawal(uint32_t store, float flow_m3s) { withdrawals_.push_back({store, flow_m3s}); }

void Inflows::begin_step(int64_t time_ms, int64_t step_ms) {
  if (step_ms != rounding_.step_ms) {
    round_step_volumes(step_ms);
  }
  totals_.added_ml += rounding_.sum_ml;
  const auto ml_per_m3s = static_cast<float>(step_ms * 1000);
  const double middle_s = (time_ms + step_ms / 2.0) / 1000;
  for (size_t index = 0; index < series_inflows_.size(); ++index) {
    const auto [store, series, scale] = series_inflows_[index];
    const bool is_active = middle_s >= series->points.front().x && middle_s <= series->points.back().x;
    series_flows_m3s_[index] = is_active ? scale * series->interpolate(middle_s) : 0;
    exchange(store, round_to_integer(series_flows_m3s_[index] * ml_per_m3s));
  }
  for (const auto [store, flow_m3s] : withdrawals_) {
    exchange(store, -round_to_integer(flow_m3s * ml_per_m3s));
  }
}

void Inflows::round_step_volumes(int64_t step_ms) {
  const auto ml_per_m3s = static_cast<float>(step_ms * 1000);
  int64_t sum_ml = 0;
  for (size_t store = 0; store < rates_m3s_.size(); ++store) {
    const float exact_ml = std::max(rates_m3s_[store], 0.0F) * ml_per_m3s + remainders_ml_[store];
    const auto rounded_ml = static_cast<int64_t>(exact_ml);
    remainders_ml_[store] = exact_ml - static_cast<float>(rounded_ml);
    step_volumes_ml_[store] = rounded_ml;
    sum_ml += rounded_ml;
  }
  rounding_ = {step_ms, sum_ml};
}

void Inflows::exchange(uint32_t store, int64_t volume_ml) {
  int64_t& stored_ml = stores_.get_volumes_ml()[store];
  const int64_t change_ml = std::max(volume_ml, -stored_ml);
  stored_ml += change_ml;
  (change_ml > 0 ? totals_.added_ml : totals_.withdrawn_ml) += std::abs(change_ml);
}

void Inflows::add_steady(Slice slice) {
  const size_t block_count = stores_.get_block_count();
  int64_t* volumes_ml = stores_.get_volumes_ml().data();
  const int64_t* step_volumes_ml = step_volumes_ml_.data();
  const size_t end = slice.get_end(block_count) * kLaneCount;
  for (size_t store = slice.get_begin(block_count) * kLaneCount; store < end; ++store) {
    volumes_ml[store] += step_volumes_ml[store];
  }
}

float Inflows::get_inflow_m3s(uint32_t store) const {
  float flow_m3s = rates_m3s_[store];
  for (size_t index = 0; index < series_inflows_.size(); ++index) {
    flow_m3s += series_inflows_[index].store == store ? series_flows_m3s_[index] : 0;
  }
  return flow_m3s;
}

}  // namespace stormmesh::native
