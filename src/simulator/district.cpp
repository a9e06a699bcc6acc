#include "simulator/district.h"

namespace stormmesh {

District::District(SiteArray& sites, SimulatedPlant& plant, std::span<int64_t> wake_times_ms, uint32_t begin,
                   uint32_t end)
    : sites_(sites),
      plant_(plant),
      wake_times_ms_(wake_times_ms),
      begin_(begin),
      end_(end),
      woken_positions_(end - begin) {
  for (uint32_t position = begin; position < end; ++position) {
    sites.get_host(position).set_output(*this);
    sites.get_host(position).share_storage(frame_pool_, news_ages_);
  }
}

void District::sweep(const Window& window, std::span<const District> districts) {
  window_index_ = window.index;
  outboxes_[window.index % 2].frames.clear();
  for (const District& district : districts) {
    for (const OutgoingFrame& outgoing : district.outboxes_[(window.index + 1) % 2].frames) {
      if (contains(outgoing.listener)) {
        deliver(outgoing.listener, outgoing.frame);
      }
    }
  }
  // The I/O module, which gives the sample and the boot count, is part of the plant's process.
  if (window.starts_period && plant_.is_reachable()) {
    sweep_all_sites(window.end_ms);
  } else {
    sweep_woken_sites(window.end_ms);
  }
}

// The sites' state is several times the size of the level 2 cache, so each site's is fetched in
// stages, each of which finds the addresses or the conditions for the next.
void District::sweep_all_sites(int64_t end_ms) {
  const int64_t now_ms = plant_.get_time_ms();
  plant_.sample_sites(begin_, end_);
  for (uint32_t position = begin_; position < end_; ++position) {
    if (const uint32_t ahead = position + 14; ahead < end_) {
      sites_.get_host(ahead).prefetch_idle_state();
    }
    if (const uint32_t ahead = position + 7; ahead < end_) {
      sites_.prefetch_cycle_state(ahead, now_ms);
    }
    if (const uint32_t ahead = position + 6; is_woken(ahead, end_ms)) {
      sites_.prefetch_frame_state(ahead);
    }
    if (const uint32_t ahead = position + 3; is_woken(ahead, end_ms)) {
      sites_.get_host(ahead).get_inbox().prefetch_first();
      sites_.prefetch_listeners(ahead);
    }
    if (const uint32_t ahead = position + 1; is_woken(ahead, end_ms)) {
      sites_.get_host(ahead).get_inbox().prefetch_second();
    }
    take_sample(position, now_ms);
    run_site(position, end_ms);
  }
}

void District::sweep_woken_sites(int64_t end_ms) {
  size_t count = 0;
  for (uint32_t position = begin_; position < end_; ++position) {
    woken_positions_[count] = position;
    count += wake_times_ms_[position] <= end_ms ? 1 : 0;
  }
  for (size_t index = 0; index < count; ++index) {
    const auto get_position_ahead = [&](size_t distance) {
      return woken_positions_[std::min(index + distance, count - 1)];
    };
    sites_.get_host(get_position_ahead(5)).prefetch_idle_state();
    sites_.prefetch_frame_state(get_position_ahead(3));
    sites_.get_host(get_position_ahead(2)).get_inbox().prefetch_first();
    sites_.get_host(get_position_ahead(1)).get_inbox().prefetch_second();
    sites_.prefetch_listeners(get_position_ahead(1));
    run_site(woken_positions_[index], end_ms);
  }
}

inline void District::take_sample(uint32_t position, int64_t now_ms) {
  SiteHost& host = sites_.get_host(position);
  const SiteIndex site = sites_.get_site(position);
  if (host.find_running_controller() == nullptr || wake_times_ms_[position] <= now_ms) [[unlikely]] {
    host.run_until(now_ms);
    if (host.needs_boot()) {
      host.boot(now_ms, plant_.increment_boot_count(site), plant_.get_synced_key(site));
    }
  }
  const Sample sample = plant_.get_sample(position);
  if (host.handle_sample(now_ms, sample) && !sample.actuators.empty()) {
    plant_.record_heartbeat(position);
  }
}

inline void District::run_site(uint32_t position, int64_t end_ms) {
  SiteHost& host = sites_.get_host(position);
  host.run_until(end_ms);
  wake_times_ms_[position] = host.get_wake_time_ms();
}

void District::send_frame(SiteIndex site, const Frame& frame) {
  for (const Listener listener : sites_.get_listeners(sites_.get_position(site))) {
    if (contains(listener)) [[likely]] {
      deliver(listener, frame);
    } else {
      outboxes_[window_index_ % 2].frames.push_back({listener, frame});
    }
  }
}

inline void District::deliver(Listener listener, const Frame& frame) {
  if (sites_.deliver(listener, frame)) {
    wake_times_ms_[listener.position] = std::min(wake_times_ms_[listener.position], frame.arrival_ms);
  }
}

}  // namespace stormmesh
