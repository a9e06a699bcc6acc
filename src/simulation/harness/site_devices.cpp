#include "simulation/harness/site_devices.h"

namespace stormmesh {
namespace {

constexpr uint64_t kHostStream = 0x686F7374;  // "host"
// IEEE 802.15.4 allows a crystal this much error.
constexpr int32_t kMaxCrystalDriftPpm = 40;
// Between the HandoverRows of a site at rest: no longer than any cause keeps the mesh awake.
constexpr int64_t kRestRowIntervalMs = 600'000;

}  // namespace

SiteDevices::ColdState::ColdState(const SiteSetup& site_setup, DiskMedium& medium)
    : disk(medium, !site_setup.fault_events.empty()),
      setup(site_setup),
      random(derive_seed(derive_seed(setup.seed, kHostStream), setup.config->site)),
      crystal_drift_ppm(static_cast<int32_t>(random.draw_index(2 * kMaxCrystalDriftPpm + 1)) -
                        kMaxCrystalDriftPpm) {}

SiteDevices::SiteDevices(const SiteSetup& setup, const SiteParts& parts, Arena& arena, int64_t start_ms)
    : now_ms_(start_ms),
      end_ms_(setup.end_ms),
      site_(setup.config->site),
      has_fault_events_(!setup.fault_events.empty()),
      expects_downstream_state_(expects_downstream_state(*setup.config)),
      context_(parts.context),
      history_(parts.history),
      receiver_(parts.receiver),
      cold_(make_in_arena<ColdState>(arena.get_buffer_arena(), setup, parts.medium)),
      transmitter_(setup.radio) {
  for (auto& events = cold_->setup.fault_events; !events.empty() && events.front().time_ms < start_ms;
       events = events.subspan(1)) {
    set_faults(events.front().faults_after);
  }
  find_next_fault_event();
}

void SiteDevices::start_boot(uint32_t epoch) {
  const Instant origin(Duration(derive_seed(cold_->random.draw_bits(), epoch) >> 32));
  clock_.set(now_ms_, origin, cold_->crystal_drift_ppm + cold_->faults.clock_drift_ppm);
  epoch_ = epoch;
  decisions_.last_boot_ms = now_ms_;
  decisions_.last_decision_ms = kNeverMs;
  ++context_.statistics.boot_count;
}

void SiteDevices::observe_cycle(const Controller& controller, const CycleResult& result) {
  if (has_fault_events_ && cold_->disk.has_crashed()) {
    return;
  }
  if (result.has_decided && !(has_fault_events_ && cold_->faults.is_paused)) {
    if (result.permit != PermitState::kResting) {
      count_decision(controller, result);
    }
    trace_handover(result);
  }
  observe_traffic(controller);
}

void SiteDevices::store_synced_key(RecordKey key) {
  if (!cold_->disk.has_crashed()) {
    context_.output.send_synced_key(site_, key);
  }
}

void SiteDevices::transmit_frame(Instant /*built_at*/, std::span<const uint8_t> payload) {
  const FrameView frame{now_ms_, transmitter_.transmit(now_ms_), payload};
  context_.frames.keep_payload(frame);
  receiver_.channel.sense(now_ms_, payload.size());
  ++context_.statistics.frame_count;
  context_.output.send_frame(site_, frame);
}

void SiteDevices::schedule_transmission(const Controller& controller, int64_t earliest_ms) {
  transmit_request_ = controller.get_next_transmit_time();
  if (transmit_request_ == Instant::max()) {
    transmit_ms_ = INT64_MAX;
  } else {
    transmit_ms_ = transmitter_.get_next_slot_ms(clock_.find_time_ms(transmit_request_, earliest_ms));
  }
}

void SiteDevices::count_decision(const Controller& controller, const CycleResult& result) {
  SiteStatistics& statistics = context_.statistics;
  const int64_t news_age_ms = measure_news_age_ms(&controller, now_ms_);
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

void SiteDevices::trace_handover(const CycleResult& result) {
  constexpr int64_t kMinuteMs = 60'000;
  if (decisions_.last_decision_ms < now_ms_ - kMinuteMs || !result.has_all_inputs) {
    decisions_.last_interruption_ms = now_ms_;
  }
  decisions_.last_decision_ms = now_ms_;
  if (!allows_storage(result.permit)) {
    decisions_.last_denial_ms = now_ms_;
    decisions_.last_denial = result.permit;
  }
  const int64_t interval_ms = result.permit == PermitState::kResting ? kRestRowIntervalMs : kMinuteMs;
  if (result.is_handed_over && now_ms_ >= decisions_.last_handover_row_ms + interval_ms) {
    decisions_.last_handover_row_ms = now_ms_;
    HandoverRow row{
        .time_ms = now_ms_,
        .uninterrupted_s = static_cast<uint16_t>(
            std::min<int64_t>((now_ms_ - decisions_.last_interruption_ms) / 1000, UINT16_MAX)),
        .permit = now_ms_ - decisions_.last_denial_ms <= kMinuteMs ? decisions_.last_denial : result.permit,
        .site = site_};
    if (epoch_ > 1) {
      row.reboot_age_s = std::min<int64_t>((now_ms_ - decisions_.last_boot_ms) / 1000, UINT16_MAX);
    }
    context_.output.record(row);
  }
}

int64_t SiteDevices::measure_news_age_ms(const Controller* controller, int64_t now_ms) const {
  const std::optional<SampleTag> tag =
      controller != nullptr ? controller->get_mesh().get_inlet_tag() : std::nullopt;
  return tag ? get_true_age_ms(*tag, now_ms) : now_ms - history_.inlet_sample_ms;
}

void SiteDevices::trace_leases(const Controller& controller) {
  const Mesh& mesh = controller.get_mesh();
  lease_version_ = mesh.get_lease_version();
  history_.leases.record(now_ms_, epoch_, mesh.get_leases(), clock_,
                         [&](const auto& row) { context_.output.record(row); });
  update_timer();
}

void SiteDevices::send_command(const Command& command) {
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

}  // namespace stormmesh
