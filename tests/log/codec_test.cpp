// Seeded round trips of every stored and transmitted format of the log.
#include <gtest/gtest.h>

#include <bit>
#include <string_view>

#include "core/protocol/checksum.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/frame_size.h"
#include "core/protocol/link_frame.h"
#include "core/protocol/status_entry.h"
#include "log/test_records.h"
#include "platform/crypto/order_signature.h"

namespace stormmesh::test {
namespace {

constexpr int kRoundCount = 5000;

// Every bit length is equally likely, so that varints of every size and zeros occur.
template <typename Value = uint32_t>
Value draw_integer(Random& random) {
  return static_cast<Value>(random.draw_bits() >> 1 >> (63 - random.draw_index(8 * sizeof(Value))));
}

Record draw_record(Random& random, RecordKey key) {
  const int64_t time_ms = draw_integer<int64_t>(random) & kMaxRecordTimeMs;
  const auto kind = static_cast<RecordKind>(random.draw_index(static_cast<uint32_t>(kLastRecordKind) + 1));
  return {key,
          random.draw_bool(0.5) ? time_ms : time_ms / 5000 * 5000,
          kind == RecordKind::kGap ? kLastRecordKind : kind,
          draw_integer<uint8_t>(random),
          static_cast<uint16_t>(draw_integer(random) & kMaxRecordAsset),
          std::bit_cast<float>(draw_integer(random) * 2),
          draw_integer<int64_t>(random) * (random.draw_bool(0.1) ? -1 : 1)};
}

RecordKey draw_key(Random& random) { return {draw_integer(random) + 1, draw_integer(random) + 1}; }

// Leaves sequences for the rest of a batch.
RecordKey draw_record_key(Random& random) {
  return {draw_integer(random) + 1, draw_integer(random) % (kMaxRecordSequence - uint32_t{kMaxItemSize}) + 1};
}

TEST(Codec, TheChecksumIsCrc32c) {
  constexpr std::string_view kCheckInput = "123456789";
  EXPECT_EQ(compute_crc32c({reinterpret_cast<const uint8_t*>(kCheckInput.data()), kCheckInput.size()}),
            0xE3069283);
}

TEST(Codec, P2ALogSlotRoundTripsAndTwoFlippedBitsAreDetected) {
  Random random(1);
  for (int round = 0; round < kRoundCount; ++round) {
    const LogSlot slot{draw_record(random, draw_record_key(random)), random.draw_bool(0.5)};
    std::array<uint8_t, kLogSlotSize> bytes{};
    encode_log_slot(slot, bytes);
    ASSERT_EQ(decode_log_slot(bytes).value().record, slot.record);
    ASSERT_EQ(decode_log_slot(bytes).value().starts_group, slot.starts_group);
    ASSERT_EQ(find_written_keys(bytes).value().last, slot.record.key);
    bytes[random.draw_index(16)] ^= 1U << random.draw_index(8);
    bytes[16 + random.draw_index(16)] ^= 1U << random.draw_index(8);
    ASSERT_FALSE(repair_log_slot(bytes));
    ASSERT_FALSE(find_written_keys(bytes));
  }
}

TEST(Codec, ALogSlotHolds64KindsBesideTheWidestFields) {
  for (uint8_t kind = 0; kind < 64; ++kind) {
    const Record record{
        {UINT32_MAX, kMaxRecordSequence}, kMaxRecordTimeMs, RecordKind{kind}, 255, kMaxRecordAsset, -1, -1};
    std::array<uint8_t, kLogSlotSize> bytes{};
    encode_log_slot({record, true}, bytes);
    EXPECT_TRUE(decode_log_slot(bytes).value().record == record) << int{kind};
  }
}

TEST(Codec, ARecordBatchRoundTrips) {
  Random random(2);
  for (int round = 0; round < kRoundCount; ++round) {
    ItemBuffer buffer;
    RecordBatchWriter writer(7, buffer);
    std::vector<Record> expected;
    for (Record record = draw_record(random, draw_record_key(random)); writer.add_record(record);
         record = draw_record(random, get_next_key(record.key))) {
      expected.push_back(record);
    }
    ASSERT_FALSE(expected.empty());
    WireReader reader(writer.finish(true));
    const ItemHeader header = read_item_header(reader);
    ASSERT_TRUE(header.type == ItemType::kRecords && header.is_urgent && header.origin == 7);
    std::vector<Record> records;
    for (RecordBatchReader batch(reader); const std::optional<Record> record = batch.read_record();) {
      records.push_back(*record);
    }
    ASSERT_EQ(records, expected);
  }
}

TEST(Codec, StatusesAndAbsencesRoundTrip) {
  Random random(3);
  for (int round = 0; round < kRoundCount; ++round) {
    Status status{draw_integer(random),
                  {static_cast<OperatingMode>(random.draw_index(7)), draw_integer<uint8_t>(random),
                   random.draw_bool(0.5)},
                  static_cast<uint8_t>(random.draw_index(kMaxActuators + 1))};
    if (random.draw_bool(0.5)) {
      status.progress = {draw_key(random),
                         draw_key(random),
                         draw_integer(random),
                         draw_integer<SiteIndex>(random),
                         draw_integer<uint16_t>(random),
                         random.draw_bool(0.5)};
    }
    std::generate_n(status.position_percents.begin(), status.actuator_count,
                    [&] { return random.draw_index(101); });
    const int64_t time_ms = draw_integer<uint16_t>(random) * int64_t{5000};
    const LivenessReport report{draw_integer<SiteIndex>(random), draw_integer(random)};
    HeldOrders orders{draw_integer<uint8_t>(random), draw_key(random), {draw_integer(random)}};
    const size_t id_count = random.draw_index(kMaxLockoutCount + 1);
    std::generate_n(orders.held.ids.begin(), id_count, [&] { return draw_integer(random) | 1U; });
    orders.held.is_locked_out = id_count + random.draw_index(2) > 1;
    for (const StatusEntry& entry : {StatusEntry{1, time_ms, status}, StatusEntry{2, time_ms, report},
                                     StatusEntry{3, time_ms, orders}}) {
      StatusEntryBuffer bytes{};
      const size_t size = encode_status_entry(entry, random.draw_bool(0.5), bytes);
      std::span<const uint8_t> entries = bytes;
      ASSERT_EQ(take_status_entry(entries).size(), size + kStatusTagSize);
      ASSERT_EQ(decode_status_entry(std::span(bytes).first(size)), entry);
    }

    const Absence absence{draw_key(random), draw_key(random)};
    ItemBuffer buffer;
    WireReader reader(encode_absence(1, absence, buffer));
    ASSERT_EQ(read_item_header(reader).type, ItemType::kAbsence);
    ASSERT_EQ(read_absence(reader), absence);
  }
}

TEST(Codec, ALinkFrameRoundTrips) {
  Random random(4);
  const ItemBuffer item_bytes{1, 2, 3};
  for (int round = 0; round < kRoundCount; ++round) {
    const uint32_t committed_end = draw_integer(random);
    const LinkHeader header{draw_integer<uint8_t>(random),
                            draw_integer<SiteIndex>(random),
                            draw_integer(random),
                            committed_end,
                            committed_end + draw_integer<uint16_t>(random),
                            draw_integer<uint8_t>(random),
                            random.draw_bool(0.5)};
    std::array<uint8_t, kMaxPayloadSize> payload{};
    LinkFrameWriter writer(header, payload);
    std::vector<LinkAcknowledgement> acknowledgements;
    for (uint32_t count = random.draw_index(6); count > 0; --count) {
      LinkAcknowledgement acknowledgement{draw_integer<SiteIndex>(random), draw_integer(random),
                                          draw_integer(random), draw_integer(random)};
      acknowledgement.received <<= random.draw_index(kLinkWindowSize);
      if (writer.add_acknowledgement(acknowledgement)) {
        acknowledgements.push_back(acknowledgement);
      }
    }
    std::vector<LinkItem> items;
    for (LinkItem item{committed_end + draw_integer<uint8_t>(random)}; writer.add_item(item);) {
      items.push_back(item);
      item = {item.index + 1 + random.draw_index(4), std::span(item_bytes).first(random.draw_index(30))};
    }
    LinkFrameReader reader(writer.get_frame());
    ASSERT_EQ(reader.get_header(), header);
    for (const LinkAcknowledgement& acknowledgement : acknowledgements) {
      ASSERT_EQ(reader.read_acknowledgement(), acknowledgement);
    }
    for (const LinkItem& expected : items) {
      const LinkItem item = reader.read_item().value();
      ASSERT_TRUE(item.index == expected.index && std::ranges::equal(item.bytes, expected.bytes));
    }
    ASSERT_FALSE(reader.read_item());
    ASSERT_TRUE(reader.is_valid());
  }
}

TEST(Codec, TheLongestItemFitsAfterTheLongestHeader) {
  std::array<uint8_t, kMaxPayloadSize> payload{};
  constexpr uint32_t kIndex = 0xF0000000;
  LinkFrameWriter writer({1, 1, UINT32_MAX, kIndex, kIndex + kMaxSpoolCapacity}, payload);
  ASSERT_TRUE(writer.add_item({kIndex + kMaxSpoolCapacity - 1, ItemBuffer{}}));
  EXPECT_EQ(writer.get_frame().size(), kMaxPayloadSize);
  const std::optional<LinkItem> item = LinkFrameReader(writer.get_frame()).read_item();
  ASSERT_TRUE(item);
  EXPECT_EQ(item->index, kIndex + kMaxSpoolCapacity - 1);
  EXPECT_EQ(item->bytes.size(), kMaxItemSize);
}

TEST(Codec, ALinkFrameIsAddressedToThePolledAndTheAcknowledgedSites) {
  std::array<uint8_t, kMaxPayloadSize> payload{};
  LinkFrameWriter writer({.next_hop = 17, .is_poll = true}, payload);
  writer.add_acknowledgement({.site = 20});
  EXPECT_TRUE(is_uplink_frame_for(payload, 17));
  EXPECT_TRUE(is_uplink_frame_for(payload, 20));
  EXPECT_FALSE(is_uplink_frame_for(payload, 18));
  writer.add_addressees(kAllAddressBits);
  EXPECT_TRUE(is_uplink_frame_for(payload, 18));
  encode_downlink({}, payload);
  EXPECT_TRUE(is_uplink_frame_for(payload, 18));
}

TEST(Codec, DownlinksRoundTripAndRefuseTruncation) {
  Receipts receipts{get_relay_bit(3)};
  receipts.entries.fill({9, true, {UINT32_MAX, UINT32_MAX}, {1, 2}});
  const SignedOrder order{{5, 6, 7, OrderAction::kOverride, 0.5F, 9000, {'a'}}, {1, 2}};
  for (const Downlink& downlink : {Downlink{1, 2, true, receipts}, Downlink{3, 4, false, order}}) {
    std::array<uint8_t, kMaxDownlinkSize> frame{};
    const size_t size = encode_downlink(downlink, frame);
    EXPECT_EQ(decode_downlink(std::span(frame).first(size)), downlink);
    EXPECT_FALSE(decode_downlink(std::span(frame).first(size - 1)));
  }
}

TEST(Codec, ATagCoversEveryByteOfAnOrder) {
  const SecretKey key{1};
  const Order order{5, 6, 7, OrderAction::kOverride, 0.5F, 9000, {'a'}};
  std::array<uint8_t, kMaxDownlinkSize> frame{};
  const size_t size = encode_downlink({1, 1, false, SignedOrder{order, sign_order(key, order)}}, frame);
  const auto is_accepted = [&] {
    const std::optional<Downlink> downlink = decode_downlink(std::span(frame).first(size));
    return downlink && is_order_authentic(key, std::get<SignedOrder>(downlink->body).order,
                                          std::get<SignedOrder>(downlink->body).tag);
  };
  EXPECT_TRUE(is_accepted());
  constexpr size_t kFloodHeaderSize = 6;
  for (size_t index = kFloodHeaderSize; index < size - sizeof(Downlink::age_ms); ++index) {
    frame[index] ^= 1;
    EXPECT_FALSE(is_accepted()) << index;
    frame[index] ^= 1;
  }
}

}  // namespace
}  // namespace stormmesh::test
