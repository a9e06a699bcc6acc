#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <string>
#include <vector>

#include "model/city/city.h"
#include "model/commissioning/commissioning.h"

namespace stormmesh {

struct PythonCity {
  City city;
  std::shared_ptr<const Commissioning> commissioning;  // For `mesh`, once it has been asked for.
};

std::vector<std::string> list_actuator_names(const City& city);

void bind_city(pybind11::module_& module);
void bind_simulation(pybind11::module_& module);
void bind_study(pybind11::module_& module);

}  // namespace stormmesh
