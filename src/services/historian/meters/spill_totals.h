// P3: each node's logged spill, and how complete it is. The report, the dashboard and /metrics all ask here.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "services/historian/historian_reader.h"

namespace stormmesh {

// A reading waits for its confirmation and for a batch, so it may take this long to arrive.
inline constexpr int64_t kReportingDelayMs = 120'000;

// By node: whether it is a river outfall now. Its last totaliser at a site in service has that class, since
// `apply` appends one at each change. The keys point into `catalogue`.
// The keys are those of make_node_key.
std::unordered_map<std::string, bool> find_present_classes(const Catalogue& catalogue);
// Equal for two names that differ only in letter case, which a model takes for one node.
std::string make_node_key(std::string_view name);

// For each node and each class that it has had, in the catalogue's order. It has several once its meter has
// been mapped to another site.
std::vector<std::vector<TotaliserId>> group_totalisers_by_node(const Catalogue& catalogue);

struct SpillTotal {
  std::vector<TotaliserId> totalisers;
  TotaliserId newest;  // The one with the latest reading, at a site in service if there is one.
  bool is_river = false;
  int64_t total_ml = 0;
  int64_t suspect_ml = 0;  // Not in `total_ml`.
  int64_t retracted_ml = 0;
  int64_t level_spill_ms = 0;  // These two are of the spills that only a level has shown; see LevelSpills.
  int64_t level_spill_count = 0;
  bool is_level_only = false;  // The latest reading is of a level.
  bool has_reading = false;
  bool has_unknown_volume = false;  // Before the latest reading.
  bool is_provisional = false;      // A record that has changed these fields has no replica yet.
  bool is_behind = false;           // The historian may once have had more of the records.
  bool is_retired = false;          // The site of `newest` is.
  bool is_silent = false;           // A spill since the latest reading might not have been reported.
  bool awaits_backlog = false;      // Readings of its site's last outage or spill may still be on their way.
  bool is_former_class = false;     // The node has since changed between river outfall and street.
  bool has_ended = false;           // That holds, and its site books no more to this class.
  bool is_succeeded = false;  // A later boot of its site has read another river totaliser, and not this one.

  bool is_current() const { return !is_behind && !is_silent; }
};

// The first record of each site's latest epoch in the store, for the sites that have logged a reading.
using BootRecords = std::map<SiteIndex, Record>;
BootRecords read_latest_boots(const HistorianReader& reader,
                              std::span<const std::vector<MeterLedger>> ledgers);

// `ledgers` and `statuses` are by site.
std::vector<SpillTotal> list_spill_totals(const Catalogue& catalogue,
                                          std::span<const std::vector<MeterLedger>> ledgers,
                                          std::span<const SiteStatus> statuses, int64_t now_ms,
                                          const BootRecords& boots = {});

}  // namespace stormmesh
