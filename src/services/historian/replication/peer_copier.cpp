#include "services/historian/replication/peer_copier.h"

#include <algorithm>
#include <utility>

#include "core/protocol/planted_bug.h"
#include "services/historian/replication/item_block.h"
#include "services/historian/replication/key_ranges.h"
#include "services/historian/store/archive.h"

namespace stormmesh {
namespace {

// A minute. It counts ticks and not time, so that a historian's own pause makes no peer silent.
constexpr int kSilentTickCount = 12;
// An older summary would date the peer's round too loosely, so its request gets a new id.
constexpr int64_t kSummaryTimeoutMs = kSamplePeriod.count();
// These bound the work that one commit takes on, for which an order may wait: about 50,000 records and 20,000
// rows.
constexpr size_t kMaxAddedAnswerCount = 512;
constexpr size_t kMaxRowRequestCount = 384;
// 18 MB of records, which wait for earlier ones or for a commit.
constexpr size_t kMaxBufferedAnswerCount = 16'384;
// Orders wait for records, so rows get one request in this many while both are due.
constexpr size_t kRowTurnPeriod = 4;
// After this long in one table, a pass returns to the first.
constexpr int64_t kMaxRowPassMs = 60'000;
// Two clocks within 1,000 ppm each diverge by one part in this many.
constexpr int64_t kDriftDivisor = 500;

}  // namespace

bool PeerCopier::Peer::is_silent() const { return unanswered_tick_count > kSilentTickCount; }

PeerCopier::PeerCopier(const Catalogue& catalogue, const HistorianOptions& options, Hooks hooks)
    : catalogue_(catalogue), options_(options), hooks_(std::move(hooks)) {
  for (const size_t index : options.peer_indices) {
    peers_.push_back({index, std::vector<PeerSite>(catalogue.size())});
  }
}

PeerCopier::Peer* PeerCopier::find_peer(size_t historian_index) {
  const auto peer = std::ranges::find(peers_, historian_index, &Peer::index);
  return peer == peers_.end() ? nullptr : &*peer;
}

void PeerCopier::send_message(const Peer& peer, const PeerMessage& message) const {
  options_.send_to_peer(peer.index, encode_message(message));
}

void PeerCopier::handle_tick(int64_t now_ms) {
  for (Peer& peer : peers_) {
    peer.unanswered_tick_count = std::min(peer.unanswered_tick_count, kSilentTickCount) + 1;
    if (!peer.is_comparing || now_ms >= peer.request_ms + kSummaryTimeoutMs) {
      request_summary(now_ms, peer, peer.is_comparing ? peer.summary_request.first_site : 0);
    }
    if (peer.boot_id && (!rows_.has_open_pass(peer.index) || now_ms >= peer.row_pass_ms + kMaxRowPassMs)) {
      restart_row_pass(now_ms, peer);
    }
    while (peer.is_silent() && !peer.copying_sites.empty()) {
      cancel_copy(peer.copying_sites.front());
    }
    peer.window.handle_timeouts(now_ms);
    send_due_requests(now_ms, peer);
  }
}

// Call it before `answer` changes `peer`.
void PeerCopier::update_rows(int64_t now_ms, Peer& peer, const SummaryAnswer& answer) {
  if (!options_.has_readers) {
    return;
  }
  // A peer that has caught up has gained a third historian's rows behind the cursors.
  const bool has_caught_up = peers_.size() > 1 && ((peer.was_catching_up && !answer.is_catching_up) ||
                                                   (peer.may_lack_levels && !answer.may_lack_levels));
  Database& database = hooks_.get_archive().get_database();
  const bool needs_restart = peer.boot_id != answer.boot_id ||
                             answer.levels.restore_id != peer.summary_request.restore_id ||
                             (peer.has_committed_rows && (has_caught_up || peer.is_silent()));
  peer.was_catching_up = answer.is_catching_up || (peer.was_catching_up && !needs_restart);
  peer.may_lack_levels = answer.may_lack_levels || (peer.may_lack_levels && !needs_restart);
  if (needs_restart) {
    remove_requests(peer,
                    [](const PeerMessage& request) { return std::holds_alternative<RowRequest>(request); });
    rows_.restart_peer(peer.index, answer.levels, database);
    peer.has_current_rows = peer.has_committed_rows = false;
  }
  rows_.set_level_summary(now_ms, peer.index, answer.levels);
  if (needs_restart) {
    restart_row_pass(now_ms, peer);
  }
}

void PeerCopier::restart_row_pass(int64_t now_ms, Peer& peer) {
  if (options_.has_readers) {
    peer.row_pass_ms = now_ms;
    rows_.restart_pass(now_ms, peer.index, hooks_.get_archive().get_database());
  }
}

void PeerCopier::request_summary(int64_t now_ms, Peer& peer, uint32_t first_site) {
  remove_requests(peer,
                  [](const PeerMessage& request) { return std::holds_alternative<SummaryRequest>(request); });
  peer.summary_request = {make_request_id(), first_site,
                          rows_.read_restore_id(peer.index, hooks_.get_archive().get_database())};
  peer.is_comparing = true;
  peer.request_ms = now_ms;
  peer.requests.emplace(request_count_, peer.summary_request);
  peer.window.add_sent_request(now_ms, request_count_);
  send_message(peer, peer.summary_request);
}

void PeerCopier::remove_requests(Peer& peer, const std::function<bool(const PeerMessage&)>& is_removed) {
  std::erase_if(peer.requests, [&](const auto& entry) {
    if (!is_removed(entry.second)) {
      return false;
    }
    peer.window.remove_request(entry.first);
    return true;
  });
}

template <typename Request>
std::optional<Request> PeerCopier::take_answered_request(int64_t now_ms, Peer* peer, PeerRequestId id) {
  if (peer == nullptr || id.boot_id != options_.boot_id || !peer->requests.contains(id.serial) ||
      !std::holds_alternative<Request>(peer->requests.at(id.serial))) {
    return std::nullopt;
  }
  peer->window.handle_answer(now_ms, id.serial);
  return std::get<Request>(std::move(peer->requests.extract(id.serial).mapped()));
}

void PeerCopier::handle_request(int64_t now_ms, size_t historian_index, const SummaryRequest& request) {
  if (Peer* peer = find_peer(historian_index);
      peer != nullptr && std::exchange(peer->requesting_boot_id, request.id.boot_id) != request.id.boot_id &&
      peer->boot_id != request.id.boot_id) {
    request_summary(now_ms, *peer, 0);
  }
}

void PeerCopier::handle_answer(int64_t now_ms, size_t historian_index, const SummaryAnswer& answer) {
  Peer* peer = find_peer(historian_index);
  if (!take_answered_request<SummaryRequest>(now_ms, peer, answer.id)) {
    return;
  }
  peer->is_comparing = false;
  update_rows(now_ms, *peer, answer);
  peer->unanswered_tick_count = 0;
  peer->boot_id = answer.boot_id;
  const int64_t drift_ms = answer.round_age_ms / kDriftDivisor;
  hooks_.handle_round({historian_index, answer.round_hash, peer->request_ms - answer.round_age_ms - drift_ms,
                       now_ms - answer.round_age_ms + drift_ms});
  const Archive& archive = hooks_.get_archive();
  size_t site = peer->summary_request.first_site;
  // A peer that `apply` has yet to reach lacks the last sites.
  const size_t end_site =
      std::min(peer->sites.size(), answer.sites.empty() ? SIZE_MAX : site + answer.sites.size());
  for (auto summary = answer.sites.begin(); site < end_site; ++site) {
    PeerSite& entry = peer->sites[site];
    const SiteSummary latest = summary == answer.sites.end() ? SiteSummary{} : *summary++;
    entry.latest = {latest, answer.boot_id, answer.is_catching_up};
    if (latest.last_key == 0 || latest.key_digest == compute_key_digest(archive.get_stored_keys(site)) ||
        is_bug_planted("no_peer_copy")) {
      entry.copied = entry.latest;
    } else if (!std::exchange(entry.is_queued, true)) {
      // All orders wait for the gateways' logs.
      std::deque<SiteIndex>& queue = peer->queued_sites;
      queue.insert(catalogue_[site].is_gateway ? queue.begin() : queue.end(), site);
    }
  }
  if (site < peer->sites.size()) {
    request_summary(now_ms, *peer, site);
  }
  send_due_requests(now_ms, *peer);
}

void PeerCopier::handle_answer(int64_t now_ms, size_t historian_index, const RecordAnswer& answer) {
  Peer* peer = find_peer(historian_index);
  const std::optional request = take_answered_request<RecordRequest>(now_ms, peer, answer.id);
  if (!request) {
    return;
  }
  Copy& copy = copies_.at(request->site);
  // A peer that has booted since the comparison may have lost what that showed.
  if (answer.boot_id != copy.comparison.boot_id) {
    cancel_copy(request->site);
  } else {
    buffered_answer_count_ -= copy.records.get_buffered_count();
    copy.records.handle_answer(*request, answer, peer->window.get_size() / 2);
    buffered_answer_count_ += copy.records.get_buffered_count();
    add_received_items(now_ms, request->site);
  }
  send_due_requests(now_ms, *peer);
}

void PeerCopier::handle_answer(int64_t now_ms, size_t historian_index, const RowAnswer& answer) {
  Peer* peer = find_peer(historian_index);
  if (const std::optional request = take_answered_request<RowRequest>(now_ms, peer, answer.id)) {
    if (rows_.handle_answer(peer->index, *request, answer)) {
      peer->row_pass_ms = now_ms;
    }
    peer->has_sent_rows |= !rows_.has_open_pass(peer->index);
    peer->has_current_rows |= !rows_.has_open_pass(peer->index);
    send_due_requests(now_ms, *peer);
  }
}

// The next comparison queues the site again.
void PeerCopier::cancel_copy(SiteIndex site) {
  const auto entry = copies_.extract(site);
  Peer& peer = *entry.mapped().peer;
  buffered_answer_count_ -= entry.mapped().records.get_buffered_count();
  peer.copying_sites.remove(site);
  remove_requests(peer, [&](const PeerMessage& request) {
    return std::holds_alternative<RecordRequest>(request) && std::get<RecordRequest>(request).site == site;
  });
}

void PeerCopier::add_received_items(int64_t now_ms, SiteIndex site) {
  Copy& copy = copies_.at(site);
  while (added_answer_count_ < kMaxAddedAnswerCount) {
    const std::optional<std::vector<uint8_t>> items = copy.records.take_items();
    if (!items) {
      break;
    }
    ++added_answer_count_;
    --buffered_answer_count_;
    WireReader block(*items);
    for (auto item = read_block_item(block); !item.empty() && item.size() <= kMaxItemSize;
         item = read_block_item(block)) {
      hooks_.add_item(now_ms, item);
    }
  }
  if (copy.records.is_finished()) {
    copy.state = Copy::State::kReceived;
    copy.peer->copying_sites.remove(site);
  }
}

// The copies that began first come first, so that the gateways' logs end soonest.
std::optional<PeerMessage> PeerCopier::make_record_request(Peer& peer) {
  const bool is_buffer_full = buffered_answer_count_ >= kMaxBufferedAnswerCount;
  const auto make_request = [&](SiteIndex site) -> std::optional<PeerMessage> {
    RecordCopy& records = copies_.at(site).records;
    std::vector<KeyRange> ranges =
        records.has_due_request()
            ? records.take_due_ranges(hooks_.get_archive().get_stored_keys(site), is_buffer_full)
            : std::vector<KeyRange>();
    if (ranges.empty()) {
      return std::nullopt;
    }
    return RecordRequest{make_request_id(), site, std::move(ranges)};
  };
  for (const SiteIndex site : peer.copying_sites) {
    if (std::optional<PeerMessage> request = make_request(site)) {
      return request;
    }
  }
  // A site that another copy holds is queued again by the next comparison.
  while (!peer.queued_sites.empty() && !is_buffer_full) {
    const SiteIndex site = peer.queued_sites.front();
    peer.queued_sites.pop_front();
    peer.sites[site].is_queued = false;
    if (!peer.is_silent() && copies_.try_emplace(site, Copy{&peer, peer.sites[site].latest.value()}).second) {
      peer.copying_sites.push_back(site);
      return make_request(site);
    }
  }
  return std::nullopt;
}

std::optional<PeerMessage> PeerCopier::make_row_request(const Peer& peer) {
  std::optional<RowRequest> request =
      row_request_count_ < kMaxRowRequestCount ? rows_.take_due_request(peer.index) : std::nullopt;
  if (!request) {
    return std::nullopt;
  }
  ++row_request_count_;
  request->id = make_request_id();
  return *std::move(request);
}

// A repeat keeps its id, so a late answer to any transmission counts.
void PeerCopier::send_due_requests(int64_t now_ms, Peer& peer) {
  while (true) {
    if (!peer.window.has_unsent_request()) {
      const bool is_row_turn = peer.request_count % kRowTurnPeriod == 0;
      std::optional<PeerMessage> request = is_row_turn ? make_row_request(peer) : make_record_request(peer);
      if (!request) {
        request = is_row_turn ? make_record_request(peer) : make_row_request(peer);
      }
      if (request) {
        ++peer.request_count;
        peer.requests.emplace(request_count_, *std::move(request));
        peer.window.add_request(request_count_);
      }
    }
    const std::optional<uint32_t> serial = peer.window.take_due_request(now_ms);
    if (!serial) {
      return;
    }
    send_message(peer, peer.requests.at(*serial));
  }
}

bool PeerCopier::has_full_batch() const {
  return added_answer_count_ >= kMaxAddedAnswerCount || row_request_count_ >= kMaxRowRequestCount;
}

void PeerCopier::begin_commit() {
  for (auto& [site, copy] : copies_) {
    if (copy.state == Copy::State::kReceived) {
      copy.state = Copy::State::kCommitting;
      copy.peer->sites[site].copied = copy.comparison;
    }
  }
  if (rows_.has_rows()) {
    rows_.store_rows(hooks_.get_archive().get_database(), peers_.size());
    hooks_.get_archive().get_frozen_volumes().expect_new_rows();
  }
  added_answer_count_ = row_request_count_ = 0;
  for (Peer& peer : peers_) {
    peer.has_committed_rows = peer.has_current_rows;
  }
  const auto is_complete = [](const PeerSite& site) { return site.copied && !site.copied->is_catching_up; };
  has_copied_complete_peer_ =
      has_copied_complete_peer_ || std::ranges::any_of(peers_, [&](const Peer& peer) {
        return (!options_.has_readers || (peer.has_current_rows && !peer.was_catching_up)) &&
               std::ranges::all_of(peer.sites, is_complete);
      });
}

void PeerCopier::finish_commit(int64_t now_ms) {
  std::erase_if(copies_, [](const auto& entry) { return entry.second.state == Copy::State::kCommitting; });
  for (Peer& peer : peers_) {
    for (const SiteIndex site : std::list(peer.copying_sites)) {
      add_received_items(now_ms, site);
    }
    peer.window.handle_timeouts(now_ms);
    send_due_requests(now_ms, peer);
  }
}

// No order waits for a peer that falls silent: the replicas and the sites then supply what they can.
PeerCopies PeerCopier::list_copies(bool has_lost_records) const {
  PeerCopies copies(catalogue_.size());
  for (const Peer& peer : peers_) {
    const bool has_rows = peer.has_sent_rows || !options_.has_readers;
    copies.lacks_rows |= !has_rows && !peer.is_silent();
    copies.due_peer_bits |= peer.boot_id || has_lost_records ? peer.get_bit() : 0;
    if (has_rows &&
        std::ranges::all_of(peer.sites, [](const PeerSite& site) { return site.copied.has_value(); })) {
      copies.copied_peer_bits |= has_copied_complete_peer_ ? UINT8_MAX : peer.get_bit();
    }
    copies.silent_peer_bits |= peer.is_silent() ? peer.get_bit() : 0;
    if (!options_.has_readers || (peer.has_current_rows && !peer.is_silent())) {
      copies.current_peer_bits |= peer.was_catching_up || peer.may_lack_levels ? peer.get_bit() : UINT8_MAX;
    }
    for (size_t site = 0; site < catalogue_.size(); ++site) {
      const std::optional<Comparison>& copied = peer.sites[site].copied;
      if (!copied) {
        copies.has_uncopied_peer[site] = true;
        copies.lacks_records[site] = copies.lacks_records[site] || !peer.is_silent();
      }
      if (copied && copied->summary.has_copies != 0) {
        copies.has_order_copies[site] = true;
      }
    }
  }
  return copies;
}

HistorianBootIds PeerCopier::list_copied_boot_ids() const {
  HistorianBootIds boot_ids{};
  boot_ids.at(options_.historian_index) = options_.boot_id;
  for (const Peer& peer : peers_) {
    const auto is_copied = [&](const PeerSite& site) {
      return site.copied && site.copied->boot_id == peer.boot_id;
    };
    if (!peer.is_silent() && peer.has_current_rows && !rows_.has_rows() &&
        std::ranges::all_of(peer.sites, is_copied)) {
      boot_ids.at(peer.index) = peer.boot_id.value_or(0);
    }
  }
  return boot_ids;
}

PeerClocks PeerCopier::get_clocks() const {
  std::vector<int64_t> leads_ms = rows_.list_clock_leads_ms();
  if (options_.has_readers &&
      std::ranges::any_of(peers_, [](const Peer& peer) { return !peer.boot_id && !peer.is_silent(); })) {
    leads_ms.push_back(-options_.clock_step_ms);
  }
  // The first tick sends the request, and the second repeats it.
  const auto is_due = [](const Peer& peer) { return !peer.boot_id && peer.unanswered_tick_count <= 2; };
  return {std::move(leads_ms), std::ranges::any_of(peers_, is_due)};
}

bool PeerCopier::is_peer_ahead(SiteIndex site, RecordKey last_key) const {
  return std::ranges::any_of(peers_, [&](const Peer& peer) {
    const PeerSite& entry = peer.sites[site];
    return !peer.is_silent() && (!entry.latest || unpack_key(entry.latest->summary.last_key) > last_key);
  });
}

bool PeerCopier::has_silent_peer() const { return std::ranges::any_of(peers_, &Peer::is_silent); }

bool PeerCopier::has_preceding_peer() const {
  return std::ranges::any_of(
      peers_, [&](const Peer& peer) { return peer.index < options_.historian_index && !peer.is_silent(); });
}

std::optional<uint32_t> PeerCopier::find_last_epoch(SiteIndex site) const {
  uint32_t epoch = 0;
  for (const Peer& peer : peers_) {
    const std::optional<Comparison>& latest = peer.sites[site].latest;
    if (!latest && !peer.is_silent()) {
      return std::nullopt;
    }
    epoch = std::max(epoch, latest ? uint32_t{latest->summary.last_epoch} : 0);
  }
  return epoch;
}

}  // namespace stormmesh
