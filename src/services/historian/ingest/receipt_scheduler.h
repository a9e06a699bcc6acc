// P2: tells sites, end to end, how far their logs are committed. A receipt frees a site's ring, or asks it
// again for records that a relay or the historian's own disk has lost.
#pragma once

#include <cstdint>
#include <map>

#include "services/historian/ingest/gateway_links.h"
#include "services/historian/store/status_table.h"

namespace stormmesh {

class ReceiptScheduler {
 public:
  // Call after each commit that changed the site. `last_key` is that of its stored log, and `progress` is
  // from a status that has just arrived.
  void update_site(int64_t now_ms, SiteIndex site, RecordKey last_key,
                   const std::optional<UploadProgress>& progress, bool is_awaited_gateway);
  // Asks the site at once for the records after `last_key`, if its item with `rejected_key` was among them.
  void request_records(int64_t now_ms, SiteIndex site, RecordKey last_key, RecordKey rejected_key);

  // Whether a receipt is due, or a retry will be.
  bool has_work(int64_t now_ms) const;
  // Sends at most one flood through each gateway. A site waits while `is_postponed`.
  void send_receipts(int64_t now_ms, const StatusTable& statuses, const HistorianKeys& keys,
                     GatewayLinks& links, const std::function<bool(SiteIndex)>& is_postponed);

 private:
  struct Request {
    RecordKey last_key;
    RecordKey expected_key;  // Records are asked for until the stored log reaches this.
    int64_t resend_ms = INT64_MAX;
    // From then on a request for records that the site believes committed takes every route.
    int64_t broadcast_ms = INT64_MAX;
    bool needs_receipt = false;
    uint8_t attempt_count = 0;

    bool is_due(int64_t time_ms) const { return needs_receipt || resend_ms <= time_ms; }
  };

  std::map<SiteIndex, Request> requests_;
  int64_t next_broadcast_ms_ = 0;
};

}  // namespace stormmesh
