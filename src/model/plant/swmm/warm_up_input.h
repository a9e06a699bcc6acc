#pragma once

#include <cstdint>

#include "model/city/model.h"
#include "model/plant/swmm/input_editor.h"

namespace stormmesh::swmm {

// Edits a model whose start has moved back by `warm_up_s`. Removes its storm, and keeps everything that
// counts from the start (undated time series, SIMULATION TIME in rules) at its original time.
// Throws InputError for a LID unit that starts wet, since a hot start file lacks its state.
void edit_for_warm_up(const Model& model, int64_t warm_up_s, InputEditor& editor);

// Applies `warm_up_s` of recovery to the unit hydrographs' initial abstraction, which a hot start file lacks.
void edit_after_warm_up(int64_t warm_up_s, InputEditor& editor);

}  // namespace stormmesh::swmm
