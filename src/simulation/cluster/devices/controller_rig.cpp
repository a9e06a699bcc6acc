// The site's time may lag the run's clock. Each turn of the program's loop then gets the next event at that
// event's own time, and the process sleeps only when none is left; see WakeSchedule.
#include "simulation/cluster/devices/controller_rig.h"

#include <algorithm>
#include <chrono>
#include <csignal>
#include <thread>

#include "platform/support/input_error.h"
#include "simulation/cluster/devices/plant_io.h"
#include "simulation/cluster/devices/radio_medium.h"
#include "simulation/cluster/devices/wake_schedule.h"
#include "simulation/cluster/layout.h"
#include "simulation/cluster/site_trace.h"

namespace stormmesh::cluster {
namespace {

constexpr int64_t kPeriodMs = kSamplePeriod.count();
// No sample arrives to tell a site that polls of the start.
constexpr int64_t kStartPollPeriodUs = 20'000;

// A scheduled fault has killed the controller before the launcher's signal did.
[[noreturn]] void kill_process() {
  raise(SIGKILL);
  std::abort();
}

class TimedFileMedium final : public FileMedium {
 public:
  TimedFileMedium(std::filesystem::path path, SiteTiming& timing)
      : FileMedium(std::move(path)), timing_(timing) {}

  bool sync() override {
    const int64_t start_us = read_monotonic_us();
    const bool is_synced = FileMedium::sync();
    timing_.sync_us += read_monotonic_us() - start_us;
    ++timing_.sync_count;
    return is_synced;
  }

 private:
  SiteTiming& timing_;
};

// What lies beyond a site's SiteDevices: the run's clock, the plant, the air and the evidence files.
struct SiteSurroundings final : SiteOutput {
  SiteSurroundings(const StatePaths& paths, const ControllerConfig& config, const SiteConfig& site,
                   LinkPort& program_port)
      : site_record(load_value<SiteRecord>(paths.get_site_record(site.site))),
        port(program_port),
        port_reader(port.get_socket(), port, derive_seed(site_record.radio.seed, 0)),
        clock(map_value<const ClockPage>(paths.get_clock())),
        plant(config, site_record.uses_modbus, port, clock),
        radio(site_record, port),
        trace(paths, site),
        timing(trace.get_page().timing),
        medium(paths.get_site_disk(site.site), timing),
        context{*this, trace.get_progress().statistics, WetWeather(site_record.wet_intervals), FrameStore()} {
  }

  // Nothing leaves the process before the evidence behind it is safe from SIGKILL.
  void publish(int64_t now_ms) {
    SiteStatistics& statistics = context.statistics;
    statistics.peak_airtime_fraction =
        std::max(statistics.peak_airtime_fraction, radio.get_receiver().channel.get_peak_airtime_fraction());
    const int64_t rejected_count = port.get_rejected_count() + radio.get_malformed_count();
    statistics.rejected_datagram_count +=
        rejected_count - std::exchange(counted_rejection_count, rejected_count);
    trace.commit(now_ms);
    const int64_t start_us = read_monotonic_us();
    plant.send_reply();
    radio.send_frames();
    port.get_socket().flush();
    timing.send_us += read_monotonic_us() - start_us;
  }

  void send_frame(SiteIndex /*site*/, const FrameView& frame) override { radio.add_frame(frame); }
  void send_command(SiteIndex /*site*/, const Command& command, int64_t /*now_ms*/) override {
    plant.get_field_io().send_command(command);
  }
  void send_synced_key(SiteIndex /*site*/, RecordKey key) override {
    plant.get_field_io().store_synced_key(key);
  }
  // The program has its own backhaul.
  void send_backhaul(SiteIndex /*site*/, Channel /*channel*/, std::span<const uint8_t> /*message*/) override {
  }
  void record(const OfferRow& row) override { trace.append(row); }
  void record(const AllocationRow& row) override { trace.append(row); }
  void record(const HandoverRow& row) override { trace.append(row); }
  void record(const UnsyncedCommandRow& row) override { trace.append(row); }
  // The launcher applies the faults that damage a disk, and records them.
  void record(const DiskDamageRow& /*row*/) override {}

