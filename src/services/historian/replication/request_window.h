// Flow control and retransmission for the requests to one gateway or peer, each of which has one answer.
//
// The backhaul also carries orders and new records, and may lose a third of the round trips with no load. So
// the window shrinks only for the delay and the loss that exceed the path's own. See
// journal/backhaul-window.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <unordered_map>

namespace stormmesh {

class RequestWindow {
 public:
  using RequestId = uint32_t;

  static constexpr size_t kMinSize = 4;
  static constexpr size_t kMaxSize = 1024;

  // take_due_request returns `id` until it is answered or removed. Replaces an open request with that id.
  void add_request(RequestId id);
  // For a request that the caller has just sent, ahead of the queue and regardless of the window.
  void add_sent_request(int64_t now_ms, RequestId id);
  void remove_request(RequestId id);
  // Keeps what has been measured of the path.
  void remove_all_requests();

  // An answer to any transmission of `id` counts. Ignores an `id` that is not open.
  void handle_answer(int64_t now_ms, RequestId id);
  // Call it periodically. Only the loss of the last requests in flight waits for it.
  void handle_timeouts(int64_t now_ms);
  // The request to send now. Empty if the window is full or none is queued.
  std::optional<RequestId> take_due_request(int64_t now_ms);

  // The limit of the requests in flight.
  size_t get_size() const;
  // Whether an open request has yet to be sent for the first time.
  bool has_unsent_request() const { return !unsent_ids_.empty(); }
  // How many requests the path answers in `duration_ms` and two round trips, at the present window.
  size_t estimate_answer_count(int64_t duration_ms) const;

 private:
  static constexpr int64_t kMinTimeoutMs = 500;

  struct Request {
    uint32_t transmission_count = 0;
    std::optional<uint64_t> serial;  // Of its transmission in flight. Empty while it is queued.
  };

  struct Transmission {
    RequestId id = 0;
    int64_t sent_ms = 0;
    bool is_sample = false;  // It counts in `round_`.
  };

  // Measures one size of the window, by transmissions that found it nearly full.
  struct Round {
    size_t sample_count = 0;
    size_t open_count = 0;
    size_t lost_count = 0;
    std::optional<int64_t> min_round_trip_ms;
  };

  void record_transmission(int64_t now_ms, RequestId id);
  void end_transmission(uint64_t serial, bool is_lost);
  bool is_failing(RequestId id) const;
  void requeue_requests(uint64_t end_serial, int64_t last_sent_ms);
  void update_round_trip(int64_t round_trip_ms);
  int64_t compute_timeout_ms() const;
  bool is_probe_round() const;
  size_t get_round_sample_count() const;
  void finish_round();

  std::unordered_map<RequestId, Request> requests_;
  std::deque<RequestId> unsent_ids_;
  std::deque<RequestId> lost_ids_;
  // The other end leaves these unanswered, as for an unreadable block. They take turns, so that they do not
  // fill the window.
  std::deque<RequestId> failing_ids_;
  std::map<uint64_t, Transmission> transmissions_;  // Those in flight, by serial.
  size_t repeat_count_ = 0;                         // Of the last transmissions in a row.
  uint64_t next_serial_ = 0;
  uint64_t answered_serial_ = 0;  // The highest. It has overtaken the transmissions below it.

  double size_ = 32;
  double max_growth_ = 2;  // Of `size_` in one round.
  Round round_;
  size_t round_count_ = 0;
  // The lowest since the window was last at kMinSize. The loss is an upper confidence bound.
  std::optional<int64_t> base_round_trip_ms_;
  double base_loss_ = 1;

  std::optional<double> smoothed_round_trip_ms_;
  double round_trip_deviation_ms_ = 0;
  int64_t timeout_ms_ = 2 * kMinTimeoutMs;
  int64_t answer_ms_ = INT64_MIN;  // Of the last answer.
  bool has_timed_out_ = false;     // Since then. Only kMinSize requests are in flight meanwhile.
};

}  // namespace stormmesh
