#include <gtest/gtest.h>

#include <vector>

#include "core/node/backhaul_multiplexer.h"
#include "core/protocol/downlink_frame.h"
#include "core/protocol/replica_frame.h"
#include "services/historian/ingest/gateway_contact.h"

namespace stormmesh {
namespace {

using Bytes = std::vector<uint8_t>;

Bytes encode_values(const auto&... values) {
  Bytes bytes((sizeof(values) + ...));
  WireWriter writer(bytes);
  (writer.write(values), ...);
  return bytes;
}

ReportingMode make_mode(uint16_t hash, bool is_fast) {
  ReportingMode mode;
  mode.historian_boot = hash & 0x7FFFU;
  mode.is_fast = is_fast ? 1 : 0;
  return mode;
}

class MultiplexerTest : public testing::Test {
 protected:
  // The controller sends an upload to two historians.
  void send_upload() {
    for (const size_t index : {0, 1}) {
      Bytes bytes(kMaxBackhaulSize);
      bytes.resize(LinkFrameWriter({.hop_count = 0, .epoch = 1}, bytes).get_frame().size());
      EXPECT_TRUE(send_message(index, bytes));
    }
  }
  // Sets `header` and `acknowledgement` to what the controller gets.
  void receive_acknowledgement(size_t index, uint32_t boot_id, uint32_t received_end,
                               uint64_t received_bits = 0) {
    Bytes bytes(kMaxBackhaulSize);
    // The count of commits tells the historians apart.
    LinkFrameWriter writer({.hop_count = 0, .epoch = boot_id, .committed_end = boot_id, .spool_end = 100},
                           bytes);
    writer.add_acknowledgement({0, 1, received_end, received_bits});
    bytes.resize(writer.get_frame().size());
    LinkFrameReader frame(multiplexer.adapt_incoming_message(now_ms, index, bytes));
    acknowledgement = frame.read_acknowledgement().value();
    header = frame.get_header();
  }
  bool send_message(size_t index, Bytes bytes) {
    return !multiplexer.adapt_outgoing_message(now_ms, index, bytes).empty();
  }
  bool receive_message(size_t index, Bytes bytes) {
    return !multiplexer.adapt_incoming_message(now_ms, index, bytes).empty();
  }
  // Returns the mode that the controller gets.
  ReportingMode receive_poll(size_t index, ReportingMode mode) {
    Bytes poll = encode_values(PollHeader{.mode = mode});
    EXPECT_FALSE(multiplexer.adapt_incoming_message(now_ms, index, poll).empty());
    return WireReader(poll).read<PollHeader>().mode;
  }
  // Returns the mode that the historian gets.
  ReportingMode send_report(size_t index, ReportingMode mode) {
    Bytes report = encode_values(ReportHeader{.mode = mode});
    EXPECT_EQ(multiplexer.adapt_outgoing_message(now_ms, index, report).size(), report.size());
    return WireReader(report).read<ReportHeader>().mode;
  }
  bool receive_order(size_t index, uint32_t order_id) {
    Bytes bytes(kMaxDownlinkSize);
    const Order order{.id = order_id, .site = 1, .action = OrderAction::kLockout};
    bytes.resize(encode_downlink({++serial, kNoRoute, true, SignedOrder{order}}, bytes));
    return receive_message(index, bytes);
  }