  SiteRecord site_record;
  LinkPort& port;
  FaultyReceiver port_reader;
  RunClock clock;
  PlantIo plant;
  RadioMedium radio;
  SiteTraceWriter trace;
  SiteTiming& timing;
  TimedFileMedium medium;
  HostContext context;
  int64_t counted_rejection_count = 0;
};

// SiteDevices behind the interfaces of a Board, from the boot on.
class RunningSite final : private SiteDevices, public Clock, public FieldIo, public Radio, public Observer {
 public:
  RunningSite(SiteSurroundings& outside, const SiteConfig& site, Arena& arena, uint32_t epoch)
      : SiteDevices({&site,
                     outside.site_record.radio,
                     outside.site_record.fault_events,
                     {},
                     outside.site_record.seed,
                     outside.site_record.duration_ms},
                    {outside.context, outside.medium, outside.trace.get_progress().history,
                     outside.radio.get_receiver()},
                    arena, std::max<int64_t>(0, outside.clock.read_simulated_ms())),
        outside_(outside),
        wake_schedule_(outside.site_record.radio, site),
        boot_ms_(now_ms_),
        horizon_ms_(now_ms_),
        next_due_ms_((now_ms_ + kPeriodMs - 1) / kPeriodMs * kPeriodMs) {
    if (is_down()) {
      kill_process();
    }
    outside.trace.begin_boot(now_ms_, epoch);
    outside.trace.check_disk(now_ms_, outside.medium);
    start_boot(epoch);
  }

  using SiteDevices::get_disk;
  bool is_run_over() const { return is_run_over_; }

  void wait_for_input(const Controller& controller, Duration timeout,
                      const LinkPort::Handler& handle_message) {
    finish_turn(controller);
    if (!select_event(controller, handle_message)) {
      outside_.publish(now_ms_);
      outside_.trace.get_page().is_ready = true;
      sleep_until_input(controller, timeout);
      select_event(controller, handle_message);
    }
  }

  Instant read_time() override { return SiteDevices::read_time(); }

  const TimedSample* read_sample() override { return turn_ == Turn::kSample ? &sample_ : nullptr; }
  void send_command(const Command& command) override { SiteDevices::send_command(command); }
  void store_synced_key(RecordKey key) override { SiteDevices::store_synced_key(key); }
  void send_heartbeat() override {
    if (!cold_->disk.has_crashed()) {
      outside_.plant.get_field_io().send_heartbeat();
    }
  }

  std::optional<RadioFrame> receive_frame() override { return std::exchange(frame_, std::nullopt); }
  bool can_transmit() override { return turn_ == Turn::kSlot && receiver_.channel.is_channel_clear(now_ms_); }
  std::span<uint8_t, kMaxPayloadSize> get_transmit_buffer() override {
    return SiteDevices::get_transmit_buffer();
  }
  void transmit_frame(Instant built_at, std::span<const uint8_t> payload) override {
    SiteDevices::transmit_frame(built_at, payload);
  }

  void observe_cycle(const Controller& controller, const CycleResult& result) noexcept override {
    SiteDevices::observe_cycle(controller, result);
  }
  void observe_traffic(const Controller& controller) noexcept override {
    if (std::exchange(has_traced_boot_, true)) {
      SiteDevices::observe_traffic(controller);
    } else {
      trace_leases(controller);
      outside_.trace.commit(now_ms_);
    }
  }

 private:
  // What the program's next turn gets, besides a frame or the historian's messages.
  enum class Turn : uint8_t { kNone, kSample, kSlot };

  void finish_turn(const Controller& controller) {
    // In the field the controller would make itself safe. Here a defect must not pass for a result.
    if (const std::optional<InvariantFailure>& failure = controller.get_failure()) {
      throw std::logic_error(fmt::format("site {}: {}", site_, describe_failure(*failure)));
    }
    outside_.trace.record_sync(now_ms_, cold_->disk.get_last_synced_key());
    outside_.trace.check_upload(now_ms_, controller.get_uplink().get_exported_key());
    const Turn turn = std::exchange(turn_, Turn::kNone);
    if (turn == Turn::kSlot) {
      schedule_transmission(controller, now_ms_ + 1);
    }
    follow_transmit_time(controller);
    if (turn != Turn::kSample) {
      return;
    }
    const int64_t sample_ms = sample_.sample.time_ms;
    if (sample_.sample.has_readings) {
      count_deadlines(sample_ms);
    }
    if (end_faulty_cycle()) {
      stop_after_crash_step();
    }
    if (sample_ms < end_ms_ && is_expecting_downstream_state()) {
      outside_.trace.get_progress().is_in_fallback =
          !controller.is_resting() && !controller.get_mesh().get_view(read_time()).has_downstream_state;
    }
  }

