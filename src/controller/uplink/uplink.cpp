#include "controller/uplink/uplink.h"

#include <algorithm>
#include <array>
#include <optional>

#include "controller/orders/order_book.h"
#include "controller/uplink/downlink_relay.h"
#include "controller/uplink/log_exporter.h"
#include "controller/uplink/spool.h"
#include "controller/uplink/upload_link.h"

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

struct Uplink::State {
  State(const SiteConfig& site_config, Arena& arena, Platform& site_platform, EventLog& site_log,
        uint32_t epoch)
      : config(site_config),
        platform(site_platform),
        log(site_log),
        spool(config, platform.get_disk()),
        exporter(config.site, arena, log),
        link(config, arena, spool, epoch),
        orders(config, arena) {}

  // Frames bring no sample, so their time on the I/O clock follows from that of the last cycle.
  int64_t convert_to_io_ms(Instant time) const { return (time - io_origin).count(); }
  // A historian that lost its disk sees what it lacks from the key that a status claims. Records that it
  // committed before may not be known as such yet, so a second status follows when they are.
  void offer_refill() {
    status_due_ms = 0;
    unclaimed_key = exporter.get_acknowledged_key() < log.get_last_key() ? log.get_last_key() : RecordKey{};
  }
  bool has_downlink_frame() const { return has_downlink_work && downlink_relay.has_due_frame(); }

  const SiteConfig& config;
  Platform& platform;
  EventLog& log;
  Instant io_origin;
  int64_t status_due_ms = 0;
  RecordKey unclaimed_key;         // See offer_refill.
  uint32_t status_end = 0;         // The spool index after the last status.
  bool has_downlink_work = false;  // Saves most cycles from touching `orders` and `downlink_relay`.
  Spool spool;
  LogExporter exporter;
  UploadLink link;
  OrderBook orders;
  DownlinkRelay downlink_relay;
};

Uplink::Uplink(const SiteConfig& config, Arena& arena, Platform& platform, EventLog& log, uint32_t epoch)
    : state_(arena.create<State>(config, arena, platform, log, epoch)),
      hop_count_(state_.link.get_hop_count()) {}

void Uplink::start() {
  if (!state_.log.is_recovered()) {
    return;
  }
  has_started_ = true;
  state_.spool.recover();
  state_.exporter.start();
  if (!state_.config.actuators.empty()) {
    state_.orders.restore(state_.log);
    has_orders_ = state_.orders.has_orders();
  }
}

void Uplink::start_draining() {
  if (!is_draining_) {
    is_draining_ = true;
    state_.status_due_ms = 0;
  }
}

void Uplink::schedule_batch(const Sample& sample, SiteCondition condition, const EventLog& log) {
  noticed_sequence_ = static_cast<uint16_t>(log.get_last_key().sequence);
  wake_ms_ =
      std::min(wake_ms_, reported_.lacks_alarm(condition) ? sample.time_ms
                                                          : get_batch_time_ms(sample.time_ms, hop_count_));
}

void Uplink::run_cycle(Instant now, const Sample& sample, SiteCondition condition) {
  restore_orders();
  // A site with no usable disk stays silent, so its neighbours route around it.
  if (!has_started_) {
    return;
  }
  state_.io_origin = now - Duration(sample.time_ms);
  // The sample of the batch's own time may be missing.
  const bool is_batch_time =
      get_batch_time_ms(std::min(wake_ms_, sample.time_ms), hop_count_) <= sample.time_ms;
  const bool is_urgent = run_downlink_cycle(sample) || is_draining_;
  const bool has_backlog = state_.exporter.get_unexported_count() > kBacklogRecordCount;
  if (is_batch_time || is_urgent || has_backlog) {
    // A congested spool takes only full items, so that it carries more and has space for the sites upstream.
    if (is_urgent || has_backlog || !state_.spool.is_congested()) {
      state_.exporter.export_records(state_.spool, is_urgent);
    }
    const bool has_urgent_status = report_status(sample, condition);
    state_.link.release_items(is_urgent || has_urgent_status);
  } else if (reported_.lacks_alarm(condition) && report_status(sample, condition)) {
    state_.link.release_items(true);
  }
  state_.link.start_cycle(sample.time_ms, is_batch_time, is_draining_);
  send_backhaul_messages();
  schedule_frame(now + get_transmit_delay(state_.link.get_site()));
  schedule_cycle(sample.time_ms);
}

// Returns whether it logged an order.
bool Uplink::run_downlink_cycle(const Sample& sample) {
  if (!state_.has_downlink_work) {
    return false;
  }
  const bool has_logged = state_.orders.log_orders(sample, state_.log);
  has_orders_ = state_.orders.has_orders();
  state_.downlink_relay.start_cycle();
  state_.has_downlink_work = !state_.downlink_relay.is_idle();
  return has_logged;
}

// Returns whether it added an urgent status to the spool.
bool Uplink::report_status(const Sample& sample, SiteCondition condition) {
  const bool is_due = sample.time_ms >= state_.status_due_ms || !reported_.contains(sample, condition);
  // Statuses must not queue up behind a blocked link: only the newest is of use.
  if (!is_due || state_.link.get_delivered_end() < state_.status_end || state_.spool.is_congested()) {
    return false;
  }
  const bool is_urgent = is_draining_ || reported_.lacks_alarm(condition);
  Status status = make_status(sample, condition);
  status.backlog_count = state_.log.get_backlog_count();
  status.acknowledged_key = state_.exporter.get_acknowledged_key();
  status.last_key = state_.log.get_last_key();
  ItemBuffer buffer;
  state_.spool.append(encode_status(state_.config.site, status, is_urgent, buffer), ItemType::kStatus);
  state_.status_end = state_.spool.get_end();
  state_.status_due_ms = get_next_status_ms(sample, condition, is_draining_);
  reported_ = make_reported_range(state_.config, sample, condition);
  return is_urgent;
}

