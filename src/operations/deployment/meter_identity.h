// P3: tells which physical meter each point of field.toml reads, so that its count continues when its node is
// renamed, and a corrected point books no water. A meter is named after the node under which it was first
// read.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "platform/configuration/controller_config.h"

namespace stormmesh {

struct MeterBinding {
  std::string meter;
  uint32_t revision = 0;  // See TotaliserMeter.
  SiteIndex site = 0;
  std::string node;
  RegisterPoint point;                 // With both orders set.
  std::optional<std::string> plc;      // Its endpoint and unit.
  std::optional<uint32_t> generation;  // See TotaliserMeter.
};

using NodePredicate = std::function<bool(const std::string& node)>;

// Gives each point of the active `targets` a totaliser for its node, its meter and its revision, and appends
// one to the site if necessary. A changed point gets the revision `version`, and a moved or renamed one that
// generation. `former_bindings` are those that earlier calls have ended, and is updated: a site's file drops
// its point before another may have received it.
void assign_meters(std::span<const ControllerConfig> installed, const NodePredicate& is_in_model,
                   uint32_t version, std::span<ControllerConfig> targets,
                   std::vector<MeterBinding>& former_bindings);

}  // namespace stormmesh
