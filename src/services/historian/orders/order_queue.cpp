#include "services/historian/orders/order_queue.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "core/protocol/downlink_frame.h"
#include "core/protocol/planted_bug.h"
#include "platform/support/input_error.h"
#include "platform/support/random.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/order_admission.h"
#include "services/historian/orders/order_records.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/store/record_table.h"

namespace stormmesh {
namespace {

constexpr int64_t kCopyRetryPeriodMs = 90'000;
// With peers, for an order that no gateway has logged. Until one has, they decide without that order.
constexpr int64_t kFirstCopyRetryPeriodMs = 2 * kSamplePeriod.count();
// A gateway's ring holds a copy for a week.
constexpr int64_t kCopyRenewalPeriodMs = 86'400'000;

}  // namespace

OrderQueue::OrderQueue(Database& database, const Catalogue& catalogue, const HistorianOptions& options,
                       std::map<ActuatorId, ActuatorOrders> stored_orders)
    : database_(database), catalogue_(catalogue), options_(options), actuators_(std::move(stored_orders)) {
  Transaction transaction(database_);
  resume_overrides();
  for (auto& [actuator, entry] : actuators_) {
    for (const auto& [id, order] : entry.orders) {
      if (order.is_authentic && !order.has_copy && order.state != OrderState::kRefused) {
        copy_due_ms_[{actuator, id}] = 0;
      }
      if (order.state == OrderState::kUnknown && order.base_version == kUnsentVersion) {
        entry.sent_override_ids.insert(id);
      }
      track_orphan(options.boot_ms, order);
      if (order.action != OrderAction::kOverride || order.state != OrderState::kPending ||
          order.is_sent_by_peer()) {
        continue;
      }
      if (order.base_version == kUnboundVersion) {
        entry.waiting_override_id = id;
      } else {
        entry.sent_override_ids.insert(id);
      }
    }
    update_states(options.boot_ms, actuator);
  }
  transaction.commit();
}

// An override's remaining time passes to this boot only through the machine's monotonic clock. Without that,
// the length of the downtime is not known, so a pending override is no longer sent.
void OrderQueue::resume_overrides() {
  const std::optional<int64_t> offset_ms = read_clock_offset_ms(database_, options_.clock_origin.id);
  const int64_t step_ms = offset_ms ? options_.clock_origin.offset_ms - *offset_ms : 0;
  write_clock_origin(database_, options_.clock_origin);
  if ((offset_ms && step_ms == 0) || is_bug_planted("override_ends_by_date")) {
    return;
  }
  for (auto& [actuator, entry] : actuators_) {
    for (auto& [id, order] : entry.orders) {
      if (order.action == OrderAction::kOverride && entry.is_live(order)) {
        order.submitted_ms += step_ms;
        order.expires_at_ms += step_ms;
        if (!offset_ms && order.state == OrderState::kPending) {
          disown_override(order);
        }
        save_order(order);
      }
    }
  }
}

bool OrderQueue::has_actuator(SiteIndex site, size_t index) const {
  return site < catalogue_.size() && index < catalogue_[site].actuators.size();
}

const StoredOrder* OrderQueue::find_order(ActuatorId actuator, uint32_t id) const {
  const auto entry = actuators_.find(actuator);
  return entry != actuators_.end() ? entry->second.find_order(id) : nullptr;
}

const StoredOrder* OrderQueue::match_request(int64_t now_ms, const OrderRequest& request,
                                             bool is_entry_current) {
  const ActuatorId actuator = get_actuator(request);
  const uint32_t id = derive_order_id(request.request_id.value_or(0));
  if (!request.request_id || find_order(actuator, id) == nullptr ||
      find_order(actuator, id)->author.empty()) {
    return nullptr;
  }
  StoredOrder& order = actuators_[actuator].orders[id];
  if (order.author != request.author || std::min(order.action, OrderAction::kRelease) != request.action ||
      (order.action == OrderAction::kOverride && order.setting != request.setting)) {
    throw InputError(fmt::format("another order has the id {}; send this one again", id));
  }
  repeat_times_ms_[{actuator, id}] = now_ms;
  // A site logs the order that a release took out of its module. Only the copy has the one that it named.
  if (!order.is_authentic && is_release(order.action) && !is_entry_current) {
    return nullptr;
  }
  if (!std::exchange(order.is_authentic, true)) {
    Transaction transaction(database_);
    save_order(order);
    if (is_release(order.action)) {
      link_release_targets(now_ms, request, order);
    }
    update_states(now_ms, actuator);
    transaction.commit();
    copy_due_ms_[{actuator, id}] = 0;
  }
  return &order;
}

uint32_t OrderQueue::select_id(const OrderRequest& request) {
  return derive_order_id(request.request_id ? *request.request_id
                                            : derive_seed(options_.boot_id, ++anonymous_request_count_));
}

// A restored order may be from another historian that still runs, so neither its dates nor this boot's start
// say when it was given. Only this boot's clock is a proof, or that of the site's present boot.
bool OrderQueue::is_given_before(const StoredOrder& order, int64_t time_ms) const {
  const auto found = found_times_ms_.find({get_actuator(order), order.id});
  if (time_ms >= (found != found_times_ms_.end() ? found->second : options_.boot_ms)) {
    return true;
  }
  const LoggedOutcome* applied =
      actuators_.at(get_actuator(order)).outcomes.find_outcome(order.id, OrderOutcome::kApplied);
  const auto clock = site_clocks_.find(order.site);
  if (applied == nullptr || clock == site_clocks_.end() || applied->key.epoch > clock->second.epoch) {
    return false;
  }
  const auto [epoch, offset_ms, lead_ms] = clock->second;
  if (applied->key.epoch == epoch) {
    return applied->time_ms <= time_ms + offset_ms;
  }
  const std::vector rows = database_.get_records().read_rows_after(order.site, {epoch, 0}, 1);
  return std::ranges::any_of(rows, [&, epoch = epoch, site_ms = time_ms + offset_ms](const RecordRow& row) {
    const Record& first = row.stored.record;
    return !row.is_damaged() && first.kind != RecordKind::kGap && first.key.epoch == epoch &&
           first.time_ms <= site_ms;
  });
}

Precedence OrderQueue::compare_order(int64_t given_ms, const OrderRequest& request,
                                     const StoredOrder& order) const {
  if (is_given_before(order, given_ms)) {
    return Precedence::kEarlier;
  }
  return is_new(get_actuator(order), order.id) && order.submitted_ms > given_ms + request.age_error_ms
             ? Precedence::kLater
             : Precedence::kUnknown;
}

// The operator's program may have exited before an order that was stored while `request` was in transit. If
// it still runs, its next repeat follows that order.
bool OrderQueue::is_request_overtaken(int64_t now_ms, const OrderRequest& request) const {
  const ActuatorId actuator = get_actuator(request);
  return request.transit_ms > 0 && std::ranges::any_of(actuators_.at(actuator).orders, [&](const auto& item) {
           const StoredOrder& order = item.second;
           const bool has_conflict =
               request.action == OrderAction::kOverride ||
               (request.action == OrderAction::kLockout && is_same_author(order.author, request.author));
           return order.submitted_ms > now_ms - request.transit_ms && is_new(actuator, order.id) &&
                  has_conflict;
         });
}

// A `watch` repeats an override whose client has gone, while that operator releases the actuator.
void OrderQueue::check_later_releases(int64_t given_ms, const OrderRequest& request) const {
  const ActuatorId actuator = get_actuator(request);
  for (auto taken = first_sent_times_ms_.lower_bound({actuator, 0});
       request.action == OrderAction::kOverride && request.is_age_known && !request.is_dry_run &&
       taken != first_sent_times_ms_.end() && taken->first.first == actuator;
       ++taken) {
    const StoredOrder& order = *find_order(actuator, taken->first.second);
    if (taken->second > given_ms + request.age_error_ms && is_release(order.action) &&
        is_same_author(order.author, request.author)) {
      throw InputError(fmt::format("{}: '{}' has given {} {} since this override",
                                   catalogue_[actuator.site].actuators[actuator.index], order.author,
                                   get_order_action_name(order.action), order.id));
    }
  }
}

void OrderQueue::add_new_order(StoredOrder order, int64_t given_ms) {
  const OrderReference reference{get_actuator(order), order.id};
  for (const RecordRow& row : database_.get_records().read_newest_rows(order.site, 1, kAllRecordKindBits)) {
    order.start_key = row.is_damaged() ? RecordKey{} : row.stored.record.key;
  }
  const ActuatorOrders& entry = actuators_.at(reference.first);
  order.start_key = std::max(order.start_key, entry.report.value_or(OrderReport{}).key);
  order.sequence = entry.get_last_sequence() + 1;
  const int64_t now_ms = order.submitted_ms;
  write_order(now_ms, std::move(order));
  first_sent_times_ms_[reference] = given_ms;
  repeat_times_ms_[reference] = now_ms;
  copy_due_ms_[reference] = 0;
}

void OrderQueue::withdraw_override(const StoredOrder& order) {
  actuators_.at(get_actuator(order)).withdraw_override(order.id);
  save_order(order);
}

std::optional<StoredOrder> OrderQueue::submit(int64_t now_ms, const OrderRequest& request,
                                              bool is_entry_current) {
  const ActuatorId actuator = get_actuator(request);
  ActuatorOrders& entry = actuators_[actuator];
  const int64_t given_ms = now_ms - std::clamp<int64_t>(request.age_ms, 0, kMaxRecordTimeMs);
  const std::vector<StoredOrder> orders =
      admit_request(request, make_requested_order(now_ms, select_id(request), request),
                    {catalogue_[actuator.site].actuators[actuator.index], entry, is_entry_current,
                     [&](const StoredOrder& order) { return compare_order(given_ms, request, order); }});
  check_later_releases(given_ms, request);
  if (orders.empty() || request.is_dry_run || is_request_overtaken(now_ms, request)) {
    return std::nullopt;
  }
  Transaction transaction(database_);
  if (request.action == OrderAction::kOverride) {
    for (const StoredOrder* earlier : entry.list_pending_overrides()) {
      withdraw_override(*earlier);
    }
    entry.waiting_override_id = orders.back().id;
    // A peer may take the same order and send it.
    entry.is_waiting_override_new = options_.peer_indices.empty();
  }
  for (const StoredOrder& order : orders) {
    add_new_order(order, given_ms);
  }
  if (request.action == OrderAction::kRelease && request.target_id == 0 && given_ms >= options_.boot_ms &&
      lacks_gateway_) {
    name_release_ids_.try_emplace(
        {actuator, normalise_author(request.owner.empty() ? request.author : request.owner)},
        orders.back().id);
  }
  update_states(now_ms, actuator);
  transaction.commit();
  return entry.orders.at(orders.back().id);
}

StoredOrder OrderQueue::store_refusal(int64_t now_ms, const OrderRequest& request,
                                      const std::string& refusal) {
  StoredOrder order = make_requested_order(now_ms, select_id(request), request);
  order.state = OrderState::kRefused;
  order.refusal = refusal;
  if (find_order(get_actuator(order), order.id) == nullptr) {
    Transaction transaction(database_);
    write_order(now_ms, order);
    transaction.commit();
  }
  return order;
}

void OrderQueue::write_order(int64_t now_ms, StoredOrder order) {
  found_times_ms_.try_emplace({get_actuator(order), order.id}, now_ms);
  write_order_row(database_, order);
  ActuatorOrders& entry = actuators_[get_actuator(order)];
  entry.outcomes.annotate_order(order);
  track_orphan(now_ms, order);
  entry.add_order(std::move(order));
}

void OrderQueue::save_order(const StoredOrder& order) {
  write_order_row(database_, order);
  actuators_.at(get_actuator(order)).index_order(order);
}

void OrderQueue::update_states(int64_t now_ms, ActuatorId actuator) {
  ActuatorOrders& entry = actuators_.at(actuator);
  link_replacements(actuator);
  adopt_override_end(actuator);
  const std::vector open_orders = entry.list_open_orders();
  for (const uint32_t id : entry.update_states(now_ms)) {
    write_order_row(database_, entry.orders.at(id));
  }
  for (const StoredOrder* order : open_orders) {
    if (const LoggedOutcome* closing = entry.find_closing_outcome(*order)) {
      closing_keys_[{actuator, order->id}] = closing->key;
    }
  }
  schedule_delivery(actuator);
}

// The dates of an override that this boot did not take are of another clock. The site's report has the time
// that remained.
void OrderQueue::adopt_override_end(ActuatorId actuator) {
  // A lead is estimated from the arrival of statuses, and a site's lag of up to 30 s counts as none.
  constexpr int64_t kMaxLeadErrorMs = 45'000;
  ActuatorOrders& entry = actuators_.at(actuator);
  const auto clock = site_clocks_.find(actuator.site);
  const auto found = entry.orders.find(entry.get_held_orders().ids[0]);
  if (!entry.report || clock == site_clocks_.end() || clock->second.epoch != entry.report->key.epoch ||
      found == entry.orders.end() || found->second.action != OrderAction::kOverride ||
      is_new(actuator, found->first)) {
    return;
  }
  const RecordKey key = entry.report->key;
  std::optional<Record> record = entry.override_report;
  if (!record || record->key != key) {
    const std::vector rows =
        database_.get_records().read_rows_after(actuator.site, {key.epoch, key.sequence - 1}, 1);
    record = rows.empty() || rows[0].is_damaged() ? std::nullopt : std::optional(rows[0].stored.record);
  }
  if (!record || record->key != key || record->kind != RecordKind::kOrderState ||
      !(record->value > 0 && record->value <= 2 * (kMaxOverrideMs / 1000.0F))) {
    return;
  }
  StoredOrder& order = found->second;
  const int64_t step_ms =
      record->time_ms + std::llround(1000.0 * record->value) - clock->second.lead_ms - order.expires_at_ms;
  if (std::abs(step_ms) > kMaxLeadErrorMs) {
    order.submitted_ms += step_ms;
    order.expires_at_ms += step_ms;
    save_order(order);
  }
}

void OrderQueue::schedule_delivery(ActuatorId actuator) {
  const ActuatorOrders& entry = actuators_.at(actuator);
  for (const StoredOrder* order : entry.list_open_orders()) {
    if (order->state == OrderState::kPending && order->action == OrderAction::kOverride &&
        !order->is_sent_by_peer()) {
      next_expiry_ms_ = std::min(next_expiry_ms_, order->expires_at_ms);
    } else if (entry.sent_override_ids.contains(order->id)) {
      next_expiry_ms_ = std::min(next_expiry_ms_, order->expires_at_ms + kMaxOutcomeDelayMs);
    }
  }
  if (std::vector<DueOrder> due_orders = entry.list_due_orders();
      due_orders.empty() || catalogue_.at(actuator.site).is_retired) {
    due_orders_.erase(actuator);
  } else {
    due_orders_[actuator] = std::move(due_orders);
  }
}

void OrderQueue::schedule_live_copies() {
  for (const auto& [actuator, entry] : actuators_) {
    for (const StoredOrder* order : entry.list_open_orders()) {
      if (order->is_authentic && (entry.is_live(*order) || order->state == OrderState::kPending)) {
        copy_due_ms_.try_emplace({actuator, order->id}, 0);
      }
    }
  }
}

void OrderQueue::handle_timers(int64_t now_ms) {
  if (now_ms >= next_expiry_ms_) {
    next_expiry_ms_ = INT64_MAX;
    Transaction transaction(database_);
    for (const auto& [actuator, entry] : actuators_) {
      update_states(now_ms, actuator);
    }
    transaction.commit();
  }
  if (now_ms >= next_renewal_ms_) {
    next_renewal_ms_ = now_ms + kCopyRenewalPeriodMs;
    schedule_live_copies();
  }
}

std::vector<OutgoingOrder> OrderQueue::list_outgoing_orders(int64_t now_ms, const OrderView& view) const {
  std::vector<OutgoingOrder> orders;
  for (const auto& item : due_orders_) {
    const auto& [actuator, due_orders] = item;
    const auto due = std::ranges::find_if(due_orders, [&](const DueOrder& order) {
      // The part with a release's own id stands for all, so it overtakes none that has to wait.
      const auto is_its_part = [&](const DueOrder& earlier) {
        return earlier.id == derive_release_part_id(order.id, find_order(item.first, earlier.id)->target_id);
      };
      return std::none_of(item.second.data(), &order, is_its_part) &&
             !is_waiting_for_copy(item.first, order) && is_end_known(view, {item.first, order.id}) &&
             !may_have_unstored_end(*find_order(item.first, order.id));
    });
    if (due == due_orders.end()) {
      continue;
    }
    const ActuatorOrders& entry = actuators_.at(actuator);
    const StoredOrder& stored = entry.orders.at(due->id);
    // Its site compares the start of an override with the end of its local latch.
    const int64_t start_ms =
        stored.action == OrderAction::kOverride ? std::min(stored.submitted_ms, now_ms) : now_ms;
    Order order = make_wire_order(stored, start_ms);
    if (stored.action != OrderAction::kOverride) {
      order.base_version = entry.get_held_orders().version;
    }
    order.base_version = order.base_version == kPeerVersion ? kUnsentVersion : order.base_version;
    order.target_id = due->held_target_id != 0 ? due->held_target_id : order.target_id;
    if ((stored.state == OrderState::kUnknown || stored.is_sent_by_peer()) && now_ms < stored.expires_at_ms) {
      order.duration_ms = 0;
    } else if (is_bug_planted("override_ends_by_date")) {
      order.duration_ms = make_wire_order(stored, order.submitted_s * 1000LL).duration_ms;
    }
    orders.push_back({order, now_ms - start_ms});
  }
  return orders;
}

// Those for which an operator waits go first, in order of submission.
std::vector<Order> OrderQueue::take_due_copies(int64_t now_ms, const OrderView& view) {
  // A gateway that cannot upload would log every repeat, until its ring is full.
  constexpr int kMaxUnansweredCount = 4;
  std::multimap<std::tuple<bool, bool, int64_t, uint32_t>, const StoredOrder*> due_orders;
  for (const auto& [reference, due_ms] : copy_due_ms_) {
    const StoredOrder& order = *find_order(reference.first, reference.second);
    // A new copy would pass for evidence that the order has outlasted a hole in the logs, and a peer sends
    // each lockout of which it has a copy and no successor.
    const bool may_have_ended = (order.has_copy || has_peers()) && !is_release(order.action);
    const auto awaits_copy = [](const StoredOrder* other) { return other->is_authentic && !other->has_copy; };
    const bool is_unknown_to_peers = has_peers() && !order.has_copy && copy_index_.count_copies(order) == 0;
    const int64_t advance_ms = is_unknown_to_peers ? kCopyRetryPeriodMs - kFirstCopyRetryPeriodMs : 0;
    if (due_ms - advance_ms <= now_ms && unanswered_copy_counts_[reference] < kMaxUnansweredCount &&
        find_uncopied_part(order) == nullptr && (!may_have_ended || is_end_known(view, reference)) &&
        (!has_peers() || is_covered(view, reference) ||
         std::ranges::none_of(actuators_.at(reference.first).list_direct_successors(order.id),
                              awaits_copy))) {
      due_orders.emplace(
          std::tuple(order.has_copy, !is_copy_queued(order), order.submitted_ms, order.sequence), &order);
    }
  }
  std::vector<Order> copies;
  for (const auto& [rank, order] : due_orders) {
    if (copies.size() < kMaxOrderCopyCount) {
      const OrderReference reference{get_actuator(*order), order->id};
      ++unanswered_copy_counts_[reference];
      copy_due_ms_[reference] = now_ms + kCopyRetryPeriodMs;
      copies.push_back(make_order_copy(*order));
    }
  }
  return copies;
}

std::optional<uint32_t> OrderQueue::compute_digest(SiteIndex site) const {
  uint32_t digest = 0;
  for (auto entry = actuators_.lower_bound({site, 0}); entry != actuators_.end() && entry->first.site == site;
       ++entry) {
    const OrderSet held = entry->second.get_held_orders();
    if (!std::ranges::all_of(held.ids,
                             [&](uint32_t id) { return id == 0 || entry->second.orders.contains(id); })) {
      return std::nullopt;
    }
    digest ^= compute_order_digest(entry->first.index, held);
  }
  return digest;
}

bool OrderQueue::are_live_orders_settled(ActuatorId actuator) {
  const ActuatorOrders& entry = actuators_[actuator];
  const OrderSet held = entry.get_held_orders();
  const auto is_authentic = [&](uint32_t id) {
    return id == 0 || (entry.orders.contains(id) && entry.orders.at(id).is_authentic);
  };
  return held.count_ids() > 0 && std::ranges::all_of(held.ids, is_authentic) &&
         std::ranges::all_of(entry.list_open_orders(), [&](const StoredOrder* order) {
           return !entry.is_live(*order) || held.contains(order->id) || is_new(actuator, order->id);
         });
}

bool OrderQueue::may_have_lost_orders(SiteIndex site) const {
  return has_lost_commits_ &&
         std::any_of(actuators_.lower_bound({site, 0}), actuators_.upper_bound({site, UINT8_MAX}),
                     [](const auto& entry) { return !entry.second.orders.empty(); });
}

}  // namespace stormmesh
