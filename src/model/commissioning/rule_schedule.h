// The states through which the schedule in a model's control rules passes.
#pragma once

#include <cstdint>
#include <vector>

#include "model/city/model.h"

namespace stormmesh {

struct ScheduleState {
  std::vector<int64_t> rule_clocks_ms;  // As in NativeOptions.
  int64_t duration_ms = 0;
  bool recurs_daily = false;
};

// The longest-lasting states that follow a scheduled event of the model's first week, in the order of time.
// Empty if together they last under get_min_capacity_duration_ms.
std::vector<ScheduleState> list_schedule_states(const Model& model);

// A treated flow that the schedule allows for a shorter total time is a boost, and not the network's
// capacity.
int64_t get_min_capacity_duration_ms(const Model& model);

// How long the state of the model's start lasts in a daily schedule, and 0 in any other.
int64_t get_daily_start_duration_ms(const Model& model);

}  // namespace stormmesh
