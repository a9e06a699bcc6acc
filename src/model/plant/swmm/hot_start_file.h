#pragma once

#include <cstddef>
#include <string>

namespace stormmesh::swmm {

// Returns a hot start file of SWMM 5.1 or later with dry junctions and links after the last ones. Any other
// `content` is returned unchanged, for SWMM to refuse.
std::string append_empty_assets(std::string content, size_t node_count, size_t link_count);

}  // namespace stormmesh::swmm
