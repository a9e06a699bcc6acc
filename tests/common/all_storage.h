#pragma once

#include "model/city/city.h"

namespace stormmesh::test {

// Edits the scenario, so that the control law runs at every site that can run it.
inline CityTexts disable_storage_trial(CityTexts texts) {
  texts.scenario_toml.insert(0, "control.design_storm_mm_per_h = 0\n");
  return texts;
}

}  // namespace stormmesh::test
