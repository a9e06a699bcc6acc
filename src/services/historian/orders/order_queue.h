// The operators' orders: stored when submitted, copied to the gateways, sent until the actuator's I/O module
// shows them, and restored from the logs after a loss of the historian's disk. order_ingest.cpp has the
// methods that read the sites' records and statuses, and order_reconciliation.cpp those that settle what
// other historians or earlier boots have decided.
//
// Every `now_ms` of one object is from one monotonic clock. That of an earlier boot may have differed by any
// amount.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "core/protocol/status_entry.h"
#include "services/historian/historian.h"
#include "services/historian/orders/actuator_orders.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/orders/order_copy_index.h"
#include "services/historian/orders/order_dispatcher.h"
#include "services/historian/orders/order_records.h"
#include "services/historian/orders/report_assembler.h"
#include "services/historian/store/catalogue.h"
#include "services/historian/store/record_store.h"

namespace stormmesh {

// How far a historian can rely on its store.
struct OrderView {
  // Whether it has the site's orders, and no peer has had any that it lacks.
  std::function<bool(SiteIndex)> is_current;
  // It would know the end of each order that an operator has submitted to this boot since this time.
  int64_t covered_since_ms = kNeverMs;
};

class OrderQueue {
 public:
  OrderQueue(Database& database, const Catalogue& catalogue, const HistorianOptions& options,
             std::map<ActuatorId, ActuatorOrders> stored_orders);

  const ActuatorOrders& get_entry(ActuatorId actuator) { return actuators_[actuator]; }
  // Null for an unknown order.
  const StoredOrder* find_order(ActuatorId actuator, uint32_t id) const;
  // The stored order that a valid `request` repeats, or null. If only its site's log had it, it is now
  // authentic.
  const StoredOrder* match_request(int64_t now_ms, const OrderRequest& request, bool is_entry_current);
  // See ActuatorOrders::get_answered_state. It also allows for the clocks and attempts of other historians.
  OrderState get_answered_state(int64_t now_ms, const StoredOrder& order) const;
  // Whether this boot took the order, as opposed to reading or restoring it.
  bool is_new(ActuatorId actuator, uint32_t id) const {
    return first_sent_times_ms_.contains({actuator, id});
  }
  // Whether the PLC holds an order, and no record that the site's log has yet to bring can change which are
  // live. That is so if each has its author from a copy, and is either held or new.
  bool are_live_orders_settled(ActuatorId actuator);
  // Of the site's newest reports; see compute_order_digest. Empty if one names an order that is not stored.
  std::optional<uint32_t> compute_digest(SiteIndex site) const;
  bool has_lost_commits() const { return has_lost_commits_; }
  // As of the last mark_unverified_orders.
  bool has_held_orders() const { return has_held_orders_; }
  // Whether the site has had orders, and the store has lost commits.
  bool may_have_lost_orders(SiteIndex site) const;
  // Whether the gateways have yet to be asked for the first copy of `order`, or of a part that it awaits.
  bool is_copy_queued(const StoredOrder& order) const {
    const StoredOrder* part = find_uncopied_part(order);
    const auto due = copy_due_ms_.find({get_actuator(order), part != nullptr ? part->id : order.id});
    return !order.is_replicated() && due != copy_due_ms_.end() && due->second == 0;
  }
  // Also for those that await a current view.
  bool has_orders_to_send() const {
    return !due_orders_.empty() || !copy_due_ms_.empty() || !orphan_times_ms_.empty() ||
           (has_peers() && !closing_keys_.empty());
  }

  // These two store a valid `request` in a transaction of their own. See admit_request for the exception, and
  // for the empty result, which is also that of a request that another order may have overtaken.
  std::optional<StoredOrder> submit(int64_t now_ms, const OrderRequest& request, bool is_entry_current);
  StoredOrder store_refusal(int64_t now_ms, const OrderRequest& request, const std::string& refusal);
  // Stores the expiries up to `now_ms`, and schedules the renewal of copies.
  void handle_timers(int64_t now_ms);

