#pragma once

#include <vector>

#include "model/city/model.h"

namespace stormmesh::native {

// The rows of `model` on which the native plant departs from EPA SWMM on purpose. docs/plant.md lists the
// main causes.
std::vector<ModelRemark> list_swmm_differences(const Model& model);

}  // namespace stormmesh::native
