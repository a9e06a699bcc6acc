// P3: each node's logged spill, and how complete it is. The report, the dashboard and /metrics all ask here.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "services/historian/historian_reader.h"

namespace stormmesh {

struct TotaliserId {
  SiteIndex site = 0;
  uint16_t index = 0;

  auto operator<=>(const TotaliserId&) const = default;
};

// For each node, in the catalogue's order. It has several once its meter has been mapped to another site.
std::vector<std::vector<TotaliserId>> group_totalisers_by_node(const Catalogue& catalogue);

struct SpillTotal {
  std::vector<TotaliserId> totalisers;
  TotaliserId newest;  // The one with the latest reading, at a site in service if there is one.
  bool is_river = false;
  int64_t total_ml = 0;
  int64_t retracted_ml = 0;
  bool has_reading = false;
  bool has_unknown_volume = false;  // Before the latest reading.
  bool is_behind = false;           // The historian may once have had more of the records.
  bool is_retired = false;          // The site of `newest` is.
  bool is_silent = false;           // A spill since the latest reading might not have been reported.

  bool is_current() const { return !is_behind && !is_silent; }
};

// `ledgers` and `statuses` are by site.
std::vector<SpillTotal> list_spill_totals(const Catalogue& catalogue,
                                          std::span<const std::vector<MeterLedger>> ledgers,
                                          std::span<const SiteStatus> statuses, int64_t now_ms);

}  // namespace stormmesh