  // These four act on an order only if `view` covers it, or is current for its site.
  // Gives each order that can no longer arrive its final state, once its site's log is stored that far.
  void close_undelivered_orders(int64_t now_ms, const std::function<RecordKey(SiteIndex)>& get_stored_key,
                                const OrderView& view);
  // Withdraws the orders for which no operator waits and no historian is responsible. A site
  // `can_take_orders` if it is reachable and reaches its PLC.
  void withdraw_abandoned_orders(int64_t now_ms, const OrderView& view,
                                 const std::function<bool(SiteIndex)>& can_take_orders);
  // The order that each actuator is to be sent next.
  std::vector<OutgoingOrder> list_outgoing_orders(int64_t now_ms, const OrderView& view) const;
  // The orders of which the gateways are due to be asked for a copy, which count as asked for.
  std::vector<Order> take_due_copies(int64_t now_ms, const OrderView& view);

  // The rest belong in the transaction that stores the site's records, and ignore other kinds and repeats.
  // `time_ms` is on the site's clock, and `stored_key` is the end of its stored log.
  void handle_status(int64_t now_ms, SiteIndex site, int64_t time_ms, int64_t clock_lead_ms,
                     const Status& status, RecordKey stored_key);
  void handle_held_orders(int64_t now_ms, SiteIndex site, int64_t time_ms, const HeldOrders& orders);
  // For any record, which may still wait for earlier records.
  void handle_received_record(int64_t now_ms, SiteIndex site, const Record& logged_record);
  // For a record that is_order_record and is in `store`.
  void handle_stored_record(int64_t now_ms, SiteIndex site, const Record& record, RecordStore& store);
  // For a kOrderCopy record of `gateway`, which may be held.
  void handle_copy(int64_t now_ms, SiteIndex gateway, const Record& record, const RecordFinder& find_record);
  // Stops sending and copying each order from an earlier boot whose end may lie in a hole of the logs. That
  // is stored once its site `is_complete`.
  void retire_outdated_copies(int64_t now_ms, RecordStore& store,
                              const std::function<bool(SiteIndex)>& is_complete);
  // For the next mark_unverified_orders: a peer may have released any order.
  void set_cut_off(bool is_cut_off) { is_cut_off_ = is_cut_off; }
  // Updates StoredOrder::may_lack_release.
  void mark_unverified_orders(bool lacks_gateway);

 private:
  // The site's clock in `epoch` reads at least this boot's plus `offset_ms`.
  struct SiteClock {
    uint32_t epoch = 0;
    int64_t offset_ms = 0;
    int64_t lead_ms = 0;  // The best estimate of the same; see SiteStatus::clock_lead_ms.
  };

  // A release in a site's log, whose outcome has yet to follow.
  struct ReleaseReceipt {
    RecordKey key;
    uint32_t id = 0;
    uint32_t target_id = 0;
    uint32_t base_version = 0;
  };

