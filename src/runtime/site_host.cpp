#include "runtime/site_host.h"

namespace stormmesh {
namespace {

constexpr uint64_t kHostStream = 0x686F7374;  // "host"
// IEEE 802.15.4 allows a crystal this much error.
constexpr int32_t kMaxCrystalDriftPpm = 40;
// As in a radio driver's receive buffer, which overflows during a long pause.
constexpr size_t kMaxPausedFrameCount = 32;

}  // namespace

SiteHost::SiteHost(const SiteSetup& setup, DiskMedium& medium, SiteObservations& observations,
                   int64_t start_ms)
    : now_ms_(start_ms),
      site_(setup.config->site),
      has_fault_events_(!setup.fault_events.empty()),
      observations_(observations),
      news_ages_(&observations.statistics.news_ages),
      expects_news_(expects_news(*setup.config)),
      radio_(setup.radio, setup.links),
      setup_(setup),
      disk_(medium),
      random_(derive_seed(derive_seed(setup.seed, kHostStream), site_)),
      crystal_drift_ppm_(static_cast<int32_t>(random_.draw_index(2 * kMaxCrystalDriftPpm + 1)) -
                         kMaxCrystalDriftPpm) {
  if (observations_.statistics.boot_count == 0) {
    observations_.leases = LeaseTracer(*setup.config);
  }
  if (!setup.link_faults.empty()) {
    std::ranges::transform(setup.links, std::back_inserter(link_losses_), &RadioLink::mean_loss);
  }
  for (auto& events = setup_.fault_events; !events.empty() && events.front().time_ms < start_ms;
       events = events.subspan(1)) {
    set_faults(events.front().faults_after);
  }
  find_next_fault_event();
}

void SiteHost::boot(int64_t now_ms, uint32_t epoch, RecordKey synced_key) {
  run_until(now_ms);
  const Instant origin(Duration(derive_seed(random_.draw_bits(), epoch) >> 32));
  clock_.set(now_ms_, origin, crystal_drift_ppm_ + faults_.clock_drift_ppm);
  epoch_ = epoch;
  controller_.emplace(*setup_.config, static_cast<Platform&>(*this), controller_storage_->reset(), origin,
                      epoch, synced_key);
  is_running_ = true;
  ++observations_.statistics.boot_count;
  trace_leases();
  schedule_transmission(now_ms_);
}

LinkFilter SiteHost::get_link_filter(size_t link_index) const {
  const RadioLink& link = setup_.links[link_index];
  return {.link_index = static_cast<uint16_t>(link_index),
          .neighbour_index = link.neighbour_index,
          .address_mask = link.address_mask,
          .has_faults = !link_losses_.empty()};
}

void SiteHost::finish_cycle(const CycleResult& result) {
  if (result.has_decided) {
    count_decision(result);
  }
  if (const RecordKey key = controller_->get_log().get_last_key(); key != sent_synced_key_) {
    sent_synced_key_ = key;
    output_->send_synced_key(site_, key);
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
    const int64_t arrival_ms = inbox_.get_next_arrival_ms();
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
      ReceivedFrame& frame = inbox_.pop();
      if (radio_.resolve_collision(frame.get_slot_ms())) {
        deliver(frame);
      }
      frame_pool_->release(frame);
    }
  }
}

void SiteHost::deliver(const ReceivedFrame& frame) {
  if (is_running_) [[likely]] {
    controller_->handle_frame(clock_.read_at(now_ms_), frame.get_neighbour_index(), frame.get_payload(),
                              Duration(now_ms_ - frame.get_slot_ms()));
    follow_controller();
  } else if (controller_ && paused_frames_.size() < kMaxPausedFrameCount) {
    paused_frames_.push_back(frame);
  }
}

void SiteHost::transmit() {
  if (radio_.is_channel_clear(now_ms_)) {
    Frame frame{.slot_ms = now_ms_};
    frame.size = controller_->build_frame(clock_.read_at(now_ms_), frame.bytes);
    if (frame.size > 0) {
      frame.arrival_ms = radio_.transmit(now_ms_, frame.size);
      output_->send_frame(site_, frame);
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
    transmit_ms_ = radio_.get_next_slot_ms(clock_.find_time_ms(transmit_request_, earliest_ms));
  }
}

void SiteHost::count_decision(const CycleResult& result) {
  SiteStatistics& statistics = observations_.statistics;
  const int64_t news_age_ms = measure_news_age_ms(now_ms_);
  observations_.inlet_sample_ms = now_ms_ - news_age_ms;
  ++statistics.decision_count;
  statistics.fallback_decision_count += result.is_fallback ? 1 : 0;
  if (now_ms_ >= weather_change_ms_) {
    is_wet_ = contains_time(setup_.wet_intervals, now_ms_);
    weather_change_ms_ = find_next_boundary_ms(setup_.wet_intervals, now_ms_);
  }
  if (is_wet_) {
    ++statistics.wet_decision_count;
    statistics.wet_fallback_decision_count += result.is_fallback ? 1 : 0;
    if (expects_news_) {
      news_ages_->add(news_age_ms);
    }
  }
}

int64_t SiteHost::measure_news_age_ms(int64_t now_ms) const {
  const std::optional<SampleTag> tag = is_running_ ? controller_->get_mesh().get_inlet_tag() : std::nullopt;
  return tag ? get_true_age_ms(*tag, now_ms) : now_ms - observations_.inlet_sample_ms;
}

void SiteHost::trace_leases() {
  const Mesh& mesh = controller_->get_mesh();
  lease_version_ = mesh.get_lease_version();
  observations_.leases.record(
      now_ms_, epoch_, mesh.get_leases(), [&](Instant until) { return clock_.find_time_ms(until, now_ms_); },
      [&](const auto& row) { output_->record(row); });
  update_timer();
}

void SiteHost::collect_radio_statistics() {
  const RadioStatistics current = radio_.get_statistics();
  SiteStatistics& statistics = observations_.statistics;
  statistics.frame_count += current.frame_count - collected_radio_statistics_.frame_count;
  statistics.collision_count += current.collision_count - collected_radio_statistics_.collision_count;
  statistics.peak_airtime_fraction =
      std::max(statistics.peak_airtime_fraction, current.get_peak_airtime_fraction());
  collected_radio_statistics_ = current;
}

void SiteHost::send_command(const Command& command) {
  if (disk_.reach_step(CrashStep::kBeforeSend)) {
    return;
  }
  if (!disk_.is_synced(command.key)) {
    output_->record(UnsyncedCommandRow{now_ms_, command.key, site_});
  }
  if (faults_.is_paused) {
    paused_commands_.push_back(command);
  } else {
    output_->send_command(site_, command, now_ms_);
  }
  disk_.reach_step(CrashStep::kAfterSend);
}

void SiteHost::send_backhaul(std::span<const uint8_t> message) {
  if (!disk_.has_crashed() && !faults_.is_paused) {
    output_->send_backhaul(site_, message);
  }
}

bool SiteHost::verify_order(const Order& order, const OrderTag& tag) {
  return is_order_authentic(setup_.order_key, order, tag);
}

}  // namespace stormmesh
