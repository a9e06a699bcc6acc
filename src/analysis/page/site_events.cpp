#include "analysis/page/site_events.h"

#include <algorithm>
#include <cmath>
#include <map>

namespace stormmesh {
namespace {

std::string encode_field(std::span<const StoredRecord> events, auto get_field) {
  std::vector<int32_t> values(events.size());
  std::ranges::transform(events, values.begin(), get_field);
  return encode_column(values);
}

int32_t get_event_value(const StoredRecord& event) {
  const Record& record = event.record;
  return record.kind == RecordKind::kAlarm ? static_cast<int32_t>(record.amount)
                                           : static_cast<int32_t>(std::lround(100 * record.value));
}

}  // namespace

bool is_site_event(const Record& record) {
  switch (record.kind) {
    case RecordKind::kOutcome:
      return record.detail == static_cast<uint8_t>(Outcome::kNotApplied);
    case RecordKind::kOverflow:
    case RecordKind::kAuthor:
    case RecordKind::kOrderCopy:
    case RecordKind::kFinal:
      return false;
    default:
      return true;
  }
}

PageJson describe_site_events(std::span<const StoredRecord> events) {
  PageJson types = PageJson::array();
  std::map<std::pair<RecordKind, uint8_t>, int32_t> type_indices;
  const auto get_type_index = [&](const StoredRecord& event) {
    const Record& record = event.record;
    const auto [entry, is_new] = type_indices.try_emplace({record.kind, record.detail}, types.size());
    if (is_new) {
      const char* detail = get_detail_name(record.kind, record.detail);
      types.push_back(
          {{"kind", get_record_kind_name(record.kind)}, {"detail", detail == nullptr ? "" : detail}});
    }
    return entry->second;
  };
  PageJson columns{
      {"site", encode_field(events, [](const StoredRecord& event) { return event.site; })},
      {"time_s", encode_field(events, [](const StoredRecord& event) { return event.record.time_ms / 1000; })},
      {"type", encode_field(events, get_type_index)},
      {"actuator", encode_field(events, [](const StoredRecord& event) { return event.record.asset; })},
      {"value", encode_field(events, get_event_value)}};
  columns["types"] = std::move(types);
  return columns;
}

PageJson describe_orders(std::span<const StoredOrder> orders) {
  PageJson rows = PageJson::array();
  for (const StoredOrder& order : orders) {
    rows.push_back({{"id", order.id},
                    {"site", order.site},
                    {"actuator", order.actuator_index},
                    {"action", get_order_action_name(order.action)},
                    {"setting", order.setting},
                    {"expires_s", order.expires_at_ms / 1000},
                    {"author", order.author},
                    {"submitted_s", order.submitted_ms / 1000},
                    {"state", get_order_state_name(order.state)}});
  }
  return rows;
}

}  // namespace stormmesh
