// Who talks to whom in a deployment, and about what.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace stormmesh {

// A site's id is its index. Other programs have ids above every site index.
using EndpointId = uint32_t;
inline constexpr EndpointId kHistorianId = 0x10001;
inline constexpr EndpointId kOperatorId = 0x10002;
// `stormmesh apply` and `stormmesh revoke`.
inline constexpr EndpointId kCommissionerId = 0x10003;

// A deployment's historians keep their indices, and the one with index 0 always exists.
inline constexpr size_t kMaxHistorianCount = 3;

constexpr EndpointId get_historian_id(size_t historian_index) {
  return kHistorianId + 0x10 * static_cast<EndpointId>(historian_index);
}

constexpr std::optional<size_t> find_historian_index(EndpointId id) {
  for (size_t index = 0; index < kMaxHistorianCount; ++index) {
    if (id == get_historian_id(index)) {
      return index;
    }
  }
  return std::nullopt;
}

// kDevices belongs to a device module; see device_module.h.
enum class Channel : uint8_t {
  kKeepalive,
  kRadio,
  kBackhaul,
  kManagement,
  kOrders,
  kEpoch,
  kDevices,
  kRevocation,
  kStoredKeys,
  kAccounts,
  kPeers,
  kAlarmActions,
  kBackupReport
};

}  // namespace stormmesh
