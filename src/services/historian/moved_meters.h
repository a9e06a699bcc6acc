// P3: books each cubic metre once when several totalisers have read one meter.
//
// Fault model: the meter moves to another site and back, with its offset or a new one. Both sites may read it
// for a while, or neither. Its node may get another name, also that of another meter's node, and its point
// another scale. The sites' records arrive in any order. Their clocks differ by up to kMaxClockOffsetMs.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "services/historian/meter_table.h"
#include "services/historian/site_log.h"
#include "services/historian/spill_totals.h"

namespace stormmesh {

class MovedMeters {
 public:
  using LogGetter = std::function<SiteLog&(SiteIndex)>;

  explicit MovedMeters(const Catalogue& catalogue);

  void record_changes(SiteIndex site, const LogChanges& changes);
  // Call in each commit after its records are stored. Corrects the volumes that depend on another site's log.
  void correct_volumes(const LogGetter& get_log, RecordStore& store, MeterTable& table);

 private:
  enum class Change : uint8_t { kNone, kAppended, kRewritten };

  struct Member {
    ReadingSource id;
    std::vector<ReadingSpan> spans;
    Change change = Change::kRewritten;  // Of its log, since `spans` were updated.
  };

  static void read_spans(std::vector<Member>& members, RecordStore& store);
  static bool update_spans(std::vector<Member>& members, const LogGetter& get_log, RecordStore& store);

  // Each has several totalisers, which are linked by common nodes and meters.
  std::vector<std::vector<Member>> groups_;
};

}  // namespace stormmesh
