// The historian's end of the status traffic: it watches the gateways, verifies each entry, and sets the
// reporting mode of the whole city.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/controller/status/report_monitor.h"
#include "services/historian/historian.h"

namespace stormmesh {

// For the next status of a gateway on a detour. It allows for the loss of one, and for the repeats of the
// next.
inline constexpr int64_t kGatewayDetourTimeoutMs = 2 * kFastStatusPeriodMs + 20'000;

struct ReceivedEntry {
  int64_t time_ms = 0;
  // Its origin is kNoSite in the historian's own report of a gateway. The `historian_boot` of a progress is 0
  // unless the site made it after this boot.
  StatusEntry entry;
  bool is_fast = false;  // The reporting mode at that time.
  std::optional<int64_t>
      earliest_ms;  // By its stamp: its sample is no older than this, on the historian's clock.
};

struct PeerRound {
  size_t historian_index = 0;
  uint16_t hash = 0;
  // Bounds of its start, on this historian's clock.
  int64_t earliest_ms = 0;
  int64_t latest_ms = 0;
};

struct StatusBatch {
  // Verifies the entries of `unverified_indices`. Call it before reading `entries`.
  void remove_forged_entries(const HistorianKeys& keys);

  std::vector<ReceivedEntry> entries;
  // Since when statuses are due at the fast period. Empty in the slow mode.
  std::optional<int64_t> fast_since_ms;
  // The entries that change nothing in the collector, so that the writer thread can verify them: ascending
  // indices into `entries`, and their bytes as received.
  std::vector<size_t> unverified_indices;
  std::vector<uint8_t> unverified_bytes;
};

class StatusCollector {
 public:
  StatusCollector(const Catalogue& catalogue, const HistorianOptions& options);

  // Ignores a malformed report. No entry has an effect unless it is authentic.
  void handle_report(int64_t now_ms, SiteIndex gateway, std::span<const uint8_t> report);
  // Before the keys change.
  void remove_forged_entries() { batch_.remove_forged_entries(options_.keys); }
  void handle_tick(int64_t now_ms);
  // A round asks every site for its progress. The first starts with the boot.
  uint16_t get_round_hash() const { return context_.mode.historian_boot; }
  int64_t get_round_ms() const { return round_ms_; }
  // A gateway passes on the round of whichever historian it has heard last, and only a round that began after
  // a historian's boot serves that one. So all historians adopt the newest round.
  void handle_peer_round(const PeerRound& round);
  // Asks every gateway for a report at once.
  void poll_gateways(int64_t now_ms);
  // Polls `gateway` from the next tick on, until it answers or counts as down. At rest, its next report may
  // be due only after `replica_failed` has been raised for it.
  void check_gateway(int64_t now_ms, SiteIndex gateway);
  // Replaces `batch` with what has been received since the last call.
  void take_batch(StatusBatch& batch);

 private:
  using RouteVersion = std::pair<uint32_t, SiteIndex>;  // A site's epoch and next hop.

  // The first answer to a round that this historian cannot date, as when it is cut off from its peers.
  struct UnknownRound {
    uint16_t hash = 0;
    SiteIndex site = kNoSite;
    int64_t received_ms = 0;
  };

  std::optional<RouteVersion> find_new_route(const StatusEntry& entry) const;
  bool needs_fast_mode(const StatusEntry& entry) const;
  void handle_entry(std::span<const uint8_t> bytes);
  void accept_round(uint16_t round_hash);
  void record_answer(SiteIndex site);
  void check_answer(SiteIndex site, std::optional<UploadProgress>& progress);
  int64_t get_round_timeout_ms() const;
  void report_liveness(ReportMonitor& monitor);
  void send_poll(SiteIndex gateway, std::optional<Poll> poll) const;

  const HistorianOptions& options_;
  MonitorContext context_;
  std::vector<ReportMonitor> monitors_;   // In the order of their gateways.
  std::optional<int64_t> fast_until_ms_;  // Empty before the first tick.
  StatusBatch batch_;
  std::vector<std::optional<RouteVersion>> routes_;  // By site.
  std::vector<bool> have_answered_;                  // By site, in any round.
  std::vector<int64_t> detour_received_ms_;          // By site: the arrival of its last status from a detour.
  int64_t last_answer_ms_ = 0;                       // Of a site that had not answered before.
  // The bounds of the start of the present round, which differ if it is a peer's.
  int64_t round_ms_;
  int64_t latest_round_ms_;
  bool has_adopted_round_ = false;  // Since the last tick.
  int64_t clock_sent_ms_;           // The last time at which every gateway was sent the time.
  uint32_t round_index_ = 0;
  bool needs_round_ = false;
  std::deque<uint16_t> peer_round_hashes_;  // The newest last.
  std::optional<UnknownRound> unknown_round_;
};

}  // namespace stormmesh
