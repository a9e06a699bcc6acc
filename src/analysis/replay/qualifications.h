// The reasons not to quote a replay's saving as it stands.
#pragma once

#include "operations/page/page.h"

namespace stormmesh {

// Each has a `kind` and a `text`. `replay` is the rest of replay.json.
PageJson list_qualifications(const PageJson& replay);

}  // namespace stormmesh
