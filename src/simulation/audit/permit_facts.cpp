#include "simulation/audit/permit_facts.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <optional>

namespace stormmesh {
namespace {

constexpr double kMmPerHPerMps = 3.6e6;
// Up to these, a silence of minutes is taken for a defect and not for the radio.
constexpr double kMaxReliableLoss = 0.4;
constexpr double kMaxReliableBurstS = 5;
constexpr double kMaxReliableHopDelayS = 15;

int64_t convert_to_ms(double time_s) { return std::llround(1000 * time_s); }

AuditedGauge describe_gauge(const City& city, SiteIndex site, uint8_t zone) {
  const auto [min_factor, max_factor] = std::ranges::minmax(city.model.climate.rain_factors);
  AuditedGauge gauge{site, uint32_t{1} << zone, min_factor, max_factor};
  for (const Fault& fault : city.scenario.faults) {
    if (fault.kind == FaultKind::kRainGaugeMiscount && std::ranges::binary_search(fault.sites, site)) {
      gauge.max_factor *= std::max(1.0, fault.value);
    }
  }
  const std::vector<CurvePoint>& points = city.model.gauges[city.sites[site].rain_gauge].intensities;
  for (size_t index = 0; index + 1 < points.size(); ++index) {
    const double start_s = std::max(points[index].x, 0.0);
    const double end_s = std::min(points[index + 1].x, city.model.options.duration_s);
    if (points[index].y > 0 && start_s < end_s) {
      gauge.rain.push_back({convert_to_ms(start_s), convert_to_ms(end_s),
                            static_cast<float>(kMmPerHPerMps * points[index].y)});
    }
  }
  return gauge;
}

std::optional<FaultEffect> find_effect(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kHistorianOutage:
    case FaultKind::kHistorianDiskLoss:
    case FaultKind::kHistorianDiskRollback:
    case FaultKind::kHistorianClockJump:
    case FaultKind::kHistorianClockDrift:
    case FaultKind::kDatagramDuplicate:
    case FaultKind::kDatagramForge:
    case FaultKind::kDatagramReplay:
    case FaultKind::kClockDrift:
    case FaultKind::kMeterBlip:
    case FaultKind::kMeterZero:
    case FaultKind::kMeterReset:
    case FaultKind::kMeterJump:
      return std::nullopt;
    case FaultKind::kSensorStuck:
    case FaultKind::kSensorDrift:
    case FaultKind::kSensorSpike:
    case FaultKind::kSensorZero:
    case FaultKind::kActuatorStuck:
    case FaultKind::kPlcLostCommands:
      return FaultEffect::kFalseReadings;
    case FaultKind::kRainGaugeDead:
    case FaultKind::kRainGaugeBlocked:
      return FaultEffect::kGaugeFailure;
    case FaultKind::kRainGaugeMiscount:
      return fault.value < 1 ? std::optional(FaultEffect::kGaugeFailure) : std::nullopt;
    default:
      return FaultEffect::kOutage;
  }
}

}  // namespace

PermitFacts make_permit_facts(const City& city, std::span<const SiteConfig> configs) {
  const RadioSettings& radio = city.scenario.radio;
  PermitFacts facts{
      .tip_mm = city.scenario.sensors.rain_tip_mm,
      .max_hop_delay_ms = convert_to_ms(radio.hop_delay_s[1]),
      .is_reliable = city.model.unread_forcing_paths.empty() && radio.loss[1] <= kMaxReliableLoss &&
                     radio.burst_s <= kMaxReliableBurstS && radio.hop_delay_s[1] <= kMaxReliableHopDelayS &&
                     radio.access == RadioAccess::kSlots && radio.bitrate_bps >= RadioSettings{}.bitrate_bps};
  const std::vector<std::string> users = list_gauge_users(city.model);
  for (const SiteConfig& config : configs) {
    const RainConfig& rain = config.rain;
    float dry_depth_m =
        std::max(config.reach.dry_depth_m, config.reach.pulse_volume_m3 > 0 ? config.reach.full_depth_m : 0);
    for (const ActuatorConfig& actuator : config.actuators) {
      dry_depth_m = std::max(dry_depth_m, actuator.start_depth_m);
    }
    facts.sites.push_back({rain.needs_permit, kRainLevelsMmPerH[rain.revoking_level], rain.covering_zones,
                           1000.0 * config.reach.flood_flow_m3s, dry_depth_m,
                           1000.0 * config.reach.dry_flow_m3s});
    if (const uint32_t gauge = city.sites[config.site].rain_gauge; rain.zone && gauge != kNoIndex) {
      facts.gauges.push_back(describe_gauge(city, config.site, *rain.zone));
      facts.is_reliable = facts.is_reliable && !users[gauge].empty();
    }
  }
  for (const Fault& fault : city.scenario.faults) {
    if (const std::optional<FaultEffect> effect = find_effect(fault); effect && !configs.empty()) {
      AuditedFault& audited = facts.faults.emplace_back(
          AuditedFault{convert_to_ms(fault.start_s), convert_to_ms(fault.start_s + fault.duration_s), *effect,
                       fault.sites});
      if (!takes_sites(fault.kind)) {
        audited.sites.resize(configs.size());
        std::iota(audited.sites.begin(), audited.sites.end(), 0);
      }
    }
  }
  return facts;
}

}  // namespace stormmesh
