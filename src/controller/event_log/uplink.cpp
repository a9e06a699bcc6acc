#include "controller/event_log/uplink.h"

#include <algorithm>
#include <array>

namespace stormmesh {
namespace {

// Holds a backlog to 2% of the channel for each site: a full frame lasts 4.3 ms at 250 kbit/s.
constexpr Duration kFrameSpacing{200};
// More unexported records than a few items hold are a backlog, which is exported in every cycle.
constexpr uint32_t kBacklogRecordCount = 32;

// Control frames follow each sample at once, so uploads start later, at a time that neighbours do not share.
Duration get_transmit_delay(SiteIndex site) { return Duration{500 + site * 613 % 1500}; }

static_assert(kMaxDownlinkSize <= kMaxPayloadSize);

}  // namespace

Uplink::Uplink(const SiteConfig& config, Platform& platform, EventLog& log, uint32_t epoch)
    : status_(config),
      log_(log),
      exporter_(config.site, log),
      config_(config),
      platform_(platform),
      spool_(config, platform.get_disk()),
      link_(config, spool_, epoch) {}

void Uplink::start() {
  has_started_ = true;
  spool_.recover();
  exporter_.start();
  if (!config_.actuators.empty()) {
    orders_.restore(log_);
  }
}

void Uplink::run_cycle(Instant now, const Sample& sample, SiteCondition condition) {
  restore_orders();
  // A site with no usable disk stays silent, so its neighbours route around it.
  if (!has_started_) {
    return;
  }
  if (sample.is_final && !has_run_ended_) {
    has_run_ended_ = true;
    status_.set_due();
  }
  const bool is_batch_time = sample.time_ms >= batch_ms_;
  bool has_order = false;
  if (has_downlink_work_) {
    has_order = orders_.log_orders(sample, log_);
    downlink_relay_.start_cycle();
    has_downlink_work_ = !downlink_relay_.is_idle();
  }
  const bool is_urgent = has_order || has_run_ended_;
  const bool has_backlog = exporter_.get_unexported_count() > kBacklogRecordCount;
  if (is_batch_time || is_urgent || has_backlog) {
    // A congested spool takes only full items, so that it carries more and has room for the sites upstream.
    if (is_urgent || has_backlog || !spool_.is_congested()) {
      exporter_.export_records(spool_, is_urgent);
    }
    const bool has_urgent_status = report_status(sample, condition);
    link_.release_items(is_urgent || has_urgent_status);
  }
  link_.start_cycle(sample.time_ms, is_batch_time, has_run_ended_);
  send_backhaul_messages();
  schedule_frame(now + get_transmit_delay(config_.site));

  batch_ms_ = link_.get_next_batch_time_ms(sample.time_ms);
  wake_ms_ = has_backlog || has_downlink_work_ ? 0 : link_.get_wake_time_ms(sample_ms_);
}

// Returns whether it added an urgent status to the spool.
bool Uplink::report_status(const Sample& sample, SiteCondition condition) {
  // Statuses must not queue up behind a blocked link: only the newest is of use.
  if (!status_.is_due(sample, condition) || link_.get_delivered_end() < status_end_ ||
      spool_.is_congested()) {
    return false;
  }
  const bool is_urgent = has_run_ended_ || status_.has_new_alarm(condition);
  Status status = status_.make_status(sample, condition);
  status.backlog_count = log_.get_backlog_count();
  status.acknowledged_key = exporter_.get_acknowledged_key();
  ItemBuffer buffer;
  spool_.append(encode_status(config_.site, status, is_urgent, buffer), ItemType::kStatus);
  status_end_ = spool_.get_end();
  return is_urgent;
}

void Uplink::handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload,
                          Duration waited) {
  if (!has_started_ || neighbour_index >= config_.neighbours.size()) {
    return;
  }
  if (LinkFrameReader frame(payload); frame.is_valid()) {
    const uint32_t previous_begin = spool_.get_begin();
    link_.handle_neighbour_frame(sample_ms_, neighbour_index, frame, waited);
    follow_link(previous_begin);
  } else if (const std::optional<Downlink> downlink = decode_downlink(payload);
             downlink && (!downlink->is_tree_only || link_.is_next_hop(neighbour_index))) {
    handle_downlink(*downlink);
    schedule_frame(now);
  }
}

void Uplink::handle_backhaul(Instant now, std::span<const uint8_t> message) {
  if (!has_started_ || !config_.is_gateway) {
    return;
  }
  if (LinkFrameReader frame(message); frame.is_valid()) {
    const uint32_t previous_begin = spool_.get_begin();
    link_.handle_receiver_frame(sample_ms_, frame);
    follow_link(previous_begin);
  } else if (const std::optional<Downlink> downlink = decode_downlink(message)) {
    handle_downlink(*downlink);
    schedule_frame(now);
  }
}

void Uplink::follow_link(uint32_t previous_begin) {
  if (spool_.get_begin() != previous_begin) {
    exporter_.handle_commit(spool_.get_begin());
  }
  wake_ms_ = std::min(wake_ms_, link_.get_wake_time_ms(sample_ms_));
}

void Uplink::handle_downlink(const Downlink& downlink) {
  if (!downlink_relay_.accept(downlink)) {
    return;
  }
  wake_ms_ = 0;
  has_downlink_work_ = true;
  if (const auto* signed_order = std::get_if<SignedOrder>(&downlink.body)) {
    const Order& order = signed_order->order;
    if (order.site == config_.site && order.actuator_index < config_.actuators.size() &&
        platform_.verify_order(order, signed_order->tag)) {
      orders_.accept(order);
    }
    return;
  }
  for (const ResendRequest& request : *std::get_if<ResendRequests>(&downlink.body)) {
    if (request.site == config_.site) {
      exporter_.handle_resend_request(request.after);
    }
  }
}

void Uplink::send_backhaul_messages() {
  while (link_.has_backhaul_message()) {
    std::array<uint8_t, kMaxBackhaulSize> message;
    platform_.send_backhaul(std::span(message).first(link_.build_backhaul_message(message)));
  }
}

void Uplink::schedule_frame(Instant time) {
  if (transmit_time_ == Instant::max() && has_frame()) {
    transmit_time_ = time;
  }
}

size_t Uplink::build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload) {
  if (now < transmit_time_) {
    return 0;
  }
  size_t size = 0;
  if (has_downlink_frame()) {
    size = downlink_relay_.build_frame(payload);
  } else if (link_.has_radio_frame()) {
    size = link_.build_radio_frame(payload);
  }
  transmit_time_ = Instant::max();
  schedule_frame(now + kFrameSpacing);
  return size;
}

}  // namespace stormmesh
