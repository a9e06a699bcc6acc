#include "services/historian/orders/unconfirmed_overrides.h"

#include <algorithm>

#include "core/protocol/order_log.h"
#include "services/historian/record_table.h"

namespace stormmesh {

void UnconfirmedOverrides::add_override(const StoredOrder& order) {
  LogSpan& span = spans_[{get_actuator(order), order.id}];
  for (const RecordRow& row : database_.get_records().read_newest_rows(order.site, 1, kAllRecordKindBits)) {
    span.start_key = row.is_damaged() ? RecordKey{} : row.stored.record.key;
  }
}

void UnconfirmedOverrides::record_progress(const Actuators& actuators, SiteIndex site, int64_t time_ms,
                                           RecordKey last_key) {
  for (auto item = spans_.lower_bound({{site, 0}, 0}); item != spans_.end() && item->first.first.site == site;
       ++item) {
    const ActuatorOrders& entry = actuators.at(item->first.first);
    const StoredOrder& order = entry.orders.at(item->first.second);
    LogSpan& span = item->second;
    if (!span.end_key && time_ms >= order.expires_at_ms) {
      span.end_key = last_key;
    } else if (!span.end_key && entry.report && order.state == OrderState::kUnknown &&
               !entry.may_take_effect(order)) {
      span = {span.start_key, entry.report->key, OrderState::kSuperseded};
    }
  }
}

bool UnconfirmedOverrides::may_have_acted(const StoredOrder& order) const {
  constexpr size_t kMaxRecordCount = 65'536;
  const auto span = spans_.find({get_actuator(order), order.id});
  const RecordKey start_key = span != spans_.end() ? span->second.start_key : RecordKey{};
  const auto is_receipt_or_loss = [&](const RecordRow& row) {
    const Record& record = row.stored.record;
    if (record.kind == RecordKind::kOrder && !row.is_damaged()) {
      return get_low_half(record.amount) == order.id;
    }
    const bool is_intact_boot = record.kind == RecordKind::kBoot && record.detail == 0;
    return !is_intact_boot && record.key > start_key;
  };
  constexpr RecordKindBits kKindBits =
      get_kind_bit(RecordKind::kOrder) | get_kind_bit(RecordKind::kBoot) | get_kind_bit(RecordKind::kGap);
  return std::ranges::any_of(database_.get_records().read_newest_rows(order.site, kMaxRecordCount, kKindBits),
                             is_receipt_or_loss);
}

std::vector<std::pair<OrderReference, OrderState>> UnconfirmedOverrides::take_proven_states(
    const Actuators& actuators, const std::function<RecordKey(SiteIndex)>& get_stored_key) {
  std::vector<std::pair<OrderReference, OrderState>> states;
  for (auto item = spans_.begin(); item != spans_.end();) {
    const auto& [reference, span] = *item;
    const StoredOrder& order = actuators.at(reference.first).orders.at(reference.second);
    const bool is_stored =
        order.state == OrderState::kUnknown && span.end_key && *span.end_key <= get_stored_key(order.site);
    if (is_stored && !may_have_acted(order)) {
      states.emplace_back(reference, span.state);
    }
    item = is_stored || order.acknowledged_ms || order.is_final() ? spans_.erase(item) : std::next(item);
  }
  return states;
}

}  // namespace stormmesh
