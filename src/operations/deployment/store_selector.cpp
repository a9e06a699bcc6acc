#include "operations/deployment/store_selector.h"

#include <algorithm>
#include <tuple>

#include "core/protocol/status_frame.h"
#include "services/historian/historian_reader.h"
#include "services/historian/ingest/clock_vote.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kReadingPeriod{1};
// In real time. It is below the time after which the dashboard calls a historian stopped.
constexpr std::chrono::seconds kCommitTimeout{4};
// A historian that lacks newer statuses of more than one site in this many is cut off from a gateway. Fewer
// may be lost messages, unless it finds those sites unreachable.
constexpr size_t kStaleSiteDivisor = 10;

std::optional<StoreHealth> read_health(const StoreLocation& location, uint32_t deployment_id) {
  try {
    HistorianReader reader(location);
    reader.begin_snapshot();
    check_deployment_id(reader.get_database(), deployment_id);
    const Completeness completeness = reader.read_completeness();
    StoreHealth health{.heartbeat_ms = completeness.heartbeat_ms,
                       .is_catching_up = completeness.is_catching_up};
    const std::vector<SiteStatus> statuses = reader.read_statuses();
    const std::vector<ClockStep> leads = read_last_leads(reader.get_database(), statuses.size());
    for (auto lead = leads.begin(); const SiteStatus& status : statuses) {
      health.status_times_ms.push_back(status.time_ms ? *status.time_ms + status.clock_lead_ms : 0);
      health.agreeing_clock_count +=
          status.time_ms && is_lead_explained(status.clock_lead_ms, lead->step_ms) ? 1 : 0;
      ++lead;
      health.is_unreachable.push_back(status.reachability != Reachability::kReachable);
    }
    return health;
  } catch (const std::runtime_error&) {
    return std::nullopt;  // The reader reports why, if no other store is better.
  }
}

bool lacks_statuses(const StoreHealth& store, const StoreHealth& other) {
  const size_t site_count = std::min(store.status_times_ms.size(), other.status_times_ms.size());
  size_t stale_count = 0;
  for (size_t site = 0; site < site_count; ++site) {
    stale_count += other.status_times_ms[site] - store.status_times_ms[site] > kFastStatusPeriodMs ? 1 : 0;
  }
  return stale_count * kStaleSiteDivisor > site_count;
}

// The sites that `store` finds unreachable, and from which `other` has heard since.
size_t count_missed_sites(const StoreHealth& store, const StoreHealth& other) {
  size_t count = 0;
  for (size_t site = 0; site < std::min(store.is_unreachable.size(), other.is_unreachable.size()); ++site) {
    count += store.is_unreachable[site] && !other.is_unreachable[site] &&
                     other.status_times_ms[site] > store.status_times_ms[site]
                 ? 1
                 : 0;
  }
  return count;
}

// It has stopped, or its clock is behind.
bool has_older_heartbeat(const StoreHealth& store, const StoreHealth& other, double clock_speed) {
  return static_cast<double>(other.heartbeat_ms - store.heartbeat_ms) >
         clock_speed * std::chrono::duration<double, std::milli>(kCommitTimeout).count();
}

}  // namespace

// The heartbeats are on different clocks, so between running historians they only break a tie.
size_t select_best_store(std::span<const std::optional<StoreHealth>> stores, size_t current_index,
                         double clock_speed, StoreUse use) {
  const auto compute_rank = [&](size_t index) {
    const std::optional<StoreHealth>& store = stores[index];
    bool is_older = false;
    bool is_cut_off = false;
    bool has_wrong_clock = false;
    size_t missed_count = 0;
    for (const std::optional<StoreHealth>& other : stores) {
      if (store && other && other->is_advancing == store->is_advancing) {
        is_older |= has_older_heartbeat(*store, *other, clock_speed);
        is_cut_off |= lacks_statuses(*store, *other);
        has_wrong_clock |= other->agreeing_clock_count > 2 * store->agreeing_clock_count &&
                           2 * other->agreeing_clock_count > other->status_times_ms.size();
        missed_count = std::max(missed_count, count_missed_sites(*store, *other));
      }
    }
    const bool has_stopped = store && !store->is_advancing;
    const bool is_live = use == StoreUse::kLiveState;
    return std::tuple(!store, has_stopped, has_stopped && is_older, is_live && is_cut_off,
                      store && store->is_catching_up, is_cut_off, missed_count, has_wrong_clock, is_older,
                      index != current_index);
  };
  size_t best_index = 0;
  for (size_t index = 1; index < stores.size(); ++index) {
    best_index = compute_rank(index) < compute_rank(best_index) ? index : best_index;
  }
  return best_index;
}

