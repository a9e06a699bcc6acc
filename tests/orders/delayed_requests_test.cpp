// P1: no delay of an operator's messages changes what an order ends, or makes an answer false.
#include "orders/operator_fixture.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

class DelayedRequests : public OperatorFixture {
 protected:
  DelayedRequests() {
    lock_out("crew");
    network.run_for(600);
  }
  void lock_out_again() {
    network.run_for(5);
    lock_out("crew");
    network.run_for(600);
  }
};

TEST_F(DelayedRequests, P1ADelayedSubmissionEndsNoLaterLockout) {
  Client release = start_client(kRelease);
  deliver_answer(release, deliver_submission(make_submission(release)));
  const OrderSubmission delayed = make_submission(release);
  lock_out_again();
  EXPECT_EQ(deliver_submission(delayed).order_id, 0);
  expect_latch_holds();
}

TEST_F(DelayedRequests, P1ADelayedFirstExchangeEndsNoLaterLockout) {
  Client release = start_client(kRelease);
  const OrderSubmission delayed = make_submission(release);
  lock_out_again();
  deliver_answer(release, deliver_submission(delayed));
  EXPECT_THAT(wait_for_final_answer(release).refusal, HasSubstr("after this release was sent"));
  expect_latch_holds();
}

TEST_F(DelayedRequests, ADelayedAnswerDoesNotHaveAValidReleaseRefused) {
  Client release = start_client(kRelease);
  const OrderAnswer delayed = deliver_submission(make_submission(release));
  network.run_for(900);
  deliver_answer(release, delayed);
  EXPECT_EQ(wait_for_final_answer(release).state, OrderState::kAcknowledged);
}

TEST_F(DelayedRequests, P1AClockStepDuringARestartEndsNoLaterLockout) {
  Client release = start_client(kRelease);
  lock_out_again();
  network.historian_offset_ms = 86'400'000;
  network.start_historian();
  EXPECT_FALSE(run_until([&] { return repeat_submission(release).order_id != 0; }));
  EXPECT_THAT(release.get_answer().warning, HasSubstr("send it again"));
}

TEST_F(DelayedRequests, P1ADelayedRemovalEndsNoLatchThatWasSetAtTheSiteSince) {
  submit_order(kRelease);
  network.run_for(600);
  Client removal = start_client({.author = "foreman", .owner = kUnknownOwner});
  network.run_for(5);
  target.set_local_latch(true);
  network.run_for(600);
  EXPECT_EQ(repeat_submission(removal).order_id, 0);
  expect_latch_holds();
}

TEST_F(DelayedRequests, ARefusalIsFinalAlsoAcrossARestart) {
  Client client = start_client(kOverride, "shift");
  ASSERT_THAT(repeat_submission(client).refusal, HasSubstr("locked out"));
  submit_order(kRelease);
  EXPECT_EQ(deliver_submission(make_submission(client)).order_id, 0);
  network.run_for(600);
  network.start_historian();
  catch_up();
  EXPECT_EQ(deliver_submission(make_submission(client)).order_id, 0);
}

TEST_F(DelayedRequests, AnOverrideThatIsStillRepeatedDoesNotFollowItsAuthorsLaterRelease) {
  Client client = start_client(kOverride);
  network.run_for(5);
  submit_order(kRelease);
  network.run_for(600);
  EXPECT_THAT(wait_for_final_answer(client).refusal, HasSubstr("since this override"));
  EXPECT_THAT(list_held_ids(), IsEmpty());
}

TEST_F(DelayedRequests, LockoutsThatWaitTogetherForARestartTakeOneWordOfTheModule) {
  std::vector clients{start_client(kLockout), start_client(kLockout), start_client(kLockout)};
  network.run_for(60);
  replace_historian_disk();
  for (Client& client : clients) {
    network.run_for(5);
    repeat_submission(client);
  }
  expect_latch_holds();
  EXPECT_THAT(list_held_ids(), ElementsAre(clients.back().get_answer().order_id));
}

TEST_F(DelayedRequests, AProgramOfAnEarlierReleaseCanLockOutAndReleaseOnlyById) {
  const auto send_without_ticket = [&](const OrderSubmission& fields) {
    OrderSubmission submission = make_submission(start_client(fields));
    submission.ticket.reset();
    return deliver_submission(decode_message<OrderSubmission>(encode_message(submission)).value());
  };
  const uint32_t id = send_without_ticket({.action = kLockout, .author = "crew"}).order_id;
  EXPECT_THAT(send_without_ticket({.author = "crew"}).refusal, HasSubstr("--order"));
  EXPECT_NE(send_without_ticket({.author = "crew", .target_id = id}).order_id, 0);
}

TEST_F(DelayedRequests, AWarningSaysLockedOutOnlyOfALockoutInForce) {
  target.stop();
  lock_out("divers");
  Client release = start_client(kRelease);
  EXPECT_THAT(repeat_submission(release).warning, HasSubstr("NOT locked"));
}

}  // namespace
}  // namespace stormmesh::test
