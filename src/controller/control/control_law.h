// Max-pressure control of one site: from samples and the mesh's view to settings and figures.
#pragma once

#include "controller/exchange.h"
#include "protocol/site_config.h"

namespace stormmesh {

class ControlLaw {
 public:
  // `config` must outlive the law.
  ControlLaw(const SiteConfig& config, Instant now);

  // For every sample. `is_suspect` means that the depth reading cannot be trusted.
  void observe(Instant now, const Sample& sample, bool is_suspect, const MeshView& view);
  // Actuator sites only, after observe() of the same sample. A setting equal to the actuator's
  // present target asks for no command.
  Proposal decide(Instant now, const Sample& sample, const MeshView& view);
  // After each decide().
  void commit(const Commitment& commitment);

  const Publication& get_publication(Instant /*now*/, const MeshView& /*view*/) const { return publication_; }

 private:
  Publication publication_;
  const SiteConfig& config_;
};

}  // namespace stormmesh
