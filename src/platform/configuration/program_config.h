// What the configurations of a deployment's programs have in common.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "core/protocol/field_list.h"
#include "platform/configuration/config_entry.h"
#include "platform/drivers/system_clock.h"
#include "platform/link/link_port.h"

namespace stormmesh {

struct ProgramConfig {
  uint32_t version = 1;  // Of the deployment, when this file last changed.
  uint32_t deployment_id = 0;
  EndpointId id = 0;
  SocketAddress address;
  Calendar calendar;
};

STORMMESH_FIELDS(Calendar, start_unix_s, clock_speed)
STORMMESH_FIELDS(ProgramConfig, version, deployment_id, id, address, calendar)
STORMMESH_FIELDS(LinkPeer, id, address, key, alternate_key)
STORMMESH_FIELDS(Revocation, id, notice)
STORMMESH_FIELDS(SiteKeys, generation, order_key, record_key)
STORMMESH_FIELDS(SiteKeyRing, current, alternate)

inline constexpr double kMaxClockSpeed = 1000;

inline std::string find_config_error(const Calendar& calendar) {
  if (calendar.start_unix_s < 0 || calendar.start_unix_s > UINT32_MAX) {
    return "start_unix_s is not a date from 1970 to 2106";
  }
  return calendar.clock_speed >= 1 && calendar.clock_speed <= kMaxClockSpeed
             ? ""
             : "clock_speed must be from 1 to 1000";
}

// What a revocation adds to a site's generation.
inline constexpr uint32_t kRevocationStep = 1 << 16;

// A rotation and a revocation both raise a site's generation.
inline bool has_older_keys(const SiteKeyRing& next, const SiteKeyRing& running) {
  return std::pair(next.current.generation, next.alternate.generation) <
         std::pair(running.current.generation, running.alternate.generation);
}

inline constexpr const char* kOlderKeysError =
    "its keys are older than the running ones, so it would undo a revocation or a rotation";

// Of the historians among `links`, in their order.
inline std::vector<size_t> list_historian_indices(std::span<const LinkPeer> links) {
  std::vector<size_t> indices;
  for (const LinkPeer& link : links) {
    if (const std::optional<size_t> index = find_historian_index(link.id)) {
      indices.push_back(*index);
    }
  }
  return indices;
}

// A machine may be known by an address that is not its own, so only a loopback address is bound as it is.
inline SocketAddress get_bind_address(const SocketAddress& address) {
  return {address.is_loopback() ? address.ipv4 : INADDR_ANY, address.port};
}

}  // namespace stormmesh
