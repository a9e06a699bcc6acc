// The part of the manifest that the rain permits are checked against: the true rain, and the faults.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/protocol/site_config.h"
#include "model/city/city.h"

namespace stormmesh {

struct AuditedRain {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  float mm_per_h = 0;
};

struct AuditedGauge {
  SiteIndex site = 0;
  uint32_t zone_bit = 0;
  // Bounds on what it counts of `rain`. They include the monthly factors, and the upper one every miscount.
  double min_factor = 1;
  double max_factor = 1;
  std::vector<AuditedRain> rain;  // Ascending.
};

// As commissioned.
struct AuditedPermit {
  bool needs_permit = false;
  double revoking_mm_per_h = 0;  // 0 if no rain revokes it.
  uint32_t covering_zones = 0;
  double flood_flow_lps = 0;
  // The highest of a dry day, or at which the model starts a pump. The full depth if pumps upstream fill it.
  double dry_depth_m = 0;
  double dry_flow_lps = 0;
};

// What a fault can do to the permits. Stored, so never renumbered.
enum class FaultEffect : uint8_t {
  kOutage,         // The site may take no sample, or send or receive no frame.
  kFalseReadings,  // Its level or a position may be wrong, and with them the runoff that it estimates.
  kGaugeFailure,   // Its rain gauge may count too little, or give no reading.
};

struct AuditedFault {
  int64_t start_ms = 0;
  int64_t end_ms = 0;
  FaultEffect effect = FaultEffect::kOutage;
  std::vector<SiteIndex> sites;
};

struct PermitFacts {
  double tip_mm = 0;
  int64_t max_hop_delay_ms = 0;
  // Without a fault, every gauge is read and no link loses all frames for minutes.
  bool is_reliable = false;
  std::vector<AuditedGauge> gauges;  // Those in a zone.
  std::vector<AuditedFault> faults;  // Those with an effect.
  std::vector<AuditedPermit> sites;  // Empty before format version 5.
};

PermitFacts make_permit_facts(const City& city, std::span<const SiteConfig> configs);

}  // namespace stormmesh
