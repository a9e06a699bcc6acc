#pragma once

#include <optional>
#include <span>
#include <string>

#include "model/city/city.h"

namespace stormmesh {

// Returns why a site at `node` cannot put a gate on the conduit `link`, or an empty string if it can.
std::string find_conduit_gate_problem(const Model& model, const Link& link, uint32_t node);

// Returns the input file of `model` with a gate on each conduit that one of `sites` drives, or nothing if
// they drive no conduit. Both plants then read the same model. Every original row keeps its line number.
//
// The gate is a side orifice that takes the conduit's name. It discharges into the sealed junction
// `NODE~gateN`, where N counts the site's actuators from 1. The conduit continues from there as `NAME~pipe`.
std::optional<std::string> insert_conduit_gates(const Model& model, std::span<const Site> sites);

// The two links that insert_conduit_gates made of one conduit.
struct ConduitGate {
  uint32_t orifice;
  uint32_t pipe;
};

// In the order of the orifices' rows.
std::vector<ConduitGate> list_conduit_gates(const Model& model);
// Without dynamic wave routing, a gate's junction becomes the storage node `node`, at the end of the file.
std::optional<uint32_t> find_replaced_junction_line(const Model& model, const Node& node);

}  // namespace stormmesh
