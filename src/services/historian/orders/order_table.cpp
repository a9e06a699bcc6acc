#include "services/historian/orders/order_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "platform/support/random.h"
#include "services/historian/integrity/checked_tables.h"

namespace stormmesh {
namespace {

// It covers the offset too, since `heartbeat` has no checksum.
int64_t compute_clock_digest(const ClockOrigin& origin) {
  return static_cast<int64_t>(derive_seed(origin.id, origin.offset_ms) >> 1);
}

// A row's key lacks the actuator, but each actuator of a site counts its own local latches. So their stored
// ids include its index. This converts either way.
uint32_t convert_row_id(uint32_t id, uint8_t actuator_index) {
  const uint32_t converted_id = id ^ uint32_t { actuator_index } << 16;
  return is_local_latch_id(id) || is_local_latch_id(converted_id) ? converted_id : id;
}

OrderSet convert_row_ids(OrderSet held, uint8_t actuator_index) {
  for (uint32_t& id : held.ids) {
    id = convert_row_id(id, actuator_index);
  }
  return held;
}

// The columns of `orders` before the checksum. They refer to `order`.
auto list_row_values(const StoredOrder& order) {
  return std::tuple(convert_row_id(order.id, order.actuator_index), order.site, order.actuator_index,
                    order.action, order.setting, order.expires_at_ms, std::string_view(order.author),
                    order.submitted_ms, order.state, order.acknowledged_ms, order.has_copy, order.target_id,
                    order.is_authentic, std::string_view(order.refusal), order.sequence,
                    pack_key(order.start_key), order.base_version, order.may_lack_release);
}

struct ActuatorRows {
  std::vector<LoggedOutcome> outcomes;
  std::vector<StoredOrder> orders;
};

// The tables are in order of id. Building one actuator's maps at a time keeps them in the CPU's cache.
std::map<ActuatorId, ActuatorRows> read_rows_by_actuator(Database& database, const std::string& condition) {
  std::map<ActuatorId, ActuatorRows> rows;
  Connection& connection = database.get_connection();
  connection.scan_query("SELECT * FROM order_outcomes WHERE " + condition, [&](const Row& row) {
    const ActuatorId actuator{row.get<SiteIndex>(1), row.get<uint8_t>(2)};
    rows[actuator].outcomes.push_back({{convert_row_id(row.get<uint32_t>(0), actuator.index),
                                        row.get<OrderOutcome>(3), row.get<uint32_t>(4)},
                                       unpack_key(row.get(5)),
                                       row.get(6)});
  });
  connection.scan_query("SELECT * FROM orders WHERE " + condition, [&](const Row& row) {
    StoredOrder order{convert_row_id(row.get<uint32_t>(0), row.get<uint8_t>(2)),
                      row.get<SiteIndex>(1),
                      row.get<uint8_t>(2),
                      row.get<OrderAction>(3),
                      static_cast<float>(row.get_real(4)),
                      row.get(5),
                      row.get_text(6),
                      row.get(7),
                      row.get<OrderState>(8),
                      row.get_optional(9),
                      row.get<bool>(10),
                      row.get<uint32_t>(11),
                      row.get<uint32_t>(14),
                      row.get<bool>(12),
                      row.get_text(13),
                      unpack_key(row.get(15)),
                      row.get<uint32_t>(16),
                      row.get<bool>(17)};
    order.target_id = order.target_id != order.id ? order.target_id : 0;  // See make_stored_order.
    rows[get_actuator(order)].orders.push_back(std::move(order));
  });
  return rows;
}

// Annotates the orders of `rows`.
OrderOutcomes index_outcomes(ActuatorRows& rows) {
  OrderOutcomes outcomes;
  for (const LoggedOutcome& logged : rows.outcomes) {
    outcomes.add_outcome(logged);
  }
  for (StoredOrder& order : rows.orders) {
    outcomes.annotate_order(order);
  }
  return outcomes;
}

void sort_by_submission(std::vector<StoredOrder>& orders) {
  std::ranges::sort(orders, {}, [](const StoredOrder& order) {
    return std::tuple(order.submitted_ms, order.sequence, convert_row_id(order.id, order.actuator_index),
                      order.site);
  });
}

void verify_order_rows(Database& database, const std::string& condition) {
  verify_table(database, "order_outcomes", condition);
  verify_table(database, "orders", condition);
}

std::map<ActuatorId, ActuatorOrders> read_verified_orders(Database& database, const std::string& condition) {
  std::map<ActuatorId, ActuatorOrders> actuators;
  for (Statement query(database, "SELECT * FROM order_reports"); query.step();) {
    const ActuatorId actuator{query.get<SiteIndex>(0), query.get<uint8_t>(1)};
    const OrderSet held{
        query.get<uint32_t>(5),
        {query.get<uint32_t>(6), query.get<uint32_t>(8), query.get<uint32_t>(9), query.get<uint32_t>(10)},
        query.get<bool>(7)};
    actuators[actuator].report = {{query.get<uint32_t>(2), query.get<uint32_t>(3)},
                                  query.get(4),
                                  convert_row_ids(held, actuator.index)};
  }
  for (auto& [actuator, rows] : read_rows_by_actuator(database, condition)) {
    ActuatorOrders& entry = actuators[actuator];
    entry.outcomes = index_outcomes(rows);
    sort_by_submission(rows.orders);
    for (ActuatorRows taken = std::exchange(rows, {}); StoredOrder & order : taken.orders) {
      entry.add_order(std::move(order));
    }
  }
  return actuators;
}

}  // namespace

void write_order_row(Database& database, const StoredOrder& order) {
  const uint32_t id = convert_row_id(order.id, order.actuator_index);
  Statement(database, "DELETE FROM orders WHERE order_id = ? AND site_id = ?").run(id, order.site);
  Statement insert(database,
                   "INSERT INTO orders VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)");
  std::apply([&](const auto&... values) { insert.run_with_checksum(values...); }, list_row_values(order));
}

bool have_same_row(const StoredOrder& first, const StoredOrder& second) {
  return list_row_values(first) == list_row_values(second);
}

void write_order_report(Database& database, ActuatorId actuator, const OrderReport& report) {
  const OrderSet held = convert_row_ids(report.held, actuator.index);
  Statement(database, "DELETE FROM order_reports WHERE site_id = ? AND asset_id = ?")
      .run(actuator.site, actuator.index);
  Statement(database, "INSERT INTO order_reports VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)")
      .run_with_checksum(actuator.site, actuator.index, report.key.epoch, report.key.sequence, report.time_ms,
                         held.version, held.ids[0], held.is_locked_out, held.ids[1], held.ids[2],
                         held.ids[3]);
}

void write_order_outcome(Database& database, ActuatorId actuator, const LoggedOutcome& logged) {
  const uint32_t id = convert_row_id(logged.order_id, actuator.index);
  Statement(database, "DELETE FROM order_outcomes WHERE order_id = ? AND site_id = ? AND outcome = ?")
      .run(id, actuator.site, logged.outcome);
  Statement(database, "INSERT INTO order_outcomes VALUES(?, ?, ?, ?, ?, ?, ?, ?)")
      .run_with_checksum(id, actuator.site, actuator.index, logged.outcome, logged.cause_id,
                         pack_key(logged.key), logged.time_ms);
}

std::vector<StoredOrder> read_stored_orders(Database& database, const std::string& condition) {
  verify_order_rows(database, condition);
  std::vector<StoredOrder> orders;
  for (auto& [actuator, rows] : read_rows_by_actuator(database, condition)) {
    index_outcomes(rows);
    std::ranges::move(rows.orders, std::back_inserter(orders));
  }
  sort_by_submission(orders);
  return orders;
}

std::map<ActuatorId, ActuatorOrders> read_actuator_orders(Database& database, const std::string& condition) {
  verify_table(database, "order_reports");
  verify_order_rows(database, condition);
  return read_verified_orders(database, condition);
}

std::map<ActuatorId, ActuatorOrders> read_repaired_orders(Database& database) {
  return read_verified_orders(database, "TRUE");
}

int64_t read_heartbeat_ms(Database& database) {
  return query_integer(database, "SELECT coalesce(max(time_ms), 0) FROM heartbeat");
}

void write_clock_origin(Database& database, const ClockOrigin& origin) {
  Statement(database, "UPDATE heartbeat SET clock_digest = ?, clock_offset_ms = ?")
      .run(compute_clock_digest(origin), origin.offset_ms);
}

std::optional<int64_t> read_clock_offset_ms(Database& database, uint64_t clock_id) {
  Statement query(database, "SELECT clock_digest, clock_offset_ms FROM heartbeat");
  const bool is_match = query.step() && query.get(0) == compute_clock_digest({clock_id, query.get(1)});
  return is_match ? std::optional(query.get(1)) : std::nullopt;
}

bool has_same_clock_origin(Database& first, Database& second) {
  constexpr const char* kQuery = "SELECT coalesce(max(clock_digest), 0) FROM heartbeat";
  return query_integer(first, kQuery) == query_integer(second, kQuery);
}

}  // namespace stormmesh