  // Keeps the site down until the fault ends. A command that had left still reaches the plant.
  [[noreturn]] void stop_after_crash_step() {
    for (const SiteFaultEvent& event : cold_->setup.fault_events) {
      if (!event.faults_after.crash_step) {
        outside_.trace.get_page().earliest_boot_ms = event.time_ms;
        break;
      }
    }
    outside_.publish(now_ms_);
    kill_process();
  }

  // Moves the site's time to its next event up to the horizon. Returns false if there is none.
  bool select_event(const Controller& controller, const LinkPort::Handler& handle_message) {
    while (get_wake_time_ms() < horizon_ms_ || timer_ms_ <= horizon_ms_) {
      const int64_t event_ms = get_wake_time_ms();
      now_ms_ = std::max(now_ms_, event_ms);
      if (timer_ms_ == event_ms) {
        if (run_timers(&controller)) {
          outside_.publish(now_ms_);
          kill_process();
        }
      } else if (receiver_.inbox.get_next_arrival_ms() > transmit_ms_) {
        turn_ = Turn::kSlot;
        return true;
      } else if (const auto received = pop_frame()) {
        frame_ = {received->second, received->first.payload, Duration(now_ms_ - received->first.slot_ms)};
        return true;
      }
    }
    now_ms_ = std::max(now_ms_, horizon_ms_);
    context_.frames.release_before(now_ms_);
    if (std::exchange(has_port_input_, false) && read_port(handle_message)) {
      return true;
    }
    return select_sample(controller, handle_message);
  }

  // Returns whether the program has had a message.
  bool read_port(const LinkPort::Handler& handle_message) {
    bool has_message = false;
    outside_.port_reader.receive(get_faults().datagram_rates, [&](const LinkMessage& message) {
      if (message.peer == kPlantId) {
        outside_.plant.accept_message(message);
      } else {
        has_message = true;
        handle_message(message);
      }
    });
    return has_message;
  }

  // A sample first moves the horizon, so that the events before it come first.
  bool select_sample(const Controller& controller, const LinkPort::Handler& handle_message) {
    if (pending_sample_ != nullptr) {
      const Sample& sample = std::exchange(pending_sample_, nullptr)->sample;
      sample_ = {begin_faulty_cycle(sample), clock_.read_at(sample.time_ms)};
      is_run_over_ = sample.time_ms >= end_ms_;
      turn_ = Turn::kSample;
      return true;
    }
    const std::optional<int64_t> poll_ms = outside_.plant.find_poll_time_ms();
    if (poll_ms && (now_ms_ < *poll_ms || !outside_.clock.has_start())) {
      return false;
    }
    const TimedSample* timed = outside_.plant.get_field_io().read_sample();
    if (timed == nullptr || timed->sample.time_ms < boot_ms_) {
      return false;
    }
    pending_sample_ = timed;
    // The sample proves that its time has come, whatever the error of this machine's clock. Reading a PLC
    // takes time, which counts in the sample's age.
    horizon_ms_ =
        std::max({horizon_ms_, timed->sample.time_ms, poll_ms ? outside_.clock.read_simulated_ms() : 0});
    return select_event(controller, handle_message);
  }

  void sleep_until_input(const Controller& controller, Duration timeout) {
    const RunClock& clock = outside_.clock;
    const std::optional<int64_t> poll_ms = outside_.plant.find_poll_time_ms();
    const int64_t wake_ms =
        std::min(wake_schedule_.plan_wake_ms(now_ms_, get_wake_time_ms()), poll_ms.value_or(INT64_MAX));
    const int64_t wait_us = poll_ms && !clock.has_start() ? kStartPollPeriodUs : clock.read_wait_us(wake_ms);
    outside_.timing.awake_us += read_monotonic_us() - wake_us_;
    has_port_input_ = outside_.port.get_socket().wait_readable(std::min(wait_us, 1000 * timeout.count()));
    wake_us_ = read_monotonic_us();
    horizon_ms_ = std::max(horizon_ms_, clock.read_simulated_ms());
    SiteProgress& progress = outside_.trace.get_progress();
    ++progress.wake_count;
    progress.late_frame_count +=
        outside_.radio.receive_frames(now_ms_, horizon_ms_, get_faults().datagram_rates, context_.frames);
    // The site was frozen or starved. It continues from now, and does not act in its past.
    if (horizon_ms_ > wake_ms + wake_schedule_.get_max_lag_ms()) {
      now_ms_ = horizon_ms_;
      schedule_transmission(controller, now_ms_);
    }
  }

