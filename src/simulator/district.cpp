#include "simulator/district.h"

namespace stormmesh {

void District::assign_range(uint32_t begin, uint32_t end) {
  begin_ = begin;
  end_ = end;
  for (uint32_t position = begin; position < end; ++position) {
    sites_.get_host(position).set_output(*this);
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
  for (uint32_t position = begin_; position < end_; ++position) {
    if (window.starts_period) {
      start_period(position);
    } else if (wake_times_ms_[position] > window.end_ms) {
      continue;
    }
    SiteHost& host = sites_.get_host(position);
    host.run_until(window.end_ms);
    wake_times_ms_[position] = host.get_wake_time_ms();
  }
}

void District::start_period(uint32_t position) {
  // The I/O module, which gives the sample and the boot count, is part of the plant's process.
  if (!plant_.is_reachable()) {
    return;
  }
  SiteHost& host = sites_.get_host(position);
  const SiteIndex site = sites_.get_site(position);
  const int64_t now_ms = plant_.get_time_ms();
  host.run_until(now_ms);
  if (host.needs_boot()) [[unlikely]] {
    host.boot(now_ms, plant_.increment_boot_count(site));
  }
  const Sample sample = plant_.read_sample(site);
  if (host.handle_sample(now_ms, sample) && !sample.actuators.empty()) {
    plant_.record_heartbeat(site);
  }
}

void District::send_frame(SiteIndex site, const Frame& frame) {
  for (const Listener listener : sites_.get_listeners(site)) {
    if (contains(listener)) [[likely]] {
      deliver(listener, frame);
    } else {
      outboxes_[window_index_ % 2].frames.push_back({listener, frame});
    }
  }
}

void District::deliver(Listener listener, const Frame& frame) {
  if ((frame.bytes[0] & listener.address_mask) == 0) {
    sites_.get_host(listener.position).overhear(frame);
    return;
  }
  sites_.deliver(listener, frame);
  wake_times_ms_[listener.position] = std::min(wake_times_ms_[listener.position], frame.arrival_ms);
}

}  // namespace stormmesh
