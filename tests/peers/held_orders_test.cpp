// An expected failure; journal/orders-that-no-record-decides.md has its cause.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "common/files.h"
#include "core/protocol/order_log.h"
#include "log/test_gateway.h"
#include "services/historian/historian_reader.h"
#include "store/test_historian.h"

namespace stormmesh::test {
namespace {

using testing::SizeIs;

class HeldOrderRecords : public testing::Test {
 protected:
  HeldOrderRecords() {
    const Catalogue catalogue = make_store_catalogue();
    for (size_t index = 0; index < historians.size(); ++index) {
      historians[index].emplace(
          get_store_path(index), catalogue,
          HistorianOptions{.boot_id = static_cast<uint32_t>(index + 1),
                           .keys = derive_historian_keys({}, catalogue.size()),
                           .send_to_gateway = [](SiteIndex, std::span<const uint8_t>) {},
                           .replica_block_count = 0,
                           .historian_index = index,
                           .peer_indices = {1 - index},
                           .send_to_peer =
                               [this](size_t peer_index, std::span<const uint8_t> message) {
                                 datagrams.emplace_back(peer_index,
                                                        std::vector(message.begin(), message.end()));
                               }});
    }
  }

  std::filesystem::path get_store_path(size_t index) const {
    return directory.get_path() / fmt::format("historian-{}.sqlite", index);
  }
  std::vector<StoredOrder> read_orders(size_t index) const {
    return HistorianReader(get_store_path(index)).read_orders();
  }

  // To the first historian only, as site 1. The historians then run for 10 minutes.
  void upload_record(const Record& record) {
    gateway.send_records(historians[0].value(), 1, {&record, 1});
    for (const int64_t end_ms = now_ms + 600'000; now_ms < end_ms; now_ms += kSamplePeriod.count()) {
      for (std::optional<Historian>& historian : historians) {
        historian.value().commit(now_ms);
        historian.value().handle_tick(now_ms);
      }
      for (; !datagrams.empty(); datagrams.pop_front()) {
        const auto& [index, bytes] = datagrams.front();
        historians[index].value().handle_peer_message(now_ms, 1 - index, bytes);
      }
    }
  }

  TemporaryDirectory directory;
  std::deque<std::pair<size_t, std::vector<uint8_t>>> datagrams;  // With the receiver's index.
  std::array<std::optional<Historian>, 2> historians;
  TestGateway gateway;
  int64_t now_ms = 0;
};

TEST_F(HeldOrderRecords, APeerLacksALockoutThatIsReportedBehindAHoleInItsSitesLog) {
  Record report = make_order_state_record(0, 0, {.version = 1, .ids = {7}, .is_locked_out = true}, 0);
  report.key = {1, 2};
  upload_record(report);
  ASSERT_THAT(read_orders(0), SizeIs(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(read_orders(1), SizeIs(1)), "read_orders");
  upload_record({{1, 1}, 0, RecordKind::kBoot});
  EXPECT_THAT(read_orders(1), SizeIs(1));
}

}  // namespace
}  // namespace stormmesh::test
