#include "services/historian/historian_reader.h"

#include <algorithm>

#include "services/historian/ingest/catch_up.h"
#include "services/historian/integrity/checked_tables.h"
#include "services/historian/integrity/row_repair.h"
#include "services/historian/meters/meter_table.h"
#include "services/historian/orders/current_orders.h"
#include "services/historian/orders/order_table.h"
#include "services/historian/replication/replicated_keys.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/status_rows.h"

namespace stormmesh {

HistorianReader::HistorianReader(const StoreLocation& location)
    : database_(std::make_unique<Database>(open_input_store(location, StoreAccess::kReadOnly))) {}

HistorianReader::~HistorianReader() = default;

void HistorianReader::begin_snapshot() { database_->get_connection().begin_snapshot(); }

Catalogue HistorianReader::read_catalogue() const { return read_stored_catalogue(*database_); }

void HistorianReader::scan_records(const RecordVisitor& visit) const { database_->scan_records({}, visit); }

void HistorianReader::scan_records_of_kind(RecordKind kind, const RecordVisitor& visit) const {
  database_->scan_records({.kind = kind}, visit);
}

void HistorianReader::scan_site_records(SiteIndex first_site, SiteIndex last_site,
                                        const RecordVisitor& visit) const {
  database_->scan_records({.first_site = first_site, .last_site = last_site}, visit);
}

void HistorianReader::scan_records_by_arrival(SiteIndex first_site, SiteIndex last_site,
                                              const RecordVisitor& visit) const {
  database_->scan_records({.first_site = first_site, .last_site = last_site, .is_by_arrival = true}, visit);
}

std::vector<StoredRecord> HistorianReader::read_newest_records(SiteIndex site, size_t count,
                                                               std::span<const RecordKind> kinds) const {
  RecordKindBits kind_bits = 0;
  for (const RecordKind kind : kinds) {
    kind_bits |= get_kind_bit(kind);
  }
  std::vector<StoredRecord> records;
  for (const RecordRow& row : database_->get_records().read_newest_rows(site, count, kind_bits)) {
    // One damaged row must not blank the dashboard. The historian raises an alarm for it.
    if (!row.is_damaged()) {
      records.push_back(row.stored);
    }
  }
  std::ranges::reverse(records);
  return records;
}

Completeness HistorianReader::read_completeness() const { return read_stored_completeness(*database_); }

uint64_t HistorianReader::count_records() const { return database_->get_records().count_records(); }

std::vector<RecordConflict> HistorianReader::read_conflicts() const {
  std::vector<RecordConflict> conflicts;
  for (Statement query(*database_,
                       "SELECT DISTINCT site_id, epoch, sequence FROM conflicts ORDER BY 1, 2, 3");
       query.step();) {
    conflicts.push_back({query.get<SiteIndex>(0), {query.get<uint32_t>(1), query.get<uint32_t>(2)}});
  }
  return conflicts;
}

std::vector<std::vector<int64_t>> HistorianReader::read_spill_totals() const {
  std::vector<std::vector<int64_t>> totals_ml;
  for (const std::vector<MeterLedger>& ledgers : read_ledgers()) {
    std::ranges::transform(ledgers, std::back_inserter(totals_ml.emplace_back()), &MeterLedger::total_ml);
  }
  return totals_ml;
}

std::vector<std::vector<MeterLedger>> HistorianReader::read_ledgers() const {
  if (awaits_derived_rows(*database_)) {
    throw DamagedRowError(database_->get_connection().get_name(), "totalisers");
  }
  return read_meter_ledgers(*database_);
}

std::vector<SiteStatus> HistorianReader::read_statuses() const {
  std::vector<SiteStatus> statuses;
  const std::vector<StatusRow> rows = read_status_rows(*database_);
  for (const RecordKey key : read_replicated_keys(*database_, rows.size())) {
    statuses.push_back(describe_status_row(rows[statuses.size()]));
    statuses.back().replicated_key = key;
  }
  return statuses;
}

std::vector<StatusSample> HistorianReader::read_status_history(SiteIndex site, int64_t from_ms) const {
  return read_history(*database_, site, from_ms);
}

std::vector<StoredOrder> HistorianReader::read_orders() const { return read_stored_orders(*database_); }

CurrentOrders HistorianReader::read_current_orders(int64_t now_ms) const {
  OrderSelection selection = select_current_orders(*database_);
  const std::map<ActuatorId, ActuatorOrders> actuators =
      read_actuator_orders(*database_, selection.condition);
  CurrentOrders current{read_stored_orders(*database_, selection.condition),
                        describe_active_orders(now_ms, actuators), std::move(selection.counts)};
  for (StoredOrder& order : current.orders) {
    if (may_withdrawn_override_start(now_ms, actuators.at(get_actuator(order)), order)) {
      --current.counts[std::exchange(order.state, OrderState::kPending)];
      ++current.counts[OrderState::kPending];
      order.is_withdrawn = true;
    }
  }
  return current;
}

std::vector<ActiveOrderStatus> HistorianReader::read_active_orders(int64_t now_ms) const {
  return describe_active_orders(
      now_ms, read_actuator_orders(*database_, select_current_orders(*database_).condition));
}

std::vector<ActiveOrderStatus> HistorianReader::describe_active_orders(
    int64_t now_ms, const std::map<ActuatorId, ActuatorOrders>& actuators) const {
  // Enough to find the last command of an actuator whose neighbours at the site keep moving.
  constexpr size_t kCommandCount = 256;
  const std::vector<StatusRow> rows = read_status_rows(*database_);
  const Catalogue catalogue = read_catalogue();
  std::vector<ActiveOrderStatus> orders;
  for (const auto& [actuator, entry] : actuators) {
    const StatusRow& row = rows.at(actuator.site);
    const SiteStatus status = describe_status_row(row);
    for (ActiveOrderStatus& order : list_active_orders(now_ms, status.time_ms, entry)) {
      // A site that cannot log cannot report a change of its latch.
      const bool is_unreported = order.action == OrderAction::kLockout &&
                                 (status.alarm_bits & get_alarm_bit(AlarmCode::kLogFailure)) != 0;
      if (status.reachability != Reachability::kReachable || status.predates_return() ||
          catalogue.at(actuator.site).is_retired || is_unreported ||
          !reads_order_registers(status.mode, status.alarm_bits) ||
          are_reports_outdated(actuators, actuator.site, row.status.progress.value_or(UploadProgress{}))) {
        order.obstacle = OrderObstacle::kUnreachable;
      } else if (order.action == OrderAction::kOverride) {
        order.obstacle = find_override_obstacle(
            order, status,
            read_newest_records(actuator.site, kCommandCount,
                                std::array{RecordKind::kCommand, RecordKind::kShadow}));
      }
      orders.push_back(std::move(order));
    }
  }
  return orders;
}

}  // namespace stormmesh
