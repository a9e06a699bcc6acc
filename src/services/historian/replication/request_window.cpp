#include "services/historian/replication/request_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stormmesh {
namespace {

// The window may add this much to the round trip, or double a longer one.
constexpr int64_t kQueueDelayMs = 200;
// A loss this far above the path's own is congestion: a short queue or a policer adds no delay.
constexpr double kLossMargin = 0.03;
constexpr size_t kMinRoundSampleCount = 32;
// One round in this many has half the window. It shows whether the delay and loss so far were the window's
// own.
constexpr size_t kProbePeriod = 6;
// After congestion by loss, each round may grow the window by this much more than the last.
constexpr double kGrowthStep = 0.05;
// While nothing is answered, the timeout grows by a quarter each time, up to the first. An answer that gives
// no round trip lowers it to the second.
constexpr int64_t kMaxTimeoutMs = 60'000;
constexpr int64_t kAnsweredTimeoutMs = 10'000;
// At a loss of a third, one request in 500,000 needs more transmissions.
constexpr uint32_t kMaxTransmissionCount = 12;

}  // namespace

size_t RequestWindow::get_size() const {
  return std::max(static_cast<size_t>(is_probe_round() ? size_ / 2 : size_), kMinSize);
}

bool RequestWindow::is_probe_round() const { return round_count_ % kProbePeriod == kProbePeriod - 1; }

bool RequestWindow::is_failing(RequestId id) const {
  return requests_.at(id).transmission_count >= kMaxTransmissionCount;
}

void RequestWindow::add_request(RequestId id) {
  remove_request(id);
  requests_[id] = {};
  unsent_ids_.push_back(id);
}

void RequestWindow::add_sent_request(int64_t now_ms, RequestId id) {
  add_request(id);
  unsent_ids_.pop_back();
  record_transmission(now_ms, id);
}

void RequestWindow::remove_request(RequestId id) {
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) {
    return;
  }
  if (const std::optional<uint64_t> serial = entry->second.serial) {
    end_transmission(*serial, false);
  } else {
    std::erase(unsent_ids_, id);
    std::erase(lost_ids_, id);
    std::erase(failing_ids_, id);
  }
  requests_.erase(entry);
}

void RequestWindow::remove_all_requests() {
  requests_.clear();
  unsent_ids_.clear();
  lost_ids_.clear();
  failing_ids_.clear();
  transmissions_.clear();
  round_ = {};
}

std::optional<RequestWindow::RequestId> RequestWindow::take_due_request(int64_t now_ms) {
  // Each window has a new request, since it may be only the lost ones that the other end cannot answer.
  const bool is_repeat = !lost_ids_.empty() && (unsent_ids_.empty() || repeat_count_ < kMinSize - 1);
  std::deque<RequestId>& ids = is_repeat ? lost_ids_ : unsent_ids_;
  if (ids.empty() || transmissions_.size() >= (has_timed_out_ ? kMinSize : get_size())) {
    return std::nullopt;
  }
  repeat_count_ = is_repeat ? repeat_count_ + 1 : 0;
  const RequestId id = ids.front();
  ids.pop_front();
  record_transmission(now_ms, id);
  return id;
}

void RequestWindow::record_transmission(int64_t now_ms, RequestId id) {
  Request& request = requests_.at(id);
  ++request.transmission_count;
  request.serial = next_serial_++;
  const bool is_sample = !has_timed_out_ && 4 * (transmissions_.size() + 1) >= 3 * get_size() &&
                         round_.sample_count < get_round_sample_count();
  round_.sample_count += is_sample ? 1 : 0;
  round_.open_count += is_sample ? 1 : 0;
  transmissions_.emplace_hint(transmissions_.end(), *request.serial, Transmission{id, now_ms, is_sample});
}

void RequestWindow::end_transmission(uint64_t serial, bool is_lost) {
  const Transmission transmission = transmissions_.extract(serial).mapped();
  requests_.at(transmission.id).serial.reset();
  if (transmission.is_sample) {
    round_.lost_count += is_lost ? 1 : 0;
    if (--round_.open_count == 0 && round_.sample_count >= get_round_sample_count()) {
      finish_round();
    }
  }
}

void RequestWindow::handle_answer(int64_t now_ms, RequestId id) {
  const auto entry = requests_.find(id);
  if (entry == requests_.end()) {
    return;
  }
  answer_ms_ = now_ms;
  has_timed_out_ = false;
  timeout_ms_ = std::min(timeout_ms_, std::max(kAnsweredTimeoutMs, compute_timeout_ms()));
  if (is_failing(id)) {
    lost_ids_.insert(lost_ids_.end(), failing_ids_.begin(), failing_ids_.end());
    failing_ids_.clear();
  }
  const Request request = entry->second;
  if (!request.serial) {
    remove_request(id);
    return;
  }
  const Transmission transmission = transmissions_.at(*request.serial);
  const int64_t round_trip_ms = std::max<int64_t>(now_ms - transmission.sent_ms, 0);
  // The answer to a repeated request may be to an earlier transmission (Karn's rule, and RFC 8985).
  if (request.transmission_count == 1) {
    update_round_trip(round_trip_ms);
    if (transmission.is_sample) {
      round_.min_round_trip_ms = std::min(round_.min_round_trip_ms.value_or(INT64_MAX), round_trip_ms);
    }
  }
  remove_request(id);
  if (round_trip_ms >= base_round_trip_ms_.value_or(INT64_MAX)) {
    answered_serial_ = std::max(answered_serial_, *request.serial);
    // The network may reorder datagrams by this much.
    requeue_requests(answered_serial_, transmission.sent_ms - base_round_trip_ms_.value_or(0) / 8);
  }
}

