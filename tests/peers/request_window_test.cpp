// A RequestWindow on a modelled link, with a timer once a second as in a deployment.
#include "services/historian/replication/request_window.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "platform/support/random.h"

namespace stormmesh::test {
namespace {

struct Link {
  int64_t round_trip_ms = 0;
  double loss = 0;  // Of a round trip.
  double answers_per_s = 10'000;
  double max_queue_ms = 60'000;
};

struct Measurement {
  double answers_per_s = 0;
  double mean_queue_ms = 0;
  double overflow_share = 0;
  size_t transmission_count = 0;
};

class RequestWindowTest : public testing::Test {
 protected:
  // Always has another request to send.
  Measurement run_transfer(const Link& link, int64_t duration_s) {
    size_t answer_count = 0;
    size_t overflow_count = 0;
    size_t transmission_count = 0;
    double total_queue_ms = 0;
    const auto send_requests = [&] {
      while (true) {
        if (!window.has_unsent_request()) {
          open_ids.insert(next_id);
          window.add_request(next_id++);
        }
        const std::optional<uint32_t> id = window.take_due_request(now_ms);
        if (!id) {
          return;
        }
        EXPECT_TRUE(open_ids.contains(*id));
        ++transmission_count;
        const double queue_ms = std::max(idle_ms - static_cast<double>(now_ms), 0.0);
        if (queue_ms > link.max_queue_ms) {
          ++overflow_count;
          continue;
        }
        total_queue_ms += queue_ms;
        idle_ms = static_cast<double>(now_ms) + queue_ms + 1000 / link.answers_per_s;
        if (!random.draw_bool(link.loss) && !unanswered_ids.contains(*id)) {
          answers.emplace(static_cast<int64_t>(idle_ms) + link.round_trip_ms, *id);
        }
      }
    };
    for (const int64_t end_ms = now_ms + 1000 * duration_s; now_ms < end_ms; ++now_ms) {
      while (!answers.empty() && answers.begin()->first <= now_ms) {
        const uint32_t id = answers.extract(answers.begin()).mapped();
        answer_count += open_ids.erase(id);
        window.handle_answer(now_ms, id);
        send_requests();
      }
      if (now_ms % 1000 == 0) {
        window.handle_timeouts(now_ms);
        send_requests();
      }
    }
    const auto count = static_cast<double>(transmission_count);
    return {static_cast<double>(answer_count) / static_cast<double>(duration_s), total_queue_ms / count,
            static_cast<double>(overflow_count) / count, transmission_count};
  }

  RequestWindow window;
  Random random{1};
  int64_t now_ms = 0;
  double idle_ms = 0;
  uint32_t next_id = 0;
  std::set<uint32_t> unanswered_ids;
  std::set<uint32_t> open_ids;
  std::multimap<int64_t, uint32_t> answers;
};

class LossyLinkTest : public RequestWindowTest,
                      public testing::WithParamInterface<std::tuple<int64_t, double, double>> {};

INSTANTIATE_TEST_SUITE_P(Links, LossyLinkTest,
                         testing::Combine(testing::Values(1, 20, 300, 800), testing::Values(0, 0.19, 0.36),
                                          testing::Values(13, 200, 1000)));

TEST_P(LossyLinkTest, TheWindowFillsHalfOfTheLinkOrMoreAndKeepsItsQueueShort) {
  const auto [round_trip_ms, loss, answers_per_s] = GetParam();
  const Link link{round_trip_ms, loss, answers_per_s};
  run_transfer(link, 30);
  const Measurement measurement = run_transfer(link, 120);
  EXPECT_GT(measurement.answers_per_s, answers_per_s * (1 - loss) / 2);
  EXPECT_LT(measurement.mean_queue_ms, 1000);
  EXPECT_GT(*open_ids.begin(), next_id * 9 / 10) << "a lost request has not been repeated";
}

TEST_F(RequestWindowTest, AShortQueueSeldomOverflows) {
  for (const double loss : {0.0, 0.19}) {
    window.remove_all_requests();
    const Link link{100, loss, 400, 20};
    run_transfer(link, 30);
    const Measurement measurement = run_transfer(link, 120);
    EXPECT_GT(measurement.answers_per_s, 400 * (1 - loss) / 3) << loss;
    EXPECT_LT(measurement.overflow_share, 0.2) << loss;
  }
}

TEST_F(RequestWindowTest, ItFollowsAPathWhoseRateDelayOrLossChanges) {
  for (const Link& link : {Link{20, 0, 1000}, Link{20, 0, 50}, Link{600, 0, 1000}, Link{600, 0.3, 1000}}) {
    run_transfer(link, 90);
    const Measurement measurement = run_transfer(link, 60);
    EXPECT_GT(measurement.answers_per_s, link.answers_per_s * (1 - link.loss) / 2) << now_ms;
    EXPECT_LT(measurement.mean_queue_ms, 1000) << now_ms;
  }
}

TEST_F(RequestWindowTest, AnOutageCostsAFewRequestsAMinuteAndThenTheRateReturns) {
  run_transfer({300, 0.1, 1000}, 30);
  run_transfer({300, 1, 1000}, 600);
  EXPECT_LE(run_transfer({300, 1, 1000}, 600).transmission_count, 11 * RequestWindow::kMinSize);
  run_transfer({300, 0.1, 1000}, 90);
  EXPECT_GT(run_transfer({300, 0.1, 1000}, 30).answers_per_s, 450);
}

TEST_F(RequestWindowTest, RequestsThatAreNeverAnsweredDoNotStopTheOthers) {
  for (uint32_t id = 100; id < 140; ++id) {
    unanswered_ids.insert(id);
  }
  run_transfer({20, 0, 1000}, 60);
  EXPECT_GT(run_transfer({20, 0, 1000}, 60).answers_per_s, 500);
  unanswered_ids.clear();
  run_transfer({20, 0, 1000}, 5);
  EXPECT_GT(*open_ids.begin(), 140);
}

TEST_F(RequestWindowTest, ARoundTripAboveTheFirstTimeoutEndsInNoRepeats) {
  run_transfer({5000, 0, 100}, 120);
  const Measurement measurement = run_transfer({5000, 0, 100}, 120);
  EXPECT_GT(measurement.answers_per_s, 50);
  EXPECT_LT(measurement.transmission_count, 1.05 * 120 * measurement.answers_per_s);
}

}  // namespace
}  // namespace stormmesh::test
