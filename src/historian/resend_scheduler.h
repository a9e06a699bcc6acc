// P2: asks sites for records that they believe committed and the historian lacks. That refills a historian
// with an old or empty disk, and repairs an item that a relay's disk corrupted.
#pragma once

#include <cstdint>
#include <map>

#include "historian/gateway_links.h"

namespace stormmesh {

class ResendScheduler {
 public:
  // Call after each commit that changed the site. `claimed_key` is from a status that has just arrived, and
  // zero without one. `gateway` is the one that the site was last received through.
  void update_site(SiteIndex site, SiteIndex gateway, RecordKey last_key, RecordKey claimed_key);
  // Sends at most one flood for each gateway.
  bool has_requests() const { return !requests_.empty(); }
  void send_requests(int64_t now_ms, GatewayLinks& links);

 private:
  struct Request {
    SiteIndex gateway = kNoSite;
    RecordKey after;
    int64_t due_ms = 0;
    uint8_t attempt_count = 0;
  };

  std::map<SiteIndex, Request> requests_;
};

}  // namespace stormmesh
