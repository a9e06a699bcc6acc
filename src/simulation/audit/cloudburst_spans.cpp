#include "simulation/audit/cloudburst_spans.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

namespace stormmesh::audit {
namespace {

// Runoff from this part of a site's flood flow on is a cloudburst.
constexpr double kCloudburstFraction = 0.375;
// The last of that runoff takes this long to reach the site.
constexpr int64_t kRoutingTimeMs = 480'000;
// A reserve lasts up to 10 minutes after its forecast, which lags the inflow by up to 2.
constexpr int64_t kReserveTimeMs = 720'000;
// The time constant of Runoff::lagged_lps.
constexpr double kRiseTimeMs = 240'000;
// A controller's forecast extrapolates a rise over this time.
constexpr double kLeadTimeMs = 4'000'000;
// It takes a steady runoff as this multiple.
constexpr double kGustFactor = 1.7;

// Into a site's subtree.
struct Runoff {
  double flow_lps = 0;
  double lagged_lps = 0;
};

using RunoffPredicate = std::function<bool(const AuditedSite&, const Runoff&)>;

bool reaches_draw_threshold(const AuditedSite& site, const Runoff& runoff) {
  return site.draw_threshold_lps > 0 && runoff.flow_lps >= site.draw_threshold_lps;
}

class SpanFinder {
 public:
  // A span lasts while `is_in_span` holds for a site, and `tail_ms` longer.
  SpanFinder(const AuditManifest& manifest, RunoffPredicate is_in_span, int64_t tail_ms)
      : manifest_(manifest),
        is_in_span_(std::move(is_in_span)),
        tail_ms_(tail_ms),
        own_flows_lps_(manifest.sites.size()),
        runoffs_(manifest.sites.size()),
        spans_(manifest.sites.size()) {}

  // An overflow relieves the sites below it of the runoff above it.
  void add_row(const RunoffRow& row) {
    advance_to(row.time_ms);
    manifest_.get_site(row.site);  // Validates the index.
    const double change_lps = row.flow_lps - std::exchange(own_flows_lps_[row.site], row.flow_lps);
    for (size_t site = row.site, hop_count = 0;
         site < manifest_.sites.size() && !manifest_.sites[site].is_overflow &&
         hop_count < manifest_.sites.size();
         site = manifest_.sites[site].parent, ++hop_count) {
      runoffs_[site].flow_lps += change_lps;
    }
  }

  std::vector<std::vector<TimeSpan>> take_spans() {
    advance_to(std::max(time_ms_ + 1, manifest_.duration_ms));
    return std::move(spans_);
  }

 private:
  // A rise fades without a row, so the spans are updated each minute until Runoff::lagged_lps has settled.
  void advance_to(int64_t end_ms) {
    constexpr int64_t kStepMs = 60'000;
    constexpr int kMaxStepCount = 60;
    for (int step = 0; time_ms_ < end_ms; ++step) {
      update_spans();
      const int64_t elapsed_ms = std::min(step < kMaxStepCount ? kStepMs : INT64_MAX, end_ms - time_ms_);
      const double weight = 1 - std::exp(-static_cast<double>(elapsed_ms) / kRiseTimeMs);
      for (Runoff& runoff : runoffs_) {
        runoff.lagged_lps += weight * (runoff.flow_lps - runoff.lagged_lps);
      }
      time_ms_ += elapsed_ms;
    }
  }

  void update_spans() {
    for (size_t site = 0; site < spans_.size(); ++site) {
      const bool is_above = is_in_span_(manifest_.sites[site], runoffs_[site]);
      std::vector<TimeSpan>& spans = spans_[site];
      const bool is_open = !spans.empty() && spans.back().end_ms == INT64_MAX;
      if (is_above && !is_open) {
        spans.push_back({time_ms_, INT64_MAX});
      } else if (!is_above && is_open) {
        spans.back().end_ms = time_ms_ + tail_ms_;
      }
    }
  }

  const AuditManifest& manifest_;
  RunoffPredicate is_in_span_;
  int64_t tail_ms_;
  int64_t time_ms_ = 0;
  // By site.
  std::vector<double> own_flows_lps_;
  std::vector<Runoff> runoffs_;
  std::vector<std::vector<TimeSpan>> spans_;
};

std::vector<std::vector<TimeSpan>> find_runoff_spans(const AuditInput& input, RunoffPredicate is_in_span,
                                                     int64_t tail_ms) {
  SpanFinder finder(input.manifest, std::move(is_in_span), tail_ms);
  if (!input.manifest.sites.empty()) {
    EvidenceRows<RunoffRow>(input.directories).scan_rows([&](const RunoffRow& row) { finder.add_row(row); });
  }
  return finder.take_spans();
}

}  // namespace

std::vector<std::vector<TimeSpan>> find_cloudburst_spans(const AuditInput& input) {
  return find_runoff_spans(
      input,
      [](const AuditedSite& site, const Runoff& runoff) {
        return site.flood_flow_lps > 0 && runoff.flow_lps >= kCloudburstFraction * site.flood_flow_lps;
      },
      kRoutingTimeMs);
}

std::vector<std::vector<TimeSpan>> find_permit_runoff_spans(const AuditInput& input) {
  constexpr double kPermitFraction = 0.1;
  const AuditManifest& manifest = input.manifest;
  const auto may_revoke = [&](const AuditedSite& site, const Runoff& runoff) {
    const double flood_flow_lps = manifest.permits.sites.at(&site - manifest.sites.data()).flood_flow_lps;
    return flood_flow_lps > 0 && runoff.flow_lps >= kPermitFraction * flood_flow_lps;
  };
  return find_runoff_spans(input, may_revoke, kRoutingTimeMs + kReserveTimeMs);
}

std::vector<std::vector<TimeSpan>> find_draw_spans(const AuditInput& input) {
  return find_runoff_spans(input, reaches_draw_threshold, kRoutingTimeMs + kReserveTimeMs);
}

std::vector<std::vector<TimeSpan>> find_forecast_spans(const AuditInput& input) {
  const auto justifies_draw = [](const AuditedSite& site, const Runoff& runoff) {
    const double rise_lps = std::max(0.0, runoff.flow_lps - runoff.lagged_lps) * kLeadTimeMs / kRiseTimeMs;
    return reaches_draw_threshold(site, runoff) &&
           std::max(runoff.flow_lps + rise_lps, kGustFactor * runoff.flow_lps) >= site.forecast_threshold_lps;
  };
  return find_runoff_spans(input, justifies_draw, kRoutingTimeMs + kReserveTimeMs);
}

}  // namespace stormmesh::audit
