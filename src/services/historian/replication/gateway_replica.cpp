#include "services/historian/replication/gateway_replica.h"

#include <algorithm>
#include <ranges>

#include "core/protocol/checksum.h"
#include "platform/support/random.h"

namespace stormmesh {
namespace {

// A replica ends at this many blocks in a row that are not intact. Writes in flight may leave a longer hole,
// but nothing behind one has been acknowledged, and the next session writes over it.
constexpr size_t kMaxHoleBlockCount = 64;
// Bounds the blocks that have been read and not taken, and those that have been appended and not confirmed.
constexpr size_t kMaxBufferedBlockCount = 2048;
// The appended blocks last the link this long, which is two commits.
constexpr int64_t kWriteBufferMs = 2000;
// It is empty if none of this many first blocks is intact: more than a damaged 4 KiB page.
constexpr size_t kMaxDamagedBlockCount = 12;
// An attempt computes up to 4,096 tags, and a stolen gateway can return any number of damaged blocks.
constexpr uint32_t kMaxRepairCount = 64;

}  // namespace

GatewayReplica::GatewayReplica(SiteIndex gateway, const HistorianOptions& options, const SiteKeyRing& keys)
    : gateway_(gateway),
      options_(options),
      keys_(keys),
      first_block_index_(kReplicaStride * static_cast<uint32_t>(options.historian_index)),
      session_(static_cast<uint32_t>(derive_seed(options.boot_id, gateway))) {
  start_session();
}

void GatewayReplica::start_session() {
  ++session_;
  ++session_count_;
  epoch_.reset();
  is_reading_ = true;
  next_read_index_ = 0;
  write_index_ = 0;
  write_end_ = options_.replica_block_count;
  checksums_.clear();
  newest_index_.reset();
  needs_probes_ = false;
  unverified_count_ = 0;
  requests_.clear();
  request_counts_ = {};
  window_.remove_all_requests();
  has_held_writes_ = false;
  unreached_blocks_.clear();
  read_blocks_.clear();
}

GatewayReplica::Request& GatewayReplica::add_request(uint32_t index, Purpose purpose) {
  remove_request(index);
  ++request_counts_[static_cast<size_t>(purpose)];
  window_.add_request(index);
  return requests_[index] = {purpose};
}

void GatewayReplica::remove_request(uint32_t index) {
  if (const auto request = requests_.extract(index)) {
    --request_counts_[static_cast<size_t>(request.mapped().purpose)];
    window_.remove_request(index);
  }
}

void GatewayReplica::queue_requests(bool are_writes) {
  for (const auto& [index, request] : requests_) {
    if (request.block.has_value() == are_writes) {
      window_.add_request(index);
    }
  }
}

// The open requests keep their age, so a gateway that reboots before it can answer counts as silent.
void GatewayReplica::resume_session() {
  ++session_;
  epoch_.reset();
  needs_probes_ = true;
  has_held_writes_ = true;
  window_.remove_all_requests();
  queue_requests(false);
}

// An empty disk lacks the first intact block, a truncated one the last, and an old one the newest.
void GatewayReplica::request_probes() {
  const auto is_known = [&](size_t index) {
    const auto request = requests_.find(index);
    return checksums_[index] && (request == requests_.end() || !request->second.block);
  };
  auto known_indices = std::views::iota(size_t{0}, checksums_.size()) | std::views::filter(is_known);
  if (known_indices.empty()) {
    start_session();
    return;
  }
  for (const size_t index :
       {known_indices.front(), known_indices.back(), size_t{newest_index_.value_or(0)}}) {
    if (is_known(index)) {
      const auto request = requests_.find(index);
      const std::optional<int64_t> first_sent_ms =
          request == requests_.end() ? std::nullopt : request->second.first_sent_ms;
      add_request(index, Purpose::kProbe).first_sent_ms = first_sent_ms;
    }
  }
  needs_probes_ = false;
  unverified_count_ = checksums_.size();
}

void GatewayReplica::set_checksum(uint32_t index, const std::optional<ReplicaContent>& content) {
  checksums_.resize(std::max<size_t>(checksums_.size(), index + 1));
  checksums_[index] = content ? std::optional(compute_crc32c(*content)) : std::nullopt;
}

size_t GatewayReplica::get_read_end() const {
  return checksums_.size() + (checksums_.empty() ? kMaxDamagedBlockCount : kMaxHoleBlockCount);
}

// One at a time, so that a write queues behind no more.
void GatewayReplica::request_next_block() {
  // To fill the window, the reads run ahead of the last intact block, by no more than the replica has shown.
  const size_t read_ahead_end = std::min<size_t>(
      checksums_.size() + 2 * std::min(checksums_.size(), window_.get_size()), options_.replica_block_count);
  if (is_reading_ && next_read_index_ < std::max(get_read_end(), read_ahead_end) && !has_full_batch()) {
    add_request(next_read_index_++, Purpose::kRead);
  }
  for (; unverified_count_ > 0 && !is_probing() && !window_.has_unsent_request(); --unverified_count_) {
    if (const uint32_t index = next_read_index_++ % checksums_.size(); !requests_.contains(index)) {
      add_request(index, Purpose::kVerification);
    }
  }
}

bool GatewayReplica::has_full_batch() const { return read_blocks_.size() >= kMaxBufferedBlockCount; }

bool GatewayReplica::is_synced() const {
  return !is_reading() && !is_probing() && !has_request(Purpose::kWrite);
}

int64_t GatewayReplica::get_silence_ms(int64_t now_ms) const {
  int64_t silence_ms = 0;
  for (const auto& [index, request] : requests_) {
    silence_ms = std::max(silence_ms, now_ms - request.first_sent_ms.value_or(now_ms));
  }
  return silence_ms;
}

int64_t GatewayReplica::get_reply_age_ms(int64_t now_ms) const {
  return std::min(get_silence_ms(now_ms), now_ms - reply_ms_.value_or(now_ms));
}

std::optional<ReplicaContent> GatewayReplica::open_block(uint32_t index,
                                                         std::span<const uint8_t> block) const {
  WireReader reader(open_upload(keys_, block, sizeof(LogTag)).value_or(std::span<const uint8_t>()));
  const bool is_in_position = reader.read<SiteIndex>() == gateway_ && reader.read<uint32_t>() == index;
  return is_in_position && reader.is_valid() ? std::optional(reader.read<ReplicaContent>()) : std::nullopt;
}

// Corrects one flipped bit, as a site's ring does. The tag tells which.
std::optional<ReplicaContent> GatewayReplica::repair_block(uint32_t index, std::span<const uint8_t> block) {
  const bool is_unwritten = std::ranges::all_of(block, [](uint8_t byte) { return byte == 0; });
  if (is_unwritten || repair_count_ == kMaxRepairCount) {
    return std::nullopt;
  }
  ++repair_count_;
  std::optional<ReplicaContent> content;
  for (size_t bit = 0; bit < 8 * kReplicaBlockSize && !content; ++bit) {
    Block candidate;
    std::ranges::copy(block, candidate.begin());
    candidate[bit / 8] ^= 1U << (bit % 8);
    content = open_block(index, candidate);
  }
  return content;
}

void GatewayReplica::handle_reply(int64_t now_ms, std::span<const uint8_t> reply) {
  const auto header = WireReader(reply).read<ReplicaHeader>();
  const uint32_t index = header.block_index - first_block_index_;
  const uint32_t epoch = header.epoch;
  const auto request = requests_.find(index);
  if (header.session != session_ || request == requests_.end() ||
      reply.size() != (request->second.block ? sizeof header : kMaxReplicaMessageSize)) {
    return;
  }
  reply_ms_.reset();
  if (epoch_.value_or(epoch) != epoch) {
    resume_session();
  } else {
    epoch_ = epoch;
    const bool is_write = request->second.block.has_value();
    window_.handle_answer(now_ms, index);
    remove_request(index);
    if (is_write) {
      newest_index_ = index;
    } else if (is_reading_) {
      handle_read_block(index, reply.subspan(sizeof header));
    } else {
      verify_block(index, reply.subspan(sizeof header));
    }
  }
  if (needs_probes_ && !is_reading_) {
    request_probes();
  }
  if (!is_probing() && std::exchange(has_held_writes_, false)) {
    queue_requests(true);
  }
  send_due_requests(now_ms);
}

void GatewayReplica::verify_block(uint32_t index, std::span<const uint8_t> block) {
  const std::optional<ReplicaContent> content = open_block(index, block);
  if (checksums_[index] && (!content || compute_crc32c(*content) != checksums_[index])) {
    start_session();
  }
}

// Where the replica ends must not depend on how far the reads ran ahead, since a later session has to reach
// what this one writes.
void GatewayReplica::handle_read_block(uint32_t index, std::span<const uint8_t> block) {
  std::ranges::copy(block, unreached_blocks_[index].begin());
  while (!unreached_blocks_.empty() && unreached_blocks_.begin()->first < get_read_end()) {
    const auto reached = unreached_blocks_.extract(unreached_blocks_.begin());
    const std::optional<ReplicaContent> content = open_block(reached.key(), reached.mapped());
    if (const std::optional<ReplicaContent> authentic_content =
            content ? content : repair_block(reached.key(), reached.mapped())) {
      set_checksum(reached.key(), content);
      write_index_ = checksums_.size();
      read_blocks_.push_back({reached.key(), *authentic_content, content.has_value()});
    }
  }
  is_reading_ = (requests_.empty() ? next_read_index_ : requests_.begin()->first) < get_read_end();
  if (!is_reading_) {
    unreached_blocks_.clear();
    while (!requests_.empty()) {
      remove_request(requests_.begin()->first);
    }
  }
}

std::optional<ReplicaBlock> GatewayReplica::take_read_block() {
  if (read_blocks_.empty()) {
    return std::nullopt;
  }
  const ReplicaBlock block = read_blocks_.front();
  read_blocks_.pop_front();
  return block;
}

void GatewayReplica::reuse_blocks(uint32_t first_index, uint32_t end_index) {
  write_index_ = first_index;
  write_end_ = end_index;
}

bool GatewayReplica::can_append() const {
  return !is_reading() && !is_probing() && !is_full() &&
         count_requests(Purpose::kWrite) <
             std::min(window_.estimate_answer_count(kWriteBufferMs), kMaxBufferedBlockCount);
}

void GatewayReplica::append_block(const ReplicaContent& content) {
  const uint32_t index = write_index_++;
  WireWriter writer(add_request(index, Purpose::kWrite).block.emplace());
  writer.write(gateway_);
  writer.write(index);
  writer.write(content);
  writer.write(compute_upload_tag(keys_, writer.get_written()));
  set_checksum(index, content);
}

void GatewayReplica::verify_next_block() {
  repair_count_ = 0;
  if (is_idle() && !checksums_.empty()) {
    add_request(next_read_index_++ % checksums_.size(), Purpose::kSpotCheck);
  }
}

void GatewayReplica::send_requests(int64_t now_ms) {
  reply_ms_ = reply_ms_.value_or(now_ms);
  window_.handle_timeouts(now_ms);
  send_due_requests(now_ms);
}

void GatewayReplica::send_due_requests(int64_t now_ms) {
  while (true) {
    if (!window_.has_unsent_request()) {
      request_next_block();
    }
    const std::optional<uint32_t> index = window_.take_due_request(now_ms);
    if (!index) {
      return;
    }
    Request& request = requests_.at(*index);
    request.first_sent_ms = request.first_sent_ms.value_or(now_ms);
    std::array<uint8_t, kMaxReplicaMessageSize> message;
    WireWriter writer(message);
    writer.write(ReplicaHeader{
        .session = session_, .epoch = epoch_.value_or(0), .block_index = first_block_index_ + *index});
    if (request.block) {
      writer.write(*request.block);
    }
    options_.send_to_gateway(gateway_, writer.get_written());
  }
}

}  // namespace stormmesh