// Gives up the transmissions before `end_serial` that were sent by `last_sent_ms`.
void RequestWindow::requeue_requests(uint64_t end_serial, int64_t last_sent_ms) {
  while (!transmissions_.empty() && transmissions_.begin()->first < end_serial &&
         transmissions_.begin()->second.sent_ms <= last_sent_ms) {
    const RequestId id = transmissions_.begin()->second.id;
    (is_failing(id) ? failing_ids_ : lost_ids_).push_back(id);
    end_transmission(transmissions_.begin()->first, true);
  }
}

void RequestWindow::handle_timeouts(int64_t now_ms) {
  requeue_requests(answered_serial_, now_ms - compute_timeout_ms());
  // While answers arrive, the others may still be in a queue.
  if (const int64_t last_sent_ms = now_ms - timeout_ms_;
      !transmissions_.empty() &&
      std::max(answer_ms_, transmissions_.begin()->second.sent_ms) <= last_sent_ms) {
    requeue_requests(next_serial_, last_sent_ms);
    has_timed_out_ = true;
    timeout_ms_ = std::min(timeout_ms_ + timeout_ms_ / 4, kMaxTimeoutMs);
  }
  const size_t release_count =
      has_timed_out_ ? (transmissions_.empty() && lost_ids_.empty() ? kMinSize : 0) : 1;
  for (size_t count = 0; count < release_count && !failing_ids_.empty(); ++count) {
    lost_ids_.push_back(failing_ids_.front());
    failing_ids_.pop_front();
  }
}

// As in RFC 6298.
void RequestWindow::update_round_trip(int64_t round_trip_ms) {
  const auto sample_ms = static_cast<double>(round_trip_ms);
  const double smoothed_ms = smoothed_round_trip_ms_.value_or(sample_ms);
  round_trip_deviation_ms_ = smoothed_round_trip_ms_
                                 ? (3 * round_trip_deviation_ms_ + std::abs(sample_ms - smoothed_ms)) / 4
                                 : sample_ms / 2;
  smoothed_round_trip_ms_ = (7 * smoothed_ms + sample_ms) / 8;
  base_round_trip_ms_ = std::min(base_round_trip_ms_.value_or(INT64_MAX), round_trip_ms);
  timeout_ms_ = compute_timeout_ms();
}

int64_t RequestWindow::compute_timeout_ms() const {
  const int64_t margin_ms = std::max<int64_t>(std::llround(4 * round_trip_deviation_ms_), kMinTimeoutMs);
  return std::min<int64_t>(std::llround(smoothed_round_trip_ms_.value_or(0)) + margin_ms, kMaxTimeoutMs);
}

size_t RequestWindow::get_round_sample_count() const {
  return std::max(kMinRoundSampleCount, get_size() / 4);
}

void RequestWindow::finish_round() {
  const auto [sample_count, open_count, lost_count, round_trip_ms] = std::exchange(round_, {});
  const double loss = static_cast<double>(lost_count) / static_cast<double>(sample_count);
  // Two standard deviations.
  const double loss_error =
      2 * std::sqrt(static_cast<double>(lost_count + 1)) / static_cast<double>(sample_count);
  // What remains at the smallest window is the path's own, which may have changed.
  if (size_ == kMinSize) {
    base_loss_ = 1;
    base_round_trip_ms_ = round_trip_ms ? round_trip_ms : base_round_trip_ms_;
    max_growth_ = 2;
  }
  base_loss_ = std::min(base_loss_, loss + loss_error);
  const bool was_probe_round = is_probe_round();
  ++round_count_;
  if (was_probe_round) {
    return;
  }
  const int64_t base_ms = base_round_trip_ms_.value_or(0);
  double growth = round_trip_ms ? static_cast<double>(base_ms + std::max(base_ms, kQueueDelayMs)) /
                                      static_cast<double>(std::max<int64_t>(*round_trip_ms, 1))
                                : 1;
  if (loss - loss_error > base_loss_ + kLossMargin) {
    growth = std::min(growth, std::max(0.75 * (1 - loss) / (1 - base_loss_), 0.5));
    max_growth_ = 1;
  }
  size_ = std::clamp<double>(size_ * std::min(growth, max_growth_), kMinSize, kMaxSize);
  max_growth_ = std::min(max_growth_ + kGrowthStep, 2.0);
}

size_t RequestWindow::estimate_answer_count(int64_t duration_ms) const {
  const double round_trip_ms = std::max(smoothed_round_trip_ms_.value_or(kMaxTimeoutMs), 1.0);
  return static_cast<size_t>(size_ * (2 + static_cast<double>(duration_ms) / round_trip_ms));
}

}  // namespace stormmesh
