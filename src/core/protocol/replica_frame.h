// P2: the historian keeps a replica of its records on the gateways' disks. To a gateway it is an array of
// opaque blocks, which these backhaul messages read and write.
#pragma once

#include <cstddef>
#include <cstdint>

#include "core/protocol/link_frame.h"

namespace stormmesh {

// One sector, so that a torn write damages no other block.
inline constexpr size_t kReplicaBlockSize = 512;
// 16 MiB. A gateway reserves them at its boot and writes no others, but reads what an earlier version wrote
// beyond.
inline constexpr uint32_t kReplicaBlockCount = 32'768;
// Each historian has a replica of its own, which starts at this multiple of its index. A reader looks up to
// 64 blocks past the end of its own.
inline constexpr uint32_t kReplicaStride = kReplicaBlockCount + 128;

// A backhaul message of this one byte. From a gateway: it has gone on without this historian, and sends it
// nothing else. From a historian: this boot has had nothing from that gateway, so its catching up covers what
// it missed.
inline constexpr uint8_t kDropNoticeTag = 0x80;

// A request with a block after the header writes it, and its reply has none. A request without a block reads
// one, and its reply has it. A gateway whose disk fails does not reply.
struct [[gnu::packed]] ReplicaHeader {
  uint8_t tag = kReplicaFrameTag;
  uint32_t session = 0;  // The reply echoes it.
  uint32_t epoch = 0;    // The gateway's. It executes no write that was meant for another boot.
  uint32_t block_index = 0;
};

inline constexpr size_t kMaxReplicaMessageSize = sizeof(ReplicaHeader) + kReplicaBlockSize;

}  // namespace stormmesh
