// One site apart from its I/O module: the controller, its clock, radio and disk, the site's faults and
// what the host measures. It does no I/O and reads no clock, so both hosts run it unchanged:
//
//   boot() whenever needs_boot();  hear() for each frame of a neighbour;  handle_sample() and
//   handle_backhaul() as they arrive;  run_until() no later than get_wake_time_ms()
//
// Every time is on the I/O clock. A time earlier than one already passed counts as that later time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "controller/controller.h"
#include "historian/order_signature.h"
#include "radio/radio.h"
#include "runtime/fault_schedule.h"
#include "runtime/frame_inbox.h"
#include "runtime/lease_tracer.h"
#include "runtime/site_clock.h"
#include "runtime/site_disk.h"
#include "runtime/site_statistics.h"
#include "runtime/wet_weather.h"

namespace stormmesh {

// Plain data, so a controller's process needs no city. All that it refers to outlives the SiteHost.
struct SiteSetup {
  const SiteConfig* config = nullptr;
  RadioConfig radio;
  std::span<const RadioLink> links;
  std::span<const SiteFaultEvent> fault_events;
  std::span<const LinkFault> link_faults;
  std::span<const TimeInterval> wet_intervals;
  OrderKey order_key{};
  uint64_t seed = 0;  // The scenario's.
};

// What a host knows of a site across its boots. Trivially copyable, so it can live in a mapped file.
struct SiteObservations {
  LeaseTracer leases;
  int64_t inlet_sample_ms = 0;  // Of the newest news from the plant inlet that a decision has had.
  SiteStatistics statistics;
};

// What never changes about the way that a site hears one of its links.
struct LinkFilter {
  uint16_t link_index = 0;
  uint8_t neighbour_index = kNoNeighbour;
  uint8_t address_mask = 0;
  bool has_faults = false;
};

class SiteOutput {
 public:
  // To every radio neighbour.
  virtual void send_frame(SiteIndex site, const Frame& frame) = 0;
  virtual void send_command(SiteIndex site, const Command& command, int64_t now_ms) = 0;
  // To the I/O module, after a cycle that finds a newer durable record.
  virtual void send_synced_key(SiteIndex site, RecordKey key) = 0;
  virtual void send_backhaul(SiteIndex site, std::span<const uint8_t> message) = 0;
  virtual void record(const OfferRow& row) = 0;
  virtual void record(const HoldingRow& row) = 0;
  virtual void record(const UnsyncedCommandRow& row) = 0;
  virtual void record(const DiskDamageRow& row) = 0;

 protected:
  ~SiteOutput() = default;
};

class SiteHost final : private Platform {
 public:
  // Fault events up to `start_ms`, excluded, set the state but have no other effect: they belong to an
  // earlier process. The first SiteHost of a site initialises `observations`, which start as {}.
  SiteHost(const SiteSetup& setup, DiskMedium& medium, SiteObservations& observations, int64_t start_ms = 0);
  SiteHost(const SiteHost&) = delete;
  SiteHost& operator=(const SiteHost&) = delete;

  // Call before any function below.
  void set_output(SiteOutput& output) { output_ = &output; }
  // The sites of one thread may share these two, which then stay in its cache. The news ages no longer
  // go to the observations.
  void share_storage(FramePool& frame_pool, AgeHistogram& news_ages) {
    frame_pool_ = &frame_pool;
    news_ages_ = &news_ages;
  }

  // A fault has killed the controller and is still in force.
  bool is_down() const { return faults_.is_down || (has_crashed_at_step_ && faults_.crash_step); }
  bool needs_boot() const { return !is_running_ && !controller_ && !is_down() && !faults_.is_paused; }
  // `epoch` and `synced_key` come from the I/O module.
  void boot(int64_t now_ms, uint32_t epoch, RecordKey synced_key);

  // Takes note of a neighbour's transmission, before or after its arrival time. Frames of different
  // links may come in any order.
  void hear(size_t link_index, const Frame& frame) { hear(get_link_filter(link_index), frame); }
  // The same, for a host that keeps the filters. Returns whether the frame is on its way to the controller.
  bool hear(LinkFilter filter, const Frame& frame) {
    if ((frame.bytes[0] & filter.address_mask) == 0) {
      radio_.overhear(frame.slot_ms, frame.size);
      return false;
    }
    if (filter.has_faults) [[unlikely]] {
      apply_link_faults(filter.link_index, frame.slot_ms);
    }
    if (!radio_.hear(filter.link_index, frame.slot_ms, frame.size)) {
      return false;
    }
    inbox_.push(frame, filter.neighbour_index, *frame_pool_);
    return true;
  }
  LinkFilter get_link_filter(size_t link_index) const;

  // Returns whether the controller's heartbeat goes out.
  bool handle_sample(int64_t now_ms, const Sample& sample) {
    run_until(now_ms);
    const CycleResult result =
        has_fault_events_ || !is_running_ ? run_faulty_cycle(sample) : run_cycle(sample);
    if (!result.was_idle && is_running_) {
      finish_cycle(result);
    }
    return result.has_heartbeat;
  }
  void handle_backhaul(int64_t now_ms, std::span<const uint8_t> message);

  // Applies the faults up to `end_ms`, included, and delivers and transmits the frames before it.
  void run_until(int64_t end_ms) {
    if (get_wake_time_ms() <= end_ms) {
      run_events(end_ms);
    }
    now_ms_ = std::max(now_ms_, end_ms);
  }
  // For a host that was frozen: whatever was due before `now_ms` happens at that time or later.
  void skip_until(int64_t now_ms);
  // The time of the next event, or INT64_MAX. Any other call may change it.
  int64_t get_wake_time_ms() const {
    return std::min({inbox_.get_next_arrival_ms(), transmit_ms_, timer_ms_});
  }

