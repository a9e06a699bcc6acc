// The lockouts and overrides that are in force now, for operators.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "core/protocol/record.h"
#include "services/historian/orders/actuator_orders.h"

namespace stormmesh {

struct SiteStatus;
struct StoredRecord;
struct UploadProgress;

// Why an order may not have its effect. Nothing outranks a lockout, which has only kUnreachable.
enum class OrderObstacle : uint8_t {
  kNone,
  kUnreachable,  // Nothing recent is known of the actuator's I/O module.
  kHardwareTrip,
  kStuckActuator,
  kSuspectSensor,
  kShadowMode,
  kFloodLevel,
  kPumpProtection,  // Dry running, a minimum run or rest, or the starts per hour.
};

const char* get_order_obstacle_name(OrderObstacle obstacle);

struct ActiveOrderStatus {
  SiteIndex site = 0;
  uint8_t actuator_index = 0;
  uint32_t id = 0;
  OrderAction action = OrderAction::kLockout;  // Never kRelease.
  float setting = 0;                           // Overrides only, as is `expires_at_ms`.
  int64_t expires_at_ms = 0;
  std::string author;  // Empty for a latch that no stored order explains.
  int64_t since_ms = 0;
  OrderObstacle obstacle = OrderObstacle::kNone;
  uint32_t ending_id = 0;  // An order on its way that ends this one, and may have done so already; or 0.
};

// Whether a site with this status reads the order registers of its I/O modules.
bool reads_order_registers(OperatingMode mode, AlarmBits alarm_bits);
// Whether `order` is an override that is no longer sent, and that an attempt in transit can still start.
bool may_withdrawn_override_start(int64_t now_ms, const ActuatorOrders& entry, const StoredOrder& order);
// Whether the site's last status shows other registers than its stored reports, and is not older than those.
bool are_reports_outdated(const std::map<ActuatorId, ActuatorOrders>& actuators, SiteIndex site,
                          const UploadProgress& progress);

// By the I/O module's newest report. The results have no obstacle. `entry` is as it was read.
// `status_ms` is the time of the site's last status.
std::vector<ActiveOrderStatus> list_active_orders(int64_t now_ms, std::optional<int64_t> status_ms,
                                                  const ActuatorOrders& entry);
// `commands` are the site's newest kCommand and kShadow records, oldest first.
OrderObstacle find_override_obstacle(const ActiveOrderStatus& order, const SiteStatus& status,
                                     std::span<const StoredRecord> commands);

}  // namespace stormmesh
