#include "historian/resend_scheduler.h"

#include <algorithm>

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodMs = 300'000;
// After these the site may be down. Its next status starts the request again.
constexpr uint8_t kMaxAttemptCount = 3;

}  // namespace

void ResendScheduler::update_site(SiteIndex site, SiteIndex gateway, RecordKey last_key,
                                  RecordKey claimed_key) {
  const auto request = requests_.find(site);
  if (request != requests_.end() && request->second.after != last_key) {
    requests_.erase(request);
  }
  if (claimed_key > last_key) {
    requests_.try_emplace(site, Request{gateway, last_key}).first->second.gateway = gateway;
  }
}

void ResendScheduler::send_requests(int64_t now_ms, GatewayLinks& links) {
  std::map<SiteIndex, ResendRequests> floods;
  for (auto& [site, request] : requests_) {
    if (request.due_ms > now_ms) {
      continue;
    }
    ResendRequests& flood = floods[request.gateway];
    if (const auto entry = std::ranges::find(flood, kNoSite, &ResendRequest::site); entry != flood.end()) {
      *entry = {site, request.after};
      request.due_ms = now_ms + kRetryPeriodMs;
      ++request.attempt_count;
    }
  }
  std::erase_if(requests_, [](const auto& entry) { return entry.second.attempt_count == kMaxAttemptCount; });
  for (const auto& [gateway, flood] : floods) {
    links.send_downlink(gateway, flood);
  }
}

}  // namespace stormmesh
