#include "services/historian/ingest/site_timeline.h"

#include <algorithm>

#include "services/historian/store/clock_step_table.h"

namespace stormmesh {
namespace {

// Two clocks within 1,000 ppm diverge by at most one part in this many.
constexpr int64_t kDriftDivisor = 500;

}  // namespace

void SiteTimeline::update_lead(int64_t received_ms, int64_t lead_ms) {
  lead_ms_ = std::max(lead_ms, lead_ms_ - (received_ms - lead_received_ms_) / kDriftDivisor);
  lead_received_ms_ = received_ms;
}

bool SiteTimeline::is_ahead(const Arrival& arrival) const {
  return !arrival.has_epoch && (!epoch_ || arrival.lead_ms > lead_ms_ + kMinClockStepMs);
}

SiteTimeline::Order SiteTimeline::add_status(int64_t received_ms, int64_t date_ms,
                                             std::optional<uint32_t> epoch) {
  const Arrival arrival{date_ms, date_ms - received_ms, epoch && epoch >= epoch_};
  if (epoch > epoch_) {
    if (epoch_) {
      earlier_end_ms_ = received_ms + lead_ms_ + kMinClockStepMs;
      trusted_date_ms_ = INT64_MIN;
      newest_ = {};
    }
    epoch_ = epoch;
    lag_ms_ = 0;
    lead_ms_ = arrival.lead_ms;
  }
  if (arrival.has_epoch) {
    update_lead(received_ms, arrival.lead_ms);
  } else if ((epoch || is_ahead(arrival)) && date_ms <= earlier_end_ms_) {
    return Order::kOlder;
  }
  // A status that is ahead may be of an epoch that has not been seen, either earlier or later.
  const int64_t newest_ms = is_ahead(newest_) && !is_ahead(arrival) ? trusted_date_ms_ : newest_.date_ms;
  if (date_ms <= newest_ms) {
    return date_ms == newest_.date_ms ? Order::kRepeat : Order::kOlder;
  }
  newest_ = arrival;
  trusted_date_ms_ = is_ahead(arrival) ? trusted_date_ms_ : date_ms;
  return Order::kNewer;
}

void SiteTimeline::bound_newest_status(int64_t earliest_ms) {
  if (const int64_t lag_ms = earliest_ms - newest_.date_ms; lag_ms > kMinClockStepMs) {
    lag_ms_ = std::max(lag_ms_, lag_ms);
  }
}

int64_t SiteTimeline::estimate_arrival_ms(int64_t received_ms, int64_t date_ms) const {
  return std::min(received_ms, date_ms - lead_ms_);
}

int64_t SiteTimeline::correct_date_ms(int64_t received_ms, int64_t date_ms) const {
  return std::clamp<int64_t>(estimate_arrival_ms(received_ms, date_ms), 0, date_ms + lag_ms_);
}

}  // namespace stormmesh
