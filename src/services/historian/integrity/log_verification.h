// What a store cannot prove about its own content: the views `epoch_ends` and `is_verified`, summarised for
// reports and exports.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "services/historian/store/database.h"

namespace stormmesh {

// A row of the view `epoch_ends`.
struct EpochEnd {
  std::string site;
  int64_t epoch = 0;
  int64_t sequence = 0;
  int64_t time_ms = 0;
  std::string state;
};

// The rows of one site that have `is_verified` = 0 in `view`.
struct UnverifiedRange {
  std::string site;
  std::string view;
  int64_t row_count = 0;
  int64_t first_ms = 0;
  int64_t last_ms = 0;
};

struct LogVerification {
  std::vector<EpochEnd> epoch_ends;                // By site and epoch.
  std::vector<UnverifiedRange> unverified_ranges;  // By view and site.
};

// What those views have in `period`. A query of the views themselves would read the whole history. It scans
// the period's records by site and key, and passes each to `visit` if that is set.
LogVerification read_log_verification(Database& database, TimeRange period, const RowVisitor& visit = {});

}  // namespace stormmesh
