// Checks that summaries from a user belong together, since a verdict against any other run means nothing.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace stormmesh {

// Throws InputError, which starts with `name`, unless `summary` is of `policy`, has the plant and the
// outfalls of `reference`, and lasts `extra_s` longer. While `reference` lasts, it must also have the same
// rain, time series and stuck actuators, and if `extra_s` is not 0 the same faults and orders.
// The sites and the pipes may differ, as when a plan with new gates is judged.
void require_matching_run(const std::string& name, const nlohmann::json& summary,
                          const nlohmann::json& reference, const std::string& policy, double extra_s = 0);

// Whether `summary` is of a run under `passive` that obeyed orders.
bool has_passive_orders(const nlohmann::json& summary);

}  // namespace stormmesh
