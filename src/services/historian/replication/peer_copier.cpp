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
constexpr int64_t kRequestTimeoutMs = kSamplePeriod.count();
// Their answers take a fifth of a default socket buffer, which the gateways share.
constexpr size_t kMaxOpenRequestCount = 16;
// These bound the work that one commit takes on: about 50,000 records and 20,000 rows.
constexpr size_t kMaxRecordRequestCount = 512;
constexpr size_t kMaxRowRequestCount = 384;
// A peer has one open row request, so each loss stops its copy until the next commit repeats the request.
// After a repeat, this many requests are sent twice, which makes the next stop rarer.
constexpr int64_t kRowRepeatDelayMs = 500;
constexpr int kDuplicatedRequestCount = 256;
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
    if (!peer.is_comparing || now_ms >= peer.request_ms + kRequestTimeoutMs) {
      request_summary(now_ms, peer, peer.is_comparing ? peer.summary_request.first_site : 0);
    }
    const bool needs_row_request = options_.has_readers && now_ms >= peer.row_request_ms + kRequestTimeoutMs;
    peer.is_row_request_due |= needs_row_request;
    if (needs_row_request || now_ms >= peer.row_pass_ms + kMaxRowPassMs) {
      peer.row_pass_ms = now_ms;
      rows_.restart_pass(peer.index);
    }
  }
  std::erase_if(copies_,
                [](const auto& entry) { return entry.second.is_open() && entry.second.peer->is_silent(); });
  for (auto& [site, copy] : copies_) {
    if (copy.state == Copy::State::kRequested && now_ms >= copy.request_ms + kRequestTimeoutMs) {
      copy.state = Copy::State::kDue;
    }
  }
  send_due_requests(now_ms);
}

void PeerCopier::request_summary(int64_t now_ms, Peer& peer, uint32_t first_site) {
  peer.summary_request = {make_request_id(), first_site};
  peer.is_comparing = true;
  peer.request_ms = now_ms;
  send_message(peer, peer.summary_request);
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
  if (peer == nullptr || answer.id != peer->summary_request.id || !std::exchange(peer->is_comparing, false)) {
    return;
  }
  peer->unanswered_tick_count = 0;
  if (std::exchange(peer->boot_id, answer.boot_id) != answer.boot_id) {
    rows_.restart_peer(peer->index, answer.restore_id, hooks_.get_archive().get_database());
    peer->has_current_rows = false;
    peer->was_catching_up = answer.is_catching_up;
  }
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
    entry.latest = {latest, answer.boot_id};
    if (latest.last_key == 0 || latest.key_digest == compute_key_digest(archive.get_stored_keys(site)) ||
        is_bug_planted("no_peer_copy")) {
      entry.copied = entry.latest;
    } else if (!std::exchange(entry.is_queued, true)) {
      // All orders wait for the gateways' logs.
      queue_.emplace(catalogue_[site].is_gateway ? queue_.begin() : queue_.end(), peer, site);
    }
  }
  if (site < peer->sites.size()) {
    request_summary(now_ms, *peer, site);
  }
  send_due_requests(now_ms);
}

void PeerCopier::handle_answer(int64_t now_ms, size_t historian_index, const RecordAnswer& answer) {
  const auto entry = copies_.find(answer.site);
  if (entry == copies_.end() || entry->second.state != Copy::State::kRequested ||
      entry->second.request_id != answer.id || entry->second.peer->index != historian_index) {
    return;
  }
  WireReader block(answer.items);
  for (auto item = read_block_item(block); !item.empty() && item.size() <= kMaxItemSize;
       item = read_block_item(block)) {
    hooks_.add_item(now_ms, item);
  }
  Copy& copy = entry->second;
  copy.state = answer.last_key == kMaxRecordKey ? Copy::State::kReceived : Copy::State::kDue;
  copy.last_key = std::max(copy.last_key, answer.last_key);
  // A peer that has booted since the comparison may have lost what that showed.
  if (answer.boot_id != copy.comparison.boot_id) {
    copies_.erase(entry);
  }
  send_due_requests(now_ms);
}

void PeerCopier::handle_answer(int64_t now_ms, size_t historian_index, const RowAnswer& answer) {
  if (Peer* peer = find_peer(historian_index); peer != nullptr && answer.id == peer->row_request.id) {
    peer->is_row_request_due = rows_.handle_answer(peer->index, std::exchange(peer->row_request, {}), answer);
    peer->has_sent_rows |= !peer->is_row_request_due;
    peer->has_current_rows |= !peer->is_row_request_due;
    peer->row_request_ms = INT64_MIN;
    send_due_requests(now_ms);
  }
}

void PeerCopier::send_due_requests(int64_t now_ms) {
  auto open_count = static_cast<size_t>(
      std::ranges::count_if(copies_, [](const auto& entry) { return entry.second.is_open(); }));
  // A site that another copy holds is queued again by the next comparison.
  for (; !queue_.empty() && open_count < kMaxOpenRequestCount; queue_.pop_front()) {
    const auto [peer, site] = queue_.front();
    peer->sites[site].is_queued = false;
    if (!peer->is_silent() &&
        copies_.try_emplace(site, Copy{peer, peer->sites[site].latest.value()}).second) {
      ++open_count;
    }
  }
  for (auto& [site, copy] : copies_) {
    if (copy.state == Copy::State::kDue && record_request_count_ < kMaxRecordRequestCount) {
      ++record_request_count_;
      copy.state = Copy::State::kRequested;
      copy.request_id = make_request_id();
      copy.request_ms = now_ms;
      send_message(*copy.peer, RecordRequest{copy.request_id, site,
                                             list_missing_ranges(hooks_.get_archive().get_stored_keys(site),
                                                                 copy.last_key)});
    }
  }
  for (Peer& peer : peers_) {
    if (peer.is_row_request_due && peer.boot_id && row_request_count_ < kMaxRowRequestCount) {
      ++row_request_count_;
      peer.is_row_request_due = false;
      peer.row_request = rows_.make_request(now_ms, peer.index, hooks_.get_archive().get_database());
      peer.row_request.id = make_request_id();
      peer.row_request_ms = now_ms;
      send_message(peer, peer.row_request);
      if (peer.duplicated_request_count > 0) {
        --peer.duplicated_request_count;
        ++row_request_count_;
        send_message(peer, peer.row_request);
      }
    }
  }
}

// A repeat keeps its id, so a late answer to any copy counts.
void PeerCopier::repeat_row_requests(int64_t now_ms) {
  for (Peer& peer : peers_) {
    if (peer.row_request_ms != INT64_MIN && now_ms >= peer.row_request_ms + kRowRepeatDelayMs &&
        !peer.is_silent()) {
      peer.duplicated_request_count = kDuplicatedRequestCount;
      send_message(peer, peer.row_request);
    }
  }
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
  record_request_count_ = row_request_count_ = 0;
}

void PeerCopier::finish_commit(int64_t now_ms) {
  std::erase_if(copies_, [](const auto& entry) { return entry.second.state == Copy::State::kCommitting; });
  repeat_row_requests(now_ms);
  send_due_requests(now_ms);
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
      // One peer with the whole history stands for the others.
      copies.copied_peer_bits |= peer.was_catching_up ? peer.get_bit() : UINT8_MAX;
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
    if (peer.has_current_rows && !rows_.has_rows() && std::ranges::all_of(peer.sites, is_copied)) {
      boot_ids.at(peer.index) = peer.boot_id.value_or(0);
    }
  }
  return boot_ids;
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
