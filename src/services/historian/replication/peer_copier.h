// P2: copies from the other historians the records that this one lacks. At each tick it compares a digest of
// every site's keys with each peer's, and asks for the missing ranges of the sites that differ. So an
// outage, a damaged row and an empty disk are all repaired in the same way.
//
// No acknowledgement waits for a peer: a commit needs only this store and its replicas on the gateways.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "services/historian/historian.h"
#include "services/historian/ingest/catch_up.h"
#include "services/historian/ingest/clock_vote.h"
#include "services/historian/ingest/status_collector.h"
#include "services/historian/replication/peer_messages.h"
#include "services/historian/replication/peer_rows.h"
#include "services/historian/replication/record_copy.h"
#include "services/historian/replication/request_window.h"

namespace stormmesh {

class Archive;

class PeerCopier {
 public:
  struct Hooks {
    std::function<Archive&()> get_archive;  // Blocks until the writer thread has finished its commit.
    std::function<void(int64_t now_ms, std::span<const uint8_t> item)> add_item;  // To the next commit.
    std::function<void(const PeerRound&)> handle_round;
  };

  PeerCopier(const Catalogue& catalogue, const HistorianOptions& options, Hooks hooks);

  // Starts a comparison with each peer, and a pass over its rows.
  void handle_tick(int64_t now_ms);
  // A peer that has booted is asked for its round at once, before the sites answer that round.
  void handle_request(int64_t now_ms, size_t historian_index, const SummaryRequest& request);
  // These ignore an answer that is not awaited.
  void handle_answer(int64_t now_ms, size_t historian_index, const SummaryAnswer& answer);
  void handle_answer(int64_t now_ms, size_t historian_index, const RecordAnswer& answer);
  void handle_answer(int64_t now_ms, size_t historian_index, const RowAnswer& answer);

  // Call just before the transaction that stores the items added so far, and just after it.
  void begin_commit();
  void finish_commit(int64_t now_ms);

  // As of the last begin_commit. A store that `has_lost_records` needs a copy from a silent peer too.
  PeerCopies list_copies(bool has_lost_records) const;
  // See Historian.
  HistorianBootIds list_copied_boot_ids() const;
  // A peer that has yet to answer counts as agreeing with the clock before its last step.
  PeerClocks get_clocks() const;
  // Whether a peer is about to supply records of `site`, which the radio then need not carry.
  bool is_peer_ahead(SiteIndex site, RecordKey last_key) const;
  bool has_work() const { return !copies_.empty() || rows_.has_rows(); }
  // Whether it has all that one commit takes, and waits for that commit.
  bool has_full_batch() const;
  bool has_silent_peer() const;
  // Whether a peer with a lower index answers.
  bool has_preceding_peer() const;
  // The highest that a peer has named, or 0. Empty while one that may answer has yet to name it.
  std::optional<uint32_t> find_last_epoch(SiteIndex site) const;

 private:
  // What one comparison found of one site.
  struct Comparison {
    SiteSummary summary;
    uint32_t boot_id = 0;  // The peer's.
    bool is_catching_up = true;
  };

  struct PeerSite {
    std::optional<Comparison> latest;
    std::optional<Comparison> copied;  // The last one whose records are all stored here.
    bool is_queued = false;
  };

  struct Peer {
    size_t index = 0;
    std::vector<PeerSite> sites;
    std::optional<uint32_t> boot_id;
    std::optional<uint32_t> requesting_boot_id;  // Of its last SummaryRequest.
    int unanswered_tick_count = 0;
    SummaryRequest summary_request;  // The last one.
    bool is_comparing = false;
    int64_t request_ms = 0;
    RequestWindow window;
    std::map<uint32_t, PeerMessage>
        requests;                        // The open ones, by the serials that are their ids in `window`.
    size_t request_count = 0;            // Of records and rows, which take turns.
    std::deque<SiteIndex> queued_sites;  // They differ, and await their turn.
    std::list<SiteIndex> copying_sites;  // In the order in which their open copies began.
    int64_t row_pass_ms = 0;             // When the pass reached its present table.
    bool has_sent_rows = false;          // A pass over its tables has ended since this boot.
    bool has_current_rows = false;       // One has ended since PeerRowCopier::restart_peer too.
    bool has_committed_rows = false;     // `has_current_rows` has held at a commit.
    bool was_catching_up = true;         // At some time since then.
    bool may_lack_levels = true;         // Likewise.

    bool is_silent() const;
    uint8_t get_bit() const { return 1U << index; }
  };

  // Of one site, from one peer at a time.
  struct Copy {
    enum class State : uint8_t { kOpen, kReceived, kCommitting };

    Peer* peer = nullptr;
    Comparison comparison;
    RecordCopy records{unpack_key(comparison.summary.last_key)};
    State state = State::kOpen;
  };

  Peer* find_peer(size_t historian_index);
  PeerRequestId make_request_id() { return {options_.boot_id, ++request_count_}; }
  void send_message(const Peer& peer, const PeerMessage& message) const;
  void request_summary(int64_t now_ms, Peer& peer, uint32_t first_site);
  // Closes the request, if it is open and of that type.
  template <typename Request>
  std::optional<Request> take_answered_request(int64_t now_ms, Peer* peer, PeerRequestId id);
  static void remove_requests(Peer& peer, const std::function<bool(const PeerMessage&)>& is_removed);
  void update_rows(int64_t now_ms, Peer& peer, const SummaryAnswer& answer);
  void restart_row_pass(int64_t now_ms, Peer& peer);
  void cancel_copy(SiteIndex site);
  void add_received_items(int64_t now_ms, SiteIndex site);
  std::optional<PeerMessage> make_record_request(Peer& peer);
  std::optional<PeerMessage> make_row_request(const Peer& peer);
  void send_due_requests(int64_t now_ms, Peer& peer);

  const Catalogue& catalogue_;
  const HistorianOptions& options_;
  Hooks hooks_;
  std::vector<Peer> peers_;
  std::map<SiteIndex, Copy> copies_;
  PeerRowCopier rows_;
  bool has_copied_complete_peer_ = false;  // One peer with the whole history stands for the others.
  uint32_t request_count_ = 0;
  size_t buffered_answer_count_ = 0;  // In `copies_`.
  size_t added_answer_count_ = 0;     // Of records since the last commit, as is `row_request_count_`.
  size_t row_request_count_ = 0;
};

}  // namespace stormmesh
