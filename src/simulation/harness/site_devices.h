// The modelled devices of one site: a drifting clock, the radio, a disk that can tear, the site's faults and
// the observer that keeps the evidence. It does no I/O and reads no clock. The simulator runs a SiteLoop on
// them through SiteHost, and a cluster loads them into the controller program.
//
// Every time is on the I/O clock. A time earlier than one already passed counts as that later time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "core/node/devices.h"
#include "core/protocol/endpoint.h"
#include "model/radio/transmitter.h"
#include "platform/crypto/keys.h"
#include "simulation/harness/arena_pointer.h"
#include "simulation/harness/fault_schedule.h"
#include "simulation/harness/lease_tracer.h"
#include "simulation/harness/site_clock.h"
#include "simulation/harness/site_disk.h"
#include "simulation/harness/site_receiver.h"
#include "simulation/harness/site_statistics.h"
#include "simulation/harness/wet_weather.h"

namespace stormmesh {

// Plain data, so a controller's process needs no city. All that it refers to outlives the SiteDevices.
struct SiteSetup {
  const SiteConfig* config = nullptr;
  RadioConfig radio;
  std::span<const SiteFaultEvent> fault_events;
  SiteKeyRing keys;
  uint64_t seed = 0;           // The scenario's.
  int64_t end_ms = INT64_MAX;  // The first sample from this time on decommissions the controller.
};

// What a host knows of a site across its boots. Trivially copyable, so it can live in a mapped file.
struct SiteHistory {
  LeaseTracer leases;
  int64_t inlet_sample_ms =
      0;  // Of the newest downstream state from the plant inlet that a decision has had.
};

class SiteOutput {
 public:
  // To every radio neighbour. The payload lasts until the frame's arrival.
  virtual void send_frame(SiteIndex site, const FrameView& frame) = 0;
  virtual void send_command(SiteIndex site, const Command& command, int64_t now_ms) = 0;
  // To the I/O module, after a cycle that finds a newer durable record.
  virtual void send_synced_key(SiteIndex site, RecordKey key) = 0;
  virtual void send_backhaul(SiteIndex site, Channel channel, std::span<const uint8_t> message) = 0;
  virtual void record(const OfferRow& row) = 0;
  virtual void record(const AllocationRow& row) = 0;
  virtual void record(const HandoverRow& row) = 0;
  virtual void record(const UnsyncedCommandRow& row) = 0;
  virtual void record(const DiskDamageRow& row) = 0;

 protected:
  ~SiteOutput() = default;
};

// What the sites that one thread runs have in common.
struct HostContext {
  SiteOutput& output;
  SiteStatistics& statistics;
  WetWeather weather;
  FrameStore frames;
  bool skips_idle_samples = true;  // See RunOptions.
};

// The parts of a site that its host lays out. They outlive the SiteDevices.
struct SiteParts {
  HostContext& context;
  DiskMedium& medium;
  SiteHistory& history;
  SiteReceiver& receiver;
};

class SiteDevices {
 public:
  // Fault events up to `start_ms`, excluded, set the state but have no other effect: they belong to an
  // earlier process.
  SiteDevices(const SiteSetup& setup, const SiteParts& parts, Arena& arena, int64_t start_ms);
  SiteDevices(const SiteDevices&) = delete;
  SiteDevices& operator=(const SiteDevices&) = delete;

  // A fault has killed the controller and is still in force.
  bool is_down() const {
    return get_faults().is_down || (cold_->has_crashed_at_step && get_faults().crash_step);
  }
  const ControllerFaults& get_faults() const { return cold_->faults; }
  // The time of the next event, or INT64_MAX. Any other call may change it.
  int64_t get_wake_time_ms() const {
    return std::min({receiver_.inbox.get_next_arrival_ms(), transmit_ms_, timer_ms_});
  }
  bool is_expecting_downstream_state() const { return expects_downstream_state_; }

 protected:
  // What an ordinary cycle or frame does not touch.
  struct ColdState {
    ColdState(const SiteSetup& site_setup, DiskMedium& medium);

    SiteDisk disk;
    // A file of that disk, so the same faults destroy it.
    std::unique_ptr<MemoryMedium> boot_count_disk = std::make_unique<MemoryMedium>();
    SiteSetup setup;  // Its fault events are those still to come.
    Random random;
    int32_t crystal_drift_ppm = 0;
    ControllerFaults faults;
    bool has_crashed_at_step = false;
    std::vector<Command> paused_commands;
  };