StoreSelector::StoreSelector(const Deployment& deployment, StoreUse use)
    : historian_indices_(deployment.list_historian_indices()),
      deployment_id_(deployment.get_record().deployment_id),
      clock_speed_(deployment.get_record().calendar.clock_speed),
      use_(use),
      stores_(historian_indices_.size()),
      change_times_(historian_indices_.size()),
      has_advanced_(historian_indices_.size()) {
  for (const size_t index : historian_indices_) {
    locations_.push_back(deployment.load_store_location(index));
  }
  for (size_t index = 0; index < locations_.size() && locations_.size() > 1; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop) { monitor_store(stop, index); });
  }
  std::unique_lock lock(mutex_);
  const auto has_all_readings = [this] { return reading_count_ == threads_.size(); };
  condition_.wait_for(lock, kCommitTimeout, has_all_readings);
  // A silent first host of a URI delays each connection by longer. Only a live reader selects again later.
  condition_.wait(lock, [&] {
    return has_all_readings() || (use_ == StoreUse::kLiveState &&
                                  std::ranges::any_of(stores_, &std::optional<StoreHealth>::has_value));
  });
  condition_.wait_for(lock, kCommitTimeout, [this] { return !has_lagging_store(); });
}

// Whether a store has an older heartbeat than another, and one of the two has not been seen to advance.
bool StoreSelector::has_lagging_store() const {
  for (size_t index = 0; index < stores_.size(); ++index) {
    for (size_t other_index = 0; other_index < stores_.size(); ++other_index) {
      const std::optional<StoreHealth>& store = stores_[index];
      const std::optional<StoreHealth>& other = stores_[other_index];
      if (store && other && has_older_heartbeat(*store, *other, clock_speed_) &&
          !(has_advanced_[index] && has_advanced_[other_index])) {
        return true;
      }
    }
  }
  return false;
}

void StoreSelector::monitor_store(const std::stop_token& stop, size_t index) {
  for (bool is_first = true; !stop.stop_requested(); is_first = false) {
    std::optional<StoreHealth> health = read_health(locations_[index], deployment_id_);
    std::unique_lock lock(mutex_);
    if (health &&
        (!stores_[index] || stores_[index].value_or(StoreHealth{}).heartbeat_ms != health->heartbeat_ms)) {
      change_times_[index] = std::chrono::steady_clock::now();
      has_advanced_[index] = stores_[index].has_value();
    }
    stores_[index] = std::move(health);
    reading_count_ += is_first ? 1 : 0;
    condition_.notify_all();
    condition_.wait_for(lock, stop, kReadingPeriod, [] { return false; });
  }
}

size_t StoreSelector::select_store_index() {
  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < stores_.size(); ++index) {
    if (std::optional<StoreHealth>& store = stores_[index]) {
      store->is_advancing = std::chrono::steady_clock::now() < change_times_[index] + kCommitTimeout;
    }
  }
  return current_index_ = select_best_store(stores_, current_index_, clock_speed_, use_);
}

size_t StoreSelector::select_historian_index() { return historian_indices_[select_store_index()]; }

StoreLocation StoreSelector::select_location() { return locations_[select_store_index()]; }

}  // namespace stormmesh
