#include "operations/deployment/key_issuer.h"

#include <fmt/format.h>

#include <algorithm>

namespace stormmesh {

uint32_t KeyIssuer::get_generation(EndpointId endpoint, uint16_t deployment_generation) const {
  const uint32_t revocation_count =
      endpoint < record_.sites.size() ? record_.sites[endpoint].revocation_count : 0;
  return revocation_count * kRevocationStep + deployment_generation;
}

SiteKeyRing KeyIssuer::derive_ring(SiteIndex site) const {
  return {derive_site_keys(root_, site, get_generation(site, record_.key_generation)),
          derive_site_keys(root_, site, get_generation(site, record_.alternate_key_generation))};
}

SecretKey KeyIssuer::derive_link_key(EndpointId first, EndpointId second,
                                     uint16_t deployment_generation) const {
  const auto [low, high] = std::minmax(first, second);
  const std::string label = fmt::format("stormmesh deployment link {} {} {} {} {}", root_.deployment_id, low,
                                        get_generation(low, deployment_generation), high,
                                        get_generation(high, deployment_generation));
  SecretKey key;
  compute_tag(root_.secret, {reinterpret_cast<const uint8_t*>(label.data()), label.size()}, key);
  return key;
}

LinkPeer KeyIssuer::make_link(EndpointId local, EndpointId peer,
                              const std::optional<SocketAddress>& address) const {
  // All historians have one key for operators, so that the file of one lets `watch` reach them all.
  auto [low, high] = std::minmax({local, peer});
  if (low == kOperatorId && find_historian_index(high)) {
    high = kHistorianId;
  }
  return {peer, address, derive_link_key(low, high, record_.key_generation),
          derive_link_key(low, high, record_.alternate_key_generation)};
}

void KeyIssuer::issue_link_keys(EndpointId local, std::vector<LinkPeer>& links,
                                std::vector<Revocation>& revocations) const {
  const auto is_revoked = [&](const auto& peer) {
    return peer.id < record_.sites.size() && record_.sites[peer.id].is_revoked;
  };
  std::erase_if(revocations, std::not_fn(is_revoked));
  for (LinkPeer& link : links) {
    if (!is_revoked(link)) {
      link = make_link(local, link.id, link.address);
    } else {
      add_revocation(link.id, revocations);
    }
  }
  std::erase_if(links, is_revoked);
}

void KeyIssuer::add_revocation(SiteIndex site, std::vector<Revocation>& revocations) const {
  if (std::ranges::find(revocations, site, &Revocation::id) == revocations.end()) {
    // The site keeps the keys that it had before its revocation, whatever is rotated later.
    const uint32_t generation = get_generation(site, record_.key_generation) - kRevocationStep;
    revocations.push_back({site, make_revocation_notice(derive_site_keys(root_, site, generation))});
  }
}

void KeyIssuer::issue_keys(ControllerConfig& config) const {
  config.keys = derive_ring(config.program.id);
  issue_link_keys(config.program.id, config.links, config.revocations);
  // A historian that has missed a revocation asks the gateways; see RevocationSurvey.
  for (size_t site = 0; config.site.is_gateway && site < record_.sites.size(); ++site) {
    if (record_.sites[site].is_revoked && site != config.program.id) {
      add_revocation(site, config.revocations);
    }
  }
}

void KeyIssuer::issue_keys(HistorianConfig& config) const {
  config.copy_key = derive_historian_keys(root_, 0).copy_key;
  for (size_t site = 0; site < config.sites.size(); ++site) {
    config.sites[site].keys = derive_ring(site);
    config.sites[site].catalogue.is_retired |= record_.sites.at(site).is_revoked;
  }
  issue_link_keys(config.program.id, config.links, config.revocations);
}

void update_record(DeploymentRecord& record, const HistorianConfig& historian) {
  record.version = std::max(record.version, historian.program.version);
  for (size_t index = 0; const HistorianSite& site : historian.sites) {
    if (index == record.sites.size()) {
      record.sites.push_back({site.catalogue.name});
    }
    DeployedSite& entry = record.sites[index++];
    if (const uint16_t count = site.keys.current.generation / kRevocationStep;
        count > entry.revocation_count) {
      entry.revocation_count = count;
      entry.is_revoked = site.catalogue.is_retired;
    } else if (count == entry.revocation_count && !site.catalogue.is_retired) {
      entry.is_revoked = false;  // A reinstatement keeps the count.
    }
    const uint16_t current = site.keys.current.generation % kRevocationStep;
    const uint16_t alternate = site.keys.alternate.generation % kRevocationStep;
    if (std::pair(current, alternate) > std::pair(record.key_generation, record.alternate_key_generation)) {
      record.key_generation = current;
      record.alternate_key_generation = alternate;
    }
  }
}

}  // namespace stormmesh
