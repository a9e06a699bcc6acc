#pragma once

#include <cstdint>

#include "operations/page/page.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {

// `LogVerification` in web/src/data.ts. Its times count from `start_ms`.
PageJson describe_log_verification(const HistorianReader& reader, int64_t start_ms, TimeRange period = {});

}  // namespace stormmesh
