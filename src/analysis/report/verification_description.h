#pragma once

#include <cstdint>

#include "operations/page/page.h"
#include "services/historian/integrity/log_verification.h"

namespace stormmesh {

// `LogVerification` in web/src/data.ts. Its times count from `start_ms`.
PageJson describe_log_verification(const LogVerification& verification, int64_t start_ms);

}  // namespace stormmesh
