// Who talks to whom in a deployment, and about what.
#pragma once

#include <cstdint>

namespace stormmesh {

// A site's id is its index. Other programs have ids above every site index.
using EndpointId = uint32_t;
inline constexpr EndpointId kHistorianId = 0x10001;
inline constexpr EndpointId kOperatorId = 0x10002;
// `stormmesh apply` and `stormmesh revoke`.
inline constexpr EndpointId kCommissionerId = 0x10003;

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
  kAccounts
};

}  // namespace stormmesh
