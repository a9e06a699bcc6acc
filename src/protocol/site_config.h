// A site's commissioning record: all that its controller knows in advance. It is read-only, as if
// in flash, and the spans point into storage that outlives the controller.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "protocol/units.h"

namespace stormmesh {

// The neighbours that a controller exchanges frames with. The radio may hear more.
inline constexpr size_t kMaxNeighbours = 32;
inline constexpr uint8_t kNoNeighbour = UINT8_MAX;

enum class SiteMode : uint8_t {
  kShadow,  // Logs what it would do and moves nothing.
  kLocal,
  kMesh,
};

enum class ActuatorKind : uint8_t { kGate, kPump };

// The limits that the safety guard enforces.
struct ActuatorLimits {
  ActuatorKind kind = ActuatorKind::kGate;
  uint16_t max_starts_per_hour = 0;
  float dry_run_depth_m = 0;  // A pump does not start, and must stop, at or below this reading.
  Duration min_run{0};
  Duration min_rest{0};
  Duration stroke{0};  // From shut to fully open.
};

struct ActuatorConfig {
  ActuatorLimits limits;
};

struct NeighbourConfig {
  SiteIndex site = kNoSite;
  bool is_child = false;    // It drains to this site in the control tree.
  uint32_t share_mlps = 0;  // A child's standing share of this site's offer.
  uint8_t gateway_hop_count = 0;
};

struct SiteConfig {
  SiteIndex site = kNoSite;
  SiteMode mode = SiteMode::kMesh;
  bool is_owner = false;
  bool is_gateway = false;
  uint8_t parent_index = kNoNeighbour;  // Into `neighbours`: the next site toward the treatment plant.
  uint8_t gateway_hop_count = 0;
  uint16_t totaliser_count = 0;
  uint32_t share_mlps = 0;  // This branch's standing share of its parent's offer.
  float max_depth_m = 0;
  float sensor_range_m = 0;  // No true depth at the site's node exceeds this.
  float sensor_noise_m = 0;  // Standard deviation.
  std::span<const ActuatorConfig> actuators;
  std::span<const NeighbourConfig> neighbours;
};

}  // namespace stormmesh
