#include "simulation/audit/permit_faults.h"

#include <algorithm>

namespace stormmesh::audit {
namespace {

// From `site` to its root. A damaged manifest may have a cycle.
std::vector<size_t> list_route(const AuditManifest& manifest, size_t site) {
  std::vector<size_t> route;
  for (; site < manifest.sites.size() && route.size() < manifest.sites.size();
       site = manifest.sites[site].parent) {
    route.push_back(site);
  }
  return route;
}

// A level goes downstream until the two routes meet, and from there upstream.
GaugePath make_path(const AuditManifest& manifest, const std::vector<SiteFaultSpans>& sites, size_t site,
                    size_t gauge) {
  const SiteIndex gauge_site = manifest.permits.gauges[gauge].site;
  std::vector<size_t> path = list_route(manifest, gauge_site);
  std::vector<size_t> route = list_route(manifest, site);
  while (path.size() > 1 && route.size() > 1 && path[path.size() - 2] == route[route.size() - 2]) {
    path.pop_back();
    route.pop_back();
  }
  path.insert(path.end(), route.rbegin() + 1, route.rend());
  GaugePath result{gauge, std::ssize(path) - 1, sites[gauge_site].gauge_outages};
  for (const size_t hop : path) {
    result.outages.add_spans(sites[hop].outages);
  }
  return result;
}

}  // namespace

std::vector<SiteFaultSpans> find_permit_faults(const AuditManifest& manifest) {
  const PermitFacts& facts = manifest.permits;
  std::vector<SiteFaultSpans> sites(manifest.sites.size());
  for (const AuditedFault& fault : facts.faults) {
    const SpanSet span({{fault.start_ms, fault.end_ms}});
    for (const SiteIndex site : fault.sites) {
      manifest.get_site(site);  // Validates the index.
      if (fault.effect == FaultEffect::kOutage) {
        sites[site].outages.add_spans(span);
      }
      if (fault.effect != FaultEffect::kGaugeFailure) {
        sites[site].own_faults.add_spans(span);
      }
      if (fault.effect != FaultEffect::kFalseReadings) {
        sites[site].gauge_outages.add_spans(span);
      }
    }
  }
  for (const AuditedGauge& gauge : facts.gauges) {
    manifest.get_site(gauge.site);
  }
  for (size_t site = 0; site < sites.size(); ++site) {
    for (const size_t downstream_site : list_route(manifest, site)) {
      sites[downstream_site].subtree_faults.add_spans(sites[site].own_faults);
    }
    // Separate networks may share a zone.
    for (size_t gauge = 0; gauge < facts.gauges.size(); ++gauge) {
      if ((facts.gauges[gauge].zone_bit & facts.sites.at(site).covering_zones) != 0 &&
          list_route(manifest, facts.gauges[gauge].site).back() == list_route(manifest, site).back()) {
        sites[site].paths.push_back(make_path(manifest, sites, site, gauge));
      }
    }
  }
  return sites;
}

}  // namespace stormmesh::audit
