#include "operations/page/site_events.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "core/protocol/command_basis.h"
#include "core/protocol/order_log.h"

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
                                           : static_cast<int32_t>(std::lround(10'000 * record.value));
}

std::string encode_basis_field(std::span<const StoredRecord> events, auto get_field) {
  return encode_field(events, [&](const StoredRecord& event) {
    const bool is_command =
        event.record.kind == RecordKind::kCommand || event.record.kind == RecordKind::kShadow;
    const std::optional<CommandBasis> basis = unpack_command_basis(is_command ? event.record.amount : 0);
    return basis ? static_cast<int32_t>(std::lround(get_field(*basis))) : -1;
  });
}

double convert_to_percent(Pressure pressure) { return 100.0 * pressure / kFullPressure; }

}  // namespace

bool is_site_event(const Record& record) {
  return std::ranges::count(kSiteEventKinds, record.kind) > 0 &&
         (record.kind != RecordKind::kOutcome || Outcome{record.detail} == Outcome::kNotApplied) &&
         (record.kind != RecordKind::kOrderOutcome || OrderOutcome{record.detail} == OrderOutcome::kRestored);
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
  const int64_t origin_s = events.empty() ? 0 : events.front().record.time_ms / 1000;
  PageJson columns{
      {"origin_s", origin_s},
      {"site", encode_field(events, [](const StoredRecord& event) { return event.site; })},
      {"time_s",
       encode_field(events,
                    [=](const StoredRecord& event) { return event.record.time_ms / 1000 - origin_s; })},
      {"type", encode_field(events, get_type_index)},
      {"actuator", encode_field(events, [](const StoredRecord& event) { return event.record.asset; })},
      {"value", encode_field(events, get_event_value)},
      {"depth_mm",
       encode_basis_field(events, [](const CommandBasis& basis) { return 1000 * basis.depth_m; })},
      {"own_pressure",
       encode_basis_field(events,
                          [](const CommandBasis& basis) { return convert_to_percent(basis.own_pressure); })},
      {"downstream_pressure",
       encode_basis_field(
           events, [](const CommandBasis& basis) { return convert_to_percent(basis.downstream_pressure); })},
      {"allocation_mlps",
       encode_basis_field(events, [](const CommandBasis& basis) { return basis.allocation_mlps; })},
      {"cause",
       encode_basis_field(events, [](const CommandBasis& basis) { return static_cast<int>(basis.cause); })}};
  columns["types"] = std::move(types);
  return columns;
}

}  // namespace stormmesh