void Uplink::schedule_cycle(int64_t now_ms) {
  hop_count_ = state_.link.get_hop_count();
  const uint32_t unexported_count = state_.exporter.get_unexported_count();
  if (unexported_count > kBacklogRecordCount || state_.has_downlink_work) {
    wake_ms_ = now_ms + 1;
    return;
  }
  const int64_t own_item_ms = unexported_count > 0 ? 0 : state_.status_due_ms;
  wake_ms_ = std::min(get_batch_time_ms(std::max(own_item_ms, now_ms + 1), hop_count_),
                      state_.link.get_wake_time_ms(now_ms));
}

void Uplink::handle_frame(Instant now, uint8_t neighbour_index, std::span<const uint8_t> payload,
                          Duration waited) {
  if (!has_started_ || neighbour_index >= state_.link.get_receivers().size()) {
    return;
  }
  if (LinkFrameReader frame(payload); frame.is_valid()) {
    const int64_t now_ms = state_.convert_to_io_ms(now);
    const uint32_t previous_begin = state_.spool.get_begin();
    const bool had_route = state_.link.get_hop_count() != kNoRoute;
    state_.link.handle_neighbour_frame(now_ms, neighbour_index, frame, waited);
    // It may have missed a request for its status.
    if (!had_route && state_.link.get_hop_count() != kNoRoute) {
      state_.offer_refill();
    }
    follow_link(now_ms, previous_begin);
  } else if (const std::optional<Downlink> downlink = decode_downlink(payload);
             downlink && (!downlink->is_tree_only || state_.link.is_next_hop(neighbour_index))) {
    state_.link.ask_for_lost_route();
    handle_downlink(now, *downlink);
  }
}

void Uplink::handle_backhaul(Instant now, std::span<const uint8_t> message) {
  if (!has_started_ || !state_.config.is_gateway) {
    return;
  }
  if (LinkFrameReader frame(message); frame.is_valid()) {
    const int64_t now_ms = state_.convert_to_io_ms(now);
    const uint32_t previous_begin = state_.spool.get_begin();
    state_.link.handle_receiver_frame(now_ms, frame);
    follow_link(now_ms, previous_begin);
  } else if (const std::optional<Downlink> downlink = decode_downlink(message)) {
    handle_downlink(now, *downlink);
  }
}

void Uplink::follow_link(int64_t now_ms, uint32_t previous_begin) {
  if (state_.spool.get_begin() != previous_begin) {
    state_.exporter.handle_commit(state_.spool.get_begin());
    if (state_.unclaimed_key != RecordKey{} &&
        state_.unclaimed_key <= state_.exporter.get_acknowledged_key()) {
      state_.unclaimed_key = {};
      state_.status_due_ms = 0;
    }
  }
  // A cycle that is already due must still run. A later one may no longer be needed.
  if (wake_ms_ > now_ms + kSamplePeriod.count()) {
    schedule_cycle(now_ms);
  } else {
    wake_ms_ = std::min(wake_ms_, state_.link.get_wake_time_ms(now_ms));
  }
}

void Uplink::handle_downlink(Instant now, const Downlink& downlink) {
  if (!state_.downlink_relay.accept(downlink)) {
    return;
  }
  wake_ms_ = std::min(wake_ms_, state_.convert_to_io_ms(now));
  state_.has_downlink_work = true;
  schedule_frame(now);
  const SiteConfig& config = state_.config;
  if (const auto* signed_order = std::get_if<SignedOrder>(&downlink.body)) {
    const Order& order = signed_order->order;
    const bool is_own = order.site == config.site && order.actuator_index < config.actuators.size();
    if (!(is_own || downlink.is_copy_request()) || !state_.platform.verify_order(order, signed_order->tag)) {
      return;
    }
    if (downlink.is_copy_request()) {
      state_.orders.accept_copy(order);
    } else {
      state_.orders.accept(order);
    }
    return;
  }
  if (downlink.is_status_request()) {
    state_.offer_refill();
  }
  for (const ResendRequest& request : *std::get_if<ResendRequests>(&downlink.body)) {
    if (request.site == config.site) {
      state_.exporter.handle_resend_request(request.after);
    }
  }
}

void Uplink::send_backhaul_messages() {
  while (state_.link.has_backhaul_message()) {
    std::array<uint8_t, kMaxBackhaulSize> message;
    state_.platform.send_backhaul(std::span(message).first(state_.link.build_backhaul_message(message)));
  }
}

void Uplink::schedule_frame(Instant time) {
  if (transmit_time_ == Instant::max() && (state_.has_downlink_frame() || state_.link.has_radio_frame())) {
    transmit_time_ = time;
  }
}

size_t Uplink::build_frame(Instant now, std::span<uint8_t, kMaxPayloadSize> payload) {
  if (now < transmit_time_) {
    return 0;
  }
  size_t size = 0;
  if (state_.has_downlink_frame()) {
    size = state_.downlink_relay.build_frame(payload);
  } else if (state_.link.has_radio_frame()) {
    size = state_.link.build_radio_frame(payload);
  }
  transmit_time_ = Instant::max();
  schedule_frame(now + kFrameSpacing);
  return size;
}

const ActiveOrder& Uplink::get_active_order(uint8_t actuator_index) const {
  return state_.orders.get_active_order(actuator_index);
}

}  // namespace stormmesh