  // Each sample of the storm since the boot is a deadline. It is met if the sample arrives and is handled,
  // with the log synced, before the next one is taken.
  void count_deadlines(int64_t sample_ms) {
    SiteProgress& progress = outside_.trace.get_progress();
    const int64_t delay_ms = std::max<int64_t>(0, outside_.clock.read_simulated_ms() - sample_ms);
    const bool is_in_time = delay_ms < kPeriodMs;
    if (next_due_ms_ <= sample_ms && sample_ms < end_ms_) {
      outside_.timing.add_sample(horizon_ms_ - sample_ms, delay_ms, !sample_.sample.actuators.empty());
    }
    for (; next_due_ms_ <= sample_ms && next_due_ms_ < end_ms_; next_due_ms_ += kPeriodMs) {
      ++progress.deadline_count;
      progress.statistics.missed_deadline_count += next_due_ms_ == sample_ms && is_in_time ? 0 : 1;
    }
  }

  SiteSurroundings& outside_;
  WakeSchedule wake_schedule_;
  int64_t boot_ms_;
  int64_t horizon_ms_;  // The run's clock at the last wake-up.
  int64_t next_due_ms_;
  int64_t wake_us_ = read_monotonic_us();
  Turn turn_ = Turn::kNone;
  std::optional<RadioFrame> frame_;
  const TimedSample* pending_sample_ = nullptr;
  TimedSample sample_;
  bool has_port_input_ = false;
  bool has_traced_boot_ = false;
  bool is_run_over_ = false;
};

class RigBoot final : public BootDevices {
 public:
  RigBoot(const StatePaths& paths, const ControllerConfig& config, const SiteConfig& site, LinkPort& port)
      : site_config_(site), outside_(paths, config, site, port) {}

  bool has_boot_counter() override { return true; }
  bool is_counter_permanent() override { return true; }
  // The plant's counter is never behind, since a run does not outlive the plant's disk.
  std::optional<BootState> start_boot(uint32_t /*last_epoch*/) override {
    if (const int64_t earliest_ms = outside_.trace.get_page().earliest_boot_ms; earliest_ms > 0) {
      std::this_thread::sleep_for(std::chrono::microseconds(outside_.clock.read_wait_us(earliest_ms)));
    }
    const BootState state = outside_.plant.request_boot(outside_.medium.get_size() == 0);
    site_ = std::make_unique<RunningSite>(outside_, site_config_, storage_.reset(), state.epoch);
    return state;
  }

  Clock& get_clock() override { return *site_; }
  FieldIo& get_field_io() override { return *site_; }
  Radio& get_radio() override { return *site_; }
  Disk& get_disk() override { return site_->get_disk(); }
  Observer* find_observer() override { return site_.get(); }
  // A cluster's ports run in real time.
  double get_clock_ratio() override { return outside_.clock.get_speed(); }
  bool is_run_over() override { return site_->is_run_over(); }

  void wait_for_input(const Controller* controller, Duration timeout,
                      const LinkPort::Handler& handle_message) override {
    if (controller != nullptr) {
      site_->wait_for_input(*controller, timeout, handle_message);
    } else {
      outside_.port.exchange_datagrams(1000 * timeout.count(), handle_message);
    }
  }

 private:
  const SiteConfig& site_config_;
  SiteSurroundings outside_;
  ControllerStorage storage_;
  std::unique_ptr<RunningSite> site_;
};

class ControllerRig final : public ControllerDevices {
 public:
  ControllerRig(LinkPort& port, const std::filesystem::path& run_directory)
      : port_(port), paths_(run_directory) {}

  Disk& get_boot_count_disk() override { return boot_count_disk_; }
  std::unique_ptr<BootDevices> open_boot_devices(const ControllerConfig& config,
                                                 const SiteConfig& site) override {
    return std::make_unique<RigBoot>(paths_, config, site, port_);
  }

 private:
  LinkPort& port_;
  StatePaths paths_;
  MemoryMedium boot_count_disk_;  // The plant has the counter that matters.
};

}  // namespace

std::unique_ptr<ControllerDevices> open_controller_rig(LinkPort& port,
                                                       std::span<const std::string> arguments) {
  if (arguments.size() != 2) {
    throw InputError("the controller's device module takes the run's directory and the site's index");
  }
  return std::make_unique<ControllerRig>(port, arguments[0]);
}

}  // namespace stormmesh::cluster
