#pragma once

#include "platform/configuration/controller_config.h"

namespace stormmesh {

// Sets in `map` what the PLC of the site of `config` must show before it is driven. See PlcIo::get_defect.
RegisterMap add_plc_requirements(const ControllerConfig& config, RegisterMap map);

}  // namespace stormmesh
