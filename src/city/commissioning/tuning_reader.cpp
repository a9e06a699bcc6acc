#include "city/commissioning/tuning_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <string_view>

#include "support/input_error.h"

namespace stormmesh {
namespace {

struct Parameter {
  std::string_view name;
  float ControlTuning::*member;
  double minimum;
  double maximum;
};

constexpr std::array kParameters{
    Parameter{"proportional_band", &ControlTuning::proportional_band, 0.001, 2},
};

}  // namespace

ControlTuning read_control_tuning(const Scenario& scenario) {
  ControlTuning tuning;
  for (const auto& [name, value] : scenario.control) {
    const auto parameter = std::ranges::find(kParameters, name, &Parameter::name);
    if (parameter == kParameters.end()) {
      throw InputError(fmt::format("{}: unknown key '{}' in [control]; the keys are {}",
                                   scenario.path.string(), name,
                                   fmt::join(kParameters | std::views::transform(&Parameter::name), ", ")));
    }
    if (!(value >= parameter->minimum && value <= parameter->maximum)) {
      throw InputError(fmt::format("{}: [control] {} is {}, outside the range {} to {}",
                                   scenario.path.string(), name, value, parameter->minimum,
                                   parameter->maximum));
    }
    tuning.*parameter->member = static_cast<float>(value);
  }
  return tuning;
}

}  // namespace stormmesh
