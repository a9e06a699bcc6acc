#include "model/commissioning/mesh_plan.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <vector>

#include "core/protocol/control_frame.h"
#include "core/protocol/frame_size.h"

namespace stormmesh {
namespace {

constexpr ShortDuration kEagerInterval = std::chrono::milliseconds(20);
// journal/send-schedule.md has the measurements behind these constants.
constexpr double kMinIntervalS = 0.4;
// Ten sites in one neighbourhood then stay within a quarter of its airtime.
constexpr double kMaxSiteAirtimeFraction = 0.025;
// An interval at a site with one actuator site upstream: a fixed part for loss bursts, and a part that
// grows with the hop delay, beside which a faster repeat would gain little.
struct IntervalRule {
  double fixed_s;
  double per_hop_delay;

  double compute_s(double hop_delay_s) const { return fixed_s + per_hop_delay * hop_delay_s; }
};
constexpr IntervalRule kStormFirstRepeat{1.0, 1.4};
constexpr IntervalRule kStormMaxRepeat{1.0, 2.4};
constexpr IntervalRule kDryWeatherFirstRepeat{1.6, 5.0};
constexpr IntervalRule kDryWeatherMaxRepeat{1.6, 3.6};
// A storm's quorum is one site, and one more for each this many actuator sites.
constexpr uint32_t kActuatorSitesPerVote = 100;
// A lease must cross its hops and then have time for this many losses before it expires.
constexpr double kToleratedLossCount = 3;
// A grant is issued anew once its hops have taken this long. See journal/reissued-grants.md.
constexpr double kMaxForwardingS = 16;
constexpr double kMinHopS = 1.5;
// 60 s less the margin at the receiver and one sample period.
constexpr double kLeaseBudgetS = 53;
// A report can then be lost before the parent's copy expires.
constexpr double kReportIntervalS = 20;
// On a chain with re-issues, one expiry on any hop ends the loan, so each hop must tolerate more losses.
// Longer reservations also spend more of a lease on clock drift. See journal/reissued-grants.md.
constexpr double kLongChainLossCount = 9;
constexpr double kLossCountPerReissue = 0.5;
constexpr double kLongChainReportIntervalS = 7;
// A report that shares a frame with downstream state costs no frame of its own, and spill rises if those of
// large branches are old.
constexpr double kRepeatsPerReport = 3;

struct Subtree {
  uint32_t actuator_site_count = 0;  // Upstream of the site.
  uint32_t hops_to_holder = 0;   // The longest way of a grant from this site to an actuator or a re-issue.
  uint32_t hops_from_owner = 0;  // The way of a grant to this site from the one whose sample backs it.
  bool has_reissue_downstream = false;  // Between the site and its owner.
};

ShortDuration convert_to_duration(double seconds) { return ShortDuration(std::lround(seconds * 1000)); }

double get_mean_hop_delay_s(const RadioSettings& radio) {
  return (radio.hop_delay_s[0] + radio.hop_delay_s[1]) / 2;
}

SiteIndex get_parent(const SiteConfig& site) {
  return site.parent_index == kNoNeighbour ? kNoSite : site.neighbours[site.parent_index].site;
}

Duration find_settling_time(std::span<const SiteConfig> sites) {
  Duration settling_time{0};
  for (const SiteConfig& site : sites) {
    for (const ActuatorConfig& actuator : site.actuators) {
      const ActuatorLimits& limits = actuator.limits;
      settling_time =
          std::max(settling_time, limits.kind == ActuatorKind::kPump ? limits.min_run : limits.stroke);
    }
  }
  return settling_time;
}

bool starts_grant_age(const SiteConfig& site) { return site.takes_grants() || site.mesh.reissues_grants; }

// Chooses the relays that re-issue grants, counting from the actuators.
std::vector<Subtree> plan_reissues(const RadioSettings& radio, std::span<const SiteIndex> root_first_order,
                                   std::span<SiteConfig> sites) {
  const double hop_s = std::max(get_mean_hop_delay_s(radio), kMinHopS);
  std::vector<Subtree> subtrees(sites.size());
  for (const SiteIndex index : root_first_order | std::views::reverse) {
    SiteConfig& site = sites[index];
    const SiteIndex parent = get_parent(site);
    const uint32_t count = subtrees[index].actuator_site_count + !site.actuators.empty();
    site.mesh.takes_leases = parent != kNoSite && count > 0;
    if (!site.mesh.takes_leases) {
      continue;
    }
    site.mesh.reissues_grants =
        !site.takes_grants() && (subtrees[index].hops_to_holder + 1) * hop_s > kMaxForwardingS;
    subtrees[parent].actuator_site_count += count;
    const uint32_t hop_count = 1 + (starts_grant_age(site) ? 0 : subtrees[index].hops_to_holder);
    subtrees[parent].hops_to_holder = std::max(subtrees[parent].hops_to_holder, hop_count);
    uint16_t& reissue_count = sites[parent].mesh.upstream_reissue_count;
    reissue_count = std::max<uint16_t>(
        reissue_count,
        site.takes_grants() ? 0 : site.mesh.upstream_reissue_count + site.mesh.reissues_grants);
  }
  for (const SiteIndex index : root_first_order) {
    if (const SiteIndex parent = get_parent(sites[index]); parent != kNoSite) {
      const MeshConfig& grantor = sites[parent].mesh;
      subtrees[index].hops_from_owner =
          1 + (starts_grant_age(sites[parent]) ? 0 : subtrees[parent].hops_from_owner);
      subtrees[index].has_reissue_downstream =
          grantor.reissues_grants ||
          (!sites[parent].takes_grants() && subtrees[parent].has_reissue_downstream);
      sites[index].mesh.owner_reissue_count =
          sites[parent].takes_grants() || get_parent(sites[parent]) == kNoSite
              ? grantor.upstream_reissue_count
              : grantor.owner_reissue_count;
    }
  }
  return subtrees;
}

// Faster repeats would gain nothing beside the hop delay, or would crowd a slow channel.
double compute_min_interval_s(const RadioSettings& radio, double hop_delay_s) {
  const double longest_frame_s = (kFrameOverheadSize + kMaxPayloadSize) * 8 / radio.bitrate_bps;
  return std::max({kMinIntervalS, hop_delay_s / 8, longest_frame_s / kMaxSiteAirtimeFraction});
}

// A lost frame delays downstream state for every actuator upstream, while a repeat costs one frame wherever
// it is sent. The least total delay for a given number of frames has intervals that fall with the square root
// of the number of those actuators.
void set_intervals(const RadioSettings& radio, const Subtree& subtree, SiteConfig& site) {
  const double hop_delay_s = get_mean_hop_delay_s(radio);
  const uint32_t lease_hop_count =
      subtree.hops_to_holder + (starts_grant_age(site) ? 0 : subtree.hops_from_owner);
  const bool is_on_long_chain =
      subtree.has_reissue_downstream || site.mesh.reissues_grants || site.mesh.upstream_reissue_count > 0;
  const double loss_count = is_on_long_chain
                                ? kLongChainLossCount + kLossCountPerReissue * site.mesh.owner_reissue_count
                                : kToleratedLossCount;
  const double max_report_s = is_on_long_chain ? kLongChainReportIntervalS : kReportIntervalS;
  const double lease_interval_s =
      (kLeaseBudgetS - lease_hop_count * hop_delay_s) / (lease_hop_count + loss_count);
  const auto limit = [&](double interval_s, double max_s) {
    return convert_to_duration(
        std::max(compute_min_interval_s(radio, hop_delay_s), std::min(interval_s, max_s)));
  };
  const auto make_intervals = [&](IntervalRule first_repeat, IntervalRule max_repeat) {
    const double first_s =
        first_repeat.compute_s(hop_delay_s) / std::sqrt(std::max<uint32_t>(1, subtree.actuator_site_count));
    const double max_s = std::min(max_repeat.compute_s(hop_delay_s), lease_interval_s);
    const double report_s = subtree.actuator_site_count > 0 ? kRepeatsPerReport * first_s : kReportIntervalS;
    return SendIntervals{
        .downstream_state = {limit(first_s / 2, max_s * 3 / 4), limit(first_s, max_s), limit(max_s, max_s)},
        .report = limit(report_s, max_report_s)};
  };
  MeshConfig& mesh = site.mesh;
  mesh.dry_weather = make_intervals(kDryWeatherFirstRepeat, kDryWeatherMaxRepeat);
  mesh.storm = radio.sending == RadioSending::kEconomy ? mesh.dry_weather
                                                       : make_intervals(kStormFirstRepeat, kStormMaxRepeat);
  if (radio.sending == RadioSending::kEager) {
    mesh.storm = {.downstream_state = {kEagerInterval, kEagerInterval, kEagerInterval},
                  .report = kEagerInterval};
  }
}

}  // namespace

void commission_mesh(const RadioSettings& radio, std::span<const SiteIndex> root_first_order,
                     std::span<SiteConfig> sites, std::span<NeighbourConfig> neighbours) {
  const Duration settling_time = find_settling_time(sites);
  const std::vector<Subtree> subtrees = plan_reissues(radio, root_first_order, sites);
  for (SiteConfig& site : sites) {
    const Subtree& subtree = subtrees[site.site];
    site.mesh.is_periodic = radio.sending == RadioSending::kPeriodic;
    site.mesh.storm_quorum =
        std::min<uint32_t>(1 + subtree.actuator_site_count / kActuatorSitesPerVote, kMaxStormSiteCount);
    site.mesh.settling_time = settling_time;
    set_intervals(radio, subtree, site);
  }
  for (NeighbourConfig& neighbour : neighbours) {
    neighbour.takes_leases = neighbour.is_child && sites[neighbour.site].mesh.takes_leases;
  }
}

}  // namespace stormmesh
