// P2: the historian's end of one gateway's replica, a bounded array of tagged blocks.
//
// It keeps nothing on the historian's disk. Each session first reads every block, so it holds whatever became
// of either disk, and then writes: after the last block, or over those that the Replicator gives up. A
// session ends when a block turns out to differ from what was read or written.
//
// After a reboot of the gateway, writes resume once a few blocks have shown that the disk is neither empty,
// truncated nor old. All other blocks are verified meanwhile.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/protocol/replica_frame.h"
#include "platform/crypto/log_keys.h"
#include "services/historian/historian.h"
#include "services/historian/replication/request_window.h"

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
  uint32_t get_session() const { return session_count_; }
  bool is_reading() const { return is_reading_ || !read_blocks_.empty(); }
  bool is_idle() const { return requests_.empty() && !is_reading(); }
  // The gateway has synced every block that was appended.
  bool is_synced() const;
  // Every block has been read or written since the gateway's last known boot.
  bool is_verified() const {
    return !is_reading() && unverified_count_ == 0 && !has_request(Purpose::kVerification) && !is_probing();
  }
  // Whether the reads wait for take_read_block.
  bool has_full_batch() const;
  bool is_empty() const { return checksums_.empty(); }
  // For how long the oldest open request has gone unanswered.
  int64_t get_silence_ms(int64_t now_ms) const;
  // For how long all of them have.
  int64_t get_reply_age_ms(int64_t now_ms) const;

  // Sends the requests for which the reply has made space in the window.
  void handle_reply(int64_t now_ms, std::span<const uint8_t> reply);
  // The authentic blocks, in the order in which they were read.
  std::optional<ReplicaBlock> take_read_block();

  // Of the block that is appended next.
  uint32_t get_write_index() const { return write_index_; }
  bool is_full() const { return write_index_ >= write_end_; }
  uint32_t get_free_count() const { return is_full() ? 0 : write_end_ - write_index_; }
  // While synced: the next appends overwrite the blocks from `first_index` to before `end_index`.
  void reuse_blocks(uint32_t first_index, uint32_t end_index);
  bool can_append() const;
  // The block is sent until the gateway has synced it, or the session ends.
  void append_block(const ReplicaContent& content);
  // Reads back one more block, which finds damage, a reboot and a dead gateway while nothing is appended.
  void verify_next_block();
  // Also repeats those that have timed out.
  void send_requests(int64_t now_ms);

 private:
  using Block = std::array<uint8_t, kReplicaBlockSize>;

  // A spot check is that of verify_next_block. A probe holds up the writes after a reboot.
  enum class Purpose : uint8_t { kRead, kWrite, kSpotCheck, kProbe, kVerification };

  struct Request {
    Purpose purpose = Purpose::kRead;
    std::optional<Block> block;  // Empty for a read.
    std::optional<int64_t> first_sent_ms;
  };

  void start_session();
  void resume_session();
  // Replaces an open request for that block.
  Request& add_request(uint32_t index, Purpose purpose);
  void remove_request(uint32_t index);
  void queue_requests(bool are_writes);
  size_t get_read_end() const;
  void request_next_block();
  void handle_read_block(uint32_t index, std::span<const uint8_t> block);
  void verify_block(uint32_t index, std::span<const uint8_t> block);
  void request_probes();
  void send_due_requests(int64_t now_ms);
  size_t count_requests(Purpose purpose) const { return request_counts_[static_cast<size_t>(purpose)]; }
  bool has_request(Purpose purpose) const { return count_requests(purpose) > 0; }
  bool is_probing() const { return needs_probes_ || has_request(Purpose::kProbe); }
  void set_checksum(uint32_t index, const std::optional<ReplicaContent>& content);
  std::optional<ReplicaContent> open_block(uint32_t index, std::span<const uint8_t> block) const;
  std::optional<ReplicaContent> repair_block(uint32_t index, std::span<const uint8_t> block);

  SiteIndex gateway_;
  const HistorianOptions& options_;
  SiteKeyRing keys_;
  uint32_t first_block_index_;  // On the gateway. Every other index counts from there.
  uint32_t session_;            // In the messages. It also changes when a session resumes.
  uint32_t session_count_ = 0;
  std::optional<uint32_t> epoch_;
  bool is_reading_ = true;
  uint32_t next_read_index_ = 0;
  uint32_t write_index_ = 0;
  uint32_t write_end_ = 0;
  uint32_t repair_count_ = 0;  // The attempts since the last verify_next_block.
  // By block, up to the last authentic one. Empty for one that is not intact.
  std::vector<std::optional<uint32_t>> checksums_;
  std::optional<uint32_t> newest_index_;  // Of the last write that the gateway confirmed.
  bool needs_probes_ = false;
  uint32_t unverified_count_ = 0;         // From `next_read_index_` on, cyclically.
  std::optional<int64_t> reply_ms_;       // Empty from a reply until the next send_requests.
  std::map<uint32_t, Request> requests_;  // By block.
  std::array<size_t, static_cast<size_t>(Purpose::kVerification) + 1> request_counts_{};
  RequestWindow window_;          // Its ids are the blocks' indices.
  bool has_held_writes_ = false;  // They are not in `window_` until the probes have been answered.
  std::map<uint32_t, Block> unreached_blocks_;  // Read ahead, from get_read_end() on.
  std::deque<ReplicaBlock> read_blocks_;
};

}  // namespace stormmesh
