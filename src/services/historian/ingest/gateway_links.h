// The historian's end of the backhaul: the last hop of the upload, and the source of floods.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "core/controller/uplink/receive_window.h"
#include "core/protocol/downlink_frame.h"
#include "services/historian/historian.h"

namespace stormmesh {

class GatewayLinks {
 public:
  using ItemHandler = std::function<void(std::span<const uint8_t> item)>;

  GatewayLinks(const Catalogue& catalogue, const HistorianOptions& options);

  // Passes each new, authentic item to `handle_item` without its tag, and confirms the receipt of all.
  void handle_message(SiteIndex gateway, std::span<const uint8_t> message, const ItemHandler& handle_item);
  // By origin, the highest first key of the items whose tags were wrong since the last call. It is
  // unverified.
  std::map<SiteIndex, RecordKey> take_rejected_keys() { return std::exchange(rejected_keys_, {}); }
  // Of the gateway's last frame, or 0.
  uint32_t get_epoch(SiteIndex gateway) const {
    return links_.at(gateway).window.get_acknowledgement().epoch;
  }
  // Marks the items received so far as those of the next commit.
  void begin_commit();
  // The store's commit with the number `commit` holds the marked items.
  void finish_commit(int64_t now_ms, uint64_t commit);
  bool has_unacknowledged_commits() const { return !commits_.empty(); }
  // Tells the gateways that their items are safe, for the oldest commits that satisfy `is_replicated`.
  void acknowledge_commits(const std::function<bool(uint64_t commit, int64_t commit_ms)>& is_replicated);

  // Floods the sites that route through `gateway`, or the whole city if it is kNoSite.
  void send_downlink(SiteIndex gateway, const decltype(Downlink::body)& body);
  // As send_downlink, but only the sites in `relay_bits` relay it.
  void send_order(SiteIndex gateway, RelayBits relay_bits, const SignedOrder& order, uint32_t age_ms);
  // Asks every gateway to log a copy.
  void send_copy_request(const SignedOrder& order);

 private:
  // The counts stand in for the indices of a relay's spool.
  struct Link {
    ReceiveWindow window;
    uint32_t received_count = 0;
    uint32_t marked_count = 0;
    uint32_t stored_count = 0;
    uint32_t committed_count = 0;
  };

  struct LinkCommit {
    uint64_t commit = 0;
    int64_t time_ms = 0;
    SiteIndex gateway = kNoSite;
    uint32_t item_count = 0;
  };

  std::optional<std::span<const uint8_t>> open_item(std::span<const uint8_t> item);
  void send_acknowledgement(SiteIndex gateway, const Link& link) const;
  void send_to_gateways(SiteIndex gateway, const Downlink& downlink) const;

  const HistorianOptions& options_;
  uint32_t next_serial_;
  std::map<SiteIndex, Link> links_;
  std::deque<LinkCommit> commits_;  // Stored and not yet acknowledged.
  std::map<SiteIndex, RecordKey> rejected_keys_;
};

}  // namespace stormmesh
