#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/protocol/evidence.h"

namespace stormmesh {

// Consecutive rows of one kind. A plant that resumes produces the rows after its checkpoint again,
// identical and with the same indices, so a host replaces those that it has already stored.
template <typename Row>
struct RowBatch {
  uint64_t first_index = 0;  // Of rows[0], among all rows of this kind in the run.
  std::vector<Row> rows;

  RowBatch take_rows() {
    RowBatch taken{first_index, std::exchange(rows, {})};
    first_index += taken.rows.size();
    return taken;
  }
};

// The rows that the plant records for the audit, each kind in the order of sample periods and then of sites.
struct PlantEvidence {
  RowBatch<ActuationRow> actuations;
  RowBatch<HoldingBackRow> holding_back;
  RowBatch<ReleaseRow> releases;
  RowBatch<LedgerRow> ledger;
  RowBatch<DepthRow> depths;
  RowBatch<RunoffRow> runoff;
  RowBatch<GaugeErrorRow> gauge_errors;
};

}  // namespace stormmesh
