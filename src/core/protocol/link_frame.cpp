#include "core/protocol/link_frame.h"

namespace stormmesh {
namespace {

constexpr uint8_t kPollBit = 0x01;
constexpr uint8_t kAcknowledgementsBit = 0x02;
constexpr uint8_t kBacklogBit = 0x04;

// An acknowledgement starts with the size of its bitmap in bytes, and this bit unless it is the last.
constexpr uint8_t kMoreBit = 0x80;

using Bitmap = std::bitset<kLinkWindowSize>;

}  // namespace

LinkFrameWriter::LinkFrameWriter(const LinkHeader& header, std::span<uint8_t> frame)
    : writer_(frame), committed_end_(header.committed_end) {
  writer_.write<uint8_t>(kLinkFrameTag | (header.is_poll ? kPollBit : 0) |
                         (header.has_backlog ? kBacklogBit : 0));
  writer_.write<AddressBits>(header.is_poll ? get_address_bit(header.next_hop) : 0);
  writer_.write(header.credit_count);
  writer_.write(header.hop_count);
  writer_.write(header.next_hop);
  writer_.write(header.sender);
  writer_.write_varint(header.epoch);
  writer_.write_varint(header.committed_end);
  writer_.write_varint(header.spool_end - header.committed_end);
}

void LinkFrameWriter::add_addressees(AddressBits bits) {
  const std::span<uint8_t> field = writer_.get_written().subspan(kAddressBitsOffset);
  WireWriter(field).write<AddressBits>(WireReader(field).read<AddressBits>() | bits);
}

bool LinkFrameWriter::add_acknowledgement(const LinkAcknowledgement& acknowledgement) {
  const size_t offset = writer_.get_size();
  writer_.write<uint8_t>(0);
  writer_.write(acknowledgement.site);
  writer_.write_varint(acknowledgement.epoch);
  writer_.write_varint(acknowledgement.received_end);
  uint8_t bitmap_size = 0;
  for (Bitmap rest = acknowledgement.received; rest.any(); rest >>= 8, ++bitmap_size) {
    writer_.write<uint8_t>((rest & Bitmap(0xFF)).to_ulong());
  }
  if (!writer_.is_valid()) {
    writer_.truncate(offset);
    return false;
  }
  const std::span<uint8_t> frame = writer_.get_written();
  frame[offset] = bitmap_size;
  frame[continuation_offset_] |= continuation_offset_ == 0 ? kAcknowledgementsBit : kMoreBit;
  continuation_offset_ = offset;
  add_addressees(get_address_bit(acknowledgement.site));
  return true;
}

bool LinkFrameWriter::add_item(const LinkItem& item) {
  const size_t offset = writer_.get_size();
  if (first_index_) {
    writer_.write<uint8_t>(item.index - *first_index_);
  } else {
    writer_.write_varint(item.index - committed_end_);
  }
  writer_.write<uint8_t>(item.bytes.size());
  writer_.write_bytes(item.bytes);
  if (!writer_.is_valid()) {
    writer_.truncate(offset);
    return false;
  }
  first_index_ = first_index_.value_or(item.index);
  return true;
}

LinkFrameReader::LinkFrameReader(std::span<const uint8_t> frame) : reader_(frame) {
  const auto flags = reader_.read<uint8_t>();
  if ((flags & kFrameTagMask) != kLinkFrameTag) {
    reader_.invalidate();
  }
  header_.is_poll = (flags & kPollBit) != 0;
  header_.has_backlog = (flags & kBacklogBit) != 0;
  has_acknowledgement_ = (flags & kAcknowledgementsBit) != 0;
  reader_.read<AddressBits>();
  header_.credit_count = reader_.read<uint8_t>();
  header_.hop_count = reader_.read<uint8_t>();
  header_.next_hop = reader_.read<SiteIndex>();
  header_.sender = reader_.read<SiteIndex>();
  header_.epoch = reader_.read_varint();
  header_.committed_end = reader_.read_varint();
  header_.spool_end = header_.committed_end + reader_.read_varint(UINT32_MAX - header_.committed_end);
}

std::optional<LinkAcknowledgement> LinkFrameReader::read_acknowledgement() {
  if (!has_acknowledgement_) {
    return std::nullopt;
  }
  const auto flags = reader_.read<uint8_t>();
  has_acknowledgement_ = (flags & kMoreBit) != 0;
  LinkAcknowledgement acknowledgement{reader_.read<SiteIndex>(), static_cast<uint32_t>(reader_.read_varint()),
                                      static_cast<uint32_t>(reader_.read_varint())};
  const std::span<const uint8_t> bitmap = reader_.read_bytes(flags & ~kMoreBit);
  for (size_t index = 0; index < bitmap.size(); ++index) {
    acknowledgement.received |= Bitmap(bitmap[index]) << (8 * index);
  }
  return reader_.is_valid() ? std::optional(acknowledgement) : std::nullopt;
}

std::optional<LinkItem> LinkFrameReader::read_item() {
  while (read_acknowledgement()) {
  }
  if (reader_.is_at_end()) {
    return std::nullopt;
  }
  const uint32_t index =
      first_index_ ? *first_index_ + reader_.read<uint8_t>() : header_.committed_end + reader_.read_varint();
  first_index_ = first_index_.value_or(index);
  const std::span<const uint8_t> bytes = reader_.read_bytes(reader_.read<uint8_t>());
  if (bytes.size() > kMaxItemSize) {
    reader_.invalidate();
  }
  return reader_.is_valid() ? std::optional(LinkItem{index, bytes}) : std::nullopt;
}

}  // namespace stormmesh
