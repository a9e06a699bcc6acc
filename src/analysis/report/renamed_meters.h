// The meters whose outfall has had several names. Each name has a part of one meter's history.
#pragma once

#include <string>
#include <vector>

#include "operations/deployment/deployment.h"
#include "services/historian/meters/meter_ledger.h"

namespace stormmesh {

struct MeterName {
  std::string node_key;  // See make_node_key.
  std::vector<TotaliserId> totalisers;
};

// Oldest first. A name recurs after a rename was reverted.
using RenamedMeter = std::vector<MeterName>;

// By the model that was last applied. It accepts every name if `deployment` has no copy of that.
NodePredicate load_node_predicate(const Deployment& deployment);

// Leaves out a meter if another outfall has, or has had, one of its names.
std::vector<RenamedMeter> list_renamed_meters(const Deployment& deployment, const NodePredicate& is_in_model);

}  // namespace stormmesh
