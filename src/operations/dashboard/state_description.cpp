#include "operations/dashboard/state_description.h"

#include <array>
#include <cmath>
#include <utility>

#include "core/protocol/status_frame.h"
#include "operations/dashboard/alarms.h"
#include "operations/dashboard/live_orders.h"
#include "operations/dashboard/outfall_state.h"
#include "operations/page/site_events.h"
#include "services/historian/replication/replicated_keys.h"

namespace stormmesh {
namespace {

constexpr size_t kMaxEventCount = 200;
constexpr int64_t kStatusHistoryMs = 6 * int64_t{3'600'000};
constexpr std::array kStageNames{"unknown", "reporting", "orders_known"};
constexpr std::array kAlarmStateNames{"unacknowledged", "acknowledged", "returned", "shelved"};

PageJson describe_position(float position) {
  return std::isnan(position) ? PageJson() : PageJson(std::lround(100 * position));
}

PageJson describe_status(const SiteStatus& status) {
  PageJson json{{"mode", get_displayed_mode(status)}};
  if (status.last_received_ms) {
    json["heard_s"] = *status.last_received_ms / 1000;
  }
  if (status.time_ms) {
    json["sampled_s"] = *status.time_ms / 1000;
    json["backlog_count"] = status.backlog_count;
  }
  if (status.time_ms && !has_alarm(status, AlarmCode::kPlcFailure)) {
    if (!std::isnan(status.depth_m)) {
      json["depth_mm"] = std::lround(1000 * status.depth_m);
    }
    for (const float position : status.positions) {
      json["position_percents"].push_back(describe_position(position));
    }
  }
  for (size_t index = 0; status.left_to_model_bits >> index != 0; ++index) {
    json["are_left_to_model"].push_back((status.left_to_model_bits >> index & 1) != 0);
  }
  if (status.catch_up_stage != CatchUpStage::kComplete) {
    json["catch_up"] = kStageNames.at(static_cast<size_t>(status.catch_up_stage));
  }
  for (const std::string_view alarm : list_site_alarms(status)) {
    json["alarms"].push_back(alarm);
  }
  if (!status.witnesses.empty()) {
    json["witnesses"] = status.witnesses;
  }
  return json;
}

PageJson describe_alarm(const Alarm& alarm) {
  PageJson json{{"alarm", alarm.occurrences.front().alarm},
                {"priority", get_priority_name(alarm.priority)},
                {"state", kAlarmStateNames.at(static_cast<size_t>(alarm.state))},
                {"is_current", alarm.is_current},
                {"consequences", PageJson::array()}};
  json["start_s"] =
      std::min(alarm.occurrences.front().raised_ms, alarm.logged_start_ms.value_or(INT64_MAX)) / 1000;
  if (alarm.cleared_ms) {
    json["cleared_s"] = *alarm.cleared_ms / 1000;
  }
  for (const auto& [name, site, raised_ms] : alarm.occurrences) {
    json["occurrences"].push_back(
        {{"alarm", name}, {"site", site == kNoSite ? PageJson() : PageJson(site)}, {"raised_ms", raised_ms}});
  }
  for (const auto& [name, sites] : alarm.consequences) {
    json["consequences"].push_back({{"alarm", name}, {"sites", sites}});
  }
  if (alarm.action) {
    json["action"] = {{"author", alarm.action->author},
                      {"time_s", alarm.action->time_ms / 1000},
                      {"until_s", alarm.action->until_ms / 1000}};
  }
  return json;
}

PageJson describe_spill(const LoggedSpill& spill) {
  return {{"site", spill.site},
          {"node", spill.node},
          {"total_ml", spill.total_ml},
          {"is_spilling", spill.is_spilling},
          {"has_unknown_volume", spill.has_unknown_volume},
          {"is_provisional", spill.is_provisional},
          {"suspect_ml", spill.suspect_ml},
          {"level_spill_s", spill.level_spill_ms / 1000},
          {"level_count_12_24", spill.level_spill_count}};
}

// Whether statuses are missing between two that follow each other in the history.
bool has_gap(const StatusSample& earlier, const StatusSample& later) {
  const bool is_fast = earlier.is_fast && later.is_fast;
  return later.time_ms - earlier.time_ms > (is_fast ? 4 * kFastStatusPeriodMs : 3 * kSlowStatusPeriodMs / 2);
}

}  // namespace

PageJson describe_live_state(const LiveState& state, const City& city) {
  std::vector<SiteIndex> missing_sites;
  for (size_t site = 0; site < state.statuses.size(); ++site) {
    if (state.statuses[site].catch_up_stage != CatchUpStage::kComplete) {
      missing_sites.push_back(site);
    }
  }
  PageJson sites = describe_each(state.statuses, describe_status);
  for (const StoredRecord& permit : state.permits) {
    if (const char* name = get_detail_name(RecordKind::kPermit, permit.record.detail)) {
      sites[permit.site]["permit"] = name;
      sites[permit.site]["permit_logged_s"] =
          (permit.record.time_ms - state.statuses[permit.site].clock_lead_ms) / 1000;
    }
  }
  std::vector<uint32_t> unknown_outfalls;
  for (const OutfallState& outfall :
       state.statuses.empty() ? std::vector<OutfallState>{} : list_outfall_states(state, city)) {
    if (!outfall.is_spilling) {
      unknown_outfalls.push_back(outfall.node);
    }
  }
  return {{"phase", get_phase_name(state.phase)},
          {"problem", state.problem},
          {"missing_sites", missing_sites},
          {"missing_site_names",
           describe_each(missing_sites, [&](SiteIndex site) { return city.sites.at(site).name; })},
          {"time_s", state.time_ms / 1000},
          {"stalled_s", state.stalled_ms / 1000},
          {"clock_speed", state.clock_speed},
          {"sites", std::move(sites)},
          {"spills", describe_each(state.spills, describe_spill)},
          {"unknown_outfalls", unknown_outfalls},
          {"former_outfalls", state.former_outfalls},
          {"silent_historians", state.silent_historians},
          {"rain_gauges", describe_each(state.rain_gauges,
                                        [&](const RecentRain& rain) {
                                          return describe_recent_rain(rain, state.statuses[rain.site]);
                                        })},
          {"orders", describe_live_orders(state, city)},
          {"alarms", describe_each(list_alarms(state, city), describe_alarm)}};
}

PageJson describe_site_history(const HistorianReader& reader, const City& city, SiteIndex site,
                               int64_t time_ms) {
  const RecordKey replicated_key = read_replicated_keys(reader.get_database(), site + 1).back();
  // Up to half of the records are outcomes of applied commands, which are not shown.
  std::vector<StoredRecord> events = reader.read_newest_records(site, 2 * kMaxEventCount, kSiteEventKinds);
  std::erase_if(events, [](const StoredRecord& stored) { return !is_site_event(stored.record); });
  const std::span shown = std::span(events).last(std::min(events.size(), kMaxEventCount));
  PageJson json = describe_site_events(shown);
  json["provisional_count"] = std::ranges::count_if(
      shown, [&](const StoredRecord& stored) { return stored.record.key > replicated_key; });

  const std::vector<StatusSample> samples = reader.read_status_history(site, time_ms - kStatusHistoryMs);
  PageJson positions = PageJson::array();
  for (size_t index = 0; index < city.sites[site].actuators.size(); ++index) {
    positions.push_back(describe_each(samples, [=](const StatusSample& sample) {
      return index < sample.positions.size() ? describe_position(sample.positions[index]) : PageJson();
    }));
  }
  PageJson gap_indices = PageJson::array();
  for (size_t index = 1; index < samples.size(); ++index) {
    if (has_gap(samples[index - 1], samples[index])) {
      gap_indices.push_back(index);
    }
  }
  json["statuses"] = {
      {"gap_indices", gap_indices},
      {"time_s", describe_each(samples, [](const StatusSample& sample) { return sample.time_ms / 1000; })},
      {"depth_mm", describe_each(samples,
                                 [](const StatusSample& sample) {
                                   const std::optional<int64_t> depth_mm = sample.get_depth_mm();
                                   return depth_mm ? PageJson(*depth_mm) : PageJson();
                                 })},
      {"position_percents", positions}};
  return json;
}

}  // namespace stormmesh
