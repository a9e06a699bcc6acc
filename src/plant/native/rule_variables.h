#pragma once

#include <cstdint>
#include <optional>

#include "city/model.h"
#include "plant/native/lateral_inflows.h"
#include "plant/native/layout.h"
#include "plant/native/sections.h"
#include "plant/native/settings.h"
#include "plant/native/stores.h"
#include "plant/native/transfers.h"

namespace stormmesh::native {

// The solver's state as control rules see it.
struct RuleVariables {
  // Empty where no condition on the variable holds, such as the time open of a closed link.
  std::optional<double> evaluate(RuleVariable variable, int64_t time_ms) const;

  const Model& model;
  const Sections& sections;
  const Layout& layout;
  const Stores& stores;
  const Transfers& transfers;
  const Settings& settings;
  const LateralInflows& lateral_inflows;
};

}  // namespace stormmesh::native
