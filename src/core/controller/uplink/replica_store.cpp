#include "core/controller/uplink/replica_store.h"

#include <array>

#include "core/controller/event_log/disk_layout.h"
#include "core/protocol/endpoint.h"
#include "core/protocol/planted_bug.h"
#include "core/protocol/replica_frame.h"

namespace stormmesh {

void reserve_replica(const LogConfig& config, Disk& disk, size_t historian_index) {
  if (!is_bug_planted("unreserved_replica")) {
    disk.reserve(get_replica_offset(config) +
                 (uint64_t{kReplicaStride} * historian_index + kReplicaBlockCount) * kReplicaBlockSize);
  }
}

void serve_replica_request(const LogConfig& config, uint32_t epoch, uint32_t& session,
                           std::span<const uint8_t> request, Platform& platform) {
  const bool is_read = request.size() == sizeof(ReplicaHeader);
  auto header = WireReader(request).read<ReplicaHeader>();
  if (!is_read && (request.size() != kMaxReplicaMessageSize ||
                   header.block_index % kReplicaStride >= kReplicaBlockCount ||
                   header.block_index / kReplicaStride >= kMaxHistorianCount)) {
    return;
  }
  session = is_read ? uint32_t{header.session} : session;
  const bool is_late = header.session != session;
  const uint64_t offset = get_replica_offset(config) + uint64_t{header.block_index} * kReplicaBlockSize;
  Disk& disk = platform.get_disk();
  std::array<uint8_t, kMaxReplicaMessageSize> reply;
  if (is_read ? !disk.read(offset, std::span(reply).last<kReplicaBlockSize>())
              : header.epoch == epoch && !is_late &&
                    !(disk.write(offset, request.last<kReplicaBlockSize>()) && disk.sync())) {
    return;
  }
  header.epoch = is_late ? 0 : epoch;
  WireWriter(reply).write(header);
  platform.send_backhaul(std::span(reply).first(is_read ? reply.size() : sizeof header));
}

}  // namespace stormmesh
