#include "services/historian/replication/gateway_replica.h"

#include <algorithm>
#include <ranges>

#include "core/protocol/checksum.h"
#include "platform/support/random.h"

namespace stormmesh {
namespace {

// 32 kB in flight, which a default socket buffer holds.
constexpr size_t kMaxRequestCount = 64;
// A replica ends at this many blocks that are not intact: more than a damaged 4 KiB page.
constexpr size_t kMaxDamagedBlockCount = 12;
// An attempt computes up to 4,096 tags, and a stolen gateway can return any number of damaged blocks.
constexpr uint32_t kMaxRepairCount = 64;
// A request is repeated at an interval that grows with its age.
constexpr int64_t kMinRetryMs = 10'000;
constexpr int64_t kMaxRetryMs = 60'000;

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
  read_blocks_.clear();
  request_reads();
}

// The open requests keep their age, so a gateway that reboots before it can answer counts as silent.
void GatewayReplica::resume_session() {
  ++session_;
  epoch_.reset();
  needs_probes_ = true;
  for (auto& [index, request] : requests_) {
    request.due_ms = 0;
  }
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
      requests_[index].purpose = Purpose::kProbe;
    }
  }
  needs_probes_ = false;
  unverified_count_ = checksums_.size();
}

void GatewayReplica::request_verifications() {
  for (; unverified_count_ > 0 && requests_.size() < kMaxRequestCount; --unverified_count_) {
    requests_.try_emplace(next_read_index_++ % checksums_.size(), Request{Purpose::kVerification});
  }
}

bool GatewayReplica::has_request(Purpose purpose) const {
  return std::ranges::any_of(requests_, [&](const auto& entry) { return entry.second.purpose == purpose; });
}

void GatewayReplica::set_checksum(uint32_t index, const std::optional<ReplicaContent>& content) {
  checksums_.resize(std::max<size_t>(checksums_.size(), index + 1));
  checksums_[index] = content ? std::optional(compute_crc32c(*content)) : std::nullopt;
}

// Writes in flight may have left a hole of up to a window, so the reads go that far past the last intact
// block.
void GatewayReplica::request_reads() {
  const size_t end = checksums_.size() + (checksums_.empty() ? kMaxDamagedBlockCount : kMaxRequestCount);
  while (next_read_index_ < end && requests_.size() < kMaxRequestCount) {
    requests_[next_read_index_++];
  }
  is_reading_ = !requests_.empty();
}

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

void GatewayReplica::handle_reply(std::span<const uint8_t> reply) {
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
    requests_.erase(request);
    if (is_write) {
      newest_index_ = index;
    } else {
      handle_block(index, reply.subspan(sizeof header));
    }
  }
  if (needs_probes_ && !is_reading_) {
    request_probes();
  }
  if (!is_probing()) {
    request_verifications();
  }
}

void GatewayReplica::handle_block(uint32_t index, std::span<const uint8_t> block) {
  const std::optional<ReplicaContent> content = open_block(index, block);
  if (!is_reading_) {
    if (checksums_[index] && (!content || compute_crc32c(*content) != checksums_[index])) {
      start_session();
    }
    return;
  }
  if (const std::optional<ReplicaContent> authentic_content =
          content ? content : repair_block(index, block)) {
    set_checksum(index, content);
    write_index_ = checksums_.size();
    read_blocks_.push_back({index, *authentic_content, content.has_value()});
  }
  request_reads();
}

void GatewayReplica::reuse_blocks(uint32_t first_index, uint32_t end_index) {
  write_index_ = first_index;
  write_end_ = end_index;
}

// The window slides, so that no hole is longer than a later session reads past.
bool GatewayReplica::can_append() const {
  const auto oldest_write =
      std::ranges::find_if(requests_, [](const auto& entry) { return entry.second.block.has_value(); });
  return !is_reading() && !is_probing() && !is_full() &&
         (oldest_write == requests_.end() ||
          write_index_ - oldest_write->first <
              (oldest_write->first == 0 ? kMaxDamagedBlockCount : kMaxRequestCount));
}

void GatewayReplica::append_block(const ReplicaContent& content) {
  const uint32_t index = write_index_++;
  requests_[index] = {Purpose::kWrite};
  WireWriter writer(requests_[index].block.emplace());
  writer.write(gateway_);
  writer.write(index);
  writer.write(content);
  writer.write(compute_upload_tag(keys_, writer.get_written()));
  set_checksum(index, content);
}

void GatewayReplica::verify_next_block() {
  repair_count_ = 0;
  if (is_idle() && !checksums_.empty()) {
    requests_[next_read_index_++ % checksums_.size()].purpose = Purpose::kSpotCheck;
  }
}

void GatewayReplica::send_requests(int64_t now_ms) {
  reply_ms_ = reply_ms_.value_or(now_ms);
  const bool holds_writes = is_probing();
  for (auto& [index, request] : requests_) {
    if (request.due_ms > now_ms || (request.block && holds_writes)) {
      continue;
    }
    request.first_sent_ms = request.first_sent_ms.value_or(now_ms);
    request.due_ms = now_ms + std::clamp((now_ms - *request.first_sent_ms) / 4, kMinRetryMs, kMaxRetryMs);
    std::array<uint8_t, kMaxReplicaMessageSize> message;
    WireWriter writer(message);
    writer.write(ReplicaHeader{
        .session = session_, .epoch = epoch_.value_or(0), .block_index = first_block_index_ + index});
    if (request.block) {
      writer.write(*request.block);
    }
    options_.send_to_gateway(gateway_, writer.get_written());
  }
}

}  // namespace stormmesh
