#pragma once

#include <cstddef>
#include <string>

#include "model/city/model.h"

namespace stormmesh::swmm {

// Returns a hot start file of SWMM 5.1 or later with dry junctions and links after the last ones. Any other
// `content` is returned unchanged, for SWMM to refuse.
std::string append_empty_assets(std::string content, size_t node_count, size_t link_count);

// Returns a file that was saved without the conduit gates of `model`, with each gate open, carrying its
// pipe's flow, and with one water level on both sides. Any other `content` is returned unchanged, as is that
// of a model in which a gate made a storage node of a junction, and so changed the order of the nodes.
std::string append_conduit_gates(std::string content, const Model& model);

}  // namespace stormmesh::swmm
