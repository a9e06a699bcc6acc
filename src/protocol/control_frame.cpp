#include "protocol/control_frame.h"

#include <bit>
#include <cstring>

namespace stormmesh {
namespace {

static_assert(std::endian::native == std::endian::little, "fields are copied in host byte order");

// The rest of the first byte. A flag of an absent part is an error.
constexpr uint8_t kUrgentNewsBit = 0x04;
constexpr uint8_t kRequestBit = 0x08;
constexpr uint8_t kUrgentReportBit = 0x10;
constexpr uint8_t kAcknowledgementBit = 0x20;
// Clear in version 1, the only one.
constexpr uint8_t kVersionBit = 0x40;

constexpr size_t kHeaderSize = 4;
constexpr size_t kNewsSize = 5 * kPressureSlotCount + 4;
constexpr size_t kGrantSize = 7;
constexpr size_t kReportSize = 6 + kBranchSumsSize;
constexpr size_t kAcknowledgementSize = 9;
static_assert(kHeaderSize + kReportSize + kAcknowledgementSize + kNewsSize + kMaxFrameGrants * kGrantSize <=
              kMaxPayloadSize);

// The two cursors do not check bounds: the payload's size is established before they run.
struct Encoder {
  uint8_t* position;

  template <typename Field>
  void transfer(const Field& field, size_t size = sizeof(Field)) {
    std::memcpy(position, &field, size);
    position += size;
  }
  void transfer_sums(const BranchSums& sums) { transfer(pack_branch_sums(sums), kBranchSumsSize); }
};

struct Decoder {
  const uint8_t* position;

  template <typename Field>
  void transfer(Field& field) {
    std::memcpy(&field, position, sizeof field);
    position += sizeof field;
  }
  void transfer_sums(BranchSums& sums) {
    // Copying six bytes into one word and then reading it would stall the processor.
    uint32_t low_bits = 0;
    uint16_t high_bits = 0;
    static_assert(sizeof low_bits + sizeof high_bits == kBranchSumsSize);
    transfer(low_bits);
    transfer(high_bits);
    sums = unpack_branch_sums(uint64_t{high_bits} << 32 | low_bits);
  }
};

template <typename Cursor, typename Report>
void transfer_report(Cursor& cursor, Report& report) {
  cursor.transfer(report.age_ms);
  cursor.transfer(report.demand_mlps);
  cursor.transfer_sums(report.sums);
  if (report.has_acknowledgement) {
    cursor.transfer(report.acknowledgement.grantor_epoch);
    cursor.transfer(report.acknowledgement.sequence);
    cursor.transfer(report.acknowledgement.ceiling_mlps);
    cursor.transfer(report.acknowledgement.promise_s);
  }
}

template <typename Cursor, typename News>
void transfer_news(Cursor& cursor, News& news) {
  for (auto& figure : news.pressures) {
    cursor.transfer(figure.age_ms);
    cursor.transfer(figure.tag);
    cursor.transfer(figure.pressure);
  }
  cursor.transfer(news.lease_age_ms);
  cursor.transfer(news.lease_tag);
  for (auto& grant : std::span(news.grants).first(news.grant_count)) {
    cursor.transfer(grant.flow_mlps);
    cursor.transfer(grant.branch);
    cursor.transfer(grant.branch_epoch);
  }
}

// The one statement of the layout after the first byte, for both directions.
template <typename Cursor, typename Frame>
void transfer_frame(Cursor& cursor, Frame& frame) {
  cursor.transfer(frame.epoch);
  cursor.transfer(frame.sequence);
  if (frame.has_report) {
    transfer_report(cursor, frame.report);
  }
  if (frame.has_news) {
    transfer_news(cursor, frame.news);
  }
}

uint8_t make_flags(const ControlFrame& frame) {
  uint8_t flags = 0;
  if (frame.has_news) {
    flags |= kHasNewsBit | frame.news.is_urgent * kUrgentNewsBit |
             frame.news.requests_acknowledgement * kRequestBit;
  }
  if (frame.has_report) {
    flags |= kHasReportBit | frame.report.is_urgent * kUrgentReportBit |
             frame.report.has_acknowledgement * kAcknowledgementBit;
  }
  return flags;
}

}  // namespace

size_t encode_control_frame(const ControlFrame& frame, std::span<uint8_t, kMaxPayloadSize> payload) {
  payload[0] = make_flags(frame);
  Encoder encoder{payload.data() + 1};
  transfer_frame(encoder, frame);
  return encoder.position - payload.data();
}

bool decode_control_frame(std::span<const uint8_t> payload, ControlFrame& frame) {
  if (payload.empty()) {
    return false;
  }
  const uint8_t flags = payload[0];
  frame.has_news = flags & kHasNewsBit;
  frame.has_report = flags & kHasReportBit;
  uint8_t invalid_flags = kUplinkFrameBit | kVersionBit;
  size_t fixed_size = kHeaderSize;
  if (frame.has_report) {
    frame.report.is_urgent = flags & kUrgentReportBit;
    frame.report.has_acknowledgement = flags & kAcknowledgementBit;
    fixed_size += kReportSize + (frame.report.has_acknowledgement ? kAcknowledgementSize : 0);
  } else {
    invalid_flags |= kUrgentReportBit | kAcknowledgementBit;
  }
  size_t grant_count = 0;
  if (frame.has_news) {
    frame.news.is_urgent = flags & kUrgentNewsBit;
    frame.news.requests_acknowledgement = flags & kRequestBit;
    fixed_size += kNewsSize;
    grant_count = payload.size() > fixed_size ? (payload.size() - fixed_size) / kGrantSize : 0;
    frame.news.grant_count = grant_count;
  } else {
    invalid_flags |= kUrgentNewsBit | kRequestBit;
  }
  if ((flags & invalid_flags) != 0 || grant_count > kMaxFrameGrants ||
      payload.size() != fixed_size + grant_count * kGrantSize) {
    return false;
  }
  Decoder decoder{payload.data() + 1};
  transfer_frame(decoder, frame);
  return true;
}

}  // namespace stormmesh
