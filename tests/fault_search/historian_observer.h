// Plays a client that reads the historian throughout a run, and keeps what it was told.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "fault_search/order_model.h"
#include "services/historian/historian_reader.h"
#include "simulation/harness/fault_schedule.h"

namespace stormmesh::test {

// All that the historian has said of one order, whatever it has lost since.
struct OrderHistory {
  int64_t acknowledged_ms = INT64_MAX;  // The earliest.
  // An order that only a lost disk held is submitted again, and then expires later.
  int64_t earliest_expiry_ms = INT64_MAX;
  int64_t latest_expiry_ms = 0;
  int64_t last_pending_ms = 0;  // The last answer that had it for the first time, or as pending.
  int64_t refused_ms = 0;       // The first answer that had it as refused.
  std::string refusal;
  bool was_refused = false;
  bool was_anonymous = false;  // Only the I/O module knew of it.
  bool was_confirmed = false;  // A second machine held it.
  bool is_stored = false;      // In the last answer, as is `state`.
  OrderState state = OrderState::kPending;
};

bool steps_io_clocks(const Scenario& scenario);

class HistorianObserver {
 public:
  // `model` gets each reading of the orders.
  HistorianObserver(std::filesystem::path database_path, const Scenario& scenario, OrderModel& model)
      : path_(std::move(database_path)),
        model_(model),
        schedule_(scenario.faults),
        scenario_(scenario),
        are_site_dates_true_(!steps_io_clocks(scenario)) {}

  void read_historian(int64_t now_ms);

  OrderHistory get_order(uint32_t id) const { return orders_.contains(id) ? orders_.at(id) : OrderHistory(); }
  // The answers that claimed to be complete, but lacked something that an earlier one had. A site is excused
  // only for what a loss of the store has taken.
  std::vector<std::string> list_stale_answers(const std::set<SiteIndex>& excused_sites) const;
  // Whether the last answer has a replicated key for `site`, and every record that any answer showed as
  // final or that there has been time to replicate.
  bool has_final_records(SiteIndex site) const { return has_final_records_.at(site); }

 private:
  struct StaleAnswer {
    SiteIndex site = 0;
    std::string text;
    bool follows_store_loss = false;
  };

  void add_stale_answer(SiteIndex site, int64_t now_ms, std::string text);
  void read_final_keys(const HistorianReader& historian, size_t site_count, int64_t now_ms);
  bool has_replication_fault(int64_t start_ms, int64_t end_ms) const;
  bool can_doubt_volume(SiteIndex site, int64_t now_ms) const;

  std::filesystem::path path_;
  OrderModel& model_;
  FaultSchedule schedule_;
  const Scenario& scenario_;
  bool are_site_dates_true_;
  int64_t heartbeat_ms_ = 0;
  std::map<uint32_t, OrderHistory> orders_;                 // By id.
  std::map<uint32_t, SiteIndex> acknowledged_order_sites_;  // By order id.
  std::vector<int64_t> spills_ml_;                          // By site: the largest total so far.
  std::vector<int64_t> counted_ml_;                         // The same, with the suspect volume.
  std::vector<KeySet> final_keys_;                          // By site.
  std::vector<bool> has_final_records_;
  std::map<int64_t, std::vector<KeySet>> recent_keys_;  // By the time of an answer, and by site.
  std::vector<StaleAnswer> stale_answers_;
};

}  // namespace stormmesh::test