  bool is_given_before(const StoredOrder& order, int64_t time_ms) const;
  Precedence compare_order(int64_t given_ms, const OrderRequest& request, const StoredOrder& order) const;
  bool is_request_overtaken(int64_t now_ms, const OrderRequest& request) const;
  void check_later_releases(int64_t given_ms, const OrderRequest& request) const;
  void add_new_order(StoredOrder order, int64_t given_ms);
  bool has_peers() const { return !options_.peer_indices.empty(); }
  bool is_attended(const OrderView& view, const OrderReference& reference) const;
  bool is_covered(const OrderView& view, const OrderReference& reference) const;
  bool is_followed_by_unknown_order(const OrderReference& reference) const;
  bool is_end_known(const OrderView& view, const OrderReference& reference) const;
  bool is_waiting_for_copy(ActuatorId actuator, const DueOrder& due) const;
  const StoredOrder* find_uncopied_part(const StoredOrder& release) const;
  bool may_have_unstored_end(const StoredOrder& order) const;
  bool has_due_command(ActuatorId actuator) const;
  void withdraw_override(const StoredOrder& order);
  void withdraw_unconfirmed_order(const StoredOrder& order);
  void disown_override(StoredOrder& order) const;
  int64_t compute_max_expiry_ms(const StoredOrder& order) const;
  void track_orphan(int64_t now_ms, const StoredOrder& order);
  void link_successor(ActuatorId actuator, uint32_t target_id, uint32_t successor_id, bool needs_copy);
  void link_release_targets(int64_t now_ms, const OrderRequest& request, const StoredOrder& release);
  void merge_order(int64_t now_ms, StoredOrder& known, const StoredOrder& other);
  void replace_report(ActuatorId actuator, const OrderReport& report);
  bool has_actuator(SiteIndex site, size_t index) const;
  uint32_t select_id(const OrderRequest& request);
  void resume_overrides();
  void write_order(int64_t now_ms, StoredOrder order);
  // After each change of an order in `actuators_`.
  void save_order(const StoredOrder& order);
  void restore_order(int64_t now_ms, StoredOrder order);
  void acknowledge_old_release(ActuatorId actuator, const Record& record);
  void handle_logged_order(int64_t now_ms, SiteIndex site, const Record& record, RecordStore& store);
  void handle_report(int64_t now_ms, ActuatorId actuator, const OrderReport& report);
  void add_unknown_lockout(int64_t now_ms, ActuatorId actuator, uint32_t id, int64_t time_ms);
  void handle_outcome(int64_t now_ms, ActuatorId actuator, const LoggedOutcome& logged);
  void record_outcome(ActuatorId actuator, const LoggedOutcome& logged);
  void update_states(int64_t now_ms, ActuatorId actuator);
  void adopt_override_end(ActuatorId actuator);
  void link_replacements(ActuatorId actuator);
  void schedule_delivery(ActuatorId actuator);
  void schedule_live_copies();

  Database& database_;
  const Catalogue& catalogue_;
  const HistorianOptions& options_;
  std::map<ActuatorId, ActuatorOrders> actuators_;
  std::map<ActuatorId, std::vector<DueOrder>> due_orders_;  // None is empty.
  std::map<OrderReference, int64_t> copy_due_ms_;           // Until a gateway has logged the order.
  std::map<OrderReference, int64_t> first_sent_times_ms_;   // By its operator, of each order that is_new.
  std::map<OrderReference, int64_t> found_times_ms_;        // Of each order that this boot took or restored.
  std::map<OrderReference, int64_t> repeat_times_ms_;       // When its operator last sent it to this boot.
  // Of each override that may act and that this boot does not send: since when it could have been delivered.
  std::map<OrderReference, int64_t> orphan_times_ms_;
  // With peers: the last outcome kApplied that arrived before its order.
  std::map<ActuatorId, LoggedOutcome> unknown_executions_;
  // By normalised owner: the first release by name that was given since this boot, while `lacks_gateway_`.
  std::map<std::pair<ActuatorId, std::string>, uint32_t> name_release_ids_;
  std::map<SiteIndex, SiteClock> site_clocks_;
  std::map<SiteIndex, RecordKey> stored_keys_;        // Each site's log is stored at least this far.
  std::map<OrderReference, RecordKey> closing_keys_;  // See ActuatorOrders::find_closing_outcome.
  std::map<ActuatorId, ReleaseReceipt> release_receipts_;
  OrderCopyIndex copy_index_{database_, catalogue_, options_};
  // Orders that may have ended in a hole of the logs, and whose site has yet to complete its log.
  std::set<OrderReference> suspended_orders_;
  std::map<OrderReference, int> unanswered_copy_counts_;  // Requests since any record last arrived.
  ReportAssembler reports_;
  uint64_t anonymous_request_count_ = 0;
  int64_t next_expiry_ms_ = INT64_MAX;
  int64_t next_renewal_ms_ = 0;
  bool is_cut_off_ = false;
  bool has_held_orders_ = false;
  bool lacks_gateway_ = false;     // This boot has yet to read a gateway's log.
  bool has_lost_commits_ = false;  // The store is known to be older than an earlier boot left it.
};

}  // namespace stormmesh
