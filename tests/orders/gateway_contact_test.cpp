#include "services/historian/ingest/gateway_contact.h"

#include <gtest/gtest.h>

namespace stormmesh::test {
namespace {

class GatewayContactTest : public testing::Test {
 protected:
  void receive_report() {
    std::array<uint8_t, sizeof(ReportHeader)> report{};
    WireWriter(report).write(ReportHeader{.next_hop = kNoSite});
    contact.handle_message(now_ms, 0, report);
  }

  void run_answered_polls(int count) {
    for (int index = 0; index < count; ++index) {
      contact.renew_contact(now_ms += 1000);
      receive_report();
    }
  }

  int64_t now_ms = 1'000'000;
  const Catalogue catalogue;
  const HistorianOptions options{.peer_indices = {1}};
  GatewayContact contact{catalogue, options, [](int64_t) {}};
};

TEST_F(GatewayContactTest, AReportThatWaitedThroughAPauseAnswersNoLaterPoll) {
  run_answered_polls(1);
  ASSERT_TRUE(contact.has_contact(now_ms));
  // An operator's request precedes the report in the socket, and causes a poll.
  contact.renew_contact(now_ms += 240'000);
  receive_report();
  EXPECT_TRUE(contact.is_cut_off(now_ms));
  // A slow commit delays the next report.
  now_ms += 8000;
  receive_report();
  EXPECT_TRUE(contact.is_cut_off(now_ms));
  run_answered_polls(1);
  EXPECT_TRUE(contact.has_contact(now_ms));
}

}  // namespace
}  // namespace stormmesh::test
