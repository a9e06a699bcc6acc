// The other side of the foresight bound: a schedule that the plant can really follow. Knowing the whole
// storm, it searches the targets and gains of the equal-filling rule by running the storm again and again.
#pragma once

#include <cstdint>

#include "baselines/equal_filling_tuning.h"
#include "city/city.h"
#include "plant/plant.h"

namespace stormmesh {

struct ForesightPlan {
  EqualFillingTuning tuning;
  TargetSchedule schedule;
};

// Makes `run_count` runs on the native plant. There, the result overflows no more than equal-filling does,
// and has no more hardware trips. It depends only on the arguments.
ForesightPlan search_foresight_plan(const City& city, uint32_t run_count);

// Warms up `plant` and runs it to the end under `plan`.
void run_foresight_plan(const City& city, const ForesightPlan& plan, Plant& plant);

}  // namespace stormmesh
