#pragma once

#include <cstdint>
#include <optional>

#include "city/model.h"
#include "plant/native/inflows.h"
#include "plant/native/layout.h"
#include "plant/native/sections.h"
#include "plant/native/settings.h"
#include "plant/native/stores.h"
#include "plant/native/transfers.h"
#include "plant/native/weather.h"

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
  const Inflows& inflows;
  const Weather& weather;
};

}  // namespace stormmesh::native
