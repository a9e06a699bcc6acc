#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "model/city/model.h"
#include "model/plant/hydraulics.h"
#include "model/plant/native/lateral_inflows.h"
#include "model/plant/native/layout.h"
#include "model/plant/native/sections.h"
#include "model/plant/native/settings.h"
#include "model/plant/native/stores.h"
#include "model/plant/native/transfers.h"

namespace stormmesh::native {

// The solver's state as control rules see it.
struct RuleVariables {
  // Empty where no condition on the variable holds, such as the time open of a closed link.
  std::optional<double> evaluate(RuleVariable variable, int64_t time_ms) const;
  LinkState compute_link_state(uint32_t link) const;
  int64_t get_clock_ms(int64_t time_ms) const {
    return fixed_clock_ms.value_or(std::min(time_ms, max_clock_ms));
  }

  const Model& model;
  const Sections& sections;
  const Layout& layout;
  const Stores& stores;
  const Transfers& transfers;
  const Settings& settings;
  const LateralInflows& lateral_inflows;
  int64_t max_clock_ms = INT64_MAX;  // Caps the time behind elapsed time, date and clock time.
  std::optional<int64_t> fixed_clock_ms = std::nullopt;  // Replaces that time.
};

}  // namespace stormmesh::native
