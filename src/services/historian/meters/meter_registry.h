// P3: knows which totalisers read each meter, and replays a meter when one of its volumes is stale.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "services/historian/meters/frozen_volumes.h"
#include "services/historian/meters/meter_table.h"
#include "services/historian/meters/site_meters.h"
#include "services/historian/meters/spill_totals.h"

namespace stormmesh {

class MeterRegistry {
 public:
  using SiteGetter = std::function<SiteMeters&(SiteIndex)>;

  // Without `uses_checkpoints`, each replay reads whole logs.
  MeterRegistry(const Catalogue& catalogue, bool uses_checkpoints);

  // Call when the records of `site` are stored. `read_indices` are the totalisers that have new ones.
  void record_changes(SiteIndex site, SiteMeters& meters, std::span<const uint16_t> read_indices);
  // Call in each commit after that.
  void correct_volumes(const SiteGetter& get_site, RecordStore& store, MeterTable& table,
                       FrozenVolumes& frozen_volumes);
  // Replays the whole logs of the meters of `site`, and writes only to `frozen_volumes`, which may belong to
  // another store. `meters` is indexed by site.
  void list_frozen_volumes(SiteIndex site, std::span<const SiteMeters> meters, RecordStore& store,
                           FrozenVolumes& frozen_volumes) const;

 private:
  struct Member {
    TotaliserId id;
    uint32_t revision = 0;
    uint32_t generation = 0;
    bool replaces_meter = false;

    // Adds to `log` the fields that do not come from its records.
    TotaliserLog complete_log(TotaliserLog log, const SiteMeters& meters) const;
  };

  struct Meter {
    std::vector<Member> members;
    std::optional<ReplayEnd> replay_end;  // Of the last replay since the historian's start.
  };

  class LogReader;

  static bool can_continue_ledger(const Meter& meter, TotaliserId id, const LogChange& change);
  std::vector<TotaliserLog> read_recent_logs(const Meter& meter, const SiteGetter& get_site,
                                             LogReader& reader) const;

  bool uses_checkpoints_;
  std::vector<Meter> meters_;
  std::vector<std::vector<size_t>> meter_indices_;  // By site and totaliser.
  std::set<size_t> stale_meter_indices_;
};

}  // namespace stormmesh
