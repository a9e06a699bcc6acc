// P2: stores items and forwards them one hop toward a gateway, or from a gateway to the historian.
//
// A receiver confirms receipt at once, which stops retransmission. The sender still keeps each item until
// the historian's commit has come back down the path, and sends it again if the receiver reboots or the
// route changes. So a relay may fail at any moment, and needs no state for the sites behind its neighbours.
#pragma once

#include <cstdint>
#include <span>

#include "core/controller/arena.h"
#include "core/controller/uplink/receive_window.h"
#include "core/controller/uplink/router.h"
#include "core/controller/uplink/send_window.h"
#include "core/controller/uplink/spool.h"
#include "core/controller/uplink/urgent_queue.h"
#include "core/protocol/frame_size.h"

namespace stormmesh {

// A site sends its batch once in this period, kWaveStepMs before its next hop does. Items then climb to the
// gateway in one wave, and one frame carries both a relay's acknowledgements and its own batch.
inline constexpr int64_t kBatchPeriodMs = 60'000;
inline constexpr int64_t kWaveStepMs = 10'000;

// The first time from `earliest_ms` on at which a site `hop_count` hops from its gateway sends its batch.
constexpr int64_t get_batch_time_ms(int64_t earliest_ms, uint8_t hop_count) {
  const int64_t last_ms = earliest_ms + kBatchPeriodMs - 1;
  return last_ms - (last_ms + hop_count * kWaveStepMs) % kBatchPeriodMs;
}

// Every `now_ms` is on the I/O clock. The sites' clocks need not agree: a skew only costs frames.
class UploadLink {
 public:
  UploadLink(const SiteConfig& config, Arena& arena, Spool& spool, uint32_t epoch);

  // Allows every item now in the spool to be sent. Urgent ones are retried without waiting for a batch.
  void release_items(int64_t now_ms, bool is_urgent);
  // Releases the items at once if an urgent one has arrived or the link is_recovering, and returns whether it
  // did.
  bool release_urgent_items(int64_t now_ms);
  // Runs the timeouts. It asks for commits often if `is_draining`.
  void start_cycle(int64_t now_ms, bool is_batch_time, bool is_draining);

  void handle_neighbour_frame(int64_t now_ms, uint8_t neighbour_index, LinkFrameReader& frame,
                              Duration waited);
  // For a frame from the next hop, which at a gateway is the historian.
  void handle_receiver_frame(int64_t now_ms, LinkFrameReader& frame);

  // For a flood, which shows that a neighbour is connected to a gateway.
  void ask_for_lost_route() { header_addressees_ |= router_.has_route() ? 0 : kAllAddressBits; }
  // For the historian's notice that this gateway does not answer it.
  void handle_backhaul_notice(int64_t now_ms);
  // For a route that reports items committed which the historian does not get.
  void avoid_next_hop(int64_t now_ms);
  // Polls the next hop, and looks for another route if it does not answer.
  void probe_next_hop() { is_poll_due_ = true; }

  // While a backlog moves, and for a while after it, items and commits do not wait for a batch.
  void start_recovery(int64_t now_ms);
  bool is_recovering(int64_t now_ms) const { return now_ms < recovery_end_ms_; }

  bool has_radio_frame() const;
  size_t build_radio_frame(std::span<uint8_t> payload);
  // For frames of one urgent item each, which come before the others. INT64_MAX if there is none.
  int64_t get_urgent_time_ms() const { return urgent_queue_.get_transmit_time_ms(); }
  size_t build_urgent_frame(int64_t now_ms, std::span<uint8_t> payload);
  bool uses_backhaul() const { return router_.is_gateway(); }
  bool has_backhaul_message() const { return router_.is_gateway() && has_output_for_receiver(); }
  size_t build_backhaul_message(std::span<uint8_t> message);

