#pragma once

#include "analysis/page/page.h"
#include "city/city.h"
#include "harness/run_directory.h"

namespace stormmesh {

// Loads the city that a run used. Throws InputError if its files are gone or have changed.
City load_run_city(const RunDescription& run);

// `RunHeading` in web/src/data.ts.
PageJson describe_run_heading(const RunDescription& run);

}  // namespace stormmesh
