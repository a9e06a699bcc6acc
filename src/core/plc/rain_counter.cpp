#include "core/plc/rain_counter.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/site_io.h"

namespace stormmesh {
namespace {

constexpr uint16_t kAllOnes = UINT16_MAX;
// Above any count of 32 bits, and exact in a double.
constexpr double kMaxRainUm = 1e15;

int64_t get_tip_um(const RainGaugePoints& gauge) { return std::llround(gauge.tip_mm * 1000); }

}  // namespace

int64_t decode_rain_um(const RainGaugePoints& gauge, std::span<const uint16_t> registers,
                       RegisterOrder order) {
  const double rain_um = gauge.counter.decode_value(registers, order) * gauge.tip_mm * 1000;
  const bool is_all_ones = std::ranges::all_of(registers, [](uint16_t word) { return word == kAllOnes; });
  return rain_um >= 0 && rain_um <= kMaxRainUm && !is_all_ones ? std::llround(rain_um) : kNoRainReading;
}

void encode_rain_um(const RainGaugePoints& gauge, int64_t rain_um, RegisterOrder order,
                    std::span<uint16_t> registers) {
  if (rain_um == kNoRainReading) {
    std::ranges::fill(registers, kAllOnes);
  } else {
    const int64_t tip_count = rain_um / get_tip_um(gauge);
    gauge.counter.encode_value(static_cast<double>(tip_count), order, registers);
  }
}

}  // namespace stormmesh
