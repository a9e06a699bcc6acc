// Judges a HistorianGroup by docs/historian.md, from what readers of its stores and its operators can see.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "fault_search/historian_group.h"
#include "fault_search/order_model.h"
#include "services/historian/historian_reader.h"
#include "services/historian/store/key_set.h"

namespace stormmesh::test {

class GroupChecker {
 public:
  GroupChecker(const City& city, const HistorianGroup& group);

  // After each step of the plant.
  void record_period(const Plant& plant);
  // Once a minute.
  void read_stores(int64_t now_ms);
  // After the logs have drained. Returns the first violation of each kind.
  std::vector<std::string> finish_checks();

 private:
  using SiteKeys = std::vector<KeySet>;

  // The faults of any historian, or of one, that are in force at some time from `start_ms` to `end_ms`.
  size_t count_faults(int64_t start_ms, int64_t end_ms, std::optional<size_t> historian_index = {}) const;
  bool has_site_fault(int64_t start_ms, int64_t end_ms) const;
  void check_completeness(int64_t now_ms, size_t index, const HistorianReader& reader, const SiteKeys& keys);
  void check_alarm(int64_t now_ms, size_t index, const HistorianReader& reader);
  void check_spools(int64_t now_ms);
  void check_operators();
  void check_answers();
  void check_movement(const Plant& plant);
  int64_t find_quiescence_ms() const;
  void check_quiescence(int64_t now_ms, size_t index, const HistorianReader& reader);
  void compare_stores();
  void add_violation(std::string_view kind, const std::string& details);

  const City& city_;
  const HistorianGroup& group_;
  std::deque<OrderModel> models_;           // By historian, since one may lag behind another.
  std::map<int64_t, SiteKeys> final_keys_;  // By time: what any store had shown as final.
  std::map<int64_t, std::map<SiteIndex, LinkHeader>> upload_headers_;  // By time.
  std::map<size_t, bool> was_catching_up_;                             // By historian, as is the next.
  std::map<size_t, int> missing_alarm_counts_;                         // Readings in a row.
  std::map<ActuatorId, ActuatorReading> readings_;                     // Of the last period.
  int64_t order_change_ms_ = 0;                                        // When a PLC last executed an order.
  std::map<std::string, std::string, std::less<>> violations_;
};

}  // namespace stormmesh::test