  // For a host of many sites. The first reads nothing; the others read only what the first has fetched.
  [[gnu::always_inline]] void prefetch_idle_state() const {
    __builtin_prefetch(this);
    __builtin_prefetch(&controller_);
  }
  [[gnu::always_inline]] void prefetch_frame_state() const {
    prefetch_bytes<kCacheLineSize + 1>(&transmit_request_);
    prefetch_bytes<sizeof(Radio)>(&radio_);
  }
  const FrameInbox& get_inbox() const { return inbox_; }
  // What hear() reads for a typical frame through `filter`.
  [[gnu::always_inline]] void prefetch_receiver(LinkFilter filter) const {
    __builtin_prefetch(&radio_);
    if (filter.address_mask != kUplinkFrameBit) {
      prefetch_bytes<2 * kCacheLineSize>(&radio_);
      __builtin_prefetch(this);
      prefetch_bytes<kCacheLineSize>(&inbox_);
    }
  }

  // Null while the controller is dead or paused.
  const Controller* find_running_controller() const { return is_running_ ? &*controller_ : nullptr; }
  const ControllerFaults& get_faults() const { return faults_; }
  // Whether the running controller has news that is fresh enough to use.
  bool has_news(int64_t now_ms) const {
    return controller_->get_mesh().get_view(clock_.read_at(now_ms)).has_news;
  }
  // The true age of the newest news from the plant inlet; the run's age if there has been none.
  int64_t measure_news_age_ms(int64_t now_ms) const;
  RadioStatistics get_radio_statistics() const { return radio_.get_statistics(); }
  // Adds the radio's counts since the last call to the observations.
  void collect_radio_statistics();

 private:
  Disk& get_disk() override { return disk_; }
  void send_command(const Command& command) override;
  void send_backhaul(std::span<const uint8_t> message) override;
  bool verify_order(const Order& order, const OrderTag& tag) override;

  CycleResult run_cycle(const Sample& sample) {
    const Instant now = clock_.read_at(now_ms_);
    return controller_->handle_sample(now, sample.time_ms == now_ms_ ? now : clock_.read_at(sample.time_ms),
                                      sample);
  }
  void finish_cycle(const CycleResult& result);
  void run_events(int64_t end_ms);
  void deliver(const ReceivedFrame& frame);
  void transmit();
  void follow_controller();
  void follow_leases();
  void schedule_transmission(int64_t earliest_ms);
  void count_decision(const CycleResult& result);
  void trace_leases();

  // These are in site_host_faults.cpp.
  void run_timers();
  void update_timer() { timer_ms_ = std::min(observations_.leases.get_next_expiry_ms(), fault_event_ms_); }
  void find_next_fault_event();
  void apply_fault(const SiteFaultEvent& event);
  void set_faults(const ControllerFaults& faults);
  void apply_link_faults(size_t link_index, int64_t slot_ms);
  void kill(bool loses_power);
  void resume();
  CycleResult run_faulty_cycle(const Sample& sample);

  // Ordered by how often they are used, because the simulator is bound by the cache.
  int64_t now_ms_;
  int64_t transmit_ms_ = INT64_MAX;
  int64_t timer_ms_ = INT64_MAX;  // The next fault event or lease expiry.
  SiteClock clock_;
  uint32_t lease_version_ = 0;
  SiteIndex site_;
  bool is_running_ = false;
  bool has_fault_events_;
  FrameInbox inbox_;  // Its first member ends the first cache line.
  Instant transmit_request_ = Instant::max();
  SiteOutput* output_ = nullptr;
  SiteObservations& observations_;
  FramePool* frame_pool_ = &own_frame_pool_;
  AgeHistogram* news_ages_;
  int64_t fault_event_ms_ = INT64_MAX;  // The next one.
  int64_t weather_change_ms_ = 0;
  RecordKey sent_synced_key_;
  uint32_t epoch_ = 0;
  bool expects_news_;
  bool is_wet_ = false;  // Until `weather_change_ms_`.
  alignas(kCacheLineSize) Radio radio_;
  alignas(kCacheLineSize) std::optional<Controller> controller_;

  SiteSetup setup_;                 // Its fault events are those still to come.
  std::vector<float> link_losses_;  // In force; empty at a site without link faults.
  std::unique_ptr<ControllerStorage> controller_storage_ =
      std::make_unique_for_overwrite<ControllerStorage>();
  FramePool own_frame_pool_;
  SiteDisk disk_;
  Random random_;
  int32_t crystal_drift_ppm_;
  ControllerFaults faults_;
  bool has_crashed_at_step_ = false;
  int64_t pause_start_ms_ = kNeverMs;
  std::vector<ReceivedFrame> paused_frames_;
  std::vector<Command> paused_commands_;
  RadioStatistics collected_radio_statistics_;
};

// Whether the site's decisions should rest on news from downstream.
inline bool expects_news(const SiteConfig& config) {
  return !config.actuators.empty() && config.mode != SiteMode::kLocal && config.parent_index != kNoNeighbour;
}

// Applies `event` to the durable disk of `site`, and returns whether that may have destroyed records.
// SiteHost calls it, and so does a launcher for the events that pass while a site has no process.
bool apply_disk_fault(DiskMedium& medium, const FaultEvent& event, SiteIndex site, uint64_t seed);

}  // namespace stormmesh
