// The latest known state of each site, and whether it can be reached, for the dashboard.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/protocol/downlink_frame.h"
#include "services/historian/ingest/clock_vote.h"
#include "services/historian/ingest/site_alarms.h"
#include "services/historian/ingest/site_timeline.h"
#include "services/historian/ingest/status_collector.h"
#include "services/historian/store/clock_step_table.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {

struct Route {
  SiteIndex gateway = kNoSite;  // kNoSite, with every bit set, if the route is not known.
  RelayBits relay_bits = ~RelayBits{0};
};

class StatusTable {
 public:
  // `catalogue` must outlive this object.
  StatusTable(Database& database, const Catalogue& catalogue);

  // Moves the stored times of arrival by `step_ms`, by which the historian's clock has been set, and to no
  // later than `boot_ms`.
  void follow_clock(int64_t boot_ms, int64_t step_ms);

  ClockVote& get_clock_vote() { return clock_vote_; }

  // Ignores a status that is older than the row's, apart from the history.
  void add_entry(const ReceivedEntry& received);
  // For a status that has been added. The date of a right clock stays, so that all historians agree on it.
  int64_t correct_status_date_ms(const ReceivedEntry& received) const;
  // In the order of the log.
  void add_record(int64_t now_ms, SiteIndex site, const Record& record);
  // Before add_record, for a reading that books the water of an outage. Its `spill` is dated at the reading.
  void add_outage_spill(int64_t now_ms, SiteIndex site, const Record& reading);
  // For a step of unknown volume that has just been stored. `time_ms` is on the site's clock.
  void add_meter_step(int64_t now_ms, SiteIndex site, int64_t time_ms);
  // For a site whose log has changed.
  void update_log(int64_t now_ms, SiteIndex site, uint32_t final_epoch, bool is_complete);
  // Call in a transaction, after the entries of `batch` have been added.
  void store_rows(Database& database, int64_t now_ms, const StatusBatch& batch);
  void write_changed_rows(Database& database);

  void set_complete(SiteIndex site, bool is_complete) { edit_row(site).is_complete = is_complete; }
  void set_stage(SiteIndex site, CatchUpStage stage);
  CatchUpStage get_stage(SiteIndex site) const { return rows_.at(site).catch_up_stage; }
  bool is_reachable(SiteIndex site) const { return rows_.at(site).reachability == Reachability::kReachable; }
  bool has_plc_failure(SiteIndex site) const {
    return (rows_.at(site).status.condition.alarm_bits & get_alarm_bit(AlarmCode::kPlcFailure)) != 0;
  }
  bool is_row_damaged(SiteIndex site) const { return rows_[site].is_damaged; }
  bool has_status(SiteIndex site) const { return rows_.at(site).sampled_ms.has_value(); }
  int64_t get_clock_lead_ms(SiteIndex site) const { return rows_.at(site).clock_lead_ms; }
  uint32_t get_final_epoch(SiteIndex site) const { return rows_.at(site).final_epoch; }
  // The end of the site's log according to its first status that was made after this boot.
  std::optional<RecordKey> get_first_reported_key(SiteIndex site) const {
    return sites_.at(site).first_reported_key;
  }
  // Of the last such status to arrive. Empty if the site could not read its I/O modules.
  std::optional<uint32_t> get_order_digest(SiteIndex site) const { return sites_.at(site).order_digest; }
  Route trace_route(SiteIndex site) const;

 private:
  struct SiteState {
    SiteTimeline timeline;
    ReportedAlarms reported_alarms;
    LoggedAlarms logged_alarms;
    // Empty once a status with an epoch has measured the site's clock.
    std::optional<UnmeasuredAlarms> unmeasured_alarms = UnmeasuredAlarms();
    // Of the row's status, by SiteTimeline::estimate_arrival_ms. Empty if it is of an earlier boot.
    std::optional<int64_t> arrival_ms;
    std::optional<int64_t> expected_since_ms;  // The start of the timeout of its next status.
    std::optional<RecordKey> first_reported_key;
    std::optional<uint32_t> order_digest;
    SiteIndex last_blocking_site = kNoSite;  // The cause of its latest kCutOff.
    unsigned blocked_hop_count = 0;          // Its distance from that site at the time.
  };

  struct Block {
    bool is_changed = false;
    std::vector<uint8_t> history;
  };

  StatusRow& edit_row(SiteIndex site);
  SiteIndex get_next_hop(SiteIndex site) const;
  bool is_gateway_detour(SiteIndex site) const;
  // On the historian's clock.
  std::optional<int64_t> get_sign_of_life_ms(SiteIndex site) const;
  SiteTimeline::Order order_status(const ReceivedEntry& received, const Status& status);
  void record_sign_of_life(const ReceivedEntry& received, const Status& status);
  void add_status(const ReceivedEntry& received, const Status& status);
  void add_liveness_report(const StatusEntry& entry, const LivenessReport& report);
  unsigned count_hops(SiteIndex site, SiteIndex end_site) const;
  SiteIndex find_blocking_site(SiteIndex site) const;
  void expire_gateway_detours(int64_t now_ms);
  void update_reachability(int64_t now_ms, std::optional<int64_t> fast_since_ms);
  // `time_ms` is when the outage began or ended.
  void set_reachability(SiteIndex site, Reachability reachability, int64_t time_ms,
                        SiteIndex cause = kNoSite);

  const Catalogue& catalogue_;
  std::vector<StatusRow> rows_;
  std::vector<SiteState> sites_;
  std::vector<Block> blocks_;
  ClockStepTable clock_steps_{catalogue_.size()};
  ClockVote clock_vote_;
  int64_t boot_ms_ = 0;
  int64_t next_pruning_ms_ = 0;
};

}  // namespace stormmesh
