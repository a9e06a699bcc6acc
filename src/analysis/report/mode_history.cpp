#include "analysis/report/mode_history.h"

#include <algorithm>
#include <utility>

#include "simulation/harness/fault_schedule.h"

namespace stormmesh {
namespace {

int64_t get_start_ms(const Fault* fault) { return convert_to_ms(fault->start_s); }
int64_t get_end_ms(const Fault* fault) { return convert_to_ms(fault->start_s + fault->duration_s); }

bool stops_plant(const Fault& fault) {
  return fault.kind == FaultKind::kPlantPause || fault.kind == FaultKind::kPlantCrash;
}

}  // namespace

ModeHistory::ModeHistory(RecordKind kind, std::span<const TimeSeriesFrame> frames, size_t site_count,
                         std::span<const Fault> faults)
    : kind_(kind), frames_(frames), codes_(site_count * frames.size(), kUnknown) {
  for (uint8_t mode = 0; get_detail_name(kind, mode) != nullptr; ++mode) {
    names_.push_back(get_detail_name(kind, mode));
  }
  sites_.resize(site_count, {.durations_ms = std::vector<int64_t>(names_.size())});
  for (const Fault& fault : faults) {
    if (kills_controller(fault.kind) || fault.kind == FaultKind::kPause) {
      for (const SiteIndex site : fault.sites) {
        sites_.at(site).outages.push_back(&fault);
      }
    } else if (stops_plant(fault)) {
      for (SiteHistory& site : sites_) {
        site.outages.push_back(&fault);
      }
    }
  }
}

void ModeHistory::add_record(const StoredRecord& stored) {
  const Record& record = stored.record;
  SiteHistory& site = sites_.at(stored.site);
  if (record.kind == RecordKind::kGap) {
    site.code = kUnknown;
    return;
  }
  const auto explains_boot = [&](const Fault* fault) {
    return kills_controller(fault->kind) && get_start_ms(fault) <= record.time_ms &&
           get_end_ms(fault) >= site.time_ms;
  };
  // A site logs its mode after each boot, but its permit only if that has changed.
  const int32_t code_after_boot = kind_ == RecordKind::kPermit ? site.code : kStarting;
  // A controller that stopped by itself may have done so at any time after its previous record.
  if (record.kind == RecordKind::kBoot && std::exchange(site.has_booted, true) &&
      std::ranges::none_of(site.outages, explains_boot)) {
    site.code = kUnknown;
  }
  extend_mode(stored.site, record.time_ms);
  if (record.kind == RecordKind::kBoot) {
    site.code = code_after_boot;
    site.is_sensor_suspect = site.has_plc_failure = false;
  } else if (record.kind == kind_) {
    site.code = kFirstOperatingMode + record.detail;
  } else if (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kSuspectSensor) {
    site.is_sensor_suspect = record.amount != 0;
  } else if (record.kind == RecordKind::kAlarm && AlarmCode{record.detail} == AlarmCode::kPlcFailure) {
    site.has_plc_failure = record.amount != 0;
  }
}

void ModeHistory::close_log(SiteIndex site, bool is_complete) {
  if (!is_complete) {
    sites_.at(site).code = kUnknown;
  }
  extend_mode(site, INT64_MAX);
}

void ModeHistory::extend_mode(SiteIndex site_index, int64_t end_ms) {
  SiteHistory& site = sites_.at(site_index);
  // A site without actuators logs no mode, so only its alarm shows a suspect sensor.
  const int32_t running_code = kind_ == RecordKind::kMode && site.code == kStarting && site.is_sensor_suspect
                                   ? kFirstOperatingMode + static_cast<int32_t>(OperatingMode::kSafety)
                                   : site.code;
  while (site.time_ms < end_ms) {
    int32_t code = site.has_plc_failure && running_code != kUnknown ? int32_t{kPlcFailure} : running_code;
    int64_t next_ms = end_ms;
    for (const Fault* outage : site.outages) {
      if (site.time_ms < get_start_ms(outage)) {
        next_ms = std::min(next_ms, get_start_ms(outage));
      } else if (site.time_ms < get_end_ms(outage)) {
        next_ms = std::min(next_ms, get_end_ms(outage));
        code = stops_plant(*outage) && code != kDown ? kPlcFailure : kDown;
      }
    }
    site.durations_ms.at(code) +=
        std::max<int64_t>(0, std::min(next_ms, frames_.back().time_ms) - site.time_ms);
    for (; site.frame_index < frames_.size() && frames_[site.frame_index].time_ms < next_ms;
         ++site.frame_index) {
      codes_[site_index * frames_.size() + site.frame_index] = code;
    }
    site.time_ms = next_ms;
  }
}

PageJson ModeHistory::describe_columns() const {
  std::vector<int32_t> durations_s;
  for (const SiteHistory& site : sites_) {
    for (const int64_t duration_ms : site.durations_ms) {
      durations_s.push_back(static_cast<int32_t>((duration_ms + 999) / 1000));
    }
  }
  return {{"modes", encode_column(codes_)},
          {"mode_durations_s", encode_column(durations_s)},
          {"mode_names", names_}};
}

}  // namespace stormmesh