  // A time after `now_ms`, until which start_cycle has nothing to do, unless a frame arrives or an item is
  // added.
  int64_t get_wake_time_ms(int64_t now_ms) const;
  bool is_next_hop(uint8_t neighbour_index) const { return router_.get_next_hop_index() == neighbour_index; }
  SiteIndex get_site() const { return router_.get_site(); }
  SiteIndex get_next_hop() const { return router_.get_next_hop(); }
  uint8_t get_hop_count() const { return router_.get_wave_hop_count(); }

 private:
  uint32_t get_delivered_end() const { return sender_.get_delivered_end(); }
  std::optional<size_t> find_receiver_index(uint8_t neighbour_index, SiteIndex sender);
  void receive_items(uint8_t neighbour_index, LinkFrameReader& frame);
  bool store_item(std::span<const uint8_t> item, SiteIndex sender, bool is_in_window);
  void queue_urgent_items(int64_t now_ms);
  void handle_route_change(uint8_t previous_next_hop_index);
  void set_backhaul_usable(bool is_usable);
  void adapt_timeout(int64_t now_ms, Duration waited);
  void adapt_attempt_limit();
  void commit_items(int64_t now_ms, uint32_t committed_end);
  void run_timeouts();

  int64_t get_next_batch_time_ms(int64_t now_ms) const {
    return get_batch_time_ms(now_ms + 1, get_hop_count());
  }
  int64_t get_poll_time_ms() const;
  bool has_backlog() const { return spool_.is_congested() || spool_.get_begin() < awaited_end_; }
  bool has_full_frame() const { return unreleased_size_ >= kMaxPayloadSize; }
  bool is_streaming() const;
  bool needs_prompt_retry() const;
  uint8_t get_credit_count() const;
  bool may_send_items() const;
  bool has_output_for_receiver() const;
  LinkHeader make_header(bool is_poll) const;
  bool add_item(LinkFrameWriter& frame, uint32_t index) const;
  void add_items(LinkFrameWriter& frame);
  static uint8_t get_cycle(int64_t now_ms) { return static_cast<uint8_t>(now_ms / kSamplePeriod.count()); }

  Spool& spool_;
  int64_t now_ms_ = 0;
  int64_t last_received_ms_ = 0;  // From the receiver.
  int64_t request_ms_ = 0;        // Of the last unanswered attempt.
  int64_t recovery_end_ms_ = INT64_MIN;
  int64_t avoidance_end_ms_ = INT64_MAX;
  int64_t detour_start_ms_ = INT64_MAX;  // While a gateway is on a detour.
  uint32_t rerouted_end_ = 0;  // The spool's end at the last change of the next hop; see store_item().
  uint32_t epoch_;
  uint32_t released_end_ = 0;
  uint32_t urgent_end_ = 0;
  uint32_t awaited_end_ = 0;      // A sender with a backlog waits for the commit of the items below it.
  uint32_t unreleased_size_ = 0;  // Of relayed items, in bytes.
  // A bit for each of `receivers_`.
  uint64_t owed_acknowledgements_ = 0;
  uint64_t due_acknowledgements_ = 0;
  uint8_t unanswered_count_ = 0;
  uint8_t eviction_count_ = 0;
  uint8_t answer_count_ = 0;
  uint8_t stream_frame_count_ = 0;
  uint8_t header_repeat_count_ = 0;  // The cycles in which the last commit is reported again.
  uint8_t attempt_limit_;
  uint8_t timeout_cycles_;
  bool has_urgent_item_ = false;
  bool is_draining_ = false;
  AddressBits header_addressees_;     // They should receive the header even if there is nothing else to send.
  AddressBits batch_addressees_ = 0;  // The same, but they can wait for the next batch.
  AddressBits committing_senders_ = 0;  // Their records may be in the spool.
  bool is_header_due_ = false;
  bool is_poll_due_ = false;
  std::span<ReceiveWindow> receivers_;  // By neighbour, and then a cache for unlisted ones.
  Router router_;
  SendWindow sender_;
  UrgentQueue urgent_queue_;
};

}  // namespace stormmesh
