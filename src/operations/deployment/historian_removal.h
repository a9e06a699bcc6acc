// P2: `apply` removes a historian only with a proof that the others have its history.
//
// A historian that answers is restarted once no site sends to it, and each other one must copy its whole
// store in that new boot. One that does not answer has its store compared with theirs, which needs all of
// them to open on this machine. Silence alone proves nothing.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "operations/deployment/deployment.h"
#include "operations/deployment/rollout.h"

namespace stormmesh {

enum class RemovalStage : uint8_t {
  kBeforeChange,  // The historian may still take records, so the check only refuses early.
  kAfterSites,    // No site has a link to it any more.
};

// Returns a line for each historian of `kept_indices` that may lack history of the one with `removed_index`.
// One whose file has no link to it has passed this check at kAfterSites, or has never been its peer.
// `has_replicas` is whether a gateway still serves its replica to the removed historian.
std::vector<std::string> check_historian_removal(const Deployment& deployment, size_t removed_index,
                                                 std::span<const size_t> kept_indices, RemovalStage stage,
                                                 bool has_replicas, const RolloutOptions& options);

}  // namespace stormmesh
