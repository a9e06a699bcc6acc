#include "core/controller/orders/lockout_store.h"

#include <bit>

#include "core/controller/event_log/disk_layout.h"
#include "core/controller/event_log/superblock.h"
#include "core/protocol/checksum.h"
#include "core/protocol/order_log.h"
#include "core/protocol/wire.h"

namespace stormmesh {
namespace {

constexpr uint32_t kSeed = 0x4C434B01;  // "LCK", version 1.
using Block = std::array<uint8_t, kChecksumSize + sizeof(LockoutCopy)>;
static_assert(kLockoutCopyOffset + sizeof(Block) <= kCalibrationOffset);

uint32_t compute_report_checksum(const LockoutCopy& copy) {
  using Bytes = std::array<uint8_t, sizeof copy.reports>;
  return compute_crc32c(std::bit_cast<Bytes>(copy.reports)) ^ compute_crc32c(Bytes{});
}

}  // namespace

bool LockoutCopy::is_outdated_by(const Record& record) const {
  if (record.key < next_key) {
    return false;
  }
  // No setting is commanded under a lockout, or before its restoration.
  if (record.kind != RecordKind::kOrderState) {
    return record.kind == RecordKind::kCommand;
  }
  // An earlier release keeps no copy.
  const std::optional<OrderStatePart> part = parse_order_state_record(record);
  if (!part || record.detail < kUnlockedDetail) {
    return true;
  }
  // Version 0 reports a PLC that has lost its lockouts.
  return part->version != 0 && part->version != reports[record.asset].version;
}

LockoutCopy LockoutStore::read_copy() {
  LockoutCopy copy;
  if (Block block; read_superblock_entry(disk_, kLockoutCopyOffset, block, kSeed) == EntryState::kIntact) {
    copy = WireReader(std::span(block).subspan<kChecksumSize>()).read<LockoutCopy>();
  }
  stored_checksum_ = compute_report_checksum(copy);
  return copy;
}

void LockoutStore::write_copy(const LockoutCopy& copy) {
  const uint32_t checksum = compute_report_checksum(copy);
  if (checksum == stored_checksum_) {
    return;
  }
  Block block{};
  WireWriter{std::span(block).subspan<kChecksumSize>()}.write(copy);
  if (write_superblock_entry(disk_, kLockoutCopyOffset, block, kSeed)) {
    stored_checksum_ = checksum;
  }
}

}  // namespace stormmesh
