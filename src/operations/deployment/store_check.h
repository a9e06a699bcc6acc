// Whether a command on this machine reads the store that the deployment's historian writes.
#pragma once

#include "operations/deployment/deployment.h"

namespace stormmesh {

// The one that StoreSelector chooses. Throws InputError if the store cannot be opened or is another
// deployment's, if a move is unfinished, or if it is an SQLite file to which the running historian does not
// commit.
StoreLocation load_checked_store_location(const Deployment& deployment);

}  // namespace stormmesh
