// The SQL behind orders.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "services/historian/orders/actuator_orders.h"
#include "services/historian/orders/clock_origin.h"
#include "services/historian/store/database.h"

namespace stormmesh {

// Each inserts the row or replaces it.
void write_order_row(Database& database, const StoredOrder& order);
void write_order_report(Database& database, ActuatorId actuator, const OrderReport& report);
void write_order_outcome(Database& database, ActuatorId actuator, const LoggedOutcome& logged);

bool have_same_row(const StoredOrder& first, const StoredOrder& second);

// Those that satisfy the SQL `condition` on `order_id`, in order of submission.
std::vector<StoredOrder> read_stored_orders(Database& database, const std::string& condition = "TRUE");
// Of the actuators that have an order or a report.
std::map<ActuatorId, ActuatorOrders> read_actuator_orders(Database& database,
                                                          const std::string& condition = "TRUE");
// All of them, without a second check: prepare_database verifies their rows.
std::map<ActuatorId, ActuatorOrders> read_repaired_orders(Database& database);
// The time of the last commit, on the clock of the boot that made it.
int64_t read_heartbeat_ms(Database& database);

// That of the dates of the overrides that are pending or in force.
void write_clock_origin(Database& database, const ClockOrigin& origin);
// Empty unless the stored origin is intact, and has the id `clock_id`.
std::optional<int64_t> read_clock_offset_ms(Database& database, uint64_t clock_id);
// Whether both stores have the same stored origin.
bool has_same_clock_origin(Database& first, Database& second);

}  // namespace stormmesh
