#pragma once

namespace stormmesh {

// Equal in the program and the Python module of one source tree, wherever each was built.
const char* get_source_checksum();

}  // namespace stormmesh
