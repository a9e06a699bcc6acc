#include "services/historian/ingest/receipt_scheduler.h"

#include <algorithm>

#include "platform/crypto/log_keys.h"

namespace stormmesh {
namespace {

// A record that the site does not yet believe committed is probably on its way. It is asked for once its log
// has not advanced for this long.
constexpr int64_t kStallTimeoutMs = 600'000;
constexpr int64_t kRetryPeriodMs = 120'000;
// After these the site may be down. Its next progress starts the request again.
constexpr uint8_t kMaxAttemptCount = 10;
// Above the interval within which a site ignores a repeated request.
constexpr int64_t kSiteBroadcastPeriodMs = kStallTimeoutMs + kRetryPeriodMs / 2;
// Each broadcast costs every site of the city four frames.
constexpr int64_t kMinBroadcastSpacingMs = 60'000;

}  // namespace

void ReceiptScheduler::update_site(int64_t now_ms, SiteIndex site, RecordKey last_key,
                                   const std::optional<UploadProgress>& progress, bool is_awaited_gateway) {
  // A site whose epoch is below a stored one learns from the receipt that it must boot again.
  const bool needs_receipt =
      progress && (progress->needs_receipt || progress->last_key.epoch < last_key.epoch);
  const bool starts_request = needs_receipt || (progress && progress->last_key > last_key);
  const auto entry = starts_request ? requests_.try_emplace(site).first : requests_.find(site);
  if (entry == requests_.end()) {
    return;
  }
  Request& request = entry->second;
  if (request.last_key != last_key) {
    request.broadcast_ms = INT64_MAX;
  }
  if (progress && progress->acknowledged_key > last_key && request.broadcast_ms == INT64_MAX) {
    request.broadcast_ms = now_ms + kSiteBroadcastPeriodMs;
  }
  if (request.last_key != last_key || request.resend_ms == INT64_MAX) {
    request.last_key = last_key;
    // A gateway may have sent them to an earlier boot. It must be asked before CatchUp stops waiting for it.
    request.resend_ms = now_ms + (is_awaited_gateway ? kRetryPeriodMs : kStallTimeoutMs);
  }
  if (progress) {
    request.expected_key = progress->last_key;
    request.needs_receipt = needs_receipt;
    request.attempt_count = 0;
    request.resend_ms = progress->acknowledged_key > last_key ? now_ms : request.resend_ms;
  }
  if (last_key >= request.expected_key) {
    request.resend_ms = INT64_MAX;
    if (!request.needs_receipt) {
      requests_.erase(entry);
    }
  }
}

void ReceiptScheduler::request_records(int64_t now_ms, SiteIndex site, RecordKey last_key,
                                       RecordKey rejected_key) {
  if (rejected_key <= last_key) {
    return;
  }
  Request& request = requests_.try_emplace(site, Request{last_key}).first->second;
  request.expected_key = std::max(request.expected_key, rejected_key);
  // Forged items cause no more floods than the retries do.
  request.resend_ms = std::min(request.resend_ms, now_ms + (request.attempt_count == 0 ? 0 : kRetryPeriodMs));
}

bool ReceiptScheduler::has_work(int64_t now_ms) const {
  return std::ranges::any_of(requests_,
                             [&](const auto& entry) { return entry.second.is_due(now_ms + kRetryPeriodMs); });
}

void ReceiptScheduler::send_receipts(int64_t now_ms, const StatusTable& statuses, const HistorianKeys& keys,
                                     GatewayLinks& links,
                                     const std::function<bool(SiteIndex)>& is_postponed) {
  std::map<SiteIndex, Receipts> floods;
  // A relay on the site's route may discard its items and its receipts. The longest wait goes first.
  const auto oldest =
      std::ranges::min_element(requests_, {}, [](const auto& entry) { return entry.second.broadcast_ms; });
  SiteIndex broadcast_site = kNoSite;
  if (oldest != requests_.end() && now_ms >= std::max(oldest->second.broadcast_ms, next_broadcast_ms_)) {
    broadcast_site = oldest->first;
    oldest->second.resend_ms = now_ms;
    oldest->second.broadcast_ms = now_ms + kSiteBroadcastPeriodMs;
    next_broadcast_ms_ = now_ms + kMinBroadcastSpacingMs;
  }
  for (auto& [site, request] : requests_) {
    if (!request.is_due(now_ms) || is_postponed(site)) {
      continue;
    }
    const Route route = site == broadcast_site ? Route{} : statuses.trace_route(site);
    Receipts& flood = floods[route.gateway];
    const auto receipt = std::ranges::find(flood.entries, kNoSite, &Receipt::site);
    if (receipt == flood.entries.end()) {
      continue;
    }
    flood.relay_bits |= route.relay_bits;
    *receipt = {site, request.resend_ms <= now_ms, request.last_key};
    receipt->tag = compute_receipt_tag(keys.sites.at(site), encode_receipt(*receipt));
    request.needs_receipt = false;
    if (receipt->is_resend_request) {
      request.resend_ms = ++request.attempt_count < kMaxAttemptCount ? now_ms + kRetryPeriodMs : INT64_MAX;
    }
  }
  std::erase_if(requests_, [](const auto& entry) { return !entry.second.is_due(INT64_MAX - 1); });
  for (const auto& [gateway, flood] : floods) {
    links.send_downlink(gateway, flood);
  }
}

}  // namespace stormmesh
