#include "fault_search/historian_observer.h"

#include <fmt/format.h>

#include <algorithm>

#include "services/historian/replication/replicated_keys.h"
#include "simulation/harness/run_options.h"

namespace stormmesh::test {

bool steps_io_clocks(const Scenario& scenario) {
  return models_field_devices(scenario) &&
         std::ranges::count(scenario.faults, FaultKind::kClockJump, &Fault::kind) > 0;
}

void HistorianObserver::read_historian(int64_t now_ms) {
  if (!exists(path_)) {
    return;
  }
  const HistorianReader historian(path_);
  for (auto& [id, history] : orders_) {
    history.is_stored = false;
  }
  std::map<uint32_t, OrderState> states;
  const std::vector<StoredOrder> stored_orders = historian.read_orders();
  model_.check_stored_orders(now_ms, stored_orders);
  for (const StoredOrder& order : stored_orders) {
    states[order.id] = order.state;
    const bool is_first_answer = !orders_.contains(order.id);
    OrderHistory& history = orders_[order.id];
    history.last_pending_ms =
        is_first_answer || order.state == OrderState::kPending ? now_ms : history.last_pending_ms;
    history.is_stored = true;
    history.state = order.state;
    history.refused_ms = history.was_refused ? history.refused_ms : now_ms;
    history.refusal = history.was_refused ? history.refusal : order.refusal;
    history.was_refused |= order.state == OrderState::kRefused;
    history.was_anonymous |= order.author.empty();
    history.was_confirmed |= order.is_replicated();
    history.earliest_expiry_ms = std::min(history.earliest_expiry_ms, order.expires_at_ms);
    history.latest_expiry_ms = std::max(history.latest_expiry_ms, order.expires_at_ms);
    if (order.state == OrderState::kAcknowledged) {
      const int64_t shown_ms = are_site_dates_true_ ? order.acknowledged_ms.value_or(now_ms) : now_ms;
      history.acknowledged_ms = std::min({history.acknowledged_ms, shown_ms, now_ms});
      if (!is_site_latch(order.id)) {  // Its id is not unique in the city.
        acknowledged_order_sites_[order.id] = order.site;
      }
    }
  }

  const Completeness completeness = historian.read_completeness();
  // A heartbeat that stands still tells a client that the historian is down. It may move either way.
  const bool is_live = completeness.heartbeat_ms != heartbeat_ms_ && !schedule_.is_historian_down(now_ms) &&
                       !schedule_.is_historian_down(now_ms - kSamplePeriod.count());
  heartbeat_ms_ = completeness.heartbeat_ms;
  const auto claims_complete = [&](size_t site) {
    return is_live && !std::ranges::binary_search(completeness.lacking_sites, site);
  };
  for (const auto& [id, site] : acknowledged_order_sites_) {
    if (claims_complete(site) && !(states.contains(id) && states[id] == OrderState::kAcknowledged)) {
      add_stale_answer(site, now_ms,
                       fmt::format("at {} s, order {} had been acknowledged, but was {}", now_ms / 1000, id,
                                   states.contains(id) ? get_order_state_name(states[id]) : "missing"));
    }
  }
  const std::vector<std::vector<MeterLedger>> ledgers = historian.read_ledgers();
  spills_ml_.resize(ledgers.size());
  counted_ml_.resize(ledgers.size());
  for (size_t site = 0; site < ledgers.size(); ++site) {
    int64_t spill_ml = 0;
    int64_t counted_ml = 0;
    for (const MeterLedger& ledger : ledgers[site]) {
      spill_ml += ledger.total_ml;
      counted_ml += ledger.total_ml + ledger.suspect_ml;
    }
    const auto check_total = [&](int64_t total_ml, int64_t& max_total_ml) {
      if (claims_complete(site) && total_ml < max_total_ml) {
        add_stale_answer(site, now_ms,
                         fmt::format("at {} s, the spill of site {} had fallen from {} ml to {} ml",
                                     now_ms / 1000, site, max_total_ml, total_ml));
      }
      max_total_ml = std::max(max_total_ml, total_ml);
    };
    check_total(counted_ml, counted_ml_[site]);
    if (!can_doubt_volume(site, now_ms)) {
      check_total(spill_ml, spills_ml_[site]);
    }
  }
  read_final_keys(historian, ledgers.size(), now_ms);
}

void HistorianObserver::add_stale_answer(SiteIndex site, int64_t now_ms, std::string text) {
  const bool follows_store_loss = std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
    return (fault.kind == FaultKind::kHistorianDiskLoss || fault.kind == FaultKind::kHistorianDiskRollback) &&
           convert_to_ms(fault.start_s) <= now_ms;
  });
  stale_answers_.push_back({site, std::move(text), follows_store_loss});
}

// Of the historian, the backhaul or a gateway.
bool HistorianObserver::has_replication_fault(int64_t start_ms, int64_t end_ms) const {
  return std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
    return convert_to_ms(fault.start_s) <= end_ms &&
           convert_to_ms(fault.start_s + fault.duration_s) >= start_ms &&
           (!takes_sites(fault.kind) || std::ranges::any_of(fault.sites, [&](SiteIndex site) {
             return model_.get_city().sites[site].is_gateway;
           }));
  });
}

// Only a wrong value may make a measured volume suspect, or a wrap onto 0 with an outage after it.
bool HistorianObserver::can_doubt_volume(SiteIndex site, int64_t now_ms) const {
  return std::ranges::any_of(scenario_.faults, [&](const Fault& fault) {
    return convert_to_ms(fault.start_s) <= now_ms && std::ranges::binary_search(fault.sites, site) &&
           (is_meter_fault(fault.kind) || scenario_.meters.range_m3 > 0);
  });
}

void HistorianObserver::read_final_keys(const HistorianReader& historian, size_t site_count, int64_t now_ms) {
  // With the historian and the gateways up for this long, the replicas have been repaired.
  constexpr int64_t kRepairMs = 300'000;
  // A simulation replicates a commit when the next one starts. The records that were visible a minute before
  // that count as final, whatever the store shows.
  const int64_t due_ms = now_ms - RunOptions().commit_period_ms - 60'000;
  recent_keys_.erase(recent_keys_.begin(), recent_keys_.lower_bound(due_ms));
  const bool is_replication_due =
      recent_keys_.contains(due_ms) && !has_replication_fault(due_ms - kRepairMs, now_ms);
  const std::vector<KeySet> stored_keys = historian.get_database().get_records().read_key_sets(site_count);
  const std::vector<RecordKey> last_keys = read_replicated_keys(historian.get_database(), site_count);
  final_keys_.resize(site_count);
  has_final_records_.resize(site_count);
  for (size_t site = 0; site < site_count; ++site) {
    for (const auto& [first, last] : stored_keys[site].get_ranges()) {
      if (first <= last_keys[site]) {
        final_keys_[site].insert(KeyRange{first, std::min(last, last_keys[site])});
      }
    }
    if (is_replication_due) {
      final_keys_[site].insert(recent_keys_[due_ms][site]);
    }
    has_final_records_[site] =
        last_keys[site] != RecordKey{} && !stored_keys[site].find_missing_keys(final_keys_[site]);
  }
  recent_keys_[now_ms] = stored_keys;
}

std::vector<std::string> HistorianObserver::list_stale_answers(
    const std::set<SiteIndex>& excused_sites) const {
  std::vector<std::string> lines;
  for (const StaleAnswer& answer : stale_answers_) {
    if (!answer.follows_store_loss || !excused_sites.contains(answer.site)) {
      lines.push_back(answer.text);
    }
  }
  return lines;
}

}  // namespace stormmesh::test
