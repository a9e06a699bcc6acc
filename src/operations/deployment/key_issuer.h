// Gives each program of a deployment its keys, and no others.
#pragma once

#include "operations/deployment/deployment.h"

namespace stormmesh {

class KeyIssuer {
 public:
  // Follows later changes to `record`.
  KeyIssuer(const RootSecret& root, const DeploymentRecord& record) : root_(root), record_(record) {}

  // These set every key of `config` from the record's generations, and replace its links to revoked
  // sites by revocations.
  void issue_keys(ControllerConfig& config) const;
  void issue_keys(HistorianConfig& config) const;

  LinkPeer make_link(EndpointId local, EndpointId peer, const std::optional<SocketAddress>& address) const;

 private:
  uint32_t get_generation(EndpointId endpoint, uint16_t deployment_generation) const;
  SiteKeyRing derive_ring(SiteIndex site) const;
  SecretKey derive_link_key(EndpointId first, EndpointId second, uint16_t deployment_generation) const;
  void issue_link_keys(EndpointId local, std::vector<LinkPeer>& links,
                       std::vector<Revocation>& revocations) const;
  void add_revocation(SiteIndex site, std::vector<Revocation>& revocations) const;

  RootSecret root_;
  const DeploymentRecord& record_;
};

// For a record that is older than the historian's file: takes over its sites, revocations and rotations.
void update_record(DeploymentRecord& record, const HistorianConfig& historian);

}  // namespace stormmesh
