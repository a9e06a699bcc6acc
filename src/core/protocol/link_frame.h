// One hop of the upload: a header, acknowledgements for the sites that send here, then items for the next
// hop. The same format crosses the radio and the backhaul.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "core/protocol/upload_item.h"
#include "core/protocol/wire.h"

namespace stormmesh {

// The high nibble of a frame's first byte: the uplink bit and the frame type. 0xC0 was a link frame with
// untagged items.
inline constexpr uint8_t kPollFrameTag = 0x90;
inline constexpr uint8_t kReportFrameTag = 0xA0;
inline constexpr uint8_t kDownlinkFrameTag = 0xB0;
inline constexpr uint8_t kReplicaFrameTag = 0xD0;
inline constexpr uint8_t kLinkFrameTag = 0xE0;
inline constexpr uint8_t kFrameTagMask = 0xF0;

// Fits a 1,500-byte MTU with space for the datagram's own header.
inline constexpr size_t kMaxBackhaulSize = 1200;
// Items that a sender may have unacknowledged. A round trip takes about 20 s at 3-5 s a hop.
inline constexpr uint32_t kLinkWindowSize = 256;
inline constexpr uint8_t kMaxCreditCount = UINT8_MAX;
inline constexpr uint8_t kNoRoute = UINT8_MAX;

// Except in a flood, a frame's second and third bytes have a bit for each addressee, as a multicast hash
// filter does. A site that shares an addressee's bit receives a frame that it does not need, which does no
// harm.
using AddressBits = uint16_t;
inline constexpr AddressBits kAllAddressBits = UINT16_MAX;
inline constexpr size_t kAddressBitsOffset = 1;

constexpr AddressBits get_address_bit(SiteIndex site) { return 1U << (site % (8 * sizeof(AddressBits))); }

// The radio's address filter, for a frame with the uplink bit. Floods are for every neighbour.
inline bool is_uplink_frame_for(std::span<const uint8_t> payload, SiteIndex listener) {
  WireReader reader(payload);
  return (reader.read<uint8_t>() & kFrameTagMask) == kDownlinkFrameTag ||
         (reader.read<AddressBits>() & get_address_bit(listener)) != 0;
}

struct LinkHeader {
  uint8_t hop_count = kNoRoute;  // From the sender to its gateway.
  SiteIndex next_hop = kNoSite;  // The addressee of the items; kNoSite from a gateway or the historian.
  uint32_t epoch = 0;            // The sender's boot. Its item indices count from 0 in each.
  uint32_t committed_end = 0;    // The historian has committed the sender's items below this index.
  uint32_t spool_end = 0;        // The index of the sender's next item.
  uint8_t credit_count = 0;      // The items that the sender has space for, up to kMaxCreditCount.
  bool is_poll = false;          // The sender asks `next_hop` for an acknowledgement.
  SiteIndex sender = kNoSite;
  bool has_backlog =
      false;  // The sender, or a site that routes through it, waits for commits to export more.

  bool operator==(const LinkHeader&) const = default;
};

// Which of `site`'s items the sender holds. They are all below the header's `spool_end` in its own spool.
struct LinkAcknowledgement {
  SiteIndex site = kNoSite;
  uint32_t epoch = 0;                     // `site`'s.
  uint32_t received_end = 0;              // It holds every item below this index,
  std::bitset<kLinkWindowSize> received;  // and these, counted from `received_end`.

  bool operator==(const LinkAcknowledgement&) const = default;
};

struct LinkItem {
  uint32_t index = 0;
  std::span<const uint8_t> bytes;  // Empty if the sender's copy was unreadable.
};

// Add all acknowledgements before the first item. Each `add` returns false, and changes nothing, if the
// frame has no space. The frame is addressed to the next hop if it is a poll, and to each acknowledged site.
class LinkFrameWriter {
 public:
  LinkFrameWriter(const LinkHeader& header, std::span<uint8_t> frame);

  void add_addressees(AddressBits bits);
  bool add_acknowledgement(const LinkAcknowledgement& acknowledgement);
  // Indices must ascend, and lie within kLinkWindowSize of the first.
  bool add_item(const LinkItem& item);
  std::span<const uint8_t> get_frame() const { return writer_.get_written(); }

 private:
  WireWriter writer_;
  uint32_t committed_end_;
  size_t continuation_offset_ = 0;  // Of the byte that flags the next acknowledgement.
  std::optional<uint32_t> first_index_;
};

// Each `read` returns nullopt at the end of its section, or at the first malformed field.
class LinkFrameReader {
 public:
  explicit LinkFrameReader(std::span<const uint8_t> frame);

  // False if the frame is of another type or version, or malformed as far as it has been read.
  bool is_valid() const { return reader_.is_valid(); }
  const LinkHeader& get_header() const { return header_; }
  std::optional<LinkAcknowledgement> read_acknowledgement();
  // Skips the acknowledgements that remain.
  std::optional<LinkItem> read_item();

 private:
  WireReader reader_;
  LinkHeader header_;
  bool has_acknowledgement_ = false;
  std::optional<uint32_t> first_index_;
};

}  // namespace stormmesh
