// P2: a gateway's end of the historian's replica.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "core/controller/platform.h"
#include "core/protocol/site_config.h"

namespace stormmesh {

// So that a disk that fills later does not end the replication. Without the space the gateway still controls
// and uploads, and the historian raises an alarm when a write fails.
void reserve_replica(const LogConfig& config, Disk& disk, size_t historian_index = 0);

// Reads or durably writes one block, and replies. Ignores a malformed `request`. `session` is that of the
// last read. A write of any other is a late one, and the reply to it has epoch 0.
void serve_replica_request(const LogConfig& config, uint32_t epoch, uint32_t& session,
                           std::span<const uint8_t> request, Platform& platform);

}  // namespace stormmesh
