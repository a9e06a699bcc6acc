#include "operations/dashboard/live_state_reader.h"

#include <chrono>
#include <thread>

#include "services/historian/store/database.h"

namespace stormmesh {
namespace {

constexpr std::chrono::milliseconds kProbePeriod{100};

double read_monotonic_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace

LiveState LiveStateReader::read_state() {
  std::optional<LiveState> state;
  // While the heartbeat's age is unknown: the heartbeat, and until when the next one is awaited.
  std::optional<std::pair<int64_t, double>> probe;
  const auto read = [&](const HistorianReader& reader) {
    // Another historian's heartbeat may be earlier without being an old copy.
    if (const StoreLocation& location = reader.get_database().get_location(); location != location_) {
      location_ = location;
      heartbeat_monitor_ = {};
    }
    const int64_t heartbeat_ms = reader.read_completeness().heartbeat_ms;
    const std::optional<LiveClock> clock = source_.read_clock();
    const double now_s = read_monotonic_s();
    Liveness liveness{.time_ms = heartbeat_ms};
    if (clock && clock->has_started) {
      if (!heartbeat_monitor_.add_reading(now_s, heartbeat_ms, *clock) && !probe) {
        probe = {heartbeat_ms, now_s + HeartbeatMonitor::get_probe_timeout_s(*clock)};
      }
      if (probe && heartbeat_ms == probe->first && now_s < probe->second) {
        return;
      }
      liveness = heartbeat_monitor_.assess_liveness(now_s, *clock);
    }
    state = read_live_state(reader, source_.get_city(), clock, liveness,
                            source_.find_deployment_id().has_value());
    state->permits = permit_reader_.read_permits(reader, state->statuses);
  };
  try {
    for (store_reader_.read_snapshot(read); !state; store_reader_.read_snapshot(read)) {
      std::this_thread::sleep_for(kProbePeriod);
    }
    return *std::move(state);
  } catch (const std::runtime_error& error) {
    return {.problem = error.what()};
  }
}

}  // namespace stormmesh
