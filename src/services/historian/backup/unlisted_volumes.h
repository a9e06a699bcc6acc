// P3: a store that no historian has run on since its migration has not listed its FrozenVolumes yet.
#pragma once

#include "services/historian/store/catalogue.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Lists them in `target`, within its transaction. It only reads `source`.
void merge_unlisted_volumes(Database& source, Database& target, const Catalogue& catalogue);

}  // namespace stormmesh
