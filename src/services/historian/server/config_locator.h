// Tells a `watch` whose copy of the deployment has old keys where the historian's own file is. The file's
// permissions decide whether `watch` gets the new keys, so a rotation still shuts out every other copy.
#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "platform/support/serialiser.h"
#include "services/historian/server/historian_config.h"

namespace stormmesh {

// Its link is in no file, and its key outlasts rotations. All that it can get is a ConfigLocation, as the
// answer to any message.
inline constexpr EndpointId kLocatorId = kCommissionerId + 1;

inline LinkPeer make_locator_link(const HistorianConfig& config) {
  const std::string label = "stormmesh locator link " + std::to_string(config.program.id);
  SecretKey key;
  compute_tag(config.copy_key, {reinterpret_cast<const uint8_t*>(label.data()), label.size()}, key);
  return {kLocatorId, std::nullopt, key, key};
}

// The deployment's current and alternate generations. Each step of a rotation raises the pair.
inline std::pair<uint32_t, uint32_t> get_key_generations(const HistorianConfig& config) {
  const SiteKeyRing& ring = config.sites.front().keys;
  return {ring.current.generation % kRevocationStep, ring.alternate.generation % kRevocationStep};
}

struct ConfigLocation {
  std::string path;             // Absolute, on the historian's machine.
  uint32_t key_generation = 0;  // With which the historian sends.

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.path, self.key_generation);
  }
};

}  // namespace stormmesh
