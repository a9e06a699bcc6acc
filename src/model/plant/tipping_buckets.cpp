#include "model/plant/tipping_buckets.h"

#include <algorithm>
#include <cmath>

#include "platform/support/random.h"
#include "platform/support/sort_unique.h"

namespace stormmesh {
namespace {

constexpr uint64_t kInitialFillStream = 0x6275636B6574;  // "bucket"
constexpr double kUmPerMm = 1000;

int64_t get_start_ms(const Fault& fault) { return std::llround(1000 * fault.start_s); }
int64_t get_end_ms(const Fault& fault) { return std::llround(1000 * (fault.start_s + fault.duration_s)); }

// By gauge: whether RainGauge::intensities is the rain that falls there in the run.
std::vector<bool> find_readable_gauges(const Model& model) {
  const std::vector<std::string> users = list_gauge_users(model);
  std::vector<bool> is_readable;
  for (const RainGauge& gauge : model.gauges) {
    // The source of a gauge that nothing uses is not opened, but rain.csv may have a column for it.
    const bool is_unopened = users[is_readable.size()].empty() && gauge.intensities.empty();
    is_readable.push_back(model.unread_forcing_paths.empty() && !is_unopened);
  }
  return is_readable;
}

}  // namespace

TippingBuckets::TippingBuckets(const City& city, const SiteOrder& order)
    : tip_um_(city.scenario.sensors.get_rain_tip_um()), bucket_by_position_(city.sites.size(), kNoIndex) {
  for (std::vector<RainInterval>& intervals : list_gauge_intervals(city.model)) {
    RainCurve& curve = curves_.emplace_back(RainCurve{.intervals = std::move(intervals)});
    double depth_mm = 0;
    for (const RainInterval& interval : curve.intervals) {
      curve.start_depths_mm.push_back(depth_mm);
      depth_mm += interval.compute_depth_mm(interval.start_ms, interval.end_ms);
    }
  }
  const std::vector<bool> is_readable = find_readable_gauges(city.model);
  for (size_t site = 0; site < city.sites.size(); ++site) {
    if (const uint32_t gauge = city.sites[site].rain_gauge; gauge != kNoIndex && is_readable[gauge]) {
      Random random(derive_seed(derive_seed(city.scenario.seed, kInitialFillStream), site));
      bucket_by_position_[order.get_position(site)] = buckets_.size();
      const double initial_fill_mm = random.draw_unit() * static_cast<double>(tip_um_) / kUmPerMm;
      buckets_.push_back({gauge, list_fault_spans(city.scenario, site, curves_[gauge], initial_fill_mm)});
    }
  }
}

std::vector<TippingBuckets::FaultSpan> TippingBuckets::list_fault_spans(const Scenario& scenario,
                                                                        SiteIndex site,
                                                                        const RainCurve& curve,
                                                                        double initial_fill_mm) {
  std::vector<const Fault*> faults;
  std::vector<int64_t> changes_ms;
  for (const Fault& fault : scenario.faults) {
    if (is_rain_gauge_fault(fault.kind) && std::ranges::binary_search(fault.sites, site)) {
      faults.push_back(&fault);
      changes_ms.insert(changes_ms.end(), {get_start_ms(fault), get_end_ms(fault)});
    }
  }
  sort_unique(changes_ms);
  std::vector<FaultSpan> spans{{.offset_mm = initial_fill_mm}};
  for (const int64_t time_ms : changes_ms) {
    FaultSpan span{.start_ms = time_ms};
    for (const Fault* fault : faults) {
      if (get_start_ms(*fault) <= time_ms && time_ms < get_end_ms(*fault)) {
        span.factor *= fault->kind == FaultKind::kRainGaugeMiscount ? fault->value : 0;
        span.is_dead |= fault->kind == FaultKind::kRainGaugeDead;
      }
    }
    span.offset_mm =
        spans.back().offset_mm + (spans.back().factor - span.factor) * curve.compute_depth_mm(time_ms);
    spans.push_back(span);
  }
  return spans;
}

double TippingBuckets::RainCurve::compute_depth_mm(int64_t time_ms) const {
  const auto next = std::ranges::upper_bound(intervals, time_ms, {}, &RainInterval::start_ms);
  return next == intervals.begin()
             ? 0
             : start_depths_mm[next - intervals.begin() - 1] + next[-1].compute_depth_mm(0, time_ms);
}

int64_t TippingBuckets::read_bucket_um(const Bucket& bucket, int64_t time_ms) const {
  const FaultSpan& span = std::ranges::upper_bound(bucket.spans, time_ms, {}, &FaultSpan::start_ms)[-1];
  const double depth_mm = span.offset_mm + span.factor * curves_[bucket.gauge].compute_depth_mm(time_ms);
  return span.is_dead ? kNoRainReading : static_cast<int64_t>(depth_mm * kUmPerMm) / tip_um_ * tip_um_;
}

}  // namespace stormmesh
