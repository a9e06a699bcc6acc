// P2: a relay, with all of its own keys, can delay another site's log and neither alter nor lose it.
#include <gtest/gtest.h>

#include "core/protocol/status_frame.h"
#include "log/test_gateway.h"
#include "log/test_network.h"
#include "log/test_records.h"

namespace stormmesh::test {
namespace {

constexpr SiteIndex kRelay = 1;
constexpr SiteIndex kOrigin = 2;
using Bytes = std::vector<uint8_t>;

class StolenRelay : public testing::Test {
 protected:
  static NetworkPlan make_plan() {
    NetworkPlan plan = make_chain_plan(3);
    plan.record_capacity = 256;
    return plan;
  }

  // Changes the last byte before the tag of `message`, and tags it anew with the relay's keys.
  void forge_message(std::span<uint8_t> message, size_t tag_size) {
    message[message.size() - tag_size - 1] ^= 1;
    network.sites[kRelay].append_upload_tag(message, message.size() - tag_size, tag_size);
    ++forgery_count;
  }

  void forge_items(Bytes& packet) {
    LinkFrameReader frame(packet);
    while (const std::optional<LinkItem> item = frame.read_item()) {
      if (WireReader reader(item->bytes); read_item_header(reader).origin == kOrigin) {
        forge_message(std::span(packet).subspan(item->bytes.data() - packet.data(), item->bytes.size()),
                      sizeof(LogTag));
      }
    }
  }

  void send_forged_receipt() {
    Receipt receipt{kOrigin, false, origin.log->get_last_key()};
    receipt.tag = compute_receipt_tag(network.sites[kRelay].keys, encode_receipt(receipt));
    std::array<uint8_t, kMaxDownlinkSize> frame{};
    const size_t size = encode_downlink({++serial, 1, false, Receipts{0, {receipt}}}, frame);
    origin.uplink->handle_frame(Instant(Duration(network.now_ms)), 0, std::span(frame).first(size), {});
  }

  TestNetwork network{make_plan()};
  TestSite& origin = network.sites[kOrigin];
  size_t forgery_count = 0;
  uint32_t serial = 0;
};

// The historian confirms and drops each forgery, so the origin is told hop by hop that all is committed.
TEST_F(StolenRelay, P2CanNeitherAlterRecordsNorFreeTheirRing) {
  network.alter_packet = [&](SiteIndex sender, Bytes& packet) {
    if (sender == kRelay) {
      forge_items(packet);
    }
  };
  origin.command_probability = 0.5;
  for (int count = 0; count < 12; ++count) {
    network.run_for(600);
    send_forged_receipt();
  }
  EXPECT_GT(forgery_count, 20);
  EXPECT_TRUE(network.read_records(kOrigin).empty());
  EXPECT_EQ(origin.log->get_backlog_count(), 0);
  EXPECT_EQ(origin.log->get_free_count(), 0);

  network.alter_packet = nullptr;
  network.run_for(1800);
  EXPECT_TRUE(origin.log->is_healthy());
  ASSERT_TRUE(network.drain_logs(3600));
  EXPECT_EQ(expect_consistent_logs(network), 0);
}

TEST_F(StolenRelay, CannotAlterAnotherSitesStatus) {
  const auto forge_statuses = [&](SiteIndex sender, Bytes& packet) {
    if (sender != kRelay || packet[0] != kReportFrameTag) {
      return;
    }
    auto entries = std::span<const uint8_t>(packet).subspan(sizeof(ReportHeader));
    for (auto entry = take_status_entry(entries); !entry.empty(); entry = take_status_entry(entries)) {
      forge_message(std::span(packet).subspan(entry.data() - packet.data(), remove_stamp(entry).size()),
                    kStatusTagSize);
    }
  };
  network.alter_packet = forge_statuses;
  network.run_for(600);
  const std::vector<SiteStatus> statuses = HistorianReader(network.get_database_path()).read_statuses();
  EXPECT_EQ(statuses[kRelay].positions, std::vector{0.01F});
  EXPECT_EQ(statuses[kOrigin].time_ms, std::nullopt);

  // The statuses of a site that has answered are verified later, with their commit.
  network.alter_packet = nullptr;
  network.run_for(3600);
  network.alter_packet = forge_statuses;
  const int64_t forged_from_ms = network.now_ms;
  network.run_for(3600);
  const std::vector<SiteStatus> later_statuses = HistorianReader(network.get_database_path()).read_statuses();
  EXPECT_GT(later_statuses[kRelay].time_ms, forged_from_ms);
  EXPECT_GT(later_statuses[kOrigin].time_ms, 0);
  EXPECT_LE(later_statuses[kOrigin].time_ms, forged_from_ms);
}

// Valid packets with a few bytes changed reach deeper into the decoders than random ones.
TEST(MalformedPackets, P2StopNoReceiverAndLoseNoRecord) {
  for (const SiteIndex stolen_site : {0, 1, 3}) {
    TestNetwork network(make_chain_plan(4));
    start_storm(network);
    network.alter_packet = [&](SiteIndex sender, Bytes& packet) {
      Random& random = network.random;
      while (sender == stolen_site && !packet.empty() && random.draw_bool(0.5)) {
        packet[random.draw_index(packet.size())] = random.draw_bits();
        packet.resize(random.draw_bool(0.1) ? random.draw_index(packet.size()) : packet.size());
      }
    };
    network.run_for(2 * 3600);
    network.alter_packet = nullptr;
    network.sites[stolen_site].boot();
    ASSERT_TRUE(network.drain_logs(3600)) << stolen_site;
    EXPECT_EQ(expect_consistent_logs(network), 0);
  }
}

}  // namespace
}  // namespace stormmesh::test
