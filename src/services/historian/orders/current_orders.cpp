#include "services/historian/orders/current_orders.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "services/historian/orders/order_table.h"

namespace stormmesh {
namespace {

struct OrderEntry {
  int64_t id = 0;
  int64_t target_id = 0;
  int64_t submitted_ms = 0;
  int64_t sequence = 0;
  bool is_open = false;
  bool is_authentic_lockout = false;
};

std::vector<OrderEntry> read_entries(Database& database, std::map<OrderState, int64_t>& counts) {
  const int64_t min_expiry_ms = read_heartbeat_ms(database) - kMaxOutcomeDelayMs;
  std::vector<OrderEntry> entries;
  database.get_connection().scan_query(
      "SELECT order_id, target_id, submitted_ms, sequence, state, expires_at_ms, action, is_authentic FROM "
      "orders",
      [&](const Row& row) {
        const auto state = static_cast<OrderState>(row.get_integer(4));
        ++counts[state];
        entries.push_back({row.get_integer(0), row.get_integer(1), row.get_integer(2), row.get_integer(3),
                           state == OrderState::kPending ||
                               (state == OrderState::kUnknown && row.get_integer(5) > min_expiry_ms),
                           static_cast<OrderAction>(row.get_integer(6)) == OrderAction::kLockout &&
                               row.get_integer(7) != 0});
      });
  return entries;
}

std::set<int64_t> read_reported_ids(Database& database) {
  std::set<int64_t> ids;
  for (Statement query(database, "SELECT order_id_1, order_id_2, order_id_3, order_id_4 FROM order_reports");
       query.step();) {
    ids.insert({query.get(0), query.get(1), query.get(2), query.get(3)});
  }
  // A report of four lockouts omits the local latch, whose only outcome is then its start.
  database.get_connection().scan_query(
      fmt::format("SELECT order_id FROM order_outcomes WHERE order_id > {} GROUP BY order_id, site_id "
                  "HAVING max(outcome) = {}",
                  kMaxOrderId, static_cast<int>(OrderOutcome::kApplied)),
      [&](const Row& row) { ids.insert(row.get_integer(0)); });
  return ids;
}

// Each target, and the order that ends it.
using OrderLinks = std::vector<std::pair<int64_t, int64_t>>;

void append_successor_links(Database& database, const std::vector<int64_t>& target_ids, OrderLinks& links) {
  database.get_connection().scan_query(
      fmt::format("SELECT order_id, cause_id FROM order_outcomes WHERE order_id IN ({}) AND outcome = {}",
                  fmt::join(target_ids, ", "), static_cast<int>(kSuccessorLink)),
      [&](const Row& row) { links.emplace_back(row.get_integer(0), row.get_integer(1)); });
  std::ranges::sort(links);
}

}  // namespace

OrderSelection select_current_orders(Database& database) {
  OrderSelection selection;
  std::vector<OrderEntry> entries = read_entries(database, selection.counts);
  OrderLinks links;
  for (const OrderEntry& entry : entries) {
    if (entry.target_id != 0) {
      links.emplace_back(entry.target_id, entry.id);
    }
  }
  std::ranges::sort(links);
  const auto find_links = [&](int64_t target_id) {
    return std::ranges::equal_range(links, target_id, {}, &std::pair<int64_t, int64_t>::first);
  };
  const std::set<int64_t> reported_ids = read_reported_ids(database);
  std::vector<int64_t> pending_ids{0};
  for (const OrderEntry& entry : entries) {
    if (entry.is_open || reported_ids.contains(entry.id) ||
        (entry.is_authentic_lockout && find_links(entry.id).empty())) {
      pending_ids.push_back(entry.id);
    }
  }
  const auto recent_end = entries.begin() + std::min<ptrdiff_t>(kRecentOrderCount, std::ssize(entries));
  std::ranges::partial_sort(entries, recent_end, std::greater(), [](const OrderEntry& entry) {
    return std::tie(entry.submitted_ms, entry.sequence);
  });
  std::ranges::transform(entries.begin(), recent_end, std::back_inserter(pending_ids), &OrderEntry::id);
  append_successor_links(database, pending_ids, links);
  std::set<int64_t> ids{0};
  while (!pending_ids.empty()) {
    const int64_t id = pending_ids.back();
    pending_ids.pop_back();
    if (ids.insert(id).second) {
      std::ranges::transform(find_links(id), std::back_inserter(pending_ids),
                             &std::pair<int64_t, int64_t>::second);
    }
  }
  std::set<int64_t> target_ids;
  for (const auto& [target_id, id] : links) {
    if (ids.contains(id)) {
      target_ids.insert(target_id);
    }
  }
  ids.merge(target_ids);
  selection.condition = fmt::format("order_id IN ({})", fmt::join(ids, ", "));
  return selection;
}

}  // namespace stormmesh
