// One site's controller: a deterministic state machine with no I/O and no timer of its own.
// Constructing it is a boot. A host, or a board support package, feeds it samples and frames.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "controller/actuator_bank.h"
#include "controller/alarm_log.h"
#include "controller/arena.h"
#include "controller/control/control_law.h"
#include "controller/event_log/event_log.h"
#include "controller/event_log/spill_logger.h"
#include "controller/event_log/uplink.h"
#include "controller/idle_range.h"
#include "controller/mesh/mesh.h"
#include "controller/platform.h"
#include "controller/safety/sensor_monitor.h"
#include "protocol/frame_size.h"
#include "protocol/prefetch.h"

namespace stormmesh {

class Controller {
 public:
  // `epoch` and `synced_key` come from the I/O module; see EventLog. After each cycle the host stores
  // get_log().get_last_key() there.
  Controller(const SiteConfig& config, Platform& platform, ControllerMemory& memory, Instant now,
             uint32_t epoch, RecordKey synced_key = {});
  Controller(const Controller&) = delete;
  Controller& operator=(const Controller&) = delete;

  // Samples must come in the order in which they were taken; some may be missing.
  CycleResult handle_sample(Instant now, Instant sampled_at, const Sample& sample) {
    const bool is_plausible = sensor_monitor_.check_reading(sample.depth_m);
    if (is_plausible && idle_range_.contains(sample) && get_wall_offset_ms(sample) == wall_offset_ms_) {
      return {.was_idle = true};
    }
    return run_cycle(now, sampled_at, sample, is_plausible);
  }

  // `waited` is the time since the sender built the frame, pauses included.
  void handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload, Duration waited) {
    idle_range_.cancel();
    if (!payload.empty() && (payload[0] & kUplinkFlag) != 0) {
      uplink_.handle_frame(now, neighbour_index, payload, waited);
    } else {
      mesh_.handle_frame(now, neighbour_index, payload, waited);
    }
  }

  void handle_backhaul(Instant now, std::span<const uint8_t> message) {
    idle_range_.cancel();
    uplink_.handle_backhaul(now, message);
  }

  // Instant::max() if there is nothing to send. Any other call may change it.
  Instant get_next_transmit_time() const {
    return std::min(mesh_.get_next_transmit_time(), uplink_.get_next_transmit_time());
  }

  // The radio calls this in the site's first slot from the transmit time on, and broadcasts the
  // payload unless its size is 0. Control outranks the uplink.
  size_t build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload) {
    idle_range_.cancel();
    const size_t size = mesh_.get_next_transmit_time() <= now ? mesh_.build_frame(now, payload) : 0;
    return size == 0 && uplink_.get_next_transmit_time() <= now ? uplink_.build_frame(now, payload) : size;
  }

  // Whether the next sample is likely to be idle, or to bring a decision. Both read only the first cache
  // line.
  bool is_idle_at(int64_t time_ms) const { return time_ms < idle_range_.end_ms; }
  bool is_decision_due(int64_t time_ms) const { return time_ms >= next_decision_ms_; }
  // What every frame and every cycle that is not idle reads. Each part keeps those members first.
  [[gnu::always_inline]] void prefetch_frame_state() const {
    prefetch_bytes<sizeof(Mesh) - (kMaxNeighbours - 2) * sizeof(Branch)>(&mesh_);
    prefetch_bytes<kCacheLineSize>(&uplink_);
  }
  // What such a cycle reads besides.
  [[gnu::always_inline]] void prefetch_cycle_state(int64_t time_ms) const {
    __builtin_prefetch(&alarms_);
    prefetch_bytes<sizeof(ControlLaw)>(&law_);
    prefetch_bytes<kCacheLineSize>(&log_);
    if (next_decision_ms_ != INT64_MAX) {
      prefetch_bytes<kCacheLineSize * 3 / 2>(&actuators_);
    }
    if (is_decision_due(time_ms)) {
      __builtin_prefetch(&uplink_.get_standing_order(0));
    }
    prefetch_bytes<kCacheLineSize / 4>(&spill_logger_);
  }

  // For the hosts' traces and statistics.
  const Mesh& get_mesh() const { return mesh_; }
  const EventLog& get_log() const { return log_; }

 private:
  // In a payload's first byte.
  static constexpr uint8_t kUplinkFlag = 0x80;

  static int64_t get_wall_offset_ms(const Sample& sample) { return sample.wall_time_ms - sample.time_ms; }

  CycleResult run_cycle(Instant now, Instant sampled_at, const Sample& sample, bool is_plausible);
  void update_idle_range(const Sample& sample);
  void watch_site(const Sample& sample, bool is_plausible);
  CycleResult decide(const DecisionBasis& basis);
  void set_mode(OperatingMode mode, int64_t time_ms);
  SiteCondition get_condition() const;

  // An idle cycle touches only these, which fill one cache line.
  SensorMonitor sensor_monitor_;
  IdleRange idle_range_;
  int64_t wall_offset_ms_ = kNeverMs;  // Until the first sample.
  int64_t next_decision_ms_;           // Never, at a site without actuators.

  const SiteConfig& config_;
  Platform& platform_;
  uint32_t implausible_count_ = 0;
  OperatingMode mode_;
  bool is_mode_logged_ = false;
  AlarmLog alarms_;
  ControlLaw law_;
  Mesh mesh_;
  EventLog log_;
  Uplink uplink_;
  ActuatorBank actuators_;
  SpillLogger spill_logger_;
};

// So that it fits the RAM of a small Cortex-M4.
static_assert(sizeof(Controller) < size_t{32} * 1024);

}  // namespace stormmesh
