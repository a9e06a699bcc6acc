// `stormmesh scada`: publishes what has reached the historian as one Sparkplug edge node. It only reads the
// store, and the only command that it takes is a rebirth.
#pragma once

#include "operations/scada/node_state_reader.h"
#include "operations/scada/scada_config.h"

namespace stormmesh::scada {

// Connects to each broker in turn, until SIGTERM or SIGINT.
void run_bridge(const ScadaConfig& config, NodeStateReader& reader);

}  // namespace stormmesh::scada
