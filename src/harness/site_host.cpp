#include "harness/site_host.h"

#include <fmt/format.h>

#include <stdexcept>

namespace stormmesh {
namespace {

constexpr uint64_t kHostStream = 0x686F7374;  // "host"
// IEEE 802.15.4 allows a crystal this much error.
constexpr int32_t kMaxCrystalDriftPpm = 40;
// As in a radio driver's receive buffer, which overflows during a long pause.
constexpr size_t kMaxPausedFrameCount = 32;

}  // namespace

SiteHost::SiteHost(const SiteSetup& setup, const SiteParts& parts, Arena& arena, int64_t start_ms)
    : now_ms_(start_ms),
      end_ms_(setup.end_ms),
      site_(setup.config->site),
      has_fault_events_(!setup.fault_events.empty()),
      expects_downstream_state_(expects_downstream_state(*setup.config)),
      context_(parts.context),
      history_(parts.history),
      receiver_(parts.receiver),
      cold_(make_in_arena<ColdState>(
          arena, ColdState{SiteDisk(parts.medium, has_fault_events_), setup, parts.filter,
                           Random(derive_seed(derive_seed(setup.seed, kHostStream), site_))})),
      transmitter_(setup.radio) {
  cold_->crystal_drift_ppm =
      static_cast<int32_t>(cold_->random.draw_index(2 * kMaxCrystalDriftPpm + 1)) - kMaxCrystalDriftPpm;
  cold_->arena = reserve_memory(arena);
  for (auto& events = cold_->setup.fault_events; !events.empty() && events.front().time_ms < start_ms;
       events = events.subspan(1)) {
    set_faults(events.front().faults_after);
  }
  find_next_fault_event();
}

// A controller does no I/O before its first sample, so one that is discarded shows what each boot will take.
Arena SiteHost::reserve_memory(Arena& arena) {
  ControllerStorage storage;
  Arena& trial_arena = storage.reset();
  const Controller trial(*cold_->setup.config, *this, cold_->filter, trial_arena, Instant(), 1);
  return Arena(arena.reserve_bytes(trial_arena.get_used_size()));
}

void SiteHost::boot(int64_t now_ms, uint32_t epoch, RecordKey synced_key) {
  run_until(now_ms);
  const Instant origin(Duration(derive_seed(cold_->random.draw_bits(), epoch) >> 32));
  clock_.set(now_ms_, origin, cold_->crystal_drift_ppm + cold_->faults.clock_drift_ppm);
  epoch_ = epoch;
  Arena arena = cold_->arena;
  controller_.emplace(*cold_->setup.config, static_cast<Platform&>(*this), cold_->filter, arena, origin,
                      epoch, synced_key);
  is_running_ = true;
  ++context_.statistics.boot_count;
  trace_leases();
  schedule_transmission(now_ms_);
}

void SiteHost::finish_cycle(const CycleResult& result) {
  if (const std::optional<InvariantFailure>& failure = controller_->get_failure()) {
    throw std::logic_error(fmt::format("site {}: the invariant at {}:{} failed with values {} and {}", site_,
                                       failure->file_name, failure->line, failure->values[0],
                                       failure->values[1]));
  }
  if (result.has_decided) {
    count_decision(result);
  }
  if (const RecordKey key = controller_->get_log().get_last_key(); key != sent_synced_key_) {
    sent_synced_key_ = key;
    context_.output.send_synced_key(site_, key);
  }
  follow_controller();
}

void SiteHost::handle_backhaul(int64_t now_ms, std::span<const uint8_t> message) {
  run_until(now_ms);
  if (is_running_) {
    controller_->handle_backhaul(clock_.read_at(now_ms_), message);
    follow_controller();
  }
}

void SiteHost::skip_until(int64_t now_ms) {
  now_ms_ = std::max(now_ms_, now_ms);
  if (is_running_) {
    schedule_transmission(now_ms_);
  }
}

void SiteHost::run_events(int64_t end_ms) {
  for (;;) {
    const int64_t arrival_ms = receiver_.inbox.get_next_arrival_ms();
    const int64_t frame_ms = std::min(arrival_ms, transmit_ms_);
    if (timer_ms_ <= std::min(frame_ms, end_ms)) [[unlikely]] {
      now_ms_ = std::max(now_ms_, timer_ms_);
      run_timers();
      continue;
    }
    if (frame_ms >= end_ms) {
      return;
    }
    now_ms_ = std::max(now_ms_, frame_ms);
    if (arrival_ms > transmit_ms_) {
      transmit();
    } else {
      receive();
    }
  }
}

void SiteHost::receive() {
  const ReceivedFrame& received = receiver_.inbox.pop();
  const FrameView frame = received.get_view();
  if (receiver_.channel.survives(frame.slot_ms)) {
    deliver(frame, received.get_neighbour_index());
  } else {
    ++context_.statistics.collision_count;
  }
}

void SiteHost::deliver(const FrameView& frame, uint8_t neighbour_index) {
  if (is_running_) [[likely]] {
    controller_->handle_frame(clock_.read_at(now_ms_), neighbour_index, frame.payload,
                              Duration(now_ms_ - frame.slot_ms));
    follow_controller();
  } else if (controller_ && cold_->paused_frames.size() < kMaxPausedFrameCount) {
    cold_->paused_frames.emplace_back(Frame::copy_from(frame), neighbour_index);
  }
}

void SiteHost::transmit() {
  if (receiver_.channel.is_channel_clear(now_ms_)) {
    const std::span<uint8_t, kMaxPayloadSize> payload = context_.frames.get_free_payload();
    if (const size_t size = controller_->build_frame(clock_.read_at(now_ms_), payload); size > 0) {
      const FrameView frame{now_ms_, transmitter_.transmit(now_ms_), payload.first(size)};
      context_.frames.keep_payload(frame);
      receiver_.channel.sense(now_ms_, size);
      ++context_.statistics.frame_count;
      context_.output.send_frame(site_, frame);
    }
    follow_leases();
  }
  schedule_transmission(now_ms_ + 1);
}

// Any call into the controller may change its leases and the time at which it wants to transmit.
void SiteHost::follow_controller() {
  follow_leases();
  if (controller_->get_next_transmit_time() != transmit_request_) {
    schedule_transmission(now_ms_);
  }
}

void SiteHost::follow_leases() {
  if (controller_->get_mesh().get_lease_version() != lease_version_) {
    trace_leases();
  }
}

void SiteHost::schedule_transmission(int64_t earliest_ms) {
  transmit_request_ = controller_->get_next_transmit_time();
  if (transmit_request_ == Instant::max()) {
    transmit_ms_ = INT64_MAX;
  } else {
    transmit_ms_ = transmitter_.get_next_slot_ms(clock_.find_time_ms(transmit_request_, earliest_ms));
  }
}

void SiteHost::count_decision(const CycleResult& result) {
  SiteStatistics& statistics = context_.statistics;
  const int64_t news_age_ms = measure_news_age_ms(now_ms_);
  history_.inlet_sample_ms = now_ms_ - news_age_ms;
  ++statistics.decision_count;
  statistics.fallback_decision_count += result.is_fallback ? 1 : 0;
  if (context_.weather.is_wet_at(now_ms_)) {
    ++statistics.wet_decision_count;
    statistics.wet_fallback_decision_count += result.is_fallback ? 1 : 0;
    if (expects_downstream_state_) {
      statistics.news_ages.add(news_age_ms);
    }
  }
}

int64_t SiteHost::measure_news_age_ms(int64_t now_ms) const {
  const std::optional<SampleTag> tag = is_running_ ? controller_->get_mesh().get_inlet_tag() : std::nullopt;
  return tag ? get_true_age_ms(*tag, now_ms) : now_ms - history_.inlet_sample_ms;
}

void SiteHost::trace_leases() {
  const Mesh& mesh = controller_->get_mesh();
  lease_version_ = mesh.get_lease_version();
  history_.leases.record(now_ms_, epoch_, mesh.get_leases(), clock_,
                         [&](const auto& row) { context_.output.record(row); });
  update_timer();
}

void SiteHost::send_command(const Command& command) {
  if (cold_->disk.reach_step(CrashStep::kBeforeSend)) {
    return;
  }
  if (!cold_->disk.is_synced(command.key)) {
    context_.output.record(UnsyncedCommandRow{now_ms_, command.key, site_});
  }
  if (cold_->faults.is_paused) {
    cold_->paused_commands.push_back(command);
  } else {
    context_.output.send_command(site_, command, now_ms_);
  }
  cold_->disk.reach_step(CrashStep::kAfterSend);
}

void SiteHost::send_backhaul(std::span<const uint8_t> message) {
  if (!cold_->disk.has_crashed() && !cold_->faults.is_paused) {
    context_.output.send_backhaul(site_, message);
  }
}

bool SiteHost::verify_order(const Order& order, const OrderTag& tag) {
  return is_order_authentic(cold_->setup.keys, order, tag);
}

}  // namespace stormmesh
