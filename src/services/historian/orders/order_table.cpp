#include "services/historian/orders/order_table.h"

#include <utility>

#include "services/historian/checked_tables.h"

namespace stormmesh {

void write_order_row(Database& database, const StoredOrder& order) {
  Statement(database, "DELETE FROM orders WHERE order_id = ? AND site_id = ?").run(order.id, order.site);
  Statement(database, "INSERT INTO orders VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")
      .run_with_checksum(order.id, order.site, order.actuator_index, order.action, order.setting,
                         order.expires_at_ms, order.author, order.submitted_ms, order.state,
                         order.acknowledged_ms, order.has_copy, order.target_id, order.is_authentic,
                         order.refusal, order.sequence, pack_key(order.logged_key), order.logged_base_version,
                         order.may_lack_release);
}

void write_order_report(Database& database, ActuatorId actuator, const OrderReport& report) {
  const OrderSet& held = report.held;
  Statement(database, "DELETE FROM order_reports WHERE site_id = ? AND asset_id = ?")
      .run(actuator.site, actuator.index);
  Statement(database, "INSERT INTO order_reports VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")
      .run_with_checksum(actuator.site, actuator.index, report.key.epoch, report.key.sequence, report.time_ms,
                         held.version, held.ids[0], held.is_locked_out, held.ids[1], held.ids[2],
                         held.ids[3]);
}

std::vector<StoredOrder> read_stored_orders(Database& database) {
  verify_table(database, "orders");
  std::vector<StoredOrder> orders;
  for (Statement query(database, "SELECT * FROM orders ORDER BY submitted_ms, sequence, order_id, site_id");
       query.step();) {
    orders.push_back({query.get<uint32_t>(0), query.get<SiteIndex>(1), query.get<uint8_t>(2),
                      query.get<OrderAction>(3), query.get_float(4), query.get(5), query.get_text(6),
                      query.get(7), query.get<OrderState>(8), query.get_optional(9), query.get<bool>(10),
                      query.get<uint32_t>(11), query.get<uint32_t>(14), query.get<bool>(12),
                      query.get_text(13), unpack_key(query.get(15)), query.get<uint32_t>(16),
                      query.get<bool>(17)});
  }
  return orders;
}

std::map<ActuatorId, ActuatorOrders> read_actuator_orders(Database& database) {
  verify_table(database, "order_reports");
  std::map<ActuatorId, ActuatorOrders> actuators;
  for (Statement query(database, "SELECT * FROM order_reports"); query.step();) {
    actuators[{query.get<SiteIndex>(0), query.get<uint8_t>(1)}].report = {
        {query.get<uint32_t>(2), query.get<uint32_t>(3)},
        query.get(4),
        {query.get<uint32_t>(5),
         {query.get<uint32_t>(6), query.get<uint32_t>(8), query.get<uint32_t>(9), query.get<uint32_t>(10)},
         query.get<bool>(7)}};
  }
  for (StoredOrder& order : read_stored_orders(database)) {
    StoredOrder& entry = actuators[{order.site, order.actuator_index}].orders[order.id];
    entry = std::move(order);
  }
  return actuators;
}

int64_t read_heartbeat_ms(Database& database) {
  return query_integer(database, "SELECT coalesce(max(time_ms), 0) FROM heartbeat");
}

}  // namespace stormmesh
