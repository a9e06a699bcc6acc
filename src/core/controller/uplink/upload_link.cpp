#include "core/controller/uplink/upload_link.h"

#include <algorithm>
#include <bit>

#include "core/protocol/order_log.h"

namespace stormmesh {
namespace {

constexpr int64_t kCycleMs = kSamplePeriod.count();

// A round trip at 5 s a hop, with the acknowledgement held for one wave step. Slower hops raise it.
constexpr uint8_t kMinTimeoutCycles = 4;
constexpr uint8_t kMaxTimeoutCycles = 100;
// In one cycle. The frames that waited through a pause all arrive in the same one, and a slow hop's keep
// coming.
constexpr uint8_t kMaxTimeoutRiseCycles = 2;
// A next hop is abandoned after a number of unanswered attempts: three times the longest recent run that it
// did answer in the end, within these bounds. A route change sends a spool again, and long loss bursts would
// otherwise cause them faster than logs get through.
constexpr uint8_t kMinAttemptLimit = 12;
constexpr uint8_t kMaxAttemptLimit = 90;
constexpr uint8_t kAttemptLimitFactor = 3;
constexpr uint8_t kAnswersPerLimitDecrement = 4;
constexpr uint8_t kMaxItemAttemptCount = 6;
// Until this many attempts have failed, or this many items wait, a retry rides with the next batch.
constexpr uint8_t kMaxBatchedAttemptCount = 3;
constexpr uint32_t kMaxBatchedItemCount = 32;
// Up to this many items, with an urgent one among them, are sent in every cycle of their first two attempts.
// A lost frame then costs one cycle and not a timeout. So are the last of a backlog, and all of it on a
// backhaul.
constexpr uint32_t kMaxRepeatedItemCount = 16;
// A full item leaves no space for an acknowledgement, so a stream of them has one only this often.
constexpr uint8_t kFramesPerAcknowledgement = 16;
// A commit that a backlog waits for is reported at once, and again in this many cycles.
constexpr uint8_t kHeaderRepeatCount = 3;
// Covers the last records of a backlog on their way from 10 hops further.
constexpr int64_t kRecoveryMs = 180'000;
// How long a sender waits for the report of a commit before it asks.
constexpr int64_t kPollPeriodMs = 900'000;
constexpr int64_t kDrainingPollPeriodMs = 30'000;
constexpr int64_t kBacklogPollPeriodMs = 10'000;
// A gateway tries its backhaul again after this long, so no forged notice can keep it on a detour.
constexpr int64_t kGatewayDetourMs = 1'800'000;
constexpr int64_t kRouteSearchMs = 300'000;  // The same while it has no other route.
// How long a site avoids a next hop on whose route its items were lost twice.
constexpr int64_t kAvoidanceMs = 21'600'000;
// Spool slots that relayed items may not take, so that back-pressure does not starve the site's own log.
constexpr uint32_t kOwnSlotCount = 8;

// Other urgent records are of no use to the historian before the earlier ones.
bool is_urgent_order_item(std::span<const uint8_t> item) {
  WireReader reader(item.first(item.size() - std::min(item.size(), sizeof(LogTag))));
  if (const ItemHeader header = read_item_header(reader);
      !header.is_urgent || header.type != ItemType::kRecords) {
    return false;
  }
  for (RecordBatchReader batch(reader); const std::optional<Record> record = batch.read_record();) {
    if (is_order_record(*record)) {
      return true;
    }
  }
  return false;
}

}  // namespace

UploadLink::UploadLink(const SiteConfig& config, Arena& arena, Spool& spool, uint32_t epoch)
    : spool_(spool),
      epoch_(epoch),
      attempt_limit_(kMinAttemptLimit),
      timeout_cycles_(kMinTimeoutCycles),
      // After a reboot, the sites that send here must offer again what is not committed.
      header_addressees_(epoch > 1 ? kAllAddressBits : 0),
      receivers_(arena.create_array<ReceiveWindow>(count_upload_senders(config))),
      router_(config) {
  std::ranges::transform(config.neighbours, receivers_.begin(),
                         [](const NeighbourConfig& neighbour) { return ReceiveWindow(neighbour.site); });
}

void UploadLink::release_items(int64_t now_ms, bool is_urgent) {
  if (is_urgent || has_urgent_item_) {
    queue_urgent_items(now_ms);
    urgent_end_ = spool_.get_end();
  }
  released_end_ = spool_.get_end();
  unreleased_size_ = 0;
  has_urgent_item_ = false;
}

// A backhaul sends a whole spool within seconds, and each historian must acknowledge what another has had.
void UploadLink::queue_urgent_items(int64_t now_ms) {
  if (router_.is_gateway()) {
    return;
  }
  for (uint32_t index = released_end_; index < spool_.get_end(); ++index) {
    SpoolBuffer buffer;
    if (is_urgent_order_item(spool_.read(index, buffer))) {
      urgent_queue_.add_item(now_ms, index);
    }
  }
}

bool UploadLink::release_urgent_items(int64_t now_ms) {
  if (!(has_urgent_item_ || is_recovering(now_ms)) || is_draining_) {
    return false;
  }
  now_ms_ = now_ms;
  if (has_urgent_item_) {
    spool_.flush();
  }
  release_items(now_ms, false);
  return true;
}

void UploadLink::start_cycle(int64_t now_ms, bool is_batch_time, bool is_draining) {
  is_draining_ = is_draining;
  now_ms_ = now_ms;
  spool_.flush();
  if (spool_.has_failed() && is_batch_time) {
    spool_.probe_disk();
    header_addressees_ = kAllAddressBits;
  }
  if (is_batch_time || has_urgent_item_ || has_full_frame() || router_.is_gateway() ||
      is_recovering(now_ms)) {
    release_items(now_ms, false);
  }
  run_timeouts();
  if (!router_.has_route() && is_batch_time) {
    // A neighbour that has a route answers a header that has none.
    header_addressees_ = kAllAddressBits;
  }
  if (is_batch_time || get_next_batch_time_ms(now_ms) - now_ms > kCycleMs) {
    due_acknowledgements_ = owed_acknowledgements_;
    header_addressees_ |= is_batch_time ? batch_addressees_ : 0;
    is_header_due_ = header_addressees_ != 0;
  }
  if (header_repeat_count_ > 0) {
    --header_repeat_count_;
    header_addressees_ = kAllAddressBits;
    is_header_due_ = true;
  }
  if (is_recovering(now_ms)) {
    due_acknowledgements_ = owed_acknowledgements_;
  }
}

void UploadLink::handle_backhaul_notice(int64_t now_ms) {
  if (router_.is_gateway() && unanswered_count_ >= kMaxBatchedAttemptCount) {
    detour_start_ms_ = now_ms;
    set_backhaul_usable(false);
  }
}

void UploadLink::set_backhaul_usable(bool is_usable) {
  const uint8_t previous_next_hop_index = router_.get_next_hop_index();
  router_.set_backhaul_usable(is_usable);
  handle_route_change(previous_next_hop_index);
}

void UploadLink::avoid_next_hop(int64_t now_ms) {
  avoidance_end_ms_ = now_ms + kAvoidanceMs;
  if (const uint8_t previous_next_hop_index = router_.get_next_hop_index(); router_.avoid_next_hop()) {
    handle_route_change(previous_next_hop_index);
  }
}

void UploadLink::run_timeouts() {
  if (now_ms_ >= avoidance_end_ms_) {
    avoidance_end_ms_ = INT64_MAX;
    if (const uint8_t previous_next_hop_index = router_.get_next_hop_index();
        router_.clear_avoided_neighbours()) {
      handle_route_change(previous_next_hop_index);
    }
  }
  if (now_ms_ - (router_.has_route() ? kGatewayDetourMs : kRouteSearchMs) >= detour_start_ms_) {
    detour_start_ms_ = INT64_MAX;
    set_backhaul_usable(true);
  }
  const bool has_few_urgent_items =
      get_delivered_end() < urgent_end_ && released_end_ <= get_delivered_end() + kMaxRepeatedItemCount;
  const bool repeats_items =
      (has_few_urgent_items || (is_recovering(now_ms_) && (!is_streaming() || router_.is_gateway()))) &&
      !is_draining_ && unanswered_count_ <= 2;
  sender_.expire_items(get_cycle(now_ms_), repeats_items ? 1 : timeout_cycles_);
  const bool is_request_overdue =
      unanswered_count_ > 0 && now_ms_ - request_ms_ >= timeout_cycles_ * kCycleMs;
  // A gateway has no other way to the historian.
  if (is_request_overdue && unanswered_count_ >= attempt_limit_ && !router_.is_gateway() &&
      router_.has_route()) {
    const uint8_t previous_next_hop_index = router_.get_next_hop_index();
    router_.abandon_next_hop();
    handle_route_change(previous_next_hop_index);
    return;
  }
  const bool is_commit_overdue =
      unanswered_count_ == 0 && spool_.get_begin() < released_end_ && now_ms_ >= get_poll_time_ms();
  is_poll_due_ = is_poll_due_ || is_request_overdue || is_commit_overdue;
}

int64_t UploadLink::get_poll_time_ms() const {
  if (sender_.is_receiver_full() || spool_.is_congested() || (has_backlog() && is_recovering(now_ms_))) {
    return last_received_ms_ + kBacklogPollPeriodMs;
  }
  if (has_backlog() && !is_draining_) {
    return last_received_ms_ + kBatchPeriodMs;
  }
  return last_received_ms_ + (is_draining_ ? kDrainingPollPeriodMs : kPollPeriodMs);
}

int64_t UploadLink::get_wake_time_ms(int64_t now_ms) const {
  if (is_recovering(now_ms)) {
    return now_ms + 1;
  }
  const bool owes_frame = owed_acknowledgements_ != due_acknowledgements_ ||
                          (header_addressees_ != 0) != is_header_due_ || has_full_frame();
  const bool needs_batch = owes_frame || batch_addressees_ != 0 || unanswered_count_ > 0 || is_poll_due_ ||
                           !router_.has_route() || spool_.has_failed() || detour_start_ms_ != INT64_MAX;
  if (!needs_batch && spool_.get_count() == 0) {
    return INT64_MAX;
  }
  const int64_t batch_ms = get_next_batch_time_ms(now_ms);
  if ((owes_frame && batch_ms - now_ms > kWaveStepMs) || has_urgent_item_ || needs_prompt_retry()) {
    return now_ms + 1;
  }
  const bool awaits_only_commit = !needs_batch && get_delivered_end() == spool_.get_end();
  return awaits_only_commit ? get_next_batch_time_ms(std::max(now_ms, get_poll_time_ms())) : batch_ms;
}

void UploadLink::start_recovery(int64_t now_ms) { recovery_end_ms_ = now_ms + kRecoveryMs; }

bool UploadLink::is_streaming() const {
  return is_recovering(now_ms_) && sender_.count_missing_items(released_end_) > kMaxRepeatedItemCount;
}

bool UploadLink::needs_prompt_retry() const {
  const uint32_t delivered_end = get_delivered_end();
  // A next hop that seems dead is polled once a batch.
  return (router_.has_route() || unanswered_count_ < attempt_limit_) &&
         (unanswered_count_ >= kMaxBatchedAttemptCount || delivered_end < urgent_end_ ||
          delivered_end + kMaxBatchedItemCount < released_end_ || spool_.is_congested());
}

void UploadLink::handle_neighbour_frame(int64_t now_ms, uint8_t neighbour_index, LinkFrameReader& frame,
                                        Duration waited) {
  const LinkHeader& header = frame.get_header();
  const uint8_t previous_next_hop_index = router_.get_next_hop_index();
  if (neighbour_index != kUnlistedNeighbour && router_.handle_header(neighbour_index, header)) {
    handle_route_change(previous_next_hop_index);
  }
  if (is_next_hop(neighbour_index)) {
    adapt_timeout(now_ms, waited);
    handle_receiver_frame(now_ms, frame);
  } else if (header.next_hop != router_.get_site()) {
    header_addressees_ |= header.hop_count > router_.get_hop_count() + 1 ? kAllAddressBits : 0;
  } else if (header.hop_count > router_.get_hop_count() || header.hop_count == kNoRoute) {
    receive_items(neighbour_index, frame);
    if (header.has_backlog) {
      // Only a commit prolongs the recovery, so that it sends no extra frames throughout an outage.
      if (!has_backlog() && spool_.get_count() > 0) {
        start_recovery(now_ms);
      }
      awaited_end_ = spool_.get_end();
    }
  } else {
    // The sender's route is out of date, and its items might circle.
    header_addressees_ = kAllAddressBits;
  }
}

// It rises faster than it falls, since an early timeout sends items twice.
void UploadLink::adapt_timeout(int64_t now_ms, Duration waited) {
  const int64_t round_trip_cycles = (2 * waited.count() + kWaveStepMs + kCycleMs / 2) / kCycleMs;
  const int64_t rise_cycles = now_ms / kCycleMs == last_received_ms_ / kCycleMs ? 0 : kMaxTimeoutRiseCycles;
  timeout_cycles_ = std::clamp<int64_t>(
      std::clamp<int64_t>(round_trip_cycles, timeout_cycles_ - 1, timeout_cycles_ + rise_cycles),
      kMinTimeoutCycles, kMaxTimeoutCycles);
}

void UploadLink::handle_route_change(uint8_t previous_next_hop_index) {
  header_addressees_ = kAllAddressBits;
  if (router_.is_gateway()) {
    urgent_queue_.remove_items_below(spool_.get_end());
  }
  if (router_.get_next_hop_index() != previous_next_hop_index) {
    sender_.restart(spool_.get_begin());
    rerouted_end_ = spool_.get_end();
    unanswered_count_ = 0;
    is_poll_due_ = false;
  }
}

void UploadLink::handle_receiver_frame(int64_t now_ms, LinkFrameReader& frame) {
  const LinkHeader& header = frame.get_header();
  uint32_t committed_end = sender_.handle_header(header, spool_.get_begin());
  last_received_ms_ = now_ms;
  while (const std::optional<LinkAcknowledgement> acknowledgement = frame.read_acknowledgement()) {
    if (acknowledgement->site == router_.get_site() && acknowledgement->epoch == epoch_ &&
        acknowledgement->received_end <= spool_.get_end()) {
      sender_.handle_acknowledgement(header, *acknowledgement);
      committed_end = sender_.handle_header(header, committed_end);
      // What is missing although it left a round trip ago need not wait for its timeout.
      // A backlog leaves at any time of a cycle, and each needless repeat takes the place of an item.
      sender_.expire_items(get_cycle(now_ms),
                           timeout_cycles_ - kWaveStepMs / kCycleMs + (is_streaming() ? 1 : 0));
      if (router_.is_gateway()) {
        sender_.expire_overtaken_items();
      }
      adapt_attempt_limit();
      unanswered_count_ = 0;
      is_poll_due_ = false;
    }
  }
  commit_items(now_ms, committed_end);
  urgent_queue_.remove_items_below(get_delivered_end());
}

void UploadLink::adapt_attempt_limit() {
  if (unanswered_count_ > 0) {
    const int decayed_limit = attempt_limit_ - (++answer_count_ % kAnswersPerLimitDecrement == 0 ? 1 : 0);
    attempt_limit_ = std::clamp<int>(std::max(decayed_limit, kAttemptLimitFactor * unanswered_count_),
                                     kMinAttemptLimit, kMaxAttemptLimit);
  }
}

void UploadLink::commit_items(int64_t now_ms, uint32_t committed_end) {
  if (committed_end > spool_.get_begin()) {
    if (has_backlog()) {
      start_recovery(now_ms);
    }
    if (is_recovering(now_ms) && committing_senders_ != 0) {
      header_addressees_ = kAllAddressBits;
      header_repeat_count_ = kHeaderRepeatCount;
      is_header_due_ = true;
    }
    // A header carries the commit on to the sites whose records are here: at once if they may be waiting for
    // it.
    (is_draining_ ? header_addressees_ : batch_addressees_) |= committing_senders_;
    spool_.release(committed_end);
    committing_senders_ = spool_.get_count() > 0 ? committing_senders_ : 0;
  }
}

// A forgotten window costs duplicates at worst. One whose acknowledgement is owed is kept, so that every
// sender that is served makes progress.
std::optional<size_t> UploadLink::find_receiver_index(uint8_t neighbour_index, SiteIndex sender) {
  if (neighbour_index != kUnlistedNeighbour) {
    return neighbour_index;
  }
  const std::span<ReceiveWindow> cache = receivers_.subspan(kMaxNeighbours);
  if (const auto found = std::ranges::find(cache, sender, &ReceiveWindow::get_sender); found != cache.end()) {
    return kMaxNeighbours + (found - cache.begin());
  }
  const size_t index = kMaxNeighbours + eviction_count_++ % cache.size();
  if ((owed_acknowledgements_ >> index & 1U) != 0) {
    return std::nullopt;
  }
  receivers_[index] = ReceiveWindow(sender);
  return index;
}

void UploadLink::receive_items(uint8_t neighbour_index, LinkFrameReader& frame) {
  const std::optional<size_t> index = find_receiver_index(neighbour_index, frame.get_header().sender);
  if (!index) {
    return;
  }
  ReceiveWindow& receiver = receivers_[*index];
  receiver.synchronise(frame.get_header());
  while (const std::optional<LinkItem> item = frame.read_item()) {
    if (receiver.is_beyond_window(item->index)) {
      store_item(item->bytes, receiver.get_sender(), false);
    } else if (receiver.is_expected(item->index) && store_item(item->bytes, receiver.get_sender(), true)) {
      receiver.mark_received(item->index);
    }
  }
  if (frame.get_header().is_poll) {
    owed_acknowledgements_ |= uint64_t{1} << *index;
  }
}

// Returns false if the sender must offer the item again.
bool UploadLink::store_item(std::span<const uint8_t> item, SiteIndex sender, bool is_in_window) {
  WireReader reader(item);
  const ItemHeader header = read_item_header(reader);
  if (!reader.is_valid() || !(is_in_window || header.is_urgent)) {
    return true;
  }
  // A route that reverses sends a spool back to where it came from, so each change would double the copies.
  // That can happen until the items from before the change are committed. At other times a delivered copy
  // does not count: a historian may have committed it and lost its disk since.
  // The repeats of an item beyond the window need no such care, since it is sent again in its turn.
  const bool checks_delivered_items = spool_.get_begin() < rerouted_end_ || !is_in_window;
  if (!spool_.contains(item, checks_delivered_items ? spool_.get_begin() : get_delivered_end())) {
    if (spool_.count_free_slots(header.is_urgent) <= kOwnSlotCount || !spool_.append(item)) {
      return false;
    }
    unreleased_size_ += item.size();
  }
  has_urgent_item_ = has_urgent_item_ || header.is_urgent;
  committing_senders_ |= get_address_bit(sender);
  return true;
}

uint8_t UploadLink::get_credit_count() const {
  return std::clamp(spool_.count_free_slots(false), kOwnSlotCount, kOwnSlotCount + kMaxCreditCount) -
         kOwnSlotCount;
}

// A silent receiver gets polls instead of a whole window of items.
bool UploadLink::may_send_items() const { return unanswered_count_ < kMaxItemAttemptCount; }

bool UploadLink::has_output_for_receiver() const {
  return is_poll_due_ || (may_send_items() && sender_.find_due_index(released_end_));
}

bool UploadLink::has_radio_frame() const {
  return due_acknowledgements_ != 0 || is_header_due_ || (!router_.is_gateway() && has_output_for_receiver());
}

// A site that cannot store items offers no route, so its neighbours take another if they have one.
LinkHeader UploadLink::make_header(bool is_poll) const {
  return {spool_.has_failed() ? kNoRoute : router_.get_hop_count(),
          router_.get_next_hop(),
          epoch_,
          spool_.get_begin(),
          spool_.get_end(),
          get_credit_count(),
          is_poll,
          router_.get_site(),
          has_backlog()};
}

size_t UploadLink::build_urgent_frame(int64_t now_ms, std::span<uint8_t> payload) {
  LinkFrameWriter frame(make_header(true), payload);
  add_item(frame, urgent_queue_.take_due_index(now_ms));
  return frame.get_frame().size();
}

size_t UploadLink::build_radio_frame(std::span<uint8_t> payload) {
  const bool has_output = !router_.is_gateway() && has_output_for_receiver();
  LinkFrameWriter frame(make_header(has_output), payload);
  const bool defers_acknowledgements = has_output && due_acknowledgements_ == 0 && is_streaming() &&
                                       ++stream_frame_count_ % kFramesPerAcknowledgement != 0;
  while (owed_acknowledgements_ != 0 && !defers_acknowledgements) {
    const int index = std::countr_zero(owed_acknowledgements_);
    if (!frame.add_acknowledgement(receivers_[index].get_acknowledgement())) {
      break;
    }
    // The sender will wait for the commit of this header's `spool_end`, even if its own items are committed.
    committing_senders_ |= spool_.get_count() > 0 ? get_address_bit(receivers_[index].get_sender()) : 0;
    owed_acknowledgements_ &= owed_acknowledgements_ - 1;
  }
  due_acknowledgements_ &= owed_acknowledgements_;
  // A neighbour that learns of a detour answers if it has a shorter route. A backlog drains only as fast as
  // credits and commits come down.
  frame.add_addressees(router_.is_on_detour() || has_backlog() ? kAllAddressBits
                                                               : header_addressees_ | batch_addressees_);
  header_addressees_ = batch_addressees_ = 0;
  is_header_due_ = false;
  if (has_output) {
    add_items(frame);
  }
  return frame.get_frame().size();
}

size_t UploadLink::build_backhaul_message(std::span<uint8_t> message) {
  LinkFrameWriter frame(make_header(true), message);
  add_items(frame);
  return frame.get_frame().size();
}

bool UploadLink::add_item(LinkFrameWriter& frame, uint32_t index) const {
  SpoolBuffer buffer;
  const std::span<const uint8_t> item = spool_.read(index, buffer);
  // A longer item is from a release without tags, and its origin uploads its records again.
  return frame.add_item({index, item.first(item.size() <= kMaxItemSize ? item.size() : 0)});
}

void UploadLink::add_items(LinkFrameWriter& frame) {
  std::optional<uint32_t> index;
  while (may_send_items() && (index = sender_.find_due_index(released_end_)) && add_item(frame, *index)) {
    sender_.mark_sent(*index, get_cycle(now_ms_));
  }
  // All frames within one timeout count as one attempt.
  if (unanswered_count_ == 0 || now_ms_ - request_ms_ >= timeout_cycles_ * kCycleMs) {
    unanswered_count_ = std::min<int>(unanswered_count_ + 1, attempt_limit_);
    request_ms_ = now_ms_;
  }
  is_poll_due_ = false;
}

}  // namespace stormmesh