  BackhaulMultiplexer multiplexer;
  int64_t now_ms = 1000;
  uint32_t serial = 0;
  LinkHeader header;
  LinkAcknowledgement acknowledgement;
};

TEST_F(MultiplexerTest, AnItemIsDeliveredOnceEveryHistorianHasIt) {
  send_upload();
  receive_acknowledgement(0, 10, 5, 0b110);
  EXPECT_EQ(acknowledgement, (LinkAcknowledgement{0, 1, 0}));
  receive_acknowledgement(1, 11, 3, 0b1110);
  EXPECT_EQ(acknowledgement, (LinkAcknowledgement{0, 1, 3, 0b1010}));
}

TEST_F(MultiplexerTest, AReportConfirmsNoContactWhileAnotherHistorianHasMoreUploads) {
  const Catalogue catalogue{{.is_gateway = true}};
  const HistorianOptions options{.peer_indices = {1}};
  GatewayContact contact(catalogue, options, [](int64_t /*now_ms*/) {});
  const auto answer_poll = [&] {
    EXPECT_FALSE(contact.confirm_contact(now_ms));
    Bytes report = encode_values(ReportHeader{.sender = 0});
    contact.handle_message(now_ms, 0, multiplexer.adapt_outgoing_message(now_ms, 0, report));
    return contact.confirm_contact(now_ms);
  };
  send_upload();
  receive_acknowledgement(0, 10, 2);
  receive_acknowledgement(1, 11, 3);
  EXPECT_FALSE(answer_poll());
  receive_acknowledgement(0, 10, 3);
  EXPECT_TRUE(answer_poll());
}

TEST_F(MultiplexerTest, ASilentHistorianIsDroppedAndGetsTheSpoolAgainWhenItReturns) {
  send_upload();
  receive_acknowledgement(0, 10, 2);
  receive_acknowledgement(1, 11, 2);
  const uint32_t first_epoch = header.epoch;
  now_ms += 600'000;
  for (int count = 0; count < 7; ++count) {
    send_upload();
    receive_acknowledgement(1, 11, 7);
  }
  now_ms += 29'999;
  receive_acknowledgement(1, 11, 7);
  EXPECT_EQ(std::tuple(header.epoch, header.committed_end, acknowledgement.received_end),
            std::tuple(first_epoch, 10, 2));
  now_ms += 1;
  receive_acknowledgement(1, 11, 7);
  EXPECT_EQ(std::tuple(header.committed_end, acknowledgement.received_end), std::tuple(11, 7));
  const uint32_t second_epoch = header.epoch;
  EXPECT_NE(second_epoch, first_epoch);
  Bytes report = encode_values(ReportHeader{});
  EXPECT_EQ(multiplexer.adapt_outgoing_message(now_ms, 0, report)[0], kDropNoticeTag);
  EXPECT_FALSE(receive_message(0, {kDropNoticeTag}));
  send_upload();
  receive_acknowledgement(0, 20, 4);
  EXPECT_EQ(std::tuple(header.committed_end, acknowledgement.received_end), std::tuple(11, 4));
  EXPECT_NE(header.epoch, second_epoch);
}

TEST_F(MultiplexerTest, AnOutageOfTheBackhaulDropsNoHistorian) {
  for (int count = 0; count < 100; ++count, now_ms += 20'000) {
    send_upload();
  }
  receive_acknowledgement(0, 10, 2);
  receive_acknowledgement(1, 11, 2);
  EXPECT_EQ(acknowledgement.received_end, 2);
}

TEST_F(MultiplexerTest, AHistorianThatHasBootedLeavesTheCommitsToAnother) {
  receive_acknowledgement(0, 10, 2);
  receive_acknowledgement(1, 11, 2);
  EXPECT_EQ(header.committed_end, 10);
  receive_acknowledgement(0, 12, 2);
  EXPECT_EQ(header.committed_end, 11);
}

TEST_F(MultiplexerTest, TheCityFollowsTheNewestRoundAndIsFastWhileALiveHistorianNeedsThat) {
  EXPECT_EQ(receive_poll(0, make_mode(5, true)), make_mode(5, true));
  EXPECT_EQ(receive_poll(1, make_mode(6, false)), make_mode(6, true));
  EXPECT_EQ(receive_poll(0, make_mode(5, true)), make_mode(6, true));
  EXPECT_EQ(send_report(0, make_mode(6, true)), make_mode(5, true));
  EXPECT_EQ(send_report(1, make_mode(6, true)), make_mode(6, false));
  // The first is dead. The second must poll again, so that the city slows down.
  now_ms += 700'000;
  EXPECT_NE(send_report(1, make_mode(6, true)), make_mode(6, false));
  EXPECT_EQ(receive_poll(1, make_mode(6, false)), make_mode(6, false));
}

TEST_F(MultiplexerTest, EachReplicaHasItsOwnSession) {
  // Returns the session that the controller gets, and echoes.
  const auto receive_request = [&](size_t index, uint32_t session, size_t size) {
    Bytes bytes = encode_values(ReplicaHeader{.session = session});
    bytes.resize(size);
    return uint32_t{
        WireReader(multiplexer.adapt_incoming_message(now_ms, index, bytes)).read<ReplicaHeader>().session};
  };
  receive_request(0, 7, sizeof(ReplicaHeader));
  const uint32_t session = receive_request(2, 9, sizeof(ReplicaHeader));
  EXPECT_EQ(receive_request(0, 7, kMaxReplicaMessageSize), session);
  const uint32_t late_session = receive_request(2, 7, kMaxReplicaMessageSize);
  EXPECT_NE(late_session, session);
  for (const auto& [echoed, expected] : {std::pair(session, 9U), std::pair(late_session, 7U)}) {
    Bytes reply = encode_values(ReplicaHeader{.session = echoed, .block_index = 2 * kReplicaStride});
    EXPECT_FALSE(send_message(0, reply));
    EXPECT_EQ(
        uint32_t{
            WireReader(multiplexer.adapt_outgoing_message(now_ms, 2, reply)).read<ReplicaHeader>().session},
        expected);
  }
}

TEST_F(MultiplexerTest, TheFirstHistorianGetsBlocksBeyondItsReplicaOnlyOnceItAsksForOne) {
  for (const size_t index : {1, 0}) {
    Bytes request = encode_values(ReplicaHeader{.block_index = kReplicaStride});
    Bytes reply = encode_values(
        WireReader(multiplexer.adapt_incoming_message(now_ms, index, request)).read<ReplicaHeader>());
    reply.resize(kMaxReplicaMessageSize);
    EXPECT_EQ(send_message(0, reply), index == 0);
  }
}

TEST_F(MultiplexerTest, AnOrderThatAnotherHistorianHasJustSentTakesNoAirtime) {
  EXPECT_TRUE(receive_order(0, 1));
  EXPECT_FALSE(receive_order(1, 1));
  EXPECT_TRUE(receive_order(1, 2));
  EXPECT_TRUE(receive_order(0, 1));
  now_ms += 30'000;
  EXPECT_TRUE(receive_order(1, 1));
}

}  // namespace
}  // namespace stormmesh
