// A tipping bucket's counter in a PLC's registers.
#pragma once

#include <cstdint>
#include <span>

#include "core/plc/register_point.h"

namespace stormmesh {

// Returns Sample::rain_um. A count that is negative, not a number or all ones marks a dead gauge.
int64_t decode_rain_um(const RainGaugePoints& gauge, std::span<const uint16_t> registers,
                       RegisterOrder order);

// The inverse, in whole tips.
void encode_rain_um(const RainGaugePoints& gauge, int64_t rain_um, RegisterOrder order,
                    std::span<uint16_t> registers);

}  // namespace stormmesh
