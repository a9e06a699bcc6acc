#include "fault_search/group_checker.h"

#include <fmt/format.h>

#include <algorithm>

#include "services/historian/replication/replicated_keys.h"
#include "services/historian/store/store_alarms.h"

namespace stormmesh::test {
namespace {

constexpr int64_t kMinuteMs = 60'000;
// After a fault a historian has this long to notice what it has missed, and to catch up.
constexpr int64_t kRecoveryMs = 10 * kMinuteMs;
// A commit waits for a silent gateway's replica for up to 10 minutes.
constexpr int64_t kMaxCommitDelayMs = 15 * kMinuteMs;
// A turn at each historian, and a repeat of a lost request for a copy.
constexpr int64_t kMaxConfirmationMs = 4 * kMinuteMs;
// An idle gateway takes longer to notice a silent historian, and loses nothing by that.
constexpr uint32_t kMinItemCount = 10;
constexpr int64_t kMaxLatchDelayMs = 10 * kMinuteMs;
// After the last fault and order: for catching up, and for the refusal of an override whose sender is lost.
constexpr int64_t kSettlingMs = 20 * kMinuteMs;

bool is_fault_of_historian(FaultKind kind) {
  return kind == FaultKind::kHistorianOutage || kind == FaultKind::kHistorianDiskLoss ||
         kind == FaultKind::kHistorianDiskRollback;
}

}  // namespace

GroupChecker::GroupChecker(const City& city, const HistorianGroup& group) : city_(city), group_(group) {
  for (size_t index = 0; index < group.get_size(); ++index) {
    models_.emplace_back(city);
  }
  final_keys_[0].resize(city.sites.size());
}

void GroupChecker::record_period(const Plant& plant) {
  for (OrderModel& model : models_) {
    model.record_period(plant);
  }
  check_movement(plant);
}

// The models tie the registers to the orders, and this ties the actuators to the registers.
void GroupChecker::check_movement(const Plant& plant) {
  const Actuators& actuators = plant.get_actuators();
  std::set<ActuatorId> ordered_actuators;
  for (const OperatorEvent& event : city_.scenario.operator_events) {
    ordered_actuators.insert(get_actuator(event));
  }
  for (const ActuatorId actuator : ordered_actuators) {
    const uint32_t index = actuators.get_site_actuators(actuator.site)[actuator.index];
    const ActuatorReading& reading = actuators.get_readings()[actuators.get_drives()[index].reading];
    const ActuatorReading previous = std::exchange(readings_[actuator], reading);
    const Link& link = city_.model.links[city_.sites[actuator.site].actuators[actuator.index].link];
    // A release and a new local latch can share a period, with the actuator free between them.
    if (reading.is_locked_out && previous.is_locked_out &&
        (reading.orders.local_latch_count == previous.orders.local_latch_count ||
         reading.orders.last_order_id == previous.orders.last_order_id) &&
        (link.kind == LinkKind::kPump ? reading.position > previous.position
                                      : reading.position != previous.position)) {
      add_violation("moved under a lockout",
                    fmt::format("{} at {} s", link.name, plant.get_time_ms() / 1000));
    }
    if (reading.orders.version != previous.orders.version) {
      order_change_ms_ = plant.get_time_ms();
    }
  }
}

int64_t GroupChecker::find_quiescence_ms() const {
  int64_t end_ms = 0;
  for (const Fault& fault : city_.scenario.faults) {
    end_ms = std::max(end_ms, convert_to_ms(fault.start_s + fault.duration_s));
  }
  for (const GroupOperators::Client& client : group_.get_operators().get_clients()) {
    end_ms = std::max(end_ms, client.is_interrupted ? 0 : client.settled_ms.value_or(INT64_MAX / 2));
  }
  return end_ms + kSettlingMs;
}

// Once faults and orders have stopped, no PLC changes again and every store agrees with it.
void GroupChecker::check_quiescence(int64_t now_ms, size_t index, const HistorianReader& reader) {
  const int64_t quiescence_ms = find_quiescence_ms();
  if (now_ms < quiescence_ms) {
    return;
  }
  if (order_change_ms_ >= quiescence_ms) {
    add_violation("a PLC changed without an order", fmt::format("at {} s", order_change_ms_ / 1000));
  }
  const auto report = [&](uint32_t id, std::string_view text) {
    add_violation("a store disagrees with a PLC",
                  fmt::format("at {} s historian {} has order {} {}", now_ms / 1000, index, id, text));
  };
  const CurrentOrders current = reader.read_current_orders(now_ms);
  for (const ActiveOrderStatus& order : current.active_orders) {
    if (order.ending_id != 0) {
      report(order.id, fmt::format("as ended by order {}", order.ending_id));
    } else if (order.action == OrderAction::kLockout && readings_.contains(get_actuator(order)) &&
               !readings_.at(get_actuator(order)).orders.holds_lockout(order.id)) {
      report(order.id, "in force");
    }
  }
  for (const auto& [actuator, reading] : readings_) {
    for (const uint32_t id : reading.orders.lockout_ids) {
      if (id != 0 && std::ranges::count(current.active_orders, id, &ActiveOrderStatus::id) == 0) {
        report(id, "not in force");
      }
    }
  }
  for (const StoredOrder& order : current.orders) {
    if (order.state == OrderState::kPending) {
      report(order.id, "pending");
    }
  }
}

void GroupChecker::check_answers() {
  for (const GroupOperators::Client& client : group_.get_operators().get_clients()) {
    const int64_t executed_ms = models_.front().get_order(client.order_id).executed_ms;
    if (!client.finished_ms || executed_ms == INT64_MAX) {
      continue;
    }
    const OrderAnswer& answer = client.exchange->get_answer().value();
    if (answer.refusal.empty() && answer.state != OrderState::kAcknowledged &&
        executed_ms > client.finished_ms) {
      add_violation(
          "executed after its answer",
          fmt::format("order {} was {} at {} s, and executed at {} s", client.order_id,
                      get_order_state_name(answer.state), *client.finished_ms / 1000, executed_ms / 1000));
    }
  }
}

void GroupChecker::add_violation(std::string_view kind, const std::string& details) {
  violations_.emplace(kind, details);
}

size_t GroupChecker::count_faults(int64_t start_ms, int64_t end_ms,
                                  std::optional<size_t> historian_index) const {
  return std::ranges::count_if(group_.get_faults(), [&](const auto& entry) {
    const GroupFault& fault = entry.second;
    return historian_index.value_or(fault.historian_index) == fault.historian_index &&
           fault.get_start_ms() <= end_ms && fault.get_end_ms() >= start_ms;
  });
}

bool GroupChecker::has_site_fault(int64_t start_ms, int64_t end_ms) const {
  return std::ranges::any_of(city_.scenario.faults, [&](const Fault& fault) {
    return !is_fault_of_historian(fault.kind) && convert_to_ms(fault.start_s) <= end_ms &&
           convert_to_ms(fault.start_s + fault.duration_s) >= start_ms;
  });
}

void GroupChecker::read_stores(int64_t now_ms) {
  SiteKeys& final_keys = final_keys_.try_emplace(now_ms, final_keys_.rbegin()->second).first->second;
  for (size_t index = 0; index < group_.get_size(); ++index) {
    if (!exists(group_.get_store_path(index))) {
      continue;
    }
    const HistorianReader reader(group_.get_store_path(index));
    models_[index].check_stored_orders(now_ms, reader.read_orders());
    check_quiescence(now_ms, index, reader);
    const SiteKeys keys = reader.get_database().get_records().read_key_sets(city_.sites.size());
    const std::vector last_keys = read_replicated_keys(reader.get_database(), keys.size());
    for (size_t site = 0; site < keys.size(); ++site) {
      for (const auto& [first, last] : keys[site].get_ranges()) {
        if (first <= last_keys[site]) {
          final_keys[site].insert(KeyRange{first, std::min(last, last_keys[site])});
        }
      }
    }
    if (count_faults(now_ms - kSamplePeriod.count(), now_ms, index) == 0) {
      check_completeness(now_ms, index, reader, keys);
      check_alarm(now_ms, index, reader);
    }
  }
  check_spools(now_ms);
}

// A site that a store calls complete has every record that any store showed as final kRecoveryMs ago. Only a
// pause or a partition, which its historian may not have noticed yet, makes that time earlier.
void GroupChecker::check_completeness(int64_t now_ms, size_t index, const HistorianReader& reader,
                                      const SiteKeys& keys) {
  int64_t known_ms = now_ms - kRecoveryMs;
  for (const auto& [fault_index, fault] : group_.get_faults()) {
    if (fault.historian_index == index && fault.get_start_ms() <= now_ms &&
        fault.get_end_ms() >= now_ms - kRecoveryMs && fault.outage != OutageKind::kCrash) {
      known_ms = std::min(known_ms, fault.get_start_ms() - kRecoveryMs);
    }
  }
  const auto known = final_keys_.upper_bound(known_ms);
  const Completeness completeness = reader.read_completeness();
  for (size_t site = 0; site < keys.size() && known != final_keys_.begin(); ++site) {
    const std::optional<KeyRange> missing = keys[site].find_missing_keys(std::prev(known)->second[site]);
    if (missing && !std::ranges::binary_search(completeness.lacking_sites, site)) {
      add_violation("complete too early",
                    fmt::format("at {} s historian {} lacks record {}.{} of site {}", now_ms / 1000, index,
                                missing->first.epoch, missing->first.sequence, site));
    }
  }
  if (completeness.is_catching_up && count_faults(now_ms - 2 * kRecoveryMs, now_ms) == 0 &&
      !has_site_fault(now_ms - 3 * kRecoveryMs, now_ms) && std::exchange(was_catching_up_[index], true)) {
    add_violation("no end of catching up", fmt::format("historian {} at {} s", index, now_ms / 1000));
  }
  was_catching_up_[index] = was_catching_up_[index] && completeness.is_catching_up;
}

void GroupChecker::check_alarm(int64_t now_ms, size_t index, const HistorianReader& reader) {
  const int64_t since_ms = now_ms - 3 * kMinuteMs;
  const bool has_alarm = std::ranges::count(read_store_alarms(reader.get_database()),
                                            StoreAlarmKind::kHistorianDown, &StoreAlarm::kind) > 0;
  const bool has_silent_peer = std::ranges::any_of(group_.get_faults(), [&](const auto& entry) {
    return entry.second.outage != OutageKind::kNoGateways &&
           entry.second.outage != OutageKind::kNoOperators && entry.second.get_start_ms() <= since_ms &&
           entry.second.get_end_ms() > now_ms;
  });
  const bool is_judged = !has_site_fault(since_ms, now_ms) && count_faults(since_ms, now_ms, index) == 0;
  // A historian that a gateway has dropped restarts, and needs a minute to find the peer silent again.
  missing_alarm_counts_[index] =
      is_judged && has_silent_peer && !has_alarm ? missing_alarm_counts_[index] + 1 : 0;
  if (missing_alarm_counts_[index] > 2 || (has_alarm && is_judged && count_faults(since_ms, now_ms) == 0)) {
    add_violation("historian_down", fmt::format("at {} s historian {} {} the alarm", now_ms / 1000, index,
                                                has_alarm ? "has" : "lacks"));
  }
}

void GroupChecker::check_spools(int64_t now_ms) {
  upload_headers_[now_ms] = group_.get_upload_headers();
  const auto earlier = upload_headers_.find(now_ms - kMaxCommitDelayMs);
  const int64_t since_ms = now_ms - kMaxCommitDelayMs - kRecoveryMs;
  if (earlier == upload_headers_.end() || count_faults(since_ms, now_ms) > 1 ||
      has_site_fault(since_ms, now_ms)) {
    return;
  }
  // Only an upload shows how far a spool is freed.
  for (const auto& [gateway, header] : earlier->second) {
    if (const LinkHeader& latest = upload_headers_[now_ms].at(gateway);
        latest != upload_headers_[now_ms - kMinuteMs][gateway] &&
        latest.committed_end == header.committed_end &&
        upload_headers_[now_ms - kMaxCommitDelayMs / 3][gateway].spool_end >
            header.spool_end + kMinItemCount) {
      add_violation("spool not freed", fmt::format("gateway {} at {} s", gateway, now_ms / 1000));
    }
  }
}

// The fault of one historian delays no order for long, and no fault loses a lockout that has been confirmed.
void GroupChecker::check_operators() {
  const std::vector<GroupOperators::Client>& clients = group_.get_operators().get_clients();
  const int64_t end_ms = convert_to_ms(city_.model.options.duration_s);
  for (auto client = clients.begin(); client != clients.end(); ++client) {
    const int64_t start_ms = client->start_ms.value_or(end_ms);
    if (start_ms + kMaxLatchDelayMs > end_ms || client->is_interrupted) {
      continue;
    }
    const std::string name = fmt::format("order {} from {} s", client->order_id, start_ms / 1000);
    const bool has_one_fault = count_faults(start_ms - kRecoveryMs, start_ms + kMaxLatchDelayMs) <= 1 &&
                               !has_site_fault(start_ms - 2 * kRecoveryMs, start_ms + kMaxLatchDelayMs);
    const bool is_lockout = client->event->action == OperatorAction::kLockout;
    if (has_one_fault &&
        client->settled_ms.value_or(INT64_MAX) > start_ms + (is_lockout ? kMaxConfirmationMs : kRecoveryMs)) {
      add_violation("not confirmed in time", name);
    }
    // A full PLC is the only cause for which a historian may refuse a lockout, and no mix fills one.
    if (is_lockout && !client->refusal.empty()) {
      add_violation("lockout refused", fmt::format("{}: {}", name, client->refusal));
    }
    // The owner's next order may end it before it arrives, and a full PLC has no word for it.
    const bool has_successor = std::any_of(std::next(client), clients.end(), [&](const auto& later) {
      const OperatorEvent& event = *later.event;
      return event.site == client->event->site && event.actuator_index == client->event->actuator_index &&
             (event.owner.empty() ? event.by : event.owner) == client->event->by &&
             (!has_one_fault || later.start_ms.value_or(INT64_MAX) <= start_ms + kMaxLatchDelayMs);
    });
    if (is_lockout && client->settled_ms && client->refusal.empty() && !has_successor &&
        models_.front().get_order(client->order_id).executed_ms >
            (has_one_fault ? start_ms + kMaxLatchDelayMs : end_ms)) {
      add_violation("lockout not latched", name);
    }
  }
}

void GroupChecker::compare_stores() {
  const auto read_log = [&](size_t index) {
    std::vector<std::tuple<SiteIndex, Record, int64_t>> log;
    HistorianReader(group_.get_store_path(index))
        .get_database()
        .scan_records({}, [&](const StoredRecord& stored) {
          log.emplace_back(stored.site, stored.record, stored.volume_ml);
        });
    std::ranges::sort(log, {},
                      [](const auto& row) { return std::pair(std::get<0>(row), std::get<1>(row).key); });
    return log;
  };
  const std::vector first_log = read_log(0);
  std::map<std::pair<SiteIndex, uint32_t>, OrderState> final_states;
  for (size_t index = 0; index < group_.get_size(); ++index) {
    const std::vector log = read_log(index);
    if (const auto [first, other] = std::ranges::mismatch(first_log, log);
        first != first_log.end() || other != log.end()) {
      const auto& [site, record, volume_ml] = other != log.end() ? *other : *first;
      add_violation("stores differ", fmt::format("historian {} at record {}.{} of site {}", index,
                                                 record.key.epoch, record.key.sequence, site));
    }
    const std::vector orders = HistorianReader(group_.get_store_path(index)).read_orders();
    for (const StoredOrder& order : orders) {
      const auto is_executed = [](OrderState state) { return state == OrderState::kAcknowledged; };
      if (order.is_final() &&
          is_executed(final_states.try_emplace({order.site, order.id}, order.state).first->second) !=
              is_executed(order.state)) {
        add_violation("final states differ", fmt::format("order {} at historian {}", order.id, index));
      }
    }
    for (const std::string& line : models_[index].finish_checks(orders)) {
      add_violation("the model of orders", fmt::format("historian {}: {}", index, line));
    }
  }
}

std::vector<std::string> GroupChecker::finish_checks() {
  for (size_t index = 0; index < group_.get_size(); ++index) {
    models_[index].check_stored_orders(INT64_MAX,
                                       HistorianReader(group_.get_store_path(index)).read_orders());
  }
  check_operators();
  check_answers();
  compare_stores();
  std::vector<std::string> lines;
  lines.reserve(violations_.size());
  for (const auto& [kind, details] : violations_) {
    lines.push_back(fmt::format("{}: {}", kind, details));
  }
  if (!lines.empty()) {
    lines.back() += fmt::format(" ({})", group_.describe_faults());
  }
  return lines;
}

}  // namespace stormmesh::test
