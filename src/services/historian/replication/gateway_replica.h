// P2: the historian's end of one gateway's replica, a bounded array of tagged blocks.
//
// It keeps nothing on the historian's disk. Each session first reads every block, so it holds whatever became
// of either disk, and then writes: after the last block, or over those that the Replicator gives up. A
// session ends when the gateway reboots or a block turns out damaged.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/protocol/replica_frame.h"
#include "platform/crypto/log_keys.h"
#include "services/historian/historian.h"

namespace stormmesh {

// A block is the gateway, the block's index, the content and a tag.
using ReplicaContent =
    std::array<uint8_t, kReplicaBlockSize - sizeof(SiteIndex) - sizeof(uint32_t) - sizeof(LogTag)>;

struct ReplicaBlock {
  uint32_t index = 0;
  ReplicaContent content{};
  bool is_intact = true;  // Otherwise a flipped bit has been corrected in `content`, but not on the disk.
};

class GatewayReplica {
 public:
  GatewayReplica(SiteIndex gateway, const HistorianOptions& options, const SiteKeyRing& keys);

  SiteIndex get_gateway() const { return gateway_; }
  // Changes when a new session starts, which voids all that is known of the replica.
  uint32_t get_session() const { return session_; }
  bool is_reading() const { return is_reading_ || !read_blocks_.empty(); }
  bool is_idle() const { return requests_.empty() && !is_reading(); }
  // The gateway has synced every block that was appended.
  bool is_synced() const;
  // For how long the oldest open request has gone unanswered.
  int64_t get_silence_ms(int64_t now_ms) const;

  void handle_reply(std::span<const uint8_t> reply);
  // The authentic blocks that have been read since the last call.
  std::vector<ReplicaBlock> take_read_blocks() { return std::exchange(read_blocks_, {}); }

  // Of the block that is appended next.
  uint32_t get_write_index() const { return write_index_; }
  bool is_full() const { return write_index_ >= write_end_; }
  uint32_t get_free_count() const { return is_full() ? 0 : write_end_ - write_index_; }
  // While idle: the next appends overwrite the blocks from `first_index` to before `end_index`.
  void reuse_blocks(uint32_t first_index, uint32_t end_index);
  bool can_append() const;
  // The block is sent until the gateway has synced it, or the session ends.
  void append_block(const ReplicaContent& content);
  // Reads back one more block, which finds damage, a reboot and a dead gateway while nothing is appended.
  void verify_next_block();
  void send_requests(int64_t now_ms);

 private:
  using Block = std::array<uint8_t, kReplicaBlockSize>;

  struct Request {
    std::optional<Block> block;  // Empty for a read.
    std::optional<int64_t> first_sent_ms;
    int64_t due_ms = 0;
  };

  void start_session();
  void request_reads();
  std::optional<ReplicaContent> open_block(uint32_t index, std::span<const uint8_t> block) const;
  std::optional<ReplicaContent> repair_block(uint32_t index, std::span<const uint8_t> block);

  SiteIndex gateway_;
  const HistorianOptions& options_;
  SiteKeyRing keys_;
  uint32_t first_block_index_;  // On the gateway. Every other index counts from there.
  uint32_t session_;
  std::optional<uint32_t> epoch_;
  bool is_reading_ = true;
  uint32_t next_read_index_ = 0;
  uint32_t write_index_ = 0;
  uint32_t write_end_ = 0;
  uint32_t repair_count_ = 0;             // The attempts since the last verify_next_block.
  std::vector<bool> is_intact_;           // By block, up to the last authentic one.
  std::map<uint32_t, Request> requests_;  // By block.
  std::vector<ReplicaBlock> read_blocks_;
};

}  // namespace stormmesh