  // For HandoverRow. Each decision updates it.
  struct DecisionHistory {
    int64_t last_boot_ms = 0;
    int64_t last_decision_ms = 0;
    int64_t last_interruption_ms = 0;
    int64_t last_handover_row_ms = kNeverMs;
    int64_t last_denial_ms = kNeverMs;  // Of a decision whose permit allowed no storage.
    PermitState last_denial = PermitState::kNotNeeded;
  };

  // See node/devices.h.
  Disk& get_disk() { return cold_->disk; }
  Instant read_time() const { return clock_.read_at(now_ms_); }
  void send_command(const Command& command);
  void store_synced_key(RecordKey key);
  std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() { return context_.frames.get_free_payload(); }
  void transmit_frame(Instant built_at, std::span<const uint8_t> payload);
  void observe_cycle(const Controller& controller, const CycleResult& result);
  void observe_traffic(const Controller& controller) {
    if (controller.get_mesh().get_lease_version() != lease_version_) {
      trace_leases(controller);
    }
  }

  // Gives the clock a new origin. Call it before the controller of `epoch` is constructed.
  void start_boot(uint32_t epoch);
  void trace_leases(const Controller& controller);
  // The true age of the newest downstream state from the plant inlet; the run's age if there has been none.
  // `controller` is null while it is dead or paused.
  int64_t measure_news_age_ms(const Controller* controller, int64_t now_ms) const;

  // The next frame of the inbox, or empty if it has collided.
  std::optional<std::pair<FrameView, uint8_t>> pop_frame() {
    const ReceivedFrame& received = receiver_.inbox.pop();
    const FrameView frame = received.get_view();
    if (receiver_.channel.survives(frame.slot_ms)) {
      return std::pair(frame, received.get_neighbour_index());
    }
    ++context_.statistics.collision_count;
    return std::nullopt;
  }
  // Any call into the controller may change the time at which it asks to transmit.
  void follow_transmit_time(const Controller& controller) {
    if (controller.get_next_transmit_time() != transmit_request_) {
      schedule_transmission(controller, now_ms_);
    }
  }
  void schedule_transmission(const Controller& controller, int64_t earliest_ms);

  // Call at `timer_ms_`. `controller` is null if there is none. Returns whether a fault has killed it.
  bool run_timers(const Controller* controller);
  // These two bracket a cycle under faults. The second returns whether the cycle has crashed the controller.
  Sample begin_faulty_cycle(const Sample& sample);
  bool end_faulty_cycle();

  int64_t now_ms_;
  int64_t transmit_ms_ = INT64_MAX;
  int64_t timer_ms_ = INT64_MAX;        // The next fault event or lease expiry.
  int64_t fault_event_ms_ = INT64_MAX;  // The next one.
  Instant transmit_request_ = Instant::max();
  SiteClock clock_;
  uint32_t epoch_ = 0;
  uint32_t lease_version_ = 0;
  int64_t end_ms_;
  SiteIndex site_;
  bool has_fault_events_;
  bool expects_downstream_state_;
  HostContext& context_;
  SiteHistory& history_;
  SiteReceiver& receiver_;
  ArenaPointer<ColdState> cold_;
  Transmitter transmitter_;
  DecisionHistory decisions_;

 private:
  void count_decision(const Controller& controller, const CycleResult& result);
  void trace_handover(const CycleResult& result);
  void update_timer() { timer_ms_ = std::min(history_.leases.get_next_expiry_ms(), fault_event_ms_); }
  // These are in site_faults.cpp.
  void find_next_fault_event();
  void set_faults(const ControllerFaults& faults);
  void kill(bool loses_power);
};

// Whether the site's decisions should rest on downstream state from downstream.
inline bool expects_downstream_state(const SiteConfig& config) {
  return !config.actuators.empty() && config.mode != SiteMode::kLocal && config.parent_index != kNoNeighbour;
}

// Applies `event` to the durable disk of `site`, and returns whether that may have destroyed records.
// SiteDevices calls it, and so does a launcher for the events that pass while a site has no process.
bool apply_disk_fault(DiskMedium& medium, const FaultEvent& event, SiteIndex site, uint64_t seed);

}  // namespace stormmesh
