// A name owns the lockouts that were given under it, so a new account of a removed one's name could end them.
#pragma once

#include <string>

#include "operations/deployment/deployment.h"

namespace stormmesh {

// Throws InputError if `name` has a lockout that is in force or pending, or if no store can be read.
void refuse_inherited_lockouts(const Deployment& deployment, const std::string& name);

}  // namespace stormmesh
