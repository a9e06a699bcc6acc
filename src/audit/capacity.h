// Upper bounds on flow, from the model alone. They share no code with commissioning, whose offers
// they check.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "city/city.h"

namespace stormmesh::audit {

// The flow through `link`, fully open, with its upstream node full to the rim and a free outlet.
double compute_link_capacity_m3s(const Model& model, const Link& link);

// By node, the most that an owner there may offer: what its outlets can pass plus its reach's volume
// spread over one lease, or the capacity of the links that enter it if that is larger.
std::vector<double> compute_offer_capacities_m3s(const City& city, std::span<const uint32_t> owner_nodes);

}  // namespace stormmesh::audit
